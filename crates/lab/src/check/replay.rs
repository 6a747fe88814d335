//! Runs the committed log through the serial reference, comparing every result and every root.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use tidewater_ledger::{Block, State, reference};
use tidewater_types::{
    Account, AccountId, Batch, BatchResult, Chain, Digest, Header, Height, HeightRecord, Nonce,
    Position, VenueId,
};

use tidewater_workload::netting::Netting;

use super::{HeldReceipt, Promise, Sums, Violations};

/// The log as far as it has been replayed, with what later checks need from it.
pub struct Replay {
    chain: Arc<Chain>,
    state: State,
    /// The digest of each header, from height 1.
    headers: Vec<Digest>,
    last: Option<Header>,
    ordered: u64,
    netting: Netting,
    committed: HashMap<Digest, HeldReceipt>,
    /// The last nonce and the position of each committed batch, by its venue and first nonce. This
    /// is kept apart from the ledger's own account of nonces, which is what it checks.
    nonces: BTreeMap<(VenueId, Nonce), (Nonce, Position)>,
    /// Each watched account, at every height that changed it.
    watched: HashMap<AccountId, Vec<(Height, Option<Account>)>>,
    /// The venues whose views of a private chain are followed, and what they should see.
    viewers: Vec<VenueId>,
    views: Sums,
    /// After one difference, every later root would differ too, and say nothing new.
    diverged: bool,
    violations: Violations,
}

impl Replay {
    /// Starts at genesis. Reads can be checked for the `watched` accounts only, and views for
    /// the `viewers`.
    pub fn new(chain: Arc<Chain>, watched: &[AccountId], viewers: Vec<VenueId>) -> Self {
        let state = State::genesis(chain.genesis());
        Self {
            watched: watched.iter().map(|&id| (id, vec![(Height(0), state.account(id))])).collect(),
            chain,
            state,
            headers: Vec::new(),
            last: None,
            ordered: 0,
            netting: Netting::default(),
            committed: HashMap::new(),
            nonces: BTreeMap::new(),
            viewers,
            views: Sums::default(),
            diverged: false,
            violations: Violations::default(),
        }
    }

    /// Checks and executes the next height.
    pub fn add(&mut self, record: &HeightRecord) {
        self.check_link(record);
        self.check_signatures(record);
        self.index(record);
        if !self.diverged {
            self.execute(record);
        }
        self.headers.push(record.header().digest());
        self.last = Some(*record.header());
    }

    fn check_link(&mut self, record: &HeightRecord) {
        let (header, height) = (record.header(), self.height() + 1);
        let previous = self.headers.last().copied().unwrap_or(self.chain.id());
        let follows = header.height == height
            && header.previous == previous
            && header.first_position == self.transactions()
            && self.last.is_none_or(|last| last.time() <= header.time());
        if !follows {
            let evidence =
                format!("{header:?} does not follow {:?}, which is {previous}", self.last);
            self.violations.add(Promise::OneLog, evidence);
        }
        if let Err(error) = record.verify_unanchored(&self.chain) {
            self.violations.add(Promise::OneLog, format!("height {height} of the log: {error}"));
        }
    }

    fn check_signatures(&mut self, record: &HeightRecord) {
        let epoch = self.chain.in_epoch(record.header().epoch()).unwrap_or(self.chain.latest());
        if let Err((_, error)) = Batch::verify_all(&record.batches, &epoch) {
            let evidence = format!("height {} orders a false batch: {error}", record.height());
            self.violations.add(Promise::SerialState, evidence);
        }
    }

    fn index(&mut self, record: &HeightRecord) {
        self.ordered += record.batches.iter().map(|batch| batch.count() as u64).sum::<u64>();
        let mut position = record.header().first_position;
        for result in &record.results {
            for (venue, nonces) in result.spent() {
                let (first, last) = nonces.into_inner();
                let nearest = self.nonces.range((venue, Nonce(0))..=(venue, last)).next_back();
                if let Some((_, (_, earlier))) = nearest.filter(|(_, (end, _))| *end >= first) {
                    let evidence = format!(
                        "nonces {first} to {last} of venue {venue} committed at position \
                         {position}, but the batch at position {earlier} had used one of them"
                    );
                    self.violations.add(Promise::NonceOnce, evidence);
                }
                self.nonces.insert((venue, first), (last, position));
            }
            self.committed.entry(result.batch).or_insert(HeldReceipt::of(record.header(), result));
            position = position + result.outcomes.len() as u64;
        }
        if position != record.header().next_position() {
            let evidence =
                format!("the results end at position {position} in {:?}", record.header());
            self.violations.add(Promise::OneLog, evidence);
        }
    }

    fn execute(&mut self, record: &HeightRecord) {
        let Header { height, state: certified, .. } = *record.header();
        let epoch = self.chain.in_epoch(record.header().epoch());
        self.state.enter_epoch(&epoch.expect("a verified height's epoch is known"));
        self.netting.add(&self.state, &record.batches, &record.results);
        let results = reference::execute(&mut self.state, Block::of(record)).results;
        self.state.take_notes(&record.notes(), record.header().timestamp);
        let root = self.state.root();
        let difference = first_difference(&record.results, &results).or_else(|| {
            (root != certified).then(|| format!("the root is {certified}; serially it is {root}"))
        });
        if let Some(difference) = difference {
            self.diverged = true;
            self.violations.add(Promise::SerialState, format!("at height {height}, {difference}"));
        }
        if self.state.is_private() && !self.diverged {
            self.views.add_filtered(&self.viewers, record, &self.state);
        }
        for (&id, changes) in &mut self.watched {
            let account = self.state.account(id);
            if changes.last().is_none_or(|(_, last)| *last != account) {
                changes.push((height, account));
            }
        }
    }

    /// What the viewers of a private chain should have seen.
    pub fn views(&self) -> &Sums {
        &self.views
    }

    /// The last height replayed.
    pub fn height(&self) -> Height {
        Height(self.headers.len() as u64)
    }

    /// How many transactions have committed.
    pub fn transactions(&self) -> Position {
        self.last.map_or(Position(0), |last| last.next_position())
    }

    /// How many were ordered and took no position. Most are second copies, and all are waste.
    pub fn dropped(&self) -> u64 {
        self.ordered.saturating_sub(self.transactions().0)
    }

    /// How the trades of its nets fared.
    pub fn netting(&self) -> Netting {
        self.netting
    }

    /// The digest of a replayed header.
    pub fn header(&self, height: Height) -> Option<Digest> {
        self.headers.get(height.0.checked_sub(1)? as usize).copied()
    }

    /// What a receipt for a batch must say, if the batch has committed.
    pub fn receipt(&self, batch: Digest) -> Option<&HeldReceipt> {
        self.committed.get(&batch)
    }

    /// A watched account as it was at a replayed height. The inner `None` is an unopened account.
    pub fn account_at(&self, id: AccountId, height: Height) -> Option<&Option<Account>> {
        let changes =
            self.watched.get(&id).filter(|_| height <= self.height() && !self.diverged)?;
        Some(&changes[changes.partition_point(|(changed, _)| *changed <= height) - 1].1)
    }

    /// The state after the last height.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// What was wrong with the log itself.
    pub fn violations(&self) -> &Violations {
        &self.violations
    }
}

fn first_difference(logged: &[BatchResult], serial: &[BatchResult]) -> Option<String> {
    let index = (0..logged.len().max(serial.len())).find(|&i| logged.get(i) != serial.get(i))?;
    let name = |result: Option<&BatchResult>| result.map(|r| (r.batch, r.first_position));
    let (logged, serial) = (logged.get(index), serial.get(index));
    let outcomes =
        logged.zip(serial).filter(|_| name(logged) == name(serial)).and_then(|(a, b)| {
            let pairs = a.outcomes.iter().zip(b.outcomes.iter()).zip(a.first_position.0..);
            pairs.into_iter().find(|((logged, serial), _)| logged != serial)
        });
    Some(match outcomes {
        Some(((logged, serial), position)) => {
            format!("the outcome at position {position} is {logged:?}; serially it is {serial:?}")
        }
        None => {
            format!("result {index} is of {:?}; serially it is of {:?}", name(logged), name(serial))
        }
    })
}
