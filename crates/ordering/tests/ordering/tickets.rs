//! Liars that keep half of the honest tickets from a lot, and show none of their own.
//!
//! They hurry the nearer half a few rounds ahead, and give the others the next term early. The
//! lowest of those waits for parents, which stops the rounds, so the nearer half can sign no ticket.

use std::time::Duration;

use tidewater_ordering::{Body, Marks, Message, Rank, SignedHead, Wishes};
use tidewater_types::Round;

use crate::gang::{Gang, head, set};
use crate::liars::{Liar, Lie};
use crate::padding::setting;
use crate::{key, ms};

/// The lying leader hides from a few, whose wishes make a majority with the liars' own.
fn save_wishes(gang: &mut Gang) -> Wishes {
    gang.world.run(1500);
    let (honest, size) = (gang.honest.clone(), gang.world.nodes.len());
    let enough = size / 2 + 1 - gang.liars.len();
    let leader = gang.liars.remove(0);
    gang.world.nodes[leader].liar = Some(Liar::new(Lie::Hide, set(&honest[..enough])));
    gang.world.run(1500);
    let core = gang.world.nodes[leader].core.as_ref().unwrap();
    let heads = |round| core.vertices(Round(round)).map(|it| it.head.clone());
    let wishes =
        |round| heads(round).filter(|it| it.marks.wish && honest.contains(&it.author.index()));
    let mut rows = (1..64).map(|round| Vec::from_iter(wishes(round)));
    let mut heads = rows.find(|it| it.len() >= enough).expect("they wish");
    let round = heads[0].round;
    gang.world.nodes[leader].liar = Some(Liar::new(Lie::Hide, set(&[])));
    gang.world.run(1000);
    gang.seize();
    // This claim gets them asked for certificates.
    let claim = Marks { commit: Rank { term: 9, round: Round(0) }, ..Marks::default() };
    gang.wait(200);
    gang.all_show(gang.frontier + 2, claim, &Body::default(), &honest);
    gang.wait(1500);
    let marks = Marks { term: 1, wish: true, ..Marks::default() };
    let wish = |at| SignedHead::sign(&gang.world.epoch, &key(at), head(at, round, marks));
    heads.extend(gang.liars.iter().copied().chain([leader]).map(wish));
    gang.liars.push(leader);
    gang.seize();
    Wishes { term: 2, heads }
}

/// Gives whether the lowest honest ticket is in the nearer half, the next term that commits, and
/// how long that takes.
fn strand(mut gang: Gang) -> (bool, u64, Duration) {
    let wishes = Some(save_wishes(&mut gang));
    assert_eq!(gang.term, 1);
    let wishes = Message::Certificates { wishes, proof: None, decision: None };
    let (honest, began, lead) = (gang.honest.clone(), gang.world.now, setting("LEAD", 2));
    let (late, early) = honest.split_at(gang.liars.len());
    let (entry, mut untold) = (gang.frontier + setting("ENTRY", 2), early.to_vec());
    if lead > 0 {
        gang.all_show(entry + lead - 1, Marks::default(), &Body::default(), late);
    }
    let (fit, mut opened_at) = (Marks { term: 2, ..Marks::default() }, None);
    let unfit = Marks { lock: Rank { term: 2, round: Round(1) }, ..fit };
    gang.all_show(entry, unfit, &Body::default(), early);
    if lead > 2 {
        gang.all_show(entry + lead - 2, unfit, &Body::default(), &early[..1]);
    }
    let (mut winner, mut is_released) = (0, false);
    for _ in 0..30_000 {
        gang.tick();
        // Whoever has answered is asked again, in the place of an honest validator.
        let nothing = Message::Certificates { wishes: None, proof: None, decision: None };
        let asked = Vec::from_iter(gang.unanswered.extract_if(.., |it| late.contains(&it.0)));
        asked.into_iter().for_each(|(asker, liar)| gang.send(liar, &[asker], &nothing));
        let is_next = |at: &mut usize| gang.vertices.contains_key(&(entry - 1, *at));
        for asker in Vec::from_iter(untold.extract_if(.., is_next)) {
            let asked = gang.unanswered.range((asker, 0)..(asker + 1, 0)).map(|it| it.1);
            let liar = asked.min_by_key(|&liar| gang.world.delay(liar, asker)).unwrap();
            gang.send(liar, &[asker], &wishes);
        }
        let lowest =
            |among: &[usize]| *among.iter().min_by_key(|&&at| gang.ticket(at).lot()).unwrap();
        if opened_at.is_none() && early.iter().all(|&at| gang.vertices.contains_key(&(entry, at))) {
            (opened_at, winner) = (Some(gang.world.now), lowest(&honest));
        }
        let wait = ms(setting("RELEASE", 560));
        if !is_released && opened_at.is_some_and(|at| gang.world.now >= at + wait) {
            let rival = lowest(early);
            (1..=lead).for_each(|on| gang.all_show(entry + on, fit, &Body::default(), &[rival]));
            is_released = true;
        }
        let term = gang.world.judge.chain.last().unwrap().0.resume.rank().term;
        if term > 1 {
            return (late.contains(&winner), term, gang.world.now - began);
        }
    }
    panic!("no later term commits")
}

#[test]
fn an_honest_winner_leads_though_a_rival_waits_for_parents() {
    let run = |seed| {
        let result = strand(Gang::new(setting("VALIDATORS", 64) as usize, seed, true));
        println!("seed {seed}: (winner is near, term that commits, after) = {result:?}");
        result.1
    };
    let terms = Vec::from_iter((setting("FROM", 0)..setting("TO", 1)).map(run));
    assert!(terms.iter().all(|&term| term == 2), "an honest winner lost its term");
}
