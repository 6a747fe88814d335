//! The handler that finds what a venue's nonces were used for, before a new key freed them.

use axum::response::Response;
use serde::Deserialize;
use tidewater_types::api::{ApiError, Code};
use tidewater_types::{Epoch, Nonce, VenueId};
use utoipa::IntoParams;

use super::extract::{Format, Path, Query};
use super::limits::SEEK_WEIGHT;
use super::openapi::{Refusals, schema};
use super::{Api, Refusal};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct Wanted {
    /// The first epoch to search.
    #[param(maximum = 18_446_744_073_709_551_615u64)]
    first_epoch: u64,
    /// The last, which must have ended.
    #[param(maximum = 18_446_744_073_709_551_615u64)]
    last_epoch: u64,
    /// The first nonce to search for.
    #[param(maximum = 18_446_744_073_709_551_615u64)]
    first_nonce: u64,
    /// The last.
    #[param(maximum = 18_446_744_073_709_551_615u64)]
    last_nonce: u64,
}

/// Look up freed nonces
///
/// Gives one receipt from these ended epochs that used any of these nonces. If this validator has
/// none, the answer is `not_held`. The venue's leaf shows whether there is one.
#[utoipa::path(
    get,
    path = "/v1/venues/{venue}/freed",
    tag = "venues",
    params(("venue" = u16, Path, maximum = 65_535), Wanted),
    responses(
        (status = OK, description = "The receipt", content(
            (schema::Receipt = "application/json"), (schema::Binary = "application/octet-stream"))),
        Refusals,
    ),
)]
pub(super) async fn earlier_use(
    api: Api,
    Path(venue): Path<VenueId>,
    Query(wanted): Query<Wanted>,
    format: Format,
) -> Result<Response, Refusal> {
    api.check_reads_as(venue)?;
    let epochs = Epoch(wanted.first_epoch)..=Epoch(wanted.last_epoch);
    let nonces = Nonce(wanted.first_nonce)..=Nonce(wanted.last_nonce);
    let lacking = || Refusal::not_held("a receipt for those nonces from those epochs");
    if epochs.is_empty() || nonces.is_empty() {
        return Err(lacking());
    }
    let Some(base) = api.node.chain().end_of(*epochs.end()) else {
        let message = "this validator knows of no hand-over that ended `last_epoch` yet";
        return Err(ApiError { behind: true, ..ApiError::new(Code::NotHeld, message) }.into());
    };
    if api.stored_height() < base.height {
        return Err(Refusal::behind(base.height));
    }
    let (store, sought) = (api.node.store().clone(), nonces.clone());
    let search = move || {
        let (height, seeks) = store.height_of_nonces_in(venue, sought, epochs);
        (height, seeks * SEEK_WEIGHT)
    };
    let height = api.quota.work(usize::MAX, search).await.ok().flatten().ok_or_else(lacking)?;
    let certified = api.height(height).await.ok_or_else(lacking)?;
    let at = certified.record.results.iter().position(|one| one.took(venue, nonces.clone()));
    Ok(format.respond(&api.quota, certified.receipt(at.ok_or_else(lacking)?)).await)
}
