//! `tidewater submit`: settles one cycle at most once for its id, and shows what became of it.
//!
//! Receipts and the report are only copies of what the journal has, so whatever fails after the
//! cycle is sent, running the same command again mends it.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use serde::Serialize;
use tidewater_client::{Client, Cycle, Error, JournalError, Settled, Stage, Venue};
use tidewater_node::KeyFile;
use tidewater_types::api::{Answer, Identity};
use tidewater_types::{Batch, Instruction, Nonce, Receipt, SecretKey, VenueId};

use super::receipt::{self, Summary};
use super::{Genesis, unreadable, unwritable, with_client};
use crate::output::{Failure, Format};

/// How often a journal that another program has open is tried again.
const BUSY_PAUSE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Options {
    /// The cycle: one transaction a line, such as {"settle": [[12, -500], [0, 500]], "ref": "T-1"}.
    cycle: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    /// The venue's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The file that remembers every id, and is made if it is missing. Keep one for each key.
    #[arg(long, value_name = "FILE")]
    journal: PathBuf,
    /// Your name for this cycle. However often the command is run or interrupted, the cycle is
    /// settled at most once for it, and every run that ends gives the same receipts.
    #[arg(long)]
    id: String,
    /// Saves each batch with its receipt in this folder, as VENUE-NONCE.json.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    /// Makes the batches commit in the file's order.
    #[arg(long)]
    ordered: bool,
    /// Carries on although the key has been used without this journal. An id that was settled
    /// then is unknown here, and would be paid again.
    #[arg(long)]
    skip_used_nonces: bool,
    /// Refuses a new journal for a key that has settled before, so that a lost or mistyped one
    /// cannot pay an old id again. Without this, that is only a warning.
    #[arg(long, conflicts_with = "skip_used_nonces")]
    strict_journal: bool,
    /// Stops waiting after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    venue: VenueId,
    id: String,
    run: Run,
    transactions: usize,
    wait_ms: u128,
    batches: Vec<Fate>,
    /// The journal's other cycles that were interrupted, and have not been run again.
    unfinished: Vec<String>,
}

/// What this run had to do.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Run {
    New,
    Resumed,
    Repeated,
}

#[derive(Serialize)]
#[serde(tag = "answer", rename_all = "snake_case")]
enum Fate {
    Committed(Summary),
    Superseded { first_nonce: Nonce, last_nonce: Nonce },
    Expired { first_nonce: Nonce, last_nonce: Nonce },
}

/// Fails unless every batch committed. A committed transaction may still have a failed outcome.
pub fn run(options: &Options) -> ExitCode {
    let report = submit(options);
    let is_lost = |fate: &Fate| !matches!(fate, Fate::Committed(_));
    let any_lost = report.as_ref().is_ok_and(|report| report.batches.iter().any(is_lost));
    let code = options.format.finish(report);
    if any_lost { ExitCode::FAILURE } else { code }
}

fn submit(options: &Options) -> Result<Report, Failure> {
    let chain = options.genesis.load()?;
    let key = KeyFile::load_for(&options.key, &chain)?;
    let Some(id) = chain.genesis().venues.iter().position(|venue| *venue == key.public()) else {
        let message = format!("{} is not the key of a venue in the genesis", options.key.display());
        return Err(Failure::new("unknown_venue", message));
    };
    let id = VenueId(id as u16);
    let cycle = Cycle { ordered: options.ordered, ..Cycle::new(read_cycle(&options.cycle)?) };
    if let Some(folder) = &options.receipts {
        fs::create_dir_all(folder).map_err(|why| unwritable(folder, why))?;
    }
    let identity = Identity::venue(&chain, key.clone());
    with_client(chain, identity, async |client| settle(options, client, id, key, cycle).await)
}

fn read_cycle(path: &Path) -> Result<Vec<Instruction>, Failure> {
    let text = fs::read_to_string(path).map_err(|why| unreadable(path, why))?;
    let parse = |(number, line): (usize, &str)| {
        let malformed = |why: &dyn fmt::Display| {
            let message = format!("line {number} of {}: {why}; nothing was sent", path.display());
            Failure::new("malformed_transaction", message)
        };
        let transaction: Instruction = serde_json::from_str(line).map_err(|why| malformed(&why))?;
        transaction.check().map_err(|why| malformed(&why))?;
        Ok(transaction)
    };
    (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()).map(parse).collect()
}

async fn settle(
    options: &Options,
    client: Client,
    id: VenueId,
    key: SecretKey,
    cycle: Cycle,
) -> Result<Report, Failure> {
    let deadline = tokio::time::sleep(Duration::from_secs(options.timeout));
    let mut deadline = std::pin::pin!(deadline);
    let venue = loop {
        match Venue::open(client.clone(), id, key.clone(), &options.journal) {
            Err(Error::Journal { source: JournalError::Busy, .. }) if !deadline.is_elapsed() => {
                tokio::select! { () = tokio::time::sleep(BUSY_PAUSE) => {}, () = &mut deadline => {} }
            }
            opened => break opened?,
        }
    };
    let run = match venue.stage(&options.id).await {
        Stage::New => Run::New,
        Stage::Unfinished => Run::Resumed,
        Stage::Finished => Run::Repeated,
    };
    let started = Instant::now();
    let settlement = async {
        if matches!(run, Run::New) {
            skip_used_nonces(options, &venue).await?;
        }
        venue.settle(&options.id, cycle).await
    };
    let settled = tokio::select! {
        settled = settlement => settled.map_err(with_advice)?,
        () = deadline, if !matches!(run, Run::Repeated) => {
            let message = "the cycle has no answer yet and may commit; run the same command again";
            return Err(Failure::new("unanswered", message));
        }
    };
    Ok(Report {
        venue: id,
        id: options.id.clone(),
        run,
        transactions: settled.iter().map(|one| one.batch.count()).sum(),
        wait_ms: started.elapsed().as_millis(),
        batches: settled.iter().map(|one| keep(one, options)).collect::<Result<_, _>>()?,
        unfinished: venue.unfinished().await,
    })
}

/// A journal's first cycle starts after whatever the key has done before. Nothing tells a first
/// journal from one that replaces a lost one, so only the caller can say which is meant.
async fn skip_used_nonces(options: &Options, venue: &Venue) -> Result<(), Error> {
    let may_be_first = !options.strict_journal && venue.is_new().await;
    if options.skip_used_nonces {
        venue.skip_used_nonces().await?;
    } else if may_be_first && venue.skip_used_nonces().await? > Nonce(0) {
        let journal = options.journal.display();
        let warning = "this key has settled before, and the ids that it used then are not known";
        _ = writeln!(io::stderr(), "warning: the journal {journal} is new, but {warning}");
    }
    Ok(())
}

fn with_advice(error: Error) -> Failure {
    match error {
        Error::JournalBehind { .. } => {
            Failure::new(error.code(), format!("{error}, with --skip-used-nonces"))
        }
        _ => error.into(),
    }
}

/// Saves a batch's receipt, if that was asked for, and sums it up.
fn keep(settled: &Settled, options: &Options) -> Result<Fate, Failure> {
    let (first_nonce, last_nonce) = settled.batch.nonces().into_inner();
    Ok(match &settled.answer {
        Answer::Committed(receipt) => {
            if let Some(folder) = &options.receipts {
                save(folder, receipt, &settled.batch).map_err(|Failure { code, message }| {
                    let advice = "run the same command again for its receipts";
                    Failure::new(code, format!("the cycle is settled, but {message}; {advice}"))
                })?;
            }
            Fate::Committed(receipt.into())
        }
        Answer::Superseded(_) => Fate::Superseded { first_nonce, last_nonce },
        Answer::Expired(_) => Fate::Expired { first_nonce, last_nonce },
    })
}

/// The file appears whole, so a run that is killed cannot spoil what an earlier one saved.
fn save(folder: &Path, receipt: &Receipt, batch: &Batch) -> Result<(), Failure> {
    let name = format!("{}-{}.json", receipt.result.venue, receipt.result.first_nonce);
    let (draft, path) = (folder.join(format!(".{name}.new")), folder.join(name));
    receipt::save(&draft, receipt, Some(batch))?;
    fs::rename(draft, &path).map_err(|why| unwritable(&path, why))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = &self.id;
        match self.run {
            Run::New => {}
            Run::Resumed => writeln!(f, "cycle {id:?} had been interrupted, and is now finished")?,
            Run::Repeated => writeln!(f, "cycle {id:?} was finished before; nothing was sent")?,
        }
        for other in &self.unfinished {
            writeln!(f, "cycle {other:?} is UNFINISHED, and may be partly paid; submit it again")?;
        }
        for fate in &self.batches {
            match fate {
                Fate::Committed(summary) => writeln!(f, "{summary}")?,
                Fate::Superseded { first_nonce, last_nonce } => writeln!(
                    f,
                    "nonces {first_nonce} to {last_nonce}: NOT committed, since another batch took \
                     one of them. Look that up before paying again: is a copy of this journal in use?"
                )?,
                Fate::Expired { first_nonce, last_nonce } => writeln!(
                    f,
                    "nonces {first_nonce} to {last_nonce}: NOT committed, since another batch was not"
                )?,
            }
        }
        write!(f, "{} transactions answered in {} ms", self.transactions, self.wait_ms)
    }
}
