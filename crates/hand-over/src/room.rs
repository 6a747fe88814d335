//! What the upgrade to protocol 12 does to the venues' ids, for those who review its plan.
//!
//! A reviewer has no ledger, so this is the word of `f + 1` reporters, and each signer of a plan
//! that gives nothing up checks that it hides no venue without room.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_ledger::State;
use tidewater_types::protocol::ceilings::IDS_FOR_A_KEY;
use tidewater_types::{Chain, VenueId};

use crate::Refusal;

/// The ids that a venue will have above all that are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Room {
    /// The venue.
    pub venue: VenueId,
    /// The lowest of them.
    pub first_fresh_id: u64,
    /// The id after the highest.
    pub ceiling: u64,
    /// Whether they are fewer than a new key should have, so that no new key can give it more.
    pub is_exhausted: bool,
}

impl Room {
    /// That of each venue which has no ceiling yet, and has freed ids or is left without room.
    pub(crate) fn of_note(state: &State, chain: &Chain) -> Vec<Self> {
        let charter = chain.charter();
        let leaves = (0..=u16::MAX).map(VenueId).zip(state.venues());
        let rooms = leaves.filter(|(_, leaf)| leaf.ceiling.is_none()).map(|(venue, leaf)| {
            let mut leaf = leaf.clone();
            leaf.set_first_ceiling(venue, charter);
            let (first_fresh_id, ceiling) =
                (leaf.first_fresh_id(), leaf.ceiling.expect("it is set"));
            let is_exhausted = ceiling - first_fresh_id < IDS_FOR_A_KEY;
            Self { venue, first_fresh_id, ceiling, is_exhausted }
        });
        let has_freed = |venue| charter.series.iter().any(|series| series.venue == venue);
        rooms.filter(|room| room.is_exhausted || has_freed(room.venue)).collect()
    }

    /// Refuses `named` rooms that leave out a venue which has none in a signer's own `state`.
    pub(crate) fn check_named(state: &State, chain: &Chain, named: &[Self]) -> Result<(), Refusal> {
        let is_named = |venue| named.iter().any(|it| it.venue == venue && it.is_exhausted);
        let mut own = Self::of_note(state, chain).into_iter();
        let hidden = own.find(|it| it.is_exhausted && !is_named(it.venue));
        hidden.map_or(Ok(()), |it| Err(Refusal::HidesRoom(it.venue)))
    }

    /// Those that some honest reporter has given.
    pub(crate) fn agreed<'a>(
        reports: impl Iterator<Item = &'a [Self]>,
        chain: &Chain,
    ) -> Vec<Self> {
        let mut givers = BTreeMap::<Self, Vec<usize>>::new();
        for (reporter, rooms) in reports.enumerate() {
            rooms.iter().for_each(|&room| givers.entry(room).or_default().push(reporter));
        }
        givers.values_mut().for_each(Vec::dedup);
        givers.retain(|_, reporters| reporters.len() >= chain.committee().one_honest());
        givers.into_keys().collect()
    }
}
