//! A folder enters the new epoch whole, however often that is cut short, and never twice as new.

use std::sync::Arc;
use tidewater_validator::Witness;

use tidewater_hand_over::{Consent, Proposal};
use tidewater_store::Memory;
use tidewater_types::{Chain, Height, HeightRecord, ValidatorId, Wire};
use tidewater_validator::Message;

use crate::network::{Network, code, key};

const ALL: [u16; 4] = [0, 1, 2, 3];

/// Validator 0 loses heights and a checkpoint, 1 lacks some, and 2 has only its token.
#[test]
fn a_conversion_is_finished_after_a_power_cut_at_any_point() {
    for operations in 0.. {
        let mut network = Network::of(4, operations);
        network.pay(0, 0);
        network.stop(1);
        let base = network.pay(0, 1).height();
        network.pay(0, 2);
        network.run_ms(1500);
        network.stop_all();
        network.wipe(2);
        let mut proposal = network.draft_at(Some(base), &ALL, true).unwrap();
        network.enact_discarding(&mut proposal, &ALL);

        let mut was_cut = false;
        for id in ALL {
            for operations in [operations, operations / 2] {
                network.disk(id).fail_after(operations);
                was_cut |= network.apply(id, &proposal).is_err();
                network.stop(id);
                network.disk(id).repair();
            }
            network.apply(id, &proposal).unwrap();
            network.stop(id);

            let store = network.open(id).unwrap();
            assert!(matches!(store.recovered.memory, Memory::NeverSigned), "{id}, {operations}");
            assert!(store.recovered.core.is_empty() && store.recovered.parcels.is_empty());
            assert_eq!(store.reader.retained(), Some(Height(1)..=base), "{id}, {operations}");
            assert_eq!(store.reader.newest_checkpoint(), Some(base));
        }
        assert!(network.files(0).keys().any(|name| name.starts_with("given-up")));
        if !was_cut {
            ALL.into_iter().for_each(|id| network.start(id));
            return assert!(network.goes_on());
        }
    }
}

#[test]
fn a_backup_that_is_applied_again_knows_that_it_may_have_signed() {
    let mut network = Network::drained(4);
    let mut proposal = network.draft(&ALL, false).unwrap();
    let mut backups = vec![network.disk(0).copy()];
    network.enact(&mut proposal, &ALL);
    for operations in 0.. {
        backups.push(network.disk(0).copy());
        network.disk(0).fail_after(operations);
        if network.apply(0, &proposal).is_ok() {
            break;
        }
    }
    for backup in backups {
        network.disks[0] = backup;
        network.apply(0, &proposal).unwrap();
        assert!(matches!(network.open(0).unwrap().recovered.memory, Memory::Forgotten));
    }
}

#[test]
fn a_folder_that_has_forgotten_is_cleared_only_by_its_own_latest_token() {
    let mut network = Network::drained(4);
    network.wipe(3);
    let mut proposal = network.draft(&ALL, true).unwrap();
    network.report(3).unwrap();
    assert_eq!(code(network.stopped(3).sign(&mut proposal)), "stale_token");
    network.enact(&mut proposal, &[0, 1, 2]);
    assert!(network.apply(3, &proposal).unwrap().unwrap().has_forgotten);
}

#[test]
fn applying_again_after_the_validator_has_run_changes_nothing() {
    let mut network = Network::drained(4);
    let proposal = network.hand_over(&ALL, false);
    assert!(network.goes_on());
    network.stop(0);
    let before = network.files(0);
    assert!(network.apply(0, &proposal).unwrap().is_none());
    assert!(network.files(0) == before);
}

#[test]
fn a_power_cut_in_the_new_epoch_loses_no_receipt() {
    let mut network = Network::drained(4);
    network.hand_over(&ALL, false);
    let paid = *network.pay(0, 1).header();
    network.stop_all();
    ALL.into_iter().for_each(|id| network.start(id));
    network.pay(0, 2);
    assert_eq!(*network.logged(0, paid.height).unwrap().header(), paid);
    assert!(ALL.into_iter().all(|id| network.status(id).evidence.is_empty()));
}

#[test]
fn one_that_slept_through_two_hand_overs_or_lost_its_disk_joins_later() {
    for is_wiped in [false, true] {
        let mut network = Network::of(4, 0);
        network.pay(0, 0);
        network.stop(3);
        for nonce in 1..3 {
            network.pay(0, nonce);
            network.run_ms(1000);
            network.stop_all();
            network.hand_over(&[0, 1, 2], false);
        }
        assert_eq!(code(network.open(3)), "data_folder_epoch_ended");
        if is_wiped {
            network.wipe(3);
        } else {
            let done = |_| Ok::<_, tidewater_hand_over::Refusal>(());
            let applied: Result<_, tidewater_hand_over::Refusal> =
                network.stopped(3).apply(None, Consent::default(), [0; 32], |_| None, done);
            assert!(!applied.unwrap().unwrap().has_base);
        }
        network.start(3);
        assert!(network.goes_on(), " {is_wiped}: {:?}", network.status(3));
        network.stop(0);
        assert_eq!(network.pay(3, 3).header().first_position.0, 3);
    }
}

/// Three machines go back to images from before the hand-over, which know nothing of it.
#[test]
fn old_images_that_meet_a_peer_of_the_new_epoch_certify_nothing_and_know_that_they_forgot() {
    let mut network = Network::drained(4);
    let proposal = network.hand_over(&ALL, false);
    network.pay(0, 1);
    network.chain = Chain::new(network.chain.genesis().clone()).unwrap();
    (1..4).for_each(|id| network.set_up(id));
    network.certified.clear();
    (1..4).for_each(|id| network.start(id));
    network.run_ms(10_000);
    assert_eq!(network.ended, [1, 2, 3]);
    assert!(network.certified.iter().all(|record| record.header().epoch().0 == 1));

    network.stop(1);
    assert!(network.apply(1, &proposal).unwrap().unwrap().has_forgotten);
}

#[test]
fn a_hand_over_that_too_few_have_signed_stops_nobody() {
    let mut other = Network::drained(4);
    let mut proposal = other.draft(&ALL, false).unwrap();
    (2..4).for_each(|id| _ = other.stopped(id).sign(&mut proposal).unwrap());

    let mut network = Network::of(4, 0);
    let shown = Message::HandOver(proposal.hand_over.into()).encode();
    (0..3).for_each(|id| network.validator(id).receive(ValidatorId(3), shown.clone()));
    assert!(network.goes_on() && network.ended.is_empty());
}

/// Its folder is intact, just as an image would be that is restored after it has run in the new epoch.
#[test]
fn a_folder_that_took_no_part_in_the_plan_asks_its_peers_what_it_has_signed() {
    let mut network = Network::drained(4);
    let proposal = network.hand_over(&[0, 1, 2], false);
    assert!(network.apply(3, &proposal).unwrap().unwrap().has_forgotten);
    network.start(3);
    assert!(network.goes_on());
}

/// A newcomer waits for its decree with the heights that it has fetched.
#[test]
fn a_key_that_has_had_no_seat_is_still_new_after_a_hand_over() {
    let mut network = Network::drained(4);
    let proposal = network.hand_over(&[0, 1, 2], false);
    let mut newcomer = network.stopped(3);
    (newcomer.key, newcomer.options.key) = (key(50), key(50).public());
    let applied: Result<_, tidewater_hand_over::Refusal> =
        newcomer.apply(Some(&proposal), Default::default(), [0; 32], |_| None, |_| Ok(()));
    assert!(!applied.unwrap().unwrap().has_forgotten);
}

/// The image has the plan's token. Only its own signature on the plan shows that it is old.
#[test]
fn an_image_from_between_its_report_and_its_signature_asks_its_peers_what_it_has_signed() {
    let mut network = Network::drained(4);
    let mut proposal = network.draft(&ALL, false).unwrap();
    let signature = proposal.plan().sign(&network.chain, &key(3));
    proposal.hand_over.validators.push((ValidatorId(3), signature));
    network.enact(&mut proposal, &[0, 1, 2]);
    assert!(network.apply(3, &proposal).unwrap().unwrap().has_forgotten);
}

/// A plain plan that all have signed. Validator 1 needs several of its heights.
fn signed_with_a_laggard() -> (Network, Proposal) {
    let mut network = Network::of(4, 0);
    network.pay(0, 0);
    network.run_ms(500);
    network.stop(1);
    network.run_ms(1500);
    network.stop_all();
    let mut proposal = network.draft(&ALL, false).unwrap();
    network.enact(&mut proposal, &ALL);
    (network, proposal)
}

#[test]
fn a_liars_copy_of_the_plan_keeps_no_folder_from_the_base() {
    for is_cut in [true, false] {
        let (mut network, honest) = signed_with_a_laggard();
        let (last, lower) = honest.heights.all().split_last().unwrap();
        let spoil = |it: &Arc<HeightRecord>| {
            Arc::new(HeightRecord { resume: "false".into(), ..(**it).clone() })
        };
        let heights = lower.iter().filter(|_| !is_cut).map(spoil).chain([last.clone()]).collect();
        let mut merged = Proposal { heights, ..honest.clone() }.sifted(&network.chain).unwrap();
        merged.merge(honest, &network.chain).unwrap();
        assert!(network.apply(1, &merged).unwrap().unwrap().has_base);
    }
}

#[test]
fn a_folder_that_was_converted_without_the_base_takes_it_from_the_plan_later() {
    let (mut network, proposal) = signed_with_a_laggard();
    let done = |_| Ok::<_, tidewater_hand_over::Refusal>(());
    let applied = network.stopped(1).apply(None, Consent::default(), [0; 32], |_| None, done);
    assert!(!applied.unwrap().unwrap().has_base);
    let again = network.apply(1, &proposal).unwrap().unwrap();
    assert!(again.has_base && !again.has_forgotten);
    (0..3).for_each(|id| network.join(id, &proposal));
    assert!(network.goes_on());
}

#[test]
fn such_a_folder_takes_the_base_although_it_has_been_shown_a_witness_and_keeps_that() {
    let (mut network, proposal) = signed_with_a_laggard();
    let done = |_| Ok::<_, tidewater_hand_over::Refusal>(());
    network.stopped(1).apply(None, Consent::default(), [0; 32], |_| None, done).unwrap();
    [0, 2, 3].into_iter().for_each(|id| network.join(id, &proposal));
    let shown = network.pay(0, 1000).certified.clone();
    network.stop_all();
    network.start(1);
    let witness = Witness::check(&shown, None, &network.chain).unwrap().unwrap();
    network.validator(1).witness(witness);
    network.run_ms(1000);
    network.stop_all();

    let again = network.apply(1, &proposal).unwrap().unwrap();
    assert!(again.has_base && again.gave_up.is_none());
    assert!(network.report(1).unwrap().certificates.iter().any(|it| it.header == shown.header));
}

#[test]
fn a_validator_serves_no_read_below_an_empty_height_that_a_hand_over_has_dropped() {
    let mut network = Network::of(4, 0);
    network.pay(0, 0);
    network.run_ms(1000);
    network.stop(0);
    network.run_ms(5000);
    let read = network.status(1).certified_height;
    network.stop_all();
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    let proposal = network.hand_over(&[0, 2, 3], true);
    network.join(1, &proposal);
    assert!(network.runs_until(20_000, |it| it.status(1).serves_reads));
    assert!(network.status(1).certified_height >= read);
}
