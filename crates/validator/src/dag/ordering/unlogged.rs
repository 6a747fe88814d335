//! What stopped validators' logs hold above their last height, and the heights that follow from it.
//!
//! A receipt is given before its height is on any disk. What is on disk by then is the graph.
//!
//! Invariant: nothing here is trusted. Vertices are checked again, and parcels go by their digests.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_consensus::legacy::AnyOrderer;
use tidewater_consensus::{Commit, Graph, Valid};
use tidewater_ledger::{InDoubt, may_be_rationed};
use tidewater_store::{CoreKind, CoreRecord};
use tidewater_types::{Batch, Chain, Header, Height, HeightRecord, Opened, Parcel, Time, Wire};

use crate::Hinted;

/// Uncollected vertices and unordered parcels, each in its encoding.
#[derive(Clone, Debug, Default)]
pub struct UnloggedGraph {
    /// The vertices, with hints at the twins that they cite.
    pub vertices: Vec<Bytes>,
    /// The parcels.
    pub parcels: Vec<Bytes>,
}

/// A height that may have been made, and that no log need hold.
#[derive(Clone, Debug)]
pub struct UnloggedHeight {
    /// Its number.
    pub height: Height,
    /// Its time, which counts only this epoch's setbacks.
    pub time: Time,
    /// `None` if one of its parcels is not at hand.
    pub batches: Option<Vec<Batch>>,
    /// Those that may have come after its time.
    pub doubts: InDoubt,
    /// Whether execution may have no room for some.
    pub may_be_rationed: bool,
    /// The ordering state after it.
    pub resume: Bytes,
    /// Whether the ordinary commit rule gives it too. If not, later rounds could give another.
    pub is_decided: bool,
}

impl UnloggedHeight {
    /// Whether it orders any parcel.
    pub fn may_pay(&self) -> bool {
        self.batches.as_ref().is_none_or(|batches| !batches.is_empty())
    }

    /// Whether `record` is of this very ordering. Only execution can check the rest of it, which
    /// includes the batches that may wait or be left out, since it gathers those.
    pub fn is_ordered_in(&self, record: &HeightRecord) -> bool {
        let header = record.header();
        let is_plain = |batch: &&Batch| {
            batch.slice().is_none()
                && !(self.doubts.contains(batch) && header.rules().lists_only_in_time())
                && (batch.terms().after.is_none() || !header.rules().keeps_early_batches())
        };
        let is_listed = |ordered: &Vec<Batch>| {
            let mut ordered = ordered.iter().filter(is_plain);
            let mut listed = record.batches.iter().filter(is_plain);
            match self.may_be_rationed {
                true => listed.all(|batch| ordered.any(|it| it == batch)),
                false => listed.eq(ordered),
            }
        };
        (header.height, header.timestamp) == (self.height, self.time.ms)
            && header.resume == Header::resume_digest(&self.resume)
            && header.order == Batch::order_digest(&record.batches)
            && self.batches.as_ref().is_some_and(is_listed)
    }
}

/// What the closing rule makes of some [`UnloggedGraph`].
#[derive(Clone, Debug, Default)]
pub struct Closing {
    /// Consecutive heights, lowest first.
    pub heights: Vec<UnloggedHeight>,
    /// All that is needed to find them again.
    pub evidence: UnloggedGraph,
}

impl UnloggedGraph {
    /// Whether the closing rule can read the graph of this epoch.
    pub fn are_legible_in(chain: &Chain) -> bool {
        AnyOrderer::can_read(chain)
    }

    /// What a log's records hold for the heights after `last`.
    pub fn new(
        chain: &Chain,
        last: Option<&HeightRecord>,
        core: &[CoreRecord],
        parcels: &[Parcel],
    ) -> Self {
        let Some(orderer) = AnyOrderer::after(chain, last) else { return Self::default() };
        let is_vertex = |it: &&CoreRecord| matches!(it.kind, CoreKind::Signed | CoreKind::Accepted);
        let encoding = |it: &CoreRecord| orderer.in_todays_layout(&it.bytes);
        let open = parcels.iter().filter(|parcel| orderer.is_open(parcel.slot()));
        Self {
            vertices: core.iter().filter(is_vertex).filter_map(encoding).collect(),
            parcels: open.map(Wire::encode).collect(),
        }
    }

    /// The heights after `last` that the closing rule gives in the union of `all`.
    pub fn close(chain: &Chain, last: Option<&HeightRecord>, all: &[&Self]) -> Closing {
        let Some(mut orderer) = AnyOrderer::after(chain, last) else { return Closing::default() };
        let graph = union(chain, &orderer, all);
        let parcels = BTreeSet::from_iter(all.iter().flat_map(|it| &it.parcels));
        let opened = parcels.into_iter().filter_map(|it| orderer.open(Parcel::decode(it).ok()?));
        let held = BTreeMap::from_iter(opened.map(|it| (it.id, it)));

        let mut ordinary = orderer.clone();
        let decided = std::iter::from_fn(|| ordinary.next(&graph)).count();
        let mut closing = Closing::default();
        while let Some(Commit { height, time, parcels, in_doubt, resume, .. }) =
            orderer.next_at_the_end(&graph)
        {
            let each: Option<Vec<_>> = parcels.iter().map(|id| held.get(id)).collect();
            closing.evidence.parcels.extend(each.iter().flatten().map(|it| it.parcel.encode()));
            let is_in_doubt = |it: &Opened| in_doubt.binary_search(&it.id).is_ok();
            let doubts = InDoubt::new(each.as_deref().unwrap_or_default(), is_in_doubt);
            let batches: Option<Vec<_>> = each.map(|each| {
                let all = each.into_iter().flat_map(|it| &it.batches);
                all.filter(|batch| orderer.keeps(batch)).cloned().collect()
            });
            let (cap, rules) = (chain.protocol().height_weight, chain.rules());
            let may_be_rationed =
                batches.as_ref().is_some_and(|it| may_be_rationed(it, cap, rules));
            let is_decided = closing.heights.len() < decided;
            closing.heights.push(UnloggedHeight {
                height,
                time,
                batches,
                doubts,
                may_be_rationed,
                resume,
                is_decided,
            });
        }
        closing.evidence.vertices = (graph.upwards_from(graph.collected() + 1))
            .map(|vertex| Hinted { hints: graph.hints(vertex), vertex: vertex.clone() }.encode())
            .collect();
        closing
    }
}

/// One graph of every true vertex whose history is among `all`.
fn union(chain: &Chain, orderer: &AnyOrderer, all: &[&UnloggedGraph]) -> Graph {
    let empty = || {
        let mut graph = Graph::new(chain.committee());
        graph.collect(orderer.collected());
        graph
    };
    let (mut union, everyone) = (empty(), chain.committee().members().collect());
    // A damaged log lacks parents that a later one has, so each is read twice.
    for remains in all.iter().chain(all) {
        let decoded = remains.vertices.iter().filter_map(|bytes| Hinted::decode(bytes).ok());
        let mut vertices = Vec::from_iter(decoded);
        vertices.retain(|it| it.vertex.round() > union.collected());
        vertices.sort_by_key(|it| it.vertex.round());
        // A log hints only at the twins that it knew of. Its own graph tells which it meant.
        let mut own = empty();
        for Hinted { hints, vertex } in vertices {
            let Some(vertex) = orderer.as_signed(vertex) else { continue };
            let known = union.node(vertex.citation()).map(|node| node.valid.clone());
            let check = || Valid::check_each(std::slice::from_ref(&vertex), chain).pop()?.ok();
            let Some(valid) = known.or_else(check) else { continue };
            _ = own.accept(&valid, &hints);
            if union.accept(&valid, &hints).is_err() {
                _ = union.accept(&valid, &own.hints_at(&vertex, everyone));
            }
        }
    }
    union
}
