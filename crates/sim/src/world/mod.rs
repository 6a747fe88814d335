//! The simulator's main loop, which takes events from the queue and applies them to the hosts.

mod cargo;
mod demands;
pub(crate) mod epochs;
mod flood;
mod hosts;
mod incidents;
mod load;
mod operators;
mod overhear;
mod threads;
mod time;
mod wiring;

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_consensus::Orderer;
use tidewater_node::Participant;
use tidewater_types::{Chain, Timestamp, ValidatorId, ValidatorSet};

use self::demands::{Act, SETTLING};
use self::hosts::Host;
use super::agenda::{Agenda, Event};
use super::bounds::Refusals;
use super::clocks::Timekeeper;
use super::cycles::Cycles;
use super::gauges::Gauges;
use super::judge::{Judge, Verdict, Violation};
use super::network::{HostId, Network};
use super::plan::{Plan, Traitor};
use super::pledges::Pledges;
use super::process::Thread;
use super::tally::{Count, Tally};
use super::venues::{self, Venues};
use super::waits::Waits;

/// How often the awkward venues act, and the demands are looked at.
const TICK: Duration = Duration::from_millis(100);
/// What the wall clocks say at the start.
const EPOCH: Timestamp = Timestamp(1_800_000_000_000);

/// What one run came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The promise that ended it early, if any.
    pub violation: Option<Violation>,
    /// Its length.
    pub simulated: Duration,
    /// How long after the calm it took to answer everything.
    pub recovery: Duration,
    /// The longest of the waits that were held to a bound.
    pub longest_wait: Duration,
    /// How many heights were certified.
    pub commits: u64,
    /// What happened.
    pub tally: Tally,
    /// A hash of every message and its time of arrival. A replay has the same.
    pub fingerprint: u64,
}

pub(super) struct World<'a> {
    pub plan: &'a Plan,
    chain: Arc<Chain>,
    rng: ChaCha8Rng,
    agenda: Agenda,
    network: Network,
    /// When each pair of hosts last lost its link.
    severed_at: BTreeMap<(HostId, HostId), Duration>,
    /// Validator `i` runs on host `i`. The second of each pair of twins comes after.
    hosts: Vec<Host>,
    /// The numbers of the incidents that have begun and not ended.
    current: Vec<usize>,
    venues: Venues,
    pledges: Pledges,
    pub cycles: Cycles,
    pub judge: Judge,
    timekeeper: Timekeeper,
    act: Act,
    /// Since when waits are bounded.
    calm_since: Option<Duration>,
    recovered_at: Option<Duration>,
    pub waits: Waits,
    longest_wait: Duration,
    /// When the last epoch began that has a newcomer beside a liar.
    seated_at: Option<Duration>,
    refusals: Refusals,
    pub gauges: Gauges,
    /// When honest validators asked for vertices, lately.
    fetches: Vec<Duration>,
    tally: Tally,
    messages: u64,
    fingerprint: DefaultHasher,
    /// How many transactions the hostile venue has signed.
    flooded: u64,
}

impl<'a> World<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let (chain, mut rng) = (venues::chain(plan), ChaCha8Rng::seed_from_u64(plan.seed));
        let twins = plan.traitors.iter().filter(|(_, kind)| **kind == Traitor::Twin);
        let ids: Vec<_> =
            ValidatorSet::below(plan.size).iter().chain(twins.map(|(id, _)| *id)).collect();
        let network = Network::new(&ids, plan.links, &mut rng);
        Self {
            hosts: ids.iter().map(|&id| Host::new(plan, &chain, id, &mut rng)).collect(),
            venues: Venues::new(chain.clone(), plan.awkward_nets),
            pledges: Pledges::default(),
            cycles: Cycles::new(chain.clone(), plan, &network, &mut rng),
            judge: Judge::new(chain.clone(), plan.size),
            agenda: Agenda::default(),
            current: Vec::new(),
            severed_at: BTreeMap::new(),
            act: Act::Trouble,
            timekeeper: Timekeeper::new(plan),
            calm_since: Some(SETTLING),
            recovered_at: None,
            waits: Waits::default(),
            longest_wait: Duration::ZERO,
            seated_at: None,
            refusals: Refusals::default(),
            gauges: Gauges::default(),
            fetches: Vec::new(),
            tally: Tally::default(),
            messages: 0,
            fingerprint: DefaultHasher::new(),
            flooded: 0,
            plan,
            network,
            chain,
            rng,
        }
    }

    /// Plays the plan to its end, under every demand.
    pub(super) fn play(&mut self) -> Verdict {
        self.begin_run()?;
        loop {
            self.run_until(self.now() + TICK)?;
            self.direct()?;
            if self.act == Act::Over {
                return self.audit();
            }
            self.trade()?;
            self.scrub();
        }
    }

    /// Puts the plan on the agenda, and starts every host.
    pub(super) fn begin_run(&mut self) -> Verdict {
        for (number, incident) in self.plan.incidents.iter().enumerate() {
            self.agenda.at(incident.at, Event::Begin(number));
            self.agenda.at(incident.at + incident.lasts, Event::End(number));
        }
        for (id, traitor) in &self.plan.traitors {
            if let Some(from) = traitor.defects_at() {
                self.agenda.at(from, Event::Defection(id.index()));
            }
        }
        self.cycles.begin(&mut self.agenda, &mut self.rng);
        (0..self.hosts.len()).try_for_each(|host| self.start(host))
    }

    pub(super) fn run_until(&mut self, end: Duration) -> Verdict {
        while let Some(event) = self.agenda.advance(end) {
            match event {
                Event::Work(host, thread) => self.work(host, thread)?,
                Event::Arrival { to, from, session, message } => {
                    if self.network.accepts(to, from, session) {
                        self.deliver(to, from, &message);
                    }
                }
                Event::Hangup { host, peer, session } => {
                    if self.network.hang_up(host, peer, session) {
                        self.tell(host, |validator| validator.disconnected(peer));
                    }
                }
                Event::Defection(host) => self.defect(host),
                Event::Release(host, peer, reply) => self.reply(host, peer, reply)?,
                Event::Dial => self.dial(),
                Event::Handshake(a, b) => self.link(a, b),
                Event::Begin(number) => self.begin(number),
                Event::End(number) => self.end(number)?,
                Event::Venue(turn) => self.take_turn(turn),
            }
        }
        Ok(())
    }

    pub(super) fn now(&self) -> Duration {
        self.agenda.now()
    }

    pub(super) fn honest(&self) -> impl Iterator<Item = &Host> {
        self.honest_hosts().map(|host| &self.hosts[host])
    }

    /// The ordering state of the last certified height.
    pub(super) fn orderer(&self) -> Orderer {
        let Some(last) = self.judge.log().last() else { return Orderer::first(&self.chain) };
        Orderer::resume(&self.chain, &last.resume).expect("an honest validator encoded it")
    }

    /// The lies that were told, and what the first honest validator has seen.
    pub(super) fn tally_of_one(&self) -> Tally {
        let mut tally = Tally::default();
        for count in
            [Count::EpochChanges, Count::VouchesForTraitors, Count::CargoBytes, Count::CargoTwins]
        {
            tally.add(count, self.tally.of(count));
        }
        tally.add(Count::Lies, self.hosts.iter().map(|host| host.role.lies()).sum());
        let first = self.honest().find_map(|host| host.process.as_ref());
        first.iter().for_each(|process| tally.add_status(&process.validator.status()));
        tally
    }

    pub(super) fn outcome(mut self, violation: Option<Violation>) -> Outcome {
        let now = self.agenda.now();
        let final_fetches = self.fetches.iter().filter(|&&at| at + Duration::from_secs(1) > now);
        self.tally.add(Count::FinalFetches, final_fetches.count() as u64);
        self.tally.add(Count::Lies, self.hosts.iter().map(|host| host.role.lies()).sum());
        self.tally.add(Count::Messages, self.messages);
        self.tally.add(Count::Receipts, self.venues.receipts() as u64);
        Outcome {
            violation,
            simulated: now,
            recovery: self.recovered_at.unwrap_or(now).saturating_sub(self.plan.calm),
            longest_wait: self.longest_wait,
            commits: self.judge.height().0,
            tally: self.tally,
            fingerprint: self.fingerprint.finish(),
        }
    }

    fn true_time(&self) -> Timestamp {
        EPOCH + self.agenda.now().as_millis() as u64
    }

    fn honest_hosts(&self) -> impl Iterator<Item = HostId> + use<'a> {
        let plan = self.plan;
        let honest = self.seated().iter().filter(|id| !plan.traitors.contains_key(id));
        honest.map(|id| id.index())
    }

    fn deliver(&mut self, host: HostId, from: ValidatorId, message: &Bytes) {
        self.messages += 1;
        (self.agenda.now(), host, message.last_chunk::<8>()).hash(&mut self.fingerprint);
        self.hosts[host].process.iter_mut().for_each(|it| it.queues.received.add(message.len()));
        self.tell(host, |validator| validator.receive(from, Bytes::copy_from_slice(message)));
    }

    /// Gives a host's validator an input, which it takes with whatever else comes soon after.
    fn tell<T>(
        &mut self,
        host: HostId,
        input: impl FnOnce(&mut dyn Participant) -> T,
    ) -> Option<T> {
        let process = self.hosts[host].process.as_mut()?;
        let result = process.counted(|process| input(&mut *process.validator));
        self.wake(host, Thread::Ordering);
        Some(result)
    }
}
