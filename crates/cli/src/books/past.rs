//! The part of `books verify` that reads the log again, and holds the books' rows against it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_books::{Books, FalseRows, Moment, Past};
use tidewater_client::{Client, Error, Fault};
use tidewater_types::api::{Code, Identity};
use tidewater_types::{
    AccountId, CertifiedHeader, Chain, Header, Height, Seen, Timestamp, VenueId,
};
use tokio::time::timeout;

use crate::booking::setbacks_after;
use crate::chain::with_client;
use crate::feed::Feed;
use crate::output::Failure;
use crate::sink::Sink;
use crate::when::When;

/// Nobody waits for a part of the answer, so only its size makes a span be compared.
const COMPARE_AFTER: Duration = Duration::from_secs(3600);
/// Once a quorum lacks a height, the rest have this long. The feed has already waited for an archive.
const WAIT_FOR_THE_REST: Duration = Duration::from_millis(250);
/// If pruning overtakes the comparison, it begins this far above the edge, and then twice as far.
const FIRST_MARGIN: u64 = 16;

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
        let mut margin = 0;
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
                booking: None,
            };
            let mut past = books.past(self.chain, (venue, accounts), cut, false_rows)?;
            match feed.pour(&mut past, COMPARE_AFTER) {
                Ok(_) => {
                    let setbacks = past.in_doubt_at().map(|last| self.setbacks_after(last));
                    past.finish(&setbacks.transpose()?.unwrap_or_default());
                    break;
                }
                Err(Failure { code: "not_held", .. }) if self.history.is_none() => {
                    from = self.last_pruned(past.height() + 1, last)? + margin;
                    margin = FIRST_MARGIN.max(2 * margin);
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(from.min(last))
    }

    fn setbacks_after(&self, last: Header) -> Result<Vec<Header>, Failure> {
        with_client(self.chain.clone(), self.identity.clone(), async |client| {
            Ok(setbacks_after(last, &client).await?)
        })
    }

    /// The highest height up to `last` that no validator holds, given one such.
    fn last_pruned(&self, mut pruned: Height, last: Height) -> Result<Height, Failure> {
        with_client(self.chain.clone(), self.identity.clone(), async |client| {
            let mut held = last + 1;
            while pruned + 1 < held {
                let middle = pruned + held.since(pruned) / 2;
                match is_held(&client, middle).await? {
                    true => held = middle,
                    false => pruned = middle,
                }
            }
            Ok(pruned)
        })
    }
}

/// An ordinary read would wait for seconds for each that is down, and pruning would outrun the search.
async fn is_held(client: &Client, height: Height) -> Result<bool, Error> {
    let ask = async |id| client.validator(id).header(height).await;
    let mut answers = FuturesUnordered::from_iter(client.validators().iter().map(ask));
    let mut lacking = 0;
    while let Some(answer) = answers.next().await {
        let Err(fault) = answer else { return Ok(true) };
        lacking += usize::from(
            matches!(fault, Fault::Refused(it) if it.code == Code::NotHeld && !it.behind),
        );
        if lacking >= client.committee().quorum() {
            let any_holds = answers.any(async |answer| answer.is_ok());
            return Ok(timeout(WAIT_FOR_THE_REST, any_holds).await.unwrap_or(false));
        }
    }
    match client.header(height).await {
        Err(Error::NotHeld) => Ok(false),
        answer => answer.map(|_| true),
    }
}

impl Sink for Past<'_> {
    fn take(&mut self, record: &Seen, _: Timestamp) -> Result<(), Failure> {
        Ok(Past::take(self, record)?)
    }

    fn witness(&self) -> Option<Arc<CertifiedHeader>> {
        None
    }

    fn commit(&mut self) -> Result<(), Failure> {
        Ok(self.compare()?)
    }
}
