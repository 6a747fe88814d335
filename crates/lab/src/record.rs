//! What each machine of a run writes down. The report is made from these alone.
//!
//! A record grows with the lines and the seconds of a run, never with its transactions, so that it
//! is small enough to copy back from anywhere. Times are milliseconds from the start of the trace.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};
use tidewater_types::{
    Chain, Digest, Epoch, Height, Nonce, Protocol, Timestamp, ValidatorId, VenueId,
};
use tidewater_workload::netting::Netting;
use tidewater_workload::{Behaviour, PestKind, Scenario, to_ms};

use crate::check::Violation;
use crate::pests::Nuisance;

/// What all the machines of one run agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The chain id, which no two runs share.
    pub chain: Digest,
    /// The network and its faults.
    pub scenario: Scenario,
    /// How many accounts there are at genesis.
    pub accounts: u64,
    /// When the timed part ends.
    pub end_ms: u64,
    /// The parameters in the genesis.
    pub protocol: Protocol,
    /// The machines that take part.
    pub hosts: Vec<Host>,
}

/// One machine's place in a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// What the others call it.
    pub name: String,
    /// The validators that it holds. With none, it plays venues.
    pub validators: Vec<ValidatorId>,
}

/// What one machine's validators ran with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// The commit that their program was built from.
    pub commit: String,
    /// That key of their config.
    pub execution_threads: usize,
    /// And that.
    pub retention_mb: u64,
    /// Whether they checked signatures by code that a real chain may not use.
    pub fast_signatures: bool,
}

impl Run {
    /// The timed part. It is empty if every line is in the warm-up.
    pub fn timed(&self) -> Range<u64> {
        to_ms(self.scenario.warmup_s).min(self.end_ms)..self.end_ms
    }

    /// When the last line is due and the last fault has happened.
    pub fn script_end_ms(&self) -> u64 {
        self.end_ms.max(self.scenario.last_event_ms())
    }
}

/// One machine's part. A machine that loses power and resumes leaves two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostRecord {
    /// Which run.
    pub run: Run,
    /// Which machine.
    pub host: usize,
    /// The workload's name.
    pub workload: String,
    /// How many cores it has.
    pub cores: usize,
    /// Its processor, cores, memory and kernel.
    pub machine: String,
    /// What its validators ran with, if it has any.
    pub setup: Option<Setup>,
    /// What its OS counted in the timed part.
    pub usage: HostUsage,
    /// What became of its validators.
    pub validators: ValidatorsRecord,
    /// What its venues sent and got, if it has any.
    pub venues: Option<VenuesRecord>,
}

/// An amount, and the time for which it was counted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// How much.
    pub amount: f64,
    /// Over how long.
    pub seconds: f64,
}

impl Tally {
    /// The amount a second, or zero if nothing was counted.
    pub fn rate(self) -> f64 {
        if self.seconds > 0.0 { self.amount / self.seconds } else { 0.0 }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.amount += other.amount;
        self.seconds += other.seconds;
    }
}

/// What one machine used in the timed part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostUsage {
    /// CPU seconds of everything on the machine.
    pub machine_cpu_s: Tally,
    /// CPU seconds of the lab itself, venues included.
    pub lab_cpu_s: Tally,
    /// Each validator's use, counted only while it was running.
    pub validators: BTreeMap<ValidatorId, Usage>,
}

/// What one validator used.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// User plus system time, in seconds.
    pub cpu_s: Tally,
    /// The system time within that.
    pub system_s: Tally,
    /// Bytes that it caused to be written to disk.
    pub disk_bytes: Tally,
    /// Bytes that it sent over TCP, to validators and venues.
    pub sent_bytes: Tally,
    /// The most memory that it had resident, start-up included.
    pub peak_rss_bytes: u64,
}

impl Usage {
    /// Adds another stretch of time, or another validator.
    pub fn add(&mut self, more: &Self) {
        self.cpu_s += more.cpu_s;
        self.system_s += more.system_s;
        self.disk_bytes += more.disk_bytes;
        self.sent_bytes += more.sent_bytes;
        self.peak_rss_bytes = self.peak_rss_bytes.max(more.peak_rss_bytes);
    }
}

/// What was done to one machine's validators, and what they did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ValidatorsRecord {
    /// When each fault, by its index in the scenario, had taken effect here.
    pub faults_done_ms: BTreeMap<usize, u64>,
    /// How many lies the liars of each behaviour told.
    pub lies: BTreeMap<Behaviour, u64>,
    /// Honest validators that stopped by themselves, or used too much memory or disk.
    pub violations: Vec<Violation>,
    /// Honest validators that the machine stopped, by running out of disk.
    pub unchecked: Vec<String>,
    /// What went wrong without breaking a promise.
    pub warnings: Vec<String>,
}

/// What one machine's venues sent and got, and what its checker made of that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VenuesRecord {
    /// Every line.
    pub lines: Vec<LineRecord>,
    /// For timed lines, how many transactions waited each number of milliseconds for a receipt.
    pub tx_waits: BTreeMap<u64, u64>,
    /// How many transactions of timed lines got no final answer.
    pub tx_unanswered: u64,
    /// How many transactions had their receipts verified in each millisecond.
    pub committed: BTreeMap<u64, u64>,
    /// How many trades the nets of ordinary lines had.
    pub trades_submitted: u64,
    /// How the trades in the log fared, whoever sent them.
    pub netting: Netting,
    /// For each stage of a timed batch's wait, how many took each number of milliseconds.
    pub stages: BTreeMap<String, BTreeMap<u64, u64>>,
    /// What the clients counted, by name.
    pub client: BTreeMap<String, u64>,
    /// What the pests of each kind did.
    pub pests: BTreeMap<PestKind, Nuisance>,
    /// What the checker counted, by name.
    pub checked: BTreeMap<String, u64>,
    /// What honest validators counted in the timed part, by name, summed over them.
    pub protocol: BTreeMap<String, Tally>,
    /// Each decree that failed or took effect.
    #[serde(default)]
    pub decrees: Vec<DecreeRecord>,
    /// Each epoch that was known at the end.
    #[serde(default)]
    pub epochs: Vec<EpochRecord>,
    /// How long each validator that came back took to be current.
    pub catch_ups: Vec<CatchUp>,
    /// Some of the headers that were replayed, to compare with other machines'.
    pub milestones: BTreeSet<(Height, Digest)>,
    /// When the run stopped waiting for answers.
    pub ended_ms: u64,
    /// Broken promises.
    pub violations: Vec<Violation>,
    /// What could not be checked, and why.
    pub unchecked: Vec<String>,
    /// What went wrong without breaking a promise.
    pub warnings: Vec<String>,
}

/// What became of one decree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecreeRecord {
    /// Its serial.
    pub serial: u64,
    /// `ok`, or the name of its failure.
    pub outcome: String,
    /// When it was sent.
    pub sent_ms: u64,
    /// From then until its receipt, or until a client learnt of its epoch if it needs one.
    pub effective_ms: Option<u64>,
    /// The epoch that it began, if any.
    pub epoch: Option<Epoch>,
}

/// One epoch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochRecord {
    /// Its number.
    pub epoch: Epoch,
    /// Its first height.
    pub first_height: Height,
    /// Its validators' numbers.
    pub validators: Vec<ValidatorId>,
    /// Its version of the protocol.
    pub protocol_version: u32,
}

impl EpochRecord {
    /// Every epoch that `chain` knows.
    pub fn all_of(chain: &Chain) -> Vec<Self> {
        let record = |chain: Chain| Self {
            epoch: chain.epoch(),
            first_height: chain.base_height() + 1,
            validators: chain.charter().validator_set().iter().collect(),
            protocol_version: chain.version(),
        };
        (0..).map_while(|epoch| chain.in_epoch(Epoch(epoch))).map(record).collect()
    }
}

/// What became of one line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LineRecord {
    /// Who sent it.
    pub venue: VenueId,
    /// When it was due.
    pub due_ms: u64,
    /// How many transactions it has, with each trade of a `net` as one.
    pub txs: u64,
    /// How its nonces were chosen, if it got any.
    pub kind: LineKind,
    /// When any of its batches was first known to have committed.
    pub first_commit_ms: Option<u64>,
    /// From when it was due until its last answer was verified.
    pub cycle_ms: Option<f64>,
    /// The batch whose receipt came last.
    pub last_batch: Option<LastBatch>,
}

/// The batch for which a line waited longest. Validators' timelines name it likewise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastBatch {
    /// Its first nonce.
    pub first_nonce: Nonce,
    /// Where it committed.
    pub height: Height,
    /// When its line was due, by the wall clock.
    pub due: Timestamp,
    /// From then until the line was signed.
    pub signed_ms: f64,
}

/// Which lines are timed: only ordinary ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineKind {
    /// The client numbered it.
    Ordinary,
    /// The trace forced its nonces, so it may rightly never commit.
    Forced,
    /// Its venue is also a pest, and may rightly be kept waiting for what it does.
    Hostile,
    /// It has no transactions, or a malformed one, so there was nothing to sign.
    Refused,
}

/// One validator's return.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatchUp {
    /// Which validator.
    pub validator: ValidatorId,
    /// When it was restarted or resumed.
    pub returned_ms: u64,
    /// How long it took to be current, if it ever was.
    pub seconds: Option<f64>,
    /// How many heights it had fetched from peers by then.
    pub heights_fetched: u64,
    /// How many checkpoints it had fetched from peers by then.
    pub checkpoints_fetched: u64,
}
