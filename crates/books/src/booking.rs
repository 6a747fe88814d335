//! The booking time: the chain's time, made so that it never falls and is never taken back.
//!
//! If most validators' clocks leap a year ahead and are put right, the chain's time follows both
//! ways. Books that took the highest time so far would stay a year ahead. So the heights after a
//! leap wait until the indexer's own clock confirms it, or a setback undoes it.
//! See `journal/decisions/099-a-booking-time-that-never-falls.md`.

use std::ops::Range;

use tidewater_types::{Header, Height, Timestamp};

/// A longer step of the chain's time is a leap: a stop of the chain, or wrong clocks.
const LONGEST_STEP_MS: u64 = 60_000;

/// A height whose time is far beyond the last booking time.
#[derive(Clone, Copy, Debug)]
pub struct Leap {
    from: Timestamp,
    to: Landing,
}

/// How a leap is booked: its height and all up to `height` get this `time`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Landing {
    /// The last of those heights.
    pub height: Height,
    /// Their booking time.
    pub time: Timestamp,
}

impl Leap {
    /// The leap that `header` makes, if any, after a height that was booked at `booked`.
    pub fn of(booked: Timestamp, header: &Header) -> Option<Self> {
        let to = Landing { height: header.height, time: header.timestamp };
        (to.time.since(booked) > LONGEST_STEP_MS).then_some(Self { from: booked, to })
    }

    /// Whether `header`, like the `last` before it, is in a leap that has landed at `booked`.
    ///
    /// A header that was booked before its own time is in a leap, which a setback will end. A
    /// hand-over may have dropped that setback, so a new epoch's time is judged afresh.
    pub fn goes_on(booked: Timestamp, last: &Header, header: &Header) -> bool {
        last.timestamp.min(header.timestamp) > booked && last.epoch() == header.epoch()
    }

    /// The times between two, if the step is a leap. The chain's first time is none.
    pub(crate) fn between(from: Timestamp, to: Timestamp) -> Option<Range<Timestamp>> {
        (from > Timestamp(0) && to.since(from) > LONGEST_STEP_MS).then_some(from..to)
    }

    /// Whether it is only the chain's first time, which the clock has reached. Every later setback
    /// would land inside that leap, so none counts.
    pub fn is_plain_start(&self, clock: Timestamp) -> bool {
        self.from == Timestamp(0) && self.to.time <= clock
    }

    /// Whether by `later` the chain has run for as long as it leapt over these times. Clocks that
    /// are put right can then no longer set it back into them.
    pub fn is_outlasted(times: &Range<Timestamp>, later: &Header) -> bool {
        later.timestamp.since(times.end) >= times.end.since(times.start)
    }

    /// The times that it passes over with this landing, unless those are too few to be a leap.
    pub fn times(&self, landing: Landing) -> Option<Range<Timestamp>> {
        (landing.time.since(self.from) > LONGEST_STEP_MS).then_some(self.from..landing.time)
    }

    /// Where it lands, or `None` if the indexer must wait and ask again.
    ///
    /// `setbacks` are the headers at which the chain's `setbacks` rose, in order. `clock` is the
    /// indexer's own, read before it looked for them.
    pub fn landing(&self, setbacks: &[Header], clock: Timestamp) -> Option<Landing> {
        if self.is_plain_start(clock) {
            return Some(self.to);
        }
        let is_far = |to: Landing| to.time.since(self.from) > LONGEST_STEP_MS;
        let mut to = self.to;
        for back in setbacks.iter().filter(|back| back.height > self.to.height) {
            // One that lands before the leap shows slow clocks, and says nothing against a real stop.
            let is_against = back.timestamp >= self.from || to.time > clock;
            if is_far(to) && back.timestamp < to.time && is_against {
                to = Landing { height: back.height, time: back.timestamp.max(self.from) };
            }
        }
        (!is_far(to) || to.time <= clock).then_some(to)
    }
}
