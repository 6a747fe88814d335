//! Nobody can take one unit more than a cap, a cosignature or a restriction allows.
//!
//! Every case runs on the serial reference. The executor's own tests hold it to the same results.

use crate::common::{block, cosigned, genesis, range, terms};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_ledger::{State, reference};
use tidewater_types::*;

/// The bank keeps the accounts that the others want.
const BANK: u16 = 0;
const BROKER: u16 = 1;
const THIRD: u16 = 2;
const FOURTH: u16 = 3;

/// The bank's, with 1,000 each.
const VAULT: u32 = 0;
const TILL: u32 = 1;
/// The broker's, empty.
const POCKET: u32 = 2;
const OTHER_POCKET: u32 = 3;
/// The first number that is given out.
const METER: u32 = 4;

struct Ledger(State);

impl Ledger {
    fn new() -> Self {
        let accounts = vec![range(2, 0, BANK, 1000), range(2, 0, BROKER, 0)];
        Self(State::genesis(&genesis(4, 1, 3, accounts)))
    }

    /// The broker has a mandate on the vault, with 100 of room.
    fn capped() -> Self {
        let mut ledger = Self::new();
        assert_eq!(ledger.grant(VAULT, BROKER, 100), METER);
        ledger
    }

    fn grant(&mut self, account: u32, venue: u16, room: i64) -> u32 {
        let cap = self.run(&[BANK], json!({"cap": {"account": account, "venue": venue}}));
        let meter = cap["metered"].as_u64().unwrap() as u32;
        self.run(&[BANK], json!({"room": {"meter": meter, "set": room}}));
        assert_eq!(self.run(&[BANK], mandate(account, venue, true)), "ok");
        meter
    }

    /// The outcome in JSON, with a failure unwrapped. The first signer is the batch's venue.
    fn run(&mut self, signers: &[u16], transaction: Value) -> Value {
        let last = self.0.used_nonces(VenueId(signers[0])).unwrap().runs().next_back();
        let terms = terms(signers[0], last.map_or(0, |run| run.end().0 + 1));
        let transaction = serde_json::from_value(transaction).unwrap();
        let batches = [cosigned(terms, &signers[1..], &[transaction])];
        match reference::execute(&mut self.0, block(&batches)).results[0].outcomes.get(0).unwrap() {
            Outcome::Failed(failure) => match failure.account() {
                Some(account) => json!({failure.code(): account}),
                None => json!(failure),
            },
            outcome => json!(outcome),
        }
    }

    fn holds(&self, number: u32) -> u64 {
        self.0.account(AccountId(number)).unwrap().balance
    }
}

fn pay(from: u32, to: u32, amount: i64) -> Value {
    json!({"settle": [[from, -amount], [to, amount]]})
}

fn sweep(from: u32, to: u32, keep: i64) -> Value {
    json!({"sweep": {"from": from, "to": to, "keep": keep}})
}

fn mandate(account: u32, venue: u16, allow: bool) -> Value {
    json!({"mandate": {"account": account, "venue": venue, "allow": allow}})
}

fn funder(account: u32, from: u32) -> Value {
    json!({"funder": {"account": account, "from": from}})
}

fn restrict(account: u32, to: &str) -> Value {
    json!({"restrict": {"account": account, "to": to}})
}

#[test]
fn a_capped_mandate_gives_its_room_and_not_one_unit_more() {
    let (mut ledger, over) = (Ledger::capped(), json!({"over_limit": VAULT}));
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 101)), over);
    assert_eq!(ledger.run(&[BROKER], sweep(VAULT, POCKET, 899)), over, "it never moves a part");
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 60)), "ok");
    assert_eq!(ledger.run(&[BROKER], sweep(VAULT, POCKET, 900)), json!({"swept": "40"}));
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 1)), over);
    assert_eq!(ledger.run(&[BROKER], sweep(VAULT, POCKET, 900)), json!({"swept": "0"}));
    assert_eq!([VAULT, POCKET, METER].map(|number| ledger.holds(number)), [900, 100, 0]);
}

#[test]
fn only_the_capped_venues_own_credits_restore_its_room() {
    let mut ledger = Ledger::capped();
    ledger.run(&[BANK], pay(TILL, POCKET, 500));
    assert_eq!(ledger.run(&[BROKER], pay(POCKET, VAULT, 30)), "ok");
    assert_eq!(ledger.holds(METER), 130);
    assert_eq!(ledger.run(&[BANK], pay(TILL, VAULT, 7)), "ok");
    assert_eq!(ledger.run(&[BROKER, BANK], pay(POCKET, VAULT, 7)), "ok", "the keeper acts");
    ledger.run(&[BANK], mandate(VAULT, BROKER, false));
    assert_eq!(ledger.run(&[BROKER], pay(POCKET, VAULT, 7)), "ok", "nobody acts");
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 1)), json!({"not_authorised": VAULT}));
    assert_eq!(ledger.holds(METER), 130);
}

/// The third venue pays the bank, in a batch that the broker signs too.
#[test]
fn a_cosigners_money_gives_a_capped_venue_no_room() {
    for signers in [[BROKER, THIRD], [THIRD, BROKER]] {
        let mut ledger = Ledger::capped();
        let purse = ledger.run(&[THIRD], json!({"open": {"asset": 0}}))["opened"].as_u64();
        let purse = purse.unwrap() as u32;
        ledger.run(&[BANK], pay(TILL, purse, 1000));
        assert_eq!(ledger.run(&signers, pay(purse, VAULT, 400)), "ok");
        assert_eq!(ledger.run(&signers, sweep(purse, VAULT, 300)), json!({"swept": "300"}));
        assert_eq!(ledger.holds(METER), 100);
        assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 101)), json!({"over_limit": VAULT}));

        // Nor does the credit count towards a draw in the same transaction.
        ledger.run(&[BROKER], funder(POCKET, VAULT));
        let draw = json!({"settle": [[purse, -300], [VAULT, 300], [POCKET, -101], [TILL, 101]]});
        assert_eq!(ledger.run(&signers, draw), json!({"insufficient_funds": POCKET}));
    }
}

#[test]
fn a_cosigned_credit_is_not_refused_for_a_meter_that_is_full() {
    let mut ledger = Ledger::capped();
    ledger.run(&[BANK], json!({"room": {"meter": METER, "set": i64::MAX}}));
    ledger.run(&[BANK], pay(TILL, POCKET, 2));
    assert_eq!(ledger.run(&[BROKER, THIRD], pay(POCKET, VAULT, 1)), "ok");
    assert_eq!(ledger.run(&[BROKER, THIRD], sweep(POCKET, VAULT, 0)), json!({"swept": "1"}));
    assert_eq!(ledger.holds(METER), i64::MAX as u64);
}

#[test]
fn a_capped_venue_cannot_touch_its_meter() {
    let mut ledger = Ledger::capped();
    let (unknown, refused) = (json!({"unknown_account": METER}), json!({"not_authorised": METER}));
    let raise = json!({"room": {"meter": METER, "add": 1}});
    assert_eq!(ledger.run(&[BROKER], raise.clone()), refused);
    assert_eq!(ledger.run(&[BROKER, BANK], raise), refused, "a cosigner lends no right to it");
    for signer in [BROKER, BANK] {
        for transaction in [
            pay(METER, POCKET, 1),
            pay(VAULT, METER, 1),
            sweep(METER, POCKET, 0),
            funder(POCKET, METER),
            mandate(METER, BROKER, true),
            restrict(METER, "all"),
            json!({"cap": {"account": METER, "venue": THIRD}}),
        ] {
            assert_eq!(ledger.run(&[signer], transaction), unknown);
        }
    }
    assert_eq!(ledger.holds(METER), 100);
}

#[test]
fn draws_and_debits_share_one_room() {
    let mut ledger = Ledger::capped();
    for pocket in [POCKET, OTHER_POCKET] {
        ledger.run(&[BROKER], funder(pocket, VAULT));
    }
    let take = |last: i64| json!({"settle": [[VAULT, -50], [POCKET, -30], [OTHER_POCKET, -last], [TILL, 80 + last]]});
    assert_eq!(ledger.run(&[BROKER], take(21)), json!({"insufficient_funds": OTHER_POCKET}));
    assert!(ledger.run(&[BROKER], take(20))["drew"].is_array());
    assert_eq!([VAULT, METER].map(|number| ledger.holds(number)), [900, 0]);
    let short = json!({"insufficient_funds": POCKET});
    assert_eq!(ledger.run(&[BROKER, BANK], pay(POCKET, TILL, 1)), short, "whoever signs");
}

#[test]
fn a_debit_counts_in_full_when_a_funder_covers_it() {
    let mut ledger = Ledger::capped();
    ledger.run(&[BANK], funder(VAULT, TILL));
    ledger.run(&[BANK], sweep(VAULT, TILL, 0));
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 101)), json!({"over_limit": VAULT}));
    assert!(ledger.run(&[BROKER], pay(VAULT, POCKET, 100))["drew"].is_array());
    assert_eq!([TILL, METER].map(|number| ledger.holds(number)), [1900, 0]);
}

#[test]
fn the_first_signer_with_a_mandate_acts_and_no_other_is_tried() {
    let mut ledger = Ledger::capped();
    let thirds = ledger.grant(VAULT, THIRD, 500);
    let over = json!({"over_limit": VAULT});
    assert_eq!(ledger.run(&[BROKER, THIRD], pay(VAULT, POCKET, 101)), over);
    assert_eq!(ledger.run(&[FOURTH, BROKER, THIRD], pay(VAULT, POCKET, 101)), over);
    assert_eq!(ledger.run(&[THIRD, BROKER], pay(VAULT, POCKET, 101)), "ok");
    assert_eq!(ledger.run(&[BROKER, BANK], pay(VAULT, POCKET, 800)), "ok", "the keeper acts");
    assert_eq!([METER, thirds].map(|number| ledger.holds(number)), [100, 399]);
}

#[test]
fn a_cosignature_leaves_no_right_behind() {
    let mut ledger = Ledger::new();
    let refused = json!({"not_authorised": VAULT});
    assert_eq!(ledger.run(&[BROKER, BANK], pay(VAULT, POCKET, 100)), "ok");
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 1)), refused);
    assert_eq!(ledger.run(&[BROKER, THIRD], pay(VAULT, POCKET, 1)), refused);
    for amendment in [
        mandate(VAULT, BROKER, true),
        funder(VAULT, TILL),
        restrict(VAULT, "all"),
        json!({"cap": {"account": VAULT, "venue": THIRD}}),
    ] {
        assert_eq!(ledger.run(&[BROKER, BANK], amendment), refused);
    }
    // The bank signs a payment that names none of its accounts but the one that is paid.
    assert_eq!(ledger.run(&[BROKER, BANK], funder(POCKET, VAULT)), "ok");
    let hidden_draw = ledger.run(&[BROKER, BANK], pay(POCKET, TILL, 101));
    assert_eq!(hidden_draw, json!({"insufficient_funds": POCKET}));
    assert_eq!(ledger.holds(VAULT), 900);
}

#[test]
fn a_restriction_binds_the_keeper_and_comes_before_the_cap() {
    let (mut ledger, restricted) = (Ledger::capped(), json!({"restricted": VAULT}));
    ledger.run(&[BANK], funder(TILL, VAULT));
    ledger.run(&[BANK], restrict(VAULT, "debits"));
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 101)), restricted);
    assert_eq!(ledger.run(&[BANK], sweep(VAULT, TILL, 5000)), restricted, "a sweep of nothing");
    assert_eq!(ledger.run(&[BANK], pay(TILL, POCKET, 1001)), json!({"insufficient_funds": TILL}));
    assert_eq!(ledger.run(&[BANK], pay(TILL, VAULT, 1)), "ok");
    ledger.run(&[BANK], restrict(VAULT, "all"));
    assert_eq!(ledger.run(&[BANK], pay(TILL, VAULT, 1)), restricted);
    assert_eq!(ledger.run(&[BANK], sweep(TILL, VAULT, 5000)), restricted);
    ledger.run(&[BANK], restrict(VAULT, "none"));
    assert_eq!(ledger.run(&[BROKER], pay(VAULT, POCKET, 100)), "ok");
}

#[test]
fn a_room_stays_between_zero_and_two_to_the_63() {
    let mut ledger = Ledger::capped();
    let mut room = |how: &str, amount: i64| {
        ledger.run(&[BANK], json!({"room": {"meter": METER, how: amount}}))
    };
    assert_eq!(room("add", -i64::MAX), json!({"room_changed": "-100"}));
    assert_eq!(room("set", i64::MAX - 1), json!({"room_changed": (i64::MAX - 1).to_string()}));
    assert_eq!(room("add", 2), json!({"over_limit": METER}));
    assert_eq!(room("add", 0), json!({"room_changed": "0"}));
    ledger.run(&[BANK], pay(TILL, POCKET, 2));
    assert_eq!(ledger.run(&[BROKER], sweep(POCKET, VAULT, 0)), json!({"over_limit": VAULT}));
    assert_eq!(ledger.run(&[BROKER], pay(POCKET, VAULT, 1)), "ok");
    assert_eq!(ledger.run(&[BROKER], pay(POCKET, VAULT, 1)), json!({"over_limit": VAULT}));
}

#[test]
fn a_meter_counts_against_the_quota_once_and_keeps_its_room() {
    let mut ledger = Ledger::capped();
    let mut cap =
        |venue: u16| ledger.run(&[BANK], json!({"cap": {"account": VAULT, "venue": venue}}));
    assert_eq!(cap(BANK), json!({"not_authorised": VAULT}));
    assert_eq!(cap(4), "unknown_venue");
    assert_eq!([cap(FOURTH), cap(THIRD)], [json!({"metered": 5}), json!({"metered": 6})]);
    assert_eq!(cap(BROKER), json!({"metered": METER}));
    let other = json!({"cap": {"account": TILL, "venue": BROKER}});
    assert_eq!(ledger.run(&[BANK], other), "quota_exceeded");
    assert_eq!(ledger.holds(METER), 100);
}

/// Three venues collude and try anything at all. Only one has a mandate, on one account, whose
/// funder is the bank's other account. Whatever the bank loses, the room loses too.
#[test]
fn venues_that_try_everything_get_exactly_their_room() {
    let mut rooms_used_up = 0;
    for seed in 0..100 {
        let (mut ledger, mut rng) = (Ledger::capped(), ChaCha8Rng::seed_from_u64(seed));
        ledger.run(&[BANK], funder(VAULT, TILL));
        ledger.run(&[BANK], sweep(VAULT, TILL, rng.random_range(0..150)));
        for _ in 0..300 {
            let signers: &[&[u16]] =
                &[&[BROKER], &[THIRD, BROKER], &[BROKER, THIRD, FOURTH], &[THIRD]];
            let mut numbers = [VAULT, TILL, POCKET, OTHER_POCKET, METER, METER + 1];
            numbers.shuffle(&mut rng);
            let ([a, b, c, ..], amount) = (numbers, rng.random_range(1..60));
            let venue = rng.random_range(BANK..=FOURTH);
            let attempt = match rng.random_range(0..12) {
                0 => json!({"settle": [[a, -amount], [b, -1], [c, amount + 1]]}),
                1 => sweep(a, b, amount),
                2 => funder(a, b),
                3 => mandate(a, venue, true),
                4 => json!({"cap": {"account": a, "venue": venue}}),
                5 => json!({"room": {"meter": a, "add": amount}}),
                6 => restrict(a, "none"),
                7 => pay(VAULT, POCKET, ledger.holds(METER) as i64 + 1),
                8 => pay(VAULT, POCKET, (ledger.holds(METER) as i64).max(1)),
                _ => pay(a, b, amount),
            };
            let (before, room) = (ledger.holds(VAULT) + ledger.holds(TILL), ledger.holds(METER));
            ledger.run(signers.choose(&mut rng).unwrap(), attempt);
            let after = ledger.holds(VAULT) + ledger.holds(TILL);
            assert!(after + room >= before + ledger.holds(METER), "seed {seed}");
            assert!(after >= 2000 - 100, "seed {seed}");
            rooms_used_up += usize::from(after == 2000 - 100);
        }
    }
    assert!(rooms_used_up > 100, "the attack never got as far as the cap");
}
