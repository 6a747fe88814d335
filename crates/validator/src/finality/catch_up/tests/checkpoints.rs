//! Choosing a checkpoint, and fetching it. It has 200 MB, unless a test says otherwise.

use tidewater_types::{AccountsFile, Digest, Genesis, HandOver, Plan};

use super::heights::mend_for_s;
use super::*;
use crate::fixture::key;

/// The checkpoint that headers name.
const AT: u64 = 5000;

/// Among peers that have pruned the heights up to the checkpoint. Those for which `holds` is true
/// at a time have the checkpoint.
fn pruned(size: u16, holds: impl Fn(u16, u64) -> bool + 'static) -> Scene {
    let mut scene = Scene::among(size, 9000);
    scene.past.every = AT;
    scene.holds = Box::new(move |peer, item, now_ms| match item {
        Item::Record(height) => height > Height(AT),
        _ => holds(peer, now_ms),
    });
    scene
}

/// At 40,000 transactions a second a checkpoint is due every 1,800 heights. The return is at the
/// worst moment, just before the next is ripe. An archive must replay everything.
#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn one_that_was_away_for_ten_minutes_is_current_within_30_s_among_48_liars() {
    for is_archive in [false, true] {
        let mut scene = Scene::with(Config { archive: is_archive, ..config(150) }, 5400);
        (scene.heights_per_s, scene.past.every) = (9, 1800);
        scene.past.load();
        scene.within_s(30, Scene::is_current, |asked| match usize::from(asked.peer) {
            liar @ ..=48 => SERVING_FAULTS[liar % SERVING_FAULTS.len()].clone(),
            _ => HONEST,
        });
        assert_eq!(scene.checkpoint_taken, (!is_archive).then_some(3600));
    }
}

#[test]
fn a_checkpoint_takes_seconds_whatever_49_liars_do() {
    for serving_fault in &SERVING_FAULTS {
        pruned(150, |_, _| true).within_s(10, Scene::has_checkpoint, lying(49, serving_fault));
    }
}

/// The liars are the first to give the true record and manifest, so nothing is held against them.
#[test]
fn a_checkpoint_takes_seconds_though_49_liars_turn_bad_only_for_its_pieces() {
    for serving_fault in &SERVING_FAULTS {
        pruned(150, |_, _| true).within_s(20, Scene::has_checkpoint, |asked| {
            match asked.first.item() {
                _ if asked.peer > 49 => HONEST,
                Item::Piece(..) => serving_fault.clone(),
                _ => Act::Serve(0),
            }
        });
    }
}

#[test]
fn a_height_that_comes_whenever_the_manifest_is_asked_for_does_not_put_off_a_checkpoint() {
    let (mut scene, is_asked) = (Scene::among(150, 250 + 64), std::cell::Cell::new(false));
    scene.past.every = 250;
    scene.holds = Box::new(|_, item, _| !matches!(item, Item::Record(Height(..=250))));
    let mut dripped = 0;
    while !scene.has_checkpoint() {
        assert!(scene.now_ms < 60_000, "{dripped} heights have put it off");
        scene.step(&|asked| {
            is_asked.set(is_asked.get() || matches!(asked.first.item(), Item::Manifest(_)));
            HONEST
        });
        if is_asked.take() && dripped < 249 {
            dripped += 1;
            (scene.at.tip, scene.at.ordered) = (Some(scene.past.header(dripped)), Height(dripped));
        }
    }
    assert!(dripped > 0);
}

#[test]
fn liars_that_sit_on_the_last_piece_cost_seconds_wherever_they_stand() {
    for first in (1..=101).step_by(4) {
        let mut scene = pruned(150, |_, _| true);
        scene.past.fill_pieces(230_000);
        scene.within_s(15, Scene::has_checkpoint, |asked| match asked.first.item() {
            Item::Piece(_, 313) if (first..first + 49).contains(&asked.peer) => Act::Stall,
            _ => HONEST,
        });
    }
}

#[test]
fn peers_that_finish_a_checkpoint_after_they_were_asked_for_it_are_asked_again() {
    let mut scene = pruned(150, |peer, now_ms| peer <= 50 || now_ms >= 60_000);
    scene.within_s(60 + 30, Scene::has_checkpoint, lying(49, &Act::Stall));
}

#[test]
fn liars_get_no_long_turns_while_few_honest_peers_have_a_checkpoint() {
    for serving_fault in &SERVING_FAULTS {
        let mut scene = pruned(150, |peer, _| peer <= 54);
        scene.within_s(200, Scene::has_checkpoint, lying(49, serving_fault));
        assert_eq!(scene.wasted_downloads, 0);
    }
}

#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn a_checkpoint_that_few_hold_is_never_begun_again() {
    for (size, holders, limit_s) in [(150, 3, 135), (150, 1, 400), (64, 1, 400), (7, 1, 400)] {
        let mut scene = pruned(size, move |peer, _| (2..2 + holders).contains(&peer));
        scene.at.stalled = true;
        scene.within_s(limit_s, Scene::has_checkpoint, lying(1, &Act::Stall));
        assert_eq!(scene.wasted_downloads, 0);
    }
}

/// The checkpoint is no quicker than replaying, and only the liars still have the heights.
#[test]
fn heights_that_a_liar_drips_do_not_put_off_a_checkpoint() {
    for (liars, holders, limit_s) in [(1, 148, 60), (49, 100, 60), (1, 3, 200)] {
        let mut scene = Scene::among(150, 250 + 64);
        scene.past.every = 250;
        scene.holds = Box::new(move |peer, item, _| match item {
            Item::Record(height) => peer <= liars || height > Height(250),
            _ => peer >= 150 - holders,
        });
        let drip = Act::Drip(LAST_MOMENT_MS);
        scene.within_s(limit_s, |it| it.reached() >= 250, lying(liars, &drip));
    }
}

#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn a_checkpoint_that_only_liars_hold_does_not_hold_up_the_heights() {
    for serving_fault in &SERVING_FAULTS {
        let mut scene = Scene::among(150, 1064);
        scene.past.every = 1000;
        scene.past.load();
        scene.holds = Box::new(|peer, item, _| peer <= 49 || matches!(item, Item::Record(_)));
        scene.within_s(40, Scene::is_current, |asked| match asked.first.item() {
            Item::Piece(_, 313) if asked.peer <= 49 => Act::Stall,
            Item::Piece(..) if asked.peer <= 49 => serving_fault.clone(),
            _ => HONEST,
        });
        assert_eq!(
            (scene.checkpoint_taken, scene.wasted_downloads),
            (None, 1),
            "{serving_fault:?}"
        );
    }
}

#[test]
fn a_checkpoint_is_restored_only_if_that_is_quicker_than_replaying() {
    for (at, transactions, is_quicker) in [(256, 0, false), (257, 0, true), (100, 2000, true)] {
        let mut scene = Scene::among(7, at + 64);
        (scene.past.every, scene.past.transactions_in_a_height) = (at, transactions);
        scene.past.pieces = 3;
        scene.within_s(5, Scene::is_current, lying(2, &Act::Deny));
        assert_eq!(scene.has_checkpoint(), is_quicker);
    }
}

#[test]
fn a_checkpoint_is_not_taken_before_it_is_ripe() {
    let mut scene = pruned(7, |_, _| true);
    (scene.network, scene.past.pieces) = (AT + 63, 3);
    scene.run_ms(60_000, |_| HONEST);
    assert_eq!(scene.reached(), 0);
    scene.network += 1;
    scene.within_s(63, Scene::has_checkpoint, |_| HONEST);
}

#[test]
fn a_checkpoint_of_the_very_next_height_is_a_way_past_that_height() {
    let mut scene = pruned(7, |_, _| true);
    (scene.at.tip, scene.at.ordered) = (Some(scene.past.header(AT - 1)), Height(AT - 1));
    scene.within_s(1, |it| it.reached() >= AT, |_| HONEST);
}

/// It has executed the checkpoint's height, and the heights before that are pruned.
#[test]
#[ignore = "slow, so .ci/rust runs it"]
fn the_certificate_of_a_checkpoint_that_is_already_ordered_comes_first() {
    for (serving_fault, last_holder) in
        SERVING_FAULTS.iter().flat_map(|serving_fault| [(serving_fault, 149), (serving_fault, 50)])
    {
        let mut scene = pruned(150, move |peer, _| (50..=last_holder).contains(&peer));
        (scene.at.tip, scene.at.ordered) = (Some(scene.past.header(AT - 30)), Height(AT));
        scene.within_s(30, |it| it.catch_up.certificate.is_some(), lying(49, serving_fault));
        assert_eq!(scene.catch_up.take_certificate().unwrap().header.height, Height(AT));
        assert!(!scene.is_restoring);
    }
}

/// Several more are named meanwhile.
#[test]
fn liars_cannot_take_a_validator_from_a_checkpoint_that_the_honest_hold() {
    for serving_fault in &SERVING_FAULTS {
        let mut scene = pruned(7, |_, _| true);
        (scene.heights_per_s, scene.past.pieces) = (2000, 60);
        let slowly =
            |it: Asked| if it.peer <= 2 { serving_fault.clone() } else { Act::Serve(5000) };
        scene.within_s(100, Scene::has_checkpoint, slowly);
        assert_eq!((scene.checkpoint_taken, scene.wasted_downloads), (Some(AT), 0));
    }
}

#[test]
fn a_checkpoint_that_the_honest_have_removed_makes_way_for_the_next() {
    let mut scene = pruned(7, |_, _| true);
    scene.run_ms(2000, lying(2, &Act::Stall));
    scene.network = 2 * AT + 64;
    scene.holds = Box::new(|_, item, _| item.height() >= Height(2 * AT));
    scene.within_s(15, Scene::has_checkpoint, lying(2, &Act::Stall));
    assert_eq!((scene.checkpoint_taken, scene.wasted_downloads), (Some(2 * AT), 1));
}

/// They were stopped, or still writing an earlier one, to which they have pruned. The chain waits
/// for this validator, so no later one will come. The liars hold them all but for one piece.
#[test]
fn an_earlier_checkpoint_is_found_if_the_honest_have_skipped_those_that_are_named() {
    for (serving_fault, skipped) in
        SERVING_FAULTS.iter().flat_map(|serving_fault| [(serving_fault, 1), (serving_fault, 10)])
    {
        let mut scene = Scene::among(7, 100 * (1 + skipped) + 64);
        (scene.past.every, scene.past.pieces) = (100, 3);
        scene.holds = Box::new(|peer, item, _| match item {
            Item::Record(height) => height > Height(100),
            Item::Piece(_, 2) if peer <= 2 => false,
            _ => peer <= 2 || item.height() == Height(100),
        });
        scene.within_s(20 * skipped, Scene::has_checkpoint, lying(2, serving_fault));
    }
}

#[test]
fn a_download_outlives_any_number_of_lost_links() {
    let mut scene = pruned(7, |_, _| true);
    for _ in 0..4 {
        scene.run_ms(1000, |_| HONEST);
        scene.unlinked = (1..7).map(ValidatorId).collect();
        scene.run_ms(20_000, |_| HONEST);
        scene.unlinked = ValidatorSet::default();
    }
    scene.within_s(90, Scene::has_checkpoint, |_| HONEST);
    assert_eq!(scene.wasted_downloads, 0);
}

#[test]
fn pieces_are_not_fetched_faster_than_they_are_checked() {
    let mut scene = pruned(150, |_, _| true);
    scene.within_s(2, |it| it.is_restoring, |_| HONEST);
    scene.is_execution_stuck = true;
    scene.run_ms(60_000, |_| HONEST);
    let length = |task: &Task| if let Task::Piece { bytes, .. } = task { bytes.len() } else { 0 };
    let waiting: usize = scene.tasks.iter().map(length).sum();
    assert!((1..=130 << 20).contains(&waiting), "{waiting} bytes");
    scene.is_execution_stuck = false;
    scene.within_s(70, Scene::has_checkpoint, |_| HONEST);
    assert_eq!(scene.wasted_downloads, 0);
}

#[test]
fn pieces_do_not_come_in_more_than_one_reply() {
    let mut scene = pruned(7, |_, _| true);
    scene.within_s(2, |it| it.is_restoring, |_| HONEST);
    scene.run_ms(2 * ROUND_TRIP_MS, |_| Act::HangUp(0));
    scene.is_execution_stuck = true;
    scene.run_ms(5000, |_| Act::Ramble);
    assert!(scene.received_bytes > 100 << 20 && scene.tasks.is_empty());
}

/// The liars are always the first to say that they hold one. Each may waste one turn.
#[test]
fn pieces_that_are_too_long_for_a_reply_come_in_slices() {
    for serving_fault in &SERVING_FAULTS {
        let mut scene = pruned(10, |_, _| true);
        scene.past.pieces = 6;
        scene.past.fill_pieces(5 << 20);
        scene.within_s(25, Scene::has_checkpoint, |asked| match asked.first {
            _ if asked.peer > 3 => HONEST,
            Chunk::Slice(..) => serving_fault.clone(),
            _ => Act::Serve(0),
        });
    }
}

#[test]
fn a_slow_peer_has_long_enough_for_its_slices_in_the_end() {
    let mut scene = pruned(4, |peer, _| peer == 3);
    scene.past.pieces = 1;
    scene.past.fill_pieces(5 << 20);
    scene.within_s(120, Scene::has_checkpoint, |_| Act::Serve(3000));
}

/// The new epoch has made no height, and those of protocol 9 are too long for a reply.
#[test]
fn a_wiped_archive_starts_from_the_base_of_a_migration_and_mends_the_heights_below() {
    let fresh = config(4);
    let genesis = Genesis { protocol_version: 9, ..fresh.chain.genesis().clone() };
    let old = Chain::new(genesis).unwrap();
    let mut past = Past::new(fresh.chain.clone());
    past.fill_resume(3 << 20);
    let plan = Plan::after(&old, past.old_header(3));
    let validators = (0..3).map(|id| (ValidatorId(id), plan.sign(&old, &key(id)))).collect();
    old.follow(HandOver { plan, validators, councillors: Vec::new() }.into()).unwrap();
    (past.chain, past.pieces) = (old.latest().into(), 3);

    let mut scene = Scene::with(Config { chain: past.chain.clone(), archive: true, ..fresh }, 3);
    scene.past = past;
    scene.within_s(3, Scene::has_checkpoint, lying(1, &Act::Stall));
    mend_for_s(&mut scene, &[1..=2], 15, lying(1, &Act::Falsify(0)));
    assert_eq!((scene.checkpoint_taken, scene.mended), (Some(3), [1, 2].into()));
}

#[test]
fn a_wiped_validator_needs_its_opening_accounts_only_if_no_checkpoint_comes() {
    // Peer 1 lacks the checkpoint, and is the quickest to answer. Peer 3 is down.
    for (others, needs_file) in [(HONEST, false), (Act::Deny, true), (Act::Stall, true)] {
        for salt in 0..8 {
            let mut genesis = config(4).chain.genesis().clone();
            genesis.accounts_file = Some(AccountsFile { count: 1, digest: Digest::default() });
            let chain = Chain::new(genesis).unwrap().into();
            let mut scene = Scene::with(Config { chain, salt: [salt; 8], ..config(4) }, 400);
            (scene.past.every, scene.past.pieces) = (250, 20);
            scene.unlinked.insert(ValidatorId(3));
            scene.holds = Box::new(|peer, item, _| peer != 1 || matches!(item, Item::Record(_)));
            let act = |it: Asked| if it.peer == 1 { Act::Serve(0) } else { others.clone() };
            scene.within_s(20, |scene| scene.reached() > 0, act);
            assert_eq!(!scene.has_checkpoint(), needs_file, "{others:?}, salt {salt}");
        }
    }
}

/// Every validator has skipped each checkpoint since its first, and has pruned the heights to that.
#[test]
fn an_old_checkpoint_is_found_while_the_chain_names_ever_newer_ones() {
    for (heights_per_s, third) in [(0, HONEST), (9, HONEST), (9, Act::Stall), (100, Act::Stall)] {
        let mut scene = Scene::among(4, 1000);
        (scene.heights_per_s, scene.past.every) = (heights_per_s, 50);
        scene.holds = Box::new(|_, item, _| match item {
            Item::Record(height) => height >= Height(50),
            _ => item.height() == Height(50),
        });
        scene.within_s(300, Scene::has_checkpoint, lying(1, &third));
    }
}
