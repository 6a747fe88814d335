//! When each venue sends a cycle, and how large it is.

use rand::RngExt;
use tidewater_types::VenueId;
use tidewater_workload::timed_until_ms;

use super::books::VENUES;
use super::{Name, Options, Stream};

const ALIGNED_PERIOD_MS: u64 = 3000;

/// One line of the trace, before its transactions are drawn.
pub struct Cycle {
    pub at_ms: u64,
    pub venue: VenueId,
    pub count: usize,
    /// The venue that co-signs it, and is the other side of its trades.
    pub cosigner: Option<VenueId>,
}

/// A venue's part of the volume, in no particular unit: 1/rank.
pub fn weight(venue: usize) -> f64 {
    1.0 / (venue + 1) as f64
}

/// Every cycle, in order of time.
pub fn schedule(options: &Options) -> Vec<Cycle> {
    let mut rng = options.rng(Stream::Cycles);
    let mut due = Vec::new();
    for venue in 0..VENUES {
        let (period_ms, phase_ms) = if options.name == Name::Aligned {
            (ALIGNED_PERIOD_MS, 0)
        } else {
            let period_ms = rng.random_range(2000..=4000);
            (period_ms, rng.random_range(0..period_ms))
        };
        let times = (phase_ms..options.seconds() * 1000).step_by(period_ms as usize);
        due.extend(times.map(|at_ms| (at_ms, venue, weight(venue) * period_ms as f64)));
    }
    if options.name == Name::OpenBell {
        due.retain(|&(at_ms, ..)| at_ms >= options.warmup_s() * 1000);
    }
    due.sort_by_key(|&(at_ms, venue, _)| (at_ms, venue));

    // One cycle more or less from the largest venue is 1% of a minute's volume. So sizes are scaled
    // to the cycles that really fall in the timed part, and the offered rate comes out as asked.
    let end_ms = timed_until_ms(due.last().map_or(0, |&(at_ms, ..)| at_ms));
    let start_ms = Some(options.warmup_s() * 1000).filter(|&start| start < end_ms).unwrap_or(0);
    let timed: f64 = due.iter().filter(|(at_ms, ..)| *at_ms >= start_ms).map(|due| due.2).sum();
    let scale = (options.rate * (end_ms - start_ms)) as f64 / 1000.0 / timed;

    let mut owed = 0.0;
    let cycle = |(at_ms, venue, size): (u64, usize, f64)| {
        owed += size * scale;
        let count = owed.round();
        owed -= count;
        (count > 0.0).then_some(Cycle {
            at_ms,
            venue: VenueId(venue as u16),
            count: count as usize,
            cosigner: None,
        })
    };
    due.into_iter().filter_map(cycle).collect()
}
