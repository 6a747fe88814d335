//! The routes that answer from validators' proofs, and need neither a journal nor books.

use axum::Json;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_client::{Committed, LineFate};
use tidewater_types::state::AssetState;
use tidewater_types::{AccountId, AssetId, Height};
use tokio::time::timeout;

use super::reply::{Parameters, Segment};
use super::{Gateway, Shared};
use crate::anchored::Anchored;
use crate::output::Failure;
use crate::venue::proof::{AMBIGUOUS, labelled, line_of};
use crate::venue::read::{AccountReport, account_report};
use crate::venue::receipt::ReceiptFile;
use crate::venue::{accounts, ids};

pub async fn account(
    gateway: Shared,
    Segment(text): Segment,
) -> Result<Json<AccountReport>, Failure> {
    let message = "an account is a whole number from 0 to 4294967295";
    let number = text.parse().map_err(|_| Failure::new("bad_request", message))?;
    account_report(&gateway.client, AccountId(number)).await.map(Json)
}

pub async fn ids(gateway: Shared) -> Result<Json<ids::Report>, Failure> {
    ids::report(&gateway.client, gateway.id).await.map(Json)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Such as `0-999,4711`, in at most 64 pages of 1,024.
    numbers: String,
}

pub async fn many_accounts(
    gateway: Shared,
    Parameters(wanted): Parameters<Wanted>,
) -> Result<Json<accounts::Report>, Failure> {
    let numbers = wanted.numbers.parse().map_err(|why: &str| Failure::new("bad_request", why))?;
    accounts::report(&gateway.client, &numbers).await.map(Json)
}

#[derive(Serialize, JsonSchema)]
pub struct Assets {
    height: Height,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    assets: Vec<ListedAsset>,
}

#[derive(Serialize, JsonSchema)]
struct ListedAsset {
    /// Its number, as `open` takes it.
    asset: AssetId,
    #[serde(flatten)]
    state: AssetState,
}

pub async fn assets(gateway: Shared) -> Result<Json<Assets>, Failure> {
    let read = gateway.client.now().await?.assets().await?;
    let anchored = Anchored(gateway.client.is_anchored(&read.certified.header));
    let (height, numbers) = (read.height(), (0..=u16::MAX).map(AssetId));
    let assets = numbers.zip(read.value).map(|(asset, state)| ListedAsset { asset, state });
    Ok(Json(Assets { height, anchored, assets: assets.collect() }))
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct WhichLine {
    /// The id of one of the venue's cycles or trades.
    id: String,
    /// As answers and lookups give it: from 1, with no blank line counted. By default 1.
    cycle_line: Option<u32>,
}

pub async fn proof(
    gateway: Shared,
    Parameters(asked): Parameters<WhichLine>,
) -> Result<Json<ReceiptFile>, Failure> {
    // The library waits for a line's height through any outage.
    let silence =
        |_| Failure::new("unanswered", "no validator has sent that line's height in time");
    timeout(gateway.timeout, prove(&gateway, asked)).await.map_err(silence)?
}

async fn prove(gateway: &Gateway, asked: WhichLine) -> Result<Json<ReceiptFile>, Failure> {
    let (client, line) = (&gateway.client, asked.cycle_line.unwrap_or(1));
    let sought = line_of(&asked.id, line.into()).map_err(|why| Failure::new("bad_request", why))?;
    let (code, why) = match client.line(gateway.id, sought).await? {
        LineFate::Committed(Committed { receipt, index, trade, .. }) => {
            let batch = client.batch_of(&receipt).await?;
            return Ok(Json(labelled(client, &receipt, &batch, (index, trade)).await?));
        }
        LineFate::Undecided(_) => ("unknown_id", "has not committed, though it may yet".into()),
        LineFate::Withdrawn(_) => ("unknown_id", "was withdrawn, and so is not paid".into()),
        LineFate::NoSuchLine(_) => ("unknown_id", "does not exist: the cycle is shorter".into()),
        LineFate::Unknown(_) => ("ambiguous_line", format!("cannot be told: {AMBIGUOUS}")),
    };
    Err(Failure::new(code, format!("line {line} of the id {} {why}", asked.id)))
}
