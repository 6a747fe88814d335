//! Which anchors are valid (rules 5 to 7), and the state that a chain of them leaves.
//!
//! Invariant: validity depends only on the anchor, the vertices that it pins, and the [`Resume`] of
//! the anchor before it. So every validator judges alike, even one that has no older vertex.

use std::sync::Arc;

use tidewater_types::{
    DecodeError, Height, MAX_VALIDATORS, Reader, Round, ValidatorId, ValidatorSet, Wire,
    wire_struct,
};

use crate::graph::in_at_least;
use crate::tuning::{MAX_DEPTH, OWING_LAG, PIN_ROUNDS};
use crate::vertex::MAX_PINS_EACH;
use crate::{Anchor, Commit, EDGES, Epoch, Fault, Name, Parent, Rank, Rounds, Vertex, may_open};

/// The state of the order after one anchor. It is the same on every validator, has one encoding,
/// and is cheap to clone. A validator that is given it can go on from that height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Resume(Arc<State>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct State {
    height: Height,
    anchor: Name,
    /// The ordered slots of each round that the next anchor may pin.
    ordered: Rounds<{ (PIN_ROUNDS * MAX_DEPTH) as usize }>,
    /// For each of the term's last few anchors, oldest first, the unordered slots that all but `f`
    /// of its parents cite.
    cited: Vec<Cited>,
    /// The authors whose twins the chain has proved, each with the round in which that lapses.
    excused: Vec<(ValidatorId, Round)>,
}
wire_struct!(State { height, anchor, ordered, cited[OWING_LAG], excused[MAX_VALIDATORS] });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Cited {
    slots: Vec<(Round, ValidatorSet)>,
}
wire_struct!(Cited { slots[EDGES as usize] });

impl Wire for Resume {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let state: State = reader.take()?;
        if state.excused.iter().any(|(author, _)| author.index() >= MAX_VALIDATORS) {
            return Err(DecodeError::Invalid("validator"));
        }
        Ok(Self(Arc::new(state)))
    }
}

impl Resume {
    /// The state before an epoch's first anchor. `height` is the last height before that epoch.
    pub fn genesis(height: Height) -> Self {
        Self(Arc::new(State { height, ..State::default() }))
    }

    /// Its height.
    pub fn height(&self) -> Height {
        self.0.height
    }

    /// Its anchor.
    pub fn anchor(&self) -> Name {
        self.0.anchor
    }

    /// Its anchor's term and round. Rounds rise from each height to the next.
    pub fn rank(&self) -> Rank {
        self.0.anchor.rank()
    }

    /// No later height orders a vertex of this round or below.
    pub fn collected(&self) -> Round {
        self.0.anchor.round - 1 - self.0.ordered.0.len() as u64
    }

    /// The slots of `round` that are ordered, if it is above [`Resume::collected`].
    pub fn ordered(&self, round: Round) -> ValidatorSet {
        self.0.ordered.get(self.0.anchor.round, round)
    }

    /// The authors whose twins the chain has proved, if that has not lapsed by `round`.
    pub fn excused(&self, round: Round) -> ValidatorSet {
        let in_force = self.0.excused.iter().filter(|(_, until)| round < *until);
        in_force.map(|(author, _)| *author).collect()
    }

    /// Rule 7: the slots of `round` that the term's next anchor owes, before any excuse.
    pub fn owed(&self, round: Round) -> ValidatorSet {
        let due = self.0.cited.first().filter(|_| self.0.cited.len() == OWING_LAG);
        let slots = due.and_then(|due| due.slots.iter().find(|(of, _)| *of == round));
        slots.map(|(_, slots)| *slots - self.ordered(round)).unwrap_or_default()
    }

    /// The slots that the term's next few anchors will owe, by round.
    pub(crate) fn debts(&self) -> impl Iterator<Item = (Round, ValidatorSet)> {
        let cited = self.0.cited.iter().flat_map(|cited| &cited.slots);
        cited.map(|&(round, slots)| (round, slots - self.ordered(round)))
    }

    /// Judges the anchor that follows this state, given the vertices that it pins, in its order.
    ///
    /// # Panics
    /// If `vertex` is not a well-formed anchor that follows this state, with exactly those pins.
    pub fn extend(
        &self,
        epoch: &Epoch,
        vertex: &Vertex,
        pinned: &[Vertex],
    ) -> Result<Commit, Fault> {
        let (name, anchor) = (vertex.head.name(), vertex.anchor.as_deref().expect("an anchor"));
        assert_eq!(vertex.head.previous(), Some(self.anchor()));
        assert!(pinned.iter().map(|it| it.head.pin()).eq(anchor.pins.iter().copied()));
        epoch.check_pins(name.round, anchor)?;

        let base = name.round - epoch.params.depth;
        let is_parent =
            |it: &Vertex| it.head.round == base && anchor.parents.contains(it.head.author);
        let parents = Vec::from_iter(pinned.iter().filter(|it| is_parent(it)));
        let has_parents = parents.len() == anchor.parents.len();
        Fault::unless(
            has_parents && epoch.committee().is_quorum(anchor.parents),
            "too few parents",
        )?;

        let is_first = self.anchor().term < name.term;
        if is_first {
            self.check_opening(epoch, name.term, anchor, &parents)?;
        } else {
            Fault::unless(anchor.proof.is_none(), "a proof in the middle of a term")?;
        }

        let excused = self.excuse(epoch, name.round, anchor)?;
        let is_excused = excused.iter().map(|(author, _)| *author).collect();
        let (mut ordered, mut vertices) = (Vec::new(), Vec::new());
        let (mut allowance, mut rest) = (Allowance::new(epoch), pinned);
        for round in epoch.pinnable(name.round) {
            let (of_round, later) =
                rest.split_at(rest.partition_point(|it| it.head.round == round));
            let mut slots = self.ordered(round);
            for pin in of_round {
                let is_new = slots.insert(pin.head.author);
                Fault::unless(is_parent(pin) || is_new, "a pin of a slot that is ordered")?;
                Fault::unless(is_parent(pin) || allowance.spend(pin), "too much of one author")?;
                vertices.extend(is_new.then(|| pin.payload()));
            }
            let unpaid = self.owed(round) - slots - is_excused;
            let is_paid = is_first || unpaid.iter().all(|author| allowance.is_half_spent(author));
            Fault::unless(is_paid, "an anchor that omits what it owes")?;
            ordered.push(slots);
            rest = later;
        }
        ordered.reverse();
        ordered.truncate(epoch.pin_rounds() as usize - 1);

        let kept = if is_first { 0 } else { self.0.cited.len().min(OWING_LAG - 1) };
        let mut cited = self.0.cited[self.0.cited.len() - kept..].to_vec();
        cited.push(widely_cited(epoch, name.round, &ordered, &parents));
        let (height, ordered) = (self.height() + 1, Rounds(ordered));
        let resume = Self(Arc::new(State { height, anchor: name, ordered, cited, excused }));
        let parent = |it: &&Vertex| Parent {
            author: it.head.author,
            stamp: it.body.stamp,
            commit: it.head.marks.commit,
        };
        let parents = parents.iter().map(parent).collect();
        Ok(Commit { leader: name.author, vertices, parents, resume })
    }

    /// Rule 6, for the first anchor of `term`.
    fn check_opening(
        &self,
        epoch: &Epoch,
        term: u64,
        anchor: &Anchor,
        parents: &[&Vertex],
    ) -> Result<(), Fault> {
        let agree = parents.iter().all(|parent| may_open(term, self.rank(), &parent.head.marks));
        Fault::unless(agree, "a first anchor with a parent of another term or a higher lock")?;
        let Some(proof) = &anchor.proof else {
            return Fault::unless(self.anchor() == Name::default(), "a first anchor with no proof");
        };
        let is_proved = proof.anchor == self.anchor() && proof.is_sound(epoch.committee());
        Fault::unless(is_proved, "a first anchor with a false proof")?;
        epoch.verify(proof.signed())
    }

    /// Who is excused after the anchor of `round`.
    fn excuse(
        &self,
        epoch: &Epoch,
        round: Round,
        anchor: &Anchor,
    ) -> Result<Vec<(ValidatorId, Round)>, Fault> {
        let mut excused = self.0.excused.clone();
        excused.retain(|(_, until)| round < *until);
        for twins in &anchor.twins {
            let is_new = excused.iter().all(|(author, _)| *author != twins.first.author);
            let is_sound = twins.is_sound() && round < twins.lapses();
            Fault::unless(is_new && is_sound, "a needless or false proof of twins")?;
            excused.push((twins.first.author, twins.lapses()));
        }
        epoch.verify(anchor.twins.iter().flat_map(|twins| [&twins.first, &twins.second]))?;
        Ok(excused)
    }
}

/// The slots that all but `f` of `parents` cite, and that the anchor of `round` leaves unordered.
fn widely_cited(
    epoch: &Epoch,
    round: Round,
    ordered: &[ValidatorSet],
    parents: &[&Vertex],
) -> Cited {
    let least = parents.len() - epoch.committee().max_faulty();
    let rounds = ordered.iter().zip(1..).skip(epoch.params.depth as usize).take(EDGES as usize);
    let slots = rounds.map(|(&ordered, back)| {
        let cited = parents.iter().map(|parent| parent.cites(round - back) - ordered);
        (round - back, in_at_least(least, cited))
    });
    Cited { slots: slots.filter(|(_, slots)| !slots.is_empty()).collect() }
}

/// Rule 5: how much of each author an anchor has pinned, beside its parents.
pub(crate) struct Allowance {
    /// What a vertex is charged beside its payload.
    overhead: usize,
    /// `V`: the charge for the largest vertex.
    largest: usize,
    spent: Vec<usize>,
}

impl Allowance {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        let overhead = epoch.params.max_payload.div_ceil(4).max(1);
        let spent = vec![0; epoch.committee().size()];
        Self { overhead, largest: overhead + epoch.params.max_payload, spent }
    }

    /// Charges for a vertex, unless that would take its author past `2V`.
    pub(crate) fn spend(&mut self, vertex: &Vertex) -> bool {
        let spent = &mut self.spent[vertex.head.author.index()];
        let after = *spent + self.overhead + vertex.body.payload.len();
        let fits = after <= 2 * self.largest;
        if fits {
            *spent = after;
        }
        fits
    }

    /// Whether over `V` of this author is pinned, so that the rest of what it is owed may wait.
    pub(crate) fn is_half_spent(&self, author: ValidatorId) -> bool {
        self.spent[author.index()] > self.largest
    }
}

impl Epoch {
    /// The rounds that an anchor of `round` may pin, oldest first.
    pub(crate) fn pinnable(&self, round: Round) -> impl Iterator<Item = Round> + use<> {
        ((round - self.pin_rounds()).0.max(1)..round.0).map(Round)
    }

    /// Checks that an anchor's pins are in order, in range and few enough, which needs none of them.
    pub(crate) fn check_pins(&self, round: Round, anchor: &Anchor) -> Result<(), Fault> {
        let mut room = vec![0..MAX_PINS_EACH; self.committee().size()];
        let in_range = |pin: &crate::Pin| {
            pin.round > Round(0)
                && (1..=self.pin_rounds()).contains(&round.since(pin.round))
                && room.get_mut(pin.author.index()).and_then(Iterator::next).is_some()
        };
        let in_order = anchor.pins.is_sorted_by(|a, b| (a.round, a.author) < (b.round, b.author));
        Fault::unless(in_order && anchor.pins.iter().all(in_range), "pins out of order or bounds")
    }
}
