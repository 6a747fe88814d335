//! The handlers that serve hand-overs, and the bare headers that anchor an ended epoch's heights.

use axum::response::Response;
use serde::{Deserialize, Serialize};
use tidewater_types::api::{Epochs, MAX_ANCESTORS};
use tidewater_types::{Digest, Epoch, Height, Wire};
use utoipa::IntoParams;

use super::extract::{Format, Path, Query, json_read};
use super::openapi::{Refusals, schema};
use super::{Api, Refusal};

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Known {
    /// Gives only the hand-overs after the one with this digest. If there is none, gives all.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[0-9a-fA-F]{64}$")]
    after: Option<Digest>,
}

#[derive(Serialize)]
struct EpochsAnswer {
    epoch: Epoch,
    digest: Digest,
    protocol_version: u32,
    #[serde(flatten)]
    epochs: Epochs,
}

/// Read the hand-overs
///
/// Each begins an epoch, and proves itself to one who has the genesis and those before it.
#[utoipa::path(
    get,
    path = "/v1/epochs",
    tag = "venues",
    params(Known),
    responses(
        (status = OK, description = "The hand-overs, oldest first", content(
            (schema::Epochs = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn epochs(
    api: Api,
    Query(Known { after }): Query<Known>,
    format: Format,
) -> Response {
    let chain = api.node.chain().latest();
    let epochs = Epochs { hand_overs: chain.hand_overs_after(after.unwrap_or(chain.id())) };
    if format == Format::Binary {
        return format.respond(&api.quota, epochs).await;
    }
    let (epoch, digest, protocol_version) =
        (chain.epoch(), chain.epoch_id(), chain.charter().version);
    let bytes = epochs.encode().len();
    json_read(&api.quota, bytes, EpochsAnswer { epoch, digest, protocol_version, epochs }).await
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// How many headers to give. It is at least 1, and at most 256, which is the default.
    #[param(nullable = false, maximum = 18_446_744_073_709_551_615u64)]
    limit: Option<u64>,
}

/// Read a header and those before it
///
/// They go down from the height, and have no certificates: each is vouched for by the `previous` of
/// the one above. It is `not_held` unless all of them are held.
#[utoipa::path(
    get,
    path = "/v1/ancestors/{height}",
    tag = "venues",
    params(("height" = u64, Path, maximum = 18_446_744_073_709_551_615u64), Options),
    responses(
        (status = OK, description = "The headers, highest first", content(
            (Vec<schema::Header> = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn ancestors(
    api: Api,
    Path(top): Path<Height>,
    Query(Options { limit }): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    let count = limit.unwrap_or(MAX_ANCESTORS).min(top.0).clamp(1, MAX_ANCESTORS);
    let mut headers = Vec::new();
    for height in (0..count).map(|below| top - below) {
        let found = api.header(height).await;
        headers
            .push(found.ok_or_else(|| Refusal::not_held(format_args!("height {height}")))?.header);
    }
    Ok(format.respond(&api.quota, headers).await)
}
