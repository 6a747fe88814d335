//! Playing a plan: the loop of events, the venues' turns, and the demand for progress.

mod hosts;
mod incidents;
mod threads;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_node::Participant;
use tidewater_store::Retention;
use tidewater_types::{AccountId, Batch, Chain, Height, Timestamp, Verified};

use self::hosts::Host;
use super::agenda::{Agenda, Event};
use super::judge::{Judge, Promise, Verdict, Violation};
use super::network::{HostId, Network};
use super::plan::{Plan, Traitor, pick};
use super::process::Thread;
use super::tally::{Count, Tally};
use super::venues::{self, ACCOUNTS, Venues};

const TICK: Duration = Duration::from_millis(100);
/// How long after the calm the chain may take to answer everything, with the traitors still at it.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// How long a validator is shunned for signing twins, the first time.
const SENTENCE: Duration = Duration::from_secs(60);
/// What the wall clocks say at the start.
const EPOCH: Timestamp = Timestamp(1_800_000_000_000);

/// What one run came to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The promise that ended it early, if any.
    pub violation: Option<Violation>,
    /// Its length.
    pub simulated: Duration,
    /// How much of that came after the calm.
    pub recovery: Duration,
    /// How many heights were certified.
    pub commits: u64,
    /// What happened.
    pub tally: Tally,
    /// A hash of every message and its time of arrival. A replay has the same.
    pub fingerprint: u64,
}

pub(super) struct World<'a> {
    plan: &'a Plan,
    chain: Arc<Chain>,
    rng: ChaCha8Rng,
    agenda: Agenda,
    network: Network,
    /// Validator `i` runs on host `i`. The second of each pair of twins comes after.
    hosts: Vec<Host>,
    /// The numbers of the incidents that have begun and not ended.
    current: Vec<usize>,
    venues: Venues,
    judge: Judge,
    /// The certified height when the calm came.
    calm_height: Option<Height>,
    /// When honest validators asked for vertices, lately.
    fetches: Vec<Duration>,
    tally: Tally,
    messages: u64,
    fingerprint: DefaultHasher,
}

impl<'a> World<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let (chain, mut rng) = (venues::chain(plan), ChaCha8Rng::seed_from_u64(plan.seed));
        let twins = plan.traitors.iter().filter(|(_, kind)| **kind == Traitor::Twin);
        let ids: Vec<_> = chain.committee().members().chain(twins.map(|(id, _)| *id)).collect();
        Self {
            network: Network::new(&ids, plan.max_delay, &mut rng),
            hosts: ids.iter().map(|&id| Host::new(plan, &chain, id, &mut rng)).collect(),
            venues: Venues::new(chain.clone()),
            judge: Judge::new(chain.clone()),
            agenda: Agenda::default(),
            current: Vec::new(),
            calm_height: None,
            fetches: Vec::new(),
            tally: Tally::default(),
            messages: 0,
            fingerprint: DefaultHasher::new(),
            plan,
            chain,
            rng,
        }
    }

    pub(super) fn play(&mut self) -> Verdict {
        for (number, incident) in self.plan.incidents.iter().enumerate() {
            self.agenda.at(incident.at, Event::Begin(number));
            self.agenda.at(incident.at + incident.lasts, Event::End(number));
        }
        for (id, traitor) in &self.plan.traitors {
            if let Traitor::Liar(behaviour, from) = *traitor {
                self.agenda.at(from, Event::Defection(id.index(), behaviour));
            }
        }
        self.agenda.after(TICK, Event::Tick);
        (0..self.hosts.len()).try_for_each(|host| self.start(host))?;
        loop {
            match self.agenda.advance() {
                Event::Work(host, thread) => self.work(host, thread)?,
                Event::Arrival { to, from, session, message } => {
                    if self.network.accepts(to, from, session) {
                        self.messages += 1;
                        (self.agenda.now(), to, message.last_chunk::<8>())
                            .hash(&mut self.fingerprint);
                        self.tell(to, |validator| validator.receive(from, message));
                    }
                }
                Event::Hangup { host, peer, session } => {
                    if self.network.hang_up(host, peer, session) {
                        self.tell(host, |validator| validator.disconnected(peer));
                    }
                }
                Event::Defection(host, behaviour) => self.hosts[host].role.assume(behaviour),
                Event::Dial => self.dial(),
                Event::Begin(number) => self.begin(number),
                Event::End(number) => self.end(number)?,
                Event::Tick if self.has_recovered() => return self.audit(),
                Event::Tick => self.tick()?,
            }
        }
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
            recovery: now.saturating_sub(self.plan.calm),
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
        let honest = self.chain.committee().members().filter(|id| !plan.traitors.contains_key(id));
        honest.map(|id| id.index())
    }

    fn tick(&mut self) -> Verdict {
        let now = self.agenda.now();
        self.agenda.after(TICK, Event::Tick);
        if now <= self.plan.calm {
            // Skewed clocks may have taken the chain's time ahead, and it never comes back.
            let chain_time = self.judge.log().last().map(|record| record.header().timestamp);
            let clock = self.true_time().max(chain_time.unwrap_or_default());
            let batch = self.venues.draw(clock, now, &mut self.rng);
            self.send_batch(&batch);
        } else if self.calm_height.is_none() {
            self.calm_height = Some(self.judge.height());
            for host in self.honest_hosts() {
                let probe = self.venues.probe();
                self.hosts[host].probe = Some(probe.digest());
                self.submit(host, &probe, Duration::ZERO);
            }
            let horizon = self.true_time() + RECOVERY_LIMIT.as_millis() as u64;
            self.venues
                .cancel_stranded(horizon, now)
                .iter()
                .for_each(|batch| self.send_batch(batch));
        }
        self.venues.overdue(now).iter().for_each(|batch| self.send_batch(batch));

        for host in 0..self.hosts.len() {
            if self.rng.random_ratio(1, 3) {
                self.read(host)?;
            }
        }
        let due = self.plan.calm + RECOVERY_LIMIT;
        let in_time = now < due || now < due + SENTENCE && self.only_the_shunned_lag();
        Promise::Progress.holds_if(in_time, || self.describe_stall())
    }

    /// An old disk may have led an honest validator to sign twins. It then counts among the `f`, and
    /// is shunned like any other that does. It must still come back once that expires.
    fn only_the_shunned_lag(&self) -> bool {
        let shunned = self.judge.signed_twins;
        let is_their_probe = |batch: &Batch| {
            shunned.iter().any(|id| self.hosts[id.index()].probe == Some(batch.digest()))
        };
        self.laggards().all(|host| shunned.contains(host.id))
            && self.venues.outstanding().all(is_their_probe)
    }

    /// Sends a batch to any validator, and sometimes to another, perhaps to stand by.
    fn send_batch(&mut self, batch: &Batch) {
        let holds_ms: &[u64] = pick(&mut self.rng, &[&[0][..], &[0], &[0, 0], &[0, 300]]);
        for &hold_ms in holds_ms {
            let host = self.rng.random_range(0..self.hosts.len());
            self.submit(host, batch, Duration::from_millis(hold_ms));
        }
    }

    fn submit(&mut self, host: HostId, batch: &Batch, hold: Duration) {
        self.judge.venue_sent(batch, self.agenda.now());
        let batch = Verified::vouch(batch.clone());
        self.tell(host, |validator| validator.submit(batch, hold).expect("the queue is ample"));
    }

    fn read(&mut self, host: HostId) -> Verdict {
        let account = AccountId(self.rng.random_range(0..ACCOUNTS));
        let host_state = &mut self.hosts[host];
        if host_state.is_honest() && host_state.is_running() {
            host_state.process.iter_mut().for_each(|process| process.read(account));
        }
        self.answer_reads(host)
    }

    fn answer_reads(&mut self, host: HostId) -> Verdict {
        let Host { id, process: Some(process), .. } = &mut self.hosts[host] else { return Ok(()) };
        while let Some(read) = process.answer() {
            self.tally.add(Count::Reads, 1);
            self.judge.served(*id, &read)?;
        }
        Ok(())
    }

    /// The honest validators that have not yet served a read from after the calm.
    fn laggards(&self) -> impl Iterator<Item = &Host> {
        let calm = self.calm_height.unwrap_or(Height(u64::MAX));
        let honest = self.honest_hosts().map(|host| &self.hosts[host]);
        honest.filter(move |host| self.judge.last_read(host.id) <= calm)
    }

    fn has_recovered(&self) -> bool {
        self.laggards().next().is_none() && self.venues.outstanding().next().is_none()
    }

    fn describe_stall(&self) -> String {
        for process in self.hosts.iter().flat_map(|host| &host.process) {
            tracing::info!("{:?}", process.validator.status());
        }
        self.venues
            .outstanding()
            .for_each(|batch| tracing::info!("unanswered: {:?}", batch.terms()));
        let describe = |host: &Host| {
            let status = host.process.as_ref().map(|process| process.validator.status());
            (
                host.id.0,
                status.map(|status| (status.phase, status.round.0, status.certified_height.0)),
            )
        };
        format!(
            "{RECOVERY_LIMIT:?} after the calm the chain has gone from height {} to {}, with {} \
             batches unanswered, and no reads from (validator, phase, round, height) {:?}",
            self.calm_height.unwrap_or_default(),
            self.judge.height(),
            self.venues.outstanding().count(),
            self.laggards().map(describe).take(4).collect::<Vec<_>>(),
        )
    }

    /// The last look at every honest validator.
    fn audit(&mut self) -> Verdict {
        for host in self.honest_hosts().map(|host| &self.hosts[host]) {
            let process = host.process.as_ref().expect("it has just served a read");
            self.tally.add_status(&process.validator.status());
            let first = process.reader.retained().map(|held| *held.start());
            let is_whole_archive = self.plan.retention == Retention::Archive && !host.was_damaged;
            Promise::FinalReceipts
                .holds_if(!is_whole_archive || first == Some(Height(1)), || {
                    format!("archive validator {} has a gap below height {first:?}", host.id)
                })?;
            self.venues.audit(host.id, &process.reader, !host.was_damaged)?;
        }
        self.venues.refuse_forgery()
    }

    /// Gives a host's validator an input, which it takes with whatever else comes soon after.
    fn tell(&mut self, host: HostId, input: impl FnOnce(&mut dyn Participant)) {
        if let Some(process) = &mut self.hosts[host].process {
            input(&mut *process.validator);
            self.wake(host, Thread::Ordering);
        }
    }
}
