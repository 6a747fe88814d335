//! When the chain's time last stood still because the clocks were behind it.
//!
//! The order of parcels does not depend on this, but a height leaves out the drafts from before it. So a validator
//! that has only just started or caught up ends the same drafts as one that saw it happen.
//!
//! A stall has no heights that could find the clocks behind. So `f + 1` validators that
//! [report lost time](crate::Vertex::reports_lost_time) make a standstill too.
//!
//! Invariant: where clocks are right the count is never full. A stall and `f` liars can make only two heights find the clocks behind:
//! every vertex from two rounds after an anchor is made after it, and so after the stamp that gave it its time.

use tidewater_types::protocol::{MAX_ACK_LEAD_MS, STANDSTILL_HEIGHTS};
use tidewater_types::{DecodeError, Reader, Timestamp, Wire};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Standstill {
    /// How many heights have had a median over 2 s behind the chain's time, and that time at the first of them. The
    /// count ends when the time has moved by 2 s, so liars cannot end it by making the time creep.
    behind: u8,
    since: Timestamp,
    /// The last time at which the count was full, or lost time was reported.
    pub(crate) at: Option<Timestamp>,
}

impl Standstill {
    /// Takes a height's time, and the median of the clocks that it was made from.
    pub(crate) fn advance(&mut self, time: Timestamp, median: Timestamp) {
        if time.since(self.since) > MAX_ACK_LEAD_MS {
            *self = Self { at: self.at, ..Self::default() };
        }
        if time.since(median) > MAX_ACK_LEAD_MS {
            self.since = if self.behind == 0 { time } else { self.since };
            self.behind = self.behind.saturating_add(1);
            if self.behind >= STANDSTILL_HEIGHTS {
                self.at = Some(time);
            }
        }
    }
}

/// It comes last in the ordering state, and takes no bytes while there is nothing to say.
impl Wire for Standstill {
    const MIN_BYTES: usize = 0;

    fn put(&self, out: &mut Vec<u8>) {
        if *self != Self::default() {
            (self.behind, (self.since, self.at)).put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if reader.is_empty() {
            return Ok(Self::default());
        }
        let (behind, (since, at)) = reader.take()?;
        let read = Some(Self { behind, since, at }).filter(|read| *read != Self::default());
        read.ok_or(DecodeError::Invalid("standstill"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Timestamp = Timestamp(1_000_000);

    #[test]
    fn stalls_leave_no_trace_however_many_there_are() {
        let mut standstill = Standstill::default();
        for time in (0..200).map(|stall| START + 2001 * stall) {
            standstill.advance(time, time);
            assert!(standstill.encode().is_empty());
            (0..2).for_each(|_| standstill.advance(time, time - 2001));
        }
    }

    /// Headers depend on these bytes, and no clock is behind in the transcript. A change needs a new version of the protocol.
    #[test]
    fn the_rule_and_its_bytes_are_pinned() {
        let mut standstill = Standstill::default();
        let mut after = |heights, time: Timestamp, behind_ms| {
            (0..heights).for_each(|_| standstill.advance(time, time - behind_ms));
            standstill.encode()
        };
        assert!(after(50, START, 2000).is_empty());
        assert_eq!(after(39, START, 2001), [39, 0xc0, 0x84, 0x3d, 0][..]);
        assert_eq!(after(1, START + 2000, 2001), [40, 0xc0, 0x84, 0x3d, 1, 0x90, 0x94, 0x3d][..]);
        assert_eq!(after(1, START + 2001, 0), [0, 0, 1, 0x90, 0x94, 0x3d][..]);
        assert_eq!(
            after(300, START + 2001, 2001),
            [255, 0x91, 0x94, 0x3d, 1, 0x91, 0x94, 0x3d][..]
        );
    }

    #[test]
    fn a_time_that_creeps_stands_still_and_that_is_never_forgotten() {
        let mut standstill = Standstill::default();
        for time in (1..=300).map(|ms| START + ms) {
            standstill.advance(time, time);
            standstill.advance(time, START - 2001);
            standstill = Standstill::decode(&standstill.encode()).unwrap();
        }
        standstill.advance(START + 9000, START + 9000);
        assert_eq!(standstill, Standstill { at: Some(START + 300), ..Standstill::default() });
        assert!(Standstill::decode(&vec![0; 3].into()).is_err(), "it has one encoding");
    }
}
