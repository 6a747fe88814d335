//! No validator signs away a payment that could be kept, unless its operator names the height.

use tidewater_hand_over::Planner;
use tidewater_store::Disk;
use tidewater_types::Height;

use crate::network::{Network, code};

const ALL: [u16; 4] = [0, 1, 2, 3];

#[test]
fn a_validator_refuses_before_it_is_sealed_to_give_up_payments_that_it_holds() {
    let mut network = Network::of(4, 0);
    let base = network.pay(0, 0).height();
    network.pay(0, 1);
    network.run_ms(3000);
    network.stop_all();
    let last = network.report(0).unwrap().heights.last().unwrap().height;
    let mut proposal = network.draft_at(Some(base), &ALL, true).unwrap();
    assert!(proposal.leaves_out >= Some(last));

    let before = network.files(0);
    for too_low in [None, Some(last - 1)] {
        assert_eq!(
            code(network.stopped(0).sign_discarding(&mut proposal, too_low)),
            "would_give_up"
        );
    }
    assert!(network.files(0) == before);
    assert_eq!(network.stopped(0).sign_discarding(&mut proposal, Some(last)).unwrap(), Some(last));
}

#[test]
fn a_plan_that_the_chain_has_outrun_is_neither_signed_nor_applied() {
    let mut network = Network::drained(4);
    let mut stale = network.draft(&ALL, true).unwrap();
    let mut signed = stale.clone();
    for id in ALL {
        network.stopped(id).sign(&mut signed).unwrap();
        let seal = network.files(id).into_keys().find(|name| name.starts_with("sealed")).unwrap();
        network.disk(id).remove(&seal).unwrap();
        network.start(id);
    }
    network.pay(0, 1);
    network.run_ms(1000);
    network.stop_all();

    let anything = Some(Height(u64::MAX));
    assert_eq!(code(network.stopped(0).sign_discarding(&mut stale, anything)), "would_give_up");
    signed.enact(&network.chain, false).unwrap();
    assert_eq!(code(network.apply(0, &signed)), "would_give_up");
}

/// Validator 0 never gets the first base, and validator 3 still has it.
#[test]
fn going_back_below_an_anchored_payment_needs_consent_while_a_validator_has_not_reported() {
    let mut network = Network::of(4, 0);
    network.pay(0, 0);
    network.run_ms(1000);
    network.stop(0);
    network.pay(1, 1);
    assert!(network.runs_until(60_000, |it| it.highest() > Height(350)));
    network.stop_all();
    let first = network.hand_over(&[1, 2, 3], true);
    network.stop_all();
    network.apply(0, &first).unwrap();
    [1, 2].into_iter().for_each(|id| network.wipe(id));

    let mut back = network.draft(&[0, 1, 2], true).unwrap();
    assert_eq!([0, 1, 2].map(|id| code(network.stopped(id).sign(&mut back))), ["would_give_up"; 3]);
    assert_eq!(network.hand_over(&ALL, true).plan().base, first.plan().base);
}

#[test]
fn old_images_get_no_plain_plan_beside_a_receipt_that_they_lack() {
    let mut network = Network::drained(4);
    let mut images = Network::drained(4);
    ALL.into_iter().for_each(|id| network.start(id));
    let receipt = network.pay(0, 1);
    for gives_up in [false, true] {
        let mut draft = Planner::new(&images.chain, None, gives_up);
        draft.show(&receipt.certified).unwrap();
        ALL.into_iter().for_each(|id| draft.add(images.report(id).unwrap()).unwrap());
        match gives_up {
            false => assert_eq!(code(draft.finish()), "would_give_up"),
            true => assert_eq!(draft.finish().unwrap().leaves_out, Some(receipt.height())),
        }
    }
}

#[test]
fn a_receipt_that_an_earlier_hand_over_left_out_is_not_passed_over_in_silence() {
    for was_admitted in [false, true] {
        let [mut network, mut images] = [(); 2].map(|()| Network::drained(4));
        ALL.into_iter().for_each(|id| network.start(id));
        network.run_ms(1000);
        let receipt = network.pay(0, 1);
        images.hand_over(&ALL, was_admitted);
        images.stop_all();
        assert!(Planner::new(&images.chain, None, false).show(&receipt.certified).is_err());

        let mut draft = Planner::new(&images.chain, None, true);
        draft.show(&receipt.certified).unwrap();
        ALL.into_iter().for_each(|id| draft.add(images.report(id).unwrap()).unwrap());
        assert_eq!(draft.finish().unwrap().leaves_out, Some(receipt.height()));
    }
}
