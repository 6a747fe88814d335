//! How long a burst took, and what it cost the cycles beside it.

use serde::Serialize;

use super::Waits;
use crate::record::{LineKind, LineRecord};

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Burst {
    pub burst_ms: f64,
    pub beside_burst_ms: Waits,
}

impl Burst {
    /// The burst is the lines that are due `at_ms`.
    pub fn of(at_ms: u64, lines: &[LineRecord]) -> Self {
        let ordinary = || lines.iter().filter(|line| line.kind == LineKind::Ordinary);
        let burst = ordinary().filter(|line| line.due_ms == at_ms);
        let burst_ms = Waits::of(burst.map(|line| line.cycle_ms)).max;
        let beside =
            ordinary().filter(|it| it.due_ms > at_ms && ((it.due_ms - at_ms) as f64) < burst_ms);
        Self { burst_ms, beside_burst_ms: Waits::of(beside.map(|line| line.cycle_ms)) }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::VenueId;

    use super::*;

    #[test]
    fn a_burst_lasts_until_its_last_receipt_and_only_lines_due_meanwhile_are_beside_it() {
        let line = |(due_ms, ms)| LineRecord {
            venue: VenueId(0),
            due_ms,
            txs: 1,
            kind: LineKind::Ordinary,
            first_commit_ms: None,
            last_batch: None,
            cycle_ms: Some(ms),
        };
        let lines = [(900, 9e3), (1000, 500.0), (1000, 2e3), (2900, 700.0), (3100, 9e3)].map(line);
        let Burst { burst_ms, beside_burst_ms } = Burst::of(1000, &lines);
        assert_eq!((burst_ms, beside_burst_ms.max), (2e3, 700.0));
    }
}
