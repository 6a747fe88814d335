//! Seeded random runs of two venues through two restarts, with real clients and the real ledger.
//!
//! Each venue has two machines, whose journals are lost and copied. They pay, net, trade, grant,
//! retry, repeat, withdraw and reopen in any order. Whatever they do, with a true N:
//!
//! - no line is paid twice in one history;
//! - no repeat changes a right, or pays unless it was allowed since the latest restart;
//! - nothing of a held venue's moves.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use futures_util::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_client::{Consent, Cycle, Draft, Error, Settled, Venue};
use tidewater_types::api::Answer;
use tidewater_types::{
    Batch, Epoch, Instruction, Outcome, Outcomes, Trade, Transaction, VenueId, protocol,
};

use super::commands::until;
use super::in_time;
use super::stage::{Branch, Stage, other_key, venue_key};

const SEEDS: u64 = 24;
const STEPS_IN_A_HISTORY: usize = 24;
/// Venue `v` keeps the accounts `2v` and `2v + 1`, and each may debit the other's.
const LEDGER: &str = "assets = ['USD']\nvenues = 2\naccounts = [\
    { count = 2, venue = 0, asset = 0, balance = 1000, mandates = 'all' },\
    { count = 2, venue = 1, asset = 0, balance = 1000, mandates = 'all' }]";

/// What a venue's own books have under an id. They outlast every journal.
#[derive(Clone)]
struct Job {
    venue: usize,
    id: u64,
    lines: Vec<Instruction>,
    /// The other venue's id, if it is a trade.
    theirs: Option<u64>,
    begun_in: Epoch,
}

struct Run {
    rng: ChaCha8Rng,
    stage: Stage,
    branch: Branch,
    epoch: Epoch,
    /// Venue `v` has the machines `2v` and `2v + 1`.
    machines: [Option<Venue>; 4],
    /// How many of each venue's machines are used.
    machines_in_use: usize,
    is_held: [bool; 2],
    /// Both venues count from this, so it is always a true N.
    last_id: u64,
    jobs: Vec<Job>,
    /// The id under which each payment was last sent, by its reference.
    sent_under: BTreeMap<String, u64>,
    /// The payments that each venue has been told did not happen.
    owed: [Vec<Instruction>; 2],
    /// Each id whose repeat was allowed, with the epoch in which it was.
    allowed: BTreeSet<(u64, Epoch)>,
    /// Each id that a trade's signer has signed for, and each that was ever withdrawn or committed.
    signed: BTreeSet<u64>,
    used: BTreeSet<u64>,
    seen: BTreeSet<&'static str>,
}

fn reference(line: &Instruction) -> String {
    line.reference.as_ref().map(ToString::to_string).unwrap_or_default()
}

fn items(line: Instruction) -> Vec<Instruction> {
    match &line.transaction {
        Transaction::Net(net) => net.trades().map(Trade::to_instruction).collect(),
        _ => vec![line],
    }
}

/// Each line or netted trade of a batch, and whether it succeeded.
fn fates(batch: &Batch, outcomes: &Outcomes) -> Vec<(Instruction, bool)> {
    let succeeded =
        Vec::from_iter(outcomes.items().iter().map(|it| !matches!(it, Outcome::Failed(_))));
    batch.instructions().flat_map(items).zip(succeeded).collect()
}

fn succeeded(settled: &[Settled]) -> BTreeSet<String> {
    let paid =
        settled.iter().filter_map(|it| Some(fates(&it.batch, &it.receipt()?.result.outcomes)));
    paid.flatten().filter(|it| it.1).map(|it| reference(&it.0)).collect()
}

impl Run {
    async fn new(seed: u64) -> Self {
        let (stage, branch) = Stage::of_ledger("restarts", protocol::VERSION, LEDGER).await;
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            stage,
            branch: branch.keep_time(),
            epoch: Epoch(0),
            machines: Default::default(),
            machines_in_use: 2,
            is_held: [false; 2],
            last_id: 0,
            jobs: Vec::new(),
            sent_under: BTreeMap::new(),
            owed: Default::default(),
            allowed: BTreeSet::new(),
            signed: BTreeSet::new(),
            used: BTreeSet::new(),
            seen: BTreeSet::new(),
        }
    }

    fn journal(&self, machine: usize) -> PathBuf {
        self.stage.path(&format!("journal-{machine}"))
    }

    async fn any_machine_of(&mut self, venue: usize) -> Venue {
        let machine = 2 * venue + self.rng.random_range(0..self.machines_in_use);
        if self.machines[machine].is_none() {
            let (client, journal) = (self.stage.client().await, self.journal(machine));
            let key = [venue_key, other_key][venue]();
            let opened = Venue::open(client, VenueId(venue as u16), key, &journal);
            self.machines[machine] = Some(opened.unwrap());
        }
        self.machines[machine].clone().unwrap()
    }

    /// Stops a machine, and takes its journal away or puts its twin's in its place.
    async fn spoil_journal(&mut self) {
        let machine = self.rng.random_range(0..4);
        if let Some(venue) = self.machines[machine].take() {
            venue.release_journal().await.unwrap();
        }
        _ = fs::remove_file(self.journal(machine));
        if self.rng.random_ratio(2, 3) {
            _ = fs::copy(self.journal(machine ^ 1), self.journal(machine));
        }
    }

    fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn line(&mut self, form: Value) -> Instruction {
        let mut line: Instruction = serde_json::from_value(form).unwrap();
        line.reference = Some(format!("line-{}", self.rng.random::<u64>()).try_into().unwrap());
        line
    }

    /// One that is owed, or a new one. About a third fail for lack of funds.
    fn payment(&mut self, venue: usize) -> Instruction {
        self.owed[venue].pop().unwrap_or_else(|| {
            let keeper = if self.rng.random_ratio(1, 6) { 1 - venue } else { venue };
            let from = 2 * keeper + self.rng.random_range(0..2);
            let (to, amount) =
                ((from + self.rng.random_range(1..4)) % 4, self.rng.random_range(1..1500));
            self.line(json!({"settle": [[from, -amount], [to, amount]]}))
        })
    }

    fn new_job(&mut self, venue: usize) -> Job {
        let (id, mut lines) = (self.next_id(), vec![self.payment(venue)]);
        let theirs = self.rng.random_ratio(1, 4).then(|| self.next_id());
        if theirs.is_none() && self.rng.random() {
            // A net is alone in its batch, so the cycle has three, and a restart may cut it.
            let trades = [self.payment(venue), self.payment(venue)];
            lines.push(serde_json::from_value(json!({"net": trades})).unwrap());
            lines.push(self.payment(venue));
        }
        for line in lines.iter().cloned().flat_map(items) {
            self.sent_under.insert(reference(&line), id);
        }
        if theirs.is_none() && self.rng.random() {
            let mandate = json!({"account": 2 * venue, "venue": 1 - venue, "allow": self.rng.random::<bool>()});
            lines.push(self.line(json!({"mandate": mandate})));
        }
        self.jobs.push(Job { venue, id, lines, theirs, begun_in: self.epoch });
        self.jobs.last().unwrap().clone()
    }

    /// The id has ended. What it was the last to carry, and did not pay, is owed.
    fn note_end(&mut self, job: &Job, paid: &[Settled]) {
        let succeeded = succeeded(paid);
        for line in job.lines.iter().cloned().flat_map(items) {
            let name = reference(&line);
            if self.sent_under.get(&name) == Some(&job.id) && !succeeded.contains(&name) {
                self.sent_under.remove(&name);
                self.owed[job.venue].push(line);
            }
        }
    }

    async fn send(&mut self, job: Job) {
        let (own, other) =
            (self.any_machine_of(job.venue).await, self.any_machine_of(1 - job.venue).await);
        self.send_from(own, other, job).await;
    }

    async fn send_from(&mut self, own: Venue, other: Venue, job: Job) {
        let signed_ids = &mut self.signed;
        let sending = async {
            let Some(theirs) = job.theirs else {
                return own.settle(job.id, Cycle::new(job.lines.clone())).await;
            };
            let cosigners = [(other.id(), theirs)];
            let draft = own.draft(job.id, job.lines.clone(), &cosigners, Draft::USUAL_LIFE);
            let consent = Consent { renewal: true, ..Consent::default() };
            let draft = draft.await?;
            signed_ids.insert(job.id);
            let signed = [other.cosign(theirs, &draft, consent).await?];
            signed_ids.insert(theirs);
            let settled = own.conclude(job.id, &signed).await?;
            if settled.receipt().is_some() {
                other.conclude(theirs, &signed).await?;
            }
            Ok(vec![settled])
        };
        let held_before = self.branch.held_count();
        let answer: Result<Vec<Settled>, Error> = tokio::select! {
            answer = in_time(sending) => answer,
            () = until(|| self.branch.held_count() > held_before) => {
                self.seen.insert("waited for a hold");
                return;
            }
        };
        match answer {
            Ok(settled) if settled.iter().any(|it| matches!(it.answer, Answer::Expired(_))) => {}
            Ok(settled) => {
                for one in &settled {
                    let is_repeat = one.answer.certified().header.epoch() > job.begun_in;
                    assert!(!is_repeat || one.receipt().is_some(), "an old id is superseded");
                    let kind =
                        if job.theirs.is_some() { "repeated a trade" } else { "repeated a cycle" };
                    self.seen.extend(is_repeat.then_some(kind));
                }
                self.note_end(&job, &settled);
            }
            Err(Error::BeforeRestart(_)) => {
                self.seen.insert("before_restart");
                if self.rng.random() {
                    self.withdraw(job).await;
                }
            }
            // No run forks, so whatever has a lost receipt is still owed.
            Err(Error::RepeatNotAllowed(id)) => {
                self.seen.insert("repeat_not_allowed");
                self.allowed.insert((id, self.epoch));
                let signer = if id == job.id { &own } else { &other };
                signer.allow_repeat(id).await.unwrap();
                Box::pin(self.send_from(own, other, job)).await;
            }
            Err(Error::OnHold(_)) => _ = self.seen.insert("on_hold"),
            // One signer of a trade has ended its id, or knows of another history than the other.
            Err(Error::BadDraft(_) | Error::Superseded(_)) if job.theirs.is_some() => {}
            Err(Error::RefusedInUse { id, state, why })
                if job.theirs.is_some() && why.starts_with("the draft is refused") =>
            {
                self.note_used();
                let is_so = match state {
                    _ if state.starts_with("HAS BEEN USED") => self.used.contains(&id),
                    _ if state.starts_with("has been signed for") => self.signed.contains(&id),
                    _ => state.contains("before a restart") && job.begun_in < self.epoch,
                };
                assert!(is_so && [Some(job.id), job.theirs].contains(&Some(id)), "{id} {state}");
            }
            Err(error) => panic!("{error}"),
        }
    }

    fn note_used(&mut self) {
        for record in self.branch.records() {
            for id in record.results.iter().map(|it| it.first_nonce.cycle()) {
                let cosigners = self.jobs.iter().find(|job| job.id == id).and_then(|it| it.theirs);
                self.used.extend(cosigners.into_iter().chain([id]));
            }
        }
    }

    async fn withdraw(&mut self, job: Job) {
        self.used.insert(job.id);
        let machine = self.any_machine_of(job.venue).await;
        // Only a machine that knows the present history can say what was paid in it.
        machine.client().follow_epochs().await.unwrap();
        let paid = in_time(machine.withdraw(job.id)).await.unwrap();
        self.note_end(&job, &paid);
    }

    async fn step(&mut self) {
        let venue = self.rng.random_range(0..2);
        // Half of the repeats are of the latest jobs, which a restart is most likely to have lost.
        let recent = self
            .jobs
            .len()
            .saturating_sub(*[8, usize::MAX].get(self.rng.random_range(0..2)).unwrap());
        let old = (!self.jobs.is_empty())
            .then(|| self.jobs[self.rng.random_range(recent..self.jobs.len())].clone());
        let most_new = if self.epoch == Epoch(0) { 14 } else { 6 };
        match (self.rng.random_range(0..20), old) {
            (0..9, _) if self.is_held[venue] => {
                let (machine, id) = (self.any_machine_of(venue).await, self.next_id());
                in_time(machine.reopen(id, Vec::new())).await.unwrap();
                self.is_held[venue] = false;
            }
            (draw, Some(job)) if (most_new..18).contains(&draw) => self.send(job).await,
            (18, Some(job)) => self.withdraw(job).await,
            (19, _) => self.spoil_journal().await,
            _ if self.is_held[venue] => {}
            _ => {
                let job = self.new_job(venue);
                self.send(job).await;
            }
        }
    }

    /// Goes back to any height of this epoch.
    fn restart(&mut self) {
        let records = self.branch.records();
        let first = records.iter().position(|it| it.header().epoch() == self.epoch).unwrap();
        let base = self.rng.random_range(first..records.len()) as u64 + 1;
        self.restart_at(base);
    }

    fn restart_at(&mut self, base: u64) {
        self.note_used();
        self.branch = self.branch.hand_over_at(base, true).idle(1).keep_time();
        self.stage.serve(&self.branch);
        (self.epoch, self.is_held) = (self.epoch + 1, [true; 2]);
    }

    /// Holds the whole log of the present history against the promises.
    fn judge(&self) {
        let (mut paid, mut is_held, mut epoch) = (BTreeSet::new(), [false; 2], Epoch(0));
        for record in self.branch.records() {
            if std::mem::replace(&mut epoch, record.header().epoch()) != epoch {
                is_held = [true; 2];
            }
            for result in &record.results {
                let batch = record.batches.iter().find(|it| it.digest() == result.batch).unwrap();
                for (line, _) in fates(batch, &result.outcomes).into_iter().filter(|it| it.1) {
                    match &line.transaction {
                        Transaction::Reopen {} => is_held[result.venue.index()] = false,
                        Transaction::Settle(postings) => {
                            assert!(paid.insert(reference(&line)), "{line:?} is paid twice");
                            let id = result.first_nonce.cycle();
                            let job = self.jobs.iter().find(|job| job.id == id).unwrap();
                            let is_allowed = |id| self.allowed.contains(&(id, epoch));
                            assert!(
                                job.begun_in == epoch
                                    || is_allowed(id) && job.theirs.is_none_or(is_allowed),
                                "{line:?} is repeated unasked"
                            );
                            let debited = postings.iter().filter(|it| it.delta < 0);
                            let signers =
                                Vec::from_iter(batch.signers().iter().map(|it| it.index()));
                            let mut venues =
                                debited.map(|it| it.account.index() / 2).chain(signers);
                            assert!(venues.all(|it| !is_held[it]), "{line:?} passes a hold");
                        }
                        Transaction::Mandate { .. } => {
                            let job = self.jobs.iter().find(|job| job.lines.contains(&line));
                            assert_eq!(job.unwrap().begun_in, epoch, "{line:?} changes a right");
                        }
                        _ => {}
                    }
                }
            }
        }
    }
}

/// Random steps seldom leave both signers of a lost trade with the journals that have its receipt.
async fn lose_and_repeat_a_trade() -> BTreeSet<&'static str> {
    let mut run = Run { machines_in_use: 1, ..Run::new(SEEDS).await };
    until(|| !run.branch.records().is_empty()).await;
    let (base, id, theirs) = (run.branch.records().len() as u64, run.next_id(), run.next_id());
    let lines = vec![run.line(json!({"settle": [[0, -1], [2, 1]]}))];
    let trade = Job { venue: 0, id, lines, theirs: Some(theirs), begun_in: run.epoch };
    run.jobs.push(trade.clone());
    run.send(trade.clone()).await;
    run.restart_at(base);
    for venue in 0..2 {
        let (machine, id) = (run.any_machine_of(venue).await, run.next_id());
        in_time(machine.reopen(id, Vec::new())).await.unwrap();
    }
    run.send(trade).await;
    run.judge();
    run.seen
}

#[tokio::test(flavor = "multi_thread")]
async fn after_restarts_no_line_is_paid_twice_no_repeat_changes_a_right_and_nothing_held_moves() {
    let run = async |seed| {
        let mut run = Run::new(seed).await;
        for history in 0..3 {
            if history > 0 {
                run.restart();
            }
            for _ in 0..STEPS_IN_A_HISTORY {
                run.step().await;
            }
            run.judge();
        }
        run.seen
    };
    let runs = join_all((0..SEEDS).map(|seed| tokio::spawn(Box::pin(run(seed))))).await;
    let seen = (0..).zip(runs).flat_map(|(seed, it)| it.unwrap_or_else(|_| panic!("seed {seed}")));
    let seen = seen.chain(Box::pin(lose_and_repeat_a_trade()).await);
    let wanted = [
        "before_restart",
        "on_hold",
        "repeat_not_allowed",
        "repeated a cycle",
        "repeated a trade",
        "waited for a hold",
    ];
    assert_eq!(BTreeSet::from_iter(seen), wanted.into());
}
