//! Batches that venues have handed in, from then until they are ordered.
//!
//! A venue may ask this validator to stand by: to propose a batch only if nobody else is seen to.
//! That is how it escapes a validator that sits on the batch, at no cost in bandwidth when none does.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tidewater_consensus::{MAX_PAYLOAD_BYTES, Orderer};
use tidewater_types::{Batch, Digest, Round, VenueId, Verified};

use crate::QueueFull;

/// Another's vertex that is still unordered this far below the last anchors is given up on.
const ORDERED_WITHIN_ROUNDS: u64 = 3;
/// What an entry costs beside its batch.
const BYTES_FOR_AN_ENTRY: usize = 256;

#[derive(Clone, Copy)]
enum Stage {
    Ready,
    StandingBy { until: Duration },
    Proposed(Round),
}

struct Entry {
    batch: Verified<Batch>,
    stage: Stage,
}

#[derive(Clone, Copy)]
struct Sighting {
    round: Round,
    ordered: bool,
}

pub(crate) struct Mempool {
    capacity: usize,
    /// By order of arrival, which is the order of proposal.
    entries: BTreeMap<u64, Entry>,
    arrivals: u64,
    by_digest: HashMap<Digest, u64>,
    bytes: usize,
    bytes_by_venue: BTreeMap<VenueId, usize>,
    /// Batches in the graph, until they are certified or collected. A venue's request to stand by
    /// may arrive after the vertex that makes it needless.
    sightings: HashMap<Digest, Sighting>,
    sighted_in: BTreeMap<Round, Vec<Digest>>,
}

fn cost(batch: &Batch) -> usize {
    batch.bytes().len() + BYTES_FOR_AN_ENTRY
}

impl Mempool {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            capacity,
            entries: BTreeMap::new(),
            arrivals: 0,
            by_digest: HashMap::new(),
            bytes: 0,
            bytes_by_venue: BTreeMap::new(),
            sightings: HashMap::new(),
            sighted_in: BTreeMap::new(),
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Takes a batch, to propose at once or to stand by with until the given time.
    pub(crate) fn submit(
        &mut self,
        batch: Verified<Batch>,
        stand_by_until: Option<Duration>,
    ) -> Result<(), QueueFull> {
        let stage = stand_by_until.map_or(Stage::Ready, |until| Stage::StandingBy { until });
        if let Some(entry) =
            self.by_digest.get(&batch.digest()).and_then(|at| self.entries.get_mut(at))
        {
            if let (Stage::StandingBy { .. }, Stage::Ready) = (entry.stage, stage) {
                entry.stage = Stage::Ready;
            }
            return Ok(());
        }
        let ordered = self.sightings.get(&batch.digest()).is_some_and(|seen| seen.ordered);
        if ordered && stand_by_until.is_some() {
            return Ok(());
        }

        // A venue may hold no more than is left for all the others, so none can crowd them out.
        let held = self.bytes_by_venue.entry(batch.terms().venue).or_default();
        if *held + self.bytes >= self.capacity {
            return Err(QueueFull);
        }
        *held += cost(&batch);
        self.bytes += cost(&batch);
        self.arrivals += 1;
        self.by_digest.insert(batch.digest(), self.arrivals);
        self.entries.insert(self.arrivals, Entry { batch, stage });
        Ok(())
    }

    /// The batches for this validator's vertex in `round`, oldest first.
    pub(crate) fn propose(
        &mut self,
        round: Round,
        orderer: &Orderer,
        now: Duration,
    ) -> Vec<Verified<Batch>> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for entry in self.entries.values_mut() {
            let is_due = match entry.stage {
                Stage::Ready => true,
                Stage::Proposed(at) => at <= orderer.collected(),
                Stage::StandingBy { until } => {
                    let sighting = self.sightings.get(&entry.batch.digest());
                    let in_hand =
                        |seen: &Sighting| seen.round + ORDERED_WITHIN_ROUNDS > orderer.round();
                    now >= until && !sighting.is_some_and(in_hand)
                }
            };
            if is_due {
                bytes += entry.batch.bytes().len();
                if bytes > MAX_PAYLOAD_BYTES {
                    break;
                }
                entry.stage = Stage::Proposed(round);
                batches.push(entry.batch.clone());
            }
        }
        batches
    }

    /// Notes batches in a vertex that this validator will cite.
    pub(crate) fn sighted(&mut self, round: Round, batches: &[Batch]) {
        for batch in batches {
            self.sightings.entry(batch.digest()).or_insert_with(|| {
                self.sighted_in.entry(round).or_default().push(batch.digest());
                Sighting { round, ordered: false }
            });
        }
    }

    pub(crate) fn ordered(&mut self, batches: &[Batch]) {
        for batch in batches {
            if let Some(sighting) = self.sightings.get_mut(&batch.digest()) {
                sighting.ordered = true;
            }
            if let Some(at) = self.by_digest.remove(&batch.digest()) {
                self.entries.remove(&at);
                self.bytes -= cost(batch);
                *self.bytes_by_venue.entry(batch.terms().venue).or_default() -= cost(batch);
            }
        }
    }

    /// Forgets the sightings of a certified height, whose dropped batches may be sent again.
    pub(crate) fn certified(&mut self, batches: &[Batch], collected: Round) {
        let kept = self.sighted_in.split_off(&(collected + 1));
        let stale = std::mem::replace(&mut self.sighted_in, kept).into_values().flatten();
        for digest in batches.iter().map(Batch::digest).chain(stale) {
            self.sightings.remove(&digest);
        }
    }
}
