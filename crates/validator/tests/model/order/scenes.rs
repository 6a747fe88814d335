//! What the liar and the network may choose in each round.
//!
//! All the choices together would be too many, so there are three scenes, each explored in full. In
//! each round one author may acknowledge something new, and a run has one mishap at most.

use stateright::Property;
use tidewater_consensus::{ParcelId, Slot};
use tidewater_types::{Digest, Round, ValidatorId};

use super::rules::SIZE;
use super::sketch::{Bits, Plan, members};
use super::{Order, State};

/// It comes first wherever a tie is broken by number.
pub const LIAR: usize = 0;

const fn parcel(round: u64, carrier: u16, kilobytes: u32, digest: u8) -> ParcelId {
    let slot = Slot { round: Round(round), author: ValidatorId(carrier) };
    ParcelId { slot, weight: kilobytes << 10, has_deadline: false, digest: Digest([digest; 32]) }
}

/// The liar's, for one slot. The first is the second under a false weight.
const TWIN_PARCELS: [ParcelId; 2] = [parcel(2, 0, 4, 1), parcel(2, 0, 8, 1)];
/// The liar's two fit one height. The honest carrier's fits with neither.
const HEAVY_PARCELS: [ParcelId; 3] =
    [parcel(1, 0, 600, 1), parcel(2, 0, 400, 2), parcel(2, 1, 700, 3)];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scene {
    /// Twin parcels, acknowledged by anyone, and by the liar in twin vertices too.
    Twins,
    /// Parcels that are too heavy for one height, and a skip. The liar acknowledges them all
    /// at once, and two others may.
    Crowd,
    /// No parcels, and an anchor that fails in either way.
    Leaders,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mishap {
    /// The anchor has no vertex, and is skipped.
    Absent,
    /// The anchor is committed, and left one certificate short of a quorum. Everyone complains of it.
    Short,
    /// The liar signs two vertices. The next anchor cites one of them, and the rest the other.
    Twins { acks: [Bits; 2], anchor_cites: usize },
}

/// One round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub acks: Option<(usize, Bits)>,
    pub mishap: Option<Mishap>,
}

impl Scene {
    /// In rising order.
    pub fn parcels(self) -> &'static [ParcelId] {
        match self {
            Self::Twins => &TWIN_PARCELS,
            Self::Crowd => &HEAVY_PARCELS,
            Self::Leaders => &[],
        }
    }

    /// A parcel of round 2 has its last chance at the height of round 6, or of round 7 after a skip.
    /// One more round shows that it has lapsed.
    pub fn rounds(self) -> u8 {
        if self == Self::Twins { 7 } else { 8 }
    }

    /// What a valid vertex of `round` may acknowledge, from nothing upwards.
    pub fn ack_choices(self, round: u8) -> Vec<Bits> {
        let is_valid = |acks: &Bits| {
            let slots = members(*acks).map(|at| self.parcels()[at].slot);
            slots.clone().is_sorted_by(|a, b| a < b)
                && slots.into_iter().all(|slot| slot.round.0 <= round.into())
        };
        (0..1 << self.parcels().len()).filter(is_valid).collect()
    }

    pub(super) fn moves(self, state: &State) -> Vec<Move> {
        let (anchor, choices) = (state.next_anchor(), self.ack_choices(state.summary.round + 1));
        let authors = if self == Self::Crowd { 1..3 } else { 0..SIZE };
        let is_new = |&(author, acks): &(usize, Bits)| {
            let before = state.summary.acked[author];
            // An honest validator acknowledges one parcel of a slot.
            acks != 0
                && acks & before == 0
                && (author == LIAR || choices.contains(&(acks | before)))
        };
        let acks = authors.flat_map(|author| choices.iter().map(move |acks| (author, *acks)));
        let acks: Vec<_> = acks.filter(is_new).map(Some).chain([None]).collect();

        let mut mishaps = vec![None];
        if state.summary.mishap.is_none() && anchor.is_some() {
            mishaps.extend(self.mishaps(&choices, anchor == Some(LIAR)).into_iter().map(Some));
        }
        let has_vertex = |chosen: &Move| match (chosen.acks, chosen.mishap) {
            (Some((author, _)), Some(Mishap::Absent)) => Some(author) != anchor,
            (Some((author, _)), Some(Mishap::Twins { .. })) => author != LIAR,
            _ => true,
        };
        let with = |mishap| acks.iter().map(move |&acks| Move { acks, mishap });
        mishaps.into_iter().flat_map(with).filter(has_vertex).collect()
    }

    fn mishaps(self, choices: &[Bits], liar_anchors: bool) -> Vec<Mishap> {
        match self {
            Self::Twins if liar_anchors => Vec::new(),
            Self::Twins => {
                let pairs = choices.iter().flat_map(|a| choices.iter().map(|b| [*a, *b]));
                let cited = |acks| [0, 1].map(|anchor_cites| Mishap::Twins { acks, anchor_cites });
                pairs.flat_map(cited).collect()
            }
            Self::Crowd => vec![Mishap::Absent],
            Self::Leaders => vec![Mishap::Absent, Mishap::Short],
        }
    }

    /// What some run must come to, or the scene shows less than it seems to.
    pub(super) fn must_meet(self) -> Vec<Property<Order>> {
        let mut met: Vec<Property<Order>> = Vec::new();
        let mut sometimes = |name, condition| met.push(Property::sometimes(name, condition));
        match self {
            Self::Twins => sometimes("the higher twin is ordered", |_, state| {
                state.summary.ordered == TWIN_PARCELS[1..]
            }),
            Self::Crowd => {
                sometimes("the honest parcel waits", |_, state| state.summary.waited > 0);
                sometimes("a skip gives a parcel a later chance", |_, State { summary, .. }| {
                    summary.round == 7 && !summary.heights[0].is_empty()
                });
            }
            Self::Leaders => sometimes("a committed anchor is replaced", |_, state| {
                let is_short = matches!(state.summary.mishap, Some((_, Mishap::Short)));
                is_short && state.summary.prefixes[0].unseated != 0
            }),
        }
        met
    }
}

impl Move {
    /// The round that follows `state`.
    pub(super) fn vertices(self, state: &State, scene: Scene) -> Vec<Plan> {
        let mut plans = Vec::new();
        for author in 0..SIZE {
            let acks = match self.acks {
                Some((by, acks)) if by == author => acks,
                _ if (scene, author, state.summary.round) == (Scene::Crowd, LIAR, 1) => 0b111,
                _ => 0,
            };
            let failed = state.next_anchor().filter(|_| self.mishap == Some(Mishap::Short));
            let complaints = failed.map_or(0, |anchor| 1 << anchor);
            let plan = Plan { author, acks, parents: parents(state, author), complaints };
            match self.mishap {
                Some(Mishap::Absent) if state.next_anchor() == Some(author) => {}
                Some(Mishap::Twins { acks, .. }) if author == LIAR => {
                    plans.extend(acks.map(|acks| Plan { acks, ..plan }));
                }
                _ => plans.push(plan),
            }
        }
        plans
    }
}

/// The whole of the round before, unless a mishap says otherwise.
fn parents(state: &State, author: usize) -> Bits {
    let all = state.graph.last_round();
    let Some((at, mishap)) = state.summary.mishap else { return all };
    let anchor_of = |round: u8| state.anchors[usize::from(round) - 1].unwrap();
    let abstainer = || (anchor_of(at) + 1) % SIZE;
    match (mishap, state.summary.round - at) {
        // The liar's twins are the first two vertices of their round.
        (Mishap::Twins { anchor_cites, .. }, 0) => {
            let is_anchor = state.next_anchor() == Some(author);
            all & !0b11 | 1 << if is_anchor { anchor_cites } else { 1 - anchor_cites }
        }
        // That leaves three votes, and two validators then pass over one of those.
        (Mishap::Short, 0) if author == abstainer() => all & !(1 << anchor_of(at)),
        (Mishap::Short, 1) if author < 2 => {
            let voter = (0..SIZE).find(|id| *id != abstainer() && *id != anchor_of(at + 1));
            all & !(1 << voter.unwrap())
        }
        _ => all,
    }
}
