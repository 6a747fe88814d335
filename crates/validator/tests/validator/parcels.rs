//! What a carrier that lies can and cannot do with parcels.
//!
//! Of the thirteen validators, 9 to 12 lie. Six acknowledgements order a light parcel, and nine
//! order any.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{
    AccountId, Batch, Effort, Height, Posting, Protocol, Reference, Transaction, ValidatorId,
    VenueId, Wire,
};
use tidewater_validator::{Message, Parcel};

use crate::liars::Liars;
use crate::network::{Network, cosigner_key, venue_key};

const HONEST: Range<u16> = 0..9;

fn running() -> (Network, Liars) {
    let (mut network, mut liars) = (Network::of(13), Liars::new(9..13));
    HONEST.for_each(|id| network.start(id));
    liars.run_ms(&mut network, 1500, HONEST, &[]);
    (network, liars)
}

fn noop(network: &Network, nonce: u64) -> Bytes {
    network.batch(nonce, u64::MAX, &[Transaction::Noop {}]).bytes().clone()
}

fn carry(network: &mut Network, parcel: &Parcel, to: Range<u16>) {
    network.tell(parcel.slot().author.0, to, Message::Parcel(parcel.clone()));
}

#[test]
fn a_parcel_that_two_honest_validators_hold_is_fetched_by_all_the_rest() {
    let (mut network, mut liars) = running();
    let parcel = network.parcel(liars.round, 9, &[noop(&network, 0)]);
    carry(&mut network, &parcel, 0..2);
    liars.run_ms(&mut network, 1000, HONEST, &[parcel.id().unwrap()]);
    assert!((2..9).all(|id| network.status(id).parcels_fetched == 1));
    liars.run_ms(&mut network, 1000, HONEST, &[]);
    assert!(HONEST.into_iter().all(|id| network.batches_ordered(id) == 1));
}

#[test]
fn a_parcel_that_one_honest_validator_holds_is_neither_ordered_nor_fetched() {
    let (mut network, mut liars) = running();
    let parcel = network.parcel(liars.round, 9, &[noop(&network, 0)]);
    carry(&mut network, &parcel, 0..1);
    liars.run_ms(&mut network, 3000, HONEST, &[parcel.id().unwrap()]);
    assert_eq!(network.acknowledgers(&parcel).len(), 1);
    assert!(HONEST.into_iter().all(|id| network.status(id).parcels_fetched == 0));
    assert_eq!(network.batches_ordered(0), 0);
}

/// The liars answer every request at once, with a twin that the asker has already.
#[test]
fn a_peer_that_answers_with_another_parcel_is_not_asked_first_again() {
    let (mut network, mut liars) = running();
    let mut wait_ms = |nonce| {
        let [parcel, twin] = [nonce, nonce + 1]
            .map(|nonce| network.parcel(liars.round, 9, &[noop(&network, nonce)]));
        carry(&mut network, &parcel, 0..5);
        carry(&mut network, &twin, 8..9);
        let (start, fetched) = (network.now_ms(), network.status(8).parcels_fetched);
        while network.status(8).parcels_fetched == fetched {
            (9..13).for_each(|liar| network.say(liar, 8, Message::FetchedParcel(twin.clone())));
            liars.run_ms(&mut network, 10, HONEST, &[parcel.id().unwrap()]);
        }
        network.now_ms() - start
    };
    let waits_ms = [0, 2, 4, 6, 8, 10].map(&mut wait_ms);
    assert!(waits_ms[5] < 400, "{waits_ms:?}");
}

/// Each liar sends a light parcel in every round to the same `f` honest validators, whose vertices
/// are then five times the usual size. Were those left uncited, they would count as absent.
#[test]
fn liars_cannot_have_the_honest_left_out_by_giving_them_much_to_acknowledge() {
    let (mut network, mut liars) = (Network::of(64), Liars::new(43..64));
    (0..43).for_each(|id| network.start(id));
    liars.run_ms(&mut network, 500, 0..43, &[]);
    liars.passed_over = (22..43).map(ValidatorId).collect();
    let (mut nonces, mut acks, mut last) = (0.., Vec::new(), liars.round);
    while liars.round < 50 {
        liars.run_ms(&mut network, 10, 0..43, &acks);
        if std::mem::replace(&mut last, liars.round) == liars.round {
            continue;
        }
        for (liar, nonce) in liars.ids.clone().zip(&mut nonces) {
            let parcel = network.parcel(liars.round, liar, &[noop(&network, nonce)]);
            let is_for_one = (liars.round, liar) == (30, 43);
            acks.extend(parcel.id().filter(|_| is_for_one));
            carry(&mut network, &parcel, if is_for_one { 0..1 } else { 22..43 });
        }
    }
    assert_eq!(network.batches_ordered(0), 0, "a parcel with one honest holder was ordered");
    let cited = network.proposed[&49][&0].0.previous_round();
    assert!((0..43).all(|id| cited.contains(ValidatorId(id))));
}

#[test]
fn a_peer_that_asks_for_a_collected_parcel_is_told_how_far_the_chain_has_come() {
    let (mut network, mut liars) = running();
    let parcel = network.parcel(liars.round, 9, &[noop(&network, 0)]);
    carry(&mut network, &parcel, HONEST);
    let mut answer_after = |network: &mut Network, ms| {
        liars.run_ms(network, ms, HONEST, &[]);
        network.sent.clear();
        network.say(10, 0, Message::FetchParcels(vec![parcel.id().unwrap()]));
        network.run_ms(20);
        Vec::from_iter(network.sent.iter().map(|(_, bytes)| *bytes))
    };
    let progress = |network: &Network| Message::Progress {
        height: Height(network.height(0)),
        round: network.status(0).round,
    };
    assert_eq!(
        answer_after(&mut network, 500),
        [Message::FetchedParcel(parcel.clone()).encode().len()]
    );
    assert_eq!(answer_after(&mut network, 3000), [progress(&network).encode().len()]);
}

#[test]
fn a_parcel_that_is_only_late_is_fetched_from_one_peer_and_patiently() {
    let (mut network, mut liars) = running();
    let batch = network.batch(0, u64::MAX, &vec![Transaction::Noop {}; 1000]);
    network.starved.insert(8);
    network.sent.clear();
    network.submit(0, &batch, 0);
    liars.run_ms(&mut network, 1000, HONEST, &[]);
    let copies = network.sent.iter().filter(|(_, len)| *len > batch.bytes().len());
    let times_ms: Vec<_> = copies.map(|(at_ms, _)| *at_ms).collect();
    let sent_within = |ms| times_ms.iter().filter(|at_ms| **at_ms < times_ms[0] + ms).count();
    assert_eq!((sent_within(200), sent_within(400)), (1, 3));
}

#[test]
fn liars_alone_have_nothing_ordered_or_fetched() {
    let (mut network, mut liars) = running();
    let parcel = network.parcel(liars.round, 9, &[noop(&network, 0)]);
    let before = network.height(0);
    network.sent.clear();
    liars.run_ms(&mut network, 2000, HONEST, &[parcel.id().unwrap()]);
    assert!(network.height(0) > before + 10 && network.batches_ordered(0) == 0);
    assert_eq!(network.sent, []);
}

#[test]
fn a_parcel_with_one_false_signature_is_acknowledged_by_nobody() {
    let (mut network, mut liars) = running();
    let good = noop(&network, 0);
    let mut spoiled = good.to_vec();
    *spoiled.last_mut().unwrap() ^= 1;
    // The digest of a batch leaves out its signature, and the good one has been checked.
    let parcels = [(9, good), (10, spoiled.into())];
    let parcels = parcels
        .map(|(carrier, batch)| network.parcel(liars.round, carrier, &[noop(&network, 1), batch]));
    parcels.iter().for_each(|parcel| carry(&mut network, parcel, HONEST));
    liars.run_ms(&mut network, 500, HONEST, &[]);
    assert_eq!(parcels.map(|parcel| network.acknowledgers(&parcel).len()), [9, 0]);
}

/// A noop of venue 0, and the same with the signature of venue 1, its cosigner.
fn draft_and_cosigned(network: &Network) -> [Batch; 2] {
    let (chain, noop) = (&network.chain, [Transaction::Noop {}]);
    let terms = *network.batch(0, u64::MAX - 1, &noop).terms();
    let draft = Batch::draft(chain, &venue_key(), terms, &[VenueId(1)], &noop).unwrap();
    [draft.clone(), draft.cosigned(chain, VenueId(1), &cosigner_key()).unwrap()]
}

#[test]
fn a_parcel_that_lacks_a_cosignature_is_acknowledged_by_nobody_who_has_seen_it_or_not() {
    let (mut network, mut liars) = running();
    let [draft, cosigned] = draft_and_cosigned(&network);
    let mut acknowledgers = Vec::new();
    for (carrier, batch) in [(9, &draft), (10, &cosigned), (11, &draft)] {
        let parcel = network.parcel(liars.round, carrier, &[batch.bytes().clone()]);
        carry(&mut network, &parcel, HONEST);
        liars.run_ms(&mut network, 500, HONEST, &[]);
        acknowledgers.push(network.acknowledgers(&parcel).len());
    }
    assert_eq!(acknowledgers, [0, 9, 0]);
}

#[test]
fn a_parcel_weighs_every_signature_and_reference() {
    let network = Network::of(4);
    let weight = |batch: &Batch| {
        network.parcel(1, 0, &vec![batch.bytes().clone(); 100]).id().unwrap().weight / 100
    };
    let plain = network.batch(0, u64::MAX - 1, &[Transaction::Noop {}]);
    let named = [Transaction::Noop {}.with_reference(Reference::new("T-4711").unwrap())];
    let named = Batch::sign(&network.chain, &venue_key(), *plain.terms(), &named).unwrap();
    assert_eq!(weight(&named), weight(&plain) + 7);
    assert_eq!(weight(&draft_and_cosigned(&network)[1]), weight(&plain) + 3 + 64 + 512);
}

#[test]
fn a_parcel_is_taken_only_from_its_carrier() {
    let (mut network, mut liars) = running();
    let parcel = network.parcel(liars.round, 9, &[noop(&network, 0)]);
    network.tell(10, HONEST, Message::Parcel(parcel.clone()));
    liars.run_ms(&mut network, 500, HONEST, &[]);
    assert!(network.acknowledgers(&parcel).is_empty());
}

#[test]
fn of_twin_parcels_one_is_acknowledged() {
    let (mut network, mut liars) = running();
    let twins = [0, 1].map(|nonce| network.parcel(liars.round, 9, &[noop(&network, nonce)]));
    twins.iter().for_each(|parcel| carry(&mut network, parcel, HONEST));
    liars.run_ms(&mut network, 500, HONEST, &[]);
    assert_eq!(twins.map(|parcel| network.acknowledgers(&parcel).len()), [9, 0]);
}

/// How many bytes are ordered when one liar carries `load` in every round for five seconds.
fn ordered_of(load: impl Fn(&Network, u64) -> Vec<Bytes>, to: impl Fn(u64) -> Range<u16>) -> usize {
    let (mut network, mut liars) = running();
    for turn in 0..50 {
        let parcel = network.parcel(liars.round, 9, &load(&network, turn));
        carry(&mut network, &parcel, to(turn));
        liars.run_ms(&mut network, 100, HONEST, &[parcel.id().unwrap()]);
    }
    let batches = network.records(0).flat_map(|record| &record.batches);
    batches.map(|batch| batch.bytes().len()).sum()
}

#[test]
fn replays_are_held_to_the_floor_and_fresh_batches_are_not() {
    // The floor is 645 kB of weight a second here, and a replay weighs 112 kB for its 84.
    let floor_bytes = (131_000 + 5 * 645_000) * 84 / 112;
    let replayed = ordered_of(|network, _| vec![network.replay()], |_| HONEST);
    assert!((floor_bytes / 2..floor_bytes + 100_000).contains(&replayed), "{replayed} bytes");
    assert_eq!(ordered_of(|network, _| vec![network.replay(); 2], |_| HONEST), 0);

    let noops = vec![Transaction::Noop {}; 1024];
    let fresh = |network: &Network, turn: u64| {
        let batch = |at| network.batch((turn * 20 + at) * 1024, u64::MAX, &noops).bytes().clone();
        (0..20).map(batch).collect()
    };
    assert!(ordered_of(fresh, |_| HONEST) > 40 * 20 * 1024);
}

/// Each is carried again for two seconds, which is as long as it passes for a standby's late copy.
#[test]
fn a_carrier_that_repeats_its_own_batches_is_held_to_the_floor() {
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    let batch = |network: &Network, turn| network.batch(turn / 15, u64::MAX, &wide).bytes().clone();
    let ordered = ordered_of(|network, turn| vec![batch(network, turn)], |_| HONEST);
    assert!((800_000..4_500_000).contains(&ordered), "{ordered} bytes");
}

/// Every carrier is handed a batch at every tick. So each spends its burst at once, and then has a
/// parcel in every round, which is all that a vertex can acknowledge.
#[test]
fn a_backlog_of_acknowledgements_drains_although_every_carrier_stays_busy() {
    let mut network = Network::of(7);
    // The one venue stands for many, since by itself it would be kept from doing this.
    network.tuning.venue_window = 1 << 30;
    // Its small parcels stand for full ones, since light ones spend no burst.
    network.tuning.light_parcels = 1 << 30;
    (0..7).for_each(|id| network.start(id));
    network.run_ms(1500);
    let mut nonces = 0..;
    for _ in 0..300 {
        for (id, nonce) in (0..7).zip(&mut nonces) {
            network.submit(id, &network.batch(nonce, u64::MAX, &[Transaction::Noop {}]), 0);
        }
        network.run_ms(10);
    }
    let round = network.status(0).round;
    let acks = network.proposals(round.0)[0].acks().to_vec();
    let ages = acks.iter().map(|ack| round.since(ack.slot.round));
    assert!(ages.clone().max().is_some_and(|age| age <= 2), "{:?}", Vec::from_iter(ages));
}

#[test]
fn a_carrier_gains_little_by_spending_each_validators_budget_on_another_parcel() {
    let to_all = ordered_of(|network, _| vec![network.replay()], |_| HONEST);
    let to_two = ordered_of(
        |network, _| vec![network.replay()],
        |turn| turn as u16 % 4 * 2..turn as u16 % 4 * 2 + 2,
    );
    assert!(to_two < 3 * to_all / 2, "{to_two} bytes against {to_all}");
}

#[test]
fn copies_of_a_checked_batch_cost_no_signature_check() {
    let (mut network, liars) = running();
    let batches: Vec<_> = (0..500).map(|nonce| noop(&network, nonce)).collect();
    let mut checks = |carrier| {
        let parcel = network.parcel(liars.round, carrier, &batches);
        carry(&mut network, &parcel, 0..1);
        Effort::of(|| network.run_ms(10)).1.total()
    };
    assert!(checks(9) > 500 && checks(10) < 200);
}

#[test]
fn a_false_answer_to_a_fetch_costs_a_retry() {
    let (mut network, mut liars) = running();
    let [parcel, twin] =
        [0, 1].map(|nonce| network.parcel(liars.round, 9, &[noop(&network, nonce)]));
    carry(&mut network, &parcel, 7..9);
    for _ in 0..100 {
        (9..11).for_each(|liar| network.say(liar, 0, Message::FetchedParcel(twin.clone())));
        liars.run_ms(&mut network, 10, HONEST, &[parcel.id().unwrap()]);
    }
    let ordered = network.records(0).flat_map(|record| &record.batches);
    assert_eq!(Vec::from_iter(ordered.map(|batch| batch.terms().first_nonce.0)), [0]);
}

#[test]
fn a_carrier_that_was_cut_off_sends_its_parcel_again() {
    let (mut network, mut liars) = running();
    network.link(0, false);
    network.submit(0, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    liars.run_ms(&mut network, 300, HONEST, &[]);
    network.link(0, true);
    liars.run_ms(&mut network, 1000, HONEST, &[]);
    assert_eq!(network.batches_ordered(1), 1);
}

#[test]
fn a_parcel_full_of_false_batches_costs_one_pass_at_most() {
    let (network, liars) = running();
    let spoil = |nonce| {
        let mut spoiled = noop(&network, nonce).to_vec();
        let in_s = spoiled.len() - 20;
        spoiled[in_s] ^= 1;
        Bytes::from(spoiled)
    };
    let batches: Vec<_> = (0..1000).map(spoil).collect();
    let signed = network.parcel(liars.round, 9, &batches);
    let slot = network.parcel(liars.round, 10, &batches).slot();
    let unsigned = Parcel::sign(&network.chain, &venue_key(), slot, &batches);
    // Each in a run of its own, so that the checks of vertices can be taken off.
    let checks = |parcel: Option<&Parcel>| {
        let (mut network, _) = running();
        parcel.into_iter().for_each(|parcel| carry(&mut network, parcel, 0..1));
        Effort::of(|| network.run_ms(200)).1.total()
    };
    let [idle, of_unsigned, of_signed] = [None, Some(&unsigned), Some(&signed)].map(checks);
    assert!(of_unsigned <= of_signed, "{of_unsigned} against {of_signed}");
    assert!((idle + 2..=idle + 1001).contains(&of_signed), "{of_signed} against {idle}");
}

/// Nobody else is up, so the parcels stay under way.
#[test]
fn a_link_that_keeps_dropping_does_not_have_parcels_sent_each_time() {
    let mut network = Network::of(34);
    // So that all four batches are taken, and are under way when the link begins to drop.
    (network.tuning.queue_bytes, network.tuning.venue_window) = (2 << 20, 1 << 30);
    network.tuning.uplink_mbit = 1 << 20;
    (0..23).for_each(|id| network.start(id));
    network.run_ms(1500);
    (1..23).for_each(|id| network.link(id, false));
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    (0..4).for_each(|nonce| network.submit(0, &network.batch(nonce, u64::MAX, &wide), 0));
    network.run_ms(100);
    network.sent.clear();
    for _ in 0..50 {
        for up in [false, true] {
            network.link(33, up);
            network.run_ms(100);
        }
    }
    let bytes: usize = network.sent.iter().map(|it| it.1).sum();
    assert!((1 << 17..16 << 20).contains(&bytes), "{bytes} bytes in ten seconds");
}

/// Carrier 9 is deep in debt with validator 8, and with no other.
fn in_debt() -> (Network, Liars) {
    indebt(Network::of(13))
}

fn indebt(mut network: Network) -> (Network, Liars) {
    let mut liars = Liars::new(9..13);
    network.tuning.waste.total_per_s /= 100;
    HONEST.for_each(|id| network.start(id));
    liars.run_ms(&mut network, 1500, HONEST, &[]);
    let dead = vec![network.replay(); 6];
    let debt = network.parcel(liars.round - 1, 9, &dead);
    carry(&mut network, &debt, 8..9);
    (network, liars)
}

#[test]
fn a_carrier_in_debt_has_a_light_parcel_read_if_it_holds_no_waste() {
    let (mut network, mut liars) = in_debt();
    let dead = network.batch(1, 0, &[Transaction::Noop {}]).bytes().clone();
    let wasteful = network.parcel(liars.round, 9, &[noop(&network, 2), dead]);
    let clean = network.parcel(liars.round + 1, 9, &[noop(&network, 0)]);
    [&wasteful, &clean].into_iter().for_each(|parcel| carry(&mut network, parcel, 8..9));
    liars.run_ms(&mut network, 500, HONEST, &[]);
    assert_eq!([&wasteful, &clean].map(|parcel| network.acknowledgers(parcel).len()), [0, 1]);
}

#[test]
fn a_carrier_in_debt_has_a_heavy_parcel_read_at_once_if_it_holds_no_waste() {
    let (mut network, mut liars) = in_debt();
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let wide = [Transaction::Settle((0..14_000).map(posting).collect())];
    let [_, cosigned] = draft_and_cosigned(&network);
    let batches = [network.batch(1, u64::MAX, &wide), cosigned];
    for batch in &batches {
        assert_eq!(Batch::glance(batch.bytes()), Some((*batch.terms(), batch.digest())));
    }
    let clean = network.parcel(liars.round, 9, &batches.map(|batch| batch.bytes().clone()));
    carry(&mut network, &clean, 8..9);
    liars.run_ms(&mut network, 500, HONEST, &[]);
    assert_eq!(network.acknowledgers(&clean).len(), 1);
}

#[test]
fn a_parcel_that_was_left_unread_is_not_fetched_when_it_is_ordered() {
    let (mut network, mut liars) = in_debt();
    let dead = network.batch(1, 0, &[Transaction::Noop {}]).bytes().clone();
    let good = network.parcel(liars.round, 9, &[noop(&network, 0), dead]);
    carry(&mut network, &good, HONEST);
    liars.run_ms(&mut network, 20, HONEST, &[]);
    network.starved.insert(8);
    liars.run_ms(&mut network, 580, HONEST, &[]);
    assert!(!network.acknowledgers(&good).contains(&8));
    assert_eq!((network.batches_ordered(8), network.status(8).heights_fetched), (2, 0));
}

/// Validator 8 leaves unread a parcel that the others order, or else a twin of it. Returns how many parcels it fetches.
/// It gives them no time to come, as if each of its steps were slow.
fn fetched_beside_an_unread(is_twin: bool) -> u64 {
    let mut network = Network::of(13);
    network.tuning.parcel_within = Duration::from_millis(1);
    let (mut network, mut liars) = indebt(network);
    let dead = network.batch(1, 0, &[Transaction::Noop {}]).bytes().clone();
    let parcel = |nonce| network.parcel(liars.round, 9, &[noop(&network, nonce), dead.clone()]);
    let (good, shown) = (parcel(0), parcel(if is_twin { 2 } else { 0 }));
    carry(&mut network, &good, 0..8);
    carry(&mut network, &shown, 8..9);
    liars.run_ms(&mut network, 1000, HONEST, &[]);
    assert_eq!((network.batches_ordered(8), network.status(8).heights_fetched), (2, 0));
    network.status(8).parcels_fetched
}

#[test]
fn a_parcel_that_waits_in_the_inbox_is_not_fetched_and_one_whose_twin_does_is() {
    assert_eq!([false, true].map(fetched_beside_an_unread), [0, 1]);
}

/// Five near validators run through the whole collection depth while a message goes to 6 and back.
#[test]
fn a_carrier_whose_parcels_lapse_on_the_way_dates_them_ahead() {
    let protocol = Protocol { collection_depth: 4, leader_set_size: 1, ..Protocol::default() };
    let mut network = Network::with_protocol(7, protocol);
    network.far.insert(6, 150);
    network.tuning.waits.min_round /= 2;
    [0, 1, 2, 3, 4, 6].into_iter().for_each(|id| network.start(id));
    network.run_ms(5000);
    network.submit(6, &network.batch(0, u64::MAX, &[Transaction::Noop {}]), 0);
    network.run_ms(3000);
    assert_eq!(network.batches_ordered(0), 1);
}
