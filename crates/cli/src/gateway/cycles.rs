//! `/cycles`: settling, looking up and withdrawing an id.

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tidewater_client::{Cycle, Paid, Stage};
use tidewater_types::VenueId;
use tokio::task::block_in_place;

use super::Shared;
use super::reply::{Body, Parameters, to_the_end, unless_lost};
use crate::output::{Failure, Format};
use crate::venue::cycle_file::CycleFile;
use crate::venue::desk::Open;
use crate::venue::receipt::{Placed, ReceiptFile};
use crate::venue::submit::{self, Fate, Telling};

/// A misspelt `net` must not settle the cycle gross.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manner {
    net: bool,
    unordered: bool,
}

/// What has been paid under an id, by any machine.
#[derive(Serialize)]
pub struct Standing {
    venue: VenueId,
    id: String,
    state: State,
    batches: Vec<Fate>,
    failures: Vec<Placed>,
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    /// More may commit.
    Unfinished,
    /// Every batch has committed.
    Committed,
    /// Only the batches that are listed have committed, and no more can.
    Withdrawn,
}

pub async fn settle(
    open: Open,
    Parameters(manner): Parameters<Manner>,
    Body(body): Body,
) -> Result<Response, Failure> {
    let (lines, cycle) = block_in_place(move || {
        let file = CycleFile::parse(&body, "the body")?;
        Ok::<_, Failure>((file.item_lines(), file.into_cycle(manner.net)?))
    })?;
    let cycle = Cycle { ordered: !manner.unordered, ..cycle };
    let telling = Telling { receipts: None, format: Format { json: true }, is_netted: manner.net };
    to_the_end(async move {
        let report = submit::settle(&telling, &open, cycle, lines).await?;
        Ok(unless_lost(&report, report.first_lost()))
    })
    .await
}

pub async fn look_up(open: Open) -> Result<Json<Standing>, Failure> {
    let Paid { batches, is_final, is_withdrawn } = paid(&open).await?;
    let fates = batches.iter().map(|one| Fate::keep(open.venue.client(), one, None));
    let batches: Vec<_> = fates.collect::<Result<_, _>>()?;
    let failures = batches.iter().filter_map(|fate| match fate {
        Fate::Committed(summary) => Some(summary.failures()),
        _ => None,
    });
    let failures = failures.flatten().collect();
    let state = match (is_final, is_withdrawn) {
        (false, _) => State::Unfinished,
        (true, false) => State::Committed,
        (true, true) => State::Withdrawn,
    };
    Ok(Json(Standing { venue: open.venue.id(), id: open.id.to_string(), state, batches, failures }))
}

pub async fn withdraw(open: Open) -> Result<Response, Failure> {
    to_the_end(async move {
        open.in_time(open.venue.withdraw(open.id)).await?;
        Ok(look_up(open).await?.into_response())
    })
    .await
}

pub async fn receipts(open: Open) -> Result<Json<Vec<ReceiptFile>>, Failure> {
    let (paid, client) = (paid(&open).await?, open.venue.client());
    let files = paid.batches.iter().filter_map(|one| {
        Some(ReceiptFile::new(client.to_saved(one.receipt()?), Some(&one.batch)))
    });
    Ok(Json(files.collect()))
}

pub async fn unfinished(gateway: Shared) -> Json<Value> {
    let ids = gateway.venue.unfinished().await;
    Json(json!({"unfinished": Vec::from_iter(ids.iter().map(u64::to_string))}))
}

async fn paid(open: &Open) -> Result<Paid, Failure> {
    let paid = open.in_time(open.venue.paid(open.id)).await?;
    let is_unused = paid.batches.is_empty() && !paid.is_withdrawn;
    if is_unused && open.venue.stage(open.id).await == Stage::New {
        let message = format!(
            "nothing has been paid under the id {}, and this gateway has signed nothing for it. \
             What another has signed may yet commit, so repeat that, or withdraw the id",
            open.id
        );
        return Err(Failure::new("unknown_id", message));
    }
    Ok(paid)
}
