//! A plan that claims to give nothing up undoes no receipt, and with no council no validator signs two.

use rand::RngExt;
use tidewater_hand_over::{Orders, Planner, Proposal, Refusal};
use tidewater_store::Disk;
use tidewater_types::{Chain, Contribution, Genesis, KeyUse, Nonce, Order, Role, ValidatorId};

use crate::network::{Network, code, key};

const ALL: [u16; 4] = [0, 1, 2, 3];

/// The drafter is a liar: it takes only the logs of undrained reports, and says that its plan gives
/// nothing up.
#[test]
fn no_quorum_signs_away_a_receipt_after_a_power_cut_under_load() {
    let (mut endangered, mut signed) = (0, 0);
    for seed in 0..24 {
        let mut network = Network::of(4, seed);
        network.run_ms(500);
        (0..network.rng.random_range(1..4)).for_each(|nonce| _ = network.pay(0, nonce));
        network.run_ms([0, 10, 30, 500][seed as usize % 4]);
        network.stop_all();

        let mut proposal = network.draft(&ALL, true).unwrap();
        proposal.hand_over.plan.gives_up = false;
        proposal.hand_over.plan.base = *proposal.heights.last().unwrap();
        (proposal.rebuilt, proposal.hand_over.plan.rebuilt) = (None, 0);
        // One that objects only to the empty heights counts as a signer.
        let signers = ALL.iter().filter(|id| {
            let answer = network.stopped(**id).consider(&proposal, None, None, |_| None);
            matches!(answer, Ok(()) | Err(Refusal::WouldNumberAgain { .. }))
        });
        let (signers, base) = (signers.count(), proposal.plan().base.height);
        if network.certified.iter().any(|it| it.height() > base && !it.results.is_empty()) {
            assert!(signers < 2, "seed {seed}: with one liar, {signers} are a quorum");
            assert_eq!(code(network.draft(&ALL, false)), "not_drained");
            endangered += 1;
        }
        signed += usize::from(signers == 4);
    }
    assert!(endangered > 0 && signed > 0, "{endangered} endangered, {signed} signed");
}

/// A batch that was dropped could commit another time, so it counts until its round is collected.
#[test]
fn ten_idle_seconds_drain_a_chain_that_has_dropped_a_batch() {
    for restarts in [false, true] {
        let mut network = Network::of(4, 0);
        network.pay(0, 0);
        network.submit_after(Some(Nonce(1)), 0, 2);
        network.run_ms(1000);
        assert!(network.certified.iter().any(|it| it.results.len() < it.batches.len()));
        if restarts {
            network.stop_all();
            ALL.iter().for_each(|id| network.start(*id));
        }
        network.run_ms(9000);
        network.stop_all();
        assert!(network.draft(&ALL, false).is_ok(), " restarted: {restarts}");
    }
}

#[test]
fn heights_positions_and_used_nonces_go_on_through_two_hand_overs() {
    let mut network = Network::drained(4);
    for nonce in 1..3 {
        let base = network.hand_over(&ALL, false).plan().base;
        network.submit(1, 0);
        let paid = *network.pay(0, nonce).header();
        assert!(network.goes_on());
        assert_eq!((paid.epoch().0, paid.first_position.0), (nonce, nonce));
        assert_eq!(network.logged(3, base.height + 1).unwrap().header().previous, base.digest());
        assert_eq!(network.certified.last().unwrap().header().next_position().0, nonce + 1);
        network.run_ms(1000);
        network.stop_all();
    }
}

#[test]
fn a_hand_over_can_end_an_epoch_that_made_no_height() {
    let mut network = Network::drained(4);
    for _ in 0..2 {
        let mut proposal = network.draft(&ALL, false).unwrap();
        network.enact(&mut proposal, &ALL);
        ALL.into_iter().for_each(|id| _ = network.apply(id, &proposal).unwrap());
    }
    ALL.into_iter().for_each(|id| network.start(id));
    assert_eq!(network.pay(0, 1).header().epoch().0, 2);
}

#[test]
fn an_empty_a_copied_or_a_damaged_folder_is_not_drained_and_is_left_as_it_was() {
    let mut network = Network::drained(4);
    let mut proposal = network.draft(&ALL, false).unwrap();
    network.wipe(0);
    network.disks[1] = network.disk(1).copy();
    let log = network.files(2).into_keys().rfind(|name| name.starts_with("log")).unwrap();
    let log = network.disk(2).open(&log).unwrap();
    log.write_at(log.size().unwrap() / 2, b"damage").unwrap();
    for id in 0..3 {
        let before = network.files(id);
        assert!(!network.report(id).unwrap().drained);
        assert_eq!(code(network.stopped(id).sign(&mut proposal)), "not_drained");
        assert!(network.files(id) == before);
    }
}

#[test]
fn a_validator_that_holds_a_higher_height_does_not_sign() {
    let mut network = Network::drained(4);
    let lower = network.report(0).unwrap().heights.last().map(|last| last.height - 1);
    assert_eq!(code(network.draft_at(lower, &ALL, false)), "would_give_up");
    let mut proposal = network.draft_at(lower, &ALL, true).unwrap();
    proposal.hand_over.plan.gives_up = false;
    assert_eq!(code(network.stopped(0).sign(&mut proposal)), "would_give_up");
}

#[test]
fn with_no_council_a_validator_signs_one_plan_only_and_never_runs_the_old_epoch_again() {
    let mut network = Network::drained(4);
    let [mut first, mut second] = [(); 2].map(|()| network.draft(&ALL, false).unwrap());
    network.stopped(0).sign(&mut first).unwrap();
    network.stop(0);
    assert_eq!(code(network.stopped(0).sign(&mut second)), "already_signed");
    assert_eq!(code(network.report(0)), "ok");
    assert_eq!(code(network.stopped(0).sign(&mut second)), "already_signed");
    assert_eq!(code(network.open(0)), "data_folder_sealed");
    assert_eq!(code(network.stopped(0).sign(&mut first)), "ok");
}

#[test]
fn a_base_that_is_not_certified_is_not_signed() {
    let mut network = Network::drained(4);
    network.wipe(0);
    let mut proposal = network.draft(&ALL, true).unwrap();
    proposal.hand_over.plan.base.timestamp.0 += 1;
    assert_eq!(code(network.stopped(0).sign(&mut proposal)), "bad_plan");
}

#[test]
fn a_hand_over_needs_a_quorum() {
    let mut network = Network::drained(7);
    let mut proposal = network.draft(&Vec::from_iter(0..7), false).unwrap();
    let codes = Vec::from_iter((0..7).map(|id| {
        network.stopped(id).sign(&mut proposal).unwrap();
        code(proposal.enact(&network.chain.afresh(), false))
    }));
    assert_eq!(codes[3..], ["too_few", "ok", "ok", "ok"]);
}

/// Signers cannot read the graph of an old test chain that ran another ordering core. There one
/// honest holder of every ordered parcel must sign, which five of seven do not ensure.
#[test]
fn a_folder_counts_the_absent_of_a_hand_over_that_others_have_enacted() {
    let mut network = Network::drained(7);
    let five = Vec::from_iter(0..5);
    let mut proposal = network.draft(&five, false).unwrap();
    network.enact(&mut proposal, &five);
    assert_eq!(code(network.stopped(1).count_absent()), "ok");

    let mut old = Genesis { protocol_version: 11, ..network.chain.genesis().clone() };
    old.protocol.preview = vec!["core".to_owned()].try_into().unwrap();
    let old = Chain::new(old).unwrap();
    let count = |signers| code(Proposal::count_absent(proposal.plan(), &old, signers));
    assert_eq!([5, 7].map(count), ["too_many_absent", "ok"]);
}

/// Of seven, the parcel reaches only 3 to 6. Then 3 and 4 lie that they are drained, and 5 and 6
/// are absent. So one of the other three must refuse, although none of them holds the batch.
#[test]
fn liars_and_absentees_cannot_hide_a_payment_from_a_bare_quorum() {
    for ms in (0..100).step_by(10) {
        let mut network = Network::of(7, ms);
        network.pay(0, 0);
        network.run_ms(1000 + ms);
        network.starved.extend(0..3);
        network.pay(3, 1);
        network.stop_all();
        (3..7).for_each(|id| network.wipe(id));
        let mut proposal = network.draft(&[0, 1, 2, 3, 4], true).unwrap();
        proposal.hand_over.plan.gives_up = false;
        let codes = [0, 1, 2].map(|id| code(network.stopped(id).sign(&mut proposal)));
        assert!(codes.contains(&"not_drained"), "at {ms} ms: {codes:?}");
    }
}

#[test]
fn a_council_must_sign_too() {
    let mut network = Network::drained(4);
    let mut draft = Planner::new(&network.chain, None, false);
    ALL.into_iter().for_each(|id| draft.add(network.report(id).unwrap()).unwrap());
    let orders = vec![Order::Council { threshold: 1, size: 1 }];
    let contributions = vec![Contribution::sign(&key(100), KeyUse::Test, Role::Councillor)];
    let mut founding = draft.finish_with(Orders { orders, contributions }).unwrap();
    network.enact(&mut founding, &ALL);
    ALL.into_iter().for_each(|id| _ = network.apply(id, &founding).unwrap());

    let mut proposal = network.draft(&ALL, false).unwrap();
    network.approve(&mut proposal);
    ALL.into_iter().for_each(|id| _ = network.stopped(id).sign(&mut proposal).unwrap());
    assert_eq!(code(proposal.enact(&network.chain, true)), "too_few");
    let by_a_validator = proposal.approve(&network.chain, &key(0), &mut Default::default());
    assert_eq!(code(by_a_validator), "not_a_councillor");
    network.approve(&mut proposal);
    assert_eq!(code(proposal.enact(&network.chain, false)), "ok");
}

#[test]
fn a_liars_false_signatures_do_not_spoil_those_of_a_quorum() {
    let mut network = Network::drained(4);
    let mut honest = network.draft(&ALL, false).unwrap();
    let mut spoilt = honest.clone();
    (0..3).for_each(|id| _ = network.stopped(id).sign(&mut honest).unwrap());
    let forged = spoilt.plan().sign(&network.chain, &key(100));
    spoilt.hand_over.validators = ALL.map(|id| (ValidatorId(id), forged)).into();
    spoilt.hand_over.councillors.push((0, forged));
    honest.merge(spoilt.sifted(&network.chain).unwrap(), &network.chain).unwrap();
    assert_eq!(code(honest.enact(&network.chain, false)), "ok");
}

/// Validator 0 acknowledged a payment's parcel, and lost it with its disk. Nothing brings it back.
#[test]
fn a_folder_that_was_emptied_is_not_drained_while_it_lacks_a_payment() {
    let mut network = Network::of(4, 0);
    network.run_ms(1000);
    let receipt = network.pay(1, 0);
    network.wipe(0);
    network.starved.push(0);
    network.start(0);
    network.runs_until(10_000, |it| it.status(0).proposals > 0);
    network.stop_all();
    let report = network.report(0).unwrap();
    assert!(report.heights.last().is_none_or(|last| last.height < receipt.height()));
    assert!(!report.drained);
}
