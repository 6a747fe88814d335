//! `tidewater verify`: checks a saved receipt with no network, against the genesis and whatever
//! hand-overs it is given or finds beside that.
//!
//! Whoever hands over the file may be hostile, and its reader may look at it with other programs too.
//! So a file passes only if all of it is verified: a key that is unknown or repeated is refused, at
//! any depth. The report is written from what was verified, and shows all of that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::{fmt, fs};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_books::Time;
use tidewater_client::{Draft, Error, Label, is_withdrawal};
use tidewater_settings::printable;
use tidewater_types::api::Lookup;
use tidewater_types::{
    AccountId, Asset, Batch, CycleLine, Instruction, Nonce, Outcome, Placement, ProofError,
    Receipt, SavedReceipt, Trade, Transaction, VenueId, Wire,
};

use super::assets::Assets;
use super::receipt::{ReceiptFile, Summary, place_in_net};
use super::{cosign, words};
use crate::chain::{self, Genesis};
use crate::files::unreadable;
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// One receipt, in JSON or binary: as `submit`, `nonce` or the Python package saves it, or as
    /// the API gives it.
    receipt: PathBuf,
    /// Also checks that it is the receipt of this co-signed draft.
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    /// The opening accounts, if the genesis names a file of them. They tell each amount's asset.
    #[arg(long, value_name = "FILE")]
    accounts: Option<PathBuf>,
    #[command(flatten)]
    genesis: Genesis,
    #[command(flatten)]
    format: Format,
}

/// Both of the last two are null for a receipt that came without its batch.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    summary: Summary,
    #[serde(flatten)]
    placement: Placement,
    /// Of each account whose asset is proved.
    assets: BTreeMap<AccountId, Asset>,
    cosigners: Option<Vec<VenueId>>,
    transactions: Option<Vec<Instruction>>,
    /// Whether its batch only ended an id, and so paid no line of it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    withdrawal: bool,
}

/// What the API puts around a receipt: `committed` for a lookup, `final` around that for a reply,
/// and `replies` around that for a response. Each is an object with that one key.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Wrapped {
    Committed(Box<ReceiptFile>),
    Final(Box<Wrapped>),
    Replies(Vec<Wrapped>),
}

pub fn run(options: &Options) -> ExitCode {
    options.format.finish(verify(options))
}

fn verify(options: &Options) -> Result<Report, Failure> {
    let (chain, path) = (options.genesis.load_offline()?, &options.receipt);
    let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
    let mut file = parse(bytes).map_err(|why| unreadable(path, why))?;
    let labels = std::mem::take(&mut file.labels);
    let (saved, batch) = file.into_parts();
    let false_receipt = |why: &dyn fmt::Display| {
        let message = format!("{} proves nothing on this chain: {why}", path.display());
        Failure::new("false_receipt", message)
    };
    let refuse = |why| match (chain::explain(path.display(), why), why) {
        // Anyone can name an epoch, so that must not make a forgery seem less false.
        (Some(failure), ProofError::UnknownEpoch(_)) => {
            Failure { code: "false_receipt", ..failure }.not_final()
        }
        (None, ProofError::BadSignature) => false_receipt(&format!(
            "{why}. If it is of the last heights before a hand-over, pass --epochs"
        ))
        .not_final(),
        (failure, _) => failure.unwrap_or_else(|| false_receipt(&why)),
    };
    // A chain takes a plan that it knows without looking at the signatures that come with it.
    chain.afresh().follow_all(&saved.hand_overs).map_err(refuse)?;
    let (placement, receipt) = (saved.verify(&chain).map_err(refuse)?, saved.receipt);
    let chain = Arc::new(chain.latest());
    let batch = batch.map(Batch::try_from).transpose().map_err(|why| false_receipt(&why))?;
    if let Some(batch) = &batch {
        if batch.digest() != receipt.result.batch {
            return Err(false_receipt(&"its batch is not the one that committed"));
        }
        // The digest covers all but the signatures. A signer's copy may lack those made after its own.
        let epoch = chain.place(&receipt.certified.header).map_err(refuse)?;
        Draft::from(batch.clone()).verify_in(&epoch).map_err(|why| false_receipt(&why))?;
    }
    let draft = options.draft.as_deref().map(cosign::read).transpose()?;
    let drafted = draft.as_ref().map(Draft::batch);
    if drafted.is_some_and(|batch| batch.digest() != receipt.result.batch) {
        let message = format!("{} is true, but is of another batch than the draft", path.display());
        return Err(Failure::new("false_receipt", message));
    }
    let batch = batch.as_ref().or(drafted);
    let mut summary = Summary::new(&chain, &receipt, batch);
    if let Some(draft) = &draft {
        summary.assets.learn_from_draft(draft).map_err(Error::from)?;
    }
    if let Some(file) = &options.accounts {
        summary.assets.learn_from_file(file, &accounts_named(&receipt, batch))?;
    }
    for label in labels {
        let label = hex::decode(label).ok().and_then(|bytes| Label::decode(&bytes.into()).ok());
        match label.ok_or(ProofError::Mismatch("label")).and_then(|it| it.verify(&chain)) {
            // On the lost side of a fork, the same number may have been another account.
            Err(ProofError::Unanchored(_)) => {}
            labelled => summary.assets.learn_from_label(labelled.map_err(refuse)?),
        }
    }
    let asked = batch.into_iter().flat_map(Batch::transactions);
    for (transaction, outcome) in asked.zip(receipt.result.outcomes.iter()) {
        learn_from_success(&mut summary.assets, &transaction, &outcome);
    }
    let named = accounts_named(&receipt, batch).into_iter();
    let assets = named.filter_map(|id| Some((id, summary.assets.of(id)?.clone()))).collect();
    Ok(Report {
        assets,
        summary,
        placement,
        cosigners: batch.map(|batch| batch.signers().cosigners.into()),
        transactions: batch.map(|batch| batch.instructions().collect()),
        withdrawal: batch.is_some_and(is_withdrawal),
    })
}

fn learn_from_success(assets: &mut Assets, transaction: &Transaction, outcome: &Outcome) {
    match (transaction, outcome) {
        (Transaction::Settle(postings), Outcome::Ok | Outcome::Drew(_)) => {
            assets.learn_from_balance(postings);
        }
        (Transaction::Net(net), Outcome::Netted(netted)) => {
            let all = net.trades().zip(netted.trades.iter());
            let settled = all.filter(|(_, outcome)| !matches!(outcome, Outcome::Failed(_)));
            settled.for_each(|(trade, _)| assets.learn_from_balance(trade.postings));
        }
        _ => {}
    }
}

fn accounts_named(receipt: &Receipt, batch: Option<&Batch>) -> BTreeSet<AccountId> {
    let outcomes = receipt.result.outcomes.iter();
    let mut named: BTreeSet<_> =
        outcomes.flat_map(|outcome| words::accounts_in_note(&outcome, None)).collect();
    for transaction in batch.into_iter().flat_map(Batch::transactions) {
        transaction.as_ref().for_each_account(|account| _ = named.insert(account));
    }
    named
}

fn parse(bytes: Vec<u8>) -> anyhow::Result<ReceiptFile> {
    let bytes = bytes.into();
    // The lookup first: its tag can pass for a receipt's height of 0, at which nothing commits.
    let binary = match Lookup::decode(&bytes) {
        Ok(Lookup::Committed(receipt)) => {
            Ok(SavedReceipt { receipt, hand_overs: Vec::new(), anchor: None })
        }
        _ => SavedReceipt::decode(&bytes),
    };
    if let Ok(receipt) = binary {
        return Ok(ReceiptFile::new(receipt, None));
    }
    // A `Value` keeps only the last of two equal keys, so it serves only to tell the forms apart.
    let outline: Value = serde_json::from_slice(&bytes)?;
    let wrapped = match outline.as_object().map(|keys| keys.len()) {
        Some(1) => serde_json::from_slice(&bytes),
        None if outline.is_array() => serde_json::from_slice::<Vec<_>>(&bytes)
            .map(|files| Wrapped::Replies(files.into_iter().map(Wrapped::Committed).collect())),
        _ => serde_json::from_slice(&bytes).map(Wrapped::Committed),
    };
    let not_a_receipt = "it must hold the receipt of a committed batch, and nothing else";
    wrapped
        .map_err(|why| anyhow::anyhow!("{not_a_receipt} ({})", printable(&why.to_string())))?
        .into_inner()
}

impl Wrapped {
    fn into_inner(self) -> anyhow::Result<ReceiptFile> {
        match self {
            Self::Committed(file) => Ok(*file),
            Self::Final(answer) => answer.into_inner(),
            Self::Replies(mut replies) => {
                let count = replies.len();
                anyhow::ensure!(count == 1, "it holds {count} replies; verify one at a time");
                replies.remove(0).into_inner()
            }
        }
    }
}

/// Ends the line that names a transaction or a trade, and puts what it asked for below, after `indent`.
fn explain(
    f: &mut fmt::Formatter<'_>,
    (summary, nonce): (&Summary, Nonce),
    outcome: &Outcome,
    instruction: Option<&Instruction>,
    indent: &str,
) -> fmt::Result {
    let assets = &summary.assets;
    if let Some(reference) = instruction.and_then(|one| one.reference.as_ref()) {
        write!(f, ", ref {:?}", reference.as_str())?;
    }
    match (words::note(assets, outcome, instruction), outcome) {
        (Some(why), Outcome::Failed(_)) => write!(f, ": FAILED and did nothing, {why}")?,
        (Some(note), _) => write!(f, ": {}, {note}", outcome.verdict())?,
        (None, _) => write!(f, ": {}", outcome.verdict())?,
    }
    let asked = instruction.map(|one| &one.transaction);
    let Outcome::Netted(netted) = outcome else {
        let lines = asked.map(|transaction| words::transaction(assets, transaction));
        return lines.iter().flatten().try_for_each(|line| write!(f, "\n{indent}{line}"));
    };
    let mut trades = match asked {
        Some(Transaction::Net(net)) => Some(net.trades().map(Trade::to_instruction)),
        _ => None,
    };
    for (index, outcome) in netted.trades.iter().enumerate() {
        write!(f, "\n{indent}{}", place_in_net(nonce, Some(index), summary.trades_before))?;
        let trade = trades.as_mut().and_then(Iterator::next);
        explain(f, (summary, nonce), &outcome, trade.as_ref(), "      ")?;
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { result, timestamp, .. } = &self.summary;
        if self.withdrawal {
            let (venue, place) = (result.venue, CycleLine::of(result.first_nonce));
            write!(f, "venue {venue}, from {place}: WITHDRAWN, and so NOT PAID (verified)")?;
        } else {
            self.summary.heading(f)?;
        }
        write!(f, "\nThat height's time is {}.", Time(*timestamp))?;
        let Placement { epoch, anchored, checked_to_epoch, .. } = self.placement;
        match anchored {
            Some(true) => write!(
                f,
                "\nIt is of epoch {epoch}, and is anchored: no hand-over up to epoch \
                 {checked_to_epoch} gave it up."
            )?,
            Some(false) => write!(
                f,
                "\nIt is NOT ANCHORED. Epoch {epoch} may have forked, or its keys have retired, and this \
                 file does not show that the chain went on from it. Look its nonce up on the chain."
            )?,
            None => write!(
                f,
                "\nIt is of epoch {epoch}, and was checked up to epoch {checked_to_epoch}. Only this file \
                 says that no hand-over gave it up, or retired the keys that signed it. A fresh \
                 --epochs shows whether one has."
            )?,
        }
        if self.withdrawal {
            return Ok(());
        }
        for cosigner in self.cosigners.iter().flatten() {
            write!(f, "\nVenue {cosigner} co-signed the batch.")?;
        }
        for (index, outcome) in result.outcomes.iter().enumerate() {
            let instruction = self.transactions.as_ref().map(|all| &all[index]);
            let nonce = result.first_nonce + index as u64;
            match outcome {
                Outcome::Netted(_) => write!(f, "\n  {}", place_in_net(nonce, None, None))?,
                _ => write!(f, "\n  line {}", nonce.index() + 1)?,
            }
            explain(f, (&self.summary, nonce), &outcome, instruction, "    ")?;
        }
        if self.transactions.is_none() {
            write!(
                f,
                "\nThis file does NOT show what was paid, or to whom. It names its batch only by the \
                 digest {}. Ask for the file that `submit --receipts` or `nonce --save` writes, or \
                 pass --draft.",
                result.batch
            )?;
        }
        Ok(())
    }
}
