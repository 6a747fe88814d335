//! The state shared by the tasks that watch the validators: a client for each validator, and the
//! highest known height.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use tidewater_cli::testnet::Testnet;
use tidewater_client::{Client, Fault, Options, Outages, Remote};
use tidewater_types::api::Identity;
use tidewater_types::{Chain, Header, Height, Timestamp, ValidatorId, VenueId};

use crate::check::{Promise, Violations};
use crate::clock::RunClock;
use crate::pests;
use crate::record::Run;

/// The checker's view of a run. It reaches validators without the venues' injected delays.
pub struct Outlook {
    pub run: Run,
    pub clock: RunClock,
    /// The venue that is also a pest.
    pub hostile: Option<VenueId>,
    /// The auditor's key, or on an open chain a read key of the first venue's.
    pub identity: Identity,
    client: Client,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    /// When each height that was the highest so far was first seen.
    tips_ms: BTreeMap<Height, u64>,
    tip_timestamp: Timestamp,
    caught: Violations,
}

impl Outlook {
    pub fn new(
        testnet: &Testnet,
        run: Run,
        clock: RunClock,
        outages: Vec<Outages>,
    ) -> Result<Self> {
        let chain = testnet.chain().clone();
        let identity = testnet.auditor().unwrap_or_else(|| testnet.reader(VenueId(0)));
        let hostile = pests::hostile_venue(&run.scenario, chain.genesis().venues.len());
        let options = Options { identity: Some(identity.clone()), outages, ..Options::default() };
        let client = Client::unsurveyed(chain, options)?;
        Ok(Self { run, clock, hostile, identity, client, seen: Mutex::default() })
    }

    pub fn chain(&self) -> &Arc<Chain> {
        self.client.chain()
    }

    /// False for a spare until it has been seated.
    pub fn knows(&self, id: ValidatorId) -> bool {
        self.chain().last_entry(id).is_some()
    }

    pub fn validator(&self, id: ValidatorId) -> Remote {
        self.client.validator(id)
    }

    /// The run's time, which is zero until the trace starts.
    pub fn now_ms(&self) -> u64 {
        self.clock.now_ms() as u64
    }

    /// The honest validators that the scenario leaves with a quorum now, or else those running.
    pub fn best_sources(&self) -> Vec<ValidatorId> {
        let scenario = &self.run.scenario;
        let (committee, standing) = (scenario.committee(), scenario.standing(self.now_ms()));
        let mut sources = standing.with_quorum() - scenario.liars();
        if sources.is_empty() {
            sources = committee.members().filter(|&id| standing.is_running(id)).collect();
        }
        sources.iter().filter(|&id| self.knows(id)).collect()
    }

    /// Notes a certified header.
    pub fn saw(&self, header: &Header) {
        let mut seen = self.seen();
        if seen.tips_ms.last_key_value().is_none_or(|(&tip, _)| tip < header.height) {
            seen.tips_ms.insert(header.height, self.now_ms());
            seen.tip_timestamp = header.timestamp;
        }
    }

    /// The highest height seen.
    pub fn tip(&self) -> Height {
        self.seen().tips_ms.last_key_value().map_or(Height(0), |(&tip, _)| tip)
    }

    /// The committed time of the highest height seen.
    pub fn tip_timestamp(&self) -> Timestamp {
        self.seen().tip_timestamp
    }

    /// When `height` was first known to have committed.
    pub fn first_seen_ms(&self, height: Height) -> Option<u64> {
        self.seen().tips_ms.range(height..).next().map(|(_, &ms)| ms)
    }

    /// A validator may be down or behind at any time, but an honest one never says what is false.
    pub fn note_fault(&self, id: ValidatorId, asked_for: &str, fault: &Fault) {
        if matches!(fault, Fault::False(_)) && !self.run.scenario.liars().contains(id) {
            let at_ms = self.now_ms();
            let evidence =
                format!("at {at_ms} ms validator {id} was asked for {asked_for}, and {fault}");
            self.seen().caught.add(Promise::Reads, evidence);
        }
    }

    /// The false answers so far.
    pub fn caught(&self) -> Violations {
        self.seen().caught.clone()
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("no holder panics")
    }
}
