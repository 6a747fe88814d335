//! `--export`: the committed log and the final balances, as plain text for outside checkers.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use serde::Serialize;
use tidewater_ledger::State;
use tidewater_types::{AccountId, Height, HeightRecord, Instruction, Outcome, Position, VenueId};

const BUFFER_BYTES: usize = 1 << 20;

/// `log.jsonl` and `balances.csv`, being written.
pub struct Export {
    log: BufWriter<File>,
    balances: BufWriter<File>,
}

#[derive(Serialize)]
struct Entry<'a> {
    height: Height,
    position: Position,
    venue: VenueId,
    /// A number, as in a trace, and unlike the API's.
    nonce: u64,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    cosigners: &'a [VenueId],
    tx: Instruction,
    outcome: &'static str,
    /// The outcome of each trade of a `net`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    trades: Vec<&'static str>,
    /// Whether it is a `net` that joins the one on the line before.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    joins: bool,
}

impl Export {
    /// Creates both files in `out`.
    pub fn create(out: &Path) -> io::Result<Self> {
        let create =
            |name| File::create(out.join(name)).map(|f| BufWriter::with_capacity(BUFFER_BYTES, f));
        Ok(Self { log: create("log.jsonl")?, balances: create("balances.csv")? })
    }

    /// Writes a line for each transaction of a height, with the outcome that the validators gave.
    pub fn add(&mut self, record: &HeightRecord) -> io::Result<()> {
        let batches: HashMap<_, _> =
            record.batches.iter().map(|batch| (batch.digest(), batch)).collect();
        let mut earlier = None;
        for result in &record.results {
            let Some(batch) = batches.get(&result.batch) else { continue };
            let joins = earlier
                .replace(*batch)
                .is_some_and(|earlier| batch.joins(earlier, record.header().rules()));
            let (transactions, cosigners) = (batch.instructions(), &batch.signers().cosigners);
            for ((tx, outcome), index) in transactions.zip(result.outcomes.iter()).zip(0..) {
                let trades = match &outcome {
                    Outcome::Netted(netted) => netted.trades.iter().map(|one| one.code()).collect(),
                    _ => Vec::new(),
                };
                let entry = Entry {
                    height: record.height(),
                    position: result.first_position + index,
                    venue: result.venue,
                    nonce: (result.first_nonce + index).0,
                    cosigners,
                    tx,
                    outcome: outcome.code(),
                    trades,
                    joins,
                };
                serde_json::to_writer(&mut self.log, &entry)?;
                self.log.write_all(b"\n")?;
            }
        }
        Ok(())
    }

    /// Writes the balances and rooms of `state`, whose root the validators certified at the last height.
    pub fn finish(mut self, state: &State) -> io::Result<()> {
        writeln!(self.balances, "account,balance")?;
        for (number, account) in (0..).map_while(|n| Some((n, state.account(AccountId(n))?))) {
            writeln!(self.balances, "{number},{}", account.balance)?;
        }
        self.balances.flush()?;
        self.log.flush()
    }
}
