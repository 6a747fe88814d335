//! After lost disks or a fork, heights resume within ten seconds of a hand-over. Every height that
//! leads to its base is kept, and any other is refused for good.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::SliceRandom;
use tidewater_hand_over::Consent;
use tidewater_store::{Disk, Record, Retention, Scrubber};
use tidewater_types::{Height, HeightRecord, ProofError, Round, ValidatorId, Wire};
use tidewater_validator::{Execution, Message, Witness};

use crate::network::{Network, code};

const GIVE_UP: Consent =
    Consent { give_up: true, never_ran: false, was_replaced: false, shared_to: None };

/// Under load, more than `f` disks are lost, damaged, or put back to a copy.
#[test]
fn the_chain_restarts_whatever_the_disks_have_lost_and_keeps_every_height_that_is_left() {
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seeds) in [(4, 32), (6, 2), (7, 2)] {
        for seed in 0..seeds * times {
            let mut network = Network::of(size, seed);
            let ids = Vec::from_iter(0..size);
            network.pay(0, 0);
            network.run_ms(300);
            let copies = Vec::from_iter(network.disks.iter().map(|disk| disk.copy()));
            for nonce in 1..network.rng.random_range(20..100) {
                network.submit(nonce as u16 % size, nonce);
                network.run_ms(20);
            }
            network.stop_all();
            let intact = network.rng.random_range(1..network.chain.committee().quorum());
            for (id, copy) in copies.into_iter().enumerate().skip(intact) {
                match network.rng.random_range(0..4) {
                    0 => network.wipe(id as u16),
                    1 => network.disks[id] = copy,
                    _ => (0..3).for_each(|_| _ = network.disks[id].damage(&mut network.rng)),
                }
            }

            // A start tidies a folder, so this reads copies.
            let last_logged = |id| {
                let (copy, options) = (network.disk(id).copy(), network.stopped(id).options);
                let store = tidewater_store::open::<Execution>(Arc::new(copy), &options).unwrap();
                store.reader.retained().map_or(Height(0), |heights| *heights.end())
            };
            let logged = (0..intact as u16).map(last_logged).max().unwrap();
            let left =
                ids.iter().filter_map(|id| network.report(*id).unwrap().heights.last().copied());
            let highest = left.max_by_key(|header| header.height).unwrap();
            assert!(
                highest.height >= logged,
                "{size}, seed {seed}: a report has left a height out"
            );
            let proposal = network.hand_over(&ids, true);
            assert!(proposal.heights.all().iter().any(|it| *it.header() == highest));
            for rebuilt in proposal.rebuilt.iter().flat_map(|it| it.heights.all()) {
                let mut made =
                    network.certified.iter().filter(|it| it.height() == rebuilt.height());
                assert!(made.all(|it| it.header() == rebuilt.header()), "{size}, seed {seed}");
            }
            let base = proposal.plan().base;
            let last_certified = proposal.heights.last().unwrap();
            assert!(network.certified.iter().any(|it| it.header() == last_certified));
            let rebuilt = proposal.rebuilt.as_ref().map_or(0, |it| it.heights.all().len());
            assert_eq!(base.height, last_certified.height + rebuilt as u64);
            for _ in 0..network.rng.random_range(0..4) {
                let (id, ms) =
                    (network.rng.random_range(0..size), network.rng.random_range(0..500));
                network.run_ms(ms);
                network.stop(id);
                network.start(id);
            }
            assert!(network.goes_on(), "{size}, seed {seed}");
            assert_eq!(network.pay(0, 1000).header().first_position, base.next_position());
            assert!(ids.iter().all(|id| network.status(*id).evidence.is_empty()), "seed {seed}");
        }
    }
}

/// Validator 3 alone holds the last receipt. It may be away, or a liar that drips what it holds.
#[test]
fn a_receipt_that_only_an_absent_disk_holds_is_given_up_and_delays_nobody() {
    let mut network = Network::of(4, 0);
    let kept = network.pay(0, 0);
    network.run_ms(500);
    network.stop(0);
    let lost = network.pay(3, 1);
    network.run_ms(2000);
    network.stop_all();
    [1, 2].into_iter().for_each(|id| network.wipe(id));

    // A venue shows the receipt, which is then stored as a witness. The chain stays stalled.
    (0..3).for_each(|id| network.start(id));
    let witness = Witness::check(&lost.certified, None, &network.chain).unwrap().unwrap();
    network.validator(0).witness(witness.clone());
    network.run_ms(10_000);
    assert!(network.status(0).certified_height < lost.height());
    network.stop_all();

    let mut proposal = network.draft(&[0, 1, 2], true).unwrap();
    assert_eq!(code(network.stopped(0).sign(&mut proposal)), "would_give_up");
    let given_up = network.stopped(0).sign_discarding(&mut proposal, Some(network.highest()));
    assert!(given_up.unwrap() >= Some(lost.height()));
    network.enact_discarding(&mut proposal, &[0, 1, 2]);
    assert!(matches!(lost.verify(&network.chain), Err(ProofError::GivenUp { .. })));
    assert_eq!(kept.verify_unanchored(&network.chain), Ok(()));
    assert_eq!(network.stopped(0).joins(kept.header(), &proposal.plan().base), Some(true));

    let (base, ended) = (proposal.plan().base.height, network.certified.clone());
    (0..3).for_each(|id| network.join(id, &proposal));
    network.validator(0).witness(witness);
    for (nonce, dripped) in (100..200).zip(ended.iter().filter(|it| it.height() > base).cycle()) {
        network.submit(1, nonce);
        for message in [
            Message::Progress { height: Height(99_999), round: Round(99_999) },
            Message::Certificate(dripped.certified.clone()),
            Message::Witness(dripped.certified.clone()),
        ] {
            (0..3).for_each(|id| network.validator(id).receive(ValidatorId(3), message.encode()));
        }
        network.run_ms(100);
    }
    assert!((0..3).all(|id| network.status(id).certified_height > base + 10));
    // The nonce of the lost receipt is free again.
    network.pay(0, 1);

    assert!(network.apply(3, &proposal).unwrap().unwrap().gave_up >= Some(lost.height()));
    assert_eq!(network.open(3).unwrap().reader.height(lost.height()), None);
}

#[test]
fn one_lost_disk_beside_f_silent_validators_is_ended_by_a_hand_over() {
    for size in [4, 6, 7] {
        let mut network = Network::of(size, 0);
        let paid = network.pay(0, 0);
        network.run_ms(500);
        network.stop_all();
        network.wipe(0);
        let quorum = network.chain.committee().quorum() as u16;
        network.hand_over(&Vec::from_iter(0..quorum), true);
        assert!(network.goes_on(), "{size}: {:?}", network.status(0));
        assert_eq!(network.logged(0, paid.height()).unwrap().header(), paid.header());

        for replaced in quorum..size {
            network.wipe(replaced);
            network.start(replaced);
        }
        assert!(network.goes_on(), "{size}");
    }
}

/// The plan's heights do not reach back to the genesis, so the others must fetch the base.
#[test]
fn the_only_disk_that_is_left_gives_the_others_the_base() {
    let mut network = Network::of(4, 0);
    network.pay(0, 0);
    while network.status(0).certified_height.0 < 300 {
        network.run_ms(1000);
    }
    network.stop_all();
    (1..4).for_each(|id| network.wipe(id));
    network.hand_over(&[0, 1, 2, 3], true);
    assert!(network.goes_on());
    network.submit(1, 0);
    assert_eq!(network.pay(1, 1).header().next_position().0, 2);
}

/// Validators 1 and 2 go back to old images, and make another history with 3.
#[test]
fn after_a_fork_no_folder_keeps_a_height_of_the_other_side() {
    let mut network = Network::of(4, 0);
    network.set_up(3);
    let lost = network.pay(0, 0);
    network.run_ms(500);
    network.stop_all();
    [1, 2].into_iter().for_each(|id| network.set_up(id));
    (1..4).for_each(|id| network.start(id));
    network.pay(1, 1);
    network.run_ms(3000);
    network.stop_all();
    assert_eq!(code(network.draft(&[0, 1, 2, 3], false)), "would_give_up");

    // A plan that leaves its report out says that it gives nothing up, and it knows better.
    let proposal = network.hand_over(&[1, 2, 3], false);
    let before = network.files(0);
    assert_eq!(code(network.apply(0, &proposal)), "would_give_up");
    assert!(network.files(0) == before);
    let done = |_| Ok::<_, tidewater_hand_over::Refusal>(());
    network.stopped(0).apply(Some(&proposal), GIVE_UP, [0; 32], |_| None, done).unwrap();
    network.start(0);
    assert!(network.goes_on());
    let header = |id, at| network.logged(id, Height(at)).map(|record| *record.header());
    let base = proposal.plan().base;
    assert_eq!(header(0, base.height.0), Some(base));
    assert!((1..base.height.0).all(|at| [None, header(1, at)].contains(&header(0, at))));
    assert!(header(1, lost.height().0).is_some_and(|ours| ours != *lost.header()));
}

type Side = BTreeMap<Height, Arc<HeightRecord>>;

/// Two runs of one genesis to over 300 heights. A hand-over keeps the second. Validator 0's folder
/// is of the first, and is yet to be converted.
fn forked() -> (Network, tidewater_hand_over::Proposal, [Side; 2]) {
    let [first, mut second] = [0, 1].map(|nonce| {
        let mut network = Network::of(4, 0);
        network.pay(0, nonce);
        while network.status(0).certified_height.0 < 300 {
            network.run_ms(1000);
        }
        network.stop_all();
        network
    });
    let side = |it: &Network| it.certified.iter().map(|it| (it.height(), it.clone())).collect();
    let sides = [&first, &second].map(side);
    second.disks[0] = first.disk(0).clone();
    let mut proposal = second.draft(&[1, 2, 3], true).unwrap();
    second.enact(&mut proposal, &[1, 2, 3]);
    (second, proposal, sides)
}

/// A liar and an honest peer answer by turns, each in any order.
#[test]
fn a_gap_takes_no_height_of_the_other_side_and_fills_all_the_same() {
    let (mut network, proposal, sides) = forked();
    network.wipe(0);
    let (mut store, base) = (network.open(0).unwrap(), proposal.plan().base.height);
    let of = |side: &Side, at| Record::Height { record: side[&at].clone(), collected: Round(0) };
    store.log.append(of(&sides[1], base)).unwrap();
    let mut scrubber = Scrubber::new(store.reader.clone(), Retention::Archive);
    for side in sides.iter().cycle().take(4) {
        let wanted = scrubber.step().unwrap();
        let mut heights = Vec::from_iter(side.range(wanted).map(|(height, _)| *height));
        heights.shuffle(&mut network.rng);
        heights.into_iter().for_each(|height| store.log.append(of(side, height)).unwrap());
        let is_true = |it: Arc<HeightRecord>| it.header() == sides[1][&it.height()].header();
        assert!((1..=base.0).filter_map(|at| store.reader.height(Height(at))).all(is_true));
    }
    assert_eq!(store.reader.retained(), Some(Height(1)..=base));
}

#[test]
fn damage_does_not_bring_back_a_height_that_was_given_up() {
    let (mut network, proposal, [lost, kept]) = forked();
    (0..4).for_each(|id| network.join(id, &proposal));
    assert!(network.goes_on());
    network.stop_all();
    let is_lost = |it: Arc<HeightRecord>| {
        let is_of =
            |side: &Side| side.get(&it.height()).is_some_and(|one| one.header() == it.header());
        is_of(&lost) && !is_of(&kept)
    };
    let whole = network.disk(0).clone();
    for name in network.files(0).into_keys() {
        network.disks[0] = whole.copy();
        network.disk(0).remove(&name).unwrap();
        let reader = network.open(0).unwrap().reader;
        assert!(!lost.keys().filter_map(|height| reader.height(*height)).any(is_lost), "{name}");
        drop(reader);
        (0..4).for_each(|id| network.start(id));
        assert!(network.goes_on(), "{name}");
        assert!(
            !lost.keys().filter_map(|height| network.logged(0, *height)).any(is_lost),
            "{name}"
        );
        let lacking = |it: &Network| {
            let is_held = |at| it.logged(0, at).is_some_and(|it| it.header() == kept[&at].header());
            (1..=300).map(Height).rfind(|at| !is_held(*at))
        };
        let mut scrubber = Scrubber::new(network.reader(0), Retention::Archive);
        for _ in 0..100 {
            if lacking(&network).is_none() {
                break;
            }
            scrubber.step().into_iter().for_each(|lost| network.validator(0).mend(lost));
            network.run_ms(100);
        }
        assert_eq!(lacking(&network), None, "{name}");
        network.stop_all();
    }
}

/// Validator 0 stops within the first few heights, of the history that is kept or of another.
#[test]
fn a_folder_below_the_plans_heights_keeps_its_own_only_if_they_lead_to_the_base() {
    let mut network = Network::of(4, 0);
    let kept = network.pay(0, 1);
    network.run_ms(1000);
    network.stop(0);
    for nonce in 2.. {
        if network.pay(1, nonce).height() > Height(400) {
            break;
        }
    }
    network.stop_all();
    let mut proposal = network.draft(&[1, 2, 3], true).unwrap();
    network.enact(&mut proposal, &[1, 2, 3]);

    let fork = Network::drained(4);
    for (disk, is_kept) in [(network.disk(0).clone(), true), (fork.disk(0).clone(), false)] {
        network.disks[0] = disk;
        let (before, done) = (network.files(0), |_| Ok::<_, tidewater_hand_over::Refusal>(()));
        let alone = network.stopped(0).apply(Some(&proposal), GIVE_UP, [0; 32], |_| None, done);
        assert_eq!(code(alone), "side_unknown");
        assert!(network.files(0) == before);

        let applied = network.apply(0, &proposal).unwrap().unwrap();
        let held = network.open(0).unwrap().reader.height(kept.height());
        assert_eq!(held.map(|it| *it.header()), is_kept.then_some(*kept.header()));
        assert_eq!(applied.gave_up.is_none(), is_kept);
    }
}

/// Validator 0 stops far below the first base. It may sign that hand-over, and may be converted.
#[test]
fn a_chain_whose_base_is_lost_goes_on_from_the_best_disk_that_is_left() {
    for (signers, is_converted) in [([1, 2, 3], true), ([1, 2, 3], false), ([0, 1, 2], false)] {
        let mut network = Network::of(4, 0);
        let kept = network.pay(0, 0);
        network.run_ms(1000);
        network.stop(0);
        let below_the_base = network.pay(1, 1);
        while network.status(1).certified_height.0 < 350 {
            network.run_ms(1000);
        }
        network.stop_all();
        let mut first = network.draft(&[0, 1, 2, 3], true).unwrap();
        network.enact(&mut first, &signers);
        (1..4).for_each(|id| network.join(id, &first));
        let above_the_base = network.pay(1, 2);
        network.run_ms(1000);
        network.stop_all();
        if is_converted {
            network.apply(0, &tidewater_hand_over::Proposal { state: None, ..first }).unwrap();
        }
        let found_later = network.disk(3).clone();
        (1..4).for_each(|id| network.wipe(id));

        assert_ne!(code(network.draft(&[0, 1, 2], false)), "ok");
        let mut second = network.draft(&[0, 1, 2], true).unwrap();
        network.enact_discarding(&mut second, &[0, 1, 2]);
        (0..3).for_each(|id| network.join(id, &second));
        assert!(network.goes_on(), "{signers:?}, {is_converted}");
        assert_eq!(network.logged(0, kept.height()).unwrap().header(), kept.header());
        assert_eq!(network.chain.anchor_needed(kept.header()), Some(second.plan().base));
        for lost in [&below_the_base, &above_the_base] {
            assert!(matches!(lost.verify(&network.chain), Err(ProofError::GivenUp { .. })));
        }
        network.submit(1, 0);
        assert_eq!(network.pay(1, 1).header().next_position().0, 2);

        network.disks[3] = found_later;
        let applied = network.apply(3, &second).unwrap().unwrap();
        assert!(applied.gave_up >= Some(above_the_base.height()));
        assert_eq!(network.open(3).unwrap().reader.height(below_the_base.height()), None);
        network.start(3);
        assert!(network.goes_on());
    }
}
