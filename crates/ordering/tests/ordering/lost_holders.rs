//! A proved anchor whose only two honest holders lose their disks.

use tidewater_ordering::{Body, Marks, Message, Proof, Resume, SignedHead};
use tidewater_types::{Round, ValidatorSet};

use crate::gang::{Gang, head};
use crate::liars::{Liar, Lie};
use crate::validity::in_term;
use crate::{key, ms};

/// Waits for each of these validators' first vote.
fn ballots(gang: &mut Gang, voters: &[usize]) -> Vec<SignedHead> {
    let all = (0..2000).find_map(|_| {
        gang.tick();
        let votes = gang.vertices.values().map(|it| &it.head).filter(|it| it.marks.vote.is_some());
        voters.iter().map(|&at| votes.clone().find(|it| it.author.index() == at).cloned()).collect()
    });
    all.expect("they vote")
}

/// Whether ten validators go on once both holders are back. Of three liars, the first leader falls
/// silent, and the others lend it a false vote each and otherwise behave. So a quorum still votes.
fn goes_on(lost_disks: usize, shows_proof: bool) -> bool {
    let mut gang = Gang::new(10, 0, true);
    let (helpers, honest) = (gang.liars.split_off(1), gang.honest.clone());
    let (holders, voters) = (&honest[..2], &honest[2..4]);
    gang.world.regions = vec![vec![ms(0)]];
    for (at, node) in gang.world.nodes.iter_mut().enumerate() {
        node.distance = ms(if at == 0 || holders.contains(&at) { 1 } else { 20 });
        node.liar = helpers.contains(&at).then(|| Liar::new(Lie::Hide, ValidatorSet::EMPTY));
    }
    gang.seize();
    while gang.row(Round(1)).count() < 9 {
        assert!(gang.world.now < ms(5000));
        gang.tick();
    }
    gang.show(head(0, Round(1), in_term(1)), Body::default(), None, holders);
    let first = head(0, Round(2), in_term(1));
    let anchor = gang.lead(first, Body::default(), &Resume::default(), holders).unwrap().anchor();
    let mut heads = ballots(&mut gang, holders);
    holders.iter().for_each(|&at| gang.world.crash(at));
    holders[..lost_disks].iter().for_each(|&at| gang.world.wipe(at));

    let shown = Message::Vertex(gang.vertices[&(anchor.round, 0)].clone());
    gang.send(0, voters, &shown);
    heads.extend(ballots(&mut gang, voters));
    let marks = Marks { vote: Some(anchor), hold: anchor.round, ..in_term(1) };
    let vote = |at| SignedHead::sign(&gang.world.epoch, &key(at), head(at, Round(3), marks));
    heads.extend(helpers.iter().copied().chain([0]).map(vote));
    let proof = Proof { anchor, links: Vec::new(), heads };
    assert!(proof.is_sound(gang.world.epoch.committee()));
    if shows_proof {
        gang.boast(Marks { lock: anchor.rank(), ..in_term(1) }, &honest);
        let message = Message::Certificates { wishes: None, proof: Some(proof), decision: None };
        for _ in 0..30 {
            gang.send(0, &honest, &message);
            gang.wait(10);
        }
    }
    holders.iter().for_each(|&at| gang.world.start(at));
    gang.world.run_until(60_000, |world| world.judge.certifiable().0 > 0).is_some()
}

#[test]
#[should_panic(expected = "known issue core-two-lost-disks")]
fn the_chain_goes_on_when_both_honest_holders_of_a_proved_anchor_lose_their_disks() {
    assert!(goes_on(1, true));
    assert!(goes_on(2, false));
    assert!(goes_on(2, true), "known issue core-two-lost-disks");
}
