//! After a restart: reviewing a venue's rights, lifting its hold, and allowing its repeats.

use axum::Json;
use axum::response::{IntoResponse, Response};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::Shared;
use super::reply::{Body, Parameters, to_the_end};
use crate::output::Failure;
use crate::venue::desk::Open;
use crate::venue::reopen::{self, Report};

pub async fn rights(gateway: Shared) -> Result<Json<Report>, Failure> {
    reopen::show(&gateway.job_without_id()?).await.map(Json)
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Overruling {
    /// The validators whose `doubted_ids` your books show to be false, as in `2,5`.
    overrule: Option<String>,
}

/// Its refusals need not ask about the id, since corrections move no money.
pub async fn reopen(
    gateway: Shared,
    open: Open,
    Parameters(Overruling { overrule }): Parameters<Overruling>,
    Body(body): Body,
) -> Result<Response, Failure> {
    let numbers = overrule.iter().flat_map(|list| list.split(',')).map(str::parse);
    let overruled: Vec<u16> = numbers.collect::<Result<_, _>>().map_err(|_| {
        Failure::new("bad_request", "`overrule` takes validators' numbers, as in 2,5")
    })?;
    let corrections = match body.is_empty() {
        true => Vec::new(),
        false => gateway.read_cycle(body, Ok).await?.transactions,
    };
    to_the_end(async move {
        Ok(Json(reopen::reopen(open.restarted(), corrections, &overruled).await?).into_response())
    })
    .await
}

/// An id whose lost payments this gateway will make again, when it is next asked for them.
#[derive(Serialize, JsonSchema)]
pub struct AllowedRepeat {
    /// The id.
    id: String,
}

pub async fn allow_repeat(open: Open) -> Result<Json<AllowedRepeat>, Failure> {
    open.allow_repeat().await.map(|()| Json(AllowedRepeat { id: open.id.to_string() }))
}
