//! How a cycle is cut into parts, and where among the validators each part starts.
//!
//! A carrier uploads its parcel to every other validator, so a large cycle is spread over all the
//! near ones, and a very large one over more.

use std::ops::Range;

use tidewater_types::ValidatorId;
use tidewater_types::api::{MAX_REQUEST_BATCHES, MAX_REQUEST_BYTES};

use super::Order;

/// A full batch is a little more. At 200 Mbit/s, each of them takes 130 ms to reach 149 peers.
pub(super) const WORTH_A_CARRIER_BYTES: usize = 16 << 10;
/// The most that one part should have its carrier send, to all its peers together. That takes 80 ms
/// at 1 Gbit/s, and is a part of 64 KiB at 150 validators. Past it, more distant carriers are used.
const MAX_UPLOAD_BYTES: usize = 150 << 16;
/// The same limit for a small committee, in which the venue's own upload is the slow step.
const MAX_PART_BYTES: usize = 256 << 10;

/// Consecutive batches that travel together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// Their places in the cycle.
    pub batches: Range<usize>,
    /// Its place among the cycle's parts, and how many of those there are.
    pub(super) number: usize,
    pub(super) of: usize,
    /// The carriers that the venue asked for, if any.
    pub(super) via: Vec<ValidatorId>,
}

/// How one cycle may travel.
pub struct Route<'a> {
    /// What is known of the validators.
    pub order: &'a Order,
    /// The carriers that the venue asked for, if any.
    pub via: &'a [ValidatorId],
}

impl Route<'_> {
    /// The parts for batches of these sizes.
    pub fn parts(&self, sizes: &[usize]) -> Vec<Part> {
        let cuts = cut(sizes, self.part_bytes(sizes.iter().sum()));
        let of = cuts.len();
        let part = |(number, batches)| Part { batches, number, of, via: self.via.into() };
        cuts.into_iter().enumerate().map(part).collect()
    }

    /// The size at which a part is closed.
    fn part_bytes(&self, cycle_bytes: usize) -> usize {
        if !self.via.is_empty() {
            return MAX_REQUEST_BYTES / 2;
        }
        let most = step_bytes(self.order);
        (cycle_bytes / self.order.carriers).min(most).max(WORTH_A_CARRIER_BYTES)
    }
}

/// What one carrier can send to everyone within one [step](super::Escape::step).
pub(super) fn step_bytes(order: &Order) -> usize {
    MAX_PART_BYTES.min(MAX_UPLOAD_BYTES / order.validators.len())
}

/// Runs of batches, each closed by the batch that takes it to `bytes`.
fn cut(sizes: &[usize], bytes: usize) -> Vec<Range<usize>> {
    let mut cuts: Vec<Range<usize>> = Vec::new();
    let mut filled = 0;
    for (index, size) in sizes.iter().enumerate() {
        match cuts.last_mut() {
            Some(cut) if filled < bytes && cut.len() < MAX_REQUEST_BATCHES => cut.end += 1,
            _ => {
                cuts.push(index..index + 1);
                filled = 0;
            }
        }
        filled += size;
    }
    cuts
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::super::fixture::virginia;
    use super::*;

    const FULL_BATCH: usize = 22 << 10;

    /// How many batches each part has.
    fn lengths(validators: u16, batches: usize) -> Vec<usize> {
        let order = &virginia(validators, Instant::now()).order(Instant::now());
        let parts = Route { order, via: &[] }.parts(&vec![FULL_BATCH; batches]);
        parts.iter().map(|part| part.batches.len()).collect()
    }

    #[test]
    fn a_cycle_is_spread_over_the_near_validators() {
        assert_eq!(lengths(150, 19), [1; 19]);
        assert_eq!(lengths(150, 38), [2; 19]);
    }

    #[test]
    fn with_few_near_validators_parts_grow_before_they_go_far() {
        assert_eq!(lengths(7, 15), [12, 3]);
    }

    #[test]
    fn in_a_large_committee_a_part_is_no_more_than_its_carrier_sends_at_once() {
        assert_eq!(lengths(150, 300), [3; 100]);
    }
}
