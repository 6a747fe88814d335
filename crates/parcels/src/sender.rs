//! The venue's side: cutting cycles into parcels, coding them, the lot, the window and widening.
//!
//! Its driver calls [`Sender::poll`], uploads the [`Shipment`], calls [`Sender::sent`], and reports
//! each answer. A parcel that makes no progress goes back to its first unanswered stripe, as in
//! go-back-N, and is coded for twice as many carriers.
//!
//! Invariants: a batch is sent until it is answered, and is never signed again. The stripes of one
//! parcel are a chain, in which each batch names the one before in `after`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{
    Batch, Chain, Digest, Epoch, SecretKey, ValidatorId, VenueId, Wire, weight_of,
};

use crate::stripe::packed_bytes;
use crate::window::Window;
use crate::{Fair, Limits, Piece, Shape, Stripe};

/// Stripes aim at no more than this. Under overload, a small cycle waits while one is executed.
const STRIPE_WEIGHT: usize = 480 << 10;

/// After this many in a row a parcel gets a new name, in case its batches were dropped unnoticed.
/// By then it has gone to every validator.
const TIMEOUTS_OF_A_NAME: u32 = 7;

/// After a timeout, no piece is a spare and every carrier is drawn by lot for this long. So liars
/// that surround a venue delay under one cycle in a hundred, if it sends one every few seconds.
const WARY_FOR: Duration = Duration::from_secs(600);

/// One stripe, coded. All of it is uploaded before the next.
#[derive(Clone, Debug)]
pub struct Shipment {
    /// Each carrier, with its encoded [`Piece`].
    pub pieces: Vec<(ValidatorId, Bytes)>,
    /// The digests of its batches.
    pub batches: Vec<Digest>,
}

/// A stripe that has an unanswered batch.
struct Open {
    stripe: Stripe,
    unanswered: Vec<Batch>,
    /// When its last byte first left.
    sent_at: Option<Duration>,
    /// How many bytes were under way when it last left.
    behind: usize,
    /// True from its shipment until its parcel times out.
    is_under_way: bool,
}

struct Parcel {
    stripes: Vec<Open>,
    last_batch: Digest,
    /// True if a validator has said that it was ordered in vain.
    is_dropped: bool,
    /// Every validator, in the order in which they become its carriers.
    lot: Vec<ValidatorId>,
    /// How often it has timed out since its last answer.
    timeouts: u32,
    /// From when the timeout runs, if a stripe is under way.
    waits_since: Option<Duration>,
}

impl Parcel {
    fn bytes_under_way(&self) -> usize {
        self.stripes.iter().filter(|it| it.is_under_way).map(|it| it.stripe.contents.len()).sum()
    }

    /// Whether it is ordered only whole, and has begun to leave. No answer can then open the window
    /// before the rest has left.
    fn needs_the_rest(&self) -> bool {
        self.stripes[0].stripe.label.head.is_whole && self.stripes[0].is_under_way
    }
}

struct Cycle {
    listener: ValidatorId,
    /// The batches of each stripe of each parcel that has not begun.
    waiting: VecDeque<Vec<Vec<Batch>>>,
    parcels: Vec<Parcel>,
    /// True once a parcel has had all its timeouts. The pools may have no room for a whole one.
    has_stalled: bool,
}

impl Cycle {
    fn stripes(&self) -> impl Iterator<Item = &Open> {
        self.parcels.iter().flat_map(|parcel| &parcel.stripes)
    }

    fn bytes_under_way(&self) -> usize {
        self.parcels.iter().map(Parcel::bytes_under_way).sum()
    }

    /// The length of its next stripe, which may be of a new parcel if one `may_begin`.
    fn next_bytes(&self, may_begin: bool) -> Option<usize> {
        let begun = self.stripes().find(|it| !it.is_under_way).map(|it| it.stripe.contents.len());
        let new = self.waiting.front().filter(|_| may_begin);
        begun.or_else(|| new.map(|runs| runs[0].iter().map(packed_bytes).sum()))
    }
}

/// Sends one venue's cycles. It holds their batches until they are answered, and beside those the
/// stripes of at most [`Limits::OPEN_PARCELS`] parcels.
pub struct Sender {
    chain: Arc<Chain>,
    venue: VenueId,
    key: SecretKey,
    limits: Limits,
    rng: ChaCha20Rng,
    window: Window,
    /// By number, oldest first.
    cycles: BTreeMap<u64, Cycle>,
    cycle_of: BTreeMap<Digest, u64>,
    submitted: u64,
    fair: Fair<u64>,
    /// See [`Sender::prefer`].
    nearest: Vec<ValidatorId>,
    wary_until: Duration,
    /// The length of the stripe that is being uploaded, and since when.
    uploading: Option<(usize, Duration)>,
}

impl Sender {
    /// `seed` draws the carriers, so it must be random and secret.
    pub fn new(chain: Arc<Chain>, venue: VenueId, key: SecretKey, seed: [u8; 32]) -> Self {
        let limits = Limits::of(&chain);
        Self {
            chain,
            venue,
            key,
            limits,
            rng: ChaCha20Rng::from_seed(seed),
            window: Window::new(&limits),
            cycles: BTreeMap::new(),
            cycle_of: BTreeMap::new(),
            submitted: 0,
            fair: Fair::default(),
            nearest: Vec::new(),
            wary_until: Duration::ZERO,
            uploading: None,
        }
    }

    /// Takes the validators that seem to be up, nearest first. While no parcel times out, the pieces
    /// that a stripe needs go to the first of these, and the rest are spares.
    pub fn prefer(&mut self, mut nearest: Vec<ValidatorId>) {
        nearest.retain(|id| self.chain.committee().contains(*id));
        self.nearest = nearest;
    }

    /// Takes a cycle that this venue has signed or co-signed, whose receipts will be awaited at
    /// `listener`. A batch that is already here is left out.
    pub fn submit(&mut self, mut batches: Vec<Batch>, listener: ValidatorId) {
        self.submitted += 1;
        batches.retain(|batch| {
            let is_new = !self.cycle_of.contains_key(&batch.digest());
            self.cycle_of.entry(batch.digest()).or_insert(self.submitted);
            is_new
        });
        if !batches.is_empty() {
            let waiting = cut(&batches, &self.limits);
            self.cycles.insert(
                self.submitted,
                Cycle { listener, waiting, parcels: Vec::new(), has_stalled: false },
            );
        }
    }

    /// A new epoch has begun, whose validators know no earlier parcel. Every unanswered batch goes
    /// into a new one.
    pub fn enter_epoch(&mut self, chain: Arc<Chain>, listener: ValidatorId) {
        self.limits = Limits::of(&chain);
        (self.window, self.chain) = (Window::new(&self.limits), chain);
        self.cycle_of.clear();
        self.nearest.clear();
        for Cycle { waiting, parcels, .. } in std::mem::take(&mut self.cycles).into_values() {
            let begun = parcels.into_iter().flat_map(|it| it.stripes).map(|it| it.unanswered);
            self.submit(begun.chain(waiting.into_iter().flatten()).flatten().collect(), listener);
        }
    }

    /// A batch need not be sent any more: it has a final answer, or nobody waits for one.
    pub fn answered(&mut self, batch: Digest, now: Duration) {
        let Some(number) = self.cycle_of.remove(&batch) else { return };
        let cycle = self.cycles.get_mut(&number).expect("a cycle outlasts its batches");
        let strike =
            |run: &mut Vec<Batch>| run.extract_if(.., |it| it.digest() == batch).count() > 0;
        let mut begun = cycle.parcels.iter_mut();
        let found = begun.find_map(|parcel| {
            Some((parcel.stripes.iter_mut().position(|it| strike(&mut it.unanswered))?, parcel))
        });
        match found {
            Some((at, parcel)) if parcel.stripes[at].unanswered.is_empty() => {
                let Open { stripe, sent_at, behind, .. } = parcel.stripes.remove(at);
                if let Some(sent_at) = sent_at {
                    self.window.answered(stripe.contents.len(), behind, now - sent_at);
                }
                let waits = parcel.stripes.iter().any(|it| it.is_under_way && it.sent_at.is_some());
                (parcel.timeouts, parcel.waits_since) = (0, waits.then_some(now));
            }
            Some(_) => {}
            // Another instance of the venue has sent it, or it has expired.
            None => {
                let mut rest = Vec::from_iter(cycle.waiting.drain(..).flatten().flatten());
                strike(&mut rest);
                cycle.waiting = cut(&rest, &self.limits);
            }
        }
        cycle.parcels.retain(|parcel| !parcel.stripes.is_empty());
        if cycle.parcels.is_empty() && cycle.waiting.is_empty() {
            self.cycles.remove(&number);
        }
    }

    /// A validator says that a batch was ordered and dropped. That may be a lie, so its parcel gets
    /// a new name only if it also times out.
    pub fn dropped(&mut self, batch: Digest) {
        let cycle = self.cycle_of.get(&batch).and_then(|number| self.cycles.get_mut(number));
        for parcel in cycle.into_iter().flat_map(|cycle| &mut cycle.parcels) {
            let mut batches = parcel.stripes.iter().flat_map(|open| &open.unanswered);
            parcel.is_dropped |= batches.any(|it| it.digest() == batch);
        }
    }

    /// The epoch for which it signs.
    pub fn epoch(&self) -> Epoch {
        self.chain.epoch()
    }

    /// How many bytes of stripes are under way.
    pub fn bytes_under_way(&self) -> usize {
        self.cycles.values().map(Cycle::bytes_under_way).sum()
    }

    /// When to call [`Sender::poll`] if nothing else happens first.
    pub fn deadline(&self) -> Option<Duration> {
        let parcels = self.cycles.values().flat_map(|cycle| &cycle.parcels);
        let due = parcels.filter_map(|it| Some(it.waits_since? + self.window.timeout(it.timeouts)));
        due.min().filter(|_| self.uploading.is_none())
    }

    /// The next stripe to upload, if the last has been [sent](Sender::sent) and the window has room.
    pub fn poll(&mut self, now: Duration) -> Option<Shipment> {
        if self.uploading.is_some() {
            return None;
        }
        self.time_out(now);
        let number = self.next_cycle()?;
        let behind = self.bytes_under_way();
        let cycle = self.cycles.get_mut(&number)?;
        if cycle.next_bytes(false).is_none() {
            let runs = cycle.waiting.pop_front()?;
            let parcel = begin(runs, self.venue, cycle, &self.chain, &mut self.rng);
            cycle.parcels.push(parcel);
        }
        let (open, lot, widenings) = cycle.parcels.iter_mut().find_map(|parcel| {
            let open = parcel.stripes.iter_mut().find(|it| !it.is_under_way)?;
            Some((open, &parcel.lot, parcel.timeouts))
        })?;
        let bytes = open.stripe.contents.len();
        (open.is_under_way, open.behind, self.uploading) = (true, behind, Some((bytes, now)));
        // Stripes take the lot by turns, so that fewer connections outgrow TCP's first window.
        let mut shape = Shape::of_venue(bytes, lot.len(), widenings);
        let turn = usize::from(open.stripe.label.index) * shape.total % lot.len();
        let near = self.nearest.get(..shape.needed).filter(|_| self.wary_until <= now);
        shape.has_spares = near.is_some();
        let near = near.unwrap_or_default();
        let drawn = lot.iter().cycle().skip(turn).filter(|id| !near.contains(id));
        let carriers = Vec::from_iter(near.iter().chain(drawn).copied().take(shape.total));
        let pieces = Piece::deal_as(shape, &open.stripe, &carriers, &self.chain, &self.key);
        Some(Shipment {
            pieces: carriers.iter().copied().zip(pieces.iter().map(Wire::encode)).collect(),
            batches: open.unanswered.iter().map(Batch::digest).collect(),
        })
    }

    /// The last byte of the last shipment has left, or its carrier has been given up.
    pub fn sent(&mut self, now: Duration) {
        let (bytes, since) = self.uploading.take().expect("a shipment was being uploaded");
        self.window.uploaded(bytes, now - since);
        for parcel in self.cycles.values_mut().flat_map(|cycle| &mut cycle.parcels) {
            if parcel.needs_the_rest() && !parcel.stripes.iter().all(|it| it.is_under_way) {
                continue;
            }
            for open in parcel.stripes.iter_mut().filter(|it| it.is_under_way) {
                open.sent_at.get_or_insert(now);
                parcel.waits_since.get_or_insert(now);
            }
        }
    }

    /// Picks in fair order among the cycles whose next stripe has room. The last eighth of the
    /// window, and of the parcels, is only for a cycle that has nothing under way. The oldest parcel
    /// that needs its rest is outside the window.
    fn next_cycle(&mut self) -> Option<u64> {
        let outside = self.cycles.iter().find_map(|(number, cycle)| {
            Some((*number, cycle.parcels.iter().find(|it| it.needs_the_rest())?))
        });
        let taken = self.bytes_under_way() - outside.map_or(0, |(_, it)| it.bytes_under_way());
        let unsent = outside.filter(|(_, parcel)| parcel.stripes.iter().any(|it| !it.is_under_way));
        let (window, urgent) = (self.window.bytes(), unsent.map(|(number, _)| number));
        let parcels: usize = self.cycles.values().map(|cycle| cycle.parcels.len()).sum();
        assert!(parcels <= Limits::OPEN_PARCELS && taken <= 2 * Limits::PARCEL_BYTES);
        self.fair.serve(self.cycles.iter().filter_map(|(&number, cycle)| {
            let eighths = if cycle.bytes_under_way() == 0 { 8 } else { 7 };
            let bytes = cycle.next_bytes(parcels < Limits::OPEN_PARCELS * eighths / 8)?;
            let fits = urgent == Some(number) || taken + bytes <= window * eighths / 8;
            fits.then_some((number, bytes as u64, number))
        }))
    }

    fn time_out(&mut self, now: Duration) {
        for cycle in self.cycles.values_mut() {
            cycle.parcels.retain_mut(|parcel| {
                let timeout = self.window.timeout(parcel.timeouts);
                if parcel.waits_since.take_if(|since| *since + timeout <= now).is_none() {
                    return true;
                }
                self.window.timed_out();
                self.wary_until = now + WARY_FOR;
                parcel.timeouts += 1;
                parcel.lot.shuffle(&mut self.rng);
                parcel.stripes.iter_mut().for_each(|open| open.is_under_way = false);
                // Validators ignore a parcel that was ordered, or whose last nonce is used. What is
                // left of it then needs a new name.
                let is_alive = self.cycle_of.contains_key(&parcel.last_batch)
                    && !parcel.is_dropped
                    && parcel.timeouts < TIMEOUTS_OF_A_NAME;
                cycle.has_stalled |= parcel.timeouts >= TIMEOUTS_OF_A_NAME;
                if !is_alive {
                    let rest =
                        Vec::from_iter(parcel.stripes.drain(..).flat_map(|it| it.unanswered));
                    for runs in cut(&rest, &self.limits).into_iter().rev() {
                        cycle.waiting.push_front(runs);
                    }
                }
                is_alive
            });
        }
    }
}

/// Names a parcel, and draws its carriers.
fn begin(
    runs: Vec<Vec<Batch>>,
    venue: VenueId,
    cycle: &Cycle,
    chain: &Chain,
    rng: &mut ChaCha20Rng,
) -> Parcel {
    let mut lot = Vec::from_iter(chain.committee().members());
    lot.shuffle(rng);
    let last_batch = runs.iter().flatten().next_back().expect("a parcel has a batch").digest();
    let open = |(stripe, unanswered)| Open {
        stripe,
        unanswered,
        sent_at: None,
        behind: 0,
        is_under_way: false,
    };
    let mut stripes = Stripe::pack(&runs, venue, cycle.listener, rng.random());
    let fits = stripes[0].label.head.name().weight_at_once(0) <= chain.protocol().height_weight;
    stripes.iter_mut().for_each(|it| it.label.head.is_whole &= fits && !cycle.has_stalled);
    let stripes = stripes.into_iter().zip(runs).map(open);
    Parcel {
        stripes: stripes.collect(),
        last_batch,
        lot,
        is_dropped: false,
        timeouts: 0,
        waits_since: None,
    }
}

/// Cuts batches into stripes of about equal weight, and joins those that are a chain into parcels.
fn cut(batches: &[Batch], limits: &Limits) -> VecDeque<Vec<Vec<Batch>>> {
    let follows = |a: &Batch, b: &Batch| b.terms().after.is_some_and(|it| a.nonces().contains(&it));
    let mut parcels = VecDeque::<Vec<Vec<Batch>>>::new();
    let kind = |batch: &Batch| (batch.terms().venue, batch.terms().deadline);
    for mut rest in batches.chunk_by(|a, b| kind(a) == kind(b)) {
        // Each stripe counts as its parcel's heaviest, so a short last one would waste room.
        let weight: usize = rest.iter().map(weight_of).sum();
        let bytes: usize = rest.iter().map(packed_bytes).sum();
        let count = weight.div_ceil(STRIPE_WEIGHT).max(bytes.div_ceil(limits.stripe_bytes));
        // The last batch of the last parcel and that parcel's length, if it is a chain.
        let mut chain: Option<(&Batch, usize)> = None;
        while !rest.is_empty() {
            let run = split_off_stripe(&mut rest, weight.div_ceil(count), limits);
            let bytes = run.iter().map(packed_bytes).sum::<usize>();
            let is_chain = run.is_sorted_by(follows);
            let joined = chain.filter(|(last, length)| {
                is_chain && follows(last, &run[0]) && length + bytes <= Limits::PARCEL_BYTES
            });
            let has_room = |runs: &&mut Vec<_>| runs.len() < Limits::STRIPES.into();
            let length = match joined.zip(parcels.back_mut().filter(has_room)) {
                Some(((_, length), runs)) => {
                    runs.push(run.to_vec());
                    length + bytes
                }
                None => {
                    parcels.push_back(vec![run.to_vec()]);
                    bytes
                }
            };
            chain = run.last().filter(|_| is_chain).map(|last| (last, length));
        }
    }
    parcels
}

/// Takes batches until they weigh `aim`, or the next would not fit a stripe.
fn split_off_stripe<'a>(rest: &mut &'a [Batch], aim: usize, limits: &Limits) -> &'a [Batch] {
    let (mut weight, mut bytes) = (0, 0);
    let fit = rest.iter().take_while(|batch| {
        let is_short = weight < aim;
        (weight, bytes) = (weight + weight_of(batch), bytes + packed_bytes(batch));
        is_short && weight <= MAX_PARCEL_WEIGHT as usize && bytes <= limits.stripe_bytes
    });
    let count = fit.count();
    assert!(count > 0, "any batch fits a stripe");
    rest.split_off(..count).expect("they were counted")
}
