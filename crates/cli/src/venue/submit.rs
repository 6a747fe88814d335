//! `tidewater submit`: settles one cycle, and shows what became of each batch.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{fmt, fs};

use serde::Serialize;
use tidewater_client::{Client, Cycle, Settled, Venue};
use tidewater_node::KeyFile;
use tidewater_types::api::Answer;
use tidewater_types::{Nonce, SecretKey, Transaction, VenueId};

use super::receipt::{self, Summary};
use super::{Genesis, unreadable, unwritable, with_client};
use crate::output::{Failure, Format};

#[derive(clap::Args)]
pub struct Options {
    /// The cycle: one transaction a line, such as {"settle": [[12, -500], [0, 500]]}.
    cycle: PathBuf,
    #[command(flatten)]
    genesis: Genesis,
    /// The venue's key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Syncs the cycle to this file before sending it. If the command is interrupted, running it
    /// again finishes that cycle, and sends nothing new.
    #[arg(long, value_name = "FILE")]
    journal: Option<PathBuf>,
    /// Saves each batch with its receipt in this folder, as VENUE-NONCE.json.
    #[arg(long, value_name = "DIR")]
    receipts: Option<PathBuf>,
    /// Makes the batches commit in the file's order.
    #[arg(long)]
    ordered: bool,
    /// Stops waiting after this many seconds.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    venue: VenueId,
    /// Whether this was an interrupted cycle from the journal, and not the file's.
    resumed: bool,
    transactions: usize,
    wait_ms: u128,
    batches: Vec<Fate>,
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
    with_client(chain, async |client| settle(options, client, id, key, cycle).await)
}

fn read_cycle(path: &Path) -> Result<Vec<Transaction>, Failure> {
    let text = fs::read_to_string(path).map_err(|why| unreadable(path, why))?;
    let parse = |(number, line): (usize, &str)| {
        let malformed = |why: &dyn fmt::Display| {
            let message = format!("line {number} of {}: {why}; nothing was sent", path.display());
            Failure::new("malformed_transaction", message)
        };
        let transaction: Transaction = serde_json::from_str(line).map_err(|why| malformed(&why))?;
        transaction.as_ref().check().map_err(|why| malformed(&why))?;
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
    let venue = match &options.journal {
        Some(path) => Venue::with_journal(client, id, key, path)?,
        None => Venue::new(client, id, key, Nonce(0))?,
    };
    let mut settlements = venue.resume();
    let resumed = !settlements.is_empty();
    if !resumed {
        venue.skip_used_nonces().await?;
        settlements.push(venue.settle(cycle)?);
    }

    let (started, mut settled) = (Instant::now(), Vec::new());
    for settlement in settlements {
        let first_nonce = settlement.first_nonce();
        let left = Duration::from_secs(options.timeout).saturating_sub(started.elapsed());
        settled.extend(tokio::time::timeout(left, settlement).await.map_err(|_| {
            let advice = match options.journal {
                Some(_) => "run the same command again to finish it".into(),
                None => format!("look up its nonces, from {first_nonce}, before sending it again"),
            };
            Failure::new(
                "unanswered",
                format!("the cycle has no answer yet and may commit; {advice}"),
            )
        })??);
    }
    Ok(Report {
        venue: id,
        resumed,
        transactions: settled.iter().map(|one| one.batch.count()).sum(),
        wait_ms: started.elapsed().as_millis(),
        batches: settled.iter().map(|one| keep(one, options)).collect::<Result<_, _>>()?,
    })
}

/// Saves a batch's receipt, if that was asked for, and sums it up.
fn keep(settled: &Settled, options: &Options) -> Result<Fate, Failure> {
    let (first_nonce, last_nonce) = settled.batch.nonces().into_inner();
    Ok(match &settled.answer {
        Answer::Committed(receipt) => {
            if let Some(folder) = &options.receipts {
                let path = folder.join(format!("{}-{first_nonce}.json", receipt.result.venue));
                receipt::save(&path, receipt, Some(&settled.batch)).map_err(|failure| {
                    Failure::new(
                        failure.code,
                        format!("the cycle is settled, but {}", failure.message),
                    )
                })?;
            }
            Fate::Committed(receipt.into())
        }
        Answer::Superseded(_) => Fate::Superseded { first_nonce, last_nonce },
        Answer::Expired(_) => Fate::Expired { first_nonce, last_nonce },
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.resumed {
            writeln!(
                f,
                "The journal held an interrupted cycle. It was finished; the file was not sent."
            )?;
        }
        for fate in &self.batches {
            match fate {
                Fate::Committed(summary) => writeln!(f, "{summary}")?,
                Fate::Superseded { first_nonce, last_nonce } => writeln!(
                    f,
                    "nonces {first_nonce} to {last_nonce}: NOT committed, since another batch took \
                     one of them; is something else using this key?"
                )?,
                Fate::Expired { first_nonce, last_nonce } => writeln!(
                    f,
                    "nonces {first_nonce} to {last_nonce}: NOT committed, since the batch before was not"
                )?,
            }
        }
        write!(f, "{} transactions answered in {} ms", self.transactions, self.wait_ms)
    }
}
