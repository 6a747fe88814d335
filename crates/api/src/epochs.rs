//! The handlers that serve hand-overs, confirm the newest epoch, and anchor an ended epoch's heights.

use axum::response::Response;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_types::api::{Canvass, Confirmation, Epochs, MAX_ANCESTORS, first_page};
use tidewater_types::{Digest, Epoch, Height, Paging, Wire};

use super::extract::{Format, Path, Query, json_read};
use super::history::weight_of_height;
use super::limits::{CHECK_WEIGHT, SEEK_WEIGHT};
use super::{Api, Refusal};

/// A challenge keeps its place after its caller has hung up, so one venue may add only 500 a second.
const CANVASS_WEIGHT: usize = 16 * CHECK_WEIGHT;

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Known {
    /// Gives only the hand-overs after the one with this digest. If there is none, gives all.
    after: Option<Digest>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Epochs")]
pub(super) struct EpochsAnswer {
    epoch: Epoch,
    digest: Digest,
    protocol_version: u32,
    #[serde(flatten)]
    epochs: Epochs,
}

/// `GET /v1/epochs`
pub(super) async fn epochs(
    api: Api,
    Query(Known { after }): Query<Known>,
    format: Format,
) -> Response {
    let chain = api.node.chain().latest();
    let epochs = Epochs { hand_overs: chain.hand_overs_after(after.unwrap_or(chain.id())) };
    if format == Format::Binary {
        let hand_overs = first_page(epochs.hand_overs, Epochs::PAGE_BYTES);
        return format.respond(&api.quota, Epochs { hand_overs }).await;
    }
    let (epoch, digest, protocol_version) =
        (chain.epoch(), chain.epoch_id(), chain.charter().version);
    let bytes = epochs.encode().len();
    json_read(&api.quota, bytes, EpochsAnswer { epoch, digest, protocol_version, epochs }).await
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Options {
    /// How many headers to give. It is at least 1, and at most 256, which is the default.
    limit: Option<u64>,
}

/// `GET /v1/ancestors/{height}`
pub(super) async fn ancestors(
    api: Api,
    Path(top): Path<Height>,
    Query(Options { limit }): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    let count = limit.unwrap_or(MAX_ANCESTORS).min(top.0).clamp(1, MAX_ANCESTORS);
    let mut headers = Vec::new();
    for height in (0..count).map(|below| top - below) {
        headers.push(api.held(height, api.header(height)).await?.header);
    }
    Ok(format.respond(&api.quota, headers).await)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Challenge {
    /// 32 random bytes, drawn for this round of questions.
    challenge: Digest,
    /// The digest of the newest hand-over that you have.
    after: Option<Digest>,
}

/// `GET /v1/epochs/confirmation`
pub(super) async fn confirmation(
    api: Api,
    Query(Challenge { challenge, after }): Query<Challenge>,
    format: Format,
) -> Response {
    let (node, after) = (api.node.clone(), after.unwrap_or(api.node.chain().id()));
    let sign = move || (node.confirm(after, challenge), CHECK_WEIGHT);
    format.respond(&api.quota, api.quota.work(CHECK_WEIGHT, sign).await).await
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SharedChallenge {
    /// 32 random bytes, drawn for this question.
    challenge: Digest,
    /// The digest of the newest hand-over that you have.
    after: Option<Digest>,
    /// Lets it wait up to a second for other callers' challenges.
    #[serde(default)]
    patient: bool,
}

/// `GET /v1/epochs/canvass`
pub(super) async fn canvass(
    api: Api,
    Query(SharedChallenge { challenge, after, patient }): Query<SharedChallenge>,
    format: Format,
) -> Result<Response, Refusal> {
    let chain = api.node.chain();
    if !chain.latest().rules().validators_canvass() {
        return Err(Refusal::not_ready("canvasses only from protocol 13"));
    }
    api.quota.work(0, || ((), CANVASS_WEIGHT)).await;
    let outcome = api.node.canvass(challenge, patient).await?;
    let (canvassed, place) = outcome.ok_or_else(|| Refusal::not_ready("has heard no quorum"))?;
    let hand_overs = chain.hand_overs_after(after.unwrap_or(chain.id()));
    let answer = Canvass {
        hand_overs: first_page(hand_overs, Confirmation::PAGE_BYTES),
        path: canvassed.tree.path(place),
        signatures: canvassed.signatures.clone(),
    };
    Ok(format.respond(&api.quota, answer).await)
}

/// `GET /v1/epochs/{epoch}/history/{height}`
pub(super) async fn history_page(
    api: Api,
    Path((epoch, height)): Path<(Epoch, Height)>,
    format: Format,
) -> Result<Response, Refusal> {
    let not_held =
        || Refusal::not_held(format_args!("a path from height {height} of epoch {epoch}"));
    let (chain, store) = (api.node.chain(), api.node.store().clone());
    let paging = chain.end_of(epoch).and_then(|base| Paging::of(chain, &base));
    let (paging, number) =
        paging.and_then(|it| Some((it, it.page_of(height)?))).ok_or_else(not_held)?;
    let read = move || {
        let cost_of = |record: &_| (SEEK_WEIGHT + weight_of_height(record) / 4) as u64;
        let (page, reading) = store.history_page(paging, number, cost_of);
        (page, SEEK_WEIGHT + reading as usize + paging.count() as usize * size_of::<Digest>())
    };
    let page = api.quota.work(usize::MAX, read).await.ok_or_else(not_held)?;
    Ok(format.respond(&api.quota, page).await)
}
