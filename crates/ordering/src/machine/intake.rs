//! What comes from peers (rule 2): decoding it, checking its signatures, and storing it.
//!
//! Signatures cost half as much in a batch. So vertices wait in an inbox until they could complete
//! a quorum, or until the core next signs, fetches or does its chores.
//!
//! Invariant: nothing outside the inbox has a false signature or is ill-formed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Claim, ValidatorId, Wire};

use super::Core;
use crate::certificate::{kth_highest, majority};
use crate::message::MAX_ASKED;
use crate::tuning::SUSPICION_ROUNDS;
use crate::{Decision, Fault, Message, Output, Proof, SignedHead, Twins, Vertex, Want, Wishes};

#[derive(Default)]
pub(super) struct Inbox {
    /// Each came straight from its author.
    vertices: Vec<Vertex>,
    /// Fewer vertices than this cannot complete any quorum that is waited for.
    worth_checking: usize,
}

impl Inbox {
    pub(super) fn is_empty(&self) -> bool {
        self.vertices.is_empty()
    }
}

impl Core {
    /// Takes a message from the authenticated link to `peer`.
    ///
    /// # Panics
    /// If `peer` is not another member of the committee.
    pub fn receive(&mut self, peer: ValidatorId, bytes: &Bytes, now: Duration) {
        assert!(peer != self.config.id && self.committee().contains(peer));
        self.now = now;
        self.peers[peer.index()].heard_at = now;
        if self.leader == Some(peer) {
            self.pacemaker.hear_leader(now);
        }
        let message = Message::decode(bytes).map_err(Fault::from);
        if let Err(fault) = message.and_then(|message| self.hear(peer, message)) {
            self.out.push(Output::Misbehaved(peer, fault));
        }
    }

    fn hear(&mut self, peer: ValidatorId, message: Message) -> Result<(), Fault> {
        match message {
            Message::Vertex(vertex) => self.hear_vertex(peer, vertex)?,
            Message::Fetch { wants, above } => self.serve_vertices(peer, &wants, above),
            Message::Fetched(vertices) => self.hear_fetched(peer, vertices)?,
            Message::AskAbove(theirs) => self.serve_certificates(peer, theirs),
            Message::Certificates { wishes, proof, decision } => {
                let leads = self.leader == Some(peer);
                if leads && proof.is_some() {
                    self.pacemaker.await_history(self.now);
                    self.is_stale = true;
                }
                if std::mem::take(&mut self.peers[peer.index()].owes_certificates) || leads {
                    self.hear_certificates(wishes, proof, decision)?;
                }
            }
            Message::Twins(twins) => self.hear_twins(twins)?,
            Message::Ticket(term, ticket) => {
                let held = &mut self.peers[peer.index()].ticket;
                if held.is_none_or(|(last, _)| last < term) {
                    *held = Some((term, ticket));
                    self.is_stale |= term == self.voter.term();
                }
            }
            Message::Ping => {}
            Message::Challenge(challenge) => {
                self.peers[peer.index()].challenge = Some(challenge);
                self.answer(peer);
            }
            Message::Answer { challenge, round, yours } => {
                if challenge == self.rejoin.challenge {
                    self.hear_answer(peer, round, yours)?;
                }
            }
        }
        Ok(())
    }

    fn hear_vertex(&mut self, peer: ValidatorId, vertex: Vertex) -> Result<(), Fault> {
        Fault::unless(vertex.head.author == peer, "another's vertex as its own")?;
        self.config.epoch.check_vertex(&vertex)?;
        let (round, digest) = (vertex.head.round, vertex.head.digest());
        let is_news = match self.graph.get(round, peer) {
            Some(held) if held.head.digest() == digest => {
                // The copy that is held may have come as a pin, without its anchor.
                self.is_stale |= vertex.anchor.is_some();
                self.anchors.offer(&Vertex { head: held.head.clone(), ..vertex });
                return Ok(());
            }
            Some(_) => self.is_new_conviction(&vertex.head),
            None => self.graph.covers(round) || round > self.graph.reached(peer),
        };
        if is_news && self.inbox.vertices.iter().all(|waiting| waiting.head != vertex.head) {
            if self.leader == Some(peer) {
                self.inbox.worth_checking = 0;
            }
            self.inbox.vertices.push(vertex);
            if self.inbox.vertices.len() == MAX_ASKED {
                self.empty_inbox();
            }
        }
        Ok(())
    }

    pub(super) fn is_inbox_due(&self) -> bool {
        self.inbox.vertices.len() >= self.inbox.worth_checking || self.pacemaker.is_idle()
    }

    /// Works out how many more vertices could let this validator sign, or commit.
    pub(super) fn size_up_inbox(&mut self) {
        let committee = self.committee();
        let (open, decided) = (self.graph.quorum_round + 1, self.certificates.decided().rank());
        let heads = || self.graph.latest().map(|vertex| &vertex.head);
        let reached = heads().filter(|head| head.round >= open).count();
        let locked = heads().filter(|head| head.marks.lock > decided).count();
        let ahead = heads().filter(|head| head.round > self.voter.last()).count();
        let short = [
            committee.quorum().checked_sub(reached),
            committee.quorum().checked_sub(locked),
            committee.one_honest().checked_sub(ahead),
        ];
        self.inbox.worth_checking =
            short.into_iter().flatten().filter(|&short| short > 0).min().unwrap_or_default();
    }

    pub(super) fn empty_inbox(&mut self) {
        if self.inbox.vertices.is_empty() {
            return;
        }
        let mut vertices = std::mem::take(&mut self.inbox.vertices);
        let claims = Vec::from_iter(vertices.iter().map(|it| self.config.epoch.claim(&it.head)));
        let mut verdicts = Claim::which_hold(&claims).into_iter();
        vertices.retain(|vertex| {
            let holds = verdicts.next().expect("one for each claim");
            if !holds {
                self.out.push(Output::Misbehaved(vertex.head.author, Fault::Forged));
            }
            holds
        });
        self.accept(&vertices);
        vertices.iter().for_each(|vertex| self.pacemaker.see_vertex(vertex.head.round, self.now));
        // Whoever has signed `2d + 2` rounds later without citing a vertex may never get it.
        let oldest = self.graph.frontier - (2 * self.config.epoch.params.depth + 1);
        for head in vertices.iter().map(|it| &it.head).filter(|head| head.round >= oldest) {
            if self.graph.find(&head.pin()).is_some()
                && let Some(row) = self.graph.row_mut(head.round)
            {
                row.timely.insert(head.author);
            }
        }
    }

    /// Stores vertices whose signatures are good.
    pub(super) fn accept(&mut self, vertices: &[Vertex]) {
        self.is_stale = true;
        vertices.iter().for_each(|vertex| self.graph.reach(vertex));
        self.graph.slide(self.voter.last());
        let mut wishes = BTreeSet::new();
        for vertex in vertices {
            let head = &vertex.head;
            if self.is_unknown_own(head) {
                self.forget();
            }
            self.anchors.offer(vertex);
            self.graph.insert(vertex);
            match self.graph.row(head.round).get(head.author).map(|first| first.head.clone()) {
                Some(first) if first.digest() != head.digest() => {
                    let twins = Twins { first, second: head.clone() };
                    if self.is_new_conviction(head) {
                        self.convict(twins);
                    }
                }
                Some(_) if !vertex.body.payload.is_empty() => {
                    self.out.push(Output::Seen(vertex.payload()));
                }
                _ => {}
            }
            wishes.extend(head.marks.wish.then(|| head.name().rank()));
        }
        for rank in wishes {
            let heads = self.graph.row(rank.round).iter().map(|vertex| &vertex.head);
            let heads = heads.filter(|head| head.marks.wish && head.marks.term == rank.term);
            let enough = majority(self.committee());
            let heads = Vec::from_iter(heads.take(enough).cloned());
            if heads.len() == enough {
                self.take_wishes(Wishes { term: rank.term + 1, heads });
            }
        }
        self.join_the_others();
    }

    /// Rule 15: follows `f + 1` into their term. So once anyone sees a quorum in a term, everyone
    /// enters it within one delay, whoever has been shown the wishes.
    fn join_the_others(&mut self) {
        let (heads, enough) =
            (self.graph.latest().map(|it| &it.head), self.committee().one_honest());
        let ahead = Vec::from_iter(heads.filter(|head| head.marks.term > self.voter.term()));
        if let Some(term) = kth_highest(enough, ahead.iter().map(|head| head.marks.term)) {
            let heads = ahead
                .into_iter()
                .filter(|head| head.marks.term >= term)
                .take(enough)
                .cloned()
                .collect();
            self.take_wishes(Wishes { term, heads });
        }
    }

    fn hear_fetched(&mut self, peer: ValidatorId, mut vertices: Vec<Vertex>) -> Result<(), Fault> {
        let (mut ancestor, mut anchors) = (None, Vec::new());
        vertices.retain(|Vertex { head, anchor, .. }| {
            let name = head.name();
            let is_needed = ancestor == Some(name) || self.fetcher.wants(&Want::Anchor(name));
            if is_needed && anchor.is_some() && name.rank() > self.committed.rank() {
                ancestor = head.previous();
                anchors.push(name);
                return true;
            }
            self.fetcher.wants(&Want::Pin(head.pin()))
                || self.fetcher.wants(&Want::Slot(head.round, head.author))
        });
        if vertices.is_empty() {
            return Ok(());
        }
        vertices.iter().try_for_each(|vertex| self.config.epoch.check_vertex(vertex))?;
        self.config.epoch.verify(vertices.iter().map(|vertex| &vertex.head))?;
        for vertex in &vertices {
            let (head, now) = (&vertex.head, self.now);
            if vertex.anchor.is_some() && anchors.contains(&head.name()) {
                self.fetcher.deliver(&Want::Anchor(head.name()), peer, now);
                self.anchors.admit(&self.config.epoch, vertex.clone());
            }
            if self.fetcher.deliver(&Want::Pin(head.pin()), peer, now) {
                self.anchors.keep(vertex);
            }
            self.fetcher.deliver(&Want::Slot(head.round, head.author), peer, now);
            if let Some(row) = self.graph.row_mut(head.round) {
                row.fetched.insert(head.author);
            }
        }
        self.fetched += vertices.len() as u64;
        self.accept(&vertices);
        Ok(())
    }

    /// Checks only those that go further than this validator's own.
    fn hear_certificates(
        &mut self,
        wishes: Option<Wishes>,
        proof: Option<Proof>,
        decision: Option<Arc<Decision>>,
    ) -> Result<(), Fault> {
        let (committee, mine) = (self.committee(), self.progress());
        if let Some(decision) = decision.filter(|it| it.proof.anchor.rank() > mine.decided) {
            Fault::unless(decision.is_sound(committee), "a false commit")?;
            self.verify(decision.proof.signed().chain(&decision.locks))?;
            self.take_decision(decision);
        }
        // Liars could feed a new leader secret proofs one by one, each with a history to fetch.
        let is_of_use = |proof: &Proof| {
            proof.anchor.rank() > self.progress().proved
                && (proof.anchor.term >= self.voter.term() || !self.has_first_parents())
        };
        if let Some(proof) = proof.filter(is_of_use) {
            Fault::unless(proof.is_sound(committee), "a false proof")?;
            self.verify(proof.signed())?;
            self.take_proof(proof);
        }
        if let Some(wishes) = wishes.filter(|it| it.term > self.voter.term()) {
            Fault::unless(wishes.is_sound(committee), "false wishes")?;
            self.verify(wishes.heads.iter())?;
            self.take_wishes(wishes);
        }
        Ok(())
    }

    fn hear_twins(&mut self, twins: Twins) -> Result<(), Fault> {
        Fault::unless(twins.is_sound(), "a false proof of twins")?;
        if self.is_new_conviction(&twins.first) {
            self.verify([&twins.first, &twins.second].into_iter())?;
            self.convict(twins);
        }
        Ok(())
    }

    /// Rule 8: whether twins of this head's slot are worth recording. Much newer ones replace a
    /// proof that the chain lacks, since that may have lapsed before it reached the leader.
    fn is_new_conviction(&self, head: &SignedHead) -> bool {
        let (author, frontier) = (head.author, self.graph.frontier);
        let last = self.peers.get(author.index()).and_then(|peer| peer.equivocated_in);
        author != self.config.id
            && frontier.since(head.round) < SUSPICION_ROUNDS
            && last.is_none_or(|last| head.round.min(frontier).since(last) > SUSPICION_ROUNDS / 2)
            && !self.committed.excused(frontier).contains(author)
    }

    fn convict(&mut self, twins: Twins) {
        let author = twins.first.author;
        self.peers[author.index()].equivocated_in = Some(twins.first.round);
        self.needs.shown.1.remove(author);
        self.twins.insert(author, twins);
    }

    /// Checks those heads that the graph does not have already.
    pub(super) fn verify<'a>(
        &self,
        heads: impl Iterator<Item = &'a SignedHead>,
    ) -> Result<(), Fault> {
        let is_held = |head: &SignedHead| {
            self.graph.get(head.round, head.author).is_some_and(|held| held.head == *head)
        };
        self.config.epoch.verify(heads.filter(|head| !is_held(head)))
    }
}
