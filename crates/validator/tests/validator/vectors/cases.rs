//! Noticing which rare cases the fixed history goes through.

use std::collections::BTreeSet;

use tidewater_consensus::{Commit, Graph, Orderer, ParcelId, Reputation, Slot, Verdict, Vertex};
use tidewater_types::protocol::MAX_HEIGHT_WEIGHT;
use tidewater_types::{Chain, Genesis, Protocol, Round, ValidatorId, ValidatorSet};

use super::carriers::Carriers;
use super::history::UNHEARD;

pub struct Cases {
    pub seen: BTreeSet<String>,
    prompt_acks: usize,
    least_acks: usize,
    /// Orders the same graph with room for everything, and so shows what had to wait.
    roomy: Orderer,
    waiting: BTreeSet<ParcelId>,
    ordered: BTreeSet<ParcelId>,
    /// As the height before left them.
    reputations: Vec<Reputation>,
    leader_set: ValidatorSet,
    collected: Round,
}

impl Cases {
    pub fn new(chain: &Chain) -> Self {
        let protocol = Protocol { height_weight: MAX_HEIGHT_WEIGHT, ..*chain.protocol() };
        let roomy =
            Orderer::first(&Chain::new(Genesis { protocol, ..chain.genesis().clone() }).unwrap());
        let (seen, waiting, ordered, leader_set, collected) = Default::default();
        let (committee, reputations) = (chain.committee(), roomy.reputations().to_vec());
        let (prompt_acks, least_acks) =
            (protocol.prompt_acks(committee), protocol.least_acks(committee));
        Self {
            seen,
            prompt_acks,
            least_acks,
            roomy,
            waiting,
            ordered,
            reputations,
            leader_set,
            collected,
        }
    }

    /// Takes a height, before the graph is collected for it.
    pub fn notice(&mut self, commit: &Commit, after: &Orderer, graph: &Graph, all: &Carriers) {
        self.notice_graph(commit, after.collected());
        self.notice_room(commit, after.collected(), graph);
        self.notice_acks(commit, after.collected(), graph, all);
        self.notice_certificates(commit, graph);
        self.notice_leaders(commit, after.reputations());
        let dropped =
            std::mem::replace(&mut self.leader_set, after.leader_set()) - after.leader_set();
        let is_unstruck = |id: ValidatorId| {
            after.reputations()[id.index()].strikes == self.reputations[id.index()].strikes
        };
        self.note("leader dropped without a strike", dropped.iter().any(is_unstruck));
        (self.reputations, self.collected) = (after.reputations().to_vec(), after.collected());
    }

    fn note(&mut self, case: &str, happened: bool) {
        self.seen.extend(happened.then(|| case.into()));
    }

    fn notice_graph(&mut self, commit: &Commit, collected: Round) {
        for decision in &commit.decisions {
            let verdict = if decision.verdict == Some(Verdict::Skip) { "skip" } else { "commit" };
            let how = if decision.direct { "direct" } else { "indirect" };
            self.seen.insert(format!("{how} {verdict}"));
        }
        let mut pairs = commit.decisions.windows(2);
        self.note(
            "deputy committed",
            pairs.next_back().is_some_and(|two| two[0].slot.round == two[1].slot.round),
        );
        let lost_its_past = |vertex: &Vertex| {
            vertex.author().0 == UNHEARD
                && (45..55).contains(&vertex.round().0)
                && vertex.round() <= collected + 1
        };
        for vertex in &commit.vertices {
            self.note("later twin ordered", vertex.salt() != [0; 8]);
            self.note("history cut at the collection round", lost_its_past(vertex));
        }
    }

    fn notice_room(&mut self, commit: &Commit, collected: Round, graph: &Graph) {
        self.waiting.extend(self.roomy.next(graph).unwrap().parcels);
        self.waiting.retain(|id| commit.parcels.iter().all(|taken| taken.slot != id.slot));
        for id in self.waiting.clone() {
            let is_later = |taken: &ParcelId| taken.slot.round > id.slot.round;
            self.note("parcel waited for room", true);
            self.note("parcel lapsed while it waited for room", id.slot.round <= collected);
            self.note(
                "parcel overtook an older one of another carrier",
                commit.parcels.iter().any(is_later),
            );
        }
        self.waiting.retain(|id| id.slot.round > collected);
    }

    fn notice_acks(&mut self, commit: &Commit, collected: Round, graph: &Graph, all: &Carriers) {
        let (acks, needed) = (|id: &ParcelId| graph.acks().of(id).len(), self.least_acks);
        for id in &commit.parcels {
            let has_rival = all.in_slot(id.slot).any(|twin| twin != id && acks(twin) >= needed);
            let is_young = id.slot.round + 3 > commit.decisions.last().unwrap().slot.round;
            self.note(
                "parcel ordered at once with just enough",
                is_young && acks(id) == self.prompt_acks,
            );
            self.note("parcel ordered with the fewest", acks(id) == needed);
            self.note("parcel ordered at its last chance", id.slot.round <= collected);
            self.note("twin parcels both had their acknowledgements", has_rival);
            self.note(
                "the higher of twin parcels ordered",
                all.in_slot(id.slot).any(|twin| twin < id),
            );
            self.ordered.extend(all.in_slot(id.slot));
        }
        let lapsing =
            all.parcels.range(ParcelId::after(self.collected)..ParcelId::after(collected));
        let lapsed: Vec<_> =
            lapsing.map(|(id, _)| id).filter(|id| !self.ordered.contains(id)).collect();
        for id in lapsed {
            let is_light = id.weight < 100_000;
            self.note("parcel lapsed one acknowledgement short", acks(id) + 1 == needed);
            self.note(
                "parcel lapsed before its acknowledgements came",
                is_light && acks(id) > needed,
            );
        }
    }

    fn notice_certificates(&mut self, commit: &Commit, graph: &Graph) {
        let (committee, quorum) = (graph.committee(), graph.committee().quorum());
        for decision in commit.decisions.iter().filter(|decision| !decision.direct) {
            let Some(Verdict::Commit(anchor)) = decision.verdict else { continue };
            let parents = |of: &Vertex| graph.parents(of.citation(), of.round() - 1);
            let votes = |voter: &&Vertex| parents(voter).iter().any(|one| one.citation() == anchor);
            let certifies = |one: &Vertex| parents(one).into_iter().filter(votes).count() >= quorum;
            let round = anchor.slot.round + 2;
            let slots = committee.members().map(|author| Slot { round, author });
            let certificates = slots.filter(|slot| graph.in_slot(*slot).all(certifies)).count();
            self.note("anchor one certificate short", certificates + 1 == quorum);
        }
    }

    fn notice_leaders(&mut self, commit: &Commit, after: &[Reputation]) {
        let skips = commit.decisions.iter().filter(|one| one.verdict == Some(Verdict::Skip));
        let skipped: Vec<_> = skips.map(|one| one.slot.author.index()).collect();
        for (id, now) in after.iter().enumerate() {
            let lost = now.strikes > self.reputations[id].strikes;
            self.note("primary replaced on a skip", lost && skipped.contains(&id));
            self.note("primary replaced on complaints", lost && !skipped.contains(&id));
            self.note("primary replaced twice", now.strikes > 1);
        }
    }
}
