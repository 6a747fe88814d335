//! A plan changes the members only as its orders say, and only as a decree could.

use std::time::Duration;

use tidewater_hand_over::{Orders, Planner, Proposal, Refusal};
use tidewater_store::{Memory, Options, SimulatedDisk, StoreError, initialise, open};
use tidewater_types::*;
use tidewater_validator::Execution;

use crate::network::{Network, code, key};

const ALL: [u16; 4] = [0, 1, 2, 3];
const CHAIR: u16 = 100;
/// The first key of venue 0.
const STOLEN: u16 = 255;

fn contribution(number: u16, free_from: Option<u64>) -> Contribution {
    let unsigned = Contribution::unsigned(key(number).public(), KeyUse::Test, Role::Venue);
    Contribution { free_from, ..unsigned }.signed_by(&key(number))
}

fn orders(orders: &[Order], keys: &[u16]) -> Orders {
    let contributions = keys.iter().map(|number| contribution(*number, None)).collect();
    Orders { orders: orders.into(), contributions }
}

fn draft(network: &mut Network, at: Option<Height>, orders: Orders) -> Result<Proposal, Refusal> {
    let mut draft = Planner::new(&network.chain, at, at.is_some());
    ALL.into_iter().try_for_each(|id| draft.add(network.report(id)?))?;
    draft.finish_with(orders)
}

fn carry_out(network: &mut Network, mut proposal: Proposal) {
    network.enact_discarding(&mut proposal, &ALL);
    let plan = proposal.plan();
    assert_eq!(Plan::decode(&plan.encode()).as_ref(), Ok(plan));
    ALL.into_iter().for_each(|id| network.join(id, &proposal));
    assert!(network.goes_on());
}

fn drain(network: &mut Network) {
    network.run_ms(1000);
    network.stop_all();
}

/// A running chain with a council, and venues 0 and 1.
fn two_venues() -> Network {
    let council = Council { threshold: 1, notice_s: 0, members: vec![key(CHAIR).public()] };
    let mut network = Network::with_council(Some(council), 4, 0);
    network.pay(0, 0);
    drain(&mut network);
    let admitting = draft(&mut network, None, orders(&[Order::Admit(VenueId(1))], &[101])).unwrap();
    carry_out(&mut network, admitting);
    network
}

/// The council suspends venue 1.
fn suspend(network: &mut Network) {
    pass(network, Order::Suspend(Suspension::blocking(VenueId(1))));
}

/// The council passes its first decree.
fn pass(network: &mut Network, order: Order) {
    let chain = network.chain.latest();
    let mut decree = Decree {
        chain: chain.id(),
        serial: 1,
        hand_over: chain.epoch_id(),
        deadline: Time::MAX,
        orders: vec![order],
        contributions: Vec::new(),
        signatures: Vec::new(),
    };
    decree.sign(0, &key(CHAIR));
    let (venue, first_nonce) = (VenueId(0), Nonce(1));
    let terms = BatchTerms {
        chain: chain.latest().history(),
        venue,
        first_nonce,
        deadline: None,
        after: None,
    };
    let batch = Batch::sign(&chain, &key(STOLEN), terms, &[Transaction::Decree(decree.into())]);
    network.validator(0).submit(Verified::vouch(batch.unwrap()), Duration::ZERO).unwrap();
    network.run_ms(1000);
}

#[test]
fn no_id_is_freed_whether_the_venue_or_the_drafter_asks() {
    let mut network = two_venues();
    drain(&mut network);
    let rekey = Order::Rekey(VenueId(0));
    let offering = |offer| Orders { orders: vec![rekey.clone()], contributions: vec![offer] };
    assert_eq!(code(draft(&mut network, None, offering(contribution(103, Some(0))))), "bad_orders");

    let honest = draft(&mut network, None, offering(contribution(102, None))).unwrap();
    fn free(proposal: &mut Proposal) {
        let charter = &mut proposal.hand_over.plan.charter;
        charter.series.push(Series { venue: VenueId(0), epoch: charter.epoch, from: 0 });
    }
    let edits: [fn(&mut Proposal); 2] = [free, |it| {
        free(it);
        it.orders.contributions[0] = contribution(102, Some(0));
    }];
    for edit in edits {
        let mut edited = honest.clone();
        edit(&mut edited);
        assert_ne!(
            code(edited.approve(&network.chain, &key(CHAIR), &mut Default::default())),
            "ok"
        );
        assert_ne!(code(network.stopped(0).sign(&mut edited)), "ok");
    }
    carry_out(&mut network, honest);
}

#[test]
fn a_replaced_key_comes_back_neither_at_once_nor_later() {
    let mut network = two_venues();
    drain(&mut network);
    let (rekey, admit) = (Order::Rekey(VenueId(0)), Order::Admit(VenueId(2)));
    let both = orders(&[rekey.clone(), admit.clone()], &[102, STOLEN]);
    assert_eq!(code(draft(&mut network, None, both)), "bad_orders");

    let rekeying = draft(&mut network, None, orders(&[rekey], &[102])).unwrap();
    carry_out(&mut network, rekeying);
    drain(&mut network);
    assert_eq!(code(draft(&mut network, None, orders(&[admit], &[STOLEN]))), "bad_orders");
}

#[test]
fn the_last_venue_with_a_working_key_is_not_removed() {
    let mut network = two_venues();
    suspend(&mut network);
    drain(&mut network);
    let removal = orders(&[Order::Remove(VenueId(0))], &[]);
    assert_eq!(code(draft(&mut network, None, removal.clone())), "bad_orders");

    let mut forced = Proposal { orders: removal, ..network.draft(&ALL, false).unwrap() };
    forced.hand_over.plan.charter.removed = [VenueId(0)].into_iter().collect();
    assert_eq!(code(network.stopped(0).sign(&mut forced)), "bad_orders");
}

#[test]
fn a_suspension_holds_from_the_first_height_if_its_decree_is_given_up_or_a_plan_orders_it() {
    for is_decreed in [true, false] {
        let mut network = two_venues();
        let below = network.highest();
        let mut given = orders(&[Order::Rekey(VenueId(1))], &[102]);
        match is_decreed {
            true => suspend(&mut network),
            false => given.orders.push(Order::Suspend(Suspension::blocking(VenueId(1)))),
        }
        drain(&mut network);
        let proposal = draft(&mut network, Some(below), given).unwrap();
        carry_out(&mut network, proposal);
        drain(&mut network);
        let (_, proof) = network.report(0).unwrap().council.unwrap();
        assert!(proof.state.suspended.contains(VenueId(1)), "{is_decreed}");
        assert!(proof.state.has_working_key(VenueId(1)), "the new key can undo mandates");
    }
}

#[test]
fn a_suspended_key_that_goes_on_submitting_does_not_keep_the_chain_from_draining() {
    let mut network = two_venues();
    suspend(&mut network);
    let chain = network.chain.latest();
    let (venue, first_nonce) = (VenueId(1), Nonce(0));
    let terms = BatchTerms {
        chain: chain.latest().history(),
        venue,
        first_nonce,
        deadline: None,
        after: None,
    };
    let batch = Batch::sign(&chain, &key(101), terms, &[Transaction::Noop {}]);
    network.validator(0).submit(Verified::vouch(batch.unwrap()), Duration::ZERO).unwrap();
    drain(&mut network);
    assert!(network.certified.iter().any(|it| it.results.len() < it.batches.len()));
    let rekeying = draft(&mut network, None, orders(&[Order::Rekey(venue)], &[102])).unwrap();
    carry_out(&mut network, rekeying);
}

#[test]
#[should_panic(expected = "known limit lost-council-ends-recovery")]
fn all_validators_can_restart_a_chain_whose_council_has_lost_its_keys() {
    let mut network = two_venues();
    drain(&mut network);
    [2, 3].into_iter().for_each(|id| network.wipe(id));
    let mut proposal = network.draft(&ALL, true).unwrap();
    let signed =
        ALL.into_iter().try_for_each(|id| network.stopped(id).sign(&mut proposal).map(drop));
    let enacted = signed.and_then(|()| proposal.enact(&network.chain, false));
    assert!(enacted.is_ok(), "known limit lost-council-ends-recovery");
}

/// Only a decree does, while the chain runs.
#[test]
fn an_offline_hand_over_replaces_no_validator() {
    let mut network = two_venues();
    drain(&mut network);
    let role = Role::Validator { address: "127.0.0.1:1".into(), api: "https://127.0.0.1:2".into() };
    let replacing = Orders {
        orders: vec![Order::Unseat(ValidatorId(3)), Order::Seat(ValidatorId(4))],
        contributions: vec![Contribution::sign(&key(4), KeyUse::Test, role)],
    };
    assert!(draft(&mut network, None, replacing).is_err());
}

#[test]
fn a_venue_that_a_plan_suspended_and_a_decree_resumed_can_carry_the_next_decree() {
    let mut network = two_venues();
    drain(&mut network);
    let suspending =
        draft(&mut network, None, orders(&[Order::Suspend(Suspension::blocking(VenueId(1)))], &[]))
            .unwrap();
    carry_out(&mut network, suspending);
    pass(&mut network, Order::Resume(VenueId(1)));
    drain(&mut network);
    let removing = draft(&mut network, None, orders(&[Order::Remove(VenueId(0))], &[])).unwrap();
    carry_out(&mut network, removing);
}

#[test]
fn a_new_key_starts_as_new_under_a_number_whose_holder_sat_through_a_hand_over() {
    let network = two_venues();
    let open_as = |holder: u16| {
        let (disk, earlier) = (SimulatedDisk::default(), network.stopped(1).options);
        disk.keep_births(1);
        initialise(&disk, &network.chain.afresh(), earlier.validator).unwrap();
        let options = Options { key: key(holder).public(), ..earlier };
        open::<Execution>(std::sync::Arc::new(disk), &options).map(|it| it.recovered.memory)
    };
    assert!(matches!(open_as(50), Ok(Memory::NeverSigned)));
    assert!(matches!(open_as(1), Err(StoreError::EpochEnded(_))));
}

#[test]
fn a_hand_over_raises_the_version_only_when_it_is_ordered_to() {
    let council = Council { threshold: 1, notice_s: 0, members: vec![key(CHAIR).public()] };
    let mut network = Network::of_protocol_12(Some(council));
    network.pay(0, 0);
    drain(&mut network);
    let mut edited = draft(&mut network, None, Orders::default()).unwrap();
    assert_eq!(edited.plan().charter.version, 12);
    edited.hand_over.plan.charter.version = 13;
    assert_ne!(code(edited.approve(&network.chain, &key(CHAIR), &mut Default::default())), "ok");

    let raising = |version| orders(&[Order::Version(version)], &[]);
    for version in [11, 12, 99] {
        assert_eq!(code(draft(&mut network, None, raising(version))), "bad_orders");
    }
    let raised = draft(&mut network, None, raising(13)).unwrap();
    carry_out(&mut network, raised);
    drain(&mut network);
    assert_eq!(draft(&mut network, None, Orders::default()).unwrap().plan().charter.version, 13);
}
