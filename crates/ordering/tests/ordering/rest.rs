//! Liars that never lead, on an idle chain. They keep a few validators awake with old payloads, so
//! those time the leader's silence, while the leader rests. Now and then they
//! wake the leader early, and then hurry those few.

use std::time::Duration;

use rand::RngExt;
use tidewater_ordering::{Body, Complaint, EDGES, Marks, Rounds};
use tidewater_types::{Round, ValidatorSet};

use crate::gang::{Gang, head, set};
use crate::padding::setting;

/// One burst of old slots that only these hold, and that the leader comes to owe.
fn indebt(gang: &mut Gang, holders: &[usize]) {
    let (honest, first) = (gang.honest.clone(), gang.frontier + 1);
    let (hidden, liars) = (first - setting("HIDDEN", 4)..first, set(&gang.liars));
    let wish = Marks { term: 1, wish: true, ..Marks::default() };
    for round in (hidden.start.0..=first.0 + EDGES).map(Round) {
        let cited =
            |back| if hidden.contains(&(round - back)) { liars } else { ValidatorSet::EMPTY };
        let body = Body { edges: Rounds((1..=EDGES).map(cited).collect()), ..Body::default() };
        gang.all_show(round, wish, &body, if round < first { holders } else { &honest });
    }
}

/// Gives the most honest wishes in a round, the last complaint, and when the leader fell, if it did.
fn jolt(mut gang: Gang) -> (usize, Option<Complaint>, Option<Duration>) {
    let region = setting("REGION", 3) as usize;
    gang.world.regions.rotate_left(region);
    gang.world.regions.iter_mut().for_each(|row| row.rotate_left(region));
    gang.seize();
    gang.wait(5000);
    gang.world.nodes.iter_mut().for_each(|node| node.is_busy = false);
    gang.world.nodes[0].is_busy = setting("LEADER_BUSY", 0) == 1;
    gang.wait(3000);
    let (honest, size, began) = (gang.honest.clone(), gang.world.nodes.len(), gang.world.now);
    let (enough, centre) = (size / 2 + 1 - gang.liars.len(), setting("CENTRE", 7) as usize);
    let mut near = Vec::from_iter(honest.iter().copied().filter(|&at| at != 0));
    near.sort_by_key(|&at| gang.world.delay(at, (centre + 8 - region) % 8));
    let awake = &near[..setting("AWAKE", enough as u64) as usize];
    let (mut last, mut most, mut complaint) = (gang.frontier - 1, 0, None);
    let (blank, one) = (Marks { term: 1, ..Marks::default() }, gang.liars[0]);
    let (wish, first, mut hurried) = (Marks { wish: true, ..blank }, last, (9, 0));
    for _ in 0..1000 * setting("SECONDS_RUN", 20) {
        gang.tick();
        if gang.term > 1 {
            return (most, complaint, Some(gang.world.now - began));
        }
        complaint = gang.world.status(awake[0]).wish.or(complaint);
        if last == gang.frontier {
            continue;
        }
        last = gang.frontier;
        if last.0 % 6 == 2 {
            // It is too old to be cited, so the leader never hears of it.
            let body = Body { payload: vec![1].into(), ..Body::default() };
            gang.show(head(gang.liars[1], last - 20, wish), body, None, awake);
        }
        if setting("DEBTS", 0) > 0 {
            if last == first + 12 {
                indebt(&mut gang, &near[..setting("DEBTS", 0) as usize]);
            }
        } else if last.0 % 6 == 0 {
            gang.show(head(one, last + 1, wish), Body::default(), None, &[0]);
            hurried = (
                gang.world.rng.random_range(0..3),
                gang.world.rng.random_range(enough..near.len()),
            );
        }
        if last.0 % 6 == hurried.0 + 1 {
            gang.all_show(last + 1, wish, &Body::default(), &near[..hurried.1]);
        }
        let is_honest = |it: &&tidewater_ordering::Vertex| honest.contains(&it.head.author.index());
        let wishes = gang.row(last - 5).filter(is_honest).filter(|it| it.head.marks.wish).count();
        most = most.max(wishes);
        if wishes >= enough {
            gang.all_show(last - 5, wish, &Body::default(), &honest);
        }
    }
    (most, complaint, None)
}

#[test]
fn a_resting_leader_stays_though_liars_keep_a_few_awake() {
    let run = |seed| {
        let result = jolt(Gang::new(setting("VALIDATORS", 64) as usize, seed, false));
        println!("seed {seed}: (most wishes, complaint, fell after) = {result:?}");
        result.2
    };
    let falls = Vec::from_iter((setting("FROM", 0)..setting("TO", 1)).map(run));
    assert!(falls.iter().all(Option::is_none), "the leader fell");
}
