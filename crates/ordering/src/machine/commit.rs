//! Whom to follow, what is proved, and what is committed (rules 10 to 16).
//!
//! Votes are counted only along the chain that this validator follows. If the quorum is on another,
//! it learns that from their certificates.
//!
//! Invariant: each commit extends the last, and is at or below an anchor with a [`Decision`].

use std::sync::Arc;

use tidewater_types::{Round, ValidatorId};

use super::Core;
use crate::anchors::{Path, Verdict};
use crate::certificate::{MAX_LINKS, kth_highest};
use crate::fetcher::MAX_WANTED;
use crate::lot::Draw;
use crate::{
    Decision, EDGES, MAX_UNCERTIFIED, Name, Output, Progress, Proof, Rank, SignedHead, Want,
    Wishes, locked_round, proved_round,
};

/// The highest certificate of each kind. They back whatever this validator's marks claim.
#[derive(Default)]
pub(super) struct Certificates {
    /// Dropped once `proof` is from the term that they opened.
    pub(super) wishes: Option<Wishes>,
    pub(super) proof: Option<Proof>,
    pub(super) decision: Option<Arc<Decision>>,
    /// The decided anchor that is being fetched. It stays until it is reached, since a target that
    /// moved with every decision might never be.
    goal: Name,
    /// The first anchor that this validator followed in its term.
    first_followed: Rank,
    /// Whether `proof` is of an earlier term, and its anchor is not yet whole here.
    pub(super) lacks_history: bool,
    /// The last such proof that this validator showed to everyone, and the term that it led then.
    pub(super) announced: (u64, Name),
    is_forked: bool,
}

impl Certificates {
    pub(super) fn proved(&self) -> Name {
        self.proof.as_ref().map(|proof| proof.anchor).unwrap_or_default()
    }

    pub(super) fn decided(&self) -> Name {
        self.decision.as_ref().map(|decision| decision.proof.anchor).unwrap_or_default()
    }
}

impl Core {
    pub(super) fn progress(&self) -> Progress {
        let decided = self.certificates.decided().rank().max(self.committed.rank());
        Progress { term: self.voter.term(), proved: self.certificates.proved().rank(), decided }
    }

    pub(super) fn take_wishes(&mut self, wishes: Wishes) {
        if wishes.term > self.voter.term() {
            self.enter(wishes.term);
            self.certificates.wishes = Some(wishes);
        }
    }

    pub(super) fn take_proof(&mut self, proof: Proof) {
        let anchor = proof.anchor;
        if anchor.rank() > self.certificates.proved().rank() {
            self.enter(anchor.term);
            self.certificates.wishes.take_if(|wishes| wishes.term <= anchor.term);
            self.certificates.proof = Some(proof);
            self.is_stale = true;
        }
    }

    pub(super) fn take_decision(&mut self, decision: Arc<Decision>) {
        self.take_proof(decision.proof.clone());
        self.certificates.decision = Some(decision);
        self.is_stale = true;
    }

    fn enter(&mut self, term: u64) {
        if term > self.voter.term() {
            self.voter.enter(term);
            self.pacemaker.leave_term(self.now);
            self.is_stale = true;
        }
    }

    /// Brings the vote, the hold, the lock and the commits up to date with what has come.
    pub(super) fn advance(&mut self) {
        if !self.is_stale {
            return;
        }
        self.needs.chain.clear();
        self.pacemaker.see_quorum(self.graph.quorum_round, self.now);
        self.claimed_round = self.covered(self.committee().one_honest());
        self.voter.see_proof(self.certificates.proved());
        self.watch_term();
        self.leader = self.find_leader();
        self.follow();
        if let Some(proof) = self.count_votes(self.certificates.proved().rank()) {
            self.take_proof(proof);
            self.voter.see_proof(self.certificates.proved());
        }
        if let Some(decision) = self.count_locks() {
            self.take_decision(Arc::new(decision));
        }
        self.commit();
        if !self.is_full() {
            self.hold();
            self.certificates.lacks_history = self.inherit();
            self.pacemaker.awaits_history &= self.certificates.lacks_history;
            if let Some(previous) = self.anchor_to_extend() {
                self.validate(previous);
            }
        }
        self.foresee_debts();
        self.has_work = self.find_work();
        self.size_up_inbox();
        self.update_wants();
        self.is_stale = false;
    }

    /// Tells the pacemaker whether a quorum is in the term, and which `T` they have.
    fn watch_term(&mut self) {
        let (term, marks) = (self.voter.term(), self.graph.latest().map(|it| &it.head.marks));
        let backoffs = Vec::from_iter(marks.filter(|it| it.term == term).map(|it| it.backoff));
        if backoffs.len() >= self.committee().quorum() || self.certificates.proved().term == term {
            self.pacemaker.open(self.now, self.voter.last().max(self.graph.frontier));
        }
        let is_settled = self.committed.rank().term == term;
        self.pacemaker.adopt(self.committee(), backoffs, is_settled, self.now);
    }

    /// Fetches what earlier terms have proved. Says whether any of it is still missing.
    fn inherit(&mut self) -> bool {
        let proved = self.certificates.proved();
        proved.term < self.voter.term()
            && proved.rank() > self.committed.rank()
            && self.validate(proved).is_some_and(|valid| valid.last() != Some(&proved))
    }

    /// Whether a validator has sent nothing in this term. One that rejoins, in term 0, has no ticket.
    pub(super) fn owes_ticket(&self, id: ValidatorId) -> bool {
        self.graph
            .latest_of(id)
            .is_none_or(|it| (1..self.voter.term()).contains(&it.head.marks.term))
    }

    /// Rule 16: whether every honest ticket has had time to come. One vote for a loser can cost the
    /// winner its term, since a vote cannot be taken back.
    fn is_drawn(&self, leader: ValidatorId) -> bool {
        let (term, marks) = (self.voter.term(), self.graph.latest().map(|it| &it.head.marks));
        let awaited = self.config.others().iter().filter(|peer| self.owes_ticket(*peer));
        let heard_at = awaited.map(|peer| self.peers[peer.index()].heard_at).max();
        let backers =
            marks.filter_map(|it| it.vote).filter(|it| (it.term, it.author) == (term, leader));
        term == 1 && self.config.epoch.first_leader.is_some()
            || self.inbox.is_empty() && self.pacemaker.has_gathered(heard_at, self.now)
            // An honest validator has waited long enough by its own `T`, which may be the shorter.
            || backers.count() >= self.committee().one_honest()
    }

    /// Rule 16.
    fn find_leader(&mut self) -> Option<ValidatorId> {
        let (term, proved) = (self.voter.term(), self.certificates.proved());
        if proved.term == term {
            return Some(proved.author);
        }
        if let Some(vote) = self.voter.vote() {
            return Some(vote.author);
        }
        if term == 1 && self.config.epoch.first_leader.is_some() {
            return self.config.epoch.first_leader;
        }
        self.draw.take_if(|draw| draw.term != term);
        let draw = self.draw.get_or_insert_with(|| Draw::new(&self.config, term));
        let shown = |id: ValidatorId| {
            let latest = self.graph.latest_of(id).filter(|it| it.head.marks.term == term);
            let sent = self.peers[id.index()].ticket.filter(|(of, _)| *of == term);
            Some((id, latest.and_then(|it| it.body.ticket).or(sent.map(|(_, ticket)| ticket))?))
        };
        draw.gather(&self.config, self.config.others().iter().filter_map(shown));
        Some(draw.lowest.1)
    }

    /// Rule 10: votes for the leader's anchors, one after another.
    fn follow(&mut self) {
        let (Some(leader), term) = (self.leader, self.voter.term()) else { return };
        loop {
            let may_follow = |head: &&SignedHead| {
                head.previous().is_some_and(|it| self.voter.may_follow(head.name(), it))
            };
            let next = match self.voter.vote() {
                Some(vote) => {
                    let (round, vertex) = (vote.round + 1, self.graph.get(vote.round + 1, leader));
                    let is_lost = self.graph.covers(round) && self.graph.reached(leader) > round;
                    if vertex.is_none() && is_lost {
                        self.needs.chain.push((Want::Slot(round, leader), None));
                    }
                    vertex.map(|vertex| &vertex.head).filter(may_follow)
                }
                None if self.is_drawn(leader) => {
                    let vertices = self.graph.descending(leader, self.committed.rank().round);
                    vertices.map(|vertex| &vertex.head).find(may_follow)
                }
                None => None,
            };
            let next = next.and_then(|head| Some((head.name(), head.previous()?)));
            let Some((name, previous)) = next else { return };
            let first = &mut self.certificates.first_followed;
            if first.term != term {
                *first = name.rank();
            }
            if !self.is_in_reach(name) {
                return;
            }
            self.voter.follow(name, previous);
            self.anchors.take_offer(&self.config.epoch, name);
            self.take_opening_proof(name);
        }
    }

    /// Whether an anchor is at most `32d` past the term's last commit, or past the first that this
    /// validator followed.
    fn is_in_reach(&self, anchor: Name) -> bool {
        let from = self.committed.rank().max(self.certificates.first_followed);
        anchor.round.since(from.round) <= self.config.epoch.pin_rounds()
    }

    /// A first anchor's proof may be new here, and it says who holds the history.
    fn take_opening_proof(&mut self, first: Name) {
        let proof = self.anchors.entries.get(&first).and_then(|it| it.anchor().proof.clone());
        if let Some(proof) = proof.filter(|proof| proof.anchor.term < first.term) {
            self.pacemaker.await_history(self.now);
            if proof.anchor.rank() > self.certificates.proved().rank()
                && proof.is_sound(self.committee())
                && self.verify(proof.signed()).is_ok()
            {
                self.take_proof(proof);
            }
        }
    }

    /// The heads of `top` and its ancestors in its term, as far as they are here and above `floor`.
    /// The oldest is first.
    fn heads_down_from(&self, top: Name, floor: Round) -> Vec<&SignedHead> {
        let head = |name: Name| {
            let entry = self.anchors.entries.get(&name)?;
            (name.term == top.term && name.round > floor).then_some(&entry.vertex.head)
        };
        let heads = std::iter::successors(head(top), |above| head(above.previous()?));
        let mut heads = Vec::from_iter(heads.take(MAX_LINKS / 2));
        heads.reverse();
        heads
    }

    /// Rule 11: a proof of an anchor above `proved`, if the graph has one.
    fn count_votes(&self, proved: Rank) -> Option<Proof> {
        let committee = self.committee();
        let vote = self.voter.vote()?;
        let floor = if proved.term == vote.term { proved.round } else { Round(0) };
        let chain = self.heads_down_from(vote, floor);
        let bottom = chain.first()?.round;
        let place = |name: Name| name.round.since(bottom) as usize;
        let is_on_chain = |name: Name| chain.get(place(name)).is_some_and(|it| it.name() == name);
        // A peer's latest vote may be for an anchor that has not come yet, so earlier ones count.
        let ballot = |author| {
            let mut heads = self.graph.descending(author, bottom).map(|vertex| &vertex.head);
            heads.find(|head| head.marks.vote.is_some_and(is_on_chain))
        };
        let mut heads = Vec::from_iter(committee.members().filter_map(ballot));
        let round = proved_round(committee, &Vec::from_iter(heads.iter().map(|it| it.marks)))?;
        let anchor = chain[round.0.checked_sub(bottom.0)? as usize].name();

        heads.retain(|head| head.marks.vote >= Some(anchor));
        heads.sort_by_key(|head| head.marks.hold < round);
        heads.truncate(committee.quorum());
        let highest = heads.iter().filter_map(|head| head.marks.vote).max()?;
        let links = chain[place(anchor) + 1..=place(highest)].iter().copied().cloned();
        let proof =
            Proof { anchor, links: links.collect(), heads: heads.into_iter().cloned().collect() };
        debug_assert!(proof.is_sound(committee));
        Some(proof)
    }

    /// Rule 13: a higher decision than the one that is held, if the graph has one.
    fn count_locks(&self) -> Option<Decision> {
        let (committee, proof) = (self.committee(), self.certificates.proof.as_ref()?);
        let term = proof.anchor.term;
        let marks = Vec::from_iter(self.graph.latest().map(|vertex| vertex.head.marks));
        let round = locked_round(committee, term, &marks)?.min(proof.anchor.round);
        let rank = Rank { term, round };
        if rank <= self.progress().decided {
            return None;
        }
        // The locks may be below the proof, whose votes count for the ancestors too.
        let between = self.heads_down_from(proof.anchor, round);
        let anchor = between.first().map_or(Some(proof.anchor), |lowest| lowest.previous())?;
        if anchor.rank() != rank || between.len() + proof.links.len() > MAX_LINKS {
            return None;
        }
        let links = between.into_iter().chain(&proof.links).cloned();
        let proof = Proof { anchor, links: links.collect(), heads: proof.heads.clone() };
        let heads = self.graph.latest().map(|vertex| &vertex.head);
        let locks = heads.filter(|it| it.marks.term == term && it.marks.lock >= anchor.rank());
        let decision = Decision { proof, locks: locks.take(committee.quorum()).cloned().collect() };
        debug_assert!(decision.is_sound(committee));
        Some(decision)
    }

    /// Whether the host has left so many commits untaken that no more are made.
    pub(super) fn is_full(&self) -> bool {
        self.ready.len() as u64 >= MAX_UNCERTIFIED
    }

    /// Commits the decided anchor's ancestors, as each becomes whole.
    fn commit(&mut self) {
        while self.certificates.decided().rank() > self.committed.rank()
            && !(self.is_full() || self.certificates.is_forked)
        {
            if self.certificates.goal.rank() <= self.committed.rank() {
                self.certificates.goal = self.certificates.decided();
            }
            let goal = self.certificates.goal;
            let Some(valid) = self.validate(goal) else {
                self.certificates.is_forked = true;
                return self.out.push(Output::Forked(goal.rank()));
            };
            for name in valid.into_iter().take(MAX_UNCERTIFIED as usize - self.ready.len()) {
                let entry = self.anchors.entries.get(&name).expect("it was just validated");
                assert_eq!(entry.previous(), self.committed.anchor());
                let commit = entry.commit().expect("it was just validated").clone();
                for twins in &entry.anchor().twins {
                    self.twins.entry(twins.first.author).or_insert_with(|| twins.clone());
                }
                if commit.vertices.iter().any(|vertex| !vertex.bytes.is_empty()) {
                    self.loaded_round = name.round;
                }
                self.committed = commit.resume.clone();
                self.ready.push_back(commit);
            }
            if self.committed.anchor() != goal {
                return;
            }
        }
    }

    /// Rule 10: holds as much of the vote's chain as is valid and in the log.
    fn hold(&mut self) {
        let Some(vote) = self.voter.vote() else { return };
        if vote == self.committed.anchor() {
            return self.voter.hold(vote);
        }
        // Proofs carry a laggard's vote along, and it would keep every anchor until it caught up.
        if self.is_left_behind() && !self.is_in_reach(vote) {
            return;
        }
        let valid = self.validate(vote).unwrap_or_default();
        let is_logged =
            |name: &Name| self.anchors.entries.get(name).is_some_and(|entry| entry.is_logged);
        if let Some(held) = valid.into_iter().take_while(is_logged).last() {
            self.voter.hold(held);
        }
    }

    /// Judges the anchors from the last commit up to `top`, logs the valid ones, and notes what is
    /// missing for all the rest at once. Gives the valid ones, or `None` if `top` never can be.
    fn validate(&mut self, top: Name) -> Option<Vec<Name>> {
        let names = match self.anchors.path(&self.config.epoch, self.committed.anchor(), top) {
            Path::Whole(names) => names,
            Path::Broken(name) => {
                self.needs.chain.push((Want::Anchor(name), Some(name)));
                return Some(Vec::new());
            }
            Path::Dead => return None,
        };
        let (mut before, mut valid) = (Some(self.committed.clone()), Vec::new());
        for name in names {
            let is_unsent = self.signer.is_unsent(&name);
            let judged = self.anchors.judge(&self.config.epoch, &self.graph, name, before.as_ref());
            if let Err(fault) = judged {
                assert!(!is_unsent, "this validator has {fault}");
                if name.author != self.config.id {
                    self.out.push(Output::Misbehaved(name.author, fault));
                }
            }
            match &self.anchors.entries.get(&name).expect("a path has only entries").verdict {
                Verdict::Invalid => return None,
                Verdict::Open(_) if self.needs.chain.len() >= MAX_WANTED => break,
                Verdict::Open(lacking) => {
                    self.needs
                        .chain
                        .extend(lacking.iter().map(|&pin| (Want::Pin(pin), Some(name))));
                    before = None;
                }
                // It was judged before a jump, and so may follow one that is still open.
                Verdict::Valid(_) if before.is_none() => {}
                Verdict::Valid(commit) => {
                    before = Some(commit.resume.clone());
                    valid.push(name);
                    // An anchor of ours must not reach the log before its promise does.
                    if !is_unsent && let Some(record) = self.anchors.record(name) {
                        self.log(name.round, &record);
                    }
                }
            }
        }
        Some(valid)
    }

    /// The round that this many validators' commit marks cover.
    pub(super) fn covered(&self, by: usize) -> Round {
        let marks = self.graph.latest().map(|vertex| vertex.head.marks.commit.round);
        kth_highest(by, marks).unwrap_or_default()
    }

    /// Whether the rounds have run further past the last commit than they do in a sound term.
    pub(super) fn is_lagging(&self) -> bool {
        let top = self.voter.last().max(self.graph.frontier);
        top > self.committed.rank().round + self.config.epoch.params.commit_rounds()
    }

    /// Whether more rounds are needed: to order a payload, to tell the others that it is ordered,
    /// or to find a working leader.
    fn find_work(&self) -> bool {
        let (committed, equivocators) = (&self.committed, self.equivocators());
        let own = self.graph.latest_of(self.config.id).map(|vertex| vertex.head.marks.commit.round);
        let is_unordered = |round| {
            !(self.graph.row(round).loaded - committed.ordered(round) - equivocators).is_empty()
        };
        let rounds = (committed.collected() + 1).0..=(self.graph.frontier + EDGES).0;
        committed.rank().term < self.voter.term()
            || self.voter.silent_through().is_some()
            || self.is_lagging()
            || self.covered(self.committee().quorum()).min(own.unwrap_or_default())
                < self.loaded_round
            || !self.is_current(committed)
            || rounds.map(Round).any(is_unordered)
    }
}
