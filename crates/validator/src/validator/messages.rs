//! What a validator does on each message, and what it says unasked.

use bytes::Bytes;
use tidewater_consensus::Vertex;
use tidewater_types::{ValidatorId, Wire};

use super::{REPEAT, Validator};
use crate::history::SLICE_BYTES;
use crate::intake::Via;
use crate::rejoin::Answer;
use crate::repair::Relayer;
use crate::{Effect, Evidence, Hinted, Message, Request, Urgency};

impl Validator {
    pub(super) fn hear(&mut self, from: ValidatorId, bytes: &Bytes) {
        let now = self.timers.now;
        if self.peers.is_gagged(from, now) {
            return;
        }
        let Ok(message) = Message::decode(bytes) else {
            return self.peers.mute(from, "sent a malformed message", now);
        };
        match message {
            Message::Proposal(hinted) => self.hear_proposal(from, hinted),
            // Others cite a muted peer's vertices, so ignoring those would only mean fetching them.
            _ if self.peers.is_muted(from, now) => {}
            Message::Forward(hinted) => {
                self.intake.screen(hinted, from, Via::Forward, &mut self.peers, now);
            }
            Message::Hints { vertex, hints } => {
                self.intake.hear_hints(vertex, &hints, from, &self.peers, now)
            }
            Message::Relay(hinted) => {
                self.intake.screen(hinted, from, Via::Relay, &mut self.peers, now)
            }
            Message::Signature(signature) => {
                let peer = self.peers.get_mut(from);
                peer.height = peer.height.max(signature.height - 1);
                self.certifier.add(from, signature);
            }
            Message::Fetch { slots, held } => {
                self.relay(from, |relayer| relayer.slots(&slots, &held))
            }
            Message::Explain { vertex, round, guess, held } => {
                self.relay(from, |relayer| relayer.explain(vertex, round, &guess, &held));
            }
            Message::FetchRounds { from: round, held } => self.relay(from, |relayer| {
                relayer.rounds(round, &held);
                false
            }),
            Message::Progress { height, round } => {
                let peer = self.peers.get_mut(from);
                (peer.height, peer.round) = (height, round);
                self.repair.heard_progress(from);
            }
            Message::Challenge(challenge) => self.answer(from, challenge),
            Message::Answer { challenge, forgotten, mine, yours } => {
                if challenge == self.config.salt && !self.rejoin.is_cleared() {
                    self.hear_answer(from, forgotten, mine, yours);
                }
            }
            Message::Evidence { first, second } => {
                let evidence = Evidence { first, second };
                self.intake.hear_evidence(evidence, from, &mut self.peers, &mut self.outbox, now);
            }
            Message::Complaints(authors) => self.peers.hear_complaints(from, authors),
            Message::Request(request) => self.serve(from, request),
            Message::Reply { id, total, bytes } => {
                let standpoint = self.standpoint();
                self.catch_up.reply(from, (id, total, bytes), standpoint, &mut self.outbox, now);
            }
        }
    }

    /// Tells a peer that has just connected all that it may have missed.
    pub(super) fn greet(&mut self, peer: ValidatorId) {
        let complaints = Message::Complaints(self.complained_of);
        let challenge = (!self.rejoin.is_cleared()).then_some(Message::Challenge(self.config.salt));
        for message in self.latest_word().into_iter().chain([complaints]).chain(challenge) {
            self.outbox.send(peer, &message);
        }
    }

    /// Challenges again those whose answers do not count yet, and speaks up in a stall.
    pub(super) fn repeat(&mut self) {
        let stalled = self.timers.rounds_stalled() || self.timers.heights_stalled();
        if !stalled && self.rejoin.is_cleared() {
            return;
        }
        self.timers.repeat_at = self.timers.now + REPEAT;
        if !self.rejoin.is_cleared() {
            for peer in (self.peers.connected() - self.rejoin.counted(&self.intake.graph)).iter() {
                self.outbox.send(peer, &Message::Challenge(self.config.salt));
            }
        }
        if stalled && !self.catch_up.is_behind() {
            for message in self.latest_word() {
                self.outbox.broadcast(&message, Urgency::Enclosed);
            }
        }
    }

    /// How far we have come, our latest header signatures, and our last vertex if no later round
    /// shows that it arrived.
    fn latest_word(&self) -> Vec<Message> {
        let top = self.intake.graph.top();
        let vertex = self.proposer.last_sent().filter(|last| last.vertex.round() >= top);
        let mut messages = vec![self.progress()];
        messages.extend(self.certifier.own_signatures().map(Message::Signature));
        messages.extend(vertex.cloned().map(Message::Proposal));
        messages
    }

    fn progress(&self) -> Message {
        Message::Progress { height: self.certifier.height(), round: self.intake.graph.top() }
    }

    fn hear_proposal(&mut self, from: ValidatorId, hinted: Hinted) {
        let peer = self.peers.get_mut(from);
        peer.round = peer.round.max(hinted.vertex.round() - 1);
        self.intake.screen(hinted, from, Via::Proposal, &mut self.peers, self.timers.now);
    }

    /// Unless `serve` says that it had everything, the peer is told our height: what it lacks may
    /// be collected here, and then the certified header is what it needs.
    fn relay(&mut self, to: ValidatorId, serve: impl FnOnce(Relayer<'_>) -> bool) {
        let Self { intake, peers, outbox, timers, .. } = self;
        if Relayer::new(&intake.graph, to, peers, outbox, timers.now).map(serve) == Some(false) {
            self.outbox.send(to, &self.progress());
        }
    }

    fn serve(&mut self, to: ValidatorId, request: Request) {
        let (budget, now) = (&mut self.peers.get_mut(to).history, self.timers.now);
        if budget.allows(now) {
            budget.spend(SLICE_BYTES, now);
            self.outbox.push(Effect::Serve(to, request));
        } else {
            budget.fine(SLICE_BYTES, now);
        }
    }

    /// Answers even while starting, so that a restart of everyone gets through.
    fn answer(&mut self, to: ValidatorId, challenge: [u8; 8]) {
        let (budget, now) = (&mut self.peers.get_mut(to).answers, self.timers.now);
        if budget.allows(now) {
            let answer = Message::Answer {
                challenge,
                forgotten: self.rejoin.has_forgotten(),
                mine: self.proposer.last_sent().cloned(),
                yours: self.intake.latest(to).cloned(),
            }
            .encode();
            budget.spend(answer.len(), now);
            self.outbox.push(Effect::Send(to, answer));
        }
    }

    fn hear_answer(
        &mut self,
        from: ValidatorId,
        forgotten: bool,
        mine: Option<Hinted>,
        yours: Option<Vertex>,
    ) {
        if let Some(own) = yours.filter(|own| self.rejoin.is_news(own.round())) {
            let signed = own.author() == self.config.id
                && own.claim(&self.config.chain).is_some_and(|claim| claim.holds());
            if !signed {
                return self.peers.mute(from, "showed a vertex that is not ours", self.timers.now);
            }
            self.saw_own(own.round());
        }
        let latest = mine.as_ref().map(|hinted| hinted.vertex.citation());
        self.rejoin.answered(from, Answer { forgotten, latest });
        if let Some(hinted) = mine {
            self.hear_proposal(from, hinted);
        }
    }
}
