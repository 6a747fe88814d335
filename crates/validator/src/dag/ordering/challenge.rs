//! Crash recovery: the challenge that a validator sends at every start, and the answers from which
//! it learns the last round that it may have signed in.
//!
//! A challenge is the start's salt, which is also in every vertex that the start signs. An answer
//! repeats it, so no answer to an earlier start can be replayed. The answers go to
//! [`crate::dag::proposer::rejoin`], which has the states of a start.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_consensus::Vertex;
use tidewater_types::{Round, ValidatorId, ValidatorSet, Wire};

use super::Ordering;
use crate::context::Context;
use crate::dag::proposer::rejoin::{Answer, State};
use crate::{Effect, Hinted, Message};

/// A peer's challenge is returned once in this many waits for an answer, or two validators could
/// return each other's for ever. A link is silent for as long before it is suspended.
const RETURNS_APART: u32 = 4;

/// The challenges that this start has sent and heard.
#[derive(Default)]
pub(super) struct Challenges {
    /// The peers that have not answered our last challenge, or only that they may have forgotten.
    open: ValidatorSet,
    /// When challenges are next repeated.
    repeat_at: Duration,
    /// When each peer's challenge may next be returned.
    returns_from: BTreeMap<ValidatorId, Duration>,
    /// The round of each peer's latest vertex when it first answered that it had not forgotten.
    answered_in: BTreeMap<ValidatorId, Round>,
    /// Each peer's latest challenge, which is the salt of what it has signed since it started.
    salts: BTreeMap<ValidatorId, [u8; 8]>,
    /// The peers whose last answer on this link said that they have forgotten, and lacked a vertex
    /// that we hold from before their start.
    pub(super) lost_disks: ValidatorSet,
    /// The same, by their last answer on any link. A new link must not end a wait for them.
    pub(super) last_seen_lost: ValidatorSet,
}

impl Challenges {
    /// How many peers have answered that they are running.
    pub(super) fn running(&self) -> usize {
        self.answered_in.len()
    }
}

impl Ordering {
    /// Challenges a peer that has just linked, even once we are cleared: that peer may be the only
    /// one that knows our disk to be old.
    pub(crate) fn challenge_on_link(&mut self, peer: ValidatorId, cx: &mut Context) {
        // The peer may have recovered since it last answered.
        self.challenges.lost_disks.remove(peer);
        self.challenge(peer, cx);
    }

    fn challenge(&mut self, peer: ValidatorId, cx: &mut Context) {
        self.challenges.open.insert(peer);
        cx.outbox.send(peer, &Message::Challenge(self.config.salt));
    }

    /// Repeats the challenges that lack a useful answer. Links may drop either message, and even a
    /// cleared validator needs answers before it serves reads.
    pub(crate) fn challenge_again(&mut self, cx: &mut Context) {
        if cx.now < self.challenges.repeat_at {
            return;
        }
        self.challenges.repeat_at = cx.now + self.config.tuning.answer_within;
        let linked = cx.peers.connected();
        // A peer that was itself starting may since have been cleared, which ends a cold start.
        let mut due = linked & self.challenges.open;
        if !self.rejoin.is_cleared() {
            due |= linked - self.rejoin.counted(&self.intake.graph);
        }
        due.iter().for_each(|peer| self.challenge(peer, cx));
    }

    /// Answers a challenge, and returns it: a suspended link that comes back may be new only to the
    /// peer. A start returns none, since ever newer answers would keep it from catching up with them.
    pub(crate) fn hear_challenge(&mut self, from: ValidatorId, salt: [u8; 8], cx: &mut Context) {
        let Challenges { open, returns_from, .. } = &mut self.challenges;
        let is_due = !open.contains(from) && returns_from.get(&from).is_none_or(|at| cx.now >= *at);
        if is_due && self.rejoin.is_cleared() && !self.is_closed {
            returns_from.insert(from, cx.now + self.config.tuning.answer_within * RETURNS_APART);
            self.challenge(from, cx);
        }
        self.answer(from, salt, cx);
    }

    /// Answers a challenge, even while we are starting, so that a restart of all validators can
    /// end. We may yet learn that our disk is old, so until we are running we answer "forgotten".
    fn answer(&mut self, to: ValidatorId, challenge: [u8; 8], cx: &mut Context) {
        self.challenges.salts.insert(to, challenge);
        let budget = &mut cx.peers.get_mut(to).relayed_out;
        // A signer of the hand-over helps nobody to rejoin this epoch: see `succession`.
        if !self.is_closed && budget.allows(cx.now) {
            let answer = Message::Answer {
                challenge,
                forgotten: !matches!(self.rejoin.state(), State::Running(_)),
                mine: self.proposer.last_sent().cloned(),
                yours: self.intake.latest(to).cloned(),
            }
            .encode();
            budget.spend(answer.len(), cx.now);
            cx.outbox.push(Effect::Send(to, answer));
        }
    }

    /// Answers every peer's latest challenge again.
    pub(super) fn answer_again(&mut self, cx: &mut Context) {
        for (peer, challenge) in self.challenges.salts.clone() {
            self.answer(peer, challenge, cx);
        }
    }

    /// Takes a peer's answer. `mine` is the peer's last vertex, and `yours` the last of ours that
    /// it holds.
    pub(crate) fn hear_answer(
        &mut self,
        from: ValidatorId,
        challenge: [u8; 8],
        forgotten: bool,
        mine: Option<Hinted>,
        yours: Option<Vertex>,
        cx: &mut Context,
    ) {
        let peer = cx.peers.get_mut(from);
        let taken = cx.now - peer.connected_at;
        peer.round_trip = Some(peer.round_trip.map_or(taken, |least| least.min(taken)));
        if challenge != self.config.salt {
            return;
        }
        // A later vertex of our own proves that our disk is old, even after we were cleared: the
        // quickest quorum may have been old images too.
        if let Some(own) = yours.as_ref().filter(|own| self.rejoin.is_news(own.round())) {
            let signed = own.author() == self.config.id
                && own.claim(&self.config.chain).is_some_and(|claim| claim.holds());
            if !signed {
                return cx.nonsense(from, "showed a vertex that is not ours");
            }
            self.saw_own(own.round(), cx);
        }
        let held = self.intake.latest(from);
        self.challenges.lost_disks.remove(from);
        self.challenges.last_seen_lost.remove(from);
        if forgotten && mine.as_ref().map(|it| it.vertex.round()) < held.map(Vertex::round) {
            // A vertex that the peer has signed since its start may have overtaken this answer.
            // Only one from an earlier start shows that the peer has lost its disk.
            if held.map(Vertex::salt).as_ref() != self.challenges.salts.get(&from) {
                self.challenges.lost_disks.insert(from);
                self.challenges.last_seen_lost.insert(from);
            }
            // This answer may also have been overtaken by a later one, so the peer is asked again.
            self.challenges.open.insert(from);
        }
        let latest = mine.as_ref().map(|hinted| hinted.vertex.citation());
        if !forgotten {
            self.challenges.open.remove(from);
            let round = latest.map_or(Round(0), |it| it.slot.round);
            self.challenges.answered_in.entry(from).or_insert(round);
        }
        // Answers are kept even once we are cleared, in case we then learn that we have forgotten.
        self.rejoin.answered(from, Answer { forgotten, latest });
        // If we have forgotten, the answer counts only once its vertex is in our graph.
        if let Some(hinted) = mine.filter(|_| !self.rejoin.is_cleared()) {
            self.hear_proposal(from, hinted, cx);
        }
    }

    /// Whether `anchor` was signed after this start: it cites `f + 1` vertices that their authors
    /// had not yet sent when they answered. The honest suffice for that, however the liars answer.
    ///
    /// A peer on an old image has sent more than it knows, so only what it has signed since its own
    /// start counts.
    pub(super) fn follows_an_answer(&self, anchor: &Vertex) -> bool {
        let Challenges { answered_in, salts, .. } = &self.challenges;
        let is_later = |parent: &&Vertex| {
            answered_in.get(&parent.author()).is_some_and(|latest| *latest < parent.round())
                && salts.get(&parent.author()) == Some(&parent.salt())
        };
        let parents = self.intake.graph.parents(anchor.citation(), anchor.round() - 1);
        let authors: ValidatorSet =
            parents.into_iter().filter(is_later).map(Vertex::author).collect();
        authors.len() >= self.config.chain.committee().one_honest()
    }

    /// Whether no quorum can have reached `round` before this start: a quorum, with this validator,
    /// was below it afterwards.
    pub(super) fn began_after_this_start(&self, round: Round) -> bool {
        let below = self.challenges.answered_in.values().filter(|latest| **latest < round).count();
        self.proposer.first_round.is_some_and(|first| first <= round)
            && below + 1 >= self.config.chain.committee().quorum()
    }
}
