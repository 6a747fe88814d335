//! Asking for what is missing, and serving those who ask (rules 8 and 15).
//!
//! Invariant: a peer is served no more than its budget, whatever it asks.

use std::time::Duration;

use tidewater_types::{Round, Ticket, ValidatorId, ValidatorSet, Wire};

use super::Core;
use crate::certificate::majority;
use crate::fetcher::Need;
use crate::graph::{Graph, in_at_least};
use crate::message::MAX_ASKED;
use crate::pacemaker::Wait;
use crate::tuning::PEER_BYTES;
use crate::{EDGES, Marks, Message, Pin, Progress, Proof, Rank, Vertex, Want};

/// What is missing, by who needs it. The first is the most urgent.
#[derive(Default)]
pub(super) struct Needs {
    /// For the anchors that are decided, voted for or to be extended.
    pub(super) chain: Vec<Need>,
    /// For this validator's own next anchor.
    pub(super) lead: Vec<Need>,
    /// For its next few anchors.
    pub(super) debts: Vec<Need>,
    /// Slots that many others cite.
    cited: Vec<Need>,
    /// The term, and the authors whose twins its leader has been shown.
    pub(super) shown: (u64, ValidatorSet),
}

#[derive(Clone, Default)]
pub(super) struct Peer {
    /// Its latest challenge, and when it was last sent ours.
    pub(super) challenge: Option<[u8; 8]>,
    pub(super) challenged_at: Option<Duration>,
    /// When its last message came.
    pub(super) heard_at: Duration,
    /// The highest term for which it has sent a ticket outside a vertex, and that ticket.
    pub(super) ticket: Option<(u64, Ticket)>,
    /// What its latest head claimed at the last look.
    claim: Progress,
    /// True if it has been asked for certificates, and has sent none since.
    pub(super) owes_certificates: bool,
    /// Until when it is doubted, and for how many rounds it last was.
    pub(super) doubted_until: Round,
    pub(super) doubt_rounds: u64,
    /// The round of its last twins that were recorded, even if their proof has lapsed.
    pub(super) equivocated_in: Option<Round>,
}

impl Core {
    /// What needs doing only every `T/12`.
    pub(super) fn do_chores(&mut self) {
        self.twins.retain(|_, twins| twins.lapses() > self.graph.frontier);
        self.is_stale = true;
        self.find_cited_slots();
        self.advance();
        self.ask_for_certificates();
        self.show_basis();
        self.show_twins();
        self.challenge_again();

        let Some(last) = self.signer.sent.back() else { return };
        let is_at_rest = self.pacemaker.is_idle() && self.graph.quorum_round >= last.head.round;
        let due = self.signer.sent_at + self.config.epoch.params.wait(Wait::Lateness);
        if !is_at_rest && self.now >= due {
            self.send(self.config.others(), &Message::Vertex(last.clone()));
            self.signer.sent_at = self.now;
        }
    }

    /// Rule 8: the slots that a majority cite, or for a leader, that `f + 1` cite.
    fn find_cited_slots(&mut self) {
        let (committee, top) = (self.committee(), self.graph.frontier);
        let leads = self.leader == Some(self.config.id);
        let least = if leads { committee.one_honest() } else { majority(committee) };
        self.needs.cited.clear();
        for round in ((top - EDGES).0.max(1)..top.0).map(Round) {
            let unneeded = self.graph.row(round).slots | self.committed.ordered(round);
            let lacked = self.graph.latest().map(|vertex| vertex.cites(round) - unneeded);
            let slots = in_at_least(least, lacked).iter().map(|author| Want::Slot(round, author));
            self.needs.cited.extend(slots.map(|want| (want, None)));
        }
    }

    pub(super) fn update_wants(&mut self) {
        let Needs { chain, lead, debts, cited, .. } = &self.needs;
        let is_missing = |(want, _): &Need| match *want {
            Want::Slot(round, author) => self.graph.get(round, author).is_none(),
            Want::Anchor(_) | Want::Pin(_) => true,
        };
        let leads = self.leader == Some(self.config.id) && self.anchor_to_extend().is_some();
        let pressing = chain.iter().chain(lead).map(|need| (*need, leads));
        let needs = pressing.chain(debts.iter().chain(cited).map(|need| (*need, false)));
        self.fetcher.want(needs.filter(|(need, _)| is_missing(need)), self.now);
    }

    pub(super) fn ask_for_vertices(&mut self) {
        if self.fetcher.next.is_none_or(|due| due > self.now) {
            return;
        }
        let (graph, proof) = (&self.graph, self.certificates.proof.as_ref());
        for (peer, wants) in self.fetcher.ask(self.now, |need| holders(graph, proof, need)) {
            let held = wants.iter().filter_map(|want| match want {
                Want::Anchor(name) => Some(self.anchors.rank_below(*name)),
                Want::Pin(_) | Want::Slot(..) => None,
            });
            let above = held.min().unwrap_or_default().max(self.committed.rank());
            for wants in wants.chunks(MAX_ASKED).map(Vec::from) {
                self.send_to(peer, &Message::Fetch { wants, above });
            }
        }
    }

    /// Sends an answer, and charges the peer for it.
    pub(super) fn serve(&mut self, peer: ValidatorId, answer: &Message) {
        let bytes = self.send_to(peer, answer);
        self.serving[peer.index()].spend(bytes, self.now);
    }

    /// Whether a peer is well into its budget. All the liars' budgets would fill an uplink for seconds.
    pub(super) fn is_greedy(&self, peer: ValidatorId) -> bool {
        self.serving[peer.index()].left(self.now) + PEER_BYTES / 8
            < self.config.serving.left(self.now)
    }

    pub(super) fn serve_vertices(&mut self, peer: ValidatorId, wants: &[Want], above: Rank) {
        if !self.serving[peer.index()].allows(self.now) {
            return;
        }
        let (mut found, mut bytes) = (Vec::new(), 0);
        for vertex in wants.iter().flat_map(|want| self.find(*want, above)).take(MAX_ASKED) {
            bytes += vertex.encode().len();
            found.push(vertex);
            if bytes >= PEER_BYTES {
                break;
            }
        }
        if !found.is_empty() {
            self.serve(peer, &Message::Fetched(found));
        }
    }

    /// What this validator has of a want, and may show.
    fn find(&self, want: Want, above: Rank) -> Vec<Vertex> {
        let anchor = |name| {
            let entry =
                self.anchors.entries.get(&name).filter(|_| !self.signer.is_unsent(&name))?;
            Some(entry.vertex.clone())
        };
        match want {
            Want::Anchor(name) => {
                let before =
                    |it: &Vertex| anchor(it.head.previous().filter(|it| it.rank() > above)?);
                std::iter::successors(anchor(name), before).take(EDGES as usize).collect()
            }
            Want::Pin(pin) => {
                Vec::from_iter(self.graph.find(&pin).or(self.anchors.pinned.get(&pin)).cloned())
            }
            Want::Slot(round, author) => {
                let whole = |it: &Vertex| anchor(it.head.name()).unwrap_or_else(|| it.clone());
                Vec::from_iter(self.graph.get(round, author).map(whole))
            }
        }
    }

    /// Rule 15: asks peers whose claims were above this validator's certificates at the last look,
    /// and still are. Liars can claim anything, so beside the nearest it asks two at random, or
    /// `f + 1` if its first anchor may be waiting for the answer.
    fn ask_for_certificates(&mut self) {
        let (mine, mut ahead) = (self.progress(), ValidatorSet::EMPTY);
        let is_opening = self.leader == Some(self.config.id) && self.voter.vote().is_none();
        for head in self.graph.latest().map(|vertex| &vertex.head) {
            let Marks { term, lock: proved, commit: decided, .. } = head.marks;
            let claim = &mut self.peers[head.author.index()].claim;
            let was = std::mem::replace(claim, Progress { term, proved, decided });
            // No later vertex brings the proof of a lock from an earlier term.
            let proved = if is_opening { proved } else { was.proved };
            if was.term > mine.term || proved > mine.proved || was.decided > mine.decided {
                ahead.insert(head.author);
            }
        }
        ahead.remove(self.config.id);
        let untried = ahead.iter().filter(|peer| !self.peers[peer.index()].owes_certificates);
        let mut asked = ValidatorSet::from_iter(self.fetcher.nearest(untried));
        let count = if is_opening { self.committee().one_honest() } else { 2 };
        (0..count).for_each(|_| asked |= ValidatorSet::from_iter(self.fetcher.any(ahead - asked)));
        asked.iter().for_each(|peer| self.peers[peer.index()].owes_certificates = true);
        self.send(asked, &Message::AskAbove(mine));
    }

    pub(super) fn serve_certificates(&mut self, peer: ValidatorId, theirs: Progress) {
        if !self.serving[peer.index()].allows(self.now) {
            return;
        }
        let held = &self.certificates;
        let wishes = held.wishes.as_ref().filter(|it| it.term > theirs.term).cloned();
        let decision = held.decision.as_ref().filter(|it| it.proof.anchor.rank() > theirs.decided);
        let shown =
            decision.map(|it| it.proof.anchor.rank()).unwrap_or_default().max(theirs.proved);
        let proof = held.proof.as_ref().filter(|it| it.anchor.rank() > shown).cloned();
        let message = Message::Certificates { wishes, proof, decision: decision.cloned() };
        self.serve(peer, &message);
    }

    /// Rule 9: a winner that must fetch a proved history says so, and the others fetch it with it.
    fn show_basis(&mut self) {
        let basis = (self.voter.term(), self.certificates.proved());
        // Until the term opens, the others may not take this validator for the leader.
        if self.certificates.lacks_history
            && self.pacemaker.opened.is_some()
            && !self.owes_ticket(self.config.id)
            && self.anchor_to_extend() == Some(basis.1)
            && std::mem::replace(&mut self.certificates.announced, basis) != basis
        {
            let proof = self.certificates.proof.clone();
            self.send(
                self.config.others(),
                &Message::Certificates { wishes: None, proof, decision: None },
            );
        }
    }

    /// Rule 8: shows the leader each proof of twins that the chain lacks. Its next anchor carries
    /// that to everyone.
    fn show_twins(&mut self) {
        let Some(vote) = self.voter.vote() else { return };
        if self.needs.shown.0 != vote.term {
            self.needs.shown = (vote.term, ValidatorSet::EMPTY);
        }
        let known = self.committed.excused(self.graph.frontier) | self.needs.shown.1;
        let news = self.twins.values().filter(|twins| !known.contains(twins.first.author));
        for twins in Vec::from_iter(news.cloned()) {
            self.needs.shown.1.insert(twins.first.author);
            self.send_to(vote.author, &Message::Twins(twins));
        }
    }
}

/// Who has said, by an edge or a mark, that it has what is needed.
fn holders(graph: &Graph, proof: Option<&Proof>, (want, anchor): Need) -> ValidatorSet {
    let (round, author) = match want {
        Want::Anchor(name) => (name.round, name.author),
        Want::Pin(Pin { round, author, .. }) | Want::Slot(round, author) => (round, author),
    };
    let is_anchor = matches!(want, Want::Anchor(_));
    // An edge cites a slot, so it says nothing about which of two twins its author has.
    let is_twin = !is_anchor && graph.get(round, author).is_some();
    let has_marked = |marks: &Marks| {
        anchor.is_some_and(|anchor| {
            let voted = marks.vote.map(|vote| vote.round).unwrap_or_default();
            // A hold in a later term probably extends this anchor too.
            let reach = if is_anchor && marks.term == anchor.term { voted } else { marks.hold };
            marks.commit >= anchor.rank() || marks.term >= anchor.term && reach >= anchor.round
        })
    };
    let has_cited = |latest: &Vertex| {
        let last_to_cite = graph.get(round + EDGES, latest.head.author).unwrap_or(latest);
        !is_twin && !is_anchor && last_to_cite.cites(round).contains(author)
    };
    let claimants = graph.latest().filter(|it| has_marked(&it.head.marks) || has_cited(it));
    // Marks are wiped at a change of term, but the proof still shows who held its history.
    let proof = proof.filter(|proof| anchor.is_some_and(|anchor| anchor <= proof.anchor));
    let provers = proof.iter().flat_map(|proof| {
        proof.heads.iter().filter(|head| head.marks.hold >= proof.anchor.round).map(|it| it.author)
    });
    let makers = anchor.map_or(author, |anchor| anchor.author);
    claimants.map(|it| it.head.author).chain(provers).chain([makers]).collect()
}
