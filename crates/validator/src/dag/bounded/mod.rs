//! Bounded history: a limit on what liars can make everyone fetch from one honest validator.
//!
//! A vertex is accepted only with its whole causal history. So liars could show one honest validator
//! a large history, have it cited, and fall silent. Every quorum would then need that validator's
//! vertex, and the chain would stand still while everyone fetched the history from it alone.
//!
//! - [`visibility`] says which vertices are **public**: so many hold them that anyone can fetch them.
//! - [`light`] is the limit. An honest validator signs a vertex only if its history, leaving out what
//!   is public, has at most a [`share`] of each other author. Nothing is exempt.
//! - [`slow_path`] keeps the limit from stopping the chain. When a round is held up, validators run
//!   Bracha's reliable broadcast on the digests of light vertices, which makes them public.
//!
//! None of this changes what is valid or ordered. `journal/designs/default-core.md` has the
//! argument and the bound.

mod light;
mod region;
mod slow_path;
mod visibility;

use tidewater_consensus::{ParcelId, Vertex};
use tidewater_types::Committee;

pub(crate) use self::light::LightHistory;
pub(crate) use self::region::Region;
pub use self::slow_path::Words;
pub(crate) use self::slow_path::{Holdup, SlowPath};
pub(crate) use self::visibility::Visibility;

/// A share is the size of one vertex with a full list of acknowledgements, plus this much for the rest
/// of that vertex and for small ones.
const ORDINARY_BYTES: usize = 4 << 10;
/// A share never holds more vertices than this, since each costs a signature check.
pub const VERTICES_IN_A_SHARE: usize = 8;

/// How much [`weight`] of one author an honest vertex may rest on, beyond what is public. It is
/// 12.5 kB at 150 validators.
pub fn share(committee: Committee) -> usize {
    committee.size() * size_of::<ParcelId>() + ORDINARY_BYTES
}

/// The most acknowledgements that an honest vertex takes, so that two such vertices fit a share. An
/// author's last two are seldom public yet. If they did not fit, every other round would need the
/// slow path whenever all carriers are busy.
pub(crate) fn most_acknowledgements(committee: Committee) -> usize {
    const REST_BYTES: usize = 1 << 10;
    committee.size().min((share(committee) / 2 - REST_BYTES) / size_of::<ParcelId>())
}

/// What a vertex counts for in a share: its size in memory, or an eighth of a share if that is more.
/// This has nothing to do with the weight of a parcel.
pub fn weight(committee: Committee, vertex: &Vertex) -> usize {
    vertex.footprint_bytes().max(share(committee) / VERTICES_IN_A_SHARE)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_consensus::{Citation, Slot, UnsignedVertex};
    use tidewater_types::{Round, Timestamp, ValidatorId};

    use super::*;
    use crate::context::Context;
    use crate::fixture::{config, key};
    use crate::outbox::Outbox;
    use crate::peers::Peers;
    use crate::{Effect, Urgency};

    #[test]
    fn two_full_vertices_fit_a_share_and_liars_cannot_take_all_of_ones_places() {
        for size in [4, 31, 64, 100, 150, 250] {
            let (chain, slot) =
                (config(size).chain, Slot { round: Round(1), author: ValidatorId(0) });
            let (committee, id) = (chain.committee(), ParcelId::after(Round(0)));
            let acks = vec![id; most_acknowledgements(committee)];
            assert!(acks.len() > committee.max_faulty());
            let draft = UnsignedVertex {
                slot,
                acks,
                timestamp: Default::default(),
                seen: Round(0),
                salt: [0; 8],
                ticket: None,
                notes: Vec::new(),
                layers: Vec::new(),
                accusations: Default::default(),
                convicts: Default::default(),
                complaints: Default::default(),
                refusals: Default::default(),
            };
            // The rest is for its layers of parents.
            let full = weight(committee, &Vertex::sign(&chain, &key(0), draft)) + 400;
            assert!(2 * full <= share(committee), "{full} bytes at {size}");
        }
    }

    /// How a word is sent once every peer's vertices have begun to come so much later.
    fn urgency_after(later_ms: u64) -> Urgency {
        let (config, now) = (config(7), Duration::from_millis(100 + later_ms));
        let mut peers = Peers::new(config.chain.committee(), config.tuning);
        for peer in (1..7).map(ValidatorId) {
            peers.lag.hear_stamp(peer, Timestamp(0), Duration::ZERO);
            peers.lag.hear_stamp(peer, Timestamp(100), now);
        }
        peers.lag.review(now);
        let mut cx = Context { now, peers, outbox: Outbox::default() };
        let words = Words { echoes: vec![Citation::before(Round(1))], vouches: Vec::new() };
        SlowPath::new(config.id, Duration::ZERO).synced(words, &mut cx);
        match cx.outbox.take()[..] {
            [Effect::Broadcast(_, urgency)] => urgency,
            _ => panic!("one message holds them"),
        }
    }

    #[test]
    fn words_are_sent_in_copies_unless_the_committee_lags() {
        assert_eq!([15, 200].map(urgency_after), [Urgency::Critical, Urgency::Now]);
    }
}
