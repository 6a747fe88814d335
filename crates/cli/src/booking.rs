//! Finding each height's booking time, which after a [`Leap`] means looking ahead for setbacks.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidewater_books::{Leap, Time};
use tidewater_client::{Client, Error};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Header, Height, Timestamp};

use crate::chain::{block_on, client_of};
use crate::history_folder::Reader;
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

/// A booking time, and the times that it leaps over if no validator could confirm that leap.
type Dated = (Timestamp, Option<Range<Timestamp>>);

/// Gives booking times to consecutive heights.
///
/// Invariant: the next time depends only on the chain and on the last header and its time, which the
/// books store. So it makes no difference where an indexer stops.
pub struct Booking {
    last: Option<Header>,
    booked: Timestamp,
    setbacks: Setbacks,
}

/// The headers at which the chain's `setbacks` rose, from the first leap on.
#[derive(Default)]
struct Setbacks {
    found: Vec<Header>,
    searched: Option<Header>,
}

impl Booking {
    /// Goes on after the header `last`, if that is known, which was booked at `booked`.
    pub fn after(last: Option<Header>, booked: Timestamp) -> Self {
        Self { last, booked, setbacks: Setbacks::default() }
    }

    /// The next height's booking time, or `None` if exported history ends before that is decided.
    ///
    /// The export may end before a setback that undoes a leap, so the search goes on through the
    /// validators' headers. If they cannot be had, this also gives the times that were leapt over.
    pub fn by_history(
        &mut self,
        header: &Header,
        folder: &Path,
        chain: &Arc<Chain>,
        identity: &Option<Identity>,
    ) -> Result<Option<Dated>, Failure> {
        let Some(leap) = self.leap(header)? else { return Ok(Some((self.booked, None))) };
        let open = |first| Reader::open(folder, chain.clone(), first);
        let read = |height| -> Result<Header, Failure> {
            Ok(*open(Some(height))?.next_seen()?.expect("it is not past the last").header())
        };
        let (clock, last) = (Time::now().0, read(open(None)?.last())?);
        let search = self.setbacks.search(*header, last, async |height| read(height));
        search.now_or_never().expect("it waits for nothing")?;
        let times = leap.landing(&self.setbacks.found, clock).and_then(|it| leap.times(it));
        let mut is_confirmed = times.is_none_or(|times| Leap::is_outlasted(&times, &last));
        if !is_confirmed {
            let search = block_on(async {
                let client = client_of(chain, identity.clone())?;
                // With no network this fails at once, where a read would go on trying.
                client.ask_for_hand_overs().await?;
                Ok(self.setbacks.search_validators(last, &client).await?)
            });
            is_confirmed = search.is_ok();
        }
        let Some(landing) = leap.landing(&self.setbacks.found, clock) else { return Ok(None) };
        self.booked = landing.time;
        let unconfirmed = leap.times(landing).filter(|_| !is_confirmed);
        if unconfirmed.is_some() {
            tracing::warn!(
                "the chain's time leaps at height {}, and no validator could say whether it was set \
                 back after the export's end; if a later height shows that it was, the books close",
                header.height,
            );
        }
        Ok(Some((self.booked, unconfirmed)))
    }

    /// The next height's booking time, however long it takes to be decided.
    pub async fn by_validators(
        &mut self,
        header: &Header,
        client: &Client,
    ) -> Result<Timestamp, Failure> {
        let Some(leap) = self.leap(header)? else { return Ok(self.booked) };
        let mut looks = 0;
        loop {
            let clock = Time::now().0;
            let search = self.setbacks.search_validators(*header, client).await;
            match search.map(|()| self.land(leap, clock)) {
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
        if self.last.replace(*header).is_some_and(|it| Leap::goes_on(self.booked, &it, header)) {
            return Ok(None);
        }
        refuse_if_ahead(self.booked, header.timestamp.max(Time::now().0))?;
        let leap = Leap::of(self.booked, header).filter(|leap| !leap.is_plain_start(Time::now().0));
        if leap.is_none() {
            self.booked = self.booked.max(header.timestamp);
        }
        Ok(leap)
    }

    fn land(&mut self, leap: Leap, clock: Timestamp) -> Option<Timestamp> {
        self.booked = leap.landing(&self.setbacks.found, clock)?.time;
        Some(self.booked)
    }
}

/// The headers at which the chain's time was set back, from `first` to the present.
pub async fn setbacks_after(first: Header, client: &Client) -> Result<Vec<Header>, Error> {
    let mut setbacks = Setbacks::default();
    setbacks.search_validators(first, client).await?;
    Ok(setbacks.found)
}

impl Setbacks {
    /// Finds every setback from `first` to the present.
    async fn search_validators(&mut self, first: Header, client: &Client) -> Result<(), Error> {
        let last = client.header_of_an_honest_validator().await?.header;
        self.search(first, last, async |height| Ok(client.header(height).await?.header)).await
    }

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
