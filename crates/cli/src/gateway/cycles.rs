//! `/cycles`: settling, looking up and withdrawing an id.

use axum::Json;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_client::{Cycle, Paid, Stage};

use super::Shared;
use super::reply::{Input, to_the_end, unless_lost};
use crate::output::{Failure, Format};
use crate::venue::cycle_file::CycleFile;
use crate::venue::desk::Open;
use crate::venue::paid::Standing;
use crate::venue::receipt::ReceiptFile;
use crate::venue::submit::{self, Telling, parse_cut_off};

/// A misspelt `net` must not settle the cycle gross.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Manner {
    /// Settles the lines on their net positions.
    net: bool,
    /// Lets a cycle that is too large for one net be netted in parts.
    in_parts: bool,
    /// Lets batches of 1,024 run in any order.
    unordered: bool,
    /// A cut-off, such as 2027-01-04T18:45:00Z. A late cycle is withdrawn, and is `too_late`.
    not_after: Option<String>,
}

pub async fn settle(
    gateway: Shared,
    open: Open,
    input: Input<Manner>,
) -> Result<Response, Failure> {
    let read = |Manner { net, in_parts, unordered, not_after }, body: Bytes| async move {
        let not_after = not_after.as_deref().map(parse_cut_off).transpose();
        let not_after = not_after
            .map_err(|why| Failure::new("bad_request", format!("{why}; write + as %2B")))?;
        let finish = move |file: CycleFile| Ok((file.item_lines(), file.into_cycle(net)?));
        let (lines, cycle) = gateway.read_cycle(body, finish).await?;
        Ok((lines, Cycle { ordered: !unordered, in_parts, not_after, ..cycle }, net))
    };
    let (lines, cycle, is_netted) = input.read(&open, read).await?;
    let open = open.restarted();
    let telling = Telling { receipts: None, format: Format { json: true }, is_netted };
    to_the_end(async move {
        let report = submit::settle(&telling, &open, cycle, lines).await?;
        Ok(unless_lost(&report, report.loss()))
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

#[derive(Serialize, JsonSchema)]
pub struct Unfinished {
    /// Ids, the oldest first.
    unfinished: Vec<String>,
}

pub async fn unfinished(gateway: Shared) -> Result<Json<Unfinished>, Failure> {
    let ids = gateway.job_without_id()?.unfinished().await?;
    Ok(Json(Unfinished { unfinished: ids.iter().map(u64::to_string).collect() }))
}

async fn paid(open: &Open) -> Result<Paid, Failure> {
    let paid = open.in_time(open.venue.paid(open.id)).await?;
    let is_unused = paid.batches.is_empty() && !paid.is_withdrawn && !paid.is_barred;
    if is_unused && open.stage().await? == Stage::New {
        let message = format!(
            "nothing has been paid under the id {}, and this gateway has signed nothing for it. \
             What another has signed may yet commit, so repeat that, or withdraw the id",
            open.id
        );
        return Err(Failure::new("unknown_id", message));
    }
    Ok(paid)
}
