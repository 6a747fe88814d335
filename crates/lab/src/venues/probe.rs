//! Reads from one honest validator throughout a run, times its returns, and examines it at the end.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use serde::Deserialize;
use tidewater_client::Remote;
use tidewater_types::{AccountId, Header, Height, ValidatorId, api};
use tidewater_workload::CURRENT_WITHIN_MS;
use tokio::sync::watch;

use super::Outlook;
use crate::check::{Evidence, HeldReceipt, Lookup, Read};
use crate::record::{CatchUp, Tally};

const READ_EVERY_MS: u64 = 1000;
/// Just after a return is when a read is likeliest to go backwards.
const READ_WHILE_RETURNING_EVERY_MS: u64 = 100;
/// A machine that is cut off with its validators has seen no newer header than they have. So a
/// current one is also at most this much older than the return.
const OLDER_THAN_ITS_RETURN_MS: u64 = 2000;
const LOOKUPS_EACH: usize = 12;

/// What the probes are told once the venues have stopped waiting.
pub struct Ending {
    /// Every receipt that the venues hold.
    pub receipts: Vec<HeldReceipt>,
    /// The highest of their heights.
    pub height: Height,
    /// How long a validator that is behind may still take.
    pub deadline: Instant,
}

/// What one probe found.
#[derive(Default)]
pub struct Findings {
    pub evidence: Evidence,
    pub catch_ups: Vec<CatchUp>,
    /// The validator, if it should have reached the last receipt's height and did not.
    pub left_behind: Option<ValidatorId>,
}

/// The part of a validator's status that the lab uses.
#[derive(Clone, Debug, Default, Deserialize)]
struct Status {
    phase: String,
    #[serde(default)]
    epoch: u64,
    round: u64,
    proposed_round: u64,
    certified_height: u64,
    proposals: u64,
    proposal_overhead_bytes: u64,
    anchors_committed: u64,
    anchors_skipped: u64,
    anchors_indirect: u64,
    vertices_fetched: u64,
    heights_fetched: u64,
    checkpoints_fetched: u64,
    transactions_committed: u64,
    transactions_dropped: Vec<u64>,
}

async fn status(validator: &Remote) -> Option<Status> {
    serde_json::from_value(validator.status().await.ok()?).ok()
}

pub struct Probe {
    id: ValidatorId,
    outlook: Arc<Outlook>,
    accounts: Arc<[AccountId]>,
    /// When it is due back, for each return that has not been timed yet.
    returns: VecDeque<u64>,
    findings: Findings,
}

impl Probe {
    pub fn new(id: ValidatorId, outlook: Arc<Outlook>, accounts: Arc<[AccountId]>) -> Self {
        let returns = outlook.run.scenario.returns(id).into();
        Self { id, outlook, accounts, returns, findings: Findings::default() }
    }

    pub async fn run(mut self, mut ending: watch::Receiver<Option<Arc<Ending>>>) -> Findings {
        let mut next_ms = rand::random_range(0..READ_EVERY_MS);
        let ending = loop {
            let return_ms = self.returns.iter().copied().find(|&ms| ms > self.outlook.now_ms());
            tokio::select! {
                biased;
                Ok(ending) = ending.wait_for(Option::is_some) => break ending.clone(),
                () = self.outlook.clock.reach(next_ms.min(return_ms.unwrap_or(u64::MAX))) => {}
            }
            let asked_ms = self.outlook.now_ms();
            self.read().await;
            let returning = self.returns.front().is_some_and(|&ms| ms <= self.outlook.now_ms());
            next_ms =
                asked_ms + if returning { READ_WHILE_RETURNING_EVERY_MS } else { READ_EVERY_MS };
        };
        self.examine(&ending.expect("it was waited for")).await;
        while !self.returns.is_empty() {
            self.close_return(None);
        }
        self.findings
    }

    /// Reads one account, and gives the height if that was answered.
    async fn read(&mut self) -> Option<Height> {
        let (validator, outlook) = (self.id, self.outlook.clone());
        let id = *self.accounts.choose(&mut rand::rng()).filter(|_| outlook.knows(validator))?;
        let (asked_ms, tip_timestamp) = (outlook.now_ms(), outlook.tip_timestamp());
        let read = outlook.validator(validator).account(id).await;
        let read =
            read.inspect_err(|fault| outlook.note_fault(validator, "an account", fault)).ok()?;
        let header: Header = read.certified.header;
        outlook.saw(&header);
        self.findings.evidence.reads.push(Read {
            validator,
            at_ms: outlook.now_ms(),
            height: header.height,
            header: header.digest(),
            id,
            account: read.value,
        });
        let returned = self.returns.front().map(|&ms| outlook.clock.timestamp(ms));
        if header.timestamp + CURRENT_WITHIN_MS >= tip_timestamp
            && returned.is_some_and(|it| header.timestamp + OLDER_THAN_ITS_RETURN_MS >= it)
        {
            self.time_return(asked_ms).await;
        }
        Some(header.height)
    }

    /// Ends the latest return, given a current read asked for at `asked_ms`, if it proposes too.
    async fn time_return(&mut self, asked_ms: u64) {
        while self.returns.get(1).is_some_and(|&next_ms| next_ms <= asked_ms) {
            self.close_return(None);
        }
        if self.returns.front().is_some_and(|&ms| ms <= asked_ms)
            && let Some(status) = status(&self.outlook.validator(self.id)).await
            && status.phase == "running"
            && status.proposed_round >= status.round
        {
            self.close_return(Some(status));
        }
    }

    fn close_return(&mut self, current: Option<Status>) {
        let Some(returned_ms) = self.returns.pop_front() else { return };
        let seconds = (self.outlook.now_ms().saturating_sub(returned_ms)) as f64 / 1000.0;
        let seconds = current.is_some().then_some(seconds);
        let Status { heights_fetched, checkpoints_fetched, .. } = current.unwrap_or_default();
        let validator = self.id;
        let catch_up =
            CatchUp { validator, returned_ms, seconds, heights_fetched, checkpoints_fetched };
        self.findings.catch_ups.push(catch_up);
    }

    /// Takes a header that chains over every receipt, and asks for some of the receipts again.
    async fn examine(&mut self, ending: &Ending) {
        let scenario = &self.outlook.run.scenario;
        if !scenario.standing(u64::MAX).with_quorum().contains(self.id) {
            return;
        }
        while self.read().await < Some(ending.height) || !self.returns.is_empty() {
            if Instant::now() >= ending.deadline {
                self.findings.left_behind = Some(self.id);
                return;
            }
            tokio::time::sleep(Duration::from_millis(READ_WHILE_RETURNING_EVERY_MS)).await;
        }
        let remote = self.outlook.validator(self.id).at_least(ending.height);
        let sample: Vec<_> =
            ending.receipts.sample(&mut rand::rng(), LOOKUPS_EACH).copied().collect();
        for held in sample {
            let found = match remote.lookup(held.venue, held.first_nonce).await {
                Ok(api::Lookup::Committed(receipt)) => {
                    Some(HeldReceipt::of(&receipt.certified.header, &receipt.result))
                }
                Ok(api::Lookup::Unused(_)) => None,
                Err(fault) => {
                    self.outlook.note_fault(self.id, "a receipt", &fault);
                    continue;
                }
            };
            self.findings.evidence.lookups.push(Lookup { validator: self.id, held, found });
        }
    }
}

/// How far one validator's counters moved in the timed part, if it is running at the end of it.
pub async fn counters(id: ValidatorId, outlook: Arc<Outlook>) -> Option<BTreeMap<String, Tally>> {
    let (timed, scenario) = (outlook.run.timed(), &outlook.run.scenario);
    let stays = scenario.committee().contains(id) && scenario.seated(timed.end).contains(id);
    let validator = stays.then(|| outlook.validator(id))?;
    outlook.clock.reach(timed.start).await;
    let first = status(&validator).await;
    outlook.clock.reach(timed.end).await;
    if !scenario.standing(timed.end).is_running(id) {
        return None;
    }
    let last = status(&validator).await?;

    // A restart puts the counters back to zero, though not the round or the height.
    let restarts = scenario.faults.iter().filter(|fault| fault.action.restarts());
    let restarted_ms = (restarts.filter(|fault| fault.validators.contains(&id)))
        .map(|fault| fault.at_ms())
        .rfind(|ms| timed.contains(ms));
    let (base, base_ms) = match restarted_ms {
        Some(ms) => (Status::default(), ms),
        None => (first.clone()?, timed.start),
    };
    let moved = |name: &str, counter: &dyn Fn(&Status) -> u64, base: &Status, base_ms: u64| {
        let amount = counter(&last).saturating_sub(counter(base)) as f64;
        (name.to_owned(), Tally { amount, seconds: (timed.end - base_ms) as f64 / 1000.0 })
    };
    let since_start = |name, counter: fn(&Status) -> u64| moved(name, &counter, &base, base_ms);
    let dropped_of_honest = |status: &Status| {
        let honest = scenario.committee().members().filter(|&id| !scenario.liars().contains(id));
        honest.filter_map(|id| status.transactions_dropped.get(id.index())).sum()
    };
    let mut counters = BTreeMap::from([
        since_start("proposals", |status| status.proposals),
        since_start("proposal_overhead_bytes", |status| status.proposal_overhead_bytes),
        since_start("anchors_committed", |status| status.anchors_committed),
        since_start("anchors_skipped", |status| status.anchors_skipped),
        since_start("anchors_indirect", |status| status.anchors_indirect),
        since_start("vertices_fetched", |status| status.vertices_fetched),
        since_start("heights_fetched", |status| status.heights_fetched),
        since_start("transactions_committed", |status| status.transactions_committed),
        moved("honest_transactions_dropped", &dropped_of_honest, &base, base_ms),
    ]);
    counters.extend(
        first.iter().map(|first| moved("heights", &|it| it.certified_height, first, timed.start)),
    );
    // Rounds begin again in each epoch.
    if let Some(first) = first.as_ref().filter(|first| first.epoch == last.epoch) {
        counters.extend([moved("rounds", &|status| status.round, first, timed.start)]);
    }
    Some(counters)
}
