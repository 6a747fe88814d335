//! Receipts as files, and what a command says of one that it has verified.

use std::cell::LazyCell;
use std::path::Path;
use std::sync::Arc;
use std::{fmt, fs, io};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater_client::Client;
use tidewater_settings::sync_name;
use tidewater_types::api::BatchJson;
use tidewater_types::{
    AncestryProof, Batch, BatchResult, CertifiedHeader, Chain, CycleLine, HandOver, Height,
    Instruction, MerklePath, Nonce, Outcome, Receipt, Reference, SavedReceipt, Timestamp, Trade,
    Transaction,
};

use super::assets::Assets;
use super::words;
use crate::anchored::Anchored;
use crate::files::{replace_only, unwritable};
use crate::output::Failure;

/// How many successes with something to say are spelled out for a person. Every failure is.
const SHOWN_OUTCOMES: usize = 10;

/// A receipt names its batch by digest, so it is best kept with the batch itself.
///
/// The receipt's fields are repeated here because `#[serde(flatten)]` passes over unknown keys.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptFile {
    certified: Arc<CertifiedHeader>,
    result: BatchResult,
    path: MerklePath,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    batch: Option<BatchJson>,
    /// What leads from the genesis to the receipt's epoch, for verifying it offline.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    hand_overs: Vec<Arc<HandOver>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    anchor: Option<AncestryProof>,
    /// Proofs of some accounts' assets, in hexadecimal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub labels: Vec<String>,
}

impl ReceiptFile {
    pub fn new(saved: SavedReceipt, batch: Option<&Batch>) -> Self {
        let SavedReceipt { receipt: Receipt { certified, result, path }, hand_overs, anchor } =
            saved;
        let (batch, labels) = (batch.map(BatchJson::from), Vec::new());
        Self { certified, result, path, batch, hand_overs, anchor, labels }
    }

    pub fn into_parts(self) -> (SavedReceipt, Option<BatchJson>) {
        let Self { certified, result, path, batch, hand_overs, anchor, .. } = self;
        (SavedReceipt { receipt: Receipt { certified, result, path }, hand_overs, anchor }, batch)
    }
}

pub fn save(path: &Path, file: &ReceiptFile) -> Result<(), Failure> {
    replace_only("a saved receipt", br#"{"certified":"#, path)?;
    let json = serde_json::to_vec(file).expect("it holds only text, numbers and lists");
    if !path.metadata().is_ok_and(|found| found.is_file() && found.len() > 0) {
        return fs::write(path, json).map_err(|why| unwritable(path, why));
    }
    // A full disk must not spoil the receipt that is there.
    let target = path.canonicalize().map_err(|why| unwritable(path, why))?;
    crate::files::write_whole(&target, &json, |fresh, old| {
        fs::set_permissions(fresh, old.metadata()?.permissions())?;
        tidewater_settings::publish(fresh, old)
    })
}

/// Makes a saved file durable. A pipe, such as `/dev/stdout` may be, needs nothing.
pub fn sync(path: &Path) -> Result<(), Failure> {
    let sync = || -> io::Result<()> {
        if path.metadata()?.is_file() {
            fs::File::open(path)?.sync_all()?;
            sync_name(&path.canonicalize()?)?;
        }
        Ok(())
    };
    sync().map_err(|why| unwritable(path, why))
}

/// What a verified receipt says.
#[derive(Serialize, JsonSchema)]
pub struct Summary {
    height: Height,
    pub timestamp: Timestamp,
    /// How many validators signed its header.
    signatures: usize,
    /// Only a client can find this false.
    #[serde(skip_serializing_if = "Anchored::holds")]
    anchored: Anchored,
    #[serde(flatten)]
    pub result: BatchResult,
    #[serde(skip)]
    pub assets: Assets,
    #[serde(skip)]
    batch: Option<Batch>,
    /// Where each transaction, or each trade of a `net`, is in the cycle's file, if there is one.
    #[serde(skip)]
    pub lines: Vec<usize>,
    /// How many trades come before this batch, if it is known to be a net of a netted cycle.
    #[serde(skip)]
    pub trades_before: Option<u64>,
}

/// A transaction or a trade, with what was asked if the batch is at hand.
type Item = (Place, Outcome, Option<Instruction>);

/// A transaction or a trade that committed, and its outcome.
#[derive(Serialize, JsonSchema)]
pub struct Placed {
    #[serde(flatten)]
    pub place: Place,
    outcome: Outcome,
}

/// All that a person can find a transaction by.
#[derive(Serialize, JsonSchema)]
pub struct Place {
    /// In the file or the body, with blank lines counted.
    line: Option<usize>,
    /// As the chain knows it, with none counted. Lookups give this one, and proofs take it. A
    /// trade has one only in a cycle that is all nets.
    #[serde(skip_serializing_if = "Option::is_none")]
    cycle_line: Option<u64>,
    #[serde(rename = "ref")]
    reference: Option<Reference>,
    nonce: Nonce,
    /// Its place in its `net`, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    trade: Option<usize>,
}

/// A net, or one of its trades, whose cycle has this many trades `before` it if that is known.
pub fn place_in_net(nonce: Nonce, trade: Option<usize>, before: Option<u64>) -> String {
    let net = nonce.index() + 1;
    match (CycleLine::in_net(nonce, trade.map(|it| it as u64), before).line, trade) {
        (Some(line), _) => format!("line {line}"),
        (None, Some(trade)) => format!("net {net}, its line {}", trade + 1),
        (None, None) => format!("net {net}"),
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line.map(|it| it as u64).or(self.cycle_line) {
            Some(line) => write!(f, "line {line}")?,
            None => f.write_str(&place_in_net(self.nonce, self.trade, None))?,
        }
        self.reference.iter().try_for_each(|text| write!(f, ", ref {:?}", text.as_str()))
    }
}

impl Summary {
    pub fn new(chain: &Arc<Chain>, receipt: &Receipt, batch: Option<&Batch>) -> Self {
        assert!(batch.is_none_or(|batch| batch.digest() == receipt.result.batch));
        Self {
            height: receipt.certified.header.height,
            timestamp: receipt.certified.header.timestamp,
            signatures: receipt.certified.certificate.signatures.len(),
            anchored: Anchored(true),
            result: receipt.result.clone(),
            assets: Assets::new(chain),
            batch: batch.cloned(),
            lines: Vec::new(),
            trades_before: CycleLine::trades_before([&receipt.result])[0],
        }
    }

    /// That of a receipt which `client` has just given.
    pub fn given_by(client: &Client, receipt: &Receipt, batch: Option<&Batch>) -> Self {
        let anchored = Anchored(client.is_anchored(&receipt.certified.header));
        Self { anchored, ..Self::new(client.chain(), receipt, batch) }
    }

    pub fn is_net(&self) -> bool {
        matches!(self.result.outcomes.get(0), Some(Outcome::Netted(_)))
    }

    pub fn failures(&self) -> impl Iterator<Item = Placed> {
        let failed = self.notable().filter(|(_, outcome, _)| matches!(outcome, Outcome::Failed(_)));
        failed.map(|(place, outcome, _)| Placed { place, outcome })
    }

    /// Each trade's place and outcome, if the batch is a `net`.
    pub fn trades(&self) -> impl Iterator<Item = Placed> {
        let trades = self.is_net().then(|| self.items(|_| true)).into_iter().flatten();
        trades.map(|(place, outcome, _)| Placed { place, outcome })
    }

    /// The transactions or trades whose outcome is more than "ok", and then a net's own draws.
    fn notable(&self) -> impl Iterator<Item = Item> {
        let draws = match self.result.outcomes.get(0) {
            Some(Outcome::Netted(netted)) => netted.draws,
            _ => Vec::new(),
        };
        let nonce = self.result.first_nonce;
        let place =
            move || Place { line: None, cycle_line: None, reference: None, nonce, trade: None };
        let draws = draws.into_iter().map(move |draw| (place(), Outcome::Drew(vec![draw]), None));
        self.items(|outcome| *outcome != Outcome::Ok).into_iter().chain(draws)
    }

    /// The transactions, or a net's trades, that have a `wanted` outcome. A batch with none is not
    /// decoded.
    fn items(&self, wanted: fn(&Outcome) -> bool) -> Vec<Item> {
        let is_net = self.is_net();
        let asked = LazyCell::new(|| {
            let all = Vec::from_iter(self.batch.iter().flat_map(Batch::instructions));
            match all.first() {
                Some(Instruction { transaction: Transaction::Net(net), reference }) => {
                    let named = |trade: Instruction| Instruction {
                        reference: trade.reference.or(reference.clone()),
                        ..trade
                    };
                    net.trades().map(Trade::to_instruction).map(named).collect()
                }
                _ => all,
            }
        });
        let item = |(at, outcome)| {
            let instruction: Option<Instruction> = (*asked).get(at).cloned();
            let first = self.result.first_nonce;
            let cycle = match is_net {
                true => CycleLine::in_net(first, Some(at as u64), self.trades_before),
                false => CycleLine::of(first + at as u64),
            };
            let place = Place {
                cycle_line: cycle.line,
                line: self.lines.get(at).copied(),
                reference: instruction.as_ref().and_then(|one| one.reference.clone()),
                nonce: first + if is_net { 0 } else { at as u64 },
                trade: is_net.then_some(at),
            };
            (place, outcome, instruction)
        };
        let outcomes = self.result.outcomes.items();
        outcomes.iter().enumerate().filter(|(_, outcome)| wanted(outcome)).map(item).collect()
    }

    /// Asks for the assets of the amounts that it spells out, where the genesis does not tell them.
    pub async fn learn_assets(&mut self, client: &Client) {
        let needed = self.notable().map(|(_, outcome, instruction)| {
            words::accounts_in_note(&outcome, instruction.as_ref())
        });
        let wanted: Vec<_> =
            needed.filter(|ids| !ids.is_empty()).take(SHOWN_OUTCOMES).flatten().collect();
        self.assets.learn_from_chain(client, &wanted).await;
    }

    /// Its first line.
    pub fn heading(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BatchResult { venue, first_nonce, first_position, outcomes, .. } = &self.result;
        let is_net = self.is_net();
        let (outcomes, kind) = (outcomes.items(), if is_net { " trades" } else { "" });
        let (failed, first) = (outcomes.failed_count(), first_nonce.index() + 1);
        let part = match outcomes.len() as u64 {
            _ if is_net => place_in_net(*first_nonce, None, None),
            1 => format!("line {first}"),
            count => format!("lines {first} to {}", first + count - 1),
        };
        write!(
            f,
            "venue {venue}, id {}, {part}: committed at height {}, from position \
             {first_position}; {}{kind} ok, {failed} failed (verified: {} signatures)",
            first_nonce.cycle(),
            self.height,
            outcomes.len() - failed,
            self.signatures,
        )
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.heading(f)?;
        write!(f, "{}", self.anchored)?;
        let mut successes: usize = 0;
        for (place, outcome, instruction) in self.notable() {
            let note = words::note(&self.assets, &outcome, instruction.as_ref());
            let note = note.unwrap_or_default();
            if matches!(outcome, Outcome::Failed(_)) {
                write!(f, "\n  {place}: FAILED, {note}")?;
                continue;
            }
            successes += 1;
            if successes <= SHOWN_OUTCOMES {
                write!(f, "\n  {place}: {note}")?;
            }
        }
        match successes.saturating_sub(SHOWN_OUTCOMES) {
            0 => Ok(()),
            more => write!(f, "\n  and {more} more that succeeded, which --json lists"),
        }
    }
}
