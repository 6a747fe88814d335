//! Whole batches, from callers that code nothing. The validator that is handed them is their
//! **relay**: it packs them into parcels of its own, and sends those whole to everyone.
//!
//! A liar can relay copies of any batch that it has seen. So each relay has a small budget at every
//! validator, which gets back the weight of the batches that commit.
//!
//! Invariant: a batch stays until it has been ordered, or the ledger would refuse it for good.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::protocol::MAX_PARCEL_WEIGHT;
use tidewater_types::{Batch, Budget, Digest, Round, ValidatorId, VenueId, weight_of};

use super::GIVE_UP_HEIGHTS;
use super::past::Past;
use super::shares::Shares;
use crate::stripe::packed_bytes;
use crate::{Fair, Limits, Name, Refusal, Source, Stripe};

/// What all relays together may waste in a second, and have under way.
const WASTE_WEIGHT_PER_S: usize = 4 << 20;
const WINDOW_WEIGHT: usize = 32 << 20;
/// A parcel costs at least this, since each takes room in every vertex.
const LEAST_COST: usize = 32 << 10;
/// One venue may use one part in this many of a relay's budget.
const VENUE_PARTS: usize = 4;
/// Further batches wait, and so share parcels.
const OPEN_PARCELS: usize = 32;

/// A parcel is usually ordered within this many heights.
fn overdue_heights(limits: &Limits) -> u32 {
    8 * limits.depth as u32
}

/// A relay's budget, with room for `slack` more weight.
pub(super) fn budget(limits: &Limits, slack: usize) -> Budget {
    part_of_budget(limits, 1, slack)
}

fn part_of_budget(limits: &Limits, parts: usize, slack: usize) -> Budget {
    let window = (WINDOW_WEIGHT / limits.validators).max(2 * MAX_PARCEL_WEIGHT as usize);
    Budget::new(WASTE_WEIGHT_PER_S / limits.validators / parts, window / parts + slack)
}

/// What a parcel of `weight` takes from those budgets, and what that much gives back if it commits.
pub(super) fn cost(weight: usize) -> usize {
    if weight == 0 { 0 } else { weight.max(LEAST_COST) }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It came with a hold, which ends then.
    Held(Duration),
    /// Its hold has ended, and another parcel of it has been here for so many heights since.
    Watched(u32),
    Due,
    Sent(Name),
    /// So many heights ago. If a checkpoint skips that height, its fate is never learnt.
    Ordered(u32),
}

/// One venue's batches, in the order of their arrival.
struct Line {
    batches: Vec<(Batch, Stage)>,
    budget: Budget,
}

struct Sent {
    stripe: Stripe,
    heights_waited: u32,
}

pub(super) struct Relay {
    me: ValidatorId,
    limits: Limits,
    lines: BTreeMap<VenueId, Line>,
    known: BTreeSet<Digest>,
    /// Those that have come again with no hold.
    urged: BTreeSet<Digest>,
    shares: Shares,
    sent: BTreeMap<Name, Sent>,
    budget: Budget,
    fair: Fair<VenueId>,
    /// When there may next be something to pack.
    pub(super) pack_at: Option<Duration>,
}

impl Relay {
    pub(super) fn new(me: ValidatorId, limits: &Limits) -> Self {
        Self {
            me,
            limits: *limits,
            lines: BTreeMap::new(),
            known: BTreeSet::new(),
            urged: BTreeSet::new(),
            shares: Shares::default(),
            sent: BTreeMap::new(),
            budget: budget(limits, 0),
            fair: Fair::default(),
            pack_at: None,
        }
    }

    /// The weight of its batches, which is more than their memory.
    pub(super) fn weight(&self) -> usize {
        self.shares.total()
    }

    pub(super) fn submit(&mut self, batch: Batch, until: Option<Duration>) -> Result<(), Refusal> {
        let (venue, weight) = (batch.terms().venue, weight_of(&batch));
        self.pack_at = Some(Duration::ZERO);
        if self.known.contains(&batch.digest()) {
            self.urged.extend(until.is_none().then(|| batch.digest()));
            return Ok(());
        }
        if !self.shares.admits(venue.into(), weight, Limits::RELAY_QUEUE_WEIGHT) {
            return Err(Refusal::Full);
        }
        self.shares.add(venue.into(), weight, Limits::RELAY_QUEUE_WEIGHT);
        self.known.insert(batch.digest());
        let budget = part_of_budget(&self.limits, VENUE_PARTS, 0);
        let line = self.lines.entry(venue).or_insert(Line { batches: Vec::new(), budget });
        line.batches.push((batch, until.map_or(Stage::Due, Stage::Held)));
        Ok(())
    }

    /// Packs the batches that are due, in fair order, as far as the budgets go. `pooled` gives the
    /// digests of a venue's batches that are in the pool.
    pub(super) fn pack(
        &mut self,
        pooled: impl Fn(VenueId) -> BTreeSet<Digest>,
        round: Round,
        now: Duration,
    ) -> Vec<Stripe> {
        self.pack_at = None;
        for (&venue, line) in &mut self.lines {
            let pooled = std::cell::LazyCell::new(|| pooled(venue));
            for (batch, stage) in &mut line.batches {
                *stage = match *stage {
                    Stage::Sent(_) | Stage::Ordered(..GIVE_UP_HEIGHTS) => *stage,
                    _ if self.urged.contains(&batch.digest()) => Stage::Due,
                    Stage::Held(until) if now < until => {
                        self.pack_at = Some(until.min(self.pack_at.unwrap_or(until)));
                        *stage
                    }
                    Stage::Held(_) if pooled.contains(&batch.digest()) => Stage::Watched(0),
                    Stage::Watched(heights) if heights < overdue_heights(&self.limits) => *stage,
                    _ => Stage::Due,
                };
            }
        }
        self.urged.clear();
        std::iter::from_fn(|| self.pack_one(round, now)).collect()
    }

    fn pack_one(&mut self, round: Round, now: Duration) -> Option<Stripe> {
        let under_way: usize = self.sent.values().map(|it| it.stripe.contents.len()).sum();
        // A stripe can take twice its length in a pool, and a peer may be a height behind.
        let has_room = self.sent.len() < OPEN_PARCELS && 4 * under_way < self.limits.relay_bytes;
        if !has_room || !self.budget.allows(now) {
            return None;
        }
        let lines = self.lines.iter_mut().filter(|(_, line)| line.budget.allows(now));
        let (line, places) = self.fair.serve(lines.filter_map(|(&venue, line)| {
            let (places, weight) = line.next_run();
            (weight > 0).then_some((venue, weight as u64, (line, places)))
        }))?;
        let run = Vec::from_iter(places.iter().map(|&at| line.batches[at].0.clone()));
        let (source, salt) = (Source::Relay(self.me), round.0.to_le_bytes());
        let stripe = Stripe::pack(&[run], source, self.me, salt).remove(0);
        let name = stripe.label.head.name();
        places.into_iter().for_each(|at| line.batches[at].1 = Stage::Sent(name));
        line.budget.spend(cost(name.weight as usize), now);
        self.budget.spend(cost(name.weight as usize), now);
        self.sent.insert(name, Sent { stripe: stripe.clone(), heights_waited: 0 });
        Some(stripe)
    }

    /// So much `weight` of a venue's has committed in one of our parcels.
    pub(super) fn refund(&mut self, venue: VenueId, weight: usize, now: Duration) {
        self.budget.refund(cost(weight), now);
        self.lines.entry(venue).and_modify(|line| line.budget.refund(cost(weight), now));
        self.pack_at = Some(now);
    }

    /// Takes batches that have been ordered, in whoever's parcel.
    pub(super) fn ordered<'a>(&mut self, batches: impl Iterator<Item = &'a Batch>) {
        let ours =
            BTreeSet::from_iter(batches.map(Batch::digest).filter(|it| self.known.contains(it)));
        let all = self.lines.values_mut().flat_map(|line| &mut line.batches);
        all.filter(|it| ours.contains(&it.0.digest())).for_each(|it| it.1 = Stage::Ordered(0));
    }

    /// Forgets those of a certified height. One that was dropped there may be handed in again.
    pub(super) fn certified<'a>(&mut self, batches: impl Iterator<Item = &'a Batch>) {
        if !self.known.is_empty() {
            let gone = BTreeSet::from_iter(batches.map(Batch::digest));
            self.remove(|batch| gone.contains(&batch.digest()));
        }
    }

    /// Forgets the batches that can no longer commit.
    pub(super) fn remove_dead(&mut self, past: &Past) {
        self.remove(|batch| past.is_dead_batch(batch));
    }

    fn remove(&mut self, is_gone: impl Fn(&Batch) -> bool) {
        for (&venue, line) in &mut self.lines {
            for (batch, _) in line.batches.extract_if(.., |(batch, _)| is_gone(batch)) {
                self.known.remove(&batch.digest());
                self.shares.remove(venue.into(), weight_of(&batch));
            }
            line.batches.shrink_to(2 * line.batches.len());
        }
    }

    /// After a height, gives the parcels that are overdue, to be sent again.
    pub(super) fn sweep(&mut self, past: &Past) -> Vec<Stripe> {
        self.sent.retain(|_, it| past.is_open(it.stripe.label.id(), &it.stripe.label.head));
        for (_, stage) in self.lines.values_mut().flat_map(|line| &mut line.batches) {
            match stage {
                Stage::Watched(heights) | Stage::Ordered(heights) => *heights += 1,
                // A parcel dies with its last batch, and the rest then need another.
                Stage::Sent(name) if !self.sent.contains_key(name) => {
                    *stage = if past.next(name) == 0 { Stage::Due } else { Stage::Ordered(0) };
                }
                _ => {}
            }
            self.pack_at = Some(Duration::ZERO);
        }
        let overdue = self.sent.values_mut().filter_map(|sent| {
            sent.heights_waited += 1;
            sent.heights_waited
                .is_multiple_of(overdue_heights(&self.limits))
                .then(|| sent.stripe.clone())
        });
        overdue.collect()
    }
}

impl Line {
    /// The places of the first due batches that fit one stripe, and their weight.
    fn next_run(&self) -> (Vec<usize>, usize) {
        let (mut places, mut weight, mut bytes, mut deadline) = (Vec::new(), 0, 0, None);
        let due = self.batches.iter().enumerate().filter(|(_, it)| it.1 == Stage::Due);
        for (at, (batch, _)) in due {
            // Parcels overtake each other, and the ledger would drop a batch that came too soon.
            let waits = self.batches[..at].last().is_some_and(|(before, stage)| {
                batch.terms().after.is_some_and(|after| before.nonces().contains(&after))
                    && !matches!(stage, Stage::Ordered(_))
                    && places.last() != Some(&(at - 1))
            });
            if waits {
                continue;
            }
            bytes += packed_bytes(batch);
            if *deadline.get_or_insert(batch.terms().deadline) != batch.terms().deadline
                || bytes > Limits::LEAST_STRIPE_BYTES
                || weight + weight_of(batch) > MAX_PARCEL_WEIGHT as usize
            {
                break;
            }
            weight += weight_of(batch);
            places.push(at);
        }
        (places, weight)
    }
}
