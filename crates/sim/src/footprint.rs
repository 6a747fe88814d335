//! How much memory and disk an honest validator may use, whatever the liars do.
//!
//! The simulator and the runs on real processes both fail a run in which these bounds are passed. They
//! are worked out from the validator's budgets and from the project's target of 800 MB, and never from
//! what a validator was seen to use.

use std::time::Duration;

use tidewater_consensus::ParcelId;
use tidewater_store::Retention;
use tidewater_validator::Tuning;
use tidewater_validator::thresholds::HONEST_COPIES;

const MB: u64 = 1_000_000;
/// The program itself, which is about 40 MB, and the budgets that do not depend on the committee: the
/// queue of batches, the parcels in flight and the heights that wait to be executed.
const PROCESS_BYTES: u64 = 160 * MB;
/// A validator holds two copies of the state while it takes in a checkpoint.
const BYTES_FOR_AN_ACCOUNT: u64 = 2 * 11;
/// What is left of 800 MB at 20,000,000 accounts, shared among 150 validators: each one's link, its
/// part of the graph, and whatever it can make a peer hold.
const BYTES_FOR_150_VALIDATORS: u64 = 200 * MB;
/// The target is for this many transactions a second.
const TARGET_RATE: u64 = 40_000;
/// For each transaction a second beyond that. A parcel stays in memory for the four seconds or so until
/// its round is collected, a transaction is about 50 bytes, and five carriers may each send it.
const BYTES_FOR_A_FURTHER_TPS: u64 = 4 * 50 * 5;

/// The most that a real validator's process may have resident. It is 800 MB at 150 validators,
/// 20,000,000 accounts and 40,000 transactions a second.
pub fn resident_bound_bytes(validators: usize, accounts: u64, rate: u64) -> u64 {
    PROCESS_BYTES
        + BYTES_FOR_AN_ACCOUNT * accounts
        + BYTES_FOR_150_VALIDATORS * validators as u64 / 150
        + bytes_for_load(rate)
}

pub(super) fn bytes_for_load(rate: u64) -> u64 {
    rate.saturating_sub(TARGET_RATE) * BYTES_FOR_A_FURTHER_TPS
}

/// The most that an honest validator's folder may hold.
///
/// Whatever liars have it log and never order stays on the disk until a segment is compacted. So there
/// are two limits, and the lower holds: one on how fast the folder can grow, and what compaction leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskBound {
    /// The segments that are being written and compacted, and the rounds that are not yet collected.
    pub fixed_bytes: u64,
    /// How many times the committed history may be there, since several carriers may send each batch.
    pub copies: u64,
    /// What all the liars together may add in a second.
    pub junk_bytes_per_s: u64,
    /// The validator's setting.
    pub retention: Retention,
}

impl DiskBound {
    /// For a committee of `validators`, of whom some are `liars`. What is not yet collected is in memory
    /// too, so the bound on that, `memory_bytes`, also serves for the disk.
    pub fn new(
        (validators, liars): (usize, usize),
        tuning: &Tuning,
        retention: Retention,
        memory_bytes: u64,
    ) -> Self {
        let budgets = (tuning.twins.total_per_s + tuning.waste.total_per_s) / validators;
        let rounds_per_s = 1000 / tuning.waits.min_round.as_millis().max(1) as usize;
        // Its own two twins in each round cost an author no budget.
        let own_vertices = rounds_per_s * 2 * validators * size_of::<ParcelId>();
        Self {
            fixed_bytes: 3 * retention.segment_bytes() + memory_bytes,
            copies: HONEST_COPIES as u64 + 1,
            junk_bytes_per_s: (liars * (budgets + own_vertices)) as u64,
            retention,
        }
    }

    /// The bound once the chain has run for `elapsed`. With no liars and no pruning the folder would by
    /// then hold `history_bytes`, of which `unprunable_bytes` are checkpoints and what follows them.
    pub fn bytes(&self, elapsed: Duration, history_bytes: u64, unprunable_bytes: u64) -> u64 {
        let junk = self.junk_bytes_per_s * elapsed.as_millis() as u64 / 1000;
        let written = self.fixed_bytes + self.copies * history_bytes + junk;
        match self.retention {
            Retention::Archive | Retention::ArchiveFrom(_) => {
                written.min(self.fixed_bytes + self.copies * history_bytes)
            }
            Retention::Bytes(limit) => {
                written.min(limit.max(self.fixed_bytes + self.copies * unprunable_bytes))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_full_size_the_bound_on_memory_is_the_target() {
        assert_eq!(resident_bound_bytes(150, 20_000_000, 40_000), 800 * MB);
        assert_eq!(resident_bound_bytes(4, 20_000, 1000) / MB, 165);
    }

    /// The largest rows of the sum in `journal/measurements/the-sum-of-the-limits-on-memory.md`,
    /// from the limits themselves.
    #[test]
    #[should_panic(expected = "known issue D4")]
    fn the_limits_on_what_49_liars_can_have_held_fit_the_target() {
        use tidewater_types::Committee;
        use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
        use tidewater_validator::MAX_MESSAGE_BYTES;
        use tidewater_validator::thresholds::twin_stock;

        const LEDGER_AND_PROGRAM_BYTES: u64 = 276 * MB;
        let (committee, tuning) = (Committee::of(150), Tuning::default());
        // One message is unfinished, one answer unread, and one waits to be checked.
        let for_each =
            3 * MAX_MESSAGE_BYTES + twin_stock(committee, &tuning) + 4 * MAX_PARCEL_WEIGHT as usize;
        let sum = LEDGER_AND_PROGRAM_BYTES + (committee.max_faulty() * for_each) as u64;
        assert!(
            sum <= resident_bound_bytes(150, 20_000_000, 40_000),
            "known issue D4: {sum} bytes"
        );
    }

    #[test]
    fn liars_can_fill_a_folder_only_up_to_its_retention() {
        let after_a_day = |retention| {
            let bound = DiskBound::new((150, 49), &Tuning::default(), retention, 360 * MB);
            bound.bytes(Duration::from_secs(86_400), 0, 0)
        };
        assert_eq!(after_a_day(Retention::Bytes(2000 * MB)), 2000 * MB);
        assert!(after_a_day(Retention::Archive) < 600 * MB);
    }
}
