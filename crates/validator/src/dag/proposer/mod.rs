//! This validator's own vertices: signing one, and sending it once the log is synced.
//!
//! Until the sync returns, a vertex is in no graph and no message, so a loss of power cannot make
//! its author sign a twin, and nothing is committed on a vertex or an acknowledged parcel that
//! could be lost.

mod backoff;
mod complaints;
mod lockstep;
mod pacemaker;
mod parents;
mod refusals;
pub(crate) mod rejoin;
mod reserve;
pub(crate) mod suspects;
#[cfg(test)]
mod tests;

use std::time::Duration;

use tidewater_consensus::commit::abstainers;
use tidewater_consensus::leaders::lot_input;
use tidewater_consensus::{Commit, Graph, Orderer, ParcelId, Slot, UnsignedVertex, Vertex};
use tidewater_types::{Note, Round, Ticket, ValidatorSet, Wire};

use self::pacemaker::{Advice, Proposal};
pub(crate) use self::pacemaker::{Outlook, Pacemaker, ROUNDS_TO_ACKNOWLEDGE, longest_wait};
use crate::dag::bounded::Visibility;
use crate::disk::Withheld;
use crate::outbox::Outbox;
use crate::peers::lag::Lag;
use crate::{Config, Effect, Hinted, Message, Now, Record, Unsent, Urgency};

/// After an anchor has had barely a quorum of votes, our vertices are sent as [`Urgency::Critical`] for
/// this many rounds.
const CRITICAL_ROUNDS: u64 = 32;

/// What a proposal is made from.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) graph: &'a Graph,
    pub(crate) visibility: &'a Visibility,
    pub(crate) orderer: &'a Orderer,
    pub(crate) outlook: Outlook,
}

/// A vertex that is signed, and waits for the log.
struct Unsynced {
    hinted: Hinted,
    urgency: Urgency,
}

pub(crate) struct Proposer {
    config: Config,
    /// `None` while it is not safe to sign.
    pub(crate) pacemaker: Option<Pacemaker>,
    unsynced: Option<Unsynced>,
    last_sent: Option<Hinted>,
    deadline: Option<Duration>,
    /// Until this round our vertices are sent in several copies. There are so few votes to spare that
    /// one lost packet would delay a round.
    critical_until: Round,
    /// The anchor of the last height.
    last_anchor: Option<Slot>,
    /// Counted since this start.
    pub(crate) first_round: Option<Round>,
    pub(crate) last_round: Round,
    pub(crate) proposals: u64,
    pub(crate) proposal_bytes: u64,
}

impl Proposer {
    pub(crate) fn new(config: Config, last_sent: Option<Hinted>) -> Self {
        Self {
            config,
            pacemaker: None,
            unsynced: None,
            last_sent,
            deadline: None,
            critical_until: Round(0),
            last_anchor: None,
            first_round: None,
            last_round: Round(0),
            proposals: 0,
            proposal_bytes: 0,
        }
    }

    /// Allows signing from `floor` upwards.
    pub(crate) fn allow(&mut self, floor: Round) {
        let Config { chain, id, tuning, .. } = &self.config;
        self.pacemaker = Some(Pacemaker::new(chain.committee(), *id, floor, tuning.waits));
    }

    /// Stops signing. A vertex that still awaits its sync may be a twin, so it is never sent.
    pub(crate) fn forbid(&mut self) {
        (self.pacemaker, self.unsynced, self.deadline) = (None, None, None);
    }

    pub(crate) fn last_sent(&self) -> Option<&Hinted> {
        self.last_sent.as_ref()
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.deadline
    }

    /// Whether the next proposal has its quorum, so that any vertex may be what it waits for.
    /// Before it is cleared to sign, any vertex may be what clears it.
    pub(crate) fn is_near_proposing(&self, graph: &Graph, orderer: &Orderer) -> bool {
        self.pacemaker
            .as_ref()
            .is_none_or(|pacemaker| pacemaker.next_round(orderer) <= graph.top() + 1)
    }

    /// Whether `vertex` was signed since this validator started.
    pub(crate) fn signed_since_start(&self, vertex: &Vertex) -> bool {
        vertex.author() == self.config.id && vertex.salt() == self.config.salt
    }

    /// Tells the pacemaker how a height's leader slots were decided, and checks how many votes the
    /// previous anchor had to spare. Votes are a better measure than links, since a validator that is
    /// up and abstains helps no more than one that has crashed.
    ///
    /// A heavy `lag` makes votes few by itself, and copies would only add to it.
    pub(crate) fn committed(
        &mut self,
        commit: &Commit,
        graph: &Graph,
        suspects: ValidatorSet,
        lag: &Lag,
    ) {
        self.pacemaker.iter_mut().for_each(|pacemaker| pacemaker.decided(&commit.decisions));
        // Votes for this height's own anchor may still be on their way.
        let slot = commit.decisions.last().map(|anchor| anchor.slot);
        if let Some(slot) = std::mem::replace(&mut self.last_anchor, slot) {
            let votes = graph.voters(slot) - suspects;
            if lag.is_heavy() {
                self.critical_until = Round(0);
            } else if graph.committee().is_quorum(votes) && self.is_narrow(votes) {
                self.critical_until = slot.round + CRITICAL_ROUNDS;
            }
        }
    }

    /// Signs a vertex if the pacemaker wants one, and returns its round. With no `now` the time is in doubt, and it signs none.
    pub(crate) fn poll(
        &mut self,
        view: &View<'_>,
        accusations: ValidatorSet,
        contents: impl FnOnce(Round) -> (Vec<ParcelId>, Vec<Note>),
        now: Option<Now>,
        outbox: &mut Outbox,
    ) -> Option<Round> {
        self.deadline = None;
        let now = now?;
        let pacemaker = self.pacemaker.as_mut().filter(|_| self.unsynced.is_none())?;
        let View { orderer, outlook, .. } = *view;
        let Proposal { round, layers, hints, complaints, refusals } =
            match pacemaker.poll(view, now.elapsed) {
                Advice::Propose(proposal) => proposal,
                Advice::WaitForQuorum => return None,
                Advice::WaitUntil(deadline) => {
                    self.deadline = Some(deadline);
                    return None;
                }
            };
        let (suspects, backoff) = (pacemaker.suspects(outlook.convicted), pacemaker.backoff());
        tracing::trace!(leaders = ?orderer.leaders_of(round), ?accusations, ?suspects, backoff, "outlook");
        let Config { chain, id, key, salt, .. } = &self.config;
        let (slot, timestamp) = (Slot { round, author: *id }, now.timestamp);
        // Once enough vertices list a convict, peers excuse nothing more that rests on it.
        let convicts = outlook.convicted - outlook.fresh_convicts;
        let (acks, notes) = contents(round);
        // What we have ordered may be our secret, so the others may need a ticket though we do not.
        let pause = lockstep::pause(
            chain.committee().size(),
            outlook.certified,
            round,
            self.config.tuning.waits,
        );
        let ticket = pause.is_some().then(|| Box::new(Ticket::draw(key, lot_input(chain, round))));
        let draft = UnsignedVertex {
            slot,
            timestamp,
            seen: orderer.round(),
            salt: *salt,
            ticket,
            notes,
            refusals,
            layers,
            accusations,
            convicts,
            complaints,
            acks,
        };
        let vertex = Vertex::sign(chain, key, draft);
        let is_critical = round <= self.critical_until
            || self.is_narrow(outlook.active)
            || !outlook.lags_heavily && self.has_few_voters(view, round, suspects)
            || orderer.leaders_of(round).first() == Some(id);
        let urgency = if is_critical { Urgency::Critical } else { Urgency::Now };

        tracing::debug!(%round, cited = ?vertex.previous_round(), acks = vertex.acks().len(), ?complaints, ?refusals, ?suspects, "signed");
        let hinted = Hinted { hints, vertex: vertex.clone() };
        outbox.push(Effect::Append(Record::Signed(hinted.clone())));
        outbox.push(Effect::Sync(Unsent::new(Withheld::Vertex(vertex))));
        self.unsynced = Some(Unsynced { hinted, urgency });
        Some(round)
    }

    /// Sends the vertex that a sync was for, and returns it for the graph.
    pub(crate) fn synced(&mut self, vertex: Vertex, outbox: &mut Outbox) -> Option<Hinted> {
        let Unsynced { hinted, urgency } =
            self.unsynced.take_if(|signed| signed.hinted.vertex == vertex)?;
        let message = Message::Proposal(hinted.clone()).encode();
        tracing::debug!(round = %vertex.round(), "sent");
        self.first_round.get_or_insert(vertex.round());
        self.last_round = vertex.round();
        self.proposals += 1;
        self.proposal_bytes += message.len() as u64;
        outbox.push(Effect::Broadcast(message, urgency));
        self.last_sent = Some(hinted.clone());
        Some(hinted)
    }

    /// Whether the anchor that our vertex of `round` would certify can have few votes to spare. Its
    /// commit would show that too, but liars that begin to abstain may keep that from coming.
    fn has_few_voters(&self, view: &View<'_>, round: Round, suspects: ValidatorSet) -> bool {
        let View { graph, orderer, outlook, .. } = *view;
        let leader = orderer.leaders_in(graph, round - 2).first().copied();
        leader.is_some_and(|author| {
            let abstainers = abstainers(graph, Slot { round: round - 2, author });
            abstainers.len() <= graph.committee().max_faulty()
                && self.is_narrow(outlook.active - abstainers - suspects)
        })
    }

    /// Whether `validators` are a quorum with at most `f / 4` to spare, which is 12 at 150. A round
    /// then has to wait for nearly every one of their messages.
    fn is_narrow(&self, validators: ValidatorSet) -> bool {
        let committee = self.config.chain.committee();
        validators.len() <= committee.quorum() + committee.max_faulty() / 4
    }
}
