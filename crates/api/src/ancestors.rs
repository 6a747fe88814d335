//! The handler that serves bare headers, newest first. A client follows them back from a hand-over, to
//! check a height of an ended epoch without trusting that epoch's retired keys.

use axum::response::Response;
use serde::Deserialize;
use tidewater_types::api::{Code, MAX_ANCESTORS};
use tidewater_types::{Header, Height};
use tidewater_validator::History;
use utoipa::IntoParams;

use super::extract::{Format, Query};
use super::openapi::{Refusals, schema};
use super::{Api, Refusal};

/// A header is stored with its height's results, so reading one costs more than one seek.
const SEEKS_FOR_A_HEADER: usize = 2;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Options {
    /// The first and highest.
    #[param(maximum = 18_446_744_073_709_551_615u64)]
    height: u64,
    /// How many to give, unless height 1 comes sooner.
    #[param(maximum = 256)]
    limit: u64,
}

/// Read a header and its ancestors
///
/// Gives headers with no certificates, from one height downwards. Each names the next by its digest,
/// so they are all as good as the first.
#[utoipa::path(
    get,
    path = "/v1/ancestors",
    tag = "venues",
    params(Options),
    responses(
        (status = OK, description = "The headers, highest first", content(
            (Vec<schema::Header> = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn ancestors(
    api: Api,
    Query(Options { height, limit }): Query<Options>,
    format: Format,
) -> Result<Response, Refusal> {
    if limit > MAX_ANCESTORS {
        return Err(Refusal::new(
            Code::BadRequest,
            format!("limit may be {MAX_ANCESTORS} at most"),
        ));
    }
    let (recent, count) = (api.node.recent().clone(), limit as usize);
    let headers = api.search(SEEKS_FOR_A_HEADER * count, move |store| {
        let header = |height| {
            let in_memory = recent.get(height).map(|it| *it.record.header());
            in_memory.or_else(|| store.bare_header(height)).ok_or(height)
        };
        (1..=height).rev().take(count).map(Height).map(header).collect::<Result<Vec<Header>, _>>()
    });
    let lacks = |height| Refusal::not_held(format_args!("height {height}"));
    Ok(format.respond(&api.quota, headers.await.map_err(lacks)?).await)
}
