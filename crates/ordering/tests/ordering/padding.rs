//! Liars that never lead, and answer requests for certificates with true proofs that have needless
//! links. They cannot sign those as the leader.

use std::time::Duration;

use tidewater_ordering::{
    Body, EDGES, Head, Link, Marks, Message, Name, Proof, Rank, Rounds, SignedHead,
};
use tidewater_types::{Digest, Round};

use crate::gang::{Gang, head, set};
use crate::liars::{Liar, Lie};
use crate::plots::Drip;
use crate::{key, ms};

pub fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// The highest proof above `proved` that the liars' own votes complete.
fn prove(gang: &Gang, proved: Name) -> Option<Proof> {
    let recent = || gang.vertices.range((gang.frontier - 12, 0)..).rev().map(|(_, it)| &it.head);
    let committee = gang.world.epoch.committee();
    let mut anchors = recent().filter(|it| it.link.is_some() && it.name().rank() > proved.rank());
    anchors.find_map(|anchor| {
        let (anchor, leader) = (anchor.name(), anchor.author.index());
        let backs = |it: &&SignedHead| {
            let is_above = |vote: Name| vote.author == anchor.author && vote >= anchor;
            it.marks.term == anchor.term && it.marks.vote.is_some_and(is_above)
        };
        let mut heads = Vec::from_iter(recent().filter(backs).cloned());
        heads.sort_by_key(|it| it.author);
        heads.dedup_by_key(|it| it.author);
        let holds = heads.iter().filter(|it| it.marks.hold >= anchor.round).count();
        let (size, faulty) = (committee.size(), committee.max_faulty());
        if heads.len() + gang.liars.len() < committee.quorum()
            || holds + gang.liars.len() < (size - 2 * faulty).max(faulty + 2)
        {
            return None;
        }
        let top = heads.iter().filter_map(|it| it.marks.vote).max()?.round;
        let link = |round| Some(gang.vertices.get(&(Round(round), leader))?.head.clone());
        let links = (anchor.round.0 + 1..=top.0).map(link).collect::<Option<_>>()?;
        let (term, hold) = (anchor.term, anchor.round);
        let marks = Marks { term, vote: Some(anchor), hold, ..Marks::default() };
        let vote = |&at: &usize| {
            SignedHead::sign(&gang.world.epoch, &key(at), head(at, anchor.round + 1, marks))
        };
        heads.extend(gang.liars.iter().map(vote));
        Some(Proof { anchor, links, heads }).filter(|it| it.is_sound(committee))
    })
}

fn pad(gang: &Gang, proof: &mut Proof, links: usize) {
    while proof.links.len() < links {
        let previous = proof.links.last().map_or(proof.anchor, SignedHead::name);
        let marks = Marks { term: previous.term, ..Marks::default() };
        let link = Some(Link { previous, digest: Digest::default() });
        let link = Head { link, ..head(previous.author.index(), previous.round + 1, marks) };
        proof.links.push(SignedHead::sign(&gang.world.epoch, &key(gang.liars[0]), link));
    }
    // One liar votes for the last link, so that every link seems to be needed.
    if let Some(top) = proof.links.last().map(SignedHead::name) {
        let last = proof.heads.last_mut().unwrap();
        let (liar, marks) = (last.author.index(), Marks { vote: Some(top), ..last.marks });
        *last = SignedHead::sign(&gang.world.epoch, &key(liar), head(liar, top.round + 1, marks));
    }
}

/// Gives the heights gained, the terms ended, and the longest time without a certifiable height.
fn outrun(mut gang: Gang, links: usize) -> (u64, u64, Duration) {
    gang.world.run(2000);
    let spared = gang.liars.split_off(gang.liars.len().min(setting("LIARS", 999) as usize));
    gang.honest.extend(spared);
    gang.world.loss = setting("LOSS_PER_MILLE", 0) as f64 / 1000.0;
    gang.seize();
    // The world lets only these be caught at a forgery.
    for &liar in &gang.liars {
        gang.world.nodes[liar].liar = Some(Liar::new(Lie::Hide, set(&[])));
    }
    let commit = Rank { term: 1 << 20, round: Round(0) };
    let (honest, claim) = (gang.honest.clone(), Marks { commit, ..Marks::default() });
    let (mut proved, first) = (Name::default(), gang.world.judge.certifiable());
    let (mut height, mut rose_at, mut longest) = (first, gang.world.now, Duration::ZERO);
    let (lures, locks) = (setting("LURE", 0), setting("LOCKS", 0) == 1);
    let (mut last, mut leader, mut drip) = (gang.world.status(0).round + 3, 0, Drip::default());
    for tick in 0..1000 * setting("SECONDS_RUN", 10) {
        if tick % 1000 == 0 {
            gang.all_show(Round(1 << 30), claim, &Body::default(), &honest);
        }
        // As few get their vertices as keep them from being doubted, so the others' holds lag.
        while lures > 0 && last <= gang.frontier {
            last = last + 1;
            let mut lured = honest.clone();
            lured.sort_by_key(|&at| (at != leader, gang.world.delay(at, leader)));
            lured.truncate(honest.len() - gang.world.nodes.len() / 2);
            let edges = Rounds(vec![set(&gang.liars); EDGES as usize]);
            let marks = Marks { term: gang.term, ..Marks::default() };
            gang.all_show(last, marks, &Body { edges, ..Body::default() }, &lured);
        }
        let known = gang.vertices.len();
        gang.tick();
        if lures > 1 {
            drip.answer(&mut gang);
        }
        if gang.vertices.len() > known
            && let Some(mut proof) = prove(&gang, proved)
        {
            (proved, leader) = (proof.anchor, proof.anchor.author.index());
            // With the liars' locks and without their votes, locks outrun the honest proofs.
            if locks {
                let marks = Marks { term: proved.term, lock: proved.rank(), ..claim };
                gang.all_show(Round((1 << 30) + 1 + tick), marks, &Body::default(), &honest);
            }
            pad(&gang, &mut proof, links);
            let answer = Message::Certificates { wishes: None, proof: Some(proof), decision: None };
            for &asker in &honest {
                let asked = gang.unanswered.range((asker, 0)..(asker + 1, 0)).map(|it| it.1);
                if let Some(liar) = asked.min_by_key(|&liar| gang.world.delay(liar, asker)) {
                    gang.unanswered.remove(&(asker, liar));
                    gang.send(liar, &[asker], &answer);
                }
            }
        }
        if gang.world.judge.certifiable() > height {
            (height, rose_at) = (gang.world.judge.certifiable(), gang.world.now);
        }
        longest = longest.max(gang.world.now - rose_at);
    }
    (height.0 - first.0, gang.term - 1, longest)
}

#[test]
fn heights_go_on_though_liars_pad_their_proofs() {
    let (size, links) = (setting("VALIDATORS", 64) as usize, setting("LINKS", 256) as usize);
    let run = |seed| {
        let result = outrun(Gang::new(size, seed, false), links);
        println!("seed {seed}: (heights, terms ended, longest stall) = {result:?}");
        result
    };
    let runs = Vec::from_iter((setting("FROM", 0)..setting("TO", 1)).map(run));
    assert!(runs.iter().all(|&(_, terms, stall)| terms == 0 && stall < ms(1000)), "it stalls");
}
