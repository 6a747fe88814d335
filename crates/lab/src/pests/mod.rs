//! Pests: strangers and hostile venues that misuse every validator's API.
//!
//! The machines that play the venues start them, each against the validators that it watches. They
//! are processes of their own, so that the descriptors, memory and threads that they use up are not
//! the venues'. A pest ends when its standard input does, so none outlives the lab, and its last
//! words are its [`Findings`]. All that it sends is counted, so that a run in which nobody was
//! pestered cannot pass for a test.

mod process;
mod snoop;
mod stranger;
mod target;
mod venue;

use std::collections::BTreeMap;
use std::ops::AddAssign;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, getrlimit};
use serde::{Deserialize, Serialize};
use tidewater_cli::testnet::Testnet;
use tidewater_types::{Nonce, ValidatorId, VenueId};
use tidewater_workload::{PestKind, Scenario, to_ms};

pub use self::process::{Options, run};
use crate::check::{Evidence, HeldReceipt, Promise, Violation};
use crate::clock::RunClock;

/// What a pest's process needs beside its connections.
const SPARE_DESCRIPTORS: u64 = 64;

/// The first nonce that a thief uses up. It is far from the trace's.
pub(crate) const STOLEN_NONCE: Nonce = Nonce(1 << 60);

/// What pests of one kind did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nuisance {
    /// Requests that they began. For `idle`, connections that they opened.
    pub requests: u64,
    /// Of those, how many a validator began to answer with success.
    pub granted: u64,
    /// The bytes of their requests.
    pub sent_bytes: u64,
    /// The bytes that strangers read of the responses.
    pub read_bytes: u64,
    /// A hostile venue's batches for which it verified a receipt.
    pub receipts: u64,
}

impl AddAssign for Nuisance {
    fn add_assign(&mut self, more: Self) {
        self.requests += more.requests;
        self.granted += more.granted;
        self.sent_bytes += more.sent_bytes;
        self.read_bytes += more.read_bytes;
        self.receipts += more.receipts;
    }
}

/// What one pest's process did and was told.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Findings {
    nuisance: Nuisance,
    /// The first receipt of each request, for the checker.
    receipts: Vec<HeldReceipt>,
    /// What a `snoop` learnt that it should not have.
    leaks: Vec<String>,
}

/// How many requests a pest keeps open on each validator.
fn connections(kind: PestKind) -> usize {
    match kind {
        PestKind::Idle => 1050,
        PestKind::SlowLog => 64,
        PestKind::Bodies | PestKind::Forged | PestKind::Pages => 8,
        PestKind::Wide | PestKind::Noops => 2,
        PestKind::Snoop | PestKind::Thief => 1,
    }
}

/// The venue whose key a hostile venue has, if the scenario has one.
pub(crate) fn hostile_venue(scenario: &Scenario, venues: usize) -> Option<VenueId> {
    let last = VenueId(venues.checked_sub(1)? as u16);
    scenario.pests.iter().any(|pest| pest.kind.is_a_venue()).then_some(last)
}

/// One machine's pests. Dropping this ends them.
pub(crate) struct Swarm(Vec<(PestKind, Child)>);

impl Swarm {
    /// Starts the scenario's pests, which wait for their times and then set about `targets`.
    pub fn start(
        testnet: &Testnet,
        scenario: &Scenario,
        targets: &[ValidatorId],
        clock: &RunClock,
    ) -> Result<Self> {
        let hostile = hostile_venue(scenario, testnet.chain().genesis().venues.len());
        let key_file = hostile.map(|venue| testnet.save_venue_key(venue)).transpose()?;
        let descriptors = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let mut swarm = Self(Vec::new());
        for pest in &scenario.pests {
            let (kind, each) = (pest.kind, connections(pest.kind));
            let at_once = descriptors.saturating_sub(SPARE_DESCRIPTORS) as usize / each;
            ensure!(at_once > 0, "the `{kind}` pest needs {each} open files; raise `ulimit -Hn`");
            for targets in targets.chunks(at_once) {
                let mut command = Command::new(std::env::current_exe()?);
                command.args(["pest", &kind.to_string(), "--genesis"]).arg(testnet.genesis_file());
                command.arg(format!("--from={}", clock.timestamp(to_ms(pest.at_s))));
                command.args(targets.iter().map(|id| format!("--validator={id}")));
                if let Some(key_file) = key_file.as_ref().filter(|_| kind.is_a_venue()) {
                    command.arg("--key").arg(key_file);
                }
                let child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
                swarm.0.push((kind, child.context("starting a pest")?));
            }
        }
        Ok(swarm)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Ends them, and gives what each kind did and what hostile venues were told.
    pub fn stop(mut self) -> Result<(BTreeMap<PestKind, Nuisance>, Evidence)> {
        self.0.iter_mut().for_each(|(_, child)| child.stdin = None);
        let (mut nuisances, mut evidence) = (BTreeMap::<_, Nuisance>::new(), Evidence::default());
        for (kind, child) in self.0 {
            let output = child.wait_with_output()?;
            ensure!(output.status.success(), "the `{kind}` pest failed: {}", output.status);
            let findings: Findings = serde_json::from_slice(&output.stdout)?;
            *nuisances.entry(kind).or_default() += findings.nuisance;
            evidence.receipts.extend(findings.receipts);
            let leak = |evidence| Violation { promise: Promise::ViewsPrivate, evidence };
            evidence.caught.extend(findings.leaks.into_iter().map(leak));
        }
        Ok((nuisances, evidence))
    }
}
