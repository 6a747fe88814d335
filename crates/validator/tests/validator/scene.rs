//! Scenes about time.
//!
//! A liar here is a real validator whose clock and messages the test controls, so it needs to write
//! no vertices. Validators are named by their roles. The last `f` roles are the ones that may
//! lie, and the very last is the first to lead.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::Resume;
use tidewater_types::{Batch, Protocol, Round, Time, Timestamp, Transaction, Wire};
use tidewater_validator::{Effect, Message, Record, Status, Tuning};

use crate::network::Network;

pub const DAY: i64 = 86_400_000;
pub const YEAR: i64 = 365 * DAY;
/// What right clocks read when a scene begins.
const TRUE_MS: u64 = 1 << 40;
/// As errors of a clock, the start and the end of time.
pub const EARLIEST: i64 = -(TRUE_MS as i64);
pub const LATEST: i64 = i64::MAX;

/// Plays a scene, and checks what must hold after any.
pub fn play(size: u16, scene: impl Fn(&mut Scene)) {
    println!("at {size}");
    let mut played = Scene::new(size);
    scene(&mut played);
    played.check_the_log();
}

/// What happens to the messages of the liars, which are named by id.
#[derive(Default)]
pub struct Lies {
    /// What each adds to its clock when it is asked, wrapping.
    claims: BTreeMap<u16, u64>,
    /// Instead they tell each that asks that its own clock is right.
    pub flatter: bool,
    /// They are not shown honest carriers' parcels, and so acknowledge none.
    abstain: bool,
    /// If set, their parcels reach no honest validator, and wait here.
    hidden: Option<Vec<(u16, u16, Bytes)>>,
}

impl Lies {
    /// What arrives of a message to a validator whose wall clock reads `theirs`.
    pub fn pass(&mut self, from: u16, to: u16, theirs: Timestamp, bytes: &Bytes) -> Option<Bytes> {
        let (claim, is_to_liar) = (self.claims.get(&from), self.claims.contains_key(&to));
        if claim.is_none() && !is_to_liar {
            return Some(bytes.clone());
        }
        match (Message::decode(bytes).unwrap(), claim, &mut self.hidden) {
            (Message::Time { .. }, ..) if is_to_liar => None,
            (Message::Time { question, clock }, Some(by), _) => {
                let clock =
                    if self.flatter { theirs } else { Timestamp(clock.0.wrapping_add(*by)) };
                Some(Message::Time { question, clock }.encode())
            }
            (Message::Parcel(_), None, _) if self.abstain => None,
            (Message::Parcel(_) | Message::FetchedParcel(_), _, Some(hidden)) if !is_to_liar => {
                hidden.push((from, to, bytes.clone()));
                None
            }
            _ => Some(bytes.clone()),
        }
    }
}

/// The stamp of the vertex whose signing this effect logs, if it does.
pub fn stamp_in(effect: &Effect) -> Option<Timestamp> {
    match effect {
        Effect::Append(Record::Signed(hinted)) => Some(hinted.vertex.timestamp()),
        _ => None,
    }
}

pub struct Scene {
    pub network: Network,
    pub size: u16,
    /// The roles below this never lie.
    pub quorum: u16,
    /// The id of role 0.
    first: u16,
    nonces: Range<u64>,
}

impl Scene {
    pub fn new(size: u16) -> Self {
        let protocol = Protocol { checkpoint_heights: 64, ..Protocol::default() };
        let mut trial = Network::with_protocol(size, protocol);
        (0..size).for_each(|id| trial.start(id));
        while trial.height(0) == 0 {
            trial.run_ms(100);
        }
        let leader = trial.leaders_of(0, trial.status(0).round.0 + 1)[0];

        let mut network = Network::with_protocol(size, protocol);
        network.keeps_logs = true;
        network.fast.extend((0..size).map(|id| (id, TRUE_MS)));
        let quorum = network.chain.committee().quorum() as u16;
        Self { network, size, quorum, first: leader.0 + 1, nonces: 0..u64::MAX }
    }

    pub fn id(&self, role: u16) -> u16 {
        (self.first + role) % self.size
    }

    pub fn status(&self, role: u16) -> Status {
        self.network.status(self.id(role))
    }

    /// Sets these wall clocks so many ms from the truth.
    pub fn set(&mut self, roles: impl IntoIterator<Item = u16>, error: i64) {
        for role in roles {
            self.network.fast.insert(self.id(role), TRUE_MS.strict_add_signed(error));
        }
    }

    /// From now on the last `f` stamp with one error, and tell whoever asks another.
    pub fn lie(&mut self, stamp: i64, claim: i64) {
        self.set(self.quorum..self.size, stamp);
        for role in self.quorum..self.size {
            self.network.lies.claims.insert(self.id(role), claim.wrapping_sub(stamp) as u64);
        }
    }

    /// From now on the last `f` are honest, and have right clocks.
    pub fn stop_lying(&mut self) {
        self.set(self.quorum..self.size, 0);
        self.network.lies = Lies::default();
    }

    /// From now on the liars acknowledge no honest carrier's parcel.
    pub fn abstain(&mut self) {
        self.network.lies.abstain = true;
    }

    pub fn start(&mut self, roles: impl IntoIterator<Item = u16>) {
        self.launch(roles, Network::start);
    }

    /// Starts these again from their logs.
    pub fn boot(&mut self, roles: impl IntoIterator<Item = u16>) {
        self.launch(roles, |network, id| network.start_damaged(id, |_| ()));
    }

    /// Starts one again with only the first part of its log.
    pub fn damage(&mut self, role: u16, kept_percent: usize) {
        self.launch([role], |network, id| {
            network.start_damaged(id, |log| log.truncate(log.len() * kept_percent / 100));
        });
    }

    fn launch(&mut self, roles: impl IntoIterator<Item = u16>, start: impl Fn(&mut Network, u16)) {
        for role in roles {
            let id = self.id(role);
            let lies = self.network.lies.claims.contains_key(&id);
            self.network.tuning.hear_all_within =
                if lies { Duration::ZERO } else { Tuning::default().hear_all_within };
            start(&mut self.network, id);
        }
    }

    pub fn link(&mut self, roles: impl IntoIterator<Item = u16>, up: bool) {
        roles.into_iter().for_each(|role| self.network.link(self.id(role), up));
    }

    pub fn far(&mut self, roles: impl IntoIterator<Item = u16>, ms: u64) {
        roles.into_iter().for_each(|role| _ = self.network.far.insert(self.id(role), ms));
    }

    pub fn run(&mut self, ms: u64) {
        self.network.run_ms(ms);
    }

    /// Lets time pass in which nobody takes a step.
    pub fn stall(&mut self, ms: i64) {
        self.network.freeze_ms(ms as u64);
    }

    /// Takes so much of the last stall off these monotonic clocks, as in a suspended machine.
    pub fn slept(&mut self, roles: impl IntoIterator<Item = u16>, ms: i64) {
        for role in roles {
            *self.network.stood_still.entry(self.id(role)).or_default() += ms as u64;
        }
    }

    /// The time of role 0's last height.
    pub fn time(&self) -> Time {
        self.network.records(self.id(0)).next_back().unwrap().header().time()
    }

    pub fn truth(&self) -> Timestamp {
        Timestamp(TRUE_MS + self.network.now_ms())
    }

    /// The furthest that any stamp of these has been from the truth.
    pub fn worst_stamp(&self, roles: Range<u16>) -> u64 {
        let stamps = roles.flat_map(|role| &self.network.stamps[&self.id(role)]);
        stamps.map(|(stamp, ms)| stamp.0.abs_diff(TRUE_MS + ms)).max().unwrap()
    }

    /// A batch with no deadline.
    pub fn payment(&mut self) -> Batch {
        self.network.batch(self.nonces.next().unwrap(), u64::MAX, &[Transaction::Noop {}])
    }

    /// A batch with no deadline that takes the nonce of `draft`.
    pub fn withdrawal(&self, draft: &Batch) -> Batch {
        self.network.batch(draft.terms().first_nonce.0, u64::MAX, &[Transaction::Noop {}])
    }

    /// A co-signed batch that expires after `life` by a right clock.
    pub fn draft(&mut self, life: i64) -> Batch {
        let deadline =
            Time { ms: Timestamp(self.truth().0.strict_add_signed(life)), ..self.time() };
        self.network.draft(self.nonces.next().unwrap(), deadline)
    }

    pub fn submit(&mut self, role: u16, batch: &Batch) {
        self.network.submit(self.id(role), batch, 0);
    }

    /// A liar shows the honest one parcel of these, even if they have expired. Liars take turns by the second.
    pub fn carry_as_liar(&mut self, batches: &[&Batch]) {
        self.carry_as_liar_to(0..self.quorum, batches);
    }

    pub fn carry_as_liar_to(&mut self, roles: Range<u16>, batches: &[&Batch]) {
        let turn = (self.network.now_ms() / 1000) as u16 % (self.size - self.quorum);
        let (liar, round) = (self.id(self.quorum + turn), self.status(0).round.0 + 1);
        let batches = Vec::from_iter(batches.iter().map(|batch| batch.bytes().clone()));
        let parcel = Message::Parcel(self.network.parcel(round, liar, &batches));
        let others = roles.map(|role| self.id(role)).filter(|&id| id != liar);
        self.network.tell(liar, Vec::from_iter(others), parcel);
    }

    /// The liars carry and acknowledge a batch, and show it to nobody else until [`Self::reveal`].
    pub fn hide(&mut self, batch: &Batch) {
        self.network.lies.hidden = Some(Vec::new());
        self.submit(self.size - 1, batch);
    }

    pub fn reveal(&mut self) {
        let hidden = self.network.lies.hidden.take().unwrap();
        assert!(!hidden.is_empty(), "the liars have carried nothing");
        hidden.into_iter().for_each(|(from, to, bytes)| self.network.say_bytes(from, to, bytes));
    }

    /// The round of the anchor whose height settled it.
    pub fn anchor_of(&self, batch: &Batch) -> Option<Round> {
        let mut records = self.network.records(self.id(0));
        let record = records.rfind(|it| it.results.iter().any(|it| it.batch == batch.digest()))?;
        Some(Resume::of(&self.network.chain, record.header(), &record.resume).unwrap().round)
    }

    pub fn has_settled(&self, batch: &Batch) -> bool {
        self.anchor_of(batch).is_some()
    }

    /// Whether a height has ordered it, if only to drop it.
    pub fn was_ordered(&self, batch: &Batch) -> bool {
        let mut ordered = self.network.records(self.id(0)).flat_map(|it| &it.batches);
        ordered.any(|other| other.digest() == batch.digest())
    }

    /// Gives a batch to one carrier, once, and runs until it has settled or for `within_ms`.
    pub fn settles(&mut self, carrier: u16, batch: &Batch, within_ms: u64) -> bool {
        self.submit(carrier, batch);
        (0..within_ms / 50).any(|_| {
            self.run(50);
            self.has_settled(batch)
        })
    }

    #[track_caller]
    pub fn pays_within(&mut self, ms: u64) {
        let payment = self.payment();
        assert!(self.settles(0, &payment, ms), "a payment has waited for {ms} ms");
    }

    #[track_caller]
    pub fn trades_within(&mut self, ms: u64) {
        let draft = self.draft(10_000.max(ms as i64));
        assert!(self.settles(0, &draft, ms), "a good draft has waited for {ms} ms");
    }

    /// Wakes the chain with a payment. Its time must then be within a second of a clock with `error`.
    #[track_caller]
    pub fn has_the_time(&mut self, error: i64) {
        self.pays_within(2000);
        let off = self.time().ms.0 as i64 - self.truth().0 as i64 - error;
        assert!(off.abs() < 1000, "the chain's time is {off} ms out");
    }

    /// What holds whatever the clocks do.
    fn check_the_log(&self) {
        let records = || self.network.records(self.id(0));
        assert!(records().is_sorted_by_key(|record| record.header().time()), "the time has fallen");
        for record in records() {
            let expired = |batch: &&Batch| {
                batch.terms().deadline.is_some_and(|it| it < record.header().time())
            };
            for batch in record.batches.iter().filter(expired) {
                assert!(record.results.iter().all(|result| result.batch != batch.digest()));
            }
        }
    }
}
