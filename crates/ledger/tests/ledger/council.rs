//! Decrees, one rule at a time. The model tries them at random.

use std::sync::Arc;

use crate::common::council::{
    FIRST_SPARE, approved, carried, contribution, freeing, key, ready, with_council,
};
use crate::common::{NOW, batch, block, cosigned, council, genesis, range, terms, with_part};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tidewater_ledger::{
    Block, Decision, Executed, Listing, Restore, RestoreError, State, reference,
};
use tidewater_types::protocol::CYCLE_NONCES;
use tidewater_types::protocol::council::MAX_COUNCILLORS;
use tidewater_types::state::{CouncilProof, CouncilState};
use tidewater_types::*;

/// Venue 0 keeps accounts 0 and 1, and venue 1 keeps 2. Account 0 funds account 2.
struct Ledger {
    genesis: Genesis,
    state: State,
    nonce: u64,
}

impl Ledger {
    fn new() -> Self {
        let open_to_all = AccountRange { mandates: Some(Mandates::All), ..range(1, 0, 0, 100) };
        let funded = AccountRange { funder: Some(AccountId(0)), ..range(1, 0, 1, 0) };
        Self::of(with_council(genesis(2, 1, 5, vec![open_to_all, range(1, 0, 0, 100), funded])))
    }

    fn of(genesis: Genesis) -> Self {
        Self { state: State::genesis(&genesis), genesis, nonce: 0 }
    }

    fn council(&self) -> &Arc<CouncilState> {
        self.state.council().unwrap()
    }

    fn unsigned(&self, orders: Value) -> Decree {
        let mut keys = FIRST_SPARE + 3 * self.council().serial as usize..;
        let orders = serde_json::from_value(orders).unwrap();
        council::decree(self.council(), orders, || keys.next().unwrap())
    }

    fn decree(&self, orders: Value) -> Decree {
        approved(self.unsigned(orders), self.council())
    }

    /// The outcomes of one height, and then its drops.
    fn run(&mut self, batches: &[Batch]) -> String {
        let Executed { results, dropped } = reference::execute(&mut self.state, block(batches));
        let outcomes = results.iter().flat_map(|result| result.outcomes.iter());
        Vec::from_iter(
            outcomes.map(|outcome| outcome.code()).chain(dropped.iter().map(|_| "dropped")),
        )
        .join(" ")
    }

    fn batch(&mut self, venue: u16, transactions: Value) -> Batch {
        let transactions: Vec<Transaction> = serde_json::from_value(transactions).unwrap();
        self.nonce += 1024;
        batch(terms(venue, self.nonce), &transactions)
    }

    fn send(&mut self, venue: u16, transactions: Value) -> String {
        let batch = self.batch(venue, transactions);
        self.run(&[batch])
    }

    /// The outcome of `decree`, which has changed nothing unless that is `ok`.
    fn submit(&mut self, decree: Decree) -> String {
        let before = (self.council().clone(), self.state.account_count());
        let outcome = self.send(1, json!([{"decree": decree}]));
        assert_eq!((self.council().clone(), self.state.account_count()) != before, outcome == "ok");
        outcome
    }

    fn order(&mut self, orders: Value) -> String {
        self.submit(self.decree(orders))
    }

    /// Why the orders of `decree` are bad.
    fn refusal(&mut self, decree: Decree) -> String {
        let flaw = self.council().carry_out(&Arc::new(decree.clone()), NOW).unwrap_err();
        assert_eq!(self.submit(decree), "bad_orders");
        flaw.to_string()
    }

    /// Goes on to the epoch that is pending.
    fn close(&mut self) {
        let notes = ready(self.council(), 0..MAX_VALIDATORS as u16);
        self.state.take_notes(&notes, NOW + 5000);
        self.state.begin_epoch(self.council().digest());
    }

    fn change(&mut self, orders: Value) {
        assert_eq!(self.order(orders), "ok");
        self.close();
    }

    /// Goes on from a snapshot of itself.
    fn restore(&mut self) {
        self.state = crate::common::restored(&self.genesis, &mut self.state);
    }
}

#[test]
fn a_decree_needs_enough_distinct_present_councillors_and_passes_once() {
    let mut ledger = Ledger::new();
    let good = ledger.decree(json!([{"council": {"threshold": 2, "size": 3}}]));
    let with =
        |signatures: &[(u8, Signature)]| Decree { signatures: signatures.to_vec(), ..good.clone() };
    let [first, second] = good.signatures[..] else { unreachable!() };
    for bad in [
        &[][..],
        &[first],
        &[first, first],
        &[second, first],
        &[first, (1, first.1)],
        &[first, second, (9, second.1)],
    ] {
        assert_eq!(ledger.submit(with(bad)), "not_approved");
    }
    assert_eq!(
        ledger.submit(Decree { orders: vec![], contributions: vec![], ..good.clone() }),
        "not_approved"
    );
    assert_eq!([ledger.submit(good.clone()), ledger.submit(good)], ["ok", "wrong_serial"]);

    let (former, stale) = (ledger.council().clone(), ledger.decree(json!([])));
    ledger.close();
    assert_eq!(ledger.submit(stale), "wrong_epoch");
    assert_eq!(ledger.submit(approved(ledger.unsigned(json!([])), &former)), "not_approved");
    assert_eq!(ledger.order(json!([])), "ok");
}

#[test]
fn a_chain_with_no_council_passes_no_decree() {
    let mut ledger = Ledger::of(Genesis { council: None, ..Ledger::new().genesis });
    assert_eq!(ledger.submit(ledger.unsigned(json!([{"suspend": 0}]))), "not_approved");
}

#[test]
fn a_strangers_decree_costs_one_signature_check_however_much_it_holds() {
    let mut genesis = Ledger::new().genesis;
    let members = (0..MAX_COUNCILLORS).map(|at| key(FIRST_SPARE + at).public()).collect();
    genesis.council = Some(Council { threshold: 17, notice_s: 0, members });
    let mut ledger = Ledger::of(genesis);
    let mut decree = ledger.unsigned(json!([{"council": {"threshold": 17, "size": 32}}]));
    (0..32).for_each(|number| decree.sign(number, key(0)));
    let batch = carried(0, 0, decree);
    assert_eq!(batch.approval_count(), 32);
    let (outcome, effort) = Effort::of(|| ledger.run(&[batch]));
    assert_eq!((outcome.as_str(), effort.total()), ("not_approved", 1));
}

#[test]
fn a_decree_fails_past_its_deadline_and_a_setback_ends_every_earlier_deadline() {
    let mut ledger = Ledger::new();
    let decree = Arc::new(ledger.decree(json!([])));
    let at = |setbacks, ms| ledger.council().pass(&decree, Time { setbacks, ms }).err();
    assert_eq!(at(0, NOW), None);
    assert_eq!([at(0, NOW + 1), at(1, NOW - 1)], [const { Some(Failure::DecreeExpired) }; 2]);
    let late = Decree { deadline: Time { setbacks: 0, ms: NOW - 1 }, ..ledger.unsigned(json!([])) };
    assert_eq!(ledger.submit(approved(late, ledger.council())), "decree_expired");

    // Its batch has no deadline, or the setback would drop that before the decree was judged.
    let lasting = BatchTerms { deadline: None, ..terms(0, 0) };
    let batches = [batch(lasting, &[Transaction::Decree(decree)])];
    let set_back = Block { time: Time { setbacks: 1, ms: NOW - 1 }, ..block(&batches) };
    let outcomes = reference::execute(&mut ledger.state, set_back).results.remove(0).outcomes;
    assert_eq!(outcomes.get(0), Some(Outcome::Failed(Failure::DecreeExpired)));
}

#[test]
fn a_decree_is_alone_in_its_batch_and_protocol_9_takes_none() {
    let ledger = Ledger::new();
    let decree = Transaction::Decree(Arc::new(ledger.decree(json!([]))));
    let old = Chain::new(Genesis { protocol_version: 9, council: None, ..ledger.genesis }).unwrap();
    let sign = |txs: &[Transaction]| Batch::sign(&old, key(0), terms(0, 0), txs);
    assert!(matches!(
        sign(&[decree.clone(), Transaction::Noop {}]),
        Err(BatchError::Malformed(0, _))
    ));
    let (_, refusal) = Batch::verify_all(&[sign(&[decree]).unwrap()], &old).unwrap_err();
    assert_eq!(refusal.to_string(), "the batch is malformed: invalid kind of transaction");
}

#[test]
fn a_suspended_key_uses_up_no_nonce() {
    let mut ledger = Ledger::new();
    let paid = ledger.batch(0, json!([{"noop": {}}]));
    assert_eq!(ledger.run(std::slice::from_ref(&paid)), "ok");
    assert_eq!(ledger.order(json!([{"suspend": 0}])), "ok");
    let before = ledger.state.root();
    let part = Part { cycle: Digest::default(), spare: 0, numbers: vec![7] };
    let height = [
        ledger.batch(0, json!([{"noop": {}}])),
        carried(0, 0, ledger.decree(json!([]))),
        with_part(terms(1, 1), Some(part), &[0], &[Transaction::Noop {}]),
        cosigned(terms(1, 2), &[0], &[Transaction::Noop {}]),
        paid,
    ];
    let Executed { results, dropped } = reference::execute(&mut ledger.state, block(&height));
    let reasons = Vec::from_iter(dropped.into_iter().map(|(_, reason)| reason));
    assert_eq!(reasons, [&[DropReason::Suspended; 4][..], &[DropReason::NonceUsed]].concat());
    assert_eq!((results, ledger.state.root()), (Vec::new(), before));
}

#[test]
fn nothing_leaves_a_suspended_venues_accounts_from_the_next_height_until_it_is_resumed() {
    let mut ledger = Ledger::new();
    let suspend = json!([{"decree": ledger.decree(json!([{"suspend": 0}]))}]);
    let debit = json!({"settle": [[0, -1], [2, 1]]});
    let height = [ledger.batch(1, suspend), ledger.batch(1, json!([debit]))];
    assert_eq!(ledger.run(&height), "ok ok");

    ledger.restore();
    let draw = json!({"settle": [[2, -50], [1, 50]]});
    let attempts = json!([debit, draw, {"sweep": {"from": 0, "to": 2, "keep": 0}}]);
    assert_eq!(ledger.send(1, attempts.clone()), "suspended suspended suspended");
    let net = [ledger.batch(1, json!([{"net": [debit, draw]}]))];
    let results = reference::execute(&mut ledger.state, block(&net)).results;
    let refused = json!({"failed": {"suspended": {"account": 0}}});
    assert_eq!(
        json!(results[0].outcomes),
        json!([{"netted": {"trades": [refused, refused], "draws": []}}])
    );
    assert_eq!([0, 1, 2].map(|id| ledger.state.balance(AccountId(id))), [99, 100, 1]);

    let stranger = json!([{"settle": [[0, -1], [1, -1], [2, 2]]}]);
    assert_eq!(ledger.send(1, stranger), "not_authorised", "that comes first");
    assert_eq!(ledger.send(1, json!([{"settle": [[2, -1], [1, 1]]}])), "ok", "credits reach it");
    assert_eq!(ledger.order(json!([{"resume": 0}])), "ok");
    assert_eq!(ledger.send(1, attempts), "ok ok ok");
}

/// A batch of venue 0 that takes transaction `index` of its id `number`, and `spare` nonces more.
fn part_of(number: u64, index: u64, spare: u64) -> Batch {
    let part = Part { cycle: Digest::default(), spare, numbers: Vec::new() };
    with_part(terms(0, number * CYCLE_NONCES + index), Some(part), &[], &[Transaction::Noop {}])
}

#[test]
fn a_decree_frees_no_id() {
    let mut ledger = Ledger::new();
    let orders =
        ledger.unsigned(json!([{"suspend": {"venue": 0, "pledgees": "block"}}, {"rekey": 0}]));
    let decree = Decree { contributions: vec![freeing(FIRST_SPARE, 3)], ..orders };
    assert!(ledger.refusal(approved(decree, ledger.council())).contains("no id can be freed"));
}

#[test]
fn under_protocol_11_a_new_key_frees_a_thiefs_ids_and_those_that_were_paid_stay_paid() {
    let mut ledger = Ledger::of(Genesis { protocol_version: 11, ..Ledger::new().genesis });
    let whole = |number| part_of(number, 0, CYCLE_NONCES - 1);
    assert_eq!(ledger.run(&[part_of(1, 0, 0), whole(2)]), "ok ok");
    // The thief burns a million ids, holds the next open, and gives its accomplice a mandate.
    assert_eq!(ledger.run(&[part_of(3, 0, (1 << 40) - 1), part_of(3 + (1 << 20), 0, 0)]), "ok ok");
    let mandate = |allow| json!([{"mandate": {"account": 1, "venue": 1, "allow": allow}}]);
    assert_eq!(ledger.send(0, mandate(true)), "ok");

    let rekey = |ledger: &Ledger, orders| {
        let decree =
            Decree { contributions: vec![freeing(FIRST_SPARE, 3)], ..ledger.unsigned(orders) };
        approved(decree, ledger.council())
    };
    assert!(ledger.refusal(rekey(&ledger, json!([{"rekey": 0}]))).contains("suspended first"));
    assert!(ledger.refusal(rekey(&ledger, json!([{"admit": 2}]))).contains("only `rekey`"));
    assert_eq!(ledger.submit(rekey(&ledger, json!([{"suspend": 0}, {"rekey": 0}]))), "ok");
    assert!(ledger.refusal(ledger.decree(json!([{"resume": 0}]))).contains("new key is pending"));
    assert_eq!(ledger.send(0, mandate(true)), "dropped", "the thief's key is still the venue's");
    ledger.close();
    ledger.restore();

    let steal = json!([{"settle": [[1, -1], [2, 1]]}]);
    assert_eq!(ledger.send(1, steal.clone()), "suspended", "the accounts wait for `resume`");
    assert_eq!(ledger.send(0, mandate(false)), "ok");
    assert_eq!(ledger.order(json!([{"resume": 0}])), "ok");
    assert_eq!(ledger.send(1, steal), "not_authorised");
    assert_eq!(ledger.state.venues()[0].open, [(1, Digest::default())]);
    assert_eq!(ledger.run(&[whole(3), whole(3 + (1 << 20)), part_of(1, 1, 0)]), "ok ok ok");
    assert_eq!(ledger.run(&[whole(2), part_of(1, 0, 0), whole(3)]), "dropped dropped dropped");
}

#[test]
fn an_admitted_venue_has_a_quota_and_no_mandate_and_a_removed_one_keeps_its_accounts() {
    let mut ledger = Ledger::new();
    ledger.change(json!([{"admit": 2}, {"remove": 0}]));
    ledger.restore();
    let debit = json!([{"settle": [[0, -1], [2, 1]]}]);
    assert_eq!([ledger.send(2, debit.clone()), ledger.send(1, debit)], ["not_authorised", "ok"]);
    let opens = json!(vec![json!({"open": {"asset": 0}}); 6]);
    assert_eq!(ledger.send(2, opens), "ok ok ok ok ok quota_exceeded");
    assert_eq!(ledger.council().charter.venue_key(VenueId(0)), None);
    ledger.change(json!([{"rekey": 0}]));
    assert!(ledger.council().charter.venue_key(VenueId(0)).is_some());
}

/// The genesis reserves memory for its own venues' quotas, and for 64 shards more.
#[test]
fn admitted_venues_may_open_more_accounts_than_the_genesis_had_room_for() {
    let mut ledger = Ledger::of(with_council(genesis(2, 1, 20 * 1024, vec![range(2, 0, 0, 7)])));
    ledger.change(Value::from_iter((2..=16).map(|venue| json!({"admit": venue}))));
    let opens = vec![Transaction::Open { asset: AssetId(0) }; 1024];
    for venue in 0..=16 {
        let batches = Vec::from_iter((100..120).map(|nth| batch(terms(venue, 1024 * nth), &opens)));
        assert!(ledger.run(&batches).split(' ').all(|outcome| outcome == "ok"));
    }
    let last = 2 + 17 * 20 * 1024 - 1;
    assert_eq!(ledger.send(0, json!([{"settle": [[1, -7], [last, 7]]}])), "ok");
    ledger.restore();
    assert_eq!([0, 1, last].map(|id| ledger.state.balance(AccountId(id))), [7, 0, 7]);
}

#[test]
fn a_listed_supply_is_credited_after_its_height_and_after_the_accounts_opened_in_it() {
    let mut ledger = Ledger::new();
    let list = |name| json!({"list": {"name": name, "decimals": 2, "venue": 1, "supply": 1000}});
    let decree = json!([{"decree": ledger.decree(json!([list("EUR"), list("CHF")]))}]);
    let height = [
        ledger.batch(0, decree),
        ledger.batch(0, json!([{"open": {"asset": 0}}, {"open": {"asset": 1}}])),
    ];
    let results = reference::execute(&mut ledger.state, block(&height)).results;
    assert_eq!(results[0].outcomes, [Outcome::Listed { asset: AssetId(1), account: AccountId(4) }]);
    assert_eq!(
        results[1].outcomes,
        [Outcome::Opened(AccountId(3)), Outcome::Failed(Failure::UnknownAsset)]
    );
    assert_eq!(results[1].first_position, results[0].first_position + 1);
    ledger.restore();
    assert_eq!(
        ledger.send(1, json!([{"open": {"asset": 2}}, {"settle": [[5, -10], [6, 10]]}])),
        "ok ok"
    );
    assert_eq!(ledger.state.supplies(), [200, 1000, 1000]);
    assert_eq!(
        ledger.order(json!([{"asset": {"asset": 2, "kind": "currency", "issuer": 1}}])),
        "ok"
    );
    let francs = json!({"name": "CHF", "decimals": 2, "kind": "currency", "issuer": 1, "outstanding": "1000"});
    assert_eq!(json!(ledger.council().assets[2]), francs);
}

#[test]
fn one_bad_order_fails_the_whole_decree_and_is_named() {
    let mut ledger = Ledger::new();
    let list = |name: &str, decimals, supply: u64| json!({"list": {"name": name, "decimals": decimals, "venue": 0, "supply": supply}});
    let many = Value::from_iter((0..60).map(|at| (format!("p{at}"), 1)));
    for (orders, why) in [
        (json!([{"unseat": 3}]), "leave 3 validators"),
        (json!([{"seat": 4}, {"seat": 5}]), "seat 2 validators, and may seat 1"),
        (json!([{"unseat": 3}, {"seat": 3}]), "must rest for an epoch"),
        (json!([{"seat": 3}]), "already sits"),
        (json!([{"seat": 320}]), "numbers end at 319"),
        (json!([{"seat": 4}, {"unseat": 4}]), "does not sit"),
        (json!([{"admit": 3}]), "the next free number is 2"),
        (json!([{"admit": 2}, {"suspend": 2}]), "not in the present charter"),
        (json!([{"rekey": 2}]), "does not exist"),
        (json!([{"council": {"threshold": 2, "size": 4}}]), "must be a majority"),
        (json!([{"council": {"threshold": 4, "size": 3}}]), "must be a majority"),
        (json!([{"council": {"threshold": 0, "size": 0}}]), "has 0 councillors"),
        (json!([{"version": protocol::VERSION}]), "must rise"),
        (json!([{"version": protocol::VERSION + 1}, {"seat": 4}]), "takes two decrees"),
        (json!([{"set": many}]), "more than 64 parameters"),
        (json!([{"set": {"notice_s": u64::MAX}}]), "a notice of over"),
        (json!([{"asset": {"asset": 2}}]), "does not exist"),
        (json!([{"asset": {"asset": 1, "issuer": 2}}]), "not in the present charter"),
        (json!([list("E\0R", 0, 1)]), "NUL"),
        (json!([list("0", 0, 1)]), "a name that another has"),
        (json!([list("", 0, 1)]), "1 to 64 bytes"),
        (json!([list("EUR", 19, 1)]), "18 decimals"),
        (json!([list("EUR", 0, 1 << 63)]), "2^63"),
    ] {
        let before = [json!({"suspend": 0}), list("CHF", 0, 1)];
        let decree =
            ledger.decree(before.into_iter().chain(orders.as_array().unwrap().clone()).collect());
        let flaw = ledger.refusal(decree);
        assert!(flaw.contains(why), "{orders}: {flaw}");
    }
}

/// Seven validators could bear two faults, but the five that are to hand over bear one.
#[test]
fn a_change_seats_no_more_than_the_smaller_committee_could_lose() {
    let mut ledger = Ledger::new();
    ledger.change(json!([{"seat": 4}]));
    assert!(
        ledger.refusal(ledger.decree(json!([{"seat": 5}, {"seat": 6}]))).contains("may seat 1")
    );
}

#[test]
fn a_new_key_must_be_fresh_and_have_signed_for_its_role() {
    let mut ledger = Ledger::of(Genesis { test: false, ..Ledger::new().genesis });
    let (good, secret) = (contribution("validator", FIRST_SPARE), key(FIRST_SPARE));
    let plain = Role::Validator { address: "a:1".into(), api: "http://a:2".into() };
    let weak = Contribution {
        key: PublicKey::from_bytes([0; 32]),
        signature: Signature::BLANK,
        ..good.clone()
    };
    for (one, expected) in [
        (Contribution { key: key(FIRST_SPARE + 1).public(), ..good.clone() }, "bad_orders"),
        (Contribution { name: "Altered".into(), ..good.clone() }, "bad_orders"),
        (
            Contribution { name: "Two\nlines".into(), ..good.clone() }.signed_by(secret),
            "bad_orders",
        ),
        (Contribution::sign(secret, KeyUse::Test, good.role.clone()), "bad_orders"),
        (Contribution::sign(secret, KeyUse::Real, plain), "bad_orders"),
        (weak, "bad_orders"),
        (contribution("venue", FIRST_SPARE), "bad_orders"),
        (contribution("validator", 3), "bad_orders"),
        (contribution("validator", FIRST_SPARE - 1), "bad_orders"),
        (good.clone(), "ok"),
    ] {
        let decree = Decree {
            contributions: vec![one.clone()],
            ..ledger.unsigned(json!([{"unseat": 3}, {"seat": 4}]))
        };
        assert_eq!(ledger.submit(approved(decree, ledger.council())), expected, "{one:?}");
    }
}

#[test]
fn a_decree_that_passed_on_fast_clocks_waits_only_its_notice_once_they_are_set_back() {
    let mut ledger = Ledger::new();
    assert_eq!(ledger.order(json!([{"seat": 4}])), "ok");
    let (notes, corrected) = (ready(ledger.council(), 0..4), Timestamp(NOW.0 / 2));
    let time = Time { setbacks: 1, ms: corrected };
    reference::execute(&mut ledger.state, Block { time, ..block(&[]) });
    ledger.state.take_notes(&notes, corrected + 4999);
    assert_eq!(ledger.state.closing_decree(), None);
    ledger.state.take_notes(&notes, corrected + 5000);
    assert!(ledger.state.closing_decree().is_some());
}

#[test]
fn an_epoch_ends_with_a_quorums_notes_on_the_latest_decree_once_its_notice_has_passed() {
    let mut ledger = Ledger::new();
    let due = NOW + 5000;
    assert_eq!(ledger.order(json!([{"seat": 4}])), "ok");
    let replaced = ready(ledger.council(), 0..4);
    ledger.state.take_notes(&replaced[..2], due);
    assert_eq!(
        [ledger.order(json!([{"seat": 5}])), ledger.order(json!([{"suspend": 0}]))],
        ["ok"; 2]
    );
    for (notes, now) in [
        (replaced, due),
        (ready(ledger.council(), 0..4), due - 1),
        (ready(ledger.council(), [2, 2, 3, 4, 5, 999]), due),
    ] {
        ledger.state.take_notes(&notes, now);
        assert_eq!(ledger.state.closing_decree(), None);
    }
    ledger.restore();
    ledger.state.take_notes(&ready(ledger.council(), [0]), due);
    assert_eq!(ledger.state.closing_decree().unwrap().serial, 2);

    ledger.restore();
    let (council, root) = (ledger.council().clone(), ledger.state.root());
    assert_eq!(ledger.state.prove_council().unwrap().verify(root), Ok(&council));
    let later = [ledger.batch(1, json!([{"noop": {}}])), carried(1, 0, ledger.decree(json!([])))];
    assert_eq!(ledger.run(&later), "");
    ledger.state.take_notes(&ready(&council, [1]), due);
    assert_eq!(ledger.state.root(), root, "nothing executes after the last height");

    ledger.state.begin_epoch(Digest([7; 32]));
    let CouncilState { charter, hand_over, pending, .. } = &**ledger.council();
    assert_eq!((charter.epoch, *hand_over, pending), (Epoch(1), Digest([7; 32]), &None));
    assert_eq!(json!(charter.validator_set()), json!([0, 1, 2, 3, 5]));
    assert_eq!(ledger.run(&later), "ok wrong_epoch");
}

#[test]
fn decrees_that_nobody_can_run_do_not_lock_the_council_out() {
    let mut ledger = Ledger::new();
    for _ in 0..100 {
        assert_eq!(ledger.order(json!([{"set": {"no_such_parameter": 1}}])), "ok");
    }
    ledger.change(json!([{"remove": 0}]));
    assert!(!ledger.council().charter.parameters.0.contains_key("no_such_parameter"));
}

#[test]
fn some_venue_can_always_carry_the_next_decree_in_this_epoch_and_in_the_next() {
    let mut ledger = Ledger::new();
    let refused = |ledger: &mut Ledger, orders| ledger.refusal(ledger.decree(orders));
    for orders in [
        json!([{"suspend": 0}, {"suspend": 1}]),
        json!([{"suspend": 0}, {"suspend": 1}, {"rekey": 0}]),
        json!([{"remove": 0}, {"remove": 1}]),
        json!([{"suspend": 0}, {"remove": 1}]),
    ] {
        assert!(refused(&mut ledger, orders).contains("no venue with a working key"));
    }
    assert_eq!(ledger.order(json!([{"remove": 1}])), "ok");
    assert!(refused(&mut ledger, json!([{"suspend": 0}])).contains("in the next epoch"));
    assert_eq!(ledger.order(json!([{"suspend": 0}, {"rekey": 0}, {"remove": 1}])), "ok");
}

#[test]
fn no_decree_lets_the_venues_run_out_of_account_numbers() {
    let quota = u64::from(u32::MAX / 2);
    let state = CouncilState::first(&with_council(genesis(2, 1, quota, Vec::new())), &[0]);
    let list = |name| json!({"list": {"name": name, "venue": 0, "supply": 1}});
    let fits = |orders: Value| {
        let decree =
            council::decree(&state, serde_json::from_value(orders).unwrap(), || FIRST_SPARE);
        state.carry_out(&Arc::new(decree), NOW).is_ok()
    };
    let tried = [json!([list("A")]), json!([list("A"), list("B")]), json!([{"admit": 2}])];
    assert_eq!(tried.map(fits), [true, false, false]);
}

/// An empty leaf leaves the root as it is, and no piece could ever match it.
#[test]
fn a_manifest_with_an_empty_venue_or_another_councils_state_is_refused() {
    let Ledger { genesis, mut state, .. } = Ledger::new();
    type Manifest = ((u32, Vec<(Digest, Digest)>), (Vec<Digest>, CouncilState));
    let (accounts, (venues, council)) = Manifest::decode(&state.begin_snapshot()).unwrap();
    let padded = [venues.clone(), vec![Digest::default()]].concat();
    let altered = CouncilState { serial: 1, ..council.clone() };
    for manifest in [
        (accounts.clone(), (padded, council)).encode(),
        (accounts.clone(), (venues.clone(), altered.clone())).encode(),
        (accounts, venues).encode(),
    ] {
        let refused = Restore::new(&genesis, state.root(), &manifest).err();
        assert_eq!(refused, Some(RestoreError::FalseManifest));
    }
    let proof = CouncilProof { state: altered.into(), ..state.prove_council().unwrap() };
    assert!(proof.verify(state.root()).is_err());
}

#[test]
fn the_largest_change_of_the_largest_committee_fits_a_batch() {
    let secret = |number: u32| SecretKey::from_seed(Domain::new("test").hash_value(&number).0);
    let entry = |number| ValidatorEntry {
        key: secret(number).public(),
        address: "".into(),
        api: "".into(),
    };
    let venues = (1000..6000).map(|number| secret(number).public()).collect();
    let validators = (0..241).map(entry).collect();
    let mut ledger = Ledger::of(Genesis { validators, venues, ..Ledger::new().genesis });
    let (host, name) = (["h"; 127].join("."), "n".repeat(64));
    let role = Role::Validator { address: format!("{host}:1"), api: format!("https://{host}:2") };
    let joining = |number| {
        let unsigned = Contribution::unsigned(secret(number).public(), KeyUse::Real, role.clone());
        Contribution { name: name.clone(), ..unsigned }.signed_by(&secret(number))
    };
    let decree = Decree {
        orders: (241..320).map(|id| Order::Seat(ValidatorId(id))).collect(),
        contributions: (241..320).map(joining).collect(),
        ..ledger.unsigned(json!([]))
    };
    assert!(decree.encode().len() < MAX_BATCH_BYTES / 4);
    assert_eq!(ledger.submit(approved(decree, ledger.council())), "ok");
    ledger.close();
    assert_eq!(ledger.council().charter.validators.len(), MAX_VALIDATORS);
}

#[test]
fn a_suspended_keys_noop_with_a_cycle_of_zeros_bars_whatever_its_signing_and_whatever_is_open() {
    let (begun, zeros) = (Digest([7; 32]), Digest::default());
    for (cycle, signing, bars) in [(zeros, 0, true), (zeros, 1, true), (begun, 0, false)] {
        let noop = |cycle, nonce| {
            let part = Part { cycle, spare: 0, numbers: Vec::new() };
            let terms = BatchTerms { deadline: None, ..terms(0, 5 * CYCLE_NONCES + nonce) };
            with_part(terms, Some(part), &[], &[Transaction::Noop {}])
        };
        let mut ledger = Ledger::new();
        assert_eq!(ledger.run(&[noop(begun, 0)]), "ok");
        assert_eq!(ledger.order(json!([{"suspend": 0}])), "ok");
        let json = api::BatchJson { signing: Some(signing), ..(&noop(cycle, 1)).into() };
        assert_eq!(ledger.run(&[json.try_into().unwrap()]), "dropped");
        assert_eq!(ledger.state.venues()[0].barred.overlaps(5..=5), bars, "{cycle} {signing}");
    }
}

fn pledge(account: u32, venue: u16, until: Timestamp) -> Value {
    json!({"restrict": {"account": account, "to": {"pledged": {"venue": venue, "until": until}}}})
}

fn payment(from: u32, to: u32, amount: i64) -> Value {
    json!({"settle": [[from, -amount], [to, amount]]})
}

#[test]
fn only_an_issuer_changes_a_supply_and_it_redeems_only_what_it_may_debit() {
    let mut ledger = Ledger::new();
    let change = |kind: &str, account: u32, amount: i64| json!({kind: {"account": account, "amount": amount}});
    assert_eq!(ledger.send(1, json!([change("issue", 2, 50)])), "not_authorised");
    assert_eq!(ledger.order(json!([{"asset": {"asset": 0, "issuer": 1}}])), "ok");
    assert_eq!(ledger.send(0, json!([change("redeem", 0, 1)])), "not_authorised");
    let day = json!([
        change("issue", 2, 50),
        payment(2, 1, 20),
        change("issue", 2, i64::MAX - 249),
        change("redeem", 1, 1),
        change("redeem", 2, 31),
        change("redeem", 2, 30),
    ]);
    assert_eq!(ledger.send(1, day), "ok ok over_limit not_authorised insufficient_funds ok");
    ledger.restore();
    assert_eq!((ledger.council().assets[0].outstanding, ledger.state.supplies()), (220, vec![220]));
}

#[test]
fn a_keeper_cannot_reach_pledged_funds_until_they_are_released_or_the_pledge_lapses() {
    let mut ledger = Ledger::new();
    let release = json!({"restrict": {"account": 1, "to": "none"}});
    let funded = |account: u32, from: u32| json!({"funder": {"account": account, "from": from}});
    assert_eq!(ledger.send(0, json!([pledge(1, 1, NOW), funded(0, 1), funded(1, 0)])), "ok ok ok");
    let escapes = json!([payment(1, 0, 1), release, pledge(1, 0, NOW), payment(0, 2, 101)]);
    assert_eq!(
        ledger.send(0, escapes),
        "not_authorised not_authorised not_authorised insufficient_funds"
    );
    let claims = json!([payment(1, 2, 101), pledge(1, 1, NOW + 1), payment(1, 2, 60), release]);
    assert_eq!(ledger.send(1, claims), "insufficient_funds not_authorised ok ok");
    assert_eq!(
        ledger.send(0, json!([pledge(1, 1, NOW - 1), payment(1, 0, 1)])),
        "pledge_lapsed ok"
    );
    assert_eq!(ledger.send(1, json!([payment(1, 2, 1)])), "not_authorised");
}

#[test]
fn a_suspension_says_whether_pledgees_can_take_their_collateral() {
    let mut ledger = Ledger::new();
    let suspend = |pledgees| json!([{"suspend": {"venue": 0, "pledgees": pledgees}}]);
    // Venue 1 has a mandate on account 0, and a pledge of account 1.
    let both = json!([payment(0, 2, 1), payment(1, 2, 1)]);
    assert_eq!(ledger.send(0, json!([pledge(1, 1, NOW)])), "ok");
    for (orders, outcomes) in [
        (suspend("keep"), "suspended ok"),
        (suspend("block"), "suspended suspended"),
        (suspend("keep"), "suspended ok"),
        (json!([{"resume": 0}]), "ok ok"),
        (json!([{"suspend": 0}]), "suspended suspended"),
    ] {
        assert_eq!(ledger.order(orders.clone()), "ok");
        ledger.restore();
        assert_eq!(ledger.send(1, both.clone()), outcomes, "{orders}");
    }
}

#[test]
fn an_administrator_takes_a_suspended_keepers_place_and_its_pledges_only_if_they_are_void() {
    let mut ledger = Ledger::new();
    let administer =
        |void: bool| json!({"administer": {"venue": 0, "by": 1, "void_pledges": void}});
    let both = json!([payment(0, 2, 1), payment(1, 2, 1)]);
    assert_eq!(ledger.send(0, json!([pledge(0, 0, NOW)])), "ok");
    assert_eq!(ledger.order(json!([administer(false)])), "bad_orders");
    assert_eq!(ledger.order(json!([{"suspend": 0}, administer(false)])), "ok");
    ledger.restore();
    assert_eq!(ledger.send(1, both.clone()), "not_authorised ok");
    assert_eq!(ledger.order(json!([administer(true)])), "ok");
    assert_eq!(ledger.send(1, both.clone()), "ok ok");
    assert_eq!(ledger.order(json!([{"resume": 0}, {"suspend": 0}])), "ok");
    assert_eq!(ledger.send(1, both), "not_authorised not_authorised");
}

#[test]
fn a_suspended_venue_with_a_new_key_gains_nothing_by_a_pledge() {
    let pledge = |account: u32, venue: u16| {
        let to = json!({"pledged": {"venue": venue, "until": 1u64 << 50}});
        json!({"restrict": {"account": account, "to": to}})
    };
    let take = |account: u32| json!({"settle": [[account, -1], [2, 1]]});
    let suspend = |pledgees| json!({"suspend": {"venue": 0, "pledgees": pledgees}});
    let administer = |by: u16| json!([{"administer": {"venue": 0, "by": by}}]);
    for pledgees in ["keep", "block"] {
        let mut ledger = Ledger::new();
        assert_eq!(ledger.send(0, json!([pledge(0, 0)])), "ok");
        assert_eq!(ledger.order(json!([suspend(pledgees)])), "ok");
        ledger.change(json!([{"rekey": 0}]));
        assert_eq!(ledger.send(0, json!([pledge(1, 0), pledge(1, 1)])), "suspended suspended");
        assert_eq!(ledger.order(json!([suspend("keep")])), "ok");
        ledger.change(json!([{"rekey": 0}]));
        assert_eq!(ledger.send(0, json!([take(0), take(1)])), "suspended suspended");
        assert_eq!(ledger.send(1, json!([take(1)])), "not_authorised");
        assert_eq!(ledger.order(administer(1)), "ok");
        assert_eq!(ledger.send(0, json!([take(0)])), "suspended");
        assert_eq!(ledger.order(administer(0)), "ok");
        assert_eq!(ledger.send(0, json!([take(0), pledge(1, 1)])), "ok ok");
    }
}

impl Ledger {
    /// A chain with the same genesis, which starts from this one's accounts and decisions.
    fn successor(&self) -> Self {
        let decisions = Decision::in_force(&self.genesis.assets, self.council());
        let file = AccountsFile { digest: Digest::default(), count: self.state.account_count() };
        let mut genesis =
            Genesis { accounts: Vec::new(), accounts_file: Some(file), ..self.genesis.clone() };
        decisions.iter().for_each(|decision| _ = decision.amend(&mut genesis));
        let mut listing = Listing::new(&genesis);
        for id in (0..file.count).map(AccountId) {
            listing.push(self.state.profiles().get(id).unwrap(), self.state.balance(id)).unwrap();
        }
        decisions.into_iter().for_each(|decision| listing.uphold(decision).unwrap());
        Self { state: listing.finish().unwrap(), genesis, nonce: self.nonce }
    }

    /// What each venue gets when it issues into, debits and frees each account.
    fn rights(&mut self) -> Vec<String> {
        let pairs =
            (0..self.state.account_count()).flat_map(|account| [(0, account), (1, account)]);
        Vec::from_iter(pairs.map(|(venue, account)| {
            let other = u32::from(account == 0);
            let tries = json!([
                {"issue": {"account": account, "amount": 1}},
                {"sweep": {"from": account, "to": other, "keep": 50}},
                {"restrict": {"account": account, "to": "none"}},
            ]);
            self.send(venue, tries)
        }))
    }
}

#[test]
fn a_successor_gives_every_venue_the_rights_that_it_had() {
    for seed in 0..200 {
        let (mut ledger, mut dice) = (Ledger::new(), ChaCha8Rng::seed_from_u64(seed));
        for (venue, account) in [(0, 1), (1, 2)] {
            let pledge = json!({"pledged": {"venue": 1 - venue, "until": 1u64 << 50}});
            let pledging = json!([{"restrict": {"account": account, "to": pledge}}]);
            assert_eq!(ledger.send(venue, pledging), "ok");
        }
        for serial in 0..8 {
            let (venue, by, void) =
                (dice.random_range(0..2), dice.random_range(0..2), dice.random::<bool>());
            let name = format!("listed {serial}");
            let order = match dice.random_range(0..7) {
                0 => json!({"suspend": venue}),
                1 => json!({"suspend": {"venue": venue, "pledgees": "keep"}}),
                2 | 3 => json!({"administer": {"venue": venue, "by": by, "void_pledges": void}}),
                4 => json!({"resume": venue}),
                5 => json!({"asset": {"asset": 0, "issuer": void.then_some(venue)}}),
                _ => {
                    json!({"list": {"name": name, "decimals": 0, "venue": venue, "supply": 9, "issuer": by}})
                }
            };
            let carrier = u16::from(ledger.council().has_working_key(VenueId(1)));
            ledger.send(carrier, json!([{"decree": ledger.decree(json!([order]))}]));
        }
        assert_eq!(ledger.successor().rights(), ledger.rights(), "seed {seed}");
    }
}

#[test]
fn a_key_that_a_decree_replaces_brings_a_new_quota() {
    let (mut ledger, open) = (Ledger::new(), json!({"open": {"asset": 0}}));
    assert_eq!(ledger.send(0, json!(vec![&open; 6])), "ok ok ok ok ok quota_exceeded");
    ledger.change(json!([{"rekey": 0}]));
    assert_eq!(ledger.send(0, json!([open])), "ok");
}
