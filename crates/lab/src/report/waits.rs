//! Percentiles and stalls.

use std::collections::BTreeMap;

use serde::Serialize;

/// A summary of waits, in milliseconds. An infinite wait is `null` in JSON.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Waits {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest.
    pub max: f64,
}

impl Waits {
    /// Summarises single waits. `None` is one that never ended.
    pub fn of(waits: impl IntoIterator<Item = Option<f64>>) -> Self {
        Self::weighted(waits.into_iter().map(|wait| (wait.unwrap_or(f64::INFINITY), 1)).collect())
    }

    /// Summarises a count for each whole millisecond, and `endless` waits that never ended.
    pub fn of_counts(counts: &BTreeMap<u64, u64>, endless: u64) -> Self {
        let finite = counts.iter().map(|(&ms, &count)| (ms as f64, count));
        Self::weighted(finite.chain([(f64::INFINITY, endless)]).collect())
    }

    /// Percentiles by nearest rank: always a wait that someone had, never one between two.
    fn weighted(mut waits: Vec<(f64, u64)>) -> Self {
        waits.sort_by(|a, b| a.0.total_cmp(&b.0));
        let total: u64 = waits.iter().map(|(_, count)| count).sum();
        let percentile = |percent: u64| {
            let (rank, mut seen) = ((total * percent).div_ceil(100).max(1), 0);
            let reaches_rank = |(_, count): &&(f64, u64)| {
                seen += count;
                seen >= rank
            };
            waits.iter().find(reaches_rank).map_or(0.0, |(ms, _)| round(*ms, 1))
        };
        Self { p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }
}

/// The longest time from `from_ms` on with work outstanding and no receipt.
///
/// `outstanding` has the start and end of each line's wait, and `receipts` is keyed by time.
pub fn longest_stall_ms(
    mut outstanding: Vec<(u64, u64)>,
    receipts: &BTreeMap<u64, u64>,
    from_ms: u64,
) -> u64 {
    outstanding.sort_unstable();
    let mut busy = Vec::<(u64, u64)>::new();
    for (start, end) in outstanding.into_iter().filter(|&(_, end)| end > from_ms) {
        match busy.last_mut() {
            Some((_, busy_until)) if start <= *busy_until => *busy_until = end.max(*busy_until),
            _ => busy.push((start.max(from_ms), end)),
        }
    }
    let gaps = busy.into_iter().flat_map(|(start, end)| {
        let breaks = receipts.range(start..end).map(|(&ms, _)| ms).chain([end]);
        breaks.scan(start, |last, ms| Some(ms - std::mem::replace(last, ms)))
    });
    gaps.max().unwrap_or(0)
}

/// Rounds for display.
pub fn round(value: f64, decimals: i32) -> f64 {
    (value * 10f64.powi(decimals)).round() / 10f64.powi(decimals)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_that_is_never_answered_counts_as_infinite() {
        let answered = |count: u32| (1..=count).map(|ms| Some(f64::from(ms)));
        let one_in_a_hundred = Waits::of(answered(99).chain([None]));
        assert_eq!(one_in_a_hundred, Waits { p50: 50.0, p99: 99.0, max: f64::INFINITY });
        assert_eq!(Waits::of(answered(98).chain([None])).p99, f64::INFINITY);
        assert_eq!(Waits::of([]), Waits::default());
    }

    #[test]
    fn idle_time_and_the_warm_up_are_not_a_stall() {
        let receipts = [(900, 1), (1300, 1), (5200, 1), (5700, 1)].into();
        let outstanding = vec![(0, 900), (800, 1300), (5000, 5200), (5100, 5700)];
        assert_eq!(longest_stall_ms(outstanding.clone(), &receipts, 0), 900);
        assert_eq!(longest_stall_ms(outstanding, &receipts, 600), 500);
    }
}
