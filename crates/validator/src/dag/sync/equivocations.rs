//! The limit on the twins that each peer can make this validator hold.
//!
//! The graph has one first vertex in each slot, but a liar can sign any number of twins. So each twin
//! is charged to the peer that sent it, until it is backed or collected. Each peer has a quota of
//! memory for that, called its **stock**, and once that is used up its twins are not accepted. A
//! separate rate limit bounds how many of their signatures it can have checked. Both are refunded when
//! a twin becomes backed, and an honest peer sends only twins that will.
//!
//! No fixed stock is enough for all that liars can have made public, and nothing shows that a twin is public until
//! all that rests on it is in. So everyone is asked about the twins in a full stock, and one that `f + 1`
//! [endorse](Visibility::endorses) is refunded too. One of those is honest, so liars alone free nothing.
//!
//! Every charge and refund is logged, so a restart leaves the stocks as they were.
//!
//! Invariant: no stock grows, and an honest peer's does not stay full. What is public there is endorsed by `f + 1`
//! honest validators, and the rest of its history is at most a share of each liar.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::{Citation, Graph, Hint, Obstacle, Valid, Vertex};
use tidewater_types::{
    Committee, MAX_VALIDATORS, Round, ValidatorId, ValidatorSet, Wire, wire_struct,
};

use crate::context::Context;
use crate::dag::bounded::{Visibility, share, weight};
use crate::{Effect, Message, Record, Tuning};

/// How often everyone is asked about twins, while a stock is full. Peers answer four times as many questions.
const ASK_EVERY: Duration = Duration::from_millis(500);
pub(crate) const TWIN_QUESTIONS_PER_S: usize = 8;

/// What a twin costs the rate limit for its signature, beside its memory.
pub(super) const BYTES_FOR_A_CHECK: usize = 1024;

/// What a relayed twin is charged to its sender's rate limit, in bytes.
pub fn cost_of_twin(twin: &Vertex) -> usize {
    BYTES_FOR_A_CHECK + twin.footprint_bytes()
}

/// The limit on the weight of unbacked twins that is held from one peer: 1.8 MB at 150 validators.
///
/// Before a proof has spread, each honest validator can innocently cite a share of each liar's twins,
/// and the liars can have a little more made public. The `n - 2f` honest peers that are sure to hold
/// all that must be able to send it before any is backed here. That takes about two and a half times
/// `f` shares from each, which is rounded up to `3f`.
pub fn twin_stock(committee: Committee, tuning: &Tuning) -> usize {
    tuning.twins.burst.max(3 * committee.max_faulty() * share(committee))
}

/// Whom a twin counts against from now on, as the log keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EquivocationCharge {
    /// The twin.
    pub twin: Citation,
    /// The peer that sent it, or `None` for a refund.
    pub sender: Option<ValidatorId>,
}
wire_struct!(EquivocationCharge { twin, sender });

/// A twin that counts against the peer that sent it.
struct Charge {
    sender: ValidatorId,
    weight: usize,
    asked_at: Option<Duration>,
    endorsed_by: ValidatorSet,
}

pub(crate) struct EquivocationStocks {
    committee: Committee,
    limit: usize,
    charged: BTreeMap<Citation, Charge>,
    used: Vec<usize>,
    ask_at: Duration,
}

impl EquivocationStocks {
    pub(crate) fn new(committee: Committee, limit: usize) -> Self {
        let (charged, used) = (BTreeMap::new(), vec![0; committee.size()]);
        Self { committee, limit, charged, used, ask_at: Duration::ZERO }
    }

    pub(crate) fn has_room(&self, peer: ValidatorId) -> bool {
        self.used[peer.index()] < self.limit
    }

    /// The weight that all peers are charged for.
    pub(crate) fn bytes(&self) -> usize {
        self.used.iter().sum()
    }

    /// Accepts a vertex from `peer` into the graph, and charges for it if it is a twin. One for which the
    /// peer has no room is treated as if its history were missing.
    pub(crate) fn accept(
        &mut self,
        graph: &mut Graph,
        valid: &Valid,
        hints: &[Hint],
        peer: ValidatorId,
    ) -> Result<(), Obstacle> {
        let vertex = valid.vertex();
        let is_twin = graph.authors(vertex.round()).contains(vertex.author())
            && graph.get(vertex.citation()).is_none();
        if is_twin && !self.has_room(peer) {
            return Err(Obstacle::Missing);
        }
        graph.accept(valid, hints)?;
        if is_twin {
            self.charge(vertex, peer);
        }
        Ok(())
    }

    /// Logs the charge for a vertex that has just been accepted, if it has one.
    pub(crate) fn log(&self, twin: Citation, cx: &mut Context) {
        if let Some(Charge { sender, .. }) = self.charged.get(&twin) {
            let charge = EquivocationCharge { twin, sender: Some(*sender) };
            cx.outbox.push(Effect::Append(Record::Charge(charge)));
        }
    }

    /// Repeats a logged change. The log may have lost the twin, which then costs nothing.
    pub(crate) fn recall(
        &mut self,
        graph: &Graph,
        EquivocationCharge { twin, sender }: EquivocationCharge,
    ) {
        self.release(twin);
        let sender = sender.filter(|sender| self.committee.contains(*sender));
        if let Some((twin, sender)) = graph.get(twin).zip(sender) {
            self.charge(twin, sender);
        }
    }

    fn charge(&mut self, twin: &Vertex, sender: ValidatorId) {
        let weight = weight(self.committee, twin);
        self.used[sender.index()] += weight;
        let charge = Charge { sender, weight, asked_at: None, endorsed_by: ValidatorSet::EMPTY };
        self.charged.insert(twin.citation(), charge);
    }

    /// Returns whom the twin counted against.
    fn release(&mut self, twin: Citation) -> Option<ValidatorId> {
        let Charge { sender, weight, .. } = self.charged.remove(&twin)?;
        self.used[sender.index()] -= weight;
        Some(sender)
    }

    /// Asks everyone about some twins of the full stocks. Those that were asked about longest ago go first, so the
    /// liars' own, which nobody endorses, cannot keep the others from their turn.
    pub(crate) fn ask(&mut self, graph: &Graph, visibility: &Visibility, cx: &mut Context) {
        if cx.now < self.ask_at || self.committee.members().all(|peer| self.has_room(peer)) {
            return;
        }
        self.ask_at = cx.now + ASK_EVERY;
        let full = self.charged.iter().filter(|(_, charge)| !self.has_room(charge.sender));
        let mut due = Vec::from_iter(full.map(|(twin, charge)| (charge.asked_at, *twin)));
        if due.len() > MAX_VALIDATORS {
            due.select_nth_unstable(MAX_VALIDATORS);
            due.truncate(MAX_VALIDATORS);
        }
        let mut twins = Vec::new();
        for (_, twin) in due {
            self.charged.entry(twin).and_modify(|charge| charge.asked_at = Some(cx.now));
            // We may be one of its `f + 1` honest holders.
            match graph.get(twin).filter(|_| visibility.endorses(graph, twin)) {
                Some(twin) => self.refund(twin, cx),
                None => twins.push(twin),
            }
        }
        let question = Message::AskTwins(twins).encode();
        for peer in cx.peers.connected().iter() {
            cx.outbox.push(Effect::Send(peer, question.clone()));
        }
    }

    /// Takes a peer's answer.
    pub(crate) fn hear_endorsed(
        &mut self,
        graph: &Graph,
        from: ValidatorId,
        twins: &[Citation],
        cx: &mut Context,
    ) {
        for twin in twins {
            let Some(Charge { endorsed_by, .. }) = self.charged.get_mut(twin) else { continue };
            endorsed_by.insert(from);
            if endorsed_by.len() >= self.committee.one_honest() {
                self.refund(graph.get(*twin).expect("a charged twin is held"), cx);
            }
        }
    }

    /// Refunds a twin that has become backed, or that an honest validator endorses.
    pub(crate) fn refund(&mut self, twin: &Vertex, cx: &mut Context) {
        if let Some(sender) = self.release(twin.citation()) {
            let refund = EquivocationCharge { twin: twin.citation(), sender: None };
            cx.outbox.push(Effect::Append(Record::Charge(refund)));
            cx.peers.get_mut(sender).twins.refund(cost_of_twin(twin), cx.now);
        }
    }

    /// Frees the stock of the twins at or below `round`.
    pub(crate) fn collect(&mut self, round: Round) {
        let kept = self.charged.split_off(&Citation::before(round + 1));
        for charge in std::mem::replace(&mut self.charged, kept).into_values() {
            self.used[charge.sender.index()] -= charge.weight;
        }
    }
}
