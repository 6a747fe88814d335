//! `trace.jsonl`: what the venues send.
//!
//! A trace can hold tens of millions of transactions, so they are kept in their wire encoding, a
//! third of the size of the JSON, and a line is expanded only when it is about to be used.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use bytes::Bytes;
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewater_node::{FileError, FileKind};
use tidewater_types::{
    Flaw, Instruction, Nonce, Reader, Signers, Transaction, ValidatorId, VenueId, Wire,
};

const TRACE: FileKind = FileKind::new("trace", "bad_trace");
/// How much of the file is in memory at once, unless one line is longer.
const WINDOW_BYTES: u64 = 128 << 20;

/// Every line of a trace, in order of time.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    /// The lines.
    pub lines: Vec<Line>,
}

/// What one venue hands to its client library at one instant.
#[derive(Clone, Debug)]
pub struct Line {
    /// When it is due, from the start of the run.
    pub at_ms: u64,
    /// Who sends it.
    pub venue: VenueId,
    /// Whether its batches are chained with `after`.
    pub ordered: bool,
    /// The most transactions under one signature.
    pub max_batch: Option<usize>,
    /// Forces the line's nonces. Such a line may rightly be dropped, and is not timed.
    pub first_nonce: Option<Nonce>,
    /// The id of the cycle whose parts its batches are, if they are any.
    pub id: Option<u64>,
    /// The validators to send each batch to, in place of the client's first choice.
    pub via: Vec<ValidatorId>,
    /// The venues that co-sign each of its batches.
    pub cosigners: Vec<VenueId>,
    /// How many transactions it has.
    pub count: usize,
    /// The same, with each trade of a `net` in place of the net.
    pub items: usize,
    /// How many of those are trades.
    pub trades: usize,
    /// The transactions end to end, or why no batch of the line could commit.
    encoded: Result<Bytes, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct LineJson<T> {
    at_ms: f64,
    venue: VenueId,
    txs: Vec<T>,
    ordered: Option<bool>,
    max_batch: Option<usize>,
    first_nonce: Option<Nonce>,
    id: Option<u64>,
    via: Option<Vec<ValidatorId>>,
    cosigners: Option<Vec<VenueId>>,
}

impl<T> LineJson<T> {
    fn into_line(self, encoded: Result<Bytes, String>) -> Line {
        let cosigners = self.cosigners.unwrap_or_default();
        let last = self.txs.len().saturating_sub(1) as u64;
        let encoded = if !Signers::are_well_formed(self.venue, &cosigners) {
            Err("its cosigners are not up to 15 other venues, in rising order".into())
        } else if self.first_nonce.is_some_and(|first| first.0.checked_add(last).is_none()) {
            Err("its nonces would pass 64 bits".into())
        } else if self.max_batch == Some(0) {
            Err("its max_batch is 0".into())
        } else {
            encoded
        };
        Line {
            at_ms: self.at_ms as u64,
            venue: self.venue,
            ordered: self.ordered.unwrap_or(true),
            max_batch: self.max_batch,
            first_nonce: self.first_nonce,
            id: self.id,
            via: self.via.unwrap_or_default(),
            cosigners,
            count: self.txs.len(),
            items: self.txs.len(),
            trades: 0,
            encoded,
        }
    }
}

impl Line {
    /// Reads one line. A malformed transaction spoils its line, not the trace.
    pub fn parse(json: &[u8]) -> Result<Self, serde_json::Error> {
        match serde_json::from_slice::<LineJson<Instruction>>(json) {
            Ok(line) => {
                let encoded = encode(&line.txs);
                let nets = line.txs.iter().filter_map(|one| match &one.transaction {
                    Transaction::Net(net) => Some(net.trade_count()),
                    _ => None,
                });
                let trades = nets.clone().sum();
                let items = line.txs.len() - nets.count() + trades;
                Ok(Self { items, trades, ..line.into_line(encoded) })
            }
            Err(malformed) => serde_json::from_slice::<LineJson<IgnoredAny>>(json)
                .map(|line| line.into_line(Err(malformed.to_string()))),
        }
    }

    /// Has the line refused, as a malformed one is, if a cosigner is not among so many venues.
    pub(super) fn refuse_unknown_cosigners(&mut self, venues: usize) {
        if let Some(stranger) = self.cosigners.iter().find(|id| id.index() >= venues) {
            self.encoded = Err(format!("its cosigner {stranger} is not in the ledger"));
        }
    }

    /// Whether its transactions and terms are well-formed, so that the line can be signed.
    pub fn is_well_formed(&self) -> bool {
        self.encoded.is_ok()
    }

    /// The size of its transactions in a batch.
    pub fn encoded_bytes(&self) -> usize {
        self.encoded.as_ref().map_or(0, Bytes::len)
    }

    /// The transactions, or why the line is malformed and cannot be signed.
    pub fn transactions(&self) -> Result<Vec<Instruction>, &str> {
        let mut reader = Reader::new(self.encoded.as_ref().map_err(String::as_str)?);
        Ok((0..self.count).map(|_| reader.take().expect("these bytes were encoded here")).collect())
    }
}

fn encode(transactions: &[Instruction]) -> Result<Bytes, String> {
    let mut bytes = Vec::with_capacity(24 * transactions.len());
    for (index, transaction) in transactions.iter().enumerate() {
        transaction.check().map_err(|why| format!("transaction {index}: {why}"))?;
        transaction.put(&mut bytes);
    }
    Ok(bytes.into_boxed_slice().into())
}

impl Trace {
    /// Reads a trace, on all cores, and has `check` judge each line. Blank lines are passed over.
    pub fn read(path: &Path, check: impl Fn(&Line) -> Result<(), Flaw>) -> Result<Self, FileError> {
        let unreadable = |error| TRACE.error(path, error);
        let mut file = File::open(path).map_err(unreadable)?;
        let (mut window, mut lines, mut numbers) = (Vec::new(), Vec::new(), 1..);
        loop {
            let read = file.by_ref().take(WINDOW_BYTES).read_to_end(&mut window);
            let at_end = read.map_err(unreadable)? == 0;
            let last_break = window.iter().rposition(|&byte| byte == b'\n');
            let Some(whole) = at_end.then_some(window.len()).or(last_break) else { continue };
            let parsed: Vec<_> = (window[..whole].par_split(|&byte| byte == b'\n'))
                .map(|json| (!json.trim_ascii().is_empty()).then(|| Line::parse(json)))
                .collect();
            for (line, number) in parsed.into_iter().zip(&mut numbers) {
                let Some(line) = line else { continue };
                let refuse = |problem: &str| TRACE.error(path, problem).at_line(number);
                // The parser was given one line, so it calls every line its first.
                let line = line.map_err(|why| refuse(&why.to_string().replace(" line 1", "")))?;
                check(&line).map_err(|flaw| refuse(&flaw.to_string()))?;
                lines.push(line);
            }
            if at_end {
                lines.sort_by_key(|line| line.at_ms);
                return Ok(Self { lines });
            }
            window.drain(..=whole);
        }
    }

    /// When the timed part ends.
    pub fn end_ms(&self) -> u64 {
        timed_until_ms(self.lines.last().map_or(0, |line| line.at_ms))
    }
}

/// The timed part runs to the end of the second in which the last line falls due.
pub fn timed_until_ms(last_due_ms: u64) -> u64 {
    (last_due_ms / 1000 + 1) * 1000
}

#[cfg(test)]
mod tests {
    use super::*;

    fn line(txs: &str) -> Line {
        Line::parse(format!(r#"{{"at_ms": 1200, "venue": 1, "txs": [{txs}]}}"#).as_bytes()).unwrap()
    }

    #[test]
    fn a_line_gives_back_its_transactions() {
        let json = r#"{"settle": [[12, -500], [0, "500"]]}, {"noop": {}, "ref": "T-1"}"#;
        let expected: Vec<Instruction> = serde_json::from_str(&format!("[{json}]")).unwrap();
        assert_eq!(line(json).transactions().unwrap(), expected);
        assert_eq!(line("").transactions().unwrap(), []);
    }

    #[test]
    fn a_line_is_ordered_unless_it_says_otherwise() {
        let loose = Line::parse(br#"{"at_ms": 0, "venue": 1, "ordered": false, "txs": []}"#);
        assert!(line("").ordered && !loose.unwrap().ordered);
    }

    #[test]
    fn a_malformed_transaction_spoils_only_its_line() {
        for json in [r#"{"settle": [[1, 5]]}"#, r#"{"mint": {}}"#, r#"{"noop": {"extra": 1}}"#] {
            assert_eq!(line(json).count, 1);
            assert!(line(json).transactions().is_err(), "{json}");
        }
        assert!(Line::parse(br#"{"venue": 1}"#).is_err());
    }

    #[test]
    fn cosigners_that_would_drop_a_batch_spoil_only_their_line() {
        let is_well_formed = |cosigners: &str| {
            let json =
                format!(r#"{{"at_ms": 0, "venue": 1, "cosigners": {cosigners}, "txs": []}}"#);
            let mut line = Line::parse(json.as_bytes()).unwrap();
            line.refuse_unknown_cosigners(8);
            line.is_well_formed()
        };
        assert_eq!(["[]", "[0, 7]"].map(is_well_formed), [true; 2]);
        assert_eq!(["[1]", "[7, 3]", "[3, 3]", "[8]"].map(is_well_formed), [false; 4]);
    }
}
