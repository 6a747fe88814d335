//! Coming back: from the log, from a broken link, and from a lost disk (rules 18 and 19).

use std::time::Duration;

use tidewater_types::{DecodeError, Round, ValidatorId, Wire};

use super::Core;
use crate::pacemaker::Wait;
use crate::rejoin::{Rejoin, Stage};
use crate::{Fault, Message, Output, Record, Recovered, SignedHead, Voter};

impl Core {
    pub(super) fn recover(&mut self, recovered: &Recovered) -> Result<(), DecodeError> {
        let (mut has_forgotten, mut held) = (false, Vec::new());
        for bytes in &recovered.records {
            let record = Record::decode(bytes)?;
            self.check_record(&record).map_err(|_| DecodeError::Invalid("record of the core"))?;
            match record {
                Record::Held { anchor, pinned } => {
                    pinned.iter().for_each(|vertex| self.anchors.keep(vertex));
                    held.extend(pinned.into_iter().chain([anchor.plain()]));
                    self.anchors.admit(&self.config.epoch, anchor).is_logged = true;
                }
                Record::Signed { vertices, silent_through, wishes, proof } => {
                    let last = &vertices.last().expect("the record was checked").head;
                    self.voter = Voter::resume(last.round, last.marks, silent_through);
                    (self.certificates.wishes, self.certificates.proof) = (wishes, proof);
                    let earlier = std::mem::replace(&mut self.signer.unsent, vertices);
                    earlier.into_iter().for_each(|vertex| self.signer.remember(vertex));
                    has_forgotten = false;
                }
                Record::Forgotten => {
                    self.drop_own_vertices();
                    has_forgotten = true;
                }
            }
        }
        held.extend(self.signer.sent.iter().cloned());
        held.iter().for_each(|vertex| self.graph.reach(vertex));
        self.graph.slide(self.voter.last());
        held.iter().for_each(|vertex| self.graph.insert(vertex));
        let own = self.signer.sent.iter().chain(&self.signer.unsent);
        for anchor in own.filter(|vertex| vertex.anchor.is_some()) {
            self.anchors.admit(&self.config.epoch, anchor.clone());
        }
        self.anchors.collect(&self.config.epoch, recovered.resume.collected());
        self.voter.enter(self.certificates.proved().term);
        self.voter.enter(self.certificates.wishes.as_ref().map_or(0, |wishes| wishes.term));

        let own = Some(self.voter.last());
        self.rejoin = Rejoin::new(self.committee(), self.config.salt, own);
        if has_forgotten || recovered.is_lost {
            self.forget();
        } else if !self.signer.unsent.is_empty() {
            // After a crash of the process alone, the last record may be readable and not durable.
            self.sync();
        }
        Ok(())
    }

    /// The log is this validator's own, so no signature is checked.
    fn check_record(&self, record: &Record) -> Result<(), Fault> {
        let (epoch, committee) = (&self.config.epoch, self.committee());
        match record {
            Record::Held { anchor, pinned } => {
                Fault::unless(anchor.anchor.is_some(), "no anchor")?;
                pinned.iter().chain([anchor]).try_for_each(|vertex| epoch.check_vertex(vertex))
            }
            Record::Signed { vertices, wishes, proof, .. } => {
                let are_ours = vertices.iter().all(|vertex| vertex.head.author == self.config.id);
                let are_sound = wishes.as_ref().is_none_or(|wishes| wishes.is_sound(committee))
                    && proof.as_ref().is_none_or(|proof| proof.is_sound(committee));
                Fault::unless(are_ours && are_sound && !vertices.is_empty(), "not our promise")?;
                vertices.iter().try_for_each(|vertex| epoch.check_vertex(vertex))
            }
            Record::Forgotten => Ok(()),
        }
    }

    /// Rule 20: answers no more challenges. The host calls this before it signs the hand-over, so
    /// that one who has lost its disk in the next epoch cannot rejoin this one.
    pub fn close(&mut self) {
        self.is_closed = true;
    }

    /// Signs without waiting for answers. Only for a validator that could sign in an earlier epoch
    /// until just now, and so knows that it has signed nothing in this one.
    pub fn carry_on(&mut self) {
        assert!(self.rejoin.stage != Stage::Forgotten && self.voter.last() == Round(0));
        self.rejoin.stage = Stage::Cleared;
        self.pacemaker.begin(self.now);
    }

    /// A link to `peer` has come up. Anything that was sent to it before may have been lost.
    pub fn linked(&mut self, peer: ValidatorId, now: Duration) {
        self.now = now;
        // Even long after a start, since it may be the only one that knows this disk to be old.
        self.challenge(peer);
        if self.serving[peer.index()].allows(now) {
            for vertex in self.signer.sent.clone() {
                self.serve(peer, &Message::Vertex(vertex));
            }
        }
    }

    fn challenge(&mut self, peer: ValidatorId) {
        self.peers[peer.index()].challenged_at = Some(self.now);
        self.send_to(peer, &Message::Challenge(self.rejoin.challenge));
    }

    pub(super) fn challenge_again(&mut self) {
        let period = self.config.epoch.params.wait(Wait::Grace);
        for peer in self.config.others().iter() {
            let is_due =
                self.peers[peer.index()].challenged_at.is_none_or(|at| self.now >= at + period);
            if is_due && self.rejoin.rounds[peer.index()].is_none() {
                self.challenge(peer);
            }
        }
    }

    /// Answers even while starting, so that a restart of everyone gets through. But it gives its
    /// round only once it is cleared, since until then it may learn that its disk is old.
    pub(super) fn answer(&mut self, peer: ValidatorId) {
        if self.is_closed {
            return;
        }
        let (asker, budget) = (&self.peers[peer.index()], self.serving[peer.index()]);
        let Some(challenge) = asker.challenge.filter(|_| budget.allows(self.now)) else { return };
        let is_sure = self.rejoin.stage == Stage::Cleared && self.voter.silent_through().is_none();
        let round = is_sure.then_some(self.voter.last());
        self.empty_inbox();
        let yours = self.graph.latest_of(peer).map(|vertex| vertex.head.clone());
        self.serve(peer, &Message::Answer { challenge, round, yours });
    }

    pub(super) fn hear_answer(
        &mut self,
        peer: ValidatorId,
        round: Option<Round>,
        yours: Option<SignedHead>,
    ) -> Result<(), Fault> {
        if let Some(own) = yours.filter(|own| self.is_unknown_own(own)) {
            self.verify([&own].into_iter())?;
            self.forget();
            return Ok(());
        }
        let asked_at = self.peers[peer.index()].challenged_at;
        if let (true, Some(asked_at)) = (self.rejoin.hear(peer, round), asked_at) {
            self.fetcher.measure(peer, self.now.saturating_sub(asked_at));
        }
        self.is_stale = true;
        Ok(())
    }

    /// A head of our own above the last that we know of shows that the disk is an old one.
    pub(super) fn is_unknown_own(&self, head: &SignedHead) -> bool {
        head.author == self.config.id
            && head.round > self.voter.last()
            && self.rejoin.stage != Stage::Forgotten
    }

    pub(super) fn forget(&mut self) {
        self.rejoin.forget();
        self.drop_own_vertices();
        self.log(self.voter.last(), &Record::Forgotten);
        self.out.push(Output::Forgotten);
        self.sync();
        self.config.others().iter().for_each(|peer| self.challenge(peer));
    }

    /// What was signed on an old disk may be a twin of what was forgotten, so it is never sent.
    fn drop_own_vertices(&mut self) {
        for vertex in std::mem::take(&mut self.signer.unsent) {
            self.anchors.entries.remove(&vertex.head.name());
        }
        self.signer.sent.clear();
    }

    /// Allows signing once the answers show from which round that is safe.
    pub(super) fn try_clear(&mut self) {
        let params = self.config.epoch.params;
        match self.rejoin.stage {
            Stage::Cleared => return,
            Stage::Starting(_) => {
                if !self.rejoin.try_clear(self.now, self.config.patience) {
                    return;
                }
            }
            Stage::Forgotten => {
                // A liar's answer may be far too high, and a later answer may lower the bound. So
                // no round is given up until the one after the bound can be signed.
                let has_passed = |bound: &Round| {
                    self.graph.quorum_round > *bound || self.graph.frontier > *bound + params.depth
                };
                let Some(bound) = self.rejoin.bound().filter(has_passed) else { return };
                let term = self.voter.term();
                self.voter = Voter::rejoin(bound, params.depth);
                self.voter.enter(term);
                self.rejoin.stage = Stage::Cleared;
            }
        }
        self.pacemaker.begin(self.now);
        self.config.others().iter().for_each(|peer| self.answer(peer));
        self.is_stale = true;
    }
}
