//! A lying leader commits with as few as it needs. The rest get a twin of each anchor, with pins that
//! nobody has, so that honest holders seem not to answer.

use std::time::Duration;

use tidewater_ordering::{Anchor, Body, Marks, Pin, Resume};
use tidewater_types::{Digest, Round};

use crate::gang::{Gang, head};
use crate::padding::setting;
use crate::plots::{Drip, claim};
use crate::{id, ms};

/// Gives the terms ended, the heights, and the median and longest time from a height's first honest
/// commit to its last.
fn mislead(mut gang: Gang) -> (u64, usize, Duration, Duration) {
    let ((voters, dupes), size) = (gang.voters_and_dupes(), gang.world.nodes.len());
    let (decoys, twins, drips) = (setting("DECOYS", 11), setting("TWINS", 1), setting("DRIP", 1));
    let pace = ms(setting("PACE", 0));
    gang.seize();
    gang.boast(Marks { wish: false, ..claim() }, &dupes);
    let (mut last, mut tip, mut drip) = (Round(1), Resume::default(), Drip::default());
    let (mut firsts, mut lags, mut led_at) = (Vec::new(), Vec::new(), Duration::ZERO);
    let (blank, quorum) =
        (Marks { term: 1, ..Marks::default() }, gang.world.epoch.committee().quorum());
    gang.all_show(last, blank, &Body::default(), &voters);
    for _ in 0..1000 * setting("SECONDS_RUN", 10) {
        gang.tick();
        for (.., wants) in &mut gang.requests {
            wants.retain(|it| drips == 1 && !matches!(it, tidewater_ordering::Want::Pin(pin) if pin.digest.0[8..] == [0; 24]));
        }
        drip.answer(&mut gang);
        let (vote, lock) = (Some(tip.anchor()).filter(|it| it.term == 1), tip.rank());
        let marks = Marks { vote, hold: lock.round, lock, commit: lock, ..blank };
        if gang.frontier > last
            && gang.row(last).count() >= quorum
            && gang.world.now >= led_at + pace
        {
            (last, led_at) = (last + 1, gang.world.now);
            if decoys > 0 {
                let mut digest = Digest::default();
                digest.0[..8].copy_from_slice(&(last.0 * setting("FRESH", 0)).to_le_bytes());
                let rounds = ((last - decoys).0.max(1)..last.0).map(Round);
                let row = |round| (0..size).map(move |at| Pin { round, author: id(at), digest });
                let decoy = Anchor { pins: rounds.flat_map(row).collect(), ..Anchor::default() };
                gang.show(
                    head(0, last, marks),
                    Body::default(),
                    Some((tip.anchor(), decoy)),
                    &dupes,
                );
            }
            tip = gang.lead(head(0, last, marks), Body::default(), &tip, &voters).unwrap();
            for liar in gang.liars.clone().into_iter().skip(1) {
                if twins == 1 {
                    gang.show(head(liar, last, blank), Body::default(), None, &dupes);
                }
                gang.show(head(liar, last, marks), Body::default(), None, &voters);
            }
        }
        let (judge, now) = (&gang.world.judge, gang.world.now);
        firsts.resize(judge.chain.len(), now);
        lags.push(now - *firsts.get(judge.certifiable().0 as usize).unwrap_or(&now));
    }
    lags.sort();
    (gang.term - 1, firsts.len(), lags[lags.len() / 2], lags[lags.len() - 1])
}

#[test]
fn validators_that_a_leader_starves_keep_up_though_it_gives_them_decoys() {
    let run = |seed| {
        let result = mislead(Gang::new(setting("VALIDATORS", 64) as usize, seed, true));
        println!("seed {seed}: (terms ended, heights, median lag, longest) = {result:?}");
        result.3
    };
    let lags = Vec::from_iter((setting("FROM", 0)..setting("TO", 1)).map(run));
    assert!(lags.iter().all(|&lag| lag < ms(1500)), "they fall behind");
}
