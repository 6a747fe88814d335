//! One real core, validator 3, whose three peers say whatever a test makes them say.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_ordering::{
    Anchor, Body, Config, Core, Decision, Epoch, Fault, Head, Marks, Message, Name, Outlook,
    Output, Params, Pin, Progress, Proof, Rank, Recovered, Resume, SignedHead, Standing, Twins,
    Vertex, Want, Wishes,
};
use tidewater_types::{Digest, Effort, Height, Round, Signature, Ticket, Timestamp, Wire};

use crate::validity::*;
use crate::{epoch, id, key, ms, serving};

struct Subject {
    core: Core,
    now: Duration,
    log: Vec<Bytes>,
    /// Every message that it has sent, with each peer that it was for.
    sent: Vec<(usize, Message)>,
    faults: Vec<Fault>,
    has_forked: bool,
}

impl Subject {
    fn start(log: Vec<Bytes>, is_lost: bool) -> Self {
        Self::start_in(&EPOCH, log, is_lost)
    }

    fn start_in(epoch: &Epoch, log: Vec<Bytes>, is_lost: bool) -> Self {
        let config = Config {
            epoch: epoch.clone(),
            id: id(3),
            key: key(3),
            salt: [0; 8],
            serving: serving(),
            patience: ms(2000),
        };
        let recovered = Recovered { resume: Resume::default(), records: log.clone(), is_lost };
        let core = Core::new(config, recovered, Duration::ZERO).unwrap();
        let (sent, faults) = (Vec::new(), Vec::new());
        let mut subject = Self { core, now: Duration::ZERO, log, sent, faults, has_forked: false };
        subject.wait(1);
        subject
    }

    fn cleared(log: Vec<Bytes>) -> Self {
        let mut subject = Self::start(log, false);
        (0..3).for_each(|peer| subject.answer(peer, Some(0)));
        subject
    }

    fn answer(&mut self, peer: usize, round: Option<u64>) {
        let challenge = self.sent.iter().find_map(|(_, message)| match message {
            Message::Challenge(challenge) => Some(*challenge),
            _ => None,
        });
        let (challenge, round) = (challenge.unwrap(), round.map(Round));
        self.hear(peer, Message::Answer { challenge, round, yours: None });
    }

    fn hear(&mut self, peer: usize, message: Message) {
        self.core.receive(id(peer), &message.encode(), self.now);
        self.step();
    }

    /// The vertices come together from their authors, and then a beat goes by.
    fn show(&mut self, vertices: &[Vertex]) {
        for vertex in vertices {
            self.core.receive(
                vertex.head.author,
                &Message::Vertex(vertex.clone()).encode(),
                self.now,
            );
        }
        self.wait(70);
    }

    /// Validator 1 claims more than it has, is asked to show it, and sends this.
    fn certify(
        &mut self,
        wishes: Option<Wishes>,
        proof: Option<Proof>,
        decision: Option<Decision>,
    ) {
        self.hear(1, Message::Vertex(vertex(1, 1000, in_term(1000))));
        self.wait(260);
        self.hear(1, Message::Certificates { wishes, proof, decision: decision.map(Arc::new) });
    }

    fn wait(&mut self, millis: u64) {
        for _ in 0..millis {
            self.now += ms(1);
            self.step();
        }
    }

    fn step(&mut self) {
        let outlook = Outlook { stamp: Some(Timestamp(1)), is_waiting: true, certified: Height(0) };
        for output in self.core.step(self.now, outlook, |_| Bytes::new()) {
            match output {
                Output::Send { to, bytes, .. } => {
                    let message = Message::decode(&bytes).unwrap();
                    self.sent.extend(to.iter().map(|peer| (peer.index(), message.clone())));
                }
                Output::Log { bytes, .. } => self.log.push(bytes),
                Output::Sync(token) => self.core.synced(token, self.now),
                Output::Misbehaved(_, fault) => self.faults.push(fault),
                Output::Forked(_) => self.has_forked = true,
                Output::Seen(_) | Output::Forgotten => {}
            }
        }
    }

    /// The highest vertex that it has sent.
    fn last(&self) -> Option<&SignedHead> {
        let heads = self.sent.iter().filter_map(|(_, message)| match message {
            Message::Vertex(vertex) => Some(&vertex.head),
            _ => None,
        });
        heads.max_by_key(|head| head.round)
    }

    fn marks(&self) -> Marks {
        self.last().unwrap().marks
    }

    fn has_asked_for(&self, want: Want) -> bool {
        let asks =
            |it: &Message| matches!(it, Message::Fetch { wants, .. } if wants.contains(&want));
        self.sent.iter().any(|(_, message)| asks(message))
    }
}

/// It has signed round 3, in which it votes for the first anchor and holds it.
fn voting() -> (Subject, Vertex) {
    let (mut subject, (a, parents)) = (Subject::cleared(Vec::new()), first());
    subject.show(&parents);
    subject.show(&[a.clone(), vertex(1, 2, in_term(1))]);
    assert_eq!((subject.last().unwrap().round, subject.marks()), (Round(3), holding(&a)));
    (subject, a)
}

/// It has signed round 4, in which it locks the first anchor.
fn locked() -> (Subject, Vertex) {
    let (mut subject, a) = voting();
    subject.show(&quorum(3, holding(&a)));
    assert_eq!(subject.marks(), locking(&a));
    (subject, a)
}

#[test]
fn an_anchor_gets_a_vote_at_once_and_a_hold_when_its_pins_have_come() {
    let (mut subject, (a, parents)) = (Subject::cleared(Vec::new()), first());
    subject.show(&parents[..2]);
    subject.show(&[a.clone(), vertex(1, 2, in_term(1))]);
    assert_eq!(subject.marks(), Marks { hold: Round(0), ..holding(&a) });
    assert!(subject.has_asked_for(Want::Pin(parents[2].head.pin())));
    subject.hear(1, Message::Fetched(vec![parents[2].clone()]));
    subject.show(&quorum(3, in_term(1)));
    assert_eq!(subject.marks(), holding(&a));
}

#[test]
fn an_invalid_anchor_is_never_held() {
    let (mut subject, parents) = (Subject::cleared(Vec::new()), quorum(1, in_term(1)));
    subject.show(&parents);
    subject.show(&[anchor(1, 2, Name::default(), &parents[1..], Anchor::default())]);
    subject.show(&[vertex(1, 2, in_term(1))]);
    assert!(subject.marks().vote.is_some() && subject.marks().hold == Round(0));
    assert_eq!(subject.faults.len(), 1);
}

#[test]
fn locks_commit_nothing_without_a_proof_and_a_proof_nothing_without_locks() {
    let (mut subject, a) = voting();
    subject.show(&quorum(4, Marks { lock: a.head.name().rank(), ..in_term(1) }));
    assert_eq!((subject.core.next_commit(), subject.marks().lock), (None, Rank::default()));

    let (mut subject, a) = locked();
    subject.show(&[vertex(1, 4, locking(&a))]);
    assert_eq!(subject.core.next_commit(), None);
    subject.show(&[vertex(2, 4, locking(&a))]);
    assert_eq!(subject.core.next_commit().unwrap().resume.anchor(), a.head.name());
}

#[test]
fn a_restart_keeps_the_vote_and_the_lock_and_can_show_what_is_behind_them() {
    let twin = anchor(1, 4, Name::default(), &quorum(3, in_term(1)), Anchor::default());
    let (mut before, (a, parents)) = (Subject::cleared(Vec::new()), first());
    before.show(&parents[..2]);
    before.show(&[a.clone(), vertex(1, 2, in_term(1))]);
    let mut subject = Subject::cleared(before.log);
    subject.show(&quorum(3, in_term(1)));
    subject.show(&[twin, vertex(1, 4, in_term(1))]);
    assert_eq!((subject.last().unwrap().round, subject.marks().vote), (Round(5), holding(&a).vote));

    let (mut before, _) = locked();
    before.show(&quorum(4, Marks { wish: true, ..in_term(1) }));
    let mut subject = Subject::cleared(before.log);
    subject.show(&quorum(5, in_term(1)));
    assert_eq!(subject.last().unwrap().round, Round(6));
    assert_eq!(subject.marks(), Marks { lock: locking(&a).lock, ..in_term(2) });
    let wants = vec![Want::Anchor(a.head.name()), Want::Pin(parents[1].head.pin())];
    subject.hear(2, Message::Fetch { wants, above: Rank::default() });
    assert!(subject.sent.contains(&(2, Message::Fetched(vec![a.clone(), parents[1].clone()]))));
    subject.hear(2, Message::AskAbove(Progress::default()));
    let Some((2, Message::Certificates { wishes: Some(_), proof: Some(proof), .. })) =
        subject.sent.last()
    else {
        panic!("it shows no certificates")
    };
    assert!(proof.anchor == a.head.name() && proof.is_sound(EPOCH.committee()));
}

#[test]
fn a_proof_that_comes_after_its_term_is_no_lock() {
    let (mut subject, a) = voting();
    subject.show(&quorum(3, Marks { wish: true, ..in_term(1) }));
    subject.certify(None, Some(proof_of(&a)), None);
    subject.show(&quorum(4, in_term(2)));
    assert_eq!((subject.last().unwrap().round, subject.marks().lock), (Round(5), Rank::default()));
}

#[test]
fn after_a_lost_disk_it_hears_2f_plus_1_and_signs_no_marks_until_a_later_anchor_is_proved() {
    let mut subject = Subject::start(Vec::new(), true);
    [Some(0), Some(4), None].into_iter().enumerate().for_each(|(at, it)| subject.answer(at, it));
    subject.show(&quorum(6, in_term(1)));
    assert_eq!((subject.core.status().standing, subject.last()), (Standing::Forgotten, None));

    let mut subject = Subject::start(subject.log, false);
    [0, 4, 5].into_iter().enumerate().for_each(|(peer, round)| subject.answer(peer, Some(round)));
    subject.show(&quorum(6, in_term(1)));
    assert!(
        subject
            .sent
            .iter()
            .all(|(_, it)| !matches!(it, Message::Vertex(it) if it.head.round.0 < 7))
    );
    assert_eq!((subject.last().unwrap().round, subject.marks()), (Round(7), Marks::default()));

    let mut subject = Subject::cleared(subject.log);
    let [old, new] = [6, 9].map(|round| anchor(1, round, Name::default(), &[], Anchor::default()));
    subject.certify(None, Some(proof_of(&old)), None);
    subject.show(&quorum(7, in_term(1)));
    assert_eq!((subject.last().unwrap().round, subject.marks()), (Round(8), Marks::default()));

    // It may name the new anchor only after round 9, and stops before it has signed round 10.
    let wishes = Wishes { term: 2, heads: heads(&quorum(5, Marks { wish: true, ..in_term(1) })) };
    subject.certify(Some(wishes), Some(proof_of(&new)), None);
    subject.show(&[quorum(9, in_term(2)), quorum(10, in_term(2))].concat());
    assert_eq!((subject.last().unwrap().round, subject.marks()), (Round(9), Marks::default()));
    let mut subject = Subject::cleared(subject.log);
    subject.show(&quorum(10, in_term(2)));
    subject.wait(800);
    assert_eq!((subject.marks().term, subject.marks().lock), (2, new.head.name().rank()));
}

#[test]
fn false_certificates_are_refused_and_a_true_one_that_contradicts_a_commit_halts_it() {
    let forge = |heads: &mut Vec<SignedHead>| {
        heads[0] = SignedHead::new((*heads[0]).clone(), heads[1].signature());
    };
    let other = anchor(2, 9, Name::default(), &[], Anchor::default());
    let decision = Decision { proof: proof_of(&other), locks: heads(&quorum(11, locking(&other))) };
    let wishes = Wishes { term: 2, heads: heads(&quorum(9, Marks { wish: true, ..in_term(1) })) };
    for spoil in [forge, |heads: &mut Vec<SignedHead>| heads.truncate(2)] {
        let (mut subject, _) = voting();
        let (mut wishes, mut unproved, mut unlocked) =
            (wishes.clone(), decision.clone(), decision.clone());
        [&mut wishes.heads, &mut unproved.proof.heads, &mut unlocked.locks]
            .into_iter()
            .for_each(spoil);
        subject.certify(Some(wishes), None, None);
        subject.certify(None, Some(unproved.proof.clone()), None);
        subject.certify(None, None, Some(unproved));
        subject.certify(None, None, Some(unlocked));
        assert_eq!((subject.faults.len(), subject.core.status().term), (4, 1));
    }

    let (mut subject, a) = locked();
    subject.show(&quorum(4, locking(&a)));
    subject.certify(None, None, Some(decision));
    subject.hear(1, Message::Fetched(vec![other]));
    assert!(subject.has_forked && subject.core.status().height == Height(1));
}

#[test]
fn a_proof_is_refused_if_its_leader_did_not_sign_a_link() {
    for (signer, faults) in [(0, vec![]), (1, vec![Fault::Forged])] {
        let (mut subject, a) = voting();
        let next = anchor(1, 3, a.head.name(), &[], Anchor::default());
        let links = vec![SignedHead::sign(&EPOCH, &key(signer), (*next.head).clone())];
        subject.certify(None, Some(Proof { links, ..proof_of(&a) }), None);
        assert_eq!(subject.faults, faults);
    }
}

#[test]
fn the_leader_is_shown_new_twins_though_old_ones_came_first() {
    // The old proof has lapsed by the second of these rounds.
    for now in [19_990, 20_010] {
        let (mut subject, _) = voting();
        subject.show(&[carrying(2, 3, 1), carrying(2, 3, 2)]);
        subject.wait(200);
        subject.show(&[0, 1].map(|author| vertex(author, now, in_term(1))));
        subject.wait(200);
        subject.show(&[carrying(2, now, 1), carrying(2, now, 2)]);
        subject.wait(200);
        let shown = subject.sent.iter().filter_map(|sent| match sent {
            (0, Message::Twins(twins)) => Some(twins.first.round.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(shown), [3, now]);
    }
}

#[test]
fn a_validator_that_is_told_it_is_left_behind_still_votes_and_holds() {
    let (mut subject, (a, parents)) = (Subject::cleared(Vec::new()), first());
    subject.show(&parents);
    let ahead = Marks { commit: Rank { term: 1, round: Round(99) }, ..in_term(1) };
    subject.show(&[a.clone(), vertex(1, 2, ahead), vertex(2, 2, ahead)]);
    assert!(subject.core.is_left_behind());
    assert_eq!(subject.marks(), holding(&a));
}

#[test]
fn a_forged_vertex_counts_for_nothing_and_spoils_none_that_came_with_it() {
    let (mut subject, mut round) = (Subject::cleared(Vec::new()), quorum(1, in_term(1)));
    round[1].head = SignedHead::new((*round[1].head).clone(), Signature([3; 64]));
    subject.show(&round);
    assert_eq!(subject.faults, [Fault::Forged]);
    assert!(subject.core.vertices(Round(1)).map(|it| it.head.author.0).eq([0, 2, 3]));
}

#[test]
fn only_a_true_ticket_wins_the_lot() {
    let lot = |ticket: &Ticket| ticket.lot().unwrap();
    let own = |term| lot(&Ticket::draw(&key(3), EPOCH.lot_of(term)));
    let term =
        (2..).find(|&term| lot(&Ticket::draw(&key(1), EPOCH.lot_of(term))) < own(term)).unwrap();
    let mut subject = Subject::cleared(Vec::new());
    subject.show(&quorum(1, Marks { wish: true, ..in_term(term - 1) }));
    let ticket = Some(Ticket::draw(&key(1), EPOCH.lot_of(term)));
    for (author, leader) in [(2, 3), (1, 1)] {
        let body = Body { ticket, ..Default::default() };
        subject.show(&[vertex_with(author, 2, in_term(term), body)]);
        assert_eq!(subject.core.status().leader, Some(id(leader)));
    }
}

#[test]
fn a_liar_can_make_it_keep_check_and_serve_only_so_much() {
    let (mut subject, a) = voting();
    let pin = |at: u64| Pin { round: Round(1), author: id(0), digest: Digest([at as u8; 32]) };
    for round in 3..2000 {
        let junk = Anchor { pins: (0..round % 9).map(pin).collect(), ..Anchor::default() };
        subject.hear(0, Message::Vertex(anchor(1, round, Name::default(), &[], junk)));
    }
    subject.wait(20);
    assert!(subject.core.status().held < 64, "{:?}", subject.core.status());

    subject.show(&[carrying(2, 3, 1), carrying(2, 3, 2)]);
    let twins = Vec::from_iter((3..100).map(|size| carrying(2, 3, size)));
    let ((), effort) = Effort::of(|| {
        subject.show(&twins);
        subject.hear(2, Message::Fetched(twins.clone()));
        subject.hear(
            2,
            Message::Certificates { wishes: None, proof: Some(proof_of(&a)), decision: None },
        );
    });
    assert_eq!(effort.total(), 0);

    subject.show(&[carrying(1, 3, 3000)]);
    subject.sent.clear();
    for _ in 0..100 {
        let wants = vec![Want::Slot(Round(3), id(1)); 128];
        subject.hear(2, Message::Fetch { wants, above: Rank::default() });
    }
    let served: usize = subject.sent.iter().map(|(_, message)| message.encode().len()).sum();
    assert!((1 << 20..3 << 20).contains(&served), "{served} bytes");
}

/// Puppets carry no tickets, so the subject leads each new term.
#[test]
fn a_new_leader_does_not_wait_on_a_round_that_only_a_liar_made_look_ready() {
    let mut subject = Subject::cleared(Vec::new());
    subject.show(&quorum(1, Marks { wish: true, ..in_term(1) }));
    let boast = Marks { lock: Rank { term: 1, round: Round(1) }, ..in_term(2) };
    subject.show(&[vertex(0, 2, boast), vertex(1, 2, in_term(2)), vertex(2, 2, in_term(1))]);
    subject.show(&[vertex(1, 3, in_term(2)), vertex(2, 3, in_term(2))]);
    subject.wait(150);
    assert_eq!(subject.last().unwrap().previous(), Some(Name::default()));
}

#[test]
fn a_new_leader_soon_asks_the_one_true_claimant_of_a_lock_among_f_false_ones() {
    let (epoch, peers) = (epoch(40, 0, Params::default()), (0..40).filter(|&peer| peer != 3));
    let mut subject = Subject::start_in(&epoch, Vec::new(), false);
    peers.clone().for_each(|peer| subject.answer(peer, Some(0)));
    let sign = |author: usize, round, marks| {
        let head = Head { author: id(author), round: Round(round), marks, ..Head::default() };
        Vertex::sign(&epoch, &key(author), head, Body::default(), None)
    };
    let wish = Marks { wish: true, ..in_term(1) };
    subject.show(&Vec::from_iter(peers.map(|peer| sign(peer, 3, wish))));
    let claim = Marks { lock: Rank { term: 1, round: Round(2) }, ..in_term(2) };
    subject.show(&Vec::from_iter((10..24).map(|peer| sign(peer, 4, claim))));
    subject.wait(250);
    let asked = subject.sent.iter().filter(|(_, it)| matches!(it, Message::AskAbove(_)));
    let asked = Vec::from_iter(asked.map(|(peer, _)| *peer));
    assert!((10..24).all(|peer| asked.contains(&peer)), "it has asked only {asked:?}");
}

#[test]
fn a_winner_that_enters_its_term_last_shows_its_ticket_before_it_waits_for_parents() {
    let mut subject = Subject::cleared(Vec::new());
    let boast = Marks { lock: Rank { term: 1, round: Round(0) }, ..in_term(2) };
    subject.show(&[vertex(0, 1, boast), vertex(1, 1, in_term(2)), vertex(2, 1, in_term(2))]);
    assert_eq!((subject.core.status().leader, subject.marks().term), (Some(id(3)), 2));
}

#[test]
fn a_link_that_comes_up_again_and_again_draws_no_more_than_the_peers_budget() {
    let (mut subject, _) = locked();
    let mut relink = |times| {
        subject.sent.clear();
        (0..times).for_each(|_| subject.core.linked(id(1), subject.now));
        subject.step();
        subject.sent.iter().filter(|(_, it)| matches!(it, Message::Vertex(_))).count()
    };
    assert_eq!(relink(1), 4);
    relink(10_000);
    assert_eq!(relink(1), 0);
}

#[test]
fn a_leader_keeps_only_so_many_anchors_while_nobody_votes_or_wishes() {
    let mut subject = Subject::cleared(Vec::new());
    let [sooner, later] = [1..200, 200..300].map(|rounds| {
        rounds.for_each(|round| subject.show(&quorum(round, in_term(2))));
        subject.core.status()
    });
    assert_eq!((later.leader, later.held), (Some(id(3)), sooner.held));
}

#[test]
fn nothing_is_fetched_for_an_anchor_that_pins_too_much_of_one_author() {
    for (count, is_fetched) in [(11, true), (12, false)] {
        let mut subject = Subject::cleared(Vec::new());
        let pinned = Vec::from_iter((20 - count..20).map(|round| carrying(2, round, 1)));
        let first = anchor(1, 20, Name::default(), &pinned, Anchor::default());
        subject.show(&[first, vertex(1, 20, in_term(1))]);
        subject.wait(70);
        assert!(subject.marks().vote.is_some());
        assert_eq!(subject.has_asked_for(Want::Pin(pinned[0].head.pin())), is_fetched);
    }
}

/// Those who have voted for it cannot change, so the term would be lost.
#[test]
fn a_leader_goes_on_with_its_chain_when_a_lower_ticket_comes_late() {
    let ticket = |author, term| Ticket::draw(&key(author), EPOCH.lot_of(term));
    let term = (2..).find(|&term| ticket(1, term).lot() < ticket(3, term).lot()).unwrap();
    let mut subject = Subject::cleared(Vec::new());
    subject.show(&quorum(1, Marks { wish: true, ..in_term(term - 1) }));
    subject.show(&[vertex(0, 2, in_term(term)), vertex(2, 2, in_term(term))]);
    let first = subject.last().unwrap().clone();
    assert_eq!(first.previous(), Some(Name::default()));

    let late = Body { ticket: Some(ticket(1, term)), ..Body::default() };
    subject.show(&[vertex_with(1, 3, in_term(term), late), vertex(2, 3, in_term(term))]);
    assert_eq!(subject.last().unwrap().previous(), Some(first.name()));
}

#[test]
fn a_message_that_names_a_stranger_is_refused_and_crashes_nobody() {
    for stranger in [256, 4, 65_535] {
        let (mut subject, parents) = (Subject::cleared(Vec::new()), quorum(1, in_term(1)));
        let previous = Name { round: Round(1), author: id(stranger), ..Name::default() };
        subject.show(&parents);
        subject
            .show(&[anchor(1, 2, previous, &parents, Anchor::default()), vertex(1, 2, in_term(1))]);
        let vote = Some(Name { term: 1, ..previous });
        subject.show(&[vertex(2, 2, Marks { vote, ..in_term(1) })]);
        let [first, second] = [1, 2].map(|byte| {
            let head = Head { author: id(stranger), body: Digest([byte; 32]), ..Head::default() };
            SignedHead::new(head, Signature([3; 64]))
        });
        subject.hear(1, Message::Twins(Twins { first, second }));
        subject.wait(300);
        assert_eq!(subject.faults.len(), 3, "validator {stranger}");
    }
}

#[test]
fn a_round_waits_for_its_leaders_vertex_but_not_for_long() {
    for does_come in [true, false] {
        let (mut subject, a) = locked();
        subject.show(&[vertex(1, 4, locking(&a)), vertex(2, 4, locking(&a))]);
        assert_eq!(subject.last().unwrap().round, Round(4));
        match does_come {
            true => subject.hear(0, Message::Vertex(vertex(0, 4, locking(&a)))),
            false => subject.wait(130),
        }
        // A synced vertex leaves at the next step.
        subject.step();
        assert_eq!(subject.last().unwrap().round, Round(5));
    }
}

/// It leads each term for 40 rounds, and gets no vote.
#[test]
#[should_panic(expected = "known issue core-terms-grow-memory")]
fn memory_levels_off_while_terms_end_with_no_commit() {
    let mut subject = Subject::cleared(Vec::new());
    let [sooner, later] = [1..200, 200..600].map(|rounds| {
        rounds.for_each(|round| subject.show(&quorum(round, in_term(2 + round / 40))));
        subject.core.status()
    });
    assert!(later.height == Height(0) && later.term == sooner.term + 10);
    let [sooner, later] = [sooner.held, later.held];
    assert!(later < sooner * 3 / 2, "known issue core-terms-grow-memory: {sooner}, then {later}");
}
