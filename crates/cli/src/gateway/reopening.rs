//! `/rights` and `/reopenings`: reviewing a venue's rights after a restart, and lifting its hold.

use axum::Json;
use axum::response::{IntoResponse, Response};
use tokio::task::block_in_place;

use super::Shared;
use super::reply::{Body, to_the_end};
use crate::output::Failure;
use crate::venue::desk::Open;
use crate::venue::reopen::{self, Report};

pub async fn rights(gateway: Shared) -> Result<Json<Report>, Failure> {
    reopen::show(&Open::new(gateway.venue.clone(), 0, gateway.timeout)).await.map(Json)
}

/// Its refusals need not ask about the id, since corrections move no money.
pub async fn reopen(gateway: Shared, open: Open, Body(body): Body) -> Result<Response, Failure> {
    let corrections = match body.is_empty() {
        true => Vec::new(),
        false => block_in_place(move || gateway.read_cycle(&body))?.transactions,
    };
    to_the_end(async move {
        Ok(Json(reopen::reopen(open.restarted(), corrections).await?).into_response())
    })
    .await
}
