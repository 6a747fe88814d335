//! When each venue sends a cycle, and how large it is.

use rand::RngExt;
use tidewater_types::VenueId;
use tidewater_workload::{AUCTION_TRANSACTIONS, GIANT_TRANSACTIONS, timed_until_ms};

use super::{Name, Options, Stream};

const ALIGNED_PERIOD_MS: u64 = 3000;
/// Venues beyond these are mostly idle.
pub const BUSY_VENUES: usize = 60;
/// A busy venue sends this many times as often as one of those, and has as many times the accounts.
const BUSY_ACTIVITY: u64 = 20;
/// An auction settles this many seconds' transactions, up to [`AUCTION_TRANSACTIONS`].
const AUCTION_S: u64 = 50;
/// What each venue sends in `flurry`, and in `stampede`.
const FLURRY_TRANSACTIONS: usize = 20;
const STAMPEDE_TRANSACTIONS: usize = 10_000;
/// Three times as many as the ledger can remember as partly paid.
const PILEUP_CYCLES: usize = 800;

/// One line of the trace, before its transactions are drawn.
pub struct Cycle {
    pub at_ms: u64,
    pub venue: VenueId,
    pub count: usize,
    /// The venue that co-signs it, and is the other side of its trades.
    pub cosigner: Option<VenueId>,
}

/// How often a venue sends, in no particular unit.
pub fn activity(venue: usize) -> u64 {
    if venue < BUSY_VENUES { BUSY_ACTIVITY } else { 1 }
}

/// A venue's part of the volume, in no particular unit. The size of its cycles is as 1/rank.
pub fn weight(venue: usize) -> f64 {
    activity(venue) as f64 / BUSY_ACTIVITY as f64 / (venue + 1) as f64
}

/// Every cycle, in order of time, and when the burst is due if there is one.
pub fn schedule(options: &Options) -> (Vec<Cycle>, Option<u64>) {
    let mut rng = options.rng(Stream::Cycles);
    let mut due = Vec::new();
    for venue in 0..options.venues {
        let rarer = BUSY_ACTIVITY / activity(venue);
        let (period_ms, phase_ms) = if options.name == Name::Aligned {
            (ALIGNED_PERIOD_MS * rarer, 0)
        } else {
            let period_ms = rng.random_range(2000..=4000u64) * rarer;
            (period_ms, rng.random_range(0..period_ms))
        };
        let times = (phase_ms..options.seconds() * 1000).step_by(period_ms as usize);
        due.extend(times.map(|at_ms| (at_ms, venue, weight(venue) * period_ms as f64)));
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
    let mut cycles = Vec::from_iter(due.into_iter().filter_map(cycle));
    let at_ms = start_ms + (end_ms - start_ms) / 3;
    let each = |venues, count| {
        (0..venues as u16).map(move |id| Cycle { at_ms, venue: VenueId(id), count, cosigner: None })
    };
    match options.name {
        Name::Flurry => cycles.extend(each(options.venues, FLURRY_TRANSACTIONS)),
        Name::Stampede => cycles.extend(each(options.venues, STAMPEDE_TRANSACTIONS)),
        Name::Pileup => {
            let count = options.rate.div_ceil(5) as usize;
            cycles.extend((0..PILEUP_CYCLES).flat_map(|_| each(1, count)));
        }
        Name::Auction => cycles.extend(auction(options, at_ms)),
        Name::Giant => {
            cycles.push(Cycle {
                at_ms,
                venue: VenueId(0),
                count: GIANT_TRANSACTIONS,
                cosigner: None,
            });
        }
        _ => return (cycles, None),
    }
    cycles.sort_by_key(|cycle| (cycle.at_ms, cycle.venue));
    (cycles, Some(at_ms))
}

/// Half of an auction is one cycle of the largest venue's, and the others share the rest.
fn auction(options: &Options, at_ms: u64) -> impl Iterator<Item = Cycle> {
    let half = (options.rate.saturating_mul(AUCTION_S).min(AUCTION_TRANSACTIONS as u64) / 2) as f64;
    let (others, mut owed) = ((1..options.venues).map(weight).sum::<f64>(), 0.0);
    let cycle = move |venue| {
        owed += if venue == 0 { half } else { half * weight(venue) / others };
        let count = f64::round(owed);
        owed -= count;
        Cycle { at_ms, venue: VenueId(venue as u16), count: count as usize, cosigner: None }
    };
    (0..options.venues).map(cycle).filter(|cycle| cycle.count > 0)
}
