//! After lost disks or a fork, heights resume within ten seconds of a hand-over. Every height that
//! leads to its base is kept, and any other is refused for good.

use rand::RngExt;
use tidewater_types::{Height, ProofError, Round, ValidatorId, Wire};
use tidewater_validator::{Message, Witness};

use crate::network::{BOTH_CORES, Network, code};

/// Under load, more than `f` disks are lost, damaged, or put back to a copy.
#[test]
fn the_chain_restarts_whatever_the_disks_have_lost_and_keeps_every_height_that_is_left() {
    let times = std::env::var("TIMES").map_or(1, |times| times.parse().unwrap());
    for (size, seeds) in [(4, 32), (6, 2), (7, 2)] {
        for seed in 0..seeds * times {
            let mut network = Network::of(size, BOTH_CORES[seed as usize % 2], seed);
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

            let left =
                ids.iter().filter_map(|id| network.report(*id).unwrap().heights.last().copied());
            let highest = left.max_by_key(|header| header.height).unwrap();
            assert_eq!(network.hand_over(&ids, true).plan().base, highest);
            for _ in 0..network.rng.random_range(0..4) {
                let (id, ms) =
                    (network.rng.random_range(0..size), network.rng.random_range(0..500));
                network.run_ms(ms);
                network.stop(id);
                network.start(id);
            }
            assert!(network.goes_on(), "{size}, seed {seed}");
            assert_eq!(network.pay(0, 1000).header().first_position, highest.next_position());
            assert!(ids.iter().all(|id| network.status(*id).evidence.is_empty()), "seed {seed}");
        }
    }
}

/// Validator 3 alone holds the last receipt. It may be away, or a liar that drips what it holds.
#[test]
fn a_receipt_that_only_an_absent_disk_holds_is_given_up_and_delays_nobody() {
    for core in BOTH_CORES {
        let mut network = Network::of(4, core, 0);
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
        assert!(network.seat(0).sign(&mut proposal).unwrap() >= Some(lost.height()));
        network.enact(&mut proposal, &[0, 1, 2]);
        assert!(matches!(lost.verify(&network.chain), Err(ProofError::GivenUp { .. })));
        assert_eq!(kept.verify(&network.chain), Ok(()));

        let (base, ended) = (proposal.plan().base.height, network.certified.clone());
        (0..3).for_each(|id| network.join(id, &proposal));
        network.validator(0).witness(witness);
        for (nonce, dripped) in (100..200).zip(ended.iter().filter(|it| it.height() > base).cycle())
        {
            network.submit(1, nonce);
            for message in [
                Message::Progress { height: Height(99_999), round: Round(99_999) },
                Message::Certificate(dripped.certified.clone()),
                Message::Witness(dripped.certified.clone()),
            ] {
                (0..3)
                    .for_each(|id| network.validator(id).receive(ValidatorId(3), message.encode()));
            }
            network.run_ms(100);
        }
        assert!((0..3).all(|id| network.status(id).certified_height > base + 10), "{core:?}");
        // The nonce of the lost receipt is free again.
        network.pay(0, 1);

        assert!(network.apply(3, &proposal).unwrap().unwrap().gave_up >= Some(lost.height()));
        assert_eq!(network.open(3).unwrap().reader.height(lost.height()), None);
    }
}

#[test]
fn one_lost_disk_beside_f_silent_validators_is_ended_by_a_hand_over() {
    for (size, core) in [4, 6, 7].into_iter().flat_map(|size| BOTH_CORES.map(|core| (size, core))) {
        let mut network = Network::of(size, core, 0);
        let paid = network.pay(0, 0);
        network.run_ms(500);
        network.stop_all();
        network.wipe(0);
        let quorum = network.chain.committee().quorum() as u16;
        network.hand_over(&Vec::from_iter(0..quorum), true);
        assert!(network.goes_on(), "{size}, {core:?}: {:?}", network.status(0));
        assert_eq!(network.logged(0, paid.height()).unwrap().header(), paid.header());

        for replaced in quorum..size {
            network.wipe(replaced);
            network.start(replaced);
        }
        assert!(network.goes_on(), "{size}, {core:?}");
    }
}

/// The plan's heights do not reach back to the genesis, so the others must fetch the base.
#[test]
fn the_only_disk_that_is_left_gives_the_others_the_base() {
    for core in BOTH_CORES {
        let mut network = Network::of(4, core, 0);
        network.pay(0, 0);
        while network.status(0).certified_height.0 < 300 {
            network.run_ms(1000);
        }
        network.stop_all();
        (1..4).for_each(|id| network.wipe(id));
        network.hand_over(&[0, 1, 2, 3], true);
        assert!(network.goes_on(), "{core:?}");
        network.submit(1, 0);
        assert_eq!(network.pay(1, 1).header().next_position().0, 2);
    }
}

/// Validators 1 and 2 go back to old images, and make another history with 3.
#[test]
fn after_a_fork_no_folder_keeps_a_height_of_the_other_side() {
    for core in BOTH_CORES {
        let mut network = Network::of(4, core, 0);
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
        let done = || Ok::<_, tidewater_hand_over::Refusal>(());
        network.seat(0).apply(&proposal.heights, true, [0; 32], done).unwrap();
        network.start(0);
        assert!(network.goes_on());
        let header = |id| *network.logged(id, lost.height()).unwrap().header();
        assert!(header(0) == header(1) && header(0) != *lost.header());
    }
}
