//! Holding each height of a log against the serial reference.
//!
//! This shares the ledger's rules with a validator, and nothing of its executor or its store.

use std::fmt;

use tidewater_ledger::{Block, State, reference};
use tidewater_types::{
    Batch, BatchResult, Chain, Header, Height, HeightRecord, Netted, Outcome, Question, Unpacked,
};

/// The first thing in a log that is not as it should be.
#[derive(Debug)]
pub struct Difference {
    pub height: Height,
    pub what: String,
}

impl fmt::Display for Difference {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the first difference is at height {}: {}", self.height, self.what)
    }
}

pub struct Auditor<'a> {
    chain: &'a Chain,
    state: State,
    last: Option<Header>,
    first: Height,
}

impl<'a> Auditor<'a> {
    pub fn new(chain: &'a Chain, opening: State) -> Self {
        Self { chain, state: opening, last: None, first: Height(1) }
    }

    /// Goes on from a certified header and the state that it names.
    pub fn after(chain: &'a Chain, header: Header, state: State) -> Self {
        Self { chain, state, last: Some(header), first: header.height + 1 }
    }

    /// The first height that it checks.
    pub fn first_height(&self) -> Height {
        self.first
    }

    /// The state after the last height that passed.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The last header that passed.
    pub fn last(&self) -> Option<&Header> {
        self.last.as_ref()
    }

    pub fn next_height(&self) -> Height {
        self.last.map(|last| last.height).unwrap_or_default() + 1
    }

    /// Checks the next height, which has passed [`HeightRecord::verify`]. After a difference, the
    /// auditor is of no more use.
    pub fn check(&mut self, record: &HeightRecord) -> Result<(), Difference> {
        let checked = self.check_link(record.header()).and_then(|()| self.replay(record));
        checked.map_err(|what| Difference { height: self.next_height(), what })?;
        self.last = Some(*record.header());
        Ok(())
    }

    /// Uses up the ids that a successor could not otherwise keep from being paid. No height may follow.
    pub fn end_ids(&mut self) {
        self.state.end_ids_for_export();
    }

    /// Retires what the hand-overs from the last height do, so that a successor gives none of those
    /// numbers out. No height may follow.
    pub fn retire_numbers(&mut self) {
        for hand_over in self.chain.hand_overs().iter().filter(|it| Some(it.plan.base) == self.last)
        {
            self.state.retire_numbers(&hand_over.plan);
        }
    }

    /// Keeps a successor whose clocks are behind from reviving a pledge. No height may follow.
    pub fn clear_lapsed_pledges(&mut self) {
        self.state.clear_lapsed_pledges();
    }

    fn check_link(&mut self, header: &Header) -> Result<(), String> {
        let previous = self.last.map_or(self.chain.id(), |last| last.digest());
        let position = self.last.map(|last| last.next_position()).unwrap_or_default();
        same("the height", header.height, self.next_height())?;
        same("the previous header", header.previous, previous)?;
        same("the first position", header.first_position, position)?;
        if !self.chain.is_frontier_before(header, self.state.leave_header(self.last.as_ref())) {
            return Err("the root of the earlier headers is not that of the log".into());
        }
        match self.last.filter(|last| header.time() < last.time()) {
            Some(last) => {
                let [from, to] = [last, *header].map(|it| (it.time().setbacks, it.timestamp.0));
                Err(format!("the time falls from {from:?} to {to:?}, as setbacks and milliseconds"))
            }
            None => Ok(()),
        }
    }

    fn replay(&mut self, record: &HeightRecord) -> Result<(), String> {
        let chain = self.chain.place(record.header()).map_err(|why| why.to_string())?;
        if chain.version() > chain.newest_version() {
            return Err(format!(
                "protocol {} begins, and only a later program can audit it",
                chain.version()
            ));
        }
        self.state.enter_epoch(&chain);
        if let Err((index, error)) = Batch::verify_all(&record.batches, &chain) {
            return Err(format!("batch {} is false: {error}", record.batches[index].digest()));
        }
        let Header { transactions, state, .. } = *record.header();
        let results = reference::execute(&mut self.state, Block::of(record)).results;
        self.state.take_notes(&record.notes(), record.header().timestamp);

        let mut pairs = record.results.iter().zip(&results);
        pairs.try_for_each(|(logged, ours)| compare(logged, ours, &record.batches))?;
        same("the number of committed batches", record.results.len(), results.len())?;
        let committed = results.iter().map(|result| result.outcomes.len() as u64).sum();
        same("the number of transactions", transactions, committed)?;
        let questions = Question::all_in(&record.resume);
        if self.state.secrets(&record.batches, &results, &questions) != record.secrets() {
            return Err("the venues' views or answers are not those of the replay".into());
        }
        same("the state root", state, self.state.root())
    }
}

pub(super) fn compare(
    logged: &BatchResult,
    ours: &BatchResult,
    batches: &[Batch],
) -> Result<(), String> {
    if logged == ours {
        return Ok(());
    }
    let BatchResult { batch, venue, first_nonce, first_position, .. } = *ours;
    same(&format!("the batch at position {first_position}"), logged.batch, batch)?;
    for (index, (logged, ours)) in (0..).zip(logged.outcomes.iter().zip(ours.outcomes.iter())) {
        let (position, nonce) = (first_position + index, first_nonce + index);
        let what = format!("the outcome at position {position} (venue {venue}, nonce {nonce})");
        if let (Outcome::Netted(logged), Outcome::Netted(ours)) = (&logged, &ours) {
            let net = batches.iter().find(|one| one.digest() == batch).expect("it was replayed");
            compare_trades(&what, &net.unpack(), logged, ours)?;
        }
        same(&what, format!("{logged:?}"), format!("{ours:?}"))?;
    }
    Err(format!("the result of batch {batch} misstates its venue, nonces or positions"))
}

/// Names the first trade of a `net` that differs, since the whole outcome may run to megabytes.
fn compare_trades(
    what: &str,
    batch: &Unpacked,
    logged: &Netted,
    ours: &Netted,
) -> Result<(), String> {
    let trades = batch.net().expect("only a net is netted").trades().enumerate();
    for ((index, trade), (logged, ours)) in trades.zip(logged.trades.iter().zip(ours.trades.iter()))
    {
        let name = trade.reference.map_or(String::new(), |text| format!(", ref {text:?},"));
        same(
            &format!("in {what}, trade {index}{name}"),
            format!("{logged:?}"),
            format!("{ours:?}"),
        )?;
    }
    Ok(())
}

fn same<T: PartialEq + fmt::Display>(what: &str, logged: T, ours: T) -> Result<(), String> {
    if logged == ours {
        Ok(())
    } else {
        Err(format!("{what} is {logged} in the log, and {ours} by the replay"))
    }
}
