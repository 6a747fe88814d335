//! The handlers for operators: status, peers, evidence, health and metrics. These give one validator's own
//! view, and none of it is certified.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Json, Response};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_settings::NodeConfig;
use tidewater_store::{Retention, StoreReader};
use tidewater_types::{Digest, Height, IncompatiblePeer, ValidatorId, Versions};
use tidewater_validator::{Evidence, Phase, Status};
use tokio::time::timeout;

use super::extract::{json, to_json, weighed, written_json};
use super::{Api, Refusal};

/// A validator is behind if its peers are this many heights ahead.
const BEHIND_BY: u64 = 64;
/// Even a busy ordering thread answers well within this.
const STATUS_TIME: Duration = Duration::from_secs(3);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// How much history a validator with this config keeps.
pub fn retention(config: &NodeConfig) -> Retention {
    match config.archive {
        true => Retention::ArchiveFrom(Height(config.archive_from_height)),
        false => Retention::Bytes(config.retention_mb << 20),
    }
}

/// An operator who took an archive for whole might empty the only other one.
fn archive_ailment(store: &StoreReader, retention: Retention) -> Option<String> {
    retention.archive_from()?;
    let lacking = store.lacking(retention);
    let (first, last) = (lacking.first()?.start(), lacking.last()?.end());
    Some(format!(
        "is an archive, and lacks some of heights {first} to {last}, which it is asking its peers \
         for. If none has them, run `tidewater history restore`, or else set `archive_from_height`"
    ))
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Status")]
pub(super) struct StatusJson {
    chain: Digest,
    versions: Versions,
    incompatible_peers: Vec<IncompatiblePeer>,
    /// The oldest height from which the log is held without a break.
    oldest_height: Option<Height>,
    /// By number. One that has no name or no seat has an empty one.
    validator_names: Vec<String>,
    /// By number.
    venue_names: Vec<String>,
    /// As in `/v1/peers`.
    attendance: Vec<Attended>,
    #[serde(flatten)]
    status: Arc<Status>,
}

/// What one validator says of the others, and of its own program.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Peers {
    /// Of each validator that it has watched for some seconds, itself included.
    pub attendance: Vec<Attended>,
    /// The latest proof against each validator that has signed twins.
    pub evidence: Vec<Evidence>,
    /// The highest protocol that it could run on this chain. A program that omits it has 12 at most.
    pub newest_protocol: Option<u32>,
}

/// How much of the last minute a validator was seen to propose in.
#[derive(Serialize, Deserialize, JsonSchema)]
pub struct Attended {
    /// Which validator.
    pub validator: ValidatorId,
    /// From 0 to 100.
    pub percent: u8,
}

fn attendance(api: &Api) -> Vec<Attended> {
    let all = api.node.vitals().attendance.into_iter();
    all.map(|(validator, percent)| Attended { validator, percent }).collect()
}

#[derive(Serialize, JsonSchema)]
pub(super) struct Health {
    height: Height,
    setbacks: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<String>,
}

/// `GET /v1/status`
pub(super) async fn status(api: Api) -> Result<Response, Refusal> {
    let (chain, status) = (api.node.chain().id(), ask_status(&api).await?);
    let oldest_height = api.node.store().retained().map(|held| *held.start());
    let (versions, incompatible_peers) = (Versions::OURS, api.node.incompatible_peers());
    let latest = api.node.chain().latest();
    let (charter, mut validator_names) = (latest.charter(), Vec::new());
    for (number, member) in &charter.validators {
        validator_names.resize(number.index(), String::new());
        validator_names.push(member.name.clone());
    }
    let answer = StatusJson {
        chain,
        versions,
        incompatible_peers,
        oldest_height,
        validator_names,
        venue_names: charter.venues.iter().map(|venue| venue.name.clone()).collect(),
        attendance: attendance(&api),
        status,
    };
    Ok(json(&api.quota, usize::MAX, answer).await)
}

/// `GET /v1/peers`
pub(super) async fn peers(api: Api) -> Result<Response, Refusal> {
    let evidence = ask_status(&api).await?.evidence.clone();
    let newest_protocol = Some(api.node.chain().newest_version());
    let peers = Peers { attendance: attendance(&api), evidence, newest_protocol };
    Ok(json(&api.quota, usize::MAX, peers).await)
}

/// `GET /v1/evidence`
pub(super) async fn evidence(api: Api) -> Result<Response, Refusal> {
    let status = ask_status(&api).await?;
    let write = move || weighed(to_json(&status.evidence));
    Ok(written_json(api.quota.work(usize::MAX, write).await))
}

/// `GET /health`
pub(super) async fn health(
    api: Api,
    Extension(retention): Extension<Retention>,
) -> Result<Response, Refusal> {
    let disk_wait = api.node.vitals().disk_wait;
    if disk_wait > api.timers.unhealthy_after {
        let seconds = disk_wait.as_secs();
        return Err(Refusal::not_ready(format!("has waited {seconds} s for its disk")));
    }
    let status = ask_status(&api).await?;
    let quiet_for = api.node.recent().grew_at().map(|grew_at| grew_at.elapsed());
    let ailment = ailment(&status, quiet_for, api.timers.unhealthy_after);
    match ailment.or_else(|| archive_ailment(api.node.store(), retention)) {
        Some(ailment) => Err(Refusal::not_ready(ailment)),
        None => Ok(Json(Health {
            height: status.certified_height,
            setbacks: status.setbacks,
            warning: status.clock_warning(),
        })
        .into_response()),
    }
}

fn ailment(
    status: &Status,
    quiet_for: Option<Duration>,
    unhealthy_after: Duration,
) -> Option<String> {
    let behind = status.network_height.since(status.certified_height);
    let stalled = Duration::from_millis(status.queue_stalled_ms);
    Some(match (status.phase, quiet_for) {
        _ if let Some(warning) = status.start_warning() => warning,
        (Phase::Starting, _) if let Some(witness) = status.witness_height => {
            format!(
                "is waiting for a quorum, and for height {witness}, whose certificate it was shown"
            )
        }
        (Phase::Starting, _) => "is waiting for a quorum to say what it last signed".into(),
        (Phase::Forgotten, _) => "has forgotten what it signed, and may not sign yet".into(),
        (Phase::Unseated, _) if let Some(offered) = status.misnumbered => format!(
            "was set up as validator {}, and holds back the decree that seats its key as {offered}; \
             have the council pass one with the right number",
            status.validator
        ),
        (Phase::Unseated, _) if status.is_unvouched => format!(
            "has no seat in epoch {}, and no decree can give it one, since its key may have signed \
             before; set a new key up as docs/operators/members.md says",
            status.epoch
        ),
        (Phase::Unseated, _) => format!("has no seat in epoch {}", status.epoch),
        (Phase::CatchingUp, _) => format!("is catching up, {behind} heights behind"),
        _ if behind > BEHIND_BY => format!("is {behind} heights behind"),
        (_, quiet)
            if let Some(witness) = status.witness_height
                && quiet.is_none_or(|quiet| quiet > unhealthy_after) =>
        {
            format!("was shown a certificate of height {witness}, and signs no header below it")
        }
        (_, Some(quiet)) if quiet > unhealthy_after => {
            format!("has certified nothing for {} s", quiet.as_secs())
        }
        // A parcel that is lost to a fault is carried again after some seconds, and is no ailment.
        _ if stalled > 2 * unhealthy_after => {
            format!("holds batches, and has had none of them ordered for {} s", stalled.as_secs())
        }
        (_, Some(_)) if status.serves_reads => return None,
        _ => "serves no reads yet, since none of its vertices has been ordered since it started"
            .into(),
    })
}

/// `GET /metrics`. They are needed most when the ordering thread hangs, so its last status will do.
pub(super) async fn metrics(api: Api) -> Result<Response, Refusal> {
    let last = |refusal| api.node.vitals().last_status.map(|(_, status)| status).ok_or(refusal);
    let status = ask_status(&api).await.or_else(last)?;
    let node = api.node;
    let text = api.quota.work(usize::MAX, move || weighed(node.metrics(&status).into())).await;
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text).into_response())
}

async fn ask_status(api: &Api) -> Result<Arc<Status>, Refusal> {
    api.quota.interrupt();
    let status = timeout(STATUS_TIME, api.node.status()).await;
    Ok(status.map_err(|_| Refusal::not_ready("has stopped ordering"))??)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_current_validator_whose_heights_go_on_is_unhealthy_only_once_its_batches_have_stalled() {
        let after_a_stall_of = |queue_stalled_ms| {
            let (phase, serves_reads) = (Phase::Running, true);
            let status = Status { phase, serves_reads, queue_stalled_ms, ..Status::default() };
            ailment(&status, Some(Duration::ZERO), Duration::from_secs(2))
        };
        assert_eq!([0, 2000].map(after_a_stall_of), [None, None]);
        assert!(after_a_stall_of(4001).unwrap().contains("has had none of them ordered"));
    }
}
