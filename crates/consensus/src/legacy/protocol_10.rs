//! The heights that protocol 10 makes of a graph.
//!
//! It has no lot. Its time is the upper median of the anchor's parents and nothing else, and a
//! deadline needs only `f + 1` timely acknowledgements. `vectors/transcript.json` pins it.

use bytes::Bytes;
use tidewater_types::protocol::{CLOCK_SLACK_MS, PRESENCE_SHARE};
use tidewater_types::{
    Chain, DecodeError, Height, Protocol, Round, Rules, Time, ValidatorSet, Wire, wire_struct,
};

use crate::availability::{Readiness, RoundRobin};
use crate::commit::{
    History, decide_at_the_end, first_acknowledged, order_history, through_first_commit,
};
use crate::leaders::Schedule;
use crate::{Citation, Commit, Decision, Graph, Load, Slot, Vertex, decide};

/// A header's ordering state.
#[derive(Clone, Debug)]
struct Prefix {
    height: Height,
    time: Time,
    /// The round of the anchor that last moved the time.
    moved_in: Round,
    ordered: Vec<ValidatorSet>,
    schedule: Schedule,
    round_robin: RoundRobin,
    load: Load,
}
wire_struct!(Prefix { height, time, moved_in, ordered[Protocol::MAX_COLLECTION_DEPTH as usize], schedule, round_robin, load });

/// The counterpart of an [`Orderer`](crate::Orderer).
#[derive(Clone, Debug)]
pub(super) struct Orderer10 {
    protocol: Protocol,
    prefix: Prefix,
}

impl Orderer10 {
    pub(super) fn first(chain: &Chain) -> Self {
        let prefix = Prefix {
            height: chain.base_height(),
            time: Time::default(),
            moved_in: Round(0),
            ordered: Vec::new(),
            schedule: Schedule::genesis(chain.committee(), chain.protocol()),
            round_robin: RoundRobin::default(),
            load: Load::default(),
        };
        Self { protocol: *chain.protocol(), prefix }
    }

    pub(super) fn resume(chain: &Chain, resume: &Bytes) -> Result<Self, DecodeError> {
        Ok(Self { protocol: *chain.protocol(), prefix: Prefix::decode(resume)? })
    }

    pub(super) fn collected(&self) -> Round {
        self.prefix.schedule.after - self.protocol.collection_depth
    }

    pub(super) fn is_open(&self, slot: Slot) -> bool {
        self.prefix.round_robin.is_open(slot, self.collected())
    }

    pub(super) fn next(&mut self, graph: &Graph) -> Option<Commit> {
        let (schedule, last) = (&self.prefix.schedule, graph.top() - 1);
        self.commit(graph, decide(graph, schedule.after + 1, last, |at| schedule.leaders_of(at)))
    }

    pub(super) fn next_at_the_end(&mut self, graph: &Graph) -> Option<Commit> {
        let (schedule, last) = (&self.prefix.schedule, graph.top() - 1);
        let leaders = |round| schedule.leaders_of(round);
        self.commit(graph, decide_at_the_end(graph, schedule.after + 1, last, leaders))
    }

    fn commit(&mut self, graph: &Graph, decisions: Vec<Decision>) -> Option<Commit> {
        let (anchor, decisions) = through_first_commit(decisions)?;
        let (round, floor, depth) =
            (anchor.slot.round, self.collected(), self.protocol.collection_depth);
        let (last, committee) = (self.prefix.schedule.after, graph.committee());
        let vertices = order_history(&mut self.prefix.ordered, graph, last, anchor, depth);

        let least = committee.quorum() - committee.max_faulty();
        let parcels = graph.acks().within_reach_of(least, graph.equivocators(), floor);
        let candidates = Vec::from_iter(parcels.into_iter().filter(|id| self.is_open(id.slot)));
        let present_from = round - depth.div_ceil(PRESENCE_SHARE);
        let firsts = candidates.iter().map(|parcel| first_acknowledged(graph, parcel));
        let history = History::above(graph, &[anchor], firsts.fold(present_from, Round::min) - 1);
        let present = history.authors_from(present_from);
        self.advance_time(graph, anchor);

        let until = self.prefix.time.ms + CLOCK_SLACK_MS;
        let mut tallies = history.tally(&candidates, until, |_, _| false);
        tallies.retain(|id, it| !id.has_deadline || it.timely.len() >= committee.one_honest());
        let ready = Readiness::new(committee, &self.protocol, present)
            .select(tallies.into_iter().map(|(id, it)| (id, it.holders)));

        let Prefix { height, time, schedule, round_robin, load, .. } = &mut self.prefix;
        let parcels = round_robin.take(ready, floor, self.protocol.height_weight, Rules::of(10));
        let weight = parcels.iter().map(|parcel| u64::from(parcel.weight)).sum();
        *load = Load { of_last_height: weight, total: load.total + weight };
        *height = *height + 1;
        schedule.advance(anchor, &decisions, &vertices, present, (&self.protocol, Rules::of(10)));
        round_robin.lapse((round - depth).since(floor));
        let (height, time) = (*height, *time);
        Some(Commit {
            height,
            time,
            decisions,
            vertices,
            parcels,
            in_doubt: Vec::new(),
            resume: self.prefix.encode(),
        })
    }

    fn advance_time(&mut self, graph: &Graph, anchor: Citation) {
        let Prefix { time, moved_in, .. } = &mut self.prefix;
        let mut parents = graph.parents(anchor, anchor.slot.round - 1);
        let middle = parents.len() / 2;
        let median = parents.select_nth_unstable_by_key(middle, |it| it.timestamp()).1.timestamp();
        let denies = |parent: &&Vertex| {
            time.ms.since(parent.timestamp()) > CLOCK_SLACK_MS && parent.draft().seen >= *moved_in
        };
        let falls = parents.into_iter().filter(denies).count() > middle;
        let next = Time { setbacks: time.setbacks + u64::from(falls), ms: median };
        if next > *time {
            (*time, *moved_in) = (next, anchor.slot.round);
        }
    }
}
