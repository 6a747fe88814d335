//! Hosts the next data plane, `tidewater-parcels`, on a chain that previews it.
//!
//! It takes the place of [`crate::parcels`] and [`crate::mempool`], which then stay empty. The rest
//! of the validator reaches it only through [`Parts::coded`](crate::seam::Parts).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_consensus::{Anchored, Selected, Selector};
use tidewater_ordering::Payload;
use tidewater_parcels::{self as parcels, Acks, Order, Output, Plane, Refusal, Vote};
use tidewater_store::StripeRecord;
use tidewater_types::{
    Batch, Height, HeightRecord, Round, UsedNonces, ValidatorId, ValidatorSet, VenueId, Verified,
    Wire,
};

use crate::context::Context;
use crate::finality::Carriers;
use crate::parcels::life_rounds;
use crate::{Config, Effect, Message, QueueFull, Record, Status, Urgency};

pub(crate) struct Coded {
    plane: Plane,
    /// How far a height's collection round is below its anchor's.
    collection_depth: u64,
    /// The peers that have asked for stripes which are not here.
    behind: ValidatorSet,
}

impl Coded {
    /// Starts after the height that left `selector`, with the stripes that the log held.
    pub(crate) fn new(config: &Config, selector: &Selector, logged: Vec<(Round, Bytes)>) -> Self {
        let collection_depth = life_rounds(config);
        let logged = logged.into_iter().map(|(round, it)| (round + (collection_depth - 1), it));
        let config = parcels::Config {
            chain: config.chain.clone(),
            id: config.id,
            uplink_bytes_per_s: config.tuning.uplink_mbit as usize * 125_000,
            unpacked_bytes: config.tuning.unpacked_bytes,
        };
        let plane = Plane::new(config, order_of(selector), logged.collect());
        Self { plane, collection_depth, behind: ValidatorSet::EMPTY }
    }

    pub(crate) fn carry(&mut self, venue: VenueId, piece: &Bytes) -> Result<(), Refusal> {
        self.plane.carry(venue, piece)
    }

    pub(crate) fn submit(
        &mut self,
        batch: Verified<Batch>,
        hold: Duration,
    ) -> Result<(), QueueFull> {
        self.plane.submit(batch, hold).or(Err(QueueFull))
    }

    pub(crate) fn hear(&mut self, from: ValidatorId, message: &Bytes, cx: &mut Context) {
        self.plane.receive(from, message, cx.now);
        self.carry_out(cx);
    }

    /// Forwards pieces and asks for repairs.
    pub(crate) fn step(&mut self, is_behind: bool, cx: &mut Context) {
        self.plane.step(is_behind, cx.now);
        self.carry_out(cx);
    }

    /// The peers that may need certified heights, since the last call.
    pub(crate) fn take_behind(&mut self) -> ValidatorSet {
        std::mem::take(&mut self.behind)
    }

    pub(crate) fn needs_rounds(&self) -> bool {
        self.plane.is_waiting()
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.plane.deadline()
    }

    /// The payload of our vertex of `round`. What it acknowledges goes to the log first.
    pub(crate) fn acknowledge(&mut self, round: Round, cx: &mut Context) -> Bytes {
        let payload = self.plane.acknowledge(round, cx.now);
        self.carry_out(cx);
        payload
    }

    /// Makes a height of a committed anchor, which orders these `vertices`.
    pub(crate) fn decide(
        &mut self,
        selector: &mut Selector,
        anchored: Anchored,
        vertices: &[Payload],
    ) -> Selected {
        let round = anchored.round;
        selector.next_coded(anchored, |height, timely_until| {
            let vote = |it: &Payload| Vote {
                author: it.author,
                is_timely: it.stamp <= timely_until,
                acks: Acks::read(&it.bytes),
            };
            let votes = vertices.iter().filter(|it| !it.bytes.is_empty()).map(vote);
            let stripes = self.plane.decide(height, round, &Vec::from_iter(votes));
            let weight = stripes.iter().map(|it| u64::from(it.id.name.weight)).sum();
            (weight, self.plane.order().encode())
        })
    }

    /// Goes on from a height that was taken from peers.
    pub(crate) fn jump(&mut self, selector: &Selector) {
        self.plane.jump(order_of(selector));
    }

    /// The batches of an ordered height, if all are here, and where their venues wait.
    pub(crate) fn unpack(
        &mut self,
        height: Height,
        now: Duration,
    ) -> Option<(Vec<Batch>, Carriers)> {
        let stripes = self.plane.unpack(height, now)?;
        let listeners = stripes.iter().map(|(listener, it)| (*listener, it.len())).collect();
        Some((stripes.into_iter().flat_map(|(_, batches)| batches).cloned().collect(), listeners))
    }

    pub(crate) fn executed(&mut self, now: Duration) {
        self.plane.executed(now);
    }

    pub(crate) fn certified(&mut self, record: &HeightRecord) {
        let committed = record.results.iter().map(|result| result.batch).collect();
        self.plane.settle_relays(record.height(), &record.batches, committed);
        let spent = record.results.iter().flat_map(|result| result.spent());
        self.plane.certified(record.height(), record.header().time(), spent);
    }

    pub(crate) fn set_nonces(&mut self, nonces: BTreeMap<VenueId, UsedNonces>) {
        self.plane.set_nonces(nonces);
    }

    pub(crate) fn describe(&self, status: &mut Status) {
        let held = self.plane.gauges();
        status.queue_stalled_ms = self.plane.stalled_for().as_millis() as u64;
        status.queued_bytes = held.queued_bytes;
        status.parcel_bytes = held.piece_bytes + held.pooled_bytes + held.ordered_bytes;
        (status.parcels_fetched, status.parcels_refused) = (held.repaired, held.refused);
    }

    fn carry_out(&mut self, cx: &mut Context) {
        for output in self.plane.outputs() {
            match output {
                Output::Broadcast(bytes) => {
                    cx.outbox.broadcast(&Message::Piece(bytes), Urgency::Now)
                }
                Output::Ask(peer, bytes) => cx.outbox.send(peer, &Message::AskRepair(bytes)),
                Output::Answer(peer, bytes) => cx.outbox.send(peer, &Message::Repair(bytes)),
                Output::Log { until, prefix, batches } => {
                    // The first height that collects this round has an anchor past `until`.
                    let round = until - (self.collection_depth - 1);
                    let record = Record::Stripe(StripeRecord { round, prefix, batches });
                    cx.outbox.push(Effect::Append(record));
                }
                Output::Release { until, height, prefix } => {
                    let round = until - (self.collection_depth - 1);
                    let record = Record::Stripe(StripeRecord::release(round, height, prefix));
                    cx.outbox.push(Effect::Append(record));
                }
                Output::Behind(peer) => drop(self.behind.insert(peer)),
                Output::Misbehaved(peer, fault) => {
                    tracing::debug!(%peer, "a piece was refused, since {fault}");
                    cx.nonsense(peer, "sent a false piece");
                }
            }
        }
    }
}

fn order_of(selector: &Selector) -> Order {
    let decode = |state| Order::decode(state).expect("an honest validator encoded it");
    selector.coded().map(decode).unwrap_or_default()
}
