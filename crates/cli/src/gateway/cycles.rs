//! `/cycles`: settling, looking up and withdrawing an id.

use axum::Json;
use axum::response::{IntoResponse, Response};
use serde::Deserialize;
use serde_json::{Value, json};
use tidewater_client::{Cycle, Paid, Stage};
use tokio::task::block_in_place;

use super::Shared;
use super::reply::{Body, Parameters, to_the_end, unless_lost};
use crate::output::{Failure, Format};
use crate::venue::desk::Open;
use crate::venue::paid::Standing;
use crate::venue::receipt::ReceiptFile;
use crate::venue::submit::{self, Telling, parse_cut_off};

/// A misspelt `net` must not settle the cycle gross.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manner {
    net: bool,
    in_parts: bool,
    unordered: bool,
    not_after: Option<String>,
}

pub async fn settle(
    gateway: Shared,
    open: Open,
    Parameters(manner): Parameters<Manner>,
    Body(body): Body,
) -> Result<Response, Failure> {
    let not_after = manner.not_after.as_deref().map(parse_cut_off).transpose();
    let not_after =
        not_after.map_err(|why| Failure::new("bad_request", format!("{why}; write + as %2B")))?;
    let (lines, cycle) = block_in_place(move || {
        let file = gateway.read_cycle(&body)?;
        Ok::<_, Failure>((file.item_lines(), file.into_cycle(manner.net)?))
    })?;
    let cycle = Cycle { ordered: !manner.unordered, in_parts: manner.in_parts, not_after, ..cycle };
    let open = open.restarted();
    let telling = Telling { receipts: None, format: Format { json: true }, is_netted: manner.net };
    to_the_end(async move {
        let report = submit::settle(&telling, &open, cycle, lines).await?;
        Ok(unless_lost(&report, report.first_lost()))
    })
    .await
}

pub async fn look_up(open: Open) -> Result<Json<Standing>, Failure> {
    Standing::new(&open, paid(&open).await?, None).map(Json)
}

pub async fn withdraw(open: Open) -> Result<Response, Failure> {
    to_the_end(async move {
        open.in_time(open.venue.withdraw_marked(open.id)).await?;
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
    let is_unused = paid.batches.is_empty() && !paid.is_withdrawn && !paid.is_barred;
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
