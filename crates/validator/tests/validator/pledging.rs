//! A pledgee is paid if it comes before its pledge's end, and never after, whatever a minority of
//! clocks say. Each debit here has no deadline, and is given to one carrier, once.

use std::sync::Arc;

use serde_json::json;
use tidewater_types::{
    AccountId, AccountRange, AssetId, Batch, BatchTerms, Chain, Genesis, Nonce, Outcome, Parcel,
    Round, Slot, Timestamp, Transaction, ValidatorId, VenueId,
};
use tidewater_validator::Message;

use crate::network::{cosigner_key, key};
use crate::scene::{DAY, Scene, YEAR};

/// Venue 1 keeps every account, and venue 0 is its pledgee.
fn scene(size: u16, protocol_version: u32) -> Scene {
    let mut it = Scene::new(size);
    let (asset, venue, mandates, funder) = (AssetId(0), VenueId(1), None, None);
    let accounts = vec![AccountRange { count: 16, asset, venue, balance: 100, mandates, funder }];
    let genesis = Genesis { protocol_version, accounts, ..it.network.chain.genesis().clone() };
    it.network.chain = Arc::new(Chain::new(genesis).unwrap());
    it
}

/// Pledges `account` for `life` by a right clock, and gives the pledgee's debit of it.
fn pledge(it: &mut Scene, account: u32, life: i64) -> Batch {
    let (chain, until) = (it.network.chain.clone(), it.truth().0.strict_add_signed(life));
    let to = json!({"pledged": {"venue": 0, "until": until}});
    let line: Transaction =
        serde_json::from_value(json!({"restrict": {"account": account, "to": to}})).unwrap();
    let (venue, first_nonce) = (VenueId(1), Nonce(account.into()));
    let terms = BatchTerms { chain: chain.id(), venue, first_nonce, ..Default::default() };
    let batch = Batch::sign(&chain, &cosigner_key(), terms, &[line]).unwrap();
    assert!(it.settles(0, &batch, 8000) && is_paid(it, &batch));
    let sweep = Transaction::Sweep { from: AccountId(account), to: AccountId(15), keep: 0 };
    it.network.batch((1 << 30) + u64::from(account), u64::MAX, &[sweep])
}

fn is_paid(it: &Scene, batch: &Batch) -> bool {
    let mut results = it.network.records(it.id(0)).flat_map(|record| &record.results);
    let result = results.find(|result| result.batch == batch.digest());
    result.is_some_and(|it| !matches!(it.outcomes.get(0).unwrap(), Outcome::Failed(_)))
}

/// The same run, message for message, as three right clocks beside two fast ones.
fn three_slow_and_two_down(protocol_version: u32) -> Scene {
    let mut it = scene(7, protocol_version);
    it.set(2..5, -DAY);
    it.start(0..5);
    it.run(5000);
    it
}

#[test]
fn slow_clocks_pay_no_pledgee_after_the_end_from_protocol_13() {
    for (version, carrier) in [(12, 0), (13, 0), (13, 3)] {
        let mut it = three_slow_and_two_down(version);
        let late = pledge(&mut it, 0, -10_000);
        it.settles(carrier, &late, 12_000);
        assert_eq!(is_paid(&it, &late), version == 12);
        it.pays_within(2000);
        it.start(5..7);
        it.run(8000);
        assert!(it.has_settled(&late), "it gets its outcome once the time is right");
        assert_eq!(is_paid(&it, &late), version == 12);
    }
}

#[test]
fn slow_clocks_keep_out_no_pledgee_that_is_in_time() {
    let mut it = three_slow_and_two_down(13);
    for carrier in 0..5 {
        let debit = pledge(&mut it, carrier.into(), 20_000);
        assert!(it.settles(carrier, &debit, 8000) && is_paid(&it, &debit), "by {carrier}");
    }
}

#[test]
fn a_clock_that_is_a_year_fast_beside_f_dead_keeps_out_no_pledgee() {
    for size in [4, 5, 7] {
        let mut it = scene(size, 13);
        it.set([2], YEAR);
        it.start(0..it.quorum);
        it.run(5000);
        for account in 0..3 {
            let debit = pledge(&mut it, account, 20_000);
            assert!(it.settles(account as u16, &debit, 8000) && is_paid(&it, &debit), "at {size}");
        }
    }
}

/// The near right clocks are under half, so the debit's first parcel is in doubt.
#[test]
fn liars_that_stamp_a_year_ahead_keep_out_no_pledgee_while_right_clocks_are_far() {
    for far_ms in [400, 1500] {
        let mut it = scene(7, 13);
        it.lie(YEAR, YEAR);
        it.far(3..5, far_ms);
        it.start(0..7);
        it.run(10_000);
        let debit = pledge(&mut it, 0, 60_000);
        assert!(it.settles(0, &debit, 20_000) && is_paid(&it, &debit), "{far_ms} ms away");
    }
}

#[test]
fn a_standby_carries_a_debit_whose_carrier_gives_up() {
    let mut it = three_slow_and_two_down(13);
    let debit = pledge(&mut it, 0, 20_000);
    it.network.submit(it.id(1), &debit, 60_000);
    carry(&mut it, 4, &debit, None);
    it.run(8000);
    assert!(is_paid(&it, &debit));
}

#[test]
fn no_deadline_that_a_liar_gives_its_parcel_pays_a_late_pledgee() {
    for life in [-2 * DAY, -DAY + 30_000, -20_000, -10_000, DAY] {
        let mut it = three_slow_and_two_down(13);
        let late = pledge(&mut it, 0, -10_000);
        let deadline = Timestamp(it.truth().0.strict_add_signed(life));
        carry(&mut it, 4, &late, Some(deadline));
        it.run(6000);
        assert!(!is_paid(&it, &late), "{life} ms");
    }
}

/// The release of protocol 12 could not open it, and would halt.
#[test]
fn a_parcel_has_a_deadline_of_its_own_only_from_protocol_13() {
    for version in [12, 13] {
        let mut it = scene(7, version);
        it.start(0..7);
        it.run(3000);
        let (payment, deadline) = (it.payment(), it.truth() + 60_000);
        carry(&mut it, 6, &payment, Some(deadline));
        it.run(3000);
        assert_eq!(it.has_settled(&payment), version == 13);
    }
}

/// Shows the validators below `role` a parcel in its name, of which it knows nothing.
fn carry(it: &mut Scene, role: u16, batch: &Batch, deadline: Option<Timestamp>) {
    let (liar, round) = (it.id(role), Round(it.status(0).round.0 + 1));
    let (slot, deadline) = (Slot { round, author: ValidatorId(liar) }, deadline.map(Into::into));
    let parcel = Parcel::sign_dated(&it.network.chain, &key(liar), slot, deadline, [batch.bytes()]);
    let others = Vec::from_iter((0..role).map(|role| it.id(role)));
    it.network.tell(liar, others, Message::Parcel(parcel));
}

/// No validator can tell this from three slow clocks beside a pledge that has ended.
#[test]
#[should_panic(expected = "known limit unheard-clocks-cost-a-pledgee-its-time")]
fn two_fast_clocks_of_seven_keep_out_no_pledgee_while_two_right_ones_are_down() {
    let mut it = scene(7, 13);
    it.set(3..5, DAY);
    it.start(0..5);
    it.run(5000);
    let debit = pledge(&mut it, 0, 20_000);
    assert!(it.settles(0, &debit, 8000), "known limit unheard-clocks-cost-a-pledgee-its-time");
}

/// One batch debits account 0, whose pledge has ended, and account 1, whose pledge is in force by
/// every clock. Says whether the second debit is paid, once the two that were down have returned.
fn pays_a_timely_debit_beside_a_late_one(protocol_version: u32) -> bool {
    let mut it = three_slow_and_two_down(protocol_version);
    pledge(&mut it, 0, -10_000);
    pledge(&mut it, 1, 20_000);
    let sweep = |from| Transaction::Sweep { from: AccountId(from), to: AccountId(15), keep: 0 };
    let both = it.network.batch(1 << 30, u64::MAX, &[sweep(0), sweep(1)]);
    it.settles(0, &both, 22_000);
    it.start(5..7);
    it.run(8000);
    let mut results = it.network.records(it.id(0)).flat_map(|record| &record.results);
    let result = results.find(|result| result.batch == both.digest()).expect("it has an outcome");
    !matches!(result.outcomes.get(1).unwrap(), Outcome::Failed(_))
}

#[test]
fn in_protocol_12_a_late_debit_keeps_out_no_timely_one_of_its_batch() {
    assert!(pays_a_timely_debit_beside_a_late_one(12));
}

#[test]
#[should_panic(expected = "known issue a-late-debit-holds-up-its-batch")]
fn a_late_debit_keeps_out_no_timely_one_of_its_batch() {
    let is_paid = pays_a_timely_debit_beside_a_late_one(13);
    assert!(is_paid, "known issue a-late-debit-holds-up-its-batch");
}
