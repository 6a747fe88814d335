//! `tidewater submit`: settles one cycle at most once for its id, and shows what became of it.
//!
//! Receipts and the report are only copies of what the chain has, so whatever fails after the
//! cycle is sent, running the same command again mends it.

use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use futures_util::future::join_all;
use schemars::JsonSchema;
use serde::Serialize;
use serde_json::Value;
use tidewater_books::Moment;
use tidewater_client::{Client, Cycle, Settled, Stage};
use tidewater_settings::{create_folder, publish};
use tidewater_types::api::Answer;
use tidewater_types::{Batch, CycleLine, Nonce, Receipt, Timestamp, VenueId};
use tokio::time::timeout;

use super::cycle_file::CycleFile;
use super::desk::{Desk, Open};
use super::receipt::{Placed, ReceiptFile, Summary};
use crate::anchored::Anchored;
use crate::files::{unwritable, write_whole};
use crate::output::{Failure, Format};
use crate::progress;

#[derive(clap::Args)]
pub struct Options {
    /// The cycle: one transaction a line, such as {"settle": [[12, -500], [0, 500]], "ref": "T-1"}.
    /// `-` is standard input.
    cycle: PathBuf,
    #[command(flatten)]
    desk: Desk,
    /// Saves each batch with its receipt in this folder, as VENUE-NONCE.json.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    /// Runs the transactions in the file's order, which is the default.
    #[arg(long)]
    ordered: bool,
    /// Lets batches of 1,024 transactions run in any order. A batch that is held up then delays no
    /// other, but a payment that needs the money of an earlier line may fail.
    #[arg(long, conflicts_with = "ordered")]
    unordered: bool,
    /// Settles the lines together, on their net positions. Each must be a settle, and has its own
    /// outcome.
    #[arg(long)]
    net: bool,
    /// Lets a cycle that is too large for one net be netted in parts. A trade that the whole net
    /// would cover may then fail.
    #[arg(long)]
    in_parts: bool,
    /// Gives this run's batches a deadline. Without one they stay payable until the id is withdrawn,
    /// even after the command has stopped waiting.
    #[arg(long, value_name = "SECONDS")]
    valid_for: Option<u64>,
    /// A cut-off, such as 2027-01-04T18:45:00-05:00. Nothing commits later by the chain's clock. A
    /// late cycle is withdrawn, which ends its id, and fails as `too_late`.
    #[arg(long, value_name = "TIME", conflicts_with = "valid_for", value_parser = parse_cut_off)]
    not_after: Option<Timestamp>,
    /// A CSV file of your own names for accounts, such as IBANs, which the lines may then use. An
    /// amount beside a name is in whole units, such as "98.50".
    #[arg(long, value_name = "FILE")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "CycleReport")]
pub struct Report {
    venue: VenueId,
    /// The cycle's id.
    id: String,
    run: Run,
    /// How many the cycle has, with a `net` as one.
    transactions: usize,
    /// How long this run waited for its answers.
    wait_ms: u128,
    batches: Vec<Fate>,
    /// Every transaction or trade that committed and failed. It is empty only if all were paid:
    /// beside an error it is left out if there are none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Vec<Placed>", !skip_serializing_if)]
    failures: Option<Vec<Placed>>,
    /// Every trade of each `net` that committed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    trades: Vec<Placed>,
    /// How many transactions there are, with each trade of a `net` as one.
    #[serde(skip)]
    items: usize,
    #[serde(skip)]
    is_netted: bool,
    /// How many runs its batches make, if nets that were joined count as one.
    #[serde(skip)]
    nettings: usize,
    /// The journal's other cycles that were interrupted, and have not been run again.
    unfinished: Vec<String>,
}

/// What this run had to do, as far as the journal and the receipts show.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Run {
    New,
    Resumed,
    Repeated,
}

#[derive(Serialize, JsonSchema)]
#[serde(tag = "answer", rename_all = "snake_case")]
#[allow(clippy::large_enum_variant, reason = "nearly every batch commits")]
pub enum Fate {
    Committed(Summary),
    Superseded {
        first_nonce: Nonce,
        last_nonce: Nonce,
        #[serde(skip_serializing_if = "Anchored::holds")]
        anchored: Anchored,
    },
    Expired {
        first_nonce: Nonce,
        last_nonce: Nonce,
        #[serde(skip_serializing_if = "Anchored::holds")]
        anchored: Anchored,
    },
}

/// Fails unless every batch committed. A committed transaction may still have a failed outcome.
pub fn run(options: &Options) -> ExitCode {
    options.format.finish_unless(submit(options), Report::loss)
}

fn submit(options: &Options) -> Result<Report, Failure> {
    let mut signer = options.desk.load()?;
    signer.valid_for = options.valid_for.map(Duration::from_secs);
    let (lines, cycle) = signer.prepare(|| {
        let file = CycleFile::read(&options.cycle, options.directory.as_deref(), &signer)?;
        let read = (file.item_lines(), file.into_cycle(options.net)?);
        if let Some(folder) = &options.receipts {
            create_folder(folder, 0o777).map_err(|why| unwritable(folder, why))?;
        }
        Ok(read)
    })?;
    let Options { unordered, in_parts, not_after, .. } = *options;
    let cycle = Cycle { ordered: !unordered, in_parts, not_after, ..cycle };
    let telling = Telling {
        receipts: options.receipts.as_deref(),
        format: options.format,
        is_netted: options.net,
    };
    let bar = progress::counting(lines.len() as u64, "answered");
    signer.online(async |open| {
        let mut settling = pin!(settle(&telling, &open, cycle, lines));
        loop {
            match timeout(progress::TICK, &mut settling).await {
                Ok(report) => return report,
                Err(_) => bar.set_position(open.venue.answered_count()),
            }
        }
    })
}

/// A bare date is refused. It would be that day's start, and so would end the id.
pub fn parse_cut_off(text: &str) -> Result<Timestamp, &'static str> {
    let has_clock_time =
        matches!(text.as_bytes().get("2027-01-04".len()), Some(b'T' | b't' | b' '));
    match text.parse() {
        Ok(Moment::Time(time)) if has_clock_time => Ok(time.0),
        _ => Err("a cut-off is a time with its zone, such as 2027-01-04T18:45:00Z"),
    }
}

/// How a cycle's answers are kept and told.
pub struct Telling<'a> {
    pub receipts: Option<&'a Path>,
    pub format: Format,
    pub is_netted: bool,
}

pub async fn settle(
    telling: &Telling<'_>,
    open: &Open,
    cycle: Cycle,
    lines: Vec<usize>,
) -> Result<Report, Failure> {
    let (venue, id) = (&open.venue, open.id);
    let started = Instant::now();
    let stage = open.stage().await?;
    let settled = open.signed(open.in_time(venue.settle(id, cycle)).await).await?;
    // A receipt that no validator gave as an answer is the journal's, or another signing's.
    let paid_before = |one: &Settled| one.validator.is_none() && one.receipt().is_some();
    let run = match stage {
        Stage::Finished if settled.iter().all(|one| one.validator.is_none()) => Run::Repeated,
        _ if settled.iter().all(paid_before) => Run::Repeated,
        Stage::New if !settled.iter().any(paid_before) => Run::New,
        _ => Run::Resumed,
    };
    let wait_ms = started.elapsed().as_millis();
    let mut batches = Fate::keep_all(venue.client(), &settled, telling.receipts)?;
    let (mut lines, mut failures, mut trades) = (lines.into_iter(), Vec::new(), Vec::new());
    for (fate, one) in batches.iter_mut().zip(&settled) {
        let lines = lines.by_ref().take(one.batch.item_count()).collect();
        if let Fate::Committed(summary) = fate {
            summary.lines = lines;
            failures.extend(summary.failures());
            trades.extend(telling.format.json.then(|| summary.trades()).into_iter().flatten());
        }
    }
    if !telling.format.json {
        let summaries = batches.iter_mut().filter_map(|fate| match fate {
            Fate::Committed(summary) => Some(summary.learn_assets(venue.client())),
            _ => None,
        });
        join_all(summaries).await;
    }
    let is_whole = batches.iter().all(|fate| matches!(fate, Fate::Committed(_)));
    let failures = (is_whole || !failures.is_empty()).then_some(failures);
    Ok(Report {
        venue: venue.id(),
        id: id.to_string(),
        run,
        transactions: settled.iter().map(|one| one.batch.count()).sum(),
        wait_ms,
        batches,
        failures,
        trades,
        items: settled.iter().map(|one| one.batch.item_count()).sum(),
        is_netted: telling.is_netted,
        nettings: settled.chunk_by(were_joined).count(),
        unfinished: open.unfinished().await?.iter().map(u64::to_string).collect(),
    })
}

fn were_joined(one: &Settled, next: &Settled) -> bool {
    let place = |it: &Settled| {
        it.receipt().map(|it| (it.certified.header.height, it.result.first_position))
    };
    let Some(((height, position), receipt)) = place(one).zip(one.receipt()) else { return false };
    place(next) == Some((height, position + 1))
        && next.batch.joins(&one.batch, receipt.certified.header.rules())
}

impl Report {
    /// The error of the first batch that did not commit.
    pub fn loss(&self) -> Option<Failure> {
        self.batches.iter().find_map(Fate::loss)
    }
}

impl Fate {
    /// Its error, unless it committed.
    pub fn loss(&self) -> Option<Failure> {
        match self {
            Self::Committed(_) => None,
            Self::Superseded { .. } => Some(Failure::new("superseded", self)),
            Self::Expired { .. } => Some(Failure::new("expired", self)),
        }
    }

    /// [Keeps](Self::keep) the batches of one cycle, which together may show its trades' lines.
    pub fn keep_all(
        client: &Client,
        settled: &[Settled],
        receipts: Option<&Path>,
    ) -> Result<Vec<Self>, Failure> {
        let results = settled.iter().filter_map(|one| Some(&one.receipt()?.result));
        let mut counts = CycleLine::trades_before(results).into_iter();
        let keep = |one| {
            let mut fate = Self::keep(client, one, receipts)?;
            if let Self::Committed(summary) = &mut fate {
                summary.trades_before = counts.next().flatten();
            }
            Ok(fate)
        };
        settled.iter().map(keep).collect()
    }

    /// Saves a batch's receipt, if there is a folder for that, and sums it up.
    pub fn keep(
        client: &Client,
        settled: &Settled,
        receipts: Option<&Path>,
    ) -> Result<Self, Failure> {
        let (first_nonce, last_nonce) = settled.batch.nonces().into_inner();
        Ok(match &settled.answer {
            Answer::Committed(receipt) => {
                if let Some(folder) = receipts {
                    save(folder, client, receipt, &settled.batch).map_err(
                        |Failure { code, message, .. }| {
                            let advice = "run the same command again for its receipts";
                            Failure::new(
                                code,
                                format!("the cycle is settled, but {message}; {advice}"),
                            )
                        },
                    )?;
                }
                Self::Committed(Summary::given_by(client, receipt, Some(&settled.batch)))
            }
            Answer::Superseded(proof) => {
                let anchored = Anchored(client.is_anchored(&proof.certified.header));
                Self::Superseded { first_nonce, last_nonce, anchored }
            }
            Answer::Expired(proof) => {
                let anchored = Anchored(client.is_anchored(&proof.certified.header));
                Self::Expired { first_nonce, last_nonce, anchored }
            }
        })
    }
}

/// A run that is killed, or loses power, cannot spoil what an earlier one saved.
fn save(folder: &Path, client: &Client, receipt: &Receipt, batch: &Batch) -> Result<(), Failure> {
    fs::create_dir_all(folder).map_err(|why| unwritable(folder, why))?;
    let (venue, nonce) = (receipt.result.venue, receipt.result.first_nonce);
    let mut path = folder.join(format!("{venue}-{nonce}.json"));
    let found = fs::read(&path).unwrap_or_default();
    let other = serde_json::from_slice::<Value>(&found).unwrap_or_default();
    let named = serde_json::from_value(other["batch"]["chain"].clone());
    if named.is_ok_and(|history| !client.chain().has_had(history)) {
        let why = "it is a receipt of another chain, so name another folder";
        return Err(unwritable(&path, std::io::Error::other(why)));
    }
    let saved = client.to_saved(receipt);
    if let Ok((other, _)) = serde_json::from_slice(&found).map(ReceiptFile::into_parts) {
        // Once the height is pruned, that file may have the only path to its epoch's base.
        let is_same = other.receipt.certified.header == receipt.certified.header;
        if is_same && other.anchor.is_some() && saved.anchor.is_none() {
            return Ok(());
        }
        // A nonce that has been freed can have two receipts, and both hold.
        let [theirs, ours] = [&other.receipt, receipt].map(|it| it.certified.header.epoch());
        let chain = client.chain().latest();
        if theirs != ours && !chain.charter().honours(venue, nonce.cycle(), theirs.min(ours)) {
            path.set_extension(format!("epoch-{ours}.json"));
        }
    }
    let json = serde_json::to_vec(&ReceiptFile::new(saved, Some(batch)));
    write_whole(&path, &json.expect("it holds only text, numbers and lists"), publish)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = &self.id;
        match self.run {
            Run::New => {}
            Run::Resumed if self.batches.iter().any(|it| matches!(it, Fate::Expired { .. })) => {
                writeln!(f, "cycle {id} had been interrupted, and is still not finished")?;
            }
            Run::Resumed | Run::Repeated if self.loss().is_some() => {
                writeln!(f, "the id {id} has ended, and the cycle is NOT paid in full")?;
            }
            Run::Resumed => writeln!(f, "cycle {id} had been interrupted, and is now finished")?,
            Run::Repeated => writeln!(f, "cycle {id} was finished before; nothing more was paid")?,
        }
        for other in &self.unfinished {
            writeln!(
                f,
                "cycle {other} is UNFINISHED, and may be partly paid; submit it again, settle it if it \
                 is co-signed, or withdraw it"
            )?;
        }
        self.batches.iter().try_for_each(|fate| writeln!(f, "{fate}"))?;
        let committed = self.batches.iter().map(|fate| match fate {
            Fate::Committed(summary) => summary.result.outcomes.items().len(),
            _ => 0,
        });
        let failures = self.failures.as_deref().unwrap_or_default();
        let (all, committed, failed) = (self.items, committed.sum::<usize>(), failures.len());
        let parts = self.nettings;
        if self.is_netted && parts > 1 {
            writeln!(
                f,
                "The trades did not all commit together. Each of {parts} parts was netted by itself."
            )?;
        }
        let kind = if self.is_netted { "trade" } else { "transaction" };
        let plural = if all == 1 { "" } else { "s" };
        write!(
            f,
            "{all} {kind}{plural} answered in {} ms: {} ok",
            self.wait_ms,
            committed - failed
        )?;
        if let Some(first) = failures.first() {
            write!(f, ", {failed} FAILED, first {}", first.place)?;
        }
        if committed < all {
            write!(f, ", {} NOT committed", all - committed)?;
        }
        Ok(())
    }
}

fn batch_from(nonce: Nonce) -> String {
    format!("id {}, the batch from transaction {}", nonce.cycle(), nonce.index() + 1)
}

impl fmt::Display for Fate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Committed(summary) => write!(f, "{summary}"),
            Self::Superseded { first_nonce, anchored, .. } => write!(
                f,
                "{}: NOT committed, since another batch took its place, as a withdrawal does. Look \
                 that up before paying again{anchored}",
                batch_from(*first_nonce)
            ),
            Self::Expired { first_nonce, anchored, .. } => write!(
                f,
                "{}: NOT committed, since the deadline has passed. Run the same command to try \
                 again, or withdraw the id to end it{anchored}",
                batch_from(*first_nonce)
            ),
        }
    }
}
