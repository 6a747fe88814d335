//! A lying leader's anchors. It follows the chain's state through its real validator's log, and
//! judges each anchor of its own by the honest rules, so that it knows how little it may pin.

use std::collections::BTreeMap;

use tidewater_consensus::Selector;
use tidewater_ordering::{Anchor, Name, Proof, Record, Resume, Vertex, may_open};
use tidewater_types::{HeightRecord, Round, ValidatorId, ValidatorSet, Wire};

use super::pen::Pen;
use super::tactic::Anchors;
use super::view::{Face, View};

/// An anchor may pin from this many rounds.
const PINNABLE_ROUNDS: u64 = 32;

#[derive(Default)]
pub(super) struct Lead {
    /// The state after the last certified height.
    certified: Resume,
    /// The anchors above it that the real validator has found valid, with what they pin.
    held: BTreeMap<Name, (Vertex, Vec<Vertex>)>,
    /// The real validator's highest proof.
    proof: Option<Proof>,
    /// This liar's last anchor of each face, and the state after the last of them that was valid.
    tips: BTreeMap<Face, (Name, Resume)>,
    /// The round in which it began to save up the liars' vertices.
    hoards_from: Option<Round>,
}

impl Lead {
    pub fn see_record(&mut self, record: Record) {
        match record {
            Record::Held { anchor, pinned } => {
                self.held.insert(anchor.head.name(), (anchor, pinned));
            }
            Record::Signed { proof, .. } => self.proof = proof,
            Record::Forgotten => {}
        }
    }

    pub fn see_height(&mut self, record: &HeightRecord, pen: &Pen) {
        if record.header().epoch() != pen.config.chain.epoch() {
            return;
        }
        let selector = Selector::resume(&pen.config.chain, &record.resume);
        let selector = selector.expect("a quorum has certified it");
        let state = selector.core().expect("every height has the core's state");
        self.certified = Resume::decode(state).expect("a quorum has certified it");
        self.held = self.held.split_off(&self.certified.anchor());
    }

    /// The real validator's anchor has been sent, so any chain of this liar's goes on from that.
    pub fn hand_back(&mut self) {
        self.tips.clear();
    }

    pub fn has_begun(&self, term: u64) -> bool {
        self.tips.values().any(|(tip, _)| tip.term == term)
    }

    fn state_after(&self, name: Name, pen: &Pen) -> Option<Resume> {
        if name == self.certified.anchor() {
            return Some(self.certified.clone());
        }
        let (anchor, pinned) = self.held.get(&name)?;
        let before = self.state_after(anchor.head.previous()?, pen)?;
        Some(before.extend(&pen.epoch, anchor, pinned).ok()?.resume)
    }

    /// The anchor that the next of this face follows, and the state to judge that by.
    fn tip(&mut self, face: Face, round: Round, pen: &Pen, view: &View) -> Option<(Name, Resume)> {
        if let Some(tip) = self.tips.get(&face).filter(|(tip, _)| tip.term == view.term) {
            return Some(tip.clone());
        }
        let proved = || self.proof.as_ref().map(|proof| proof.anchor).unwrap_or_default();
        let last = view.anchor_below(round, face);
        let name = last.unwrap_or_else(proved);
        let tip = (name, self.state_after(name, pen)?);
        self.tips.extend(last.map(|_| (face, tip.clone())));
        Some(tip)
    }

    /// The anchor of `round`, with the name of the one before, if one can be made now.
    pub fn draft(
        &mut self,
        policy: Anchors,
        round: Round,
        face: Face,
        pen: &Pen,
        view: &View,
    ) -> Option<(Name, Anchor)> {
        let (previous, before) = self.tip(face, round, pen, view)?;
        let (is_first, base) = (previous.term < view.term, round - pen.epoch.params.depth);
        if previous.round >= round || !is_first && previous.round + 1 != round {
            return None;
        }
        let is_fit = |author: &ValidatorId| {
            let marks = view.get(base, *author, face).map(|parent| parent.head.marks);
            marks.is_some_and(|marks| !is_first || may_open(view.term, previous.rank(), &marks))
        };
        let quorum = pen.epoch.committee().quorum();
        let saves = policy == Anchors::Hoarding
            && round < *self.hoards_from.get_or_insert(round) + PINNABLE_ROUNDS;
        let saved = if saves { pen.liars & pen.peers() } else { ValidatorSet::EMPTY };
        let fit = (pen.liars - saved).iter().chain(view.nearest()).filter(is_fit);
        let most = if policy == Anchors::Fair { usize::MAX } else { quorum };
        let parents: ValidatorSet = fit.take(most).collect();
        if parents.len() < quorum {
            return None;
        }

        // Rule 5 charges each vertex a quarter of the largest payload, beside its own.
        let overhead = pen.epoch.params.max_payload.div_ceil(4);
        let largest = overhead + pen.epoch.params.max_payload;
        let (mut pins, mut spent) = (Vec::new(), vec![0; pen.epoch.committee().size()]);
        for old in ((round - PINNABLE_ROUNDS).0.max(1)..round.0).map(Round) {
            let parents = if old == base { parents } else { ValidatorSet::EMPTY };
            let owed = if is_first { ValidatorSet::EMPTY } else { before.owed(old) };
            let owed = owed - before.excused(round);
            let wanted = match policy {
                Anchors::Fair | Anchors::Hoarding => owed | (view.authors(old) - saved),
                Anchors::Least => owed | view.authors(old) & pen.liars,
                Anchors::Cheating | Anchors::Stranger | Anchors::None => ValidatorSet::EMPTY,
            };
            for author in (parents | (wanted - before.ordered(old))).iter() {
                let (spent, is_parent) = (&mut spent[author.index()], parents.contains(author));
                if is_parent || *spent <= largest {
                    let vertex = view.get(old, author, face)?;
                    *spent += if is_parent { 0 } else { overhead + vertex.body.payload.len() };
                    pins.push(vertex.head.pin());
                }
            }
        }
        let proof = self.proof.clone().filter(|_| is_first);
        Some((previous, Anchor { parents, pins, twins: Vec::new(), proof }))
    }

    /// Takes a vertex that this liar has just signed.
    pub fn extend(&mut self, vertex: &Vertex, face: Face, pen: &Pen, view: &View) {
        let Some(anchor) = &vertex.anchor else { return };
        let (previous, before) =
            self.tip(face, vertex.head.round, pen, view).expect("it was just drafted");
        let pinned = anchor.pins.iter().filter_map(|pin| view.get(pin.round, pin.author, face));
        let pinned = Vec::from_iter(pinned.cloned());
        // Once its chain is invalid, its state stays where it was.
        let is_whole = pinned.iter().map(|it| it.head.pin()).eq(anchor.pins.iter().copied());
        let follows = previous == before.anchor() && vertex.head.previous() == Some(previous);
        let judged = (follows && is_whole).then(|| before.extend(&pen.epoch, vertex, &pinned));
        let after = judged.and_then(Result::ok).map_or(before, |commit| commit.resume);
        self.tips.insert(face, (vertex.head.name(), after));
    }
}
