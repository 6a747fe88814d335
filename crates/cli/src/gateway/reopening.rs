//! `/rights` and `/reopenings`: reviewing a venue's rights after a restart, and lifting its hold.

use axum::Json;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;

use super::reply::{Input, to_the_end};
use super::{NoParameters, Shared};
use crate::output::Failure;
use crate::venue::desk::Open;
use crate::venue::reopen::{self, Report};

pub async fn rights(gateway: Shared) -> Result<Json<Report>, Failure> {
    reopen::show(&Open::new(gateway.venue.clone(), 0, gateway.timeout)).await.map(Json)
}

pub async fn reopen(
    gateway: Shared,
    open: Open,
    input: Input<NoParameters>,
) -> Result<Response, Failure> {
    let read = |_, body: Bytes| match body.is_empty() {
        true => Ok(Vec::new()),
        false => Ok(gateway.read_cycle(&body)?.transactions),
    };
    let corrections = input.read(&open, read).await?;
    to_the_end(async move {
        Ok(Json(reopen::reopen(open.restarted(), corrections).await?).into_response())
    })
    .await
}
