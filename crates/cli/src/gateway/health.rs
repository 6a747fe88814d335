//! `/health`: whether the gateway could do its job now.
//!
//! It tries all that a payment needs, and does not wait for one to fail: a load balancer sends none
//! to a gateway that is ill, which must still find out that it has recovered.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::http::StatusCode;
use futures_util::TryFutureExt;
use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::Error;
use tidewater_types::{CertifiedHeader, Header, Height, SigningError};
use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};

use super::reply::Refusal;
use super::{Gateway, Shared, system};
use crate::output::Failure;

/// Anyone may ask for `/health`, so they share one verdict for this long, and cannot use up the HSM,
/// the disk, or what validators let the venue read.
const VERDICT_LASTS: Duration = Duration::from_secs(1);
/// How often it is judged if nobody asks, for the log and the metrics.
const JUDGE_EVERY: Duration = Duration::from_secs(10);
/// A disk or an HSM that takes longer than this has hung.
const PATIENCE: Duration = Duration::from_secs(10);
/// A validator fails its own check after as long with no commit.
const CHAIN_PATIENCE: Duration = Duration::from_secs(5);

pub type Verdict = Result<Present, Failure>;

#[derive(Clone, Serialize, JsonSchema)]
pub struct Present {
    height: Height,
    /// Set while the venue is on hold. That is lifted through the gateway, so it must stay in reach.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<Failure>,
}

#[derive(Default)]
pub struct Health {
    /// When the last verdict was reached. Whoever holds this is reaching the next.
    judged_at: Mutex<Option<Instant>>,
    last: watch::Sender<Option<Verdict>>,
}

impl Health {
    pub fn last(&self) -> Option<Verdict> {
        self.last.borrow().clone()
    }
}

pub async fn health(gateway: Shared) -> Result<Json<Present>, (StatusCode, Json<Refusal>)> {
    // A probe that hangs up early must not leave the next one to begin again.
    let verdict = tokio::spawn(verdict(gateway.0)).await.map_err(system).flatten();
    verdict.map(Json).map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, Json(why.into())))
}

pub async fn keep_judging(gateway: Arc<Gateway>) {
    loop {
        _ = verdict(gateway.clone()).await;
        sleep(JUDGE_EVERY).await;
    }
}

async fn verdict(gateway: Arc<Gateway>) -> Verdict {
    let mut judged_at = gateway.health.judged_at.lock().await;
    let last = gateway.health.last();
    if let Some(last) = &last
        && judged_at.is_some_and(|at| at.elapsed() < VERDICT_LASTS)
    {
        return last.clone();
    }
    let verdict = judge(&gateway).await;
    let code = |verdict| trouble(verdict).map(|why| why.code);
    if code(&verdict) != last.as_ref().and_then(code) {
        match trouble(&verdict) {
            Some(Failure { code, message, .. }) => tracing::warn!(code, "unhealthy: {message}"),
            None => tracing::info!("healthy again"),
        }
    }
    gateway.health.last.send_replace(Some(verdict.clone()));
    *judged_at = Some(Instant::now());
    verdict
}

fn trouble(verdict: &Verdict) -> Option<&Failure> {
    verdict.as_ref().map_or_else(Some, |present| present.warning.as_ref())
}

async fn judge(gateway: &Gateway) -> Verdict {
    let Some(venue) = &gateway.venue else { return judge_reader(gateway).await };
    let chain = async {
        let height = in_time(gateway.client.sign_of_life()).await?.height;
        match venue.check_standing().await {
            Err(hold @ Error::OnHold(_)) => Ok(Present { height, warning: Some(hold.into()) }),
            standing => Ok(standing.map(|()| Present { height, warning: None })?),
        }
    };
    let journal = unless_hung(venue.try_journal(), "bad_journal", "the journal's disk");
    let key = unless_hung(venue.try_key(), SigningError::CODE, "the key's device");
    tokio::try_join!(chain, journal, key).map(|(present, (), ())| present)
}

/// One that only reads needs the chain to take its key and show it the present, and its books to keep up.
async fn judge_reader(gateway: &Gateway) -> Verdict {
    let present = in_time(gateway.client.latest_header()).await?;
    let hung = |_| Failure::new("database_failed", "the books have not answered in time");
    if !timeout(2 * PATIENCE, gateway.shelf.reach(&present)).await.map_err(hung)?? {
        // No indexer can read for a venue that is suspended.
        if let Ok(Ok(true)) = timeout(CHAIN_PATIENCE, gateway.client.is_suspended()).await {
            let message = format!(
                "the council has suspended venue {}, so its books stand still until it is resumed",
                gateway.id
            );
            return Err(Failure::new("suspended", message));
        }
        let message = "the books do not keep up with the chain; is `tidewater index` running?";
        return Err(Failure::new("books_behind", message));
    }
    Ok(Present { height: present.height, warning: None })
}

async fn in_time(
    read: impl Future<Output = Result<Arc<CertifiedHeader>, Error>>,
) -> Result<Header, Failure> {
    let stalled = |_| {
        let why = "the chain is stalled or out of reach, or this machine's clock is ahead";
        Failure::new("not_current", format!("no commit was seen within {CHAIN_PATIENCE:?}: {why}"))
    };
    Ok(timeout(CHAIN_PATIENCE, read).await.map_err(stalled)??.header)
}

async fn unless_hung(
    trial: impl Future<Output = Result<(), Error>>,
    code: &'static str,
    what: &str,
) -> Result<(), Failure> {
    let hung = |_| Failure::new(code, format!("{what} has not answered for {PATIENCE:?}"));
    timeout(PATIENCE, trial.err_into()).await.map_err(hung)?
}
