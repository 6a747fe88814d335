//! The handler that takes a client's highest certified header, and the guard that turns venues away
//! from a validator which such a witness has contradicted.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Json, Response};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tidewater_types::api::{BINARY, Code, Epochs, Shown, Standing};
use tidewater_types::{CertifiedHeader, ProofError, Wire};
use tidewater_validator::Witness;
use tokio::time::timeout;

use super::extract::JSON_EXPANSION;
use super::limits::{CHECK_WEIGHT, SEEK_WEIGHT};
use super::submit::{media_type, receive};
use super::{Api, Handle, Refusal};

/// `POST /v1/witness`
pub(super) async fn show(api: Api, headers: HeaderMap, body: Body) -> Result<Response, Refusal> {
    let (body, _reserved) = receive(&api, body).await?;
    let estimate = body.len() * JSON_EXPANSION;
    let read = move || (parse(&headers, &body, "certified header"), SEEK_WEIGHT + body.len());
    let shown: CertifiedHeader = api.quota.work(estimate, read).await?;
    let header = *shown.signed_header();
    let answer = |standing| Ok(Json(Shown { height: header.height, standing }).into_response());

    let held = api.header(header.height).await;
    let Some(witness) = check(&api, shown, held).await? else { return answer(Standing::Held) };
    api.quota.interrupt();
    api.node.witness(witness).await?;
    refuse_if_forked(&api.node)?;
    let status = api.node.status().await?;
    let was_awaited = status.witness_height >= Some(header.height);
    if was_awaited && !status.serves_reads && status.ordered_height >= header.height {
        // A start has found that height in its own graph, and has only to execute it.
        _ = timeout(api.timers.api_read / 3, api.node.recent().reached(header.height)).await;
        refuse_if_forked(&api.node)?;
    }
    // It may have got there meanwhile.
    if api.header(header.height).await.is_some_and(|held| held.header == header) {
        return answer(Standing::Held);
    }
    answer(if was_awaited { Standing::Awaited } else { Standing::NotCompared })
}

/// `POST /v1/epochs`
pub(super) async fn show_hand_overs(
    api: Api,
    headers: HeaderMap,
    body: Body,
) -> Result<StatusCode, Refusal> {
    let (body, _reserved) = receive(&api, body).await?;
    let chain = api.node.chain().clone();
    // A known one costs no check, and the first false one ends the work.
    let weight = body.len() * JSON_EXPANSION + CHECK_WEIGHT * chain.committee().size();
    let follow = move || {
        let shown: Epochs = parse(&headers, &body, "list of hand-overs")?;
        let Err(why) = chain.follow_all(&shown.hand_overs) else { return Ok(None) };
        let mut shown = shown.hand_overs.into_iter();
        let rival = shown.find(|it| why == ProofError::RivalHandOver(it.plan.epoch()));
        let rival = rival.filter(|it| chain.is_forked_by(it));
        rival.map(Some).ok_or_else(|| Refusal::new(Code::BadSignature, why))
    };
    let Some(rival) = api.quota.work(weight, move || (follow(), weight)).await? else {
        return Ok(StatusCode::NO_CONTENT);
    };
    let refusal = Refusal::new(Code::Forked, ProofError::RivalHandOver(rival.plan.epoch()));
    api.node.stop_for_rival(rival);
    Err(refusal)
}

fn parse<T: Wire + DeserializeOwned>(
    headers: &HeaderMap,
    body: &Bytes,
    what: &str,
) -> Result<T, Refusal> {
    let parsed = match media_type(headers) {
        Some(BINARY) => T::decode(body).map_err(|why| why.to_string()),
        Some("application/json") => serde_json::from_slice(body).map_err(|why| why.to_string()),
        _ => {
            let advice = format!("send `Content-Type: application/json`, or `{BINARY}`");
            return Err(Refusal::new(Code::UnsupportedMediaType, advice));
        }
    };
    parsed.map_err(|why| Refusal::new(Code::BadRequest, format!("no {what}: {why}")))
}

async fn check(
    api: &Api,
    shown: CertifiedHeader,
    held: Option<Arc<CertifiedHeader>>,
) -> Result<Option<Witness>, Refusal> {
    let chain = api.node.chain().clone();
    let weight = CHECK_WEIGHT * shown.certificate.signatures.len().min(chain.committee().size());
    let check = move || {
        let checked = Witness::check(&shown, held, &chain);
        let weight = if checked == Ok(None) { 0 } else { weight };
        (checked, weight)
    };
    api.quota.work(weight, check).await.map_err(|why| {
        let advice = match why {
            ProofError::UnknownEpoch(_) => "post its hand-overs to /v1/epochs, and show it again",
            _ => "check that it is of this validator's chain",
        };
        Refusal::new(Code::BadSignature, format!("the header does not verify: {why}; {advice}"))
    })
}

/// What a forked validator holds may be of the wrong history, and it takes no more batches.
pub(super) async fn only_unforked(
    State(node): State<Handle>,
    request: Request,
) -> Result<Request, Refusal> {
    refuse_if_forked(&node).map(|()| request)
}

fn refuse_if_forked(node: &Handle) -> Result<(), Refusal> {
    node.recent().fork().map_or(Ok(()), |fork| Err(Refusal::new(Code::Forked, fork)))
}
