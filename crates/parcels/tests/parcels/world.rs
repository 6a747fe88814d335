//! Planes and senders in lock step. Each round's vertices are ordered by the next round's anchor.
//!
//! Every round checks that the honest make the same height, and that each can execute it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_parcels::{
    Ack, Acks, Config, Fault, Limits, Message, Name, Order, Output, Piece, Plane, Sender, Source,
    Stripe, Vote,
};
use tidewater_types::{
    AccountId, AccountRange, AssetId, Batch, BatchTerms, Chain, Genesis, Height, Nonce, Posting,
    Round, SecretKey, Time, Transaction, ValidatorEntry, ValidatorId, ValidatorSet, VenueId,
    Verified, Wire,
};

pub const ROUND: Duration = Duration::from_millis(100);

pub fn key(venue: u16) -> SecretKey {
    let mut seed = [1; 32];
    seed[..2].copy_from_slice(&venue.to_le_bytes());
    SecretKey::from_seed(seed)
}

pub fn chain(validators: u16, venues: u16) -> Arc<Chain> {
    let entry = |id| ValidatorEntry {
        key: key(u16::MAX - id).public(),
        address: String::new(),
        api: String::new(),
    };
    let (asset, venue) = (AssetId(0), VenueId(0));
    let account = AccountRange { count: 1, asset, venue, balance: 1, mandates: None, funder: None };
    let genesis = Genesis {
        name: "parcels".into(),
        test: true,
        assets: vec!["USD".into()],
        venues: (0..venues).map(|venue| key(venue).public()).collect(),
        validators: (0..validators).map(entry).collect(),
        accounts: vec![account],
        ..Genesis::default()
    };
    Arc::new(Chain::new(genesis).unwrap())
}

pub fn terms(chain: &Chain, venue: u16, nonce: u64) -> BatchTerms {
    let (venue, first_nonce) = (VenueId(venue), Nonce(nonce));
    BatchTerms { chain: chain.id(), venue, first_nonce, deadline: None, after: None }
}

/// A batch of one transaction, and of about `bytes`.
pub fn sign(chain: &Chain, terms: BatchTerms, bytes: usize) -> Batch {
    let posting = |at| Posting { account: AccountId((1 << 28) + at as u32), delta: 1 << 61 };
    let settle = Transaction::Settle((0..(bytes / 14).max(2)).map(posting).collect());
    Batch::sign(chain, &key(terms.venue.0), terms, &[settle]).unwrap()
}

/// Batches with these nonces, each of which but the venue's first names the one before.
pub fn cycle(chain: &Chain, venue: u16, nonces: std::ops::Range<u64>, bytes: usize) -> Vec<Batch> {
    let first = nonces.start;
    let link = |nonce| BatchTerms {
        after: (nonce > first).then(|| Nonce(nonce - 1)),
        ..terms(chain, venue, nonce)
    };
    nonces.map(|nonce| sign(chain, link(nonce), bytes)).collect()
}

/// A parcel with a stripe for each batch.
pub fn parcel(batches: &[Batch]) -> Vec<Stripe> {
    Stripe::pack(
        &Vec::from_iter(batches.chunks(1).map(Vec::from)),
        batches[0].terms().venue,
        ValidatorId(0),
        [0; 8],
    )
}

pub fn ids(range: std::ops::Range<u16>) -> Vec<ValidatorId> {
    range.map(ValidatorId).collect()
}

pub struct World {
    pub chain: Arc<Chain>,
    /// The honest validators, who are the first. The others do only what a test has them do.
    pub planes: Vec<Plane>,
    pub senders: BTreeMap<VenueId, Sender>,
    /// These hear nothing that is forwarded.
    pub deaf: ValidatorSet,
    /// What the next anchor orders.
    pub votes: Vec<Vote>,
    pub committed: Vec<Batch>,
    pub blamed: Vec<(ValidatorId, Fault)>,
    /// The bytes of the repairs that were sent to liars.
    pub alms: usize,
    /// The bytes of the pieces that were sent to everyone.
    pub forwarded: usize,
    pub round: Round,
    logs: Vec<Vec<(Round, Bytes)>>,
}

impl World {
    pub fn new(validators: u16, liars: u16, venues: u16) -> Self {
        let chain = chain(validators, venues);
        let start = |id| start(&chain, id, Order::default(), Vec::new());
        Self {
            planes: (0..validators - liars).map(start).collect(),
            senders: BTreeMap::new(),
            deaf: ValidatorSet::EMPTY,
            votes: Vec::new(),
            committed: Vec::new(),
            blamed: Vec::new(),
            alms: 0,
            forwarded: 0,
            round: Round(0),
            logs: vec![Vec::new(); validators.into()],
            chain,
        }
    }

    pub fn now(&self) -> Duration {
        ROUND * self.round.0 as u32
    }

    pub fn liars(&self) -> Vec<ValidatorId> {
        self.chain.committee().members().skip(self.planes.len()).collect()
    }

    pub fn submit(&mut self, batches: &[Batch]) {
        let (venue, chain) = (batches[0].terms().venue, self.chain.clone());
        let seed = [self.round.0 as u8; 32];
        let sender =
            self.senders.entry(venue).or_insert(Sender::new(chain, venue, key(venue.0), seed));
        sender.submit(batches.to_vec(), ValidatorId(0));
    }

    /// Hands a validator whole batches.
    pub fn relay(&mut self, by: usize, batches: &[Batch], hold: Duration) {
        for batch in batches {
            self.planes[by].submit(Verified::vouch(batch.clone()), hold).unwrap();
        }
    }

    /// Codes a stripe for `carriers`, and hands the honest ones their pieces. Gives all the pieces.
    pub fn hand(&mut self, stripe: &Stripe, carriers: &[ValidatorId]) -> Vec<Piece> {
        let Source::Venue(venue) = stripe.label.head.source else { panic!("only venues code") };
        let pieces = Piece::deal(stripe, carriers, &self.chain, &key(venue.0));
        for (carrier, piece) in carriers.iter().zip(&pieces) {
            if let Some(plane) = self.planes.get_mut(carrier.index()) {
                plane.carry(venue, &piece.encode()).unwrap();
            }
        }
        pieces
    }

    /// A liar shows these validators a stripe of one piece, which its venue coded for that liar.
    pub fn show(&mut self, stripe: &Stripe, to: &[ValidatorId]) {
        let liar = self.liars()[0];
        let piece = self.hand(stripe, &[liar]).remove(0);
        to.iter().for_each(|to| self.tell(liar, *to, &Message::Piece(piece.clone().into())));
    }

    pub fn tell(&mut self, from: ValidatorId, to: ValidatorId, message: &Message) {
        let now = self.now();
        self.planes[to.index()].receive(from, &message.encode(), now);
    }

    /// Every liar acknowledges a whole parcel.
    pub fn vouch(&mut self, name: Name) {
        let acks =
            Acks { seen: self.round, ranges: vec![Ack { name, start: 0, end: name.stripes }] };
        let vote = |author| Vote { author, is_timely: true, acks: acks.clone() };
        self.votes.extend(self.liars().into_iter().map(vote));
    }

    /// Every honest validator starts again, with only the records that its log must still have.
    pub fn cut_power(&mut self) {
        for (id, (plane, log)) in (0..).zip(self.planes.iter_mut().zip(&mut self.logs)) {
            let order = Order::decode(&plane.order().encode()).unwrap();
            log.retain(|(until, _)| *until >= order.round());
            *plane = start(&self.chain, id, order, log.clone());
        }
    }

    pub fn run(&mut self, rounds: u64) {
        (0..rounds).for_each(|_| self.step());
    }

    /// Runs until `batch` has committed, and says how many rounds that took.
    pub fn settle(&mut self, batch: &Batch) -> u64 {
        let from = self.round;
        while !self.committed.contains(batch) {
            assert!(self.round < from + 1000, "{batch:?} never commits");
            self.step();
        }
        self.round.since(from)
    }

    fn step(&mut self) {
        self.round = self.round + 1;
        let (round, height, now) = (self.round, Height(self.round.0), self.now());
        for (venue, sender) in &mut self.senders {
            while let Some(shipment) = sender.poll(now) {
                for (carrier, piece) in shipment.pieces {
                    self.planes.get_mut(carrier.index()).map(|it| it.carry(*venue, &piece));
                }
                sender.sent(now);
            }
        }
        self.deliver();
        let votes = std::mem::take(&mut self.votes);
        for (id, plane) in (0..).zip(&mut self.planes) {
            let payload = plane.acknowledge(round, now);
            assert!(payload.len() <= Acks::MAX_BYTES);
            let (author, acks) = (ValidatorId(id), Acks::read(&payload));
            self.votes.push(Vote { author, is_timely: true, acks });
            plane.decide(height, round, &votes);
        }
        self.deliver();
        self.execute(height);
    }

    fn execute(&mut self, height: Height) {
        let (now, limits, mut heights) = (self.now(), Limits::of(&self.chain), Vec::new());
        for plane in &mut self.planes {
            let stripes = plane.unpack(height, now).expect("an ordered stripe cannot be had");
            let batches = Vec::from_iter(stripes.into_iter().flat_map(|it| it.1).cloned());
            plane.executed(now);
            // As a ledger would, this drops a batch whose `after` lies ahead.
            let admitted =
                batches.iter().filter(|it| it.terms().after < Some(*it.nonces().start()));
            plane.settle_relays(height, &batches, admitted.clone().map(Batch::digest).collect());
            plane.certified(
                height,
                Time::default(),
                admitted.map(|it| (it.terms().venue, it.nonces())),
            );
            let held = plane.gauges();
            let held =
                held.queued_bytes + held.piece_bytes + held.pooled_bytes + held.ordered_bytes;
            assert!(held <= limits.memory_bytes());
            heights.push((batches, plane.order().clone()));
        }
        assert!(heights.iter().all(|it| *it == heights[0]), "height {height} forks");
        for batch in heights.swap_remove(0).0 {
            self.senders.values_mut().for_each(|sender| sender.answered(batch.digest(), now));
            self.committed.push(batch);
        }
    }

    fn deliver(&mut self) {
        let now = self.now();
        let mut awake = VecDeque::from(ids(0..self.planes.len() as u16));
        while let Some(from) = awake.pop_front() {
            self.planes[from.index()].step(false, now);
            for output in self.planes[from.index()].outputs() {
                match output {
                    Output::Broadcast(message) => {
                        self.forwarded += message.len();
                        let honest = ValidatorSet::below(self.planes.len());
                        for to in (honest - self.deaf).iter().filter(|to| *to != from) {
                            self.planes[to.index()].receive(from, &message, now);
                        }
                    }
                    Output::Ask(to, message) | Output::Answer(to, message)
                        if to.index() < self.planes.len() =>
                    {
                        self.planes[to.index()].receive(from, &message, now);
                        awake.push_back(to);
                    }
                    Output::Answer(_, message) => self.alms += message.len(),
                    Output::Log { until, prefix, batches } => {
                        let mut record = prefix.to_vec();
                        batches.iter().for_each(|batch| batch.put(&mut record));
                        self.logs[from.index()].push((until, record.into()));
                    }
                    Output::Misbehaved(peer, fault) => {
                        assert!(peer.index() >= self.planes.len(), "{peer} is honest: {fault}");
                        self.blamed.push((peer, fault));
                    }
                    Output::Ask(..) | Output::Behind(_) => {}
                    Output::Release { prefix, .. } => {
                        self.logs[from.index()].retain(|(_, record)| !record.starts_with(&prefix));
                    }
                }
            }
        }
    }
}

fn start(chain: &Arc<Chain>, id: u16, order: Order, logged: Vec<(Round, Bytes)>) -> Plane {
    let (chain, id) = (chain.clone(), ValidatorId(id));
    let config = Config { chain, id, uplink_bytes_per_s: 125_000_000, unpacked_bytes: 0 };
    Plane::new(config, order, logged)
}
