//! Liars that plan together against the timers and the fetcher.

use std::collections::VecDeque;
use std::time::Duration;

use tidewater_ordering::{
    Anchor, Body, EDGES, Marks, Message, Proof, Rank, Resume, Rounds, SignedHead, Vertex,
};
use tidewater_types::{Round, ValidatorSet};

use crate::gang::{Gang, head, set};
use crate::liars::{Liar, Lie};
use crate::validity::in_term;
use crate::{key, ms};

/// The liars show four rounds to a few of the honest, cite them as the leader's parents, and hide
/// that under a later vertex which cites nothing. They serve none of it.
#[test]
fn a_sudden_debt_that_few_hold_unseats_no_leader() {
    for seed in 0..2 {
        let mut gang = Gang::new(31, seed, false);
        gang.seize();
        let (honest, liars) = (gang.nearest(0), gang.liars.clone());
        (0..2000).for_each(|_| gang.tick());
        let (hidden, top) = (gang.frontier - 3..=gang.frontier, gang.frontier + 1 + EDGES);
        let marks = Marks { wish: true, ..in_term(1) };
        for round in (hidden.start().0..=top.0).map(Round) {
            let cited = |back| match round < top && hidden.contains(&(round - back)) {
                true => set(&liars),
                false => ValidatorSet::EMPTY,
            };
            let body = Body { edges: Rounds((1..=EDGES).map(cited).collect()), ..Body::default() };
            let to = if hidden.contains(&round) { &honest[10..15] } else { &honest };
            liars.iter().for_each(|&it| gang.show(head(it, round, marks), body.clone(), None, to));
        }
        (0..1800).for_each(|_| gang.tick());
        assert_eq!((gang.term, gang.world.status(0).fetched), (1, 40), "seed {seed}");
    }
}

/// A valid anchor for the round after `last`, and what it pins, if there are parents enough.
fn draft(gang: &Gang, tip: &Resume, last: Round) -> Option<(Anchor, Vec<Vertex>)> {
    let parents = Vec::from_iter(gang.row(last).filter(|it| it.head.marks.term == gang.term));
    let mut room = vec![0..9; gang.world.nodes.len()];
    let older = gang.vertices.range((last - 31, 0)..(last, 0)).map(|(_, it)| it).filter(|it| {
        !tip.ordered(it.head.round).contains(it.head.author)
            && room[it.head.author.index()].next().is_some()
    });
    let pinned = Vec::from_iter(older.chain(parents.clone()).map(Vertex::plain));
    let parents = parents.iter().map(|it| it.head.author).collect();
    let pins = pinned.iter().map(|it| it.head.pin()).collect();
    let anchor = Anchor { parents, pins, ..Anchor::default() };
    gang.world.epoch.committee().is_quorum(parents).then_some((anchor, pinned))
}

/// Proves the oldest of the anchors, once the voters hold it, with votes that nobody has seen.
fn prove(gang: &Gang, voters: &[usize], anchors: &mut VecDeque<SignedHead>) -> Option<Proof> {
    let (anchor, round) = (anchors.front()?.name(), anchors.back()?.round);
    let ballot = |&voter: &usize| {
        let vertices =
            (anchor.round.0..=round.0).filter_map(|it| gang.vertices.get(&(Round(it), voter)));
        let mut heads = vertices.map(|it| it.head.clone());
        heads.find(|it| it.marks.term == anchor.term && it.marks.hold >= anchor.round)
    };
    let mut heads = voters.iter().map(ballot).collect::<Option<Vec<_>>>()?;
    let marks = Marks { vote: Some(anchor), hold: anchor.round, ..in_term(anchor.term) };
    let sign =
        |&liar: &usize| SignedHead::sign(&gang.world.epoch, &key(liar), head(liar, round, marks));
    heads.extend(gang.liars.iter().map(sign));
    anchors.pop_front();
    Some(Proof { anchor, links: anchors.iter().map(|it| (**it).clone()).collect(), heads })
}

/// A lying leader shows its anchors to just enough voters, and keeps their proofs. In the next
/// term the liars hand those to the others one by one, and each needs a fetch.
#[test]
fn secret_proofs_gain_a_lying_winner_no_time() {
    let lies = |gang: &Gang, term| gang.liars.contains(&gang.winner(term));
    let mut gangs = (0..).map(|seed| Gang::new(16, seed, true));
    let mut gang = gangs.find(|gang| lies(gang, 2) && !lies(gang, 3)).unwrap();
    gang.seize();
    let (honest, liars, epoch) = (gang.nearest(0), gang.liars.clone(), gang.world.epoch.clone());
    let quorum = epoch.committee().quorum();
    let (voters, dupes) = honest.split_at(quorum - liars.len());
    let (mut last, mut proofs, mut fed) = (Round(0), VecDeque::<Proof>::new(), 0);
    for term in 1..=2 {
        let (leader, mut fed_at) = (gang.winner(term), gang.world.now);
        let (mut tip, mut unproved) = (Resume::default(), VecDeque::new());
        while gang.term == term {
            assert!(gang.world.now < Duration::from_secs(4), "still in term {term}");
            if gang.frontier > last && (last == Round(0) || gang.row(last).count() >= quorum) {
                let (mut anchor, round) = (draft(&gang, &tip, last), last + 1);
                // A claim makes the dupes ask for certificates.
                let claim = Marks { lock: Rank { term, round: last }, ..in_term(term) };
                for &liar in &liars {
                    let body = Body { ticket: Some(gang.ticket(liar, term)), ..Body::default() };
                    if let Some((anchor, pinned)) = anchor.take_if(|_| liar == leader) {
                        let anchor = Some((tip.anchor(), anchor));
                        gang.show(head(liar, round, in_term(term)), body, anchor, voters);
                        let signed = &gang.vertices[&(round, liar)];
                        tip = tip.extend(&epoch, signed, &pinned).unwrap().resume;
                        unproved.push_back(signed.head.clone());
                    } else {
                        let marks = if tip.rank().term == term { claim } else { in_term(term) };
                        gang.show(head(liar, round, marks), body, None, &honest);
                    }
                }
                last = round;
                proofs.extend(std::iter::from_fn(|| prove(&gang, voters, &mut unproved)));
            }
            if gang.world.now >= fed_at + ms(600)
                && let Some(proof) = proofs.pop_front_if(|it| it.anchor.term < term)
            {
                (fed_at, fed) = (gang.world.now, fed + 1);
                let message =
                    Message::Certificates { wishes: None, proof: Some(proof), decision: None };
                liars.iter().for_each(|&liar| gang.send(liar, dupes, &message));
            }
            gang.tick();
        }
    }
    assert!(fed > 0 && gang.world.heights_in(1500) > 0);
}

/// The liars give the winner its parents, but their highest heads are in no term.
#[test]
fn a_winner_keeps_its_chain_when_it_has_parents_before_its_term_opens() {
    for seed in 0..8 {
        let mut gang = Gang::new(16, seed, true);
        gang.world.run(9000);
        let core = gang.world.nodes[0].core.take();
        gang.seize();
        let (honest, liars) = (gang.nearest(0), gang.liars[1..].to_vec());
        let (leader, enough) = (&mut gang.world.nodes[0], 9 - liars.len());
        (leader.core, leader.mail) = (core, None);
        leader.liar = Some(Liar::new(Lie::Hide, set(&honest[..enough])));
        let show = |gang: &mut Gang, round, marks, to: &[usize]| {
            liars
                .iter()
                .for_each(|&it| gang.show(head(it, round, marks), Body::default(), None, to));
        };
        show(&mut gang, Round(1 << 30), Marks::default(), &honest);
        let mut last = loop {
            gang.tick();
            let wishes = |round| gang.row(round).filter(|it| it.head.marks.wish).count();
            if let Some(round) =
                (0..4).map(|back| gang.frontier - back).find(|&it| wishes(it) >= enough)
            {
                break round;
            }
        };
        show(&mut gang, last, Marks { wish: true, ..in_term(1) }, &honest[..6]);
        for _ in 0..2000 {
            gang.tick();
            gang.world.nodes[0].core.take_if(|_| gang.term > 1);
            if last <= gang.frontier + 3 {
                last = last + 1;
                show(&mut gang, last, in_term(2), &honest);
            }
        }
        assert_eq!(gang.world.status(honest[0]).committed.term, 2, "seed {seed}");
    }
}
