//! Certificates: the sets of heads that end a term, prove an anchor, or commit it.
//!
//! Nothing here looks at a signature. [`crate::Epoch::verify`] does, for the heads of a certificate
//! that is sound.

use tidewater_types::{Committee, MAX_VALIDATORS, Round, ValidatorSet, wire_struct};

use crate::{Marks, Name, Rank, SignedHead};

/// Votes run at most `32d` anchors past a commit, and `d` is at most 4.
pub(crate) const MAX_LINKS: usize = 256;

/// More than half of the committee.
pub(crate) fn majority(committee: Committee) -> usize {
    committee.size() / 2 + 1
}

/// The `k`th highest of some values, counting from 1.
pub(crate) fn kth_highest<T: Ord + Copy>(k: usize, all: impl IntoIterator<Item = T>) -> Option<T> {
    let mut all = Vec::from_iter(all);
    let at = all.len().checked_sub(k)?;
    Some(*all.select_nth_unstable(at).1)
}

/// Rule 11: the round of the highest anchor that these marks prove. They are of distinct authors,
/// and their votes lie on one chain of one term.
pub fn proved_round(committee: Committee, marks: &[Marks]) -> Option<Round> {
    let (n, f, quorum) = (committee.size(), committee.max_faulty(), committee.quorum());
    let holders = (n - 2 * f).max(f + 2).min(quorum);
    let voted = kth_highest(quorum, marks.iter().filter_map(|it| Some(it.vote?.round)))?;
    let held = kth_highest(holders, marks.iter().map(|it| it.hold))?;
    Some(voted.min(held))
}

/// Rule 13: the round up to which these marks, of distinct authors, commit the proved anchors of
/// `term`. A lock counts only if it was signed in its own term.
pub fn locked_round(committee: Committee, term: u64, marks: &[Marks]) -> Option<Round> {
    let in_term = marks.iter().filter(|it| it.term == term && it.lock.term == term);
    kth_highest(committee.quorum(), in_term.map(|it| it.lock.round))
}

/// Rule 6: whether a vertex with these marks may be a parent of the first anchor of `term`, if
/// that follows `previous`.
pub fn may_open(term: u64, previous: Rank, parent: &Marks) -> bool {
    parent.term == term && parent.lock <= previous
}

/// The marks of some heads, unless two of them have one author.
fn distinct_marks(committee: Committee, heads: &[SignedHead]) -> Option<Vec<Marks>> {
    let mut authors = ValidatorSet::EMPTY;
    let is_new = |head: &SignedHead| committee.contains(head.author) && authors.insert(head.author);
    heads.iter().all(is_new).then(|| heads.iter().map(|head| head.marks).collect())
}

/// What opens a term: a majority's wishes for it, all of one round, or `f + 1` heads that have
/// reached it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wishes {
    /// The term that they open.
    pub term: u64,
    /// The heads.
    pub heads: Vec<SignedHead>,
}
wire_struct!(Wishes { term, heads[MAX_VALIDATORS] });

impl Wishes {
    /// Whether they meet rule 15.
    pub fn is_sound(&self, committee: Committee) -> bool {
        let Some(marks) = distinct_marks(committee, &self.heads) else { return false };
        let wishes = |head: &SignedHead| {
            head.marks.wish
                && head.marks.term.checked_add(1) == Some(self.term)
                && head.round == self.heads[0].round
        };
        marks.len() >= majority(committee) && self.heads.iter().all(wishes)
            || marks.len() >= committee.one_honest() && marks.iter().all(|it| it.term >= self.term)
    }
}

/// Votes and holds for an anchor or its descendants in its term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The anchor that is proved.
    pub anchor: Name,
    /// The heads of the anchors that follow it, in order, up to the highest vote. They are signed,
    /// or anyone could add links until a [`Decision`] had no room for its own.
    pub links: Vec<SignedHead>,
    /// The heads that vote.
    pub heads: Vec<SignedHead>,
}
wire_struct!(Proof { anchor, links[MAX_LINKS], heads[MAX_VALIDATORS] });

impl Proof {
    /// Every head whose signature must be checked.
    pub fn signed(&self) -> impl Iterator<Item = &SignedHead> {
        self.heads.iter().chain(&self.links)
    }

    /// Whether it meets rule 11.
    pub fn is_sound(&self, committee: Committee) -> bool {
        let mut chain = vec![self.anchor];
        for link in &self.links {
            let is_next = link.previous() == chain.last().copied();
            if !(is_next && link.marks.term == self.anchor.term && link.is_well_formed()) {
                return false;
            }
            chain.push(link.name());
        }
        let Some(marks) = distinct_marks(committee, &self.heads) else { return false };
        let is_on_chain = |vote: Name| chain.binary_search(&vote).is_ok();
        self.anchor.term > 0
            && marks.iter().all(|it| it.vote.is_some_and(is_on_chain))
            && proved_round(committee, &marks) >= Some(self.anchor.round)
    }
}

/// A proof with a quorum of locks, which commits the proof's anchor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The proof.
    pub proof: Proof,
    /// The heads that lock.
    pub locks: Vec<SignedHead>,
}
wire_struct!(Decision { proof, locks[MAX_VALIDATORS] });

impl Decision {
    /// Whether it meets rule 13.
    pub fn is_sound(&self, committee: Committee) -> bool {
        let Name { term, round, .. } = self.proof.anchor;
        let locked = distinct_marks(committee, &self.locks)
            .and_then(|marks| locked_round(committee, term, &marks));
        locked >= Some(round) && self.proof.is_sound(committee)
    }
}
