//! `tidewater paid`: what has been paid under an id, by any machine. It signs and ends nothing.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde::Serialize;
use tidewater_client::{Paid, Settled};
use tidewater_types::{Outcome, Trade, Transaction, VenueId};

use super::desk::{Desk, Open};
use super::receipt::Placed;
use super::submit::Fate;
use crate::anchored::Anchored;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    desk: Desk,
    /// Saves each batch with its receipt in this folder, as VENUE-NONCE.json. `tidewater verify`
    /// then shows every posting.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
pub struct Standing {
    venue: VenueId,
    id: String,
    state: State,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    batches: Vec<Fate>,
    failures: Vec<Placed>,
    /// The reference of each transaction or trade that has one, and that committed and succeeded.
    settled: Vec<String>,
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

pub fn run(options: &Options) -> ExitCode {
    let look_up = async |open: Open| {
        let paid = open.in_time(open.venue.paid(open.id)).await?;
        Standing::new(&open, paid, options.receipts.as_deref())
    };
    options.format.finish(options.desk.load().and_then(|signer| signer.online(look_up)))
}

impl Standing {
    pub fn new(open: &Open, paid: Paid, receipts: Option<&Path>) -> Result<Self, Failure> {
        let fates = paid.batches.iter().map(|one| Fate::keep(open.venue.client(), one, receipts));
        let batches: Vec<_> = fates.collect::<Result<_, _>>()?;
        let failures = batches.iter().filter_map(|fate| match fate {
            Fate::Committed(summary) => Some(summary.failures()),
            _ => None,
        });
        let failures = failures.flatten().collect();
        let state = match (paid.is_final, paid.is_withdrawn) {
            (false, _) => State::Unfinished,
            (true, false) => State::Committed,
            (true, true) => State::Withdrawn,
        };
        let settled = paid.batches.iter().flat_map(settled_references).collect();
        Ok(Self {
            venue: open.venue.id(),
            id: open.id.to_string(),
            state,
            anchored: Anchored(open.venue.client().knows_newest_epoch()),
            batches,
            failures,
            settled,
        })
    }
}

fn settled_references(one: &Settled) -> Vec<String> {
    let references = one.batch.instructions().flat_map(|it| match &it.transaction {
        Transaction::Net(net) => net.trades().map(Trade::to_reference).collect(),
        _ => vec![it.reference],
    });
    let Some(receipt) = one.receipt() else { return Vec::new() };
    let outcomes = receipt.result.outcomes.items();
    let settled =
        references.zip(outcomes.iter()).filter(|(_, it)| !matches!(it, Outcome::Failed(_)));
    settled.filter_map(|(reference, _)| Some(reference?.to_string())).collect()
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.batches.iter().try_for_each(|fate| writeln!(f, "{fate}"))?;
        let what = if self.batches.is_empty() { "Nothing" } else { "That" };
        let rest = match self.state {
            State::Unfinished => " so far. What has been signed for it MAY YET COMMIT.",
            State::Committed => ", and is the whole cycle.",
            State::Withdrawn => ", which is withdrawn. Nothing more can.",
        };
        write!(f, "{what} has committed under the id {}{rest}{}", self.id, self.anchored)
    }
}
