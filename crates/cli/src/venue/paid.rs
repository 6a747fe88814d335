//! `tidewater paid`: what has been paid under an id, by any machine. It signs and ends nothing.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_client::{Paid, Settled};
use tidewater_types::{Instruction, Outcome, Transaction, VenueId};

use super::cycle_file::CycleFile;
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
    /// A cycle's file. With --json, `unpaid` then has what is left of it to send under a new id:
    /// the lines that did not commit, or that failed. It is missing until the id has ended, and
    /// for an id that a restart left unfinished.
    #[arg(long, value_name = "FILE", requires = "json")]
    cycle: Option<PathBuf>,
    /// The directory whose names that file uses.
    #[arg(long, value_name = "FILE", requires = "cycle")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize, JsonSchema)]
pub struct Standing {
    venue: VenueId,
    /// The id that was looked up.
    id: String,
    /// Whether more can commit under it.
    state: State,
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    batches: Vec<Fate>,
    failures: Vec<Placed>,
    /// The reference of each transaction or trade that has one, and that committed and succeeded.
    settled: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unpaid: Option<Vec<Instruction>>,
    /// Whether `unpaid` is withheld, since only the venue's books can say what an old id still owes.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    before_restart: bool,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum State {
    /// More may commit.
    Unfinished,
    /// No more can under this key, but the withdrawal has no receipt yet.
    Barred,
    /// Every batch has committed.
    Committed,
    /// Only the batches that are listed have committed, and no more can.
    Withdrawn,
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(look_up(options))
}

fn look_up(options: &Options) -> Result<Standing, Failure> {
    let signer = options.desk.load()?;
    let read = |path| CycleFile::read(path, options.directory.as_deref(), &signer);
    let file = options.cycle.as_deref().map(read).transpose()?;
    signer.online(async |open| {
        let paid = open.in_time(open.venue.paid(open.id)).await?;
        let unpaid = match file.filter(|_| paid.is_final) {
            Some(file) => open.in_time(open.venue.unpaid(open.id, &file.transactions)).await,
            None => Ok(None),
        };
        let before_restart = unpaid.as_ref().is_err_and(|why| why.code == "before_restart");
        let unpaid = if before_restart { None } else { unpaid? };
        Ok(Standing {
            unpaid,
            before_restart,
            ..Standing::new(&open, paid, options.receipts.as_deref())?
        })
    })
}

impl Standing {
    pub fn new(open: &Open, paid: Paid, receipts: Option<&Path>) -> Result<Self, Failure> {
        let batches = Fate::keep_all(open.venue.client(), &paid.batches, receipts)?;
        let failures = batches.iter().filter_map(|fate| match fate {
            Fate::Committed(summary) => Some(summary.failures()),
            _ => None,
        });
        let failures = failures.flatten().collect();
        let state = match (paid.is_final, paid.is_withdrawn) {
            (false, _) if paid.is_barred => State::Barred,
            (false, _) => State::Unfinished,
            (true, false) => State::Committed,
            (true, true) => State::Withdrawn,
        };
        let settled = paid.batches.iter().flat_map(settled_references).collect();
        Ok(Self {
            venue: open.venue.id(),
            id: open.id.to_string(),
            state,
            anchored: Anchored(paid.is_anchored),
            batches,
            failures,
            settled,
            unpaid: None,
            before_restart: false,
        })
    }
}

fn settled_references(one: &Settled) -> Vec<String> {
    let references = one.batch.instructions().flat_map(|it| match &it.transaction {
        Transaction::Net(net) => {
            net.trades().map(|trade| trade.to_reference().or(it.reference.clone())).collect()
        }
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
            State::Barred => {
                ", which is barred: nothing more that this key signs can. Withdraw it again once \
                 you are not suspended, to end it for good."
            }
            State::Committed => ", and is the whole cycle.",
            State::Withdrawn => ", which is withdrawn. Nothing more can.",
        };
        write!(f, "{what} has committed under the id {}{rest}{}", self.id, self.anchored)
    }
}
