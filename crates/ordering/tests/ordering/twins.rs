//! Liars that never lead, and fill old slots at once: with one twin for the leader, and another for
//! the rest. They claim to hold everything, in a way that covers no round.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ordering::{Body, EDGES, Marks, Message, Rank, Rounds, Want};
use tidewater_types::Round;

use crate::gang::{Gang, head, set};
use crate::padding::setting;

/// Gives the terms ended, the longest time without a certifiable height, and the honest wishes.
fn burst(mut gang: Gang) -> (u64, Duration, BTreeSet<String>) {
    let region = setting("REGION", 0) as usize;
    gang.world.regions.rotate_left(region);
    gang.world.regions.iter_mut().for_each(|row| row.rotate_left(region));
    gang.world.loss = setting("LOSS_PER_MILLE", 0) as f64 / 1000.0;
    gang.seize();
    gang.wait(5000);
    let (honest, first) = (gang.honest.clone(), gang.frontier);
    let followers = Vec::from_iter(honest.iter().copied().filter(|&at| at != 0));
    let commit = Rank { term: 1 << 20, round: Round(0) };
    let marks = Marks { term: 1, wish: true, commit, ..Marks::default() };
    let body = Body { edges: Rounds(vec![set(&gang.liars); EDGES as usize]), ..Body::default() };
    let twin = Body { payload: vec![1].into(), ..body.clone() };
    let (twinners, drip) = (setting("TWINNERS", 999) as usize, setting("DRIP", 0) as usize);
    let (ahead, mut last) = (setting("AHEAD", 16), first - setting("OLD", 14));
    if setting("BOAST", 0) == 1 {
        gang.boast(marks, &honest);
    }
    let (mut height, mut rose_at) = (gang.world.judge.certifiable(), gang.world.now);
    let (mut longest, mut wishes) = (Duration::ZERO, BTreeSet::new());
    for _ in 0..4000 {
        while last < gang.frontier + ahead {
            last = last + 1;
            for (place, liar) in gang.liars.clone().into_iter().enumerate() {
                gang.show(head(liar, last, marks), body.clone(), None, &followers);
                let body = if place < twinners { &twin } else { &body };
                gang.show(head(liar, last, marks), body.clone(), None, &[0]);
            }
        }
        gang.tick();
        for (liar, peer, wants) in std::mem::take(&mut gang.requests) {
            let found = wants.iter().rev().filter_map(|want| match want {
                Want::Pin(pin) => gang.vertices.get(&(pin.round, pin.author.index())).cloned(),
                _ => None,
            });
            let found = Vec::from_iter(found.take(drip.min(wants.len() - 1)));
            if !found.is_empty() {
                gang.send(liar, &[peer], &Message::Fetched(found));
            }
        }
        if gang.world.judge.certifiable() > height {
            (height, rose_at) = (gang.world.judge.certifiable(), gang.world.now);
        }
        longest = longest.max(gang.world.now - rose_at);
        let statuses = honest.iter().map(|&at| gang.world.status(at)).filter(|it| it.term == 1);
        wishes.extend(statuses.filter_map(|it| it.wish).map(|it| format!("{it:?}")));
    }
    (gang.term - 1, longest, wishes)
}

#[test]
fn a_leader_stays_though_it_alone_has_the_twins_that_it_pins() {
    let run = |seed| {
        let result = burst(Gang::new(setting("VALIDATORS", 16) as usize, seed, false));
        println!("seed {seed}: (terms ended, longest stall, wishes) = {result:?}");
        result.0
    };
    let ended = Vec::from_iter((setting("FROM", 0)..setting("TO", 3)).map(run));
    assert!(ended.iter().all(|&terms| terms == 0), "a leader falls");
}
