//! What a leader pins, and whom it doubts (rules 8 and 9). Safety depends on none of it.
//!
//! Everyone must fetch what the leader pins and they lack. So it prefers what they probably have.
//!
//! Invariant: every anchor that is made here is valid.

use std::task::Poll;

use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::Core;
use crate::certificate::{kth_highest, majority};
use crate::graph::in_at_least;
use crate::history::Allowance;
use crate::pacemaker::Wait;
use crate::tuning::SUSPICION_ROUNDS;
use crate::{Anchor, EDGES, Name, Pin, Resume, Want, may_open};

impl Core {
    /// The anchor that this validator's next would follow, if it leads and may make one.
    pub(super) fn anchor_to_extend(&self) -> Option<Name> {
        if self.voter.silent_through().is_some() {
            return None;
        }
        let (term, last) = (self.voter.term(), self.signer.last().map(|vertex| &vertex.head));
        let (leads, proved) = (self.leader == Some(self.config.id), self.certificates.proved());
        if let Some(head) = last.filter(|head| head.link.is_some() && head.marks.term == term) {
            // A lower ticket may come after a quorum has voted for this chain, and they cannot
            // change. So only a rival's proof ends it.
            let may_win = leads || proved.term < term;
            // Votes stop `32d` anchors past a commit, and a chain that runs on only costs memory.
            let opened = self.pacemaker.opened.map_or(head.round, |(_, round)| round);
            let voted = self.voter.vote().map_or(opened, |vote| vote.round);
            let is_followed = head.round < voted + 2 * self.config.epoch.pin_rounds();
            return (may_win && is_followed && head.round == self.voter.last())
                .then(|| head.name());
        }
        // Once a chain has begun and broken off, nobody who voted for it can vote for another.
        let may_begin = leads && self.voter.vote().is_none() && proved.term < term;
        (may_begin && proved.round <= self.voter.last()).then_some(proved)
    }

    /// Rule 8: a leader fetches what it will owe from when its parents have made that certain.
    pub(super) fn foresee_debts(&mut self) {
        let last = self.anchor_to_extend().filter(|name| name.term == self.voter.term());
        let commit = last.and_then(|name| self.anchors.entries.get(&name)?.commit());
        self.needs.debts.clear();
        for (round, slots) in commit.iter().flat_map(|commit| commit.resume.debts()) {
            let lacked = slots - self.graph.row(round).slots;
            self.needs.debts.extend(lacked.iter().map(|author| (Want::Slot(round, author), None)));
        }
    }

    /// The anchor to sign next, if any, with the name of the one before it.
    pub(super) fn take_turn(&mut self) -> Poll<Option<(Name, Anchor)>> {
        self.needs.lead.clear();
        let (round, term) = (self.voter.last() + 1, self.voter.term());
        let (base, quorum) = (round - self.config.epoch.params.depth, self.committee().quorum());
        let has_entered = |round: Round| {
            self.graph.row(round).iter().filter(|it| it.head.marks.term == term).count() >= quorum
        };
        // Until a quorum is in the term no wait would end, and the rounds may need this vertex.
        let is_hopeful = |previous: &Name| {
            previous.term == term || (0..=EDGES).any(|back| has_entered(base - back))
        };
        let Some(previous) = self.anchor_to_extend().filter(is_hopeful) else {
            return Poll::Ready(None);
        };
        if let Some(anchor) = self.make_anchor(round, previous) {
            return Poll::Ready(Some((previous, anchor)));
        }
        let until =
            *self.signer.waiting_since.get_or_insert(self.now) + self.pacemaker.wait(Wait::Grace);
        // Liars can make a round look ready that never will be. A later one may be ready by now.
        let is_ready = |later| self.fit(Round(later), previous).len() + 1 >= quorum;
        let is_short = previous.term < term && self.fit(base, previous).len() < quorum;
        let may_pass = is_short && (round.0..=self.graph.frontier.0).any(is_ready);
        // Its first vertex in a term never waits, since the others need it to open the term.
        if self.now >= until || may_pass || self.owes_ticket(self.config.id) {
            return Poll::Ready(None);
        }
        self.signer.wake_by(until);
        // An author that has gone past a round may have sent its vertex of that round in vain.
        let passed = self.graph.latest().map(|it| &it.head).filter(|head| head.round > base);
        let lost = passed.filter(|head| !self.graph.row(base).slots.contains(head.author));
        self.needs.lead.extend(lost.map(|head| (Want::Slot(base, head.author), None)));
        self.update_wants();
        Poll::Pending
    }

    fn make_anchor(&mut self, round: Round, previous: Name) -> Option<Anchor> {
        let before = match self.anchors.entries.get(&previous).and_then(|entry| entry.commit()) {
            _ if previous == self.committed.anchor() => self.committed.clone(),
            Some(commit) if previous.rank() > self.committed.rank() => commit.resume.clone(),
            _ => return None,
        };
        let is_first = previous.term < self.voter.term();
        let parents = self.choose_parents(round, previous)?;
        let proved = before.excused(round);
        let twins = self.twins.values().filter(|twins| twins.lapses() > round);
        let twins = Vec::from_iter(twins.filter(|it| !proved.contains(it.first.author)).cloned());
        let shown: ValidatorSet = twins.iter().map(|twins| twins.first.author).collect();
        let excused = if is_first { self.config.epoch.everyone() } else { proved | shown };
        let pins = self.choose_pins(round, &before, parents, excused)?;
        let proof = self.certificates.proof.clone().filter(|_| is_first);
        Some(Anchor { parents, pins, twins, proof })
    }

    /// The held slots of `round` that may be parents of an anchor that follows `previous`.
    fn fit(&self, round: Round, previous: Name) -> ValidatorSet {
        let (term, heads) = (self.voter.term(), self.graph.row(round).iter().map(|it| &it.head));
        let is_fit = |marks| previous.term == term || may_open(term, previous.rank(), marks);
        heads.filter(|head| is_fit(&head.marks)).map(|head| head.author).collect()
    }

    /// Whether a round that this validator has yet to build on has the parents for a first anchor
    /// that follows its highest proof.
    pub(super) fn has_first_parents(&self) -> bool {
        let (base, proved) =
            (self.voter.last() + 1 - self.config.epoch.params.depth, self.certificates.proved());
        self.anchor_to_extend() == Some(proved)
            && (base.0..=self.graph.frontier.0)
                .any(|round| self.committee().is_quorum(self.fit(Round(round), proved)))
    }

    /// All that it trusts, if they are a quorum. After a wait, others make one up.
    fn choose_parents(&mut self, round: Round, previous: Name) -> Option<ValidatorSet> {
        let (base, quorum) = (round - self.config.epoch.params.depth, self.committee().quorum());
        let fit = self.fit(base, previous);
        let mut parents = self.trusted(base, fit);
        if parents.len() < quorum {
            // The wait runs from when the round filled, so that the waits do not add up.
            let until = self.pacemaker.quorum_at(base)? + self.pacemaker.wait(Wait::Patience);
            // Beside `f` dead there is nobody to wait for, and no choice to make.
            let lately = base - self.config.epoch.params.commit_rounds();
            let has_choice =
                self.graph.latest().filter(|it| it.head.round > lately).count() > quorum;
            if self.now < until && has_choice {
                self.signer.wake_by(until);
                return None;
            }
            let (others, equivocators) = (fit - parents, self.equivocators());
            let others = (others - equivocators).iter().chain((others & equivocators).iter());
            parents |= others.take(quorum - parents.len()).collect();
        }
        (parents.len() >= quorum).then_some(parents)
    }

    /// The parents, and then what is owed or trusted, oldest first, as far as rule 5 allows.
    fn choose_pins(
        &mut self,
        round: Round,
        before: &Resume,
        parents: ValidatorSet,
        excused: ValidatorSet,
    ) -> Option<Vec<Pin>> {
        let epoch = &self.config.epoch;
        let (mut pins, mut allowance) = (Vec::new(), Allowance::new(epoch));
        let mut lacking = Vec::new();
        for old in epoch.pinnable(round) {
            let (row, owed) = (self.graph.row(old), before.owed(old) - excused);
            let is_base = old + epoch.params.depth == round;
            let parents = if is_base { parents } else { ValidatorSet::EMPTY };
            let optional = self.trusted(old, row.slots - before.ordered(old) - parents - owed);
            for author in (parents | owed | optional).iter() {
                match row.get(author) {
                    Some(vertex) if parents.contains(author) || allowance.spend(vertex) => {
                        pins.push(vertex.head.pin());
                    }
                    None if !allowance.is_half_spent(author) => {
                        lacking.push((Want::Slot(old, author), None));
                    }
                    _ => {}
                }
            }
        }
        self.needs.lead = lacking;
        self.needs.lead.is_empty().then_some(pins)
    }

    /// Those of the held slots `among` that the others probably hold too.
    fn trusted(&self, round: Round, among: ValidatorSet) -> ValidatorSet {
        if among.is_empty() {
            return among;
        }
        let among = among - self.equivocators();
        let usual = (among & self.graph.row(round).timely) - self.doubted;
        // The leader counts as citing them, since it cannot wait for its own next vertex.
        let others = self.graph.latest().filter(|vertex| vertex.head.author != self.config.id);
        usual
            | in_at_least(
                self.committee().quorum() - 1,
                others.map(|it| it.cites(round) & (among - usual)),
            )
    }

    /// At most `f` lie, so only the `f` longest doubts count. More come of this validator's own links.
    fn longest_doubts(&self) -> ValidatorSet {
        let until = |id: ValidatorId| self.peers[id.index()].doubted_until;
        let (others, one_honest) = (self.config.others(), self.committee().one_honest());
        let floor = kth_highest(one_honest, others.iter().map(until)).max(Some(self.voter.last()));
        others.iter().filter(|&id| Some(until(id)) > floor).collect()
    }

    /// Doubts each author whose vertex came here in time, or had to be fetched, while a majority
    /// went without it. Everyone does this, so that a new leader knows. A vertex that is merely
    /// late, as after a restart, counts against nobody.
    pub(super) fn note_doubts(&mut self, round: Round) {
        let later = round - 2;
        let judged = later - (2 * self.config.epoch.params.depth + 2);
        let row = self.graph.row(judged);
        // Liars cannot slow the rounds this much. Heavy loss does, and hides honest vertices too.
        let limit = 2 * self.pacemaker.wait(Wait::Commit);
        let is_calm = self.pacemaker.quorum_at(judged).is_some_and(|at| self.now < at + limit);
        let shown =
            if is_calm { (row.timely | row.fetched) & row.slots } else { ValidatorSet::EMPTY };
        let omitted = self.graph.row(later).iter().map(|vertex| shown - vertex.cites(judged));
        for author in in_at_least(majority(self.committee()), omitted).iter() {
            // A link that comes up does this once or twice, and an attack does it again and again.
            let peer = &mut self.peers[author.index()];
            let is_repeated = round < peer.doubted_until + SUSPICION_ROUNDS;
            let before = if is_repeated { peer.doubt_rounds.max(EDGES) } else { EDGES };
            peer.doubt_rounds = (4 * before).min(SUSPICION_ROUNDS);
            peer.doubted_until = round + peer.doubt_rounds;
        }
        self.doubted = self.longest_doubts();
    }
}
