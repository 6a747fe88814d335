//! Which heights are checkpoints. All validators choose the same, so that pieces can come from many.
//!
//! The heights since the last checkpoint cannot be pruned, and a start replays them. But a checkpoint
//! writes the whole state. So a large state has them only as often as the log grows by its size.
//! See `journal/decisions/450-checkpoints-by-the-states-size.md`.
//!
//! Invariant: a larger state's checkpoints are some of a smaller one's. So no venue can put them off
//! by moving the state's size back and forth.

use std::ops::Range;

use crate::protocol::spacing::*;
use crate::{Height, Position, Protocol};

/// A checkpoint is due whenever one of three counts passes a multiple of its interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spacing {
    /// That of heights.
    pub heights: u64,
    /// That of committed transactions.
    pub transactions: u64,
    /// That of ordered weight. Batches that are dropped add no transactions but are still logged, so
    /// without it liars could fill the disk with replayed batches.
    pub weight: u64,
}

impl Spacing {
    /// That of a small state.
    pub fn of(protocol: &Protocol) -> Self {
        let (heights, transactions) =
            (protocol.checkpoint_heights, protocol.checkpoint_transactions);
        Self { heights, transactions, weight: transactions.saturating_mul(TRANSACTION_LOAD) }
    }

    /// That of a state whose checkpoint takes `bytes`. A parameter that was set below its default
    /// is taken at its word.
    pub fn for_state(protocol: &Protocol, bytes: u64, validators: usize) -> Self {
        let doubled_to =
            |interval: u64, least: u64| interval * least.div_ceil(interval).next_power_of_two();
        let mut spacing = Self::of(protocol);
        if spacing.heights >= CHECKPOINT_HEIGHTS {
            let height_bytes = BYTES_FOR_A_HEIGHT + validators as u64 * BYTES_FOR_A_VERTEX;
            spacing.heights = doubled_to(spacing.heights, bytes.div_ceil(height_bytes));
        }
        let is_large = bytes.div_ceil(BYTES_FOR_A_TRANSACTION) > spacing.transactions;
        if spacing.transactions >= CHECKPOINT_TRANSACTIONS && is_large {
            // Weight alone is counted, since it bounds both the log and the time to replay that.
            spacing.transactions = u64::MAX;
            spacing.weight = doubled_to(spacing.weight, (bytes * WEIGHT_FOR_TWO_BYTES).div_ceil(2));
        }
        spacing
    }

    /// Whether one is due at `height`, which takes these `positions` and adds this to all `weight`.
    pub fn is_due(self, height: Height, positions: Range<Position>, weight: Range<u64>) -> bool {
        height.0.is_multiple_of(self.heights)
            || positions.start.0 / self.transactions != positions.end.0 / self.transactions
            || weight.start / self.weight != weight.end / self.weight
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_is_due_when_the_height_the_position_or_the_load_passes_a_multiple() {
        let usual = Protocol::default();
        let (heights, positions) = (usual.checkpoint_heights, usual.checkpoint_transactions);
        let is_due = |height, (first, count): (u64, u64), (before, added): (u64, u64)| {
            let positions = Position(first)..Position(first + count);
            Spacing::for_state(&usual, 1000, 4).is_due(
                Height(height),
                positions,
                before..before + added,
            )
        };
        let around = |at: u64| [(at - 900, 899), (at - 900, 900), (at, 900)];
        let (only_the_second, some) = ([false, true, false], (1000, 1000));
        let by_height = [2 * heights - 1, 2 * heights, 2 * heights + 1];
        assert_eq!(by_height.map(|height| is_due(height, some, some)), only_the_second);
        assert_eq!(around(3 * positions).map(|span| is_due(1, span, some)), only_the_second);
        assert_eq!(around(3 * 128 * positions).map(|span| is_due(1, some, span)), only_the_second);
        assert!(!is_due(1, some, around(3 * positions)[1]));
    }

    /// An ordinary transaction takes 20 bytes of the log, and weighs 47.
    #[test]
    fn checkpoints_write_between_a_fifth_and_all_of_what_the_batches_do_however_large_the_state() {
        const IN_A_HEIGHT: u64 = 1_000_000;
        const HEIGHTS: u64 = 100_000;
        for bytes in (0..70).map(|step| (5e7 * 1.1f64.powi(step)) as u64) {
            let spacing = Spacing::for_state(&Protocol::default(), bytes, 150);
            let due = (0..HEIGHTS).map(|nth| (nth * IN_A_HEIGHT, (nth + 1) * IN_A_HEIGHT)).filter(
                |&(from, to)| {
                    spacing.is_due(Height(1), Position(from)..Position(to), 47 * from..47 * to)
                },
            );
            let logged = 20 * HEIGHTS * IN_A_HEIGHT;
            assert!((logged / 5..=logged).contains(&(due.count() as u64 * bytes)), "{bytes}");
        }
    }

    #[test]
    fn a_larger_state_has_only_checkpoints_that_a_smaller_has_unless_they_are_asked_for() {
        let spacing = |step| Spacing::for_state(&Protocol::default(), 1.1f64.powi(step) as u64, 4);
        for (small, large) in (100..260).map(|step| (spacing(step), spacing(step + 1))) {
            assert!(large.heights % small.heights == 0 && large.weight % small.weight == 0);
        }
        let asked =
            Protocol { checkpoint_heights: 512, checkpoint_transactions: 9, ..Protocol::default() };
        assert_eq!(Spacing::for_state(&asked, 1 << 40, 4), Spacing::of(&asked));
    }
}
