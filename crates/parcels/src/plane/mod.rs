//! One validator's side of the data plane.
//!
//! ```text
//! venue's piece -> queue -> every peer's rings -> pool -> heights -> execution
//!                                  ^                         |
//!                                  +------ repair pieces ----+
//! ```
//!
//! Invariant: whatever is acknowledged has been checked, goes to the log before the vertex does,
//! and is held until it can no longer be ordered, or its height is certified.

mod heights;
mod held;
mod pace;
mod past;
mod pool;
mod queue;
mod relay;
mod rings;
mod shares;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::protocol::{MAX_PARCEL_WEIGHT, SIGNATURE_WEIGHT};
use tidewater_types::{
    Batch, Budget, Chain, DecodeError, Digest, Height, Nonce, Round, Time, UnpackedAllowance,
    UsedNonces, ValidatorId, VenueId, Verified, Wire, weight_of,
};

use self::heights::Heights;
use self::held::Held;
use self::pace::Pace;
use self::past::Past;
use self::pool::{Account, Pool};
use self::queue::{Place, Queue};
use self::relay::Relay;
use self::rings::Rings;
use crate::{Limits, Message, Order, Ordered, Piece, Source, Stripe, StripeId, Supply, Vote};

/// A parcel is given up after this many heights without progress.
const GIVE_UP_HEIGHTS: u32 = 256;
/// Pieces take this share of the uplink.
const UPLINK_PERCENT: usize = 80;

/// One validator's own settings. No height depends on them.
#[derive(Clone, Debug)]
pub struct Config {
    /// The chain, in the epoch that is being ordered.
    pub chain: Arc<Chain>,
    /// Which validator this is.
    pub id: ValidatorId,
    /// How fast it can send to all its peers together.
    pub uplink_bytes_per_s: usize,
    /// The memory in which batches wait for execution decoded.
    pub unpacked_bytes: usize,
}

/// Something that the host must do.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send an encoded [`Message`] to every peer.
    Broadcast(Bytes),
    /// Send a peer a request.
    Ask(ValidatorId, Bytes),
    /// Send a peer a piece that it has asked for.
    Answer(ValidatorId, Bytes),
    /// Append a stripe to the log, ahead of the vertex that is being signed.
    Log {
        /// It may go once a height with a later anchor than this is in the log.
        until: Round,
        /// The start of its encoding.
        prefix: Bytes,
        /// The rest: each of these after its length.
        batches: Vec<Bytes>,
    },
    /// Append to the log that this certified height has ordered the stripe of `prefix`. A start
    /// after that height then need not load it.
    Release {
        /// As late as in any [`Output::Log`] of that stripe.
        until: Round,
        /// The height.
        height: Height,
        /// As in [`Output::Log`].
        prefix: Bytes,
    },
    /// This peer has asked for a stripe that is not here, and may need certified heights.
    Behind(ValidatorId),
    /// This peer has sent what no honest validator sends.
    Misbehaved(ValidatorId, Fault),
}

/// What is wrong with a message or a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// It does not decode.
    #[error("it is malformed: {0}")]
    Malformed(#[from] DecodeError),
    /// The venue has not signed it for this carrier and this epoch.
    #[error("its venue has not signed it for this carrier in this epoch")]
    Forged,
    /// Its sender coded it, and it does not decode to a sound stripe of its name.
    #[error("it is not a piece of a sound stripe of that name")]
    FalseRepair,
}

/// Why a validator does not carry a venue's piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// It will never be carried.
    #[error("the piece is refused, since {0}")]
    Invalid(#[from] Fault),
    /// Only its own venue may hand it over. Anyone else could spend that venue's share.
    #[error("the piece belongs to venue {0}; send it with that venue's key")]
    OtherVenue(VenueId),
    /// The venue's share of the queue is full.
    #[error("too many of this venue's pieces or batches wait here; send it again later")]
    Full,
    /// The chain runs the other data plane.
    #[error("this chain does not preview `parcels`; send whole batches")]
    NotPreviewed,
}

/// What a [`Plane`] holds, and what it has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gauges {
    /// Venues' pieces that wait to be forwarded, and the weight of their whole batches.
    pub queued_bytes: usize,
    /// Peers' pieces.
    pub piece_bytes: usize,
    /// Stripes that are not ordered.
    pub pooled_bytes: usize,
    /// Stripes that are.
    pub ordered_bytes: usize,
    /// Stripes that came only after they were ordered.
    pub repaired: u64,
    /// Stripes that were rebuilt and found false.
    pub refused: u64,
}

/// The data plane of one validator, in one epoch.
pub struct Plane {
    config: Config,
    limits: Limits,
    order: Order,
    past: Past,
    queue: Queue,
    relay: Relay,
    rings: Rings,
    pool: Pool,
    heights: Heights,
    pace: Pace,
    unpacked: UnpackedAllowance,
    /// What may be forwarded to each peer, read from each, and sent to each as repairs.
    forwarding: Budget,
    reading: Vec<Budget>,
    serving: Vec<Budget>,
    /// What each peer may relay.
    relaying: Vec<Budget>,
    /// When the queue may next have something to forward.
    forward_at: Option<Duration>,
    /// The time of the last step, and of the last in which a stripe went to execution.
    now: Duration,
    ordered_at: Duration,
    /// The weight of each height that execution has, and when it began on the first.
    executing: VecDeque<u64>,
    executing_since: Duration,
    counts: Gauges,
    outputs: Vec<Output>,
}

impl Plane {
    /// Starts after a height that left `order`, with the surviving [`Output::Log`] records.
    pub fn new(config: Config, order: Order, logged: Vec<(Round, Bytes)>) -> Self {
        let (limits, committee) = (Limits::of(&config.chain), config.chain.committee());
        let share = config.uplink_bytes_per_s / (limits.validators - 1).max(1);
        let (pace, repairs) = (share * UPLINK_PERCENT / 100, share / 2);
        let mut plane = Self {
            limits,
            order,
            past: Past::default(),
            queue: Queue::default(),
            relay: Relay::new(config.id, &limits),
            // This validator may see a refund later than the relay does.
            relaying: vec![relay::budget(&limits, MAX_PARCEL_WEIGHT as usize); limits.validators],
            rings: Rings::new(&limits),
            pool: Pool::new(config.id, &limits),
            heights: Heights::default(),
            pace: Pace::default(),
            unpacked: UnpackedAllowance::new(config.unpacked_bytes),
            forwarding: Budget::new(pace, pace / 50),
            reading: vec![Budget::new(pace + repairs, 2 * limits.ring_bytes); limits.validators],
            serving: vec![Budget::new(repairs, limits.ring_bytes); limits.validators],
            forward_at: None,
            now: Duration::ZERO,
            ordered_at: Duration::ZERO,
            executing: VecDeque::new(),
            executing_since: Duration::ZERO,
            counts: Gauges::default(),
            outputs: Vec::new(),
            config,
        };
        // A stripe may have been logged again for longer.
        let mut logged = logged;
        logged.sort_by_key(|(until, _)| *until);
        for (until, record) in logged.into_iter().rev() {
            const CHECKED: &str = "the log's checksums cover a stripe that was checked";
            let stripe = Stripe::decode(&record).expect(CHECKED);
            if !plane.pool.has(stripe.label.id()) {
                let batches = stripe.open(None).expect(CHECKED);
                let held = Held::new(stripe, batches, committee);
                plane.pool.add(held, Account::Recovered, Some(until));
            }
        }
        plane.sweep();
        plane
    }

    /// The ordering state after the last height.
    pub fn order(&self) -> &Order {
        &self.order
    }

    /// Whether it needs rounds to go on.
    pub fn is_waiting(&self) -> bool {
        self.pool.bytes() + self.queue.bytes() + self.relay.weight() > 0
    }

    /// How long a stripe that this validator has sent to everyone has waited, with no stripe of
    /// anyone's being ordered. So no venue can raise it, to make a validator look unhealthy.
    pub fn stalled_for(&self) -> Duration {
        let since = self.pool.first_spread_at(&self.past).map(|at| at.max(self.ordered_at));
        self.now.saturating_sub(since.unwrap_or(self.now))
    }

    /// When to call [`Plane::step`] if nothing comes first. Requests are repeated by any step.
    pub fn deadline(&self) -> Option<Duration> {
        self.forward_at.into_iter().chain(self.relay.pack_at).min()
    }

    /// A snapshot.
    pub fn gauges(&self) -> Gauges {
        Gauges {
            queued_bytes: self.queue.bytes() + self.relay.weight(),
            piece_bytes: self.rings.bytes(),
            pooled_bytes: self.pool.bytes(),
            ordered_bytes: self.heights.bytes(),
            ..self.counts
        }
    }

    /// Takes what the host must do, in order.
    pub fn outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Takes an encoded [`Piece`] to forward, from a caller who has proved to be `venue`.
    pub fn carry(&mut self, venue: VenueId, piece: &Bytes) -> Result<(), Refusal> {
        // A copy, since the caller's buffer may be much larger than what the queue is charged.
        let piece = Piece::decode(&Bytes::copy_from_slice(piece)).map_err(Fault::from)?;
        let id = piece.label.id();
        if let Source::Venue(other) = id.name.source
            && other != venue
        {
            return Err(Refusal::OtherVenue(other));
        }
        if piece.signature.is_none() {
            return Err(Fault::Forged.into());
        }
        let coding = self.check(self.config.id, &piece, true)?;
        // A venue takes overload for loss, and sends again. Forwarding that would add to the load.
        let is_of_use = self.past.is_open(id, &piece.label.head) && !self.pool.holds_back(id);
        if is_of_use && !self.queue.push(id, coding, piece) {
            return Err(Refusal::Full);
        }
        self.forward_at = Some(Duration::ZERO);
        Ok(())
    }

    /// Takes a whole batch to relay. With a `hold`, it goes only if no parcel of it has come by then,
    /// or if that parcel is not soon ordered. Repeats are harmless.
    pub fn submit(&mut self, batch: Verified<Batch>, hold: Duration) -> Result<(), Refusal> {
        if self.past.is_dead_batch(&batch) {
            return Ok(());
        }
        self.relay.submit(Batch::clone(&batch), (!hold.is_zero()).then(|| self.now + hold))
    }

    /// Takes an encoded [`Message`] from a peer.
    pub fn receive(&mut self, from: ValidatorId, message: &Bytes, now: Duration) {
        let taken = Message::decode(message).map_err(Fault::from).and_then(|it| match it {
            Message::Piece(piece) => self.hear_piece(from, *piece, message.len(), now),
            Message::Request(stripes) => {
                self.serve(from, &stripes, now);
                Ok(())
            }
        });
        self.outputs.extend(taken.err().map(|fault| Output::Misbehaved(from, fault)));
    }

    /// Forwards what is due, and asks for what ordered heights lack. A validator that `is_behind`
    /// asks for nothing, since it is fetching those heights whole.
    pub fn step(&mut self, is_behind: bool, now: Duration) {
        self.now = now;
        // A validator that is behind does not know which batches have committed.
        if self.relay.pack_at.take_if(|at| *at <= now).is_some() && !is_behind {
            let pooled = |owner| self.pool.batches_of(owner);
            let packed = self.relay.pack(pooled, self.order.round(), now);
            packed.iter().for_each(|stripe| self.send_own(stripe));
        }
        if self.forward_at.is_some_and(|at| at <= now) {
            self.forward(now);
        }
        if !is_behind {
            let mut requests = self.heights.requests(&self.limits, now);
            requests.remove(&self.config.id);
            let ask = |(holder, stripes)| Output::Ask(holder, Message::Request(stripes).encode());
            self.outputs.extend(requests.into_iter().map(ask));
        }
    }

    /// The payload of our vertex of `round`. The records that this adds to [`Plane::outputs`] must
    /// be durable before that vertex is sent.
    pub fn acknowledge(&mut self, round: Round, now: Duration) -> Bytes {
        self.pool.grant(&self.order, &self.past, &mut self.pace, now);
        self.pool.acknowledge(round, &self.order, &self.past, &mut self.outputs).payload()
    }

    /// Makes `height` of the anchor of `round`, and gives its stripes.
    pub fn decide(&mut self, height: Height, round: Round, votes: &[Vote]) -> Vec<Ordered> {
        let chain = &self.config.chain;
        let (committee, room) = (chain.committee(), chain.protocol().height_weight);
        let least_timely = committee.timely_acks(chain.version());
        let list = self.order.next(round, votes, committee, least_timely, room);
        self.heights.push(height, list.clone());
        for Ordered { id, .. } in &list {
            if let Some(held) = self.pool.take(*id) {
                self.heights.fill(*id, held);
            }
        }
        self.sweep();
        list
    }

    /// Goes on from a later height, which was taken from peers.
    pub fn jump(&mut self, order: Order) {
        assert!(order.round() >= self.order.round(), "heights rise");
        self.order = order;
        self.sweep();
    }

    /// For execution, the batches of each of a height's stripes with its [listener], if all are
    /// here. [`Plane::executed`] must follow.
    ///
    /// [listener]: crate::Head::listener
    pub fn unpack(
        &mut self,
        height: Height,
        now: Duration,
    ) -> Option<Vec<(ValidatorId, &[Batch])>> {
        let stripes = self.heights.whole(height)?;
        self.relay.ordered(stripes.iter().flat_map(|held| &held.batches));
        if !stripes.is_empty() {
            self.ordered_at = now;
        }
        if self.executing.is_empty() {
            self.executing_since = now;
        }
        let weights = stripes.iter().map(|held| u64::from(held.stripe.label.head.weight));
        self.executing.push_back(weights.sum());
        Some(stripes.iter().map(|it| (it.stripe.label.head.listener, &it.batches[..])).collect())
    }

    /// Execution has finished the oldest height that [`Plane::unpack`] gave it.
    pub fn executed(&mut self, now: Duration) {
        let weight = self.executing.pop_front().expect("it was unpacked");
        self.pace.executed(weight, now - std::mem::replace(&mut self.executing_since, now));
    }

    /// Takes a certified height's batches, and the digests of those that `committed`.
    /// [`Plane::certified`] must follow.
    pub fn settle_relays(
        &mut self,
        height: Height,
        batches: &[Batch],
        mut committed: BTreeSet<Digest>,
    ) {
        self.relay.certified(batches.iter());
        for Held { stripe, batches, .. } in self.heights.whole(height).unwrap_or_default() {
            // Of two copies, the first has committed.
            let weight =
                batches.iter().filter(|it| committed.remove(&it.digest())).map(weight_of).sum();
            match stripe.label.head.source {
                Source::Relay(id) if id == self.config.id => {
                    self.relay.refund(stripe.label.head.owner, weight, self.now);
                }
                Source::Relay(id) => {
                    self.relaying[id.index()].refund(relay::cost(weight), self.now)
                }
                Source::Venue(_) => {}
            }
        }
    }

    /// A height is certified and has gone to the log, with this time and these used nonces.
    pub fn certified(
        &mut self,
        height: Height,
        time: Time,
        spent: impl IntoIterator<Item = (VenueId, RangeInclusive<Nonce>)>,
    ) {
        self.past.time = time;
        spent.into_iter().for_each(|(venue, nonces)| self.past.spend(venue, nonces));
        self.relay.remove_dead(&self.past);
        let until = pool::logged_until(&self.order);
        for held in self.heights.whole(height).unwrap_or_default() {
            self.outputs.push(Output::Release { until, height, prefix: held.stripe.prefix() });
        }
        self.heights.release(height);
    }

    /// Takes the used nonces of a checkpoint, or of the state at a start.
    pub fn set_nonces(&mut self, nonces: BTreeMap<VenueId, UsedNonces>) {
        self.past.nonces = nonces;
    }

    /// The digest of the coding of a carrier's piece. A signature that is `passed_on` is always
    /// checked, or a venue could have us blamed for it. Otherwise one for each coding is enough.
    fn check(&self, carrier: ValidatorId, piece: &Piece, passed_on: bool) -> Result<Digest, Fault> {
        let coding = piece.coding(carrier, &self.limits).ok_or(DecodeError::Invalid("piece"))?;
        let is_trusted = piece.signature.is_none() || !passed_on && self.rings.knows(&coding);
        if is_trusted || piece.is_signed(coding, &self.config.chain) {
            Ok(coding)
        } else {
            Err(Fault::Forged)
        }
    }

    fn has_use_for(&self, from: ValidatorId, id: StripeId, piece: &Piece) -> bool {
        let is_new = self.past.is_open(id, &piece.label.head) && !self.pool.has(id);
        self.heights.lacks(id) || is_new && (piece.signature.is_some() || piece.is_relayed_by(from))
    }

    fn hear_piece(
        &mut self,
        from: ValidatorId,
        piece: Piece,
        bytes: usize,
        now: Duration,
    ) -> Result<(), Fault> {
        let id = piece.label.id();
        if self.has_use_for(from, id, &piece) && self.reading[from.index()].allows(now) {
            self.reading[from.index()].spend(cost_of(bytes), now);
            let coding = self.check(from, &piece, false)?;
            if piece.is_relayed_by(from) && !self.rings.knows(&coding) {
                let budget = &mut self.relaying[from.index()];
                if !budget.allows(now) {
                    return Ok(());
                }
                budget.spend(relay::cost(id.name.weight as usize), now);
            }
            self.keep(from, id, coding, piece);
        }
        Ok(())
    }

    fn keep(&mut self, from: ValidatorId, id: StripeId, coding: Digest, piece: Piece) {
        let bytes = piece.shape.bytes;
        let is_repair = piece.signature.is_none();
        if self.rings.add(from, coding, piece) {
            self.rebuild(id, bytes, &coding, is_repair);
        }
    }

    /// Rebuilds and checks a stripe of `bytes`. If it has no room yet, its pieces stay.
    fn rebuild(&mut self, id: StripeId, bytes: usize, coding: &Digest, is_repair: bool) {
        let (chain, is_ordered) = (&self.config.chain, self.heights.lacks(id));
        let is_needless = self.pool.has(id) || id.index < self.past.next(&id.name);
        if !is_ordered && (is_needless || !self.pool.has_place(&id.name)) {
            return self.rings.discard(coding);
        }
        let most = most_footprint(id, bytes, chain);
        let account = self.pool.room(id, most, Limits::SHARED_BYTES, &self.past);
        if !is_ordered && account.is_none() {
            return;
        }
        let (stripe, senders) = self.rings.rebuild(coding);
        // Honest validators have checked the signatures in a stripe that is ordered.
        let is_signed = |batches: &Vec<_>| is_ordered || Batch::verify_all(batches, chain).is_ok();
        let Some(batches) = stripe.open(Some(&self.unpacked)).filter(is_signed) else {
            self.counts.refused += 1;
            // A carrier cannot know that its venue's coding is false. A holder made its own.
            let liars = senders.iter().filter(|_| is_repair);
            return self.outputs.extend(liars.map(|it| Output::Misbehaved(it, Fault::FalseRepair)));
        };
        let held = Held::new(stripe, batches, chain.committee());
        match account.filter(|_| !is_ordered) {
            Some(account) => self.pool.add(held, account, None),
            None => {
                self.counts.repaired += 1;
                self.heights.fill(id, held);
            }
        }
    }

    /// Queues a stripe that we relay. If the queue is full, it goes when it is overdue.
    fn send_own(&mut self, stripe: &Stripe) {
        let piece = Piece::relayed(stripe, self.config.id);
        let coding = piece.coding(self.config.id, &self.limits).expect("we made it");
        if !self.pool.holds_back(stripe.label.id()) {
            self.queue.push(stripe.label.id(), coding, piece);
            self.forward_at = Some(Duration::ZERO);
        }
    }

    fn forward(&mut self, now: Duration) {
        let spare_at = self.queue.time_spares(now);
        while self.forwarding.allows(now) {
            // A piece goes out even if its stripe is rebuilt here. Otherwise liars could feed the
            // slow carriers, and so starve everyone else.
            let place = |id: StripeId, bytes| {
                let most = most_footprint(id, bytes, &self.config.chain);
                if self.pool.has(id) {
                    Place::Pooled
                } else if self.pool.has_place(&id.name)
                    && self.pool.room(id, most, Limits::FORWARD_BYTES, &self.past).is_some()
                {
                    Place::Free
                } else {
                    Place::None
                }
            };
            let Some((coding, piece)) = self.queue.pop(place, self.limits.depth as u32, now) else {
                self.forward_at = spare_at;
                return;
            };
            let message = Message::Piece(piece.clone().into()).encode();
            self.forwarding.spend(cost_of(message.len()), now);
            self.outputs.push(Output::Broadcast(message));
            let id = piece.label.id();
            let is_enough = piece.shape.needed == 1;
            if self.has_use_for(self.config.id, id, &piece) {
                self.keep(self.config.id, id, coding, piece);
            }
            if is_enough {
                self.pool.note_spread(id, now);
            }
        }
        self.forward_at = Some(now + self.forwarding.wait(now) + Duration::from_millis(1));
    }

    fn serve(&mut self, peer: ValidatorId, stripes: &[(StripeId, Supply)], now: Duration) {
        let committee = self.config.chain.committee();
        let (budget, mut is_behind) = (&mut self.serving[peer.index()], false);
        for &(id, supply) in stripes.iter().filter(|it| Supply::all(committee).contains(&it.1)) {
            if !budget.allows(now) {
                break;
            }
            let held = self.heights.get_mut(id).or_else(|| self.pool.get_mut(id));
            let piece = held.map(|it| it.repair(committee, supply, self.config.id));
            budget.spend(cost_of(piece.as_ref().map_or(0, Bytes::len)), now);
            is_behind |= piece.is_none();
            self.outputs.extend(piece.map(|piece| Output::Answer(peer, piece)));
        }
        self.outputs.extend(is_behind.then_some(Output::Behind(peer)));
    }

    /// Frees what the last height has made needless, and uses the room.
    fn sweep(&mut self) {
        self.order.marks().for_each(|(parcel, next)| self.past.note_ordered(parcel, next));
        self.pool.sweep(&self.order, &mut self.past);
        self.queue.sweep(|id, head| self.past.is_open(id, head));
        for (id, bytes, coding) in self.rings.complete() {
            self.rebuild(id, bytes, &coding, false);
        }
        self.relay.sweep(&self.past).iter().for_each(|stripe| self.send_own(stripe));
        if self.queue.bytes() > 0 {
            self.forward_at = Some(Duration::ZERO);
        }
    }
}

/// What a message costs its budgets. A short one counts for the signature that it takes to check.
fn cost_of(bytes: usize) -> usize {
    bytes.max(2048)
}

/// The most that a stripe of `bytes` can take once it is opened, since each batch has a weight.
fn most_footprint(id: StripeId, bytes: usize, chain: &Chain) -> usize {
    let batches = (id.name.weight / SIGNATURE_WEIGHT) as usize;
    Held::footprint(bytes, batches, chain.committee())
}
