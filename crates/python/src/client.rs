//! Reads and submissions.

use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use pyo3::prelude::*;
use tidewater_client::{Cursor, Error, LogStart, Options, OwnParts, Reads, Sought};
use tidewater_types::{AccountId, AssetId, Batch, Height, Nonce, VenueId};
use tokio::time::{Instant, timeout};

use crate::arguments::{Decoded, Id, Number, Seconds, all_decoded};
use crate::calls::{Call, Scope, Unforked};
use crate::errors::Problem;
use crate::files::{Genesis, Key};
use crate::history::{History, Source};
use crate::values::{Read, Verified};

/// How often a call that may run out of patience looks for progress, at first.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A client that finds its validators when it is first used, since Python makes it outside any loop.
#[derive(Clone)]
pub struct Connection {
    pub client: tidewater_client::Client,
    pub patience: Duration,
    survey: Shared<BoxFuture<'static, ()>>,
}

impl Connection {
    pub async fn ready(&self) -> &tidewater_client::Client {
        self.survey.clone().await;
        &self.client
    }

    async fn venue(&self, Number(venue): Number<u16>) -> Result<VenueId, Error> {
        self.ready().await.require_venue(VenueId(venue)).await.map(|()| VenueId(venue))
    }

    async fn reads(&self, at_least: Option<Number<u64>>) -> Result<Reads<'_>, Error> {
        let client = self.ready().await;
        match at_least {
            Some(Number(height)) => Ok(client.at_least(Height(height))),
            None => client.now().await,
        }
    }

    /// Waits for work that the library never gives up. It stops if the chain has forked, or if
    /// nothing that the work has sent is answered for the whole of the patience. While it has nothing
    /// out it may be waiting its turn, so any answer, or a change of `progress`, then counts.
    pub async fn patiently<T, P: PartialEq>(
        &self,
        progress: impl Fn() -> P,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Problem> {
        let client = self.ready().await;
        let own = OwnParts::default();
        let look = || own.steps().ok_or_else(|| (client.answered_parts(), progress()));
        let (mut work, mut seen, mut since) = (pin!(own.count(work)), look(), Instant::now());
        let began = Instant::now();
        loop {
            // Thousands of calls may wait for room, and their looks must not starve those that work.
            let pause = (began.elapsed() / 2).min(self.patience / 10).max(LOOK_EVERY);
            if let Ok(result) = timeout(pause, &mut work).await {
                return Ok(result?);
            }
            client.check_unforked()?;
            if look() != seen {
                (seen, since) = (look(), Instant::now());
            } else if since.elapsed() >= self.patience {
                return Err(Problem::OutOfPatience(self.patience));
            }
        }
    }
}

#[pyclass(frozen, module = "tidewater._native")]
pub struct Client {
    pub scope: Scope<Connection>,
    /// The verified height when it was closed, which a program stores for its next client.
    last_height: Unforked<std::sync::OnceLock<u64>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        genesis: &Genesis,
        key: Option<&Key>,
        patience_s: Seconds,
    ) -> PyResult<Self> {
        key.map_or(Ok(()), |key| key.look_for(py, &genesis.0, patience_s.0))?;
        let (identity, patience) =
            (key.map(|key| key.identity(&genesis.0)).transpose()?, patience_s.0);
        let options = Options { identity, read_timeout: patience, ..Options::default() };
        let client = tidewater_client::Client::unsurveyed(genesis.0.clone(), options);
        let client = client.map_err(Problem::from)?;
        let surveyor = client.clone();
        let survey = async move { surveyor.survey().await }.boxed().shared();
        let scope = Scope::new(Connection { client, patience, survey });
        Ok(Self { scope, last_height: Unforked::new(Default::default()) })
    }

    fn close(&self) {
        if let (Some((connection, _)), Ok(last)) = (self.scope.close(), self.last_height.get()) {
            last.get_or_init(|| connection.client.verified_height().0);
        }
    }

    fn height(&self) -> PyResult<u64> {
        match self.last_height.get()?.get() {
            Some(&height) => Ok(height),
            None => Ok(self.scope.get()?.client.verified_height().0),
        }
    }

    fn raise_height(&self, height: Number<u64>) -> PyResult<()> {
        self.scope.get()?.client.raise_verified_height(Height(height.0));
        Ok(())
    }

    fn submit(&self, py: Python<'_>, batches: Vec<Decoded<Batch>>) -> PyResult<Call> {
        let batches = all_decoded(batches);
        self.scope.call(py, |it| async move {
            Ok(Verified(it.patiently(|| (), it.client.submit(&batches)).await?, it.client.clone()))
        })
    }

    fn latest(&self, py: Python<'_>) -> PyResult<Call> {
        self.scope.call(py, |it| async move {
            Ok(it.ready().await.latest_header().await?.marked_by(&it.client))
        })
    }

    fn account(
        &self,
        py: Python<'_>,
        account: Number<u32>,
        at_least: Option<Number<u64>>,
    ) -> PyResult<Call> {
        let account = AccountId(account.0);
        self.scope.call(py, |it| async move {
            Ok(it.reads(at_least).await?.account(account).await?.marked_by(&it.client))
        })
    }

    fn accounts(
        &self,
        py: Python<'_>,
        accounts: Vec<Number<u32>>,
        at_least: Option<Number<u64>>,
    ) -> PyResult<Call> {
        let ids = accounts.iter().map(|number| AccountId(number.0)).collect();
        self.scope.call(py, |it| async move {
            Ok(it.reads(at_least).await?.accounts(&ids).await?.marked_by(&it.client))
        })
    }

    fn asset(
        &self,
        py: Python<'_>,
        asset: Number<u16>,
        at_least: Option<Number<u64>>,
    ) -> PyResult<Call> {
        let asset = AssetId(asset.0);
        self.scope.call(py, |it| async move {
            Ok(it.reads(at_least).await?.asset(asset).await?.marked_by(&it.client))
        })
    }

    fn nonces(
        &self,
        py: Python<'_>,
        venue: Number<u16>,
        at_least: Option<Number<u64>>,
    ) -> PyResult<Call> {
        self.scope.call(py, |it| async move {
            let venue = it.venue(venue).await?;
            Ok(it.reads(at_least).await?.nonce_read(venue).await?.marked_by(&it.client))
        })
    }

    fn latest_nonces(&self, py: Python<'_>, venue: Number<u16>) -> PyResult<Call> {
        self.scope.call(py, |it| async move {
            let venue = it.venue(venue).await?;
            Ok(it.ready().await.latest_nonce_read(venue).await?.marked_by(&it.client))
        })
    }

    fn line(
        &self,
        py: Python<'_>,
        venue: Number<u16>,
        id: Id,
        line: Number<u64>,
    ) -> PyResult<Call> {
        let sought = Sought::line(id.0, line.0).map_err(Problem::from)?;
        self.scope.call(py, |it| async move {
            let venue = it.venue(venue).await?;
            let fate = it.ready().await.line(venue, sought).await?;
            Ok(Verified(fate, it.client))
        })
    }

    fn lookup(
        &self,
        py: Python<'_>,
        venue: Number<u16>,
        nonce: Number<u64>,
        at_least: Option<Number<u64>>,
    ) -> PyResult<Call> {
        self.scope.call(py, |it| async move {
            let (venue, nonce) = (it.venue(venue).await?, Nonce(nonce.0));
            let lookup = match at_least {
                Some(_) => it.reads(at_least).await?.lookup(venue, nonce).await?,
                None => it.ready().await.lookup(venue, nonce).await?,
            };
            Ok(Verified(lookup, it.client))
        })
    }

    /// The heights above `after`: the statement of `venue`, or with none the log.
    fn history(
        &self,
        venue: Option<Number<u16>>,
        after: Number<u64>,
        epoch: Option<Number<u64>>,
        trail: &str,
    ) -> PyResult<History> {
        let client = self.scope.get()?.client;
        let start = match epoch {
            Some(Number(epoch)) => cursor(after.0, epoch, trail)?.into(),
            None => LogStart::Height(Height(after.0) + 1),
        };
        Ok(History::new(match venue {
            Some(Number(venue)) => {
                Source::Statement(VenueId(venue), Box::new(client.statement(VenueId(venue), start)))
            }
            None => Source::Log(Box::new(client.log(start))),
        }))
    }

    /// The last height that is left of those up to a cursor, after every hand-over.
    fn carry_over(
        &self,
        py: Python<'_>,
        after: Number<u64>,
        epoch: Number<u64>,
        trail: &str,
    ) -> PyResult<Call> {
        let cursor = cursor(after.0, epoch.0, trail)?;
        self.scope.call(py, |it| async move {
            it.ready().await.follow_epochs().await?;
            Ok(it.client.carry_over(cursor).await?.next.0 - 1)
        })
    }

    /// Fetches at least one more height into `history`.
    fn fetch(&self, py: Python<'_>, history: &History) -> PyResult<Call> {
        let fetching = history.fetch(self.scope.get()?.client)?;
        self.scope.call(py, |it| async move {
            it.ready().await;
            let fetched = timeout(it.patience, fetching).await;
            Ok(fetched.map_err(|_| Problem::OutOfPatience(it.patience))??)
        })
    }
}

fn cursor(after: u64, epoch: u64, trail: &str) -> Result<Cursor, Problem> {
    Ok(format!("{epoch}-{after}-{trail}").trim_end_matches('-').parse()?)
}
