//! The heights that protocol 9 makes of a graph.
//!
//! Its graph, commit rule and leaders are the present ones. Only its time, and its rule for parcels
//! with a co-signed batch, are its own.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::protocol::PRESENCE_SHARE;
use tidewater_types::{
    Batch, Chain, DecodeError, Height, Protocol, Reader, Round, Rules, Timestamp, ValidatorSet,
    Wire, wire_struct,
};

use crate::availability::{Readiness, RoundRobin};
use crate::commit::{
    History, decide_at_the_end, first_acknowledged, order_history, through_first_commit,
};
use crate::leaders::Schedule;
use crate::{Citation, Commit, Decision, Graph, Load, ParcelId, Slot, Vertex, decide};

/// How far an acknowledgement's stamp may be ahead of a height's time.
const ACK_LEAD_MS: u64 = 2000;
/// How many heights must find the clocks behind for a standstill.
const STANDSTILL_HEIGHTS: u8 = 40;
/// Begins the `cycle` of a part that gives its draft's date.
const DATE_MARK: [u8; 24] = [0xff; 24];
/// A draft with no date counts as made this long before it expires.
const UNDATED_LIFE_MS: u64 = 60_000;

/// When the chain's time last stood still, which ended every earlier draft.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Standstill {
    /// How many heights have found the clocks behind, and the time at the first of them.
    behind: u8,
    since: Timestamp,
    at: Option<Timestamp>,
}
wire_struct!(Standstill { behind, since, at });

impl Standstill {
    fn advance(&mut self, time: Timestamp, clocks: Timestamp) {
        if time.since(self.since) > ACK_LEAD_MS {
            *self = Self { at: self.at, ..Self::default() };
        }
        if time.since(clocks) > ACK_LEAD_MS {
            self.since = if self.behind == 0 { time } else { self.since };
            self.behind = self.behind.saturating_add(1);
            if self.behind >= STANDSTILL_HEIGHTS {
                self.at = Some(time);
            }
        }
    }
}

/// A header's ordering state is this, and then the [`Standstill`] unless that is the default.
#[derive(Clone, Debug)]
struct Prefix {
    height: Height,
    time: Timestamp,
    ordered: Vec<ValidatorSet>,
    schedule: Schedule,
    round_robin: RoundRobin,
    load: Load,
}
wire_struct!(Prefix { height, time, ordered[Protocol::MAX_COLLECTION_DEPTH as usize], schedule, round_robin, load });

/// The counterpart of an [`Orderer`](crate::Orderer). In its [`ParcelId`]s, `has_deadline` says
/// that some batch is co-signed.
#[derive(Clone, Debug)]
pub(super) struct Orderer9 {
    protocol: Protocol,
    prefix: Prefix,
    standstill: Standstill,
}

impl Orderer9 {
    /// Goes on from the ordering state of a certified height.
    pub(super) fn resume(chain: &Chain, resume: &Bytes) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(resume);
        let prefix = reader.take()?;
        let standstill = if reader.is_empty() { Standstill::default() } else { reader.take()? };
        Ok(Self { protocol: *chain.protocol(), prefix, standstill })
    }

    /// The collection round.
    pub(super) fn collected(&self) -> Round {
        self.prefix.schedule.after - self.protocol.collection_depth
    }

    /// Whether a parcel in `slot` can still be ordered.
    pub(super) fn is_open(&self, slot: Slot) -> bool {
        self.prefix.round_robin.is_open(slot, self.collected())
    }

    /// Whether the last height leaves this batch out of its parcels.
    pub(super) fn has_ended(&self, batch: &Batch) -> bool {
        let said = batch.part().and_then(|it| it.cycle.0.strip_prefix(&DATE_MARK)?.try_into().ok());
        let undated = batch.terms().expires_after().ms - UNDATED_LIFE_MS;
        let date = said.map_or(undated, |bytes| Timestamp(u64::from_le_bytes(bytes)));
        batch.signature_count() > 1 && Some(date) <= self.standstill.at
    }

    /// The next height, if the graph decides it.
    pub(super) fn next(&mut self, graph: &Graph) -> Option<Commit> {
        let (schedule, last) = (&self.prefix.schedule, graph.top() - 1);
        self.commit(graph, decide(graph, schedule.after + 1, last, |at| schedule.leaders_of(at)))
    }

    /// The next height by the closing rule.
    pub(super) fn next_at_the_end(&mut self, graph: &Graph) -> Option<Commit> {
        let (schedule, last) = (&self.prefix.schedule, graph.top() - 1);
        let leaders = |round| schedule.leaders_of(round);
        self.commit(graph, decide_at_the_end(graph, schedule.after + 1, last, leaders))
    }

    fn commit(&mut self, graph: &Graph, decisions: Vec<Decision>) -> Option<Commit> {
        let (anchor, decisions) = through_first_commit(decisions)?;
        let (round, floor, depth) =
            (anchor.slot.round, self.collected(), self.protocol.collection_depth);
        let last = self.prefix.schedule.after;
        let vertices = order_history(&mut self.prefix.ordered, graph, last, anchor, depth);

        let least = self.protocol.least_acks(graph.committee());
        let parcels = graph.acks().within_reach_of(least, graph.equivocators(), floor);
        let candidates = Vec::from_iter(parcels.into_iter().filter(|id| self.is_open(id.slot)));
        let present_from = round - depth.div_ceil(PRESENCE_SHARE);
        let firsts = candidates.iter().map(|parcel| first_acknowledged(graph, parcel));
        let history = History::above(graph, &[anchor], firsts.fold(present_from, Round::min) - 1);
        let present = history.authors_from(present_from);
        self.advance_time(graph, anchor, &history.downwards_to(present_from), &vertices);

        let mut ready = BTreeMap::new();
        for id in self.ready(graph, &history, present, &candidates) {
            ready.entry(id.slot).or_insert(id);
        }
        // No kind of parcel ran ahead of the others.
        let alike = ready.values().map(|id| ParcelId { has_deadline: false, ..*id }).collect();
        let Prefix { height, time, schedule, round_robin, load, .. } = &mut self.prefix;
        let taken = round_robin.take(alike, floor, self.protocol.height_weight, Rules::of(9));
        let parcels = Vec::from_iter(taken.iter().map(|id| ready[&id.slot]));

        let weight = parcels.iter().map(|parcel| u64::from(parcel.weight)).sum();
        *load = Load { of_last_height: weight, total: load.total + weight };
        *height = *height + 1;
        schedule.advance(anchor, &decisions, &vertices, present, (&self.protocol, Rules::of(9)));
        round_robin.lapse((round - depth).since(floor));
        let (height, time, mut resume) = (*height, (*time).into(), Vec::new());
        self.prefix.put(&mut resume);
        if self.standstill != Standstill::default() {
            self.standstill.put(&mut resume);
        }
        Some(Commit {
            height,
            time,
            decisions,
            vertices,
            parcels,
            in_doubt: Vec::new(),
            resume: resume.into(),
        })
    }

    /// `recent` are the vertices of those who are present, the newest first.
    fn advance_time(
        &mut self,
        graph: &Graph,
        anchor: Citation,
        recent: &[&Vertex],
        ordered: &[Vertex],
    ) {
        let parents = graph.parents(anchor, anchor.slot.round - 1);
        let mut seen = ValidatorSet::EMPTY;
        let newest = recent.iter().copied().chain(ordered.iter().rev());
        let of_present = median_stamp(newest.filter(|it| seen.insert(it.author())));
        let of_parents = median_stamp(parents.into_iter());
        let lags = of_present.since(of_parents) > ACK_LEAD_MS / 2;
        let clocks = if lags { of_present } else { of_parents };
        self.prefix.time = self.prefix.time.max(clocks);
        self.standstill.advance(self.prefix.time, clocks);

        // An author that accuses itself reports lost time.
        let reports = recent.iter().filter(|it| it.accused().contains(it.author()));
        let reporters: ValidatorSet = reports.map(|it| it.author()).collect();
        if reporters.len() >= graph.committee().one_honest() {
            self.standstill.at = Some(self.prefix.time);
        }
    }

    fn ready(
        &self,
        graph: &Graph,
        history: &History<'_>,
        present: ValidatorSet,
        candidates: &[ParcelId],
    ) -> Vec<ParcelId> {
        let committee = graph.committee();
        let readiness = Readiness::new(committee, &self.protocol, present);
        let until = Timestamp(self.prefix.time.0.saturating_add(ACK_LEAD_MS));
        let mut tallies = history.tally(candidates, until, |_, _| false);
        tallies.retain(|id, it| {
            let may_have_a_draft =
                committee.is_quorum(it.holders) && readiness.is_common(it.holders);
            it.timely.len() >= committee.one_honest() && (may_have_a_draft || !id.has_deadline)
        });
        readiness.select(tallies.into_iter().map(|(id, it)| (id, it.holders)))
    }
}

fn median_stamp<'a>(vertices: impl Iterator<Item = &'a Vertex>) -> Timestamp {
    let mut stamps = Vec::from_iter(vertices.map(Vertex::timestamp));
    let middle = stamps.len() / 2;
    *stamps.select_nth_unstable(middle).1
}
