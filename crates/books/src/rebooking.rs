//! Telling whether an indexer could have chosen the booking times that some books have.
//!
//! Where a [`Leap`] lands depends on when the indexer asked, so it cannot be worked out again.
//!
//! Invariant: the books' word is taken only for a leap's landing, and an early landing stays in
//! doubt until a later setback shows that time.

use tidewater_types::{Header, Timestamp};

use crate::Leap;

/// Gives consecutive heights the booking times that follow from the books' own landings.
pub(crate) struct Rebooking {
    last: Option<Header>,
    booked: Timestamp,
    doubts: Vec<Doubt>,
}

/// A leap from the time `from`, which the books land at `time`, before the time of its `header`.
struct Doubt {
    header: Header,
    from: Timestamp,
    time: Timestamp,
}

impl Rebooking {
    pub fn after(booked: Timestamp) -> Self {
        Self { last: None, booked, doubts: Vec::new() }
    }

    /// The next height's time. `stored` gives the one that the books have for it.
    pub fn next<E>(
        &mut self,
        header: &Header,
        stored: impl FnOnce() -> Result<Timestamp, E>,
    ) -> Result<Timestamp, E> {
        let (last, from) = (self.last.replace(*header), self.booked);
        if last.is_some_and(|it| it.time().setbacks < header.time().setbacks) {
            self.hear_of(header);
        }
        if header.timestamp <= from || last.is_some_and(|it| Leap::goes_on(from, &it, header)) {
            return Ok(from);
        }
        self.booked = header.timestamp;
        let is_leap = Leap::of(from, header).is_some();
        // The first height may be in the middle of one.
        if is_leap || last.is_none() {
            let time = stored()?;
            if time == from || is_leap && (from..header.timestamp).contains(&time) {
                self.doubts.push(Doubt { header: *header, from, time });
                self.booked = time;
            }
        }
        Ok(self.booked)
    }

    /// Ends the doubt about the landings that this setback explains.
    pub fn hear_of(&mut self, setback: &Header) {
        self.doubts.retain(|it| setback.timestamp.max(it.from) != it.time);
    }

    /// The last header, if a setback after it may yet explain a landing.
    pub fn in_doubt_at(&self) -> Option<Header> {
        self.last.filter(|_| !self.doubts.is_empty())
    }

    /// The first header of each leap whose landing no setback has explained.
    pub fn unexplained(&self) -> impl Iterator<Item = &Header> {
        self.doubts.iter().map(|it| &it.header)
    }
}
