//! Finding each height's booking time, which after a [`Leap`] means looking ahead for setbacks.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_books::{Landing, Leap, Time};
use tidewater_client::{Client, Error};
use tidewater_types::{Chain, Header, Height, Timestamp};

use crate::operator::history::Reader;
use crate::output::Failure;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOKS_FOR_EACH_WARNING: u64 = 10;
/// Books whose time is further ahead than this would date new payments on a wrong day.
const MOST_AHEAD_MS: u64 = 24 * 3_600_000;

/// Refuses books whose booking time is far beyond `present`. That time never falls, so they would
/// leave every new payment out of its day's statement.
pub fn refuse_if_ahead(booked: Timestamp, present: Timestamp) -> Result<(), Failure> {
    if booked.since(present) <= MOST_AHEAD_MS {
        return Ok(());
    }
    let message = format!(
        "the books have reached {}, and it is only {}. Unless this machine's clock is slow, they \
         followed a wrong time of the chain's: index into a new database",
        Time(booked),
        Time(present),
    );
    Err(Failure::new("books_ahead", message))
}

/// Gives booking times to consecutive heights.
pub struct Booking {
    /// The last height whose time is decided.
    decided: Landing,
    setbacks: Setbacks,
}

/// The headers at which the chain's `setbacks` rose, from the first leap on.
#[derive(Default)]
struct Setbacks {
    found: Vec<Header>,
    searched: Option<Header>,
}

impl Booking {
    /// Goes on after a height that was booked at `time`.
    pub fn after(height: Height, time: Timestamp) -> Self {
        Self { decided: Landing { height, time }, setbacks: Setbacks::default() }
    }

    /// The next height's booking time, or `None` if exported history ends before that is decided.
    pub fn by_history(
        &mut self,
        header: &Header,
        folder: &Path,
        chain: &Arc<Chain>,
    ) -> Result<Option<Timestamp>, Failure> {
        let Some(leap) = self.leap(header)? else { return Ok(Some(self.decided.time)) };
        let open = |first| Reader::open(folder, chain.clone(), first);
        let read = |height| -> Result<Header, Failure> {
            Ok(*open(Some(height))?.next_seen()?.expect("it is not past the last").header())
        };
        let (clock, last) = (Time::now().0, read(open(None)?.last())?);
        let search = self.setbacks.search(*header, last, async |height| read(height));
        search.now_or_never().expect("it waits for nothing")?;
        Ok(self.land(leap, clock))
    }

    /// The next height's booking time, however long it takes to be decided.
    pub async fn by_validators(
        &mut self,
        header: &Header,
        client: &Client,
    ) -> Result<Timestamp, Failure> {
        let Some(leap) = self.leap(header)? else { return Ok(self.decided.time) };
        let mut looks = 0;
        loop {
            let clock = Time::now().0;
            let search = async {
                let last = client.header_of_an_honest_validator().await?.header;
                let read = async |height| Ok(client.header(height).await?.header);
                self.setbacks.search(*header, last, read).await
            };
            match search.await.map(|()| self.land(leap, clock)) {
                Ok(Some(time)) => return Ok(time),
                Ok(None) if looks % LOOKS_FOR_EACH_WARNING == 0 => tracing::warn!(
                    "the chain's time leaps to {} at height {}, which is ahead of this machine's \
                     clock; the books wait until this clock gets there or the chain's is set back",
                    Time(header.timestamp),
                    header.height,
                ),
                Ok(None) => {}
                Err(error @ Error::Unanswered { .. }) => tracing::warn!("{error}"),
                Err(error) => return Err(error.into()),
            }
            looks += 1;
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Decides the height's time, unless that needs a look ahead.
    fn leap(&mut self, header: &Header) -> Result<Option<Leap>, Failure> {
        if header.height <= self.decided.height {
            return Ok(None);
        }
        refuse_if_ahead(self.decided.time, header.timestamp.max(Time::now().0))?;
        let leap = Leap::of(self.decided.time, header);
        let leap = leap.filter(|leap| !leap.is_plain_start(Time::now().0));
        if leap.is_none() {
            let time = self.decided.time.max(header.timestamp);
            self.decided = Landing { height: header.height, time };
        }
        Ok(leap)
    }

    fn land(&mut self, leap: Leap, clock: Timestamp) -> Option<Timestamp> {
        self.decided = leap.landing(&self.setbacks.found, clock)?;
        Some(self.decided.time)
    }
}

impl Setbacks {
    /// Finds every setback between two headers. The count never falls, so each takes one bisection.
    async fn search<E>(
        &mut self,
        first: Header,
        last: Header,
        read: impl AsyncFn(Height) -> Result<Header, E>,
    ) -> Result<(), E> {
        let low = self.searched.filter(|searched| searched.height > first.height).unwrap_or(first);
        let low = self.searched.insert(low);
        while low.time().setbacks < last.time().setbacks {
            let mut high = last;
            while high.height.since(low.height) > 1 {
                let middle = read(low.height + high.height.since(low.height) / 2).await?;
                if middle.time().setbacks > low.time().setbacks {
                    high = middle;
                } else {
                    *low = middle;
                }
            }
            self.found.push(high);
            *low = high;
        }
        Ok(())
    }
}
