//! Under the operators' override: what a validator does about the vertices that it signed and has forgotten.
//!
//! It signs only above them, and the others may be no quorum without them. Nobody but its author sends a vertex that
//! is not yet cited. So it fetches them from whoever showed them, and repeats the latest as if it had just sent it.
//! If their history is lost everywhere, it signs in their rounds again.
//!
//! Invariant: without the override none of this happens.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::{Citation, Graph, Slot};
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::Ordering;
use crate::Hinted;
use crate::bounded::Holdup;
use crate::context::Context;
use crate::peers::Leads;
use crate::sync::HORIZON_ROUNDS;

/// They are given up once rounds have stood still for this long.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LostVertices {
    /// The vertex of ours in each peer's last answer.
    pub(super) shown: BTreeMap<ValidatorId, Citation>,
    leads: Leads,
}

impl LostVertices {
    /// Those that are to be fetched now, each with the peers that showed it.
    pub(super) fn missing(&self, graph: &Graph) -> BTreeMap<Citation, ValidatorSet> {
        let mut missing = BTreeMap::<_, ValidatorSet>::new();
        for (peer, own) in &self.shown {
            let Slot { round, author } = own.slot;
            if round > graph.collected().max(graph.latest(author)) && round <= graph.top() + 1 {
                missing.entry(*own).or_default().insert(*peer);
            }
        }
        missing
    }
}

impl Ordering {
    /// Whether it has forgotten, and the operators have let it sign all the same.
    pub(crate) fn is_overridden(&self) -> bool {
        self.rejoin.is_overridden()
    }

    /// Under the override, a round above every parcel that lost disks can have held at this start. So an override that
    /// was left on gives up no later one, however slow that is to come.
    pub(crate) fn lost_until(&self) -> Option<Round> {
        let first = self.proposer.first_round.filter(|_| self.config.trust_forgotten_peers)?;
        Some(first + HORIZON_ROUNDS)
    }

    /// Rounds are fetched only after the heights, so the time that those take is not held against their holder.
    pub(crate) fn renew_wait_for_rounds(&mut self, cx: &Context) {
        self.lost.leads.renew(&cx.peers, cx.now);
    }

    /// Gives nothing up unless it `may_sign`.
    pub(super) fn recover_lost_vertices(&mut self, may_sign: bool, cx: &Context) {
        if !self.is_overridden() {
            self.lost.shown.clear();
        }
        if !self.config.trust_forgotten_peers {
            return;
        }
        let (graph, author) = (&self.intake.graph, self.config.id);
        let round = graph.latest(author);
        if self.proposer.last_sent().is_none_or(|last| last.vertex.round() < round)
            && let Some(own) = graph.in_slot(Slot { round, author }).next()
        {
            self.proposer.take_for_sent(Hinted::from_graph(graph, own));
        }

        let is_led = self.lost.leads.is_awaited(graph.top().0, |it| it.round.0, &cx.peers, cx.now);
        let holdup = self.proposer.pacemaker.as_ref().map(|it| it.holdup(cx.now));
        let is_stuck = matches!(holdup, Some(Holdup::Stuck { .. }));
        if is_led || !may_sign || !is_stuck || cx.now < self.top.1 + GIVEN_UP_AFTER {
            return;
        }
        if self.rejoin.give_up_above(round) {
            tracing::warn!(%round, "our later vertices cannot be had, so their rounds are signed again");
            self.proposer.allow(round + 1);
        }
        // The heights may have outlived the rounds that decided them.
        self.proposer.pacemaker.iter_mut().for_each(|it| it.rebuild(graph, &self.orderer));
    }
}
