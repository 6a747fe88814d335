//! A venue's key and its journal.

use std::path::PathBuf;
use std::time::Duration;

use futures_util::{FutureExt, TryFutureExt};
use pyo3::prelude::*;
use tidewater_client::{Consent, Cycle, Draft, Error, Settled};
use tidewater_types::{AccountId, Timestamp, ValidatorId, VenueId};
use tokio::time::{sleep, timeout};

use crate::arguments::{Decoded, Id, Number, Seconds, all_decoded};
use crate::calls::{Call, Scope, runtime};
use crate::client::{Client, Connection};
use crate::errors::Problem;
use crate::sender::Sender;
use crate::transactions::Transactions;
use crate::values::{ToPython, Verified};

#[pyclass(frozen, module = "tidewater._native")]
pub struct Venue(Scope<(tidewater_client::Venue, Connection)>);

impl Venue {
    fn call<F, R>(
        &self,
        py: Python<'_>,
        job: impl FnOnce(tidewater_client::Venue) -> F,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<R, Error>> + Send + 'static,
        R: ToPython + Send + 'static,
    {
        self.0.call(py, |(venue, connection)| {
            let work = job(venue.clone());
            async move {
                connection.patiently(|| (venue.fetched_at(), venue.watched_height()), work).await
            }
        })
    }

    fn call_for_receipts<F, R>(
        &self,
        py: Python<'_>,
        job: impl FnOnce(tidewater_client::Venue) -> F,
    ) -> PyResult<Call>
    where
        F: Future<Output = Result<R, Error>> + Send + 'static,
        Verified<R>: ToPython + Send + 'static,
    {
        self.call(py, |venue| {
            let client = venue.client().clone();
            job(venue).map_ok(|value| Verified(value, client))
        })
    }
}

/// Waits for work that needs no chain, unless one write keeps the journal for all of the patience.
async fn unless_frozen<T>(
    venue: &tidewater_client::Venue,
    patience: Duration,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    let frozen = async {
        while timeout(patience, venue.stage(0)).await.is_ok() {
            sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        () = frozen => Err(Problem::OutOfPatience(patience)),
    }
}

#[pymethods]
impl Venue {
    #[new]
    fn new(py: Python<'_>, client: &Client, sender: &Sender, journal: PathBuf) -> PyResult<Self> {
        let (connection, sender) = (client.scope.get()?, sender.library()?.clone());
        let venue = py.detach(|| tidewater_client::Venue::open_with(sender, &journal));
        Ok(Self(Scope::new((venue.map_err(Problem::from)?, connection))))
    }

    /// Ends every call, and returns when the journal is free.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let Some(((venue, connection), calls_ended)) = self.0.close() else { return Ok(()) };
        let runtime = runtime(py)?;
        let release = async {
            calls_ended.await;
            let release = async { Ok(venue.release_journal().await?) };
            unless_frozen(&venue, connection.patience, release).await
        };
        Ok(py.detach(|| runtime.block_on(release))?)
    }

    fn settle(
        &self,
        py: Python<'_>,
        id: Id,
        transactions: &mut Transactions,
        ordered: bool,
        not_after_ms: Option<Number<u64>>,
    ) -> PyResult<Call> {
        let not_after = not_after_ms.map(|ms| Timestamp(ms.0));
        let cycle = Cycle { ordered, not_after, ..Cycle::new(transactions.take()) };
        self.call_for_receipts(py, |venue| async move { venue.settle(id.0, cycle).await })
    }

    fn net(
        &self,
        py: Python<'_>,
        id: Id,
        trades: &mut Transactions,
        in_parts: bool,
        not_after_ms: Option<Number<u64>>,
    ) -> PyResult<Call> {
        let (trades, not_after) = (trades.take(), not_after_ms.map(|ms| Timestamp(ms.0)));
        self.call_for_receipts(py, |venue| async move {
            let cycle = venue.checking_refusal(id.0, Cycle::netting(&trades)).await?;
            venue.settle(id.0, Cycle { in_parts, not_after, ..cycle }).await
        })
    }

    fn check_unused(&self, py: Python<'_>, id: Id, why: String) -> PyResult<Call> {
        self.call(py, |venue| async move { venue.check_unused(id.0, why).await.map(drop) })
    }

    /// A trade that has not committed has no answer here.
    fn resume(&self, py: Python<'_>, id: Id) -> PyResult<Call> {
        let counts = |one: &Settled| one.receipt().is_some() || one.batch.signature_count() == 1;
        self.call_for_receipts(py, |venue| async move {
            Ok(Vec::from_iter(venue.resume(id.0).await?.into_iter().filter(counts)))
        })
    }

    fn unfinished(&self, py: Python<'_>) -> PyResult<Call> {
        self.0.call(py, |(venue, connection)| async move {
            unless_frozen(&venue, connection.patience, venue.unfinished().map(Ok)).await
        })
    }

    fn grant_capped(
        &self,
        py: Python<'_>,
        ids: (Id, Id),
        account: Number<u32>,
        holder: Number<u16>,
        room: Number<u64>,
    ) -> PyResult<Call> {
        let (ids, account, holder) = ([ids.0.0, ids.1.0], AccountId(account.0), VenueId(holder.0));
        self.call(py, |venue| async move {
            let meter = venue.grant_capped(ids, account, holder, room.0).await?;
            venue.client().require_newest_epoch().await.map(|()| meter)
        })
    }

    fn draft(
        &self,
        py: Python<'_>,
        id: Id,
        transactions: &mut Transactions,
        cosigners: Vec<(Number<u16>, Id)>,
        valid_for_s: Seconds,
    ) -> PyResult<Call> {
        let mut cosigners = Vec::from_iter(cosigners.iter().map(|(it, id)| (VenueId(it.0), id.0)));
        cosigners.sort();
        let trade = transactions.take();
        self.call(
            py,
            |venue| async move { venue.draft(id.0, trade, &cosigners, valid_for_s.0).await },
        )
    }

    fn cosign(
        &self,
        py: Python<'_>,
        id: Id,
        draft: Decoded<Draft>,
        longest_s: Seconds,
        after: bool,
        renewal: bool,
    ) -> PyResult<Call> {
        let consent = Consent { longest: longest_s.0, after, renewal };
        self.call(py, |venue| async move { venue.cosign(id.0, &draft.0, consent).await })
    }

    fn conclude(
        &self,
        py: Python<'_>,
        id: Id,
        drafts: Vec<Decoded<Draft>>,
        allow_renewal: bool,
    ) -> PyResult<Call> {
        let drafts = all_decoded(drafts);
        self.call_for_receipts(py, |venue| async move {
            if allow_renewal {
                venue.conclude_allowing_renewal(id.0, &drafts).await
            } else {
                venue.conclude(id.0, &drafts).await
            }
        })
    }

    fn withdraw(&self, py: Python<'_>, id: Id) -> PyResult<Call> {
        self.call_for_receipts(py, |venue| async move { venue.withdraw(id.0).await })
    }

    fn paid(&self, py: Python<'_>, id: Id) -> PyResult<Call> {
        self.call_for_receipts(py, |venue| async move { venue.paid(id.0).await })
    }

    fn rights(&self, py: Python<'_>) -> PyResult<Call> {
        self.call(py, |venue| async move { venue.rights().await })
    }

    fn reopen(
        &self,
        py: Python<'_>,
        id: Id,
        corrections: &mut Transactions,
        overrule: Vec<Number<u16>>,
    ) -> PyResult<Call> {
        let corrections = corrections.take();
        let overruled = Vec::from_iter(overrule.iter().map(|it| ValidatorId(it.0)));
        self.call_for_receipts(py, |venue| async move {
            venue.reopen_overruling(id.0, corrections, &overruled).await
        })
    }

    fn allow_repeat(&self, py: Python<'_>, id: Id) -> PyResult<Call> {
        self.call(py, |venue| async move { venue.allow_repeat(id.0).await })
    }

    fn close_ids(&self, py: Python<'_>, first: Id, last: Id) -> PyResult<Call> {
        self.call(py, |venue| async move {
            venue.close(first.0..=last.0).await?;
            venue.client().require_newest_epoch().await
        })
    }
}
