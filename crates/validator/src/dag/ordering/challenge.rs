//! Crash recovery: the challenge that a validator sends at every start, and the answers from which it
//! learns the last round that it may have signed in.
//!
//! [`crate::dag::proposer::rejoin`] has the rule that they serve.

use tidewater_consensus::Vertex;
use tidewater_types::{Header, Round, Timestamp, ValidatorId, ValidatorSet, Wire};

use super::Ordering;
use crate::context::Context;
use crate::dag::proposer::rejoin::Answer;
use crate::disk::Withheld;
use crate::finality::Doubt;
use crate::{Effect, Hinted, Message, Record, Unsent};

impl Ordering {
    /// Challenges a peer that has just linked, even once we are cleared: it may be the only one that knows our disk to be old.
    pub(crate) fn challenge_on_link(&mut self, peer: ValidatorId, cx: &mut Context) {
        // It may have recovered since it last answered.
        self.lost_disks.remove(peer);
        self.challenge(peer, cx);
    }

    fn challenge(&mut self, peer: ValidatorId, cx: &mut Context) {
        self.challenged.insert(peer);
        cx.outbox.send(peer, &Message::Challenge(self.config.salt));
    }

    /// A challenge or its answer can be dropped, and each side needs the other's to open its reads.
    pub(crate) fn challenge_again(&mut self, cx: &mut Context) {
        if cx.now < self.challenge_at {
            return;
        }
        self.challenge_at = cx.now + self.config.tuning.answer_within;
        let linked = cx.peers.connected();
        let due = if self.rejoin.is_cleared() {
            linked & self.challenged
        } else {
            linked - self.rejoin.counted(&self.intake.graph)
        };
        due.iter().for_each(|peer| self.challenge(peer, cx));
    }

    /// Answers even while starting, so that a restart of everyone gets through. But until it is cleared it may yet learn that
    /// its disk is old, so it answers as one that has forgotten.
    pub(crate) fn hear_challenge(&mut self, to: ValidatorId, challenge: [u8; 8], cx: &mut Context) {
        self.salts.insert(to, challenge);
        let budget = &mut cx.peers.get_mut(to).relayed_out;
        if !self.is_closed && budget.allows(cx.now) {
            let answer = Message::Answer {
                challenge,
                forgotten: self.rejoin.has_forgotten() || !self.rejoin.is_cleared(),
                mine: self.proposer.last_sent().cloned(),
                yours: self.intake.latest(to).cloned(),
            }
            .encode();
            budget.spend(answer.len(), cx.now);
            cx.outbox.push(Effect::Send(to, answer));
        }
    }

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
        peer.round_trip.get_or_insert(cx.now - peer.connected_at);
        if challenge != self.config.salt {
            return;
        }
        // A later vertex of our own is proof whenever it comes. The quickest quorum may be as old as we are.
        if let Some(own) = yours.as_ref().filter(|own| self.rejoin.is_news(own.round())) {
            let signed = own.author() == self.config.id
                && own.claim(&self.config.chain).is_some_and(|claim| claim.holds());
            if !signed {
                return cx.nonsense(from, "showed a vertex that is not ours");
            }
            self.saw_own(own.round(), cx);
        }
        let held = self.intake.latest(from);
        self.lost_disks.remove(from);
        if forgotten && mine.as_ref().map(|it| it.vertex.round()) < held.map(Vertex::round) {
            // What it has signed since it started may have overtaken this answer, and shows no loss.
            if held.map(Vertex::salt).as_ref() != self.salts.get(&from) {
                self.lost_disks.insert(from);
            }
            // This answer may have been overtaken by a later one, and must not stand for good.
            self.challenged.insert(from);
        }
        let latest = mine.as_ref().map(|hinted| hinted.vertex.citation());
        if !forgotten {
            self.challenged.remove(from);
            self.answered_in.entry(from).or_insert(latest.map_or(Round(0), |it| it.slot.round));
        }
        // Even once we are cleared, in case we then learn that we have forgotten.
        self.rejoin.answered(from, Answer { forgotten, latest });
        if let Some(hinted) = mine.filter(|_| !self.rejoin.is_cleared()) {
            self.hear_proposal(from, hinted, cx);
        }
    }

    /// Whether `anchor` was signed after this start: it cites `f + 1` vertices that their authors had not yet sent when
    /// they answered. The honest suffice for that, however the liars answer.
    ///
    /// A peer on an old image has sent more than it knows, so only what it has signed since its own start counts.
    pub(super) fn follows_an_answer(&self, anchor: &Vertex) -> bool {
        let is_later = |parent: &&Vertex| {
            self.answered_in.get(&parent.author()).is_some_and(|latest| *latest < parent.round())
                && self.salts.get(&parent.author()) == Some(&parent.salt())
        };
        let parents = self.intake.graph.parents(anchor.citation(), anchor.round() - 1);
        let authors: ValidatorSet =
            parents.into_iter().filter(is_later).map(Vertex::author).collect();
        authors.len() >= self.config.chain.committee().one_honest()
    }

    /// Whether no quorum can have reached `round` before this start: a quorum, with this validator,
    /// was below it afterwards.
    pub(super) fn began_after_this_start(&self, round: Round) -> bool {
        let below = self.answered_in.values().filter(|latest| **latest < round).count();
        self.proposer.first_round.is_some_and(|first| first <= round)
            && below + 1 >= self.config.chain.committee().quorum()
    }

    /// Whether it is not yet cleared to sign, and has the answers that it cannot do without.
    pub(crate) fn may_clear(&self) -> bool {
        self.rejoin.may_clear(&self.intake.graph)
    }

    /// Allows signing once the answers show from which round that is safe.
    ///
    /// A whole disk that was rolled back looks intact, and the quickest quorum may be as old as it is.
    /// So the other peers are waited for too, but not for ever, since `f` may never answer.
    pub(crate) fn try_clear(
        &mut self,
        doubt: Doubt,
        witness: Option<&Header>,
        clock: Timestamp,
        cx: &mut Context,
    ) {
        let now = cx.now;
        self.update_waits(witness, clock, now);
        if doubt == Doubt::Proved || !self.start.awaited.is_empty() {
            return;
        }
        let until = *self.hear_all_until.get_or_insert(now + self.config.tuning.hear_all_within);
        let has_heard_all = self.silent().is_empty();
        if (has_heard_all && doubt == Doubt::None || now >= until)
            && !self.is_short_of_witness()
            && let Some(floor) = self.rejoin.try_clear(&self.intake.graph)
        {
            tracing::info!(%floor, has_heard_all, "cleared to sign");
            self.proposer.allow(floor);
            // Our answers so far have vouched for nothing.
            if !self.rejoin.has_forgotten() {
                self.salts.clone().into_iter().for_each(|(to, it)| self.hear_challenge(to, it, cx));
            }
        }
    }

    /// Takes a correctly signed vertex of our own, which may show that the disk is an old one.
    pub(super) fn saw_own(&mut self, round: Round, cx: &mut Context) {
        if self.rejoin.is_news(round) {
            if self.rejoin.is_cleared() || !self.rejoin.has_forgotten() {
                mark_forgotten(cx);
            }
            self.rejoin.forget(round);
            self.proposer.forbid();
        }
    }
}

pub(super) fn mark_forgotten(cx: &mut Context) {
    tracing::warn!("this validator has forgotten what it signed, and waits until it is safe");
    cx.outbox.push(Effect::Append(Record::Forgotten));
    cx.outbox.push(Effect::Sync(Unsent::new(Withheld::Nothing)));
}
