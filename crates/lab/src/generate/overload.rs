//! The surge of the workload `overload`.

use super::Options;
use super::cycles::Cycle;

/// If the rate is a fifth of what a committee can carry, the surge is five times that.
const TIMES: u64 = 25;
const SURGING_VENUES: usize = 5;
const LONGEST_S: u64 = 20;

/// Enlarges the largest venues' cycles, from the end of the warm-up and for up to a third of the run.
pub fn add_surge(cycles: &mut [Cycle], options: &Options) {
    let (from_s, lasts_s) = (options.warmup_s(), LONGEST_S.min(options.seconds() / 3));
    let surging = Vec::from_iter(cycles.iter_mut().filter(|cycle| {
        cycle.venue.index() < SURGING_VENUES
            && (from_s..from_s + lasts_s).contains(&(cycle.at_ms / 1000))
    }));
    let more = ((TIMES - 1) * options.rate * lasts_s) as usize / surging.len().max(1);
    surging.into_iter().for_each(|cycle| cycle.count += more);
}
