//! Receipts as files, and `tidewater verify`, which needs no network.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_types::api::{BatchJson, Lookup};
use tidewater_types::{Batch, BatchResult, Height, Outcome, Receipt, Timestamp, Wire};

use super::{Genesis, cosign, unreadable, unwritable};
use crate::output::{Failure, Format};

/// How many outcomes with something to say are spelled out for a person.
const SHOWN_OUTCOMES: usize = 10;

#[derive(clap::Args)]
pub struct Options {
    /// One receipt, in JSON or binary: as `submit`, `nonce` or the Python package saves it, or as
    /// the API gives it.
    receipt: PathBuf,
    /// Also checks that it is the receipt of this co-signed draft.
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

/// A receipt names its batch by digest, so it is best kept with the batch itself.
#[derive(Serialize, Deserialize)]
struct ReceiptFile {
    #[serde(flatten)]
    receipt: Receipt,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    batch: Option<BatchJson>,
}

pub fn save(path: &Path, receipt: &Receipt, batch: Option<&Batch>) -> Result<(), Failure> {
    let file = ReceiptFile { receipt: receipt.clone(), batch: batch.map(BatchJson::from) };
    let written =
        serde_json::to_vec(&file).map_err(Into::into).and_then(|json| fs::write(path, json));
    written.map_err(|why| unwritable(path, why))
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(verify(options))
}

fn verify(options: &Options) -> Result<Summary, Failure> {
    let (chain, path) = (options.genesis.load()?, &options.receipt);
    let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
    let ReceiptFile { receipt, batch } = parse(bytes).map_err(|why| unreadable(path, why))?;
    let false_receipt = |why: &dyn fmt::Display| {
        Failure::new(
            "false_receipt",
            format!("{} proves nothing on this chain: {why}", path.display()),
        )
    };
    receipt.verify(&chain).map_err(|why| false_receipt(&why))?;
    let batch = batch.map(Batch::try_from).transpose().map_err(|why| false_receipt(&why))?;
    if batch.is_some_and(|batch| batch.digest() != receipt.result.batch) {
        return Err(false_receipt(&"its batch is not the one that committed"));
    }
    let draft = options.draft.as_deref().map(cosign::read).transpose()?;
    if draft.is_some_and(|draft| draft.batch().digest() != receipt.result.batch) {
        let message = format!("{} is true, but is of another batch than the draft", path.display());
        return Err(Failure::new("false_receipt", message));
    }
    Ok(Summary::from(&receipt))
}

fn parse(bytes: Vec<u8>) -> anyhow::Result<ReceiptFile> {
    let bytes = bytes.into();
    // The lookup first: its tag can pass for a receipt's height of 0, at which nothing commits.
    let binary = match Lookup::decode(&bytes) {
        Ok(Lookup::Committed(receipt)) => Ok(receipt),
        _ => Receipt::decode(&bytes),
    };
    if let Ok(receipt) = binary {
        return Ok(ReceiptFile { receipt, batch: None });
    }
    let mut json: Value = serde_json::from_slice(&bytes)?;
    if let Some(replies) = json["replies"].as_array() {
        let count = replies.len();
        anyhow::ensure!(count == 1, "it holds {count} replies; verify one at a time");
        json = replies[0].clone();
    }
    // A reply has both wrappers, and a lookup the second.
    for wrapper in ["final", "committed"] {
        if let Some(inner) = json.get_mut(wrapper) {
            json = inner.take();
        }
    }
    anyhow::ensure!(json.get("result").is_some(), "it holds no receipt of a committed batch");
    Ok(serde_json::from_value(json)?)
}

/// What a verified receipt says.
#[derive(Serialize)]
pub struct Summary {
    height: Height,
    timestamp: Timestamp,
    signatures: usize,
    #[serde(flatten)]
    result: BatchResult,
}

impl From<&Receipt> for Summary {
    fn from(receipt: &Receipt) -> Self {
        Self {
            height: receipt.certified.header.height,
            timestamp: receipt.certified.header.timestamp,
            signatures: receipt.certified.certificate.signatures.len(),
            result: receipt.result.clone(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BatchResult { venue, first_nonce, first_position, outcomes, .. } = &self.result;
        let failed = outcomes.iter().filter(|one| matches!(one, Outcome::Failed(_))).count();
        write!(
            f,
            "venue {venue}, nonces {first_nonce} to {}: committed at height {}, from position \
             {first_position}; {} ok, {failed} failed (verified: {} signatures)",
            self.result.nonces().end(),
            self.height,
            outcomes.len() - failed,
            self.signatures,
        )?;
        let mut notes = (0..)
            .zip(outcomes.iter())
            .filter_map(|(at, one)| Some((*first_nonce + at, note(&one)?)));
        for (nonce, note) in notes.by_ref().take(SHOWN_OUTCOMES) {
            write!(f, "\n  nonce {nonce}: {note}")?;
        }
        match notes.count() {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more, which --json lists"),
        }
    }
}

/// What an outcome says beyond "ok".
fn note(outcome: &Outcome) -> Option<String> {
    Some(match outcome {
        Outcome::Ok => return None,
        Outcome::Opened(account) => format!("opened account {account}"),
        Outcome::Swept(amount) => format!("swept {amount}"),
        Outcome::Drew(draws) => (draws.iter())
            .map(|one| {
                format!("account {} drew {} from account {}", one.account, one.amount, one.funder)
            })
            .collect::<Vec<_>>()
            .join(", "),
        Outcome::Metered(meter) => format!("meter {meter}"),
        Outcome::RoomChanged(delta) => format!("room changed by {delta}"),
        Outcome::Failed(failure) => match failure.account() {
            Some(account) => format!("{} in account {account}", failure.code()),
            None => failure.code().into(),
        },
    })
}
