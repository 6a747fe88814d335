//! The part of `books verify` that reads the log again, and holds the books' rows against it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidewater_books::{Books, FalseRows, Moment, Past};
use tidewater_client::Error;
use tidewater_types::api::Identity;
use tidewater_types::{AccountId, CertifiedHeader, Chain, Height, Seen, Timestamp, VenueId};

use crate::booking::Booking;
use crate::chain::with_client;
use crate::feed::Feed;
use crate::output::Failure;
use crate::sink::Sink;
use crate::when::When;

/// Nobody waits for a part of the answer, so only its size makes a span be compared.
const COMPARE_AFTER: Duration = Duration::from_secs(3600);

/// Where the heights come from.
pub struct Log<'a> {
    pub chain: &'a Arc<Chain>,
    pub identity: Option<Identity>,
    pub history: Option<&'a Path>,
}

impl Log<'_> {
    /// Compares the heights after `from` and up to `last`, and passes over any that nobody holds. It
    /// gives the height after which it has compared them all.
    pub fn compare(
        &self,
        books: &mut Books,
        (venue, accounts): (VenueId, &[AccountId]),
        (mut from, last): (Height, Height),
        false_rows: &mut FalseRows,
    ) -> Result<Height, Failure> {
        while from < last {
            let cut = books.after(from)?;
            let feed = Feed {
                chain: self.chain.clone(),
                identity: self.identity.clone(),
                venue: Some(venue),
                first: from + 1,
                until: Some(When::At(Moment::Height(last))),
                outwaits_a_stall: false,
                history: self.history.map(Path::to_owned),
                booking: Some(Booking::after(None, cut.time.0)),
            };
            let mut past = books.past((venue, accounts), cut, false_rows)?;
            match feed.pour(&mut past, COMPARE_AFTER) {
                Ok(_) => break,
                Err(Failure { code: "not_held", .. }) if self.history.is_none() => {
                    from = self.last_pruned(past.height() + 1, last)?;
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(from.min(last))
    }

    /// The highest height up to `last` that no validator holds, given one such.
    fn last_pruned(&self, mut pruned: Height, last: Height) -> Result<Height, Failure> {
        with_client(self.chain.clone(), self.identity.clone(), async |client| {
            let mut held = last + 1;
            while pruned + 1 < held {
                let middle = pruned + held.since(pruned) / 2;
                match client.header(middle).await {
                    Ok(_) => held = middle,
                    Err(Error::NotHeld) => pruned = middle,
                    Err(error) => return Err(error.into()),
                }
            }
            Ok(pruned)
        })
    }
}

impl Sink for Past<'_> {
    fn take(&mut self, record: &Seen, booked: Timestamp) -> Result<(), Failure> {
        Ok(Past::take(self, record, booked)?)
    }

    fn witness(&self) -> Option<Arc<CertifiedHeader>> {
        None
    }

    fn commit(&mut self) -> Result<(), Failure> {
        Ok(self.compare()?)
    }
}
