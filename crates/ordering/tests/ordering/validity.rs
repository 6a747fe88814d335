//! Which anchors and certificates are accepted: a true one, and then each with one thing wrong.

use std::sync::LazyLock;

use bytes::Bytes;
use tidewater_ordering::{
    Anchor, Body, Commit, Decision, Epoch, Fault, Head, Marks, Name, Params, Proof, Rank, Resume,
    Rounds, SignedHead, Twins, Vertex, Wishes,
};
use tidewater_types::{Round, Signature, ValidatorSet, Wire};

use crate::{epoch, id, key};

/// Four validators, of which 0 leads.
pub static EPOCH: LazyLock<Epoch> = LazyLock::new(|| epoch(4, 0, Params::default()));

pub fn in_term(term: u64) -> Marks {
    Marks { term, ..Marks::default() }
}

/// The marks of one that votes for an anchor and holds it.
pub fn holding(anchor: &Vertex) -> Marks {
    let name = anchor.head.name();
    Marks { vote: Some(name), hold: name.round, ..in_term(name.term) }
}

pub fn locking(anchor: &Vertex) -> Marks {
    Marks { lock: anchor.head.name().rank(), ..holding(anchor) }
}

pub fn vertex_with(author: usize, round: u64, marks: Marks, body: Body) -> Vertex {
    let head = Head { author: id(author), round: Round(round), marks, ..Head::default() };
    Vertex::sign(&EPOCH, &key(author), head, body, None)
}

pub fn vertex(author: usize, round: u64, marks: Marks) -> Vertex {
    vertex_with(author, round, marks, Body::default())
}

pub fn carrying(author: usize, round: u64, bytes: usize) -> Vertex {
    let body = Body { payload: Bytes::from(vec![7; bytes]), ..Body::default() };
    vertex_with(author, round, in_term(1), body)
}

/// The vertices of validators 0, 1 and 2.
pub fn quorum(round: u64, marks: Marks) -> Vec<Vertex> {
    (0..3).map(|author| vertex(author, round, marks)).collect()
}

pub fn heads(vertices: &[Vertex]) -> Vec<SignedHead> {
    vertices.iter().map(|vertex| vertex.head.clone()).collect()
}

/// An anchor of validator 0, whose parents are all that it pins of the round before.
pub fn anchor(term: u64, round: u64, previous: Name, pinned: &[Vertex], rest: Anchor) -> Vertex {
    let pins = Vec::from_iter(pinned.iter().map(|vertex| vertex.head.pin()));
    let parents =
        pins.iter().filter(|pin| pin.round.0 + 1 == round).map(|pin| pin.author).collect();
    let head = Head { round: Round(round), marks: in_term(term), ..Head::default() };
    let anchor = Anchor { pins, parents, ..rest };
    Vertex::sign(&EPOCH, &key(0), head, Body::default(), Some((previous, anchor)))
}

/// The first anchor of all, in round 2.
pub fn first() -> (Vertex, Vec<Vertex>) {
    let parents = quorum(1, in_term(1));
    (anchor(1, 2, Name::default(), &parents, Anchor::default()), parents)
}

pub fn proof_of(anchor: &Vertex) -> Proof {
    let heads = heads(&quorum(anchor.head.round.0 + 1, holding(anchor)));
    Proof { anchor: anchor.head.name(), links: Vec::new(), heads }
}

fn extend(before: &Resume, term: u64, pinned: &[Vertex], rest: Anchor) -> Result<Commit, Fault> {
    let round = pinned.last().unwrap().head.round.0 + 1;
    before.extend(&EPOCH, &anchor(term, round, before.anchor(), pinned, rest), pinned)
}

/// The state after the anchors up to `top`, whose parents all cite these slots and pin no others.
fn chain(top: u64, cited: &[usize]) -> Resume {
    let edges = vec![cited.iter().map(|&author| id(author)).collect::<ValidatorSet>(); 16];
    (1..top).fold(Resume::default(), |before, round| {
        let body =
            Body { edges: Rounds(edges[..16.min(round as usize - 1)].to_vec()), ..Body::default() };
        let parents =
            Vec::from_iter((0..3).map(|it| vertex_with(it, round, in_term(1), body.clone())));
        extend(&before, 1, &parents, Anchor::default()).unwrap().resume
    })
}

/// Whether the next anchor of term 1 is valid, if it pins these beside its parents.
fn may_pin(before: &Resume, late: &[Vertex], rest: Anchor) -> bool {
    let parents = quorum(before.rank().round.0, in_term(1));
    extend(before, 1, &[late, &parents].concat(), rest).is_ok()
}

#[test]
fn an_anchor_needs_a_quorum_of_parents() {
    let parents = quorum(1, in_term(1));
    assert!(extend(&Resume::default(), 1, &parents, Anchor::default()).is_ok());
    assert!(extend(&Resume::default(), 1, &parents[1..], Anchor::default()).is_err());
    let mut claimed = anchor(1, 2, Name::default(), &parents[1..], Anchor::default());
    std::sync::Arc::make_mut(claimed.anchor.as_mut().unwrap()).parents.insert(id(0));
    assert!(Resume::default().extend(&EPOCH, &claimed, &parents[1..]).is_err());
}

#[test]
fn a_first_anchor_follows_a_proved_one_that_is_as_high_as_its_parents_locks() {
    let (a, pinned) = first();
    let before = Resume::default().extend(&EPOCH, &a, &pinned).unwrap().resume;
    let opens = |last_parent: Marks, proof: Option<Proof>| {
        let mut parents = quorum(5, Marks { lock: before.rank(), ..in_term(2) });
        parents[2] = vertex(2, 5, last_parent);
        extend(&before, 2, &parents, Anchor { proof, ..Anchor::default() }).is_ok()
    };
    assert!(opens(in_term(2), Some(proof_of(&a))));

    let higher = Marks { lock: Rank { term: 1, round: Round(3) }, ..in_term(2) };
    for parent in [in_term(1), in_term(3), in_term(0), higher] {
        assert!(!opens(parent, Some(proof_of(&a))), "{parent:?}");
    }
    let (mut short, mut forged) = (proof_of(&a), proof_of(&a));
    short.heads.pop();
    forged.heads[1] = SignedHead::new((*forged.heads[1]).clone(), Signature([1; 64]));
    let other = proof_of(&anchor(1, 2, Name::default(), &pinned[1..], Anchor::default()));
    for proof in [None, Some(short), Some(forged), Some(other)] {
        assert!(!opens(in_term(2), proof.clone()), "{proof:?}");
    }
}

#[test]
fn an_anchor_pins_each_slot_once_and_recent_and_only_so_much_of_an_author() {
    let (before, full) = (chain(40, &[]), Params::default().max_payload);
    let pins = |late: &[Vertex]| may_pin(&before, late, Anchor::default());
    assert!(pins(&[carrying(3, 9, full), carrying(3, 39, full)]));
    assert!(!pins(&[carrying(3, 9, full), carrying(3, 10, 0), carrying(3, 39, full)]));
    assert!(!pins(&[carrying(3, 8, 1)]) && before.collected() == Round(8));
    assert!(!pins(&[carrying(2, 39, 1)]));
    assert!(!pins(&[carrying(3, 39, 1), carrying(3, 39, 2)]));
    assert!(!pins(&[carrying(3, 39, 1), carrying(3, 38, 1)]));
    assert_eq!(Resume::decode(&before.encode()), Ok(before));
}

#[test]
fn an_anchor_pins_what_it_owes_unless_it_proves_twins() {
    let before = chain(5, &[3]);
    assert_eq!(before.owed(Round(1)), ValidatorSet::from_iter([id(3)]));
    assert!(may_pin(&before, &[carrying(3, 1, 9)], Anchor::default()));
    assert!(!may_pin(&before, &[], Anchor::default()));
    assert!(!may_pin(&before, &[carrying(3, 2, 9)], Anchor::default()));

    let [first, second, later] =
        [(4, 1), (4, 2), (5, 2)].map(|(at, size)| carrying(3, at, size).head);
    let excuses = |second| {
        let twins = vec![Twins { first: first.clone(), second }];
        may_pin(&before, &[], Anchor { twins, ..Anchor::default() })
    };
    assert!(!excuses(SignedHead::new((*second).clone(), first.signature())));
    assert!(!excuses(first.clone()) && !excuses(later));
    assert!(excuses(second));
}

#[test]
fn a_proof_needs_a_quorum_of_votes_on_one_chain_and_enough_holds() {
    let (a, _) = first();
    let child = |before: &Vertex, term| anchor(term, 3, before.head.name(), &[], Anchor::default());
    let twin = anchor(1, 2, Name::default(), &[], Anchor::default());
    let proves = |third: Vertex, links: &[&Vertex]| {
        let mut proof = proof_of(&a);
        proof.heads[2] = third.head;
        proof.links = links.iter().map(|link| link.head.clone()).collect();
        proof.is_sound(EPOCH.committee())
    };
    let b = child(&a, 1);
    assert!(proves(vertex(3, 9, holding(&a)), &[]));
    assert!(proves(vertex(3, 9, holding(&b)), &[&b]));
    assert!(!proves(vertex(3, 9, holding(&b)), &[]));
    assert!(!proves(vertex(1, 9, holding(&a)), &[]));
    assert!(!proves(vertex(3, 9, in_term(1)), &[]));
    assert!(!proves(vertex(3, 9, Marks { hold: Round(0), ..holding(&a) }), &[]));
    assert!(!proves(vertex(3, 9, holding(&twin)), &[]));
    for stranger in [child(&twin, 1), child(&a, 2)] {
        assert!(!proves(vertex(3, 9, holding(&stranger)), &[&stranger]));
    }
}

#[test]
fn a_commit_needs_a_proof_and_a_quorum_of_locks_signed_in_their_term() {
    let (a, _) = first();
    let commits = |third: Vertex, proof: Proof| {
        let mut locks = heads(&quorum(4, locking(&a)));
        locks[2] = third.head;
        Decision { proof, locks }.is_sound(EPOCH.committee())
    };
    assert!(commits(vertex(3, 4, locking(&a)), proof_of(&a)));
    assert!(!commits(vertex(3, 4, locking(&a)), Proof { heads: Vec::new(), ..proof_of(&a) }));
    assert!(!commits(vertex(1, 5, locking(&a)), proof_of(&a)));
    assert!(!commits(vertex(3, 4, holding(&a)), proof_of(&a)));
    let lower = Rank { term: 1, round: Round(1) };
    assert!(!commits(vertex(3, 4, Marks { lock: lower, ..in_term(1) }), proof_of(&a)));
    assert!(!commits(vertex(3, 4, Marks { lock: locking(&a).lock, ..in_term(2) }), proof_of(&a)));
}

#[test]
fn a_term_ends_on_a_majority_of_wishes_of_one_round() {
    let wish = |term| Marks { wish: true, ..in_term(term) };
    let ends = |third: Vertex| {
        Wishes { term: 2, heads: heads(&[vertex(0, 5, wish(1)), vertex(1, 5, wish(1)), third]) }
            .is_sound(EPOCH.committee())
    };
    assert!(ends(vertex(3, 5, wish(1))));
    for third in [vertex(1, 5, wish(1)), vertex(3, 6, wish(1)), vertex(3, 5, wish(2))] {
        assert!(!ends(third));
    }
    assert!(!ends(vertex(3, 5, in_term(1))));
}

#[test]
fn a_term_also_opens_on_f_plus_1_heads_that_have_reached_it() {
    let opens = |vertices: &[Vertex]| {
        Wishes { term: 3, heads: heads(vertices) }.is_sound(EPOCH.committee())
    };
    let first = vertex(0, 5, in_term(3));
    assert!(opens(&[first.clone(), vertex(1, 9, in_term(4))]));
    assert!(!opens(&[first.clone(), vertex(1, 5, Marks { wish: true, ..in_term(2) })]));
    assert!(!opens(&[first.clone(), vertex(0, 6, in_term(3))]));
    assert!(!opens(&[first]) && !opens(&[]));
}
