//! `POST /v1/answers`: waits for the answers to batches that went by another way, as the slices of a
//! net do. With a hold it also watches that somebody carries them. It is in binary only.

use axum::body::Body;
use axum::response::Response;
use schemars::JsonSchema;
use serde::Deserialize;
use tidewater_types::Reader;
use tidewater_types::api::{Awaited, Code, MAX_HOLD_MS, MAX_REQUEST_BATCHES, MAX_WAIT_MS};
use tokio::time::Instant;

use super::extract::{Format, Query, millis};
use super::party::Party;
use super::submit::{hold_share, receive, respond};
use super::waiting::Waiting;
use super::{Api, Refusal};

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Options {
    /// How long to wait for final answers. With 0, only those that exist already are given.
    #[schemars(range(max = 30_000))]
    wait_ms: u64,
    /// Watch: end the wait early if nobody is seen to carry a batch within this time. With 0, do not.
    #[schemars(range(max = 10_000))]
    hold_ms: u64,
}

/// `POST /v1/answers`
pub(super) async fn answers(
    api: Api,
    Query(options): Query<Options>,
    body: Body,
) -> Result<Response, Refusal> {
    let wait = millis("wait_ms", options.wait_ms, MAX_WAIT_MS)?;
    let hold = millis("hold_ms", options.hold_ms, MAX_HOLD_MS)?;
    let (body, reserved) = receive(&api, body).await?;
    let length = body.len();
    let parse = move || {
        let mut reader = Reader::new(&body);
        let batches = reader.list::<Awaited>(MAX_REQUEST_BATCHES, "number of batches");
        (batches.ok().filter(|_| reader.is_empty()), length)
    };
    let batches = api.quota.work(length, parse).await.ok_or_else(|| {
        Refusal::new(
            Code::BadRequest,
            format!("the body must name up to {MAX_REQUEST_BATCHES} batches"),
        )
    })?;
    // How long it takes can show which nonces another venue has used.
    let is_own = |batch: &Awaited| api.quota.party() == Party::Venue(batch.venue);
    if api.node.chain().latest().is_private() && !batches.iter().all(is_own) {
        return Err(api.forbid("submit another venue's batch to have its answer"));
    }
    let (share, deadline) = (hold_share(&api, batches.len())?, Instant::now() + wait);
    drop(reserved);
    let mut waiting = Waiting::new(api.clone(), batches, Format::Binary).await;
    if !hold.is_zero() {
        waiting.watch(hold);
    }
    Ok(respond(api, waiting, share, deadline, Format::Binary).await)
}
