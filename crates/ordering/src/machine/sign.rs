//! Signing vertices (rules 3 and 4).
//!
//! Invariant: a vertex of our own is in no message, and not in the graph from which messages are
//! made, until the log has been synced past it. One sync is outstanding at a time.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Round, Timestamp, ValidatorSet};

use super::Core;
use crate::pacemaker::{Reading, Wait};
use crate::rejoin::Stage;
use crate::{
    Anchor, Body, EDGES, Head, MAX_UNCERTIFIED, Marks, Message, Name, Output, Record, Rounds,
    SyncToken, Vertex,
};

#[derive(Default)]
pub(super) struct Signer {
    /// What waits for the sync whose number is `syncs`.
    pub(super) unsent: Vec<Vertex>,
    syncs: u64,
    /// What the voter had when the last of those was signed.
    silent_through: Option<Round>,
    /// The last vertices that were sent, oldest first, for a peer whose link comes up.
    pub(super) sent: VecDeque<Vertex>,
    signed_at: Option<Duration>,
    /// What [`Core::is_quorum_narrow`] said then.
    pub(super) is_narrow: bool,
    /// When a vertex was last sent to everyone, and when that or a ping was.
    pub(super) sent_at: Duration,
    spoke_at: Duration,
    /// The last term for which it sent its ticket.
    ticket_term: u64,
    /// Since when a leader could have signed, had its anchor been ready.
    pub(super) waiting_since: Option<Duration>,
    pub(super) wake_at: Option<Duration>,
}

impl Signer {
    pub(super) fn is_unsent(&self, name: &Name) -> bool {
        self.unsent.iter().any(|vertex| vertex.head.digest() == name.digest)
    }

    /// The last vertex that was signed.
    pub(super) fn last(&self) -> Option<&Vertex> {
        self.unsent.last().or(self.sent.back())
    }

    pub(super) fn remember(&mut self, vertex: Vertex) {
        if self.sent.len() == EDGES as usize {
            self.sent.pop_front();
        }
        self.sent.push_back(vertex);
    }

    pub(super) fn wake_by(&mut self, time: Duration) {
        self.wake_at = Some(self.wake_at.map_or(time, |earlier| earlier.min(time)));
    }
}

impl Core {
    /// An [`Output::Sync`] is done.
    pub fn synced(&mut self, token: SyncToken, now: Duration) {
        self.now = now;
        if token.0 != self.signer.syncs {
            return;
        }
        let vertices = std::mem::take(&mut self.signer.unsent);
        self.accept(&vertices);
        for vertex in vertices {
            if let Some(row) = self.graph.row_mut(vertex.head.round) {
                row.timely.insert(self.config.id);
            }
            self.send(self.config.others(), &Message::Vertex(vertex.clone()));
            self.signer.remember(vertex);
            (self.signer.sent_at, self.signer.spoke_at) = (now, now);
        }
    }

    /// Whether so few vote promptly that a lost vertex would hold up a quorum. With a quarter of
    /// `f` to spare, the next to arrive takes its place.
    fn is_quorum_narrow(&self) -> bool {
        let (committee, depth) = (self.committee(), self.config.epoch.params.depth);
        let votes = self.graph.latest().filter_map(|vertex| vertex.head.marks.vote);
        let prompt = votes.filter(|vote| vote.round + 2 * depth + 1 >= self.voter.last());
        prompt.count() <= committee.quorum() + committee.max_faulty() / 4
    }

    pub(super) fn sync(&mut self) {
        self.signer.syncs += 1;
        self.out.push(Output::Sync(SyncToken(self.signer.syncs)));
    }

    /// Signs every round that is due, and asks for one sync.
    pub(super) fn propose(
        &mut self,
        stamp: Option<Timestamp>,
        mut payload: impl FnMut(Round) -> Bytes,
    ) {
        self.signer.wake_at = None;
        let Some(stamp) = stamp.filter(|_| self.rejoin.stage == Stage::Cleared) else { return };
        if self.committed.height() >= self.certified + MAX_UNCERTIFIED {
            return;
        }
        if self.signer.unsent.is_empty() && self.is_due() {
            self.empty_inbox();
            self.voter.skip(self.graph.frontier - EDGES);
            while self.rejoin.stage == Stage::Cleared
                && self.signer.unsent.len() < EDGES as usize
                && self.is_due()
            {
                self.is_stale |= self.signer.waiting_since.is_none();
                self.advance();
                let Poll::Ready(anchor) = self.take_turn() else { break };
                self.sign(stamp, &mut payload, anchor);
            }
            self.promise();
            self.advance();
        }
        self.send_ticket();
        self.ping();
    }

    /// Rule 16. Its vertices repeat the ticket, but the next may be long in coming: a rival that
    /// waits for its first parents holds up the rounds until it hears of a lower ticket.
    fn send_ticket(&mut self) {
        let (term, Some(draw)) = (self.voter.term(), &self.draw) else { return };
        let may_lead = self.voter.silent_through().is_none() && self.voter.vote().is_none();
        if may_lead && draw.term == term && self.signer.ticket_term < term {
            self.signer.ticket_term = term;
            self.send(self.config.others(), &Message::Ticket(term, draw.own));
        }
    }

    /// Rule 3: whether it is time to sign the next round. If that only needs time, sets the timer.
    fn is_due(&mut self) -> bool {
        let (params, round) = (self.config.epoch.params, self.voter.last() + 1);
        if self.graph.frontier >= round {
            return true;
        }
        let stride = self.pacemaker.stride();
        if self.graph.quorum_round + stride < round {
            return false;
        }
        // Any one validator that has work can take an idle chain along.
        let is_resting = self.pacemaker.is_idle() && self.graph.row(round).slots.is_empty();
        let beat =
            if is_resting { params.idle_beat } else { self.pacemaker.beat(self.is_lagging()) };
        // A vertex that misses its round's anchor puts the commit off by a round. So an anchor is
        // given three beats, unless it is a whole round late or the round waits for everyone anyway.
        let behind = self.leader.map(|leader| round.since(self.graph.reached(leader)));
        let awaits_anchor = stride == 1 && behind == Some(2) && !self.signer.is_narrow;
        let beat = if awaits_anchor { beat.max(3 * params.beat) } else { beat };
        let due = self.signer.signed_at.map(|at| at + beat).filter(|&due| due > self.now);
        due.inspect(|&due| self.signer.wake_by(due)).is_none()
    }

    fn sign(
        &mut self,
        stamp: Timestamp,
        payload: &mut impl FnMut(Round) -> Bytes,
        anchor: Option<(Name, Anchor)>,
    ) {
        if self.leader == Some(self.config.id) {
            self.pacemaker.hear_leader(self.now);
        }
        let wish = self.pacemaker.sign(&self.read_timers(), self.now);
        let (round, marks) = self.voter.sign();
        let (commit, backoff) = (self.committed.rank(), self.pacemaker.backoff);
        let marks = Marks { wish: wish && marks.term > 0, commit, backoff, ..marks };

        let (epoch, equivocators) = (&self.config.epoch, self.equivocators());
        let cited = |back| -> ValidatorSet { self.graph.row(round - back).slots - equivocators };
        let draw =
            self.draw.as_ref().filter(|it| it.term == marks.term && marks.lock.term < it.term);
        let edges = Rounds((1..=EDGES).map(cited).collect());
        let body = Body { stamp, ticket: draw.map(|it| it.own), payload: payload(round), edges };
        let head = Head { author: self.config.id, round, marks, ..Head::default() };
        let vertex = Vertex::sign(epoch, &self.config.key, head, body, anchor);
        assert_eq!(epoch.check_vertex(&vertex), Ok(()), "our own vertex of round {round}");

        if vertex.anchor.is_some() {
            self.anchors.admit(epoch, vertex.clone());
        }
        self.signer.unsent.push(vertex);
        self.signer.silent_through = self.voter.silent_through();
        (self.signer.signed_at, self.signer.waiting_since) = (Some(self.now), None);
        self.signer.is_narrow = self.is_quorum_narrow();
        self.needs.lead.clear();
        self.note_doubts(round);
        self.is_stale = true;
    }

    fn read_timers(&self) -> Reading {
        let (term, leader) = (self.voter.term(), self.leader);
        let has_come = |round: &Round| {
            let vertex = leader.and_then(|leader| self.graph.get(*round, leader));
            vertex.is_some_and(|it| it.head.link.is_some() && it.head.marks.term == term)
        };
        // Anchors may have come that are not yet voted for.
        let anchored = self.voter.vote().and_then(|vote| {
            std::iter::successors(Some(vote.round), |&it| Some(it + 1).filter(has_come)).last()
        });
        let (round, is_settled) = (self.voter.last() + 1, self.committed.rank().term == term);
        let covered = self.covered(self.committee().quorum());
        Reading { round, covered, anchored, lock: anchored.map(|_| self.voter.lock()), is_settled }
    }

    /// Rule 4: logs what has just been signed, with the certificates behind its marks. The anchors
    /// and pins behind them went to the log when they were found valid.
    fn promise(&mut self) {
        let Some(last) = self.signer.unsent.last() else { return };
        let record = Record::Signed {
            vertices: self.signer.unsent.clone(),
            silent_through: self.signer.silent_through,
            wishes: self.certificates.wishes.clone(),
            proof: self.certificates.proof.clone(),
        };
        self.log(last.head.round, &record);
        self.sync();
    }

    /// A leader shows that it is there three times in each wait for it. That is the wait before any
    /// backoff, since the others' may be lower than its own. It does so even at rest, since
    /// it cannot know who else is awake.
    fn ping(&mut self) {
        if self.voter.vote().is_some_and(|vote| vote.author == self.config.id) {
            let period = self.config.epoch.params.wait(Wait::Silence) / 3;
            if self.now >= self.signer.spoke_at + period {
                self.send(self.config.others(), &Message::Ping);
                self.signer.spoke_at = self.now;
            }
            self.signer.wake_by(self.signer.spoke_at + period);
        }
    }
}
