//! Decrees, one rule at a time. The model tries them at random, and `vectors/epochs.json` pins them.

mod common;

use common::council::{FIRST_SPARE, approved, carried, closing, contribution, key, with_council};
use common::{batch, block, cosigned, council, genesis, range, terms};
use serde_json::{Value, json};
use tidewater_ledger::{Restore, RestoreError, State, reference};
use tidewater_types::protocol::{MAX_COUNCILLORS, MAX_PENDING_DECREES};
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

    fn unsigned(&self, orders: Value) -> Decree {
        let mut keys = FIRST_SPARE + 3 * self.state.council().serial as usize..;
        let orders = serde_json::from_value(orders).unwrap();
        council::decree(self.state.council(), orders, || keys.next().unwrap())
    }

    fn decree(&self, orders: Value) -> Decree {
        approved(self.unsigned(orders), self.state.council())
    }

    /// The outcomes of one height.
    fn run(&mut self, batches: &[Batch]) -> String {
        let results = reference::execute(&mut self.state, block(batches)).results;
        let outcomes = results.iter().flat_map(|result| result.outcomes.iter());
        Vec::from_iter(outcomes.map(|outcome| outcome.code())).join(" ")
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
        let before = (self.state.council().clone(), self.state.account_count());
        let outcome = self.send(1, json!([{"decree": decree}]));
        assert_eq!(
            (self.state.council().clone(), self.state.account_count()) != before,
            outcome == "ok"
        );
        outcome
    }

    fn order(&mut self, orders: Value) -> String {
        self.submit(self.decree(orders))
    }

    fn close(&mut self, serial: u64) {
        let last = closing(self.state.council(), serial);
        assert!(self.state.follow(&last) && self.state.follow(&last));
    }

    fn change(&mut self, orders: Value) {
        assert_eq!(self.order(orders), "ok");
        self.close(self.state.council().serial);
    }

    /// Goes on from a snapshot of itself.
    fn restore(&mut self) {
        let root = self.state.root();
        let mut restore = Restore::new(&self.genesis, root, &self.state.begin_snapshot()).unwrap();
        while let Some((index, piece)) = self.state.next_piece() {
            restore.add(index, &piece).unwrap();
        }
        self.state = restore.finish().unwrap();
        assert_eq!(self.state.root(), root);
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

    let (former, stale) = (ledger.state.council().clone(), ledger.decree(json!([])));
    ledger.close(1);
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
    assert_eq!(batch.council_signature_count(), 32);
    let (outcome, effort) = Effort::of(|| ledger.run(&[batch]));
    assert_eq!((outcome.as_str(), effort.total()), ("not_approved", 1));
}

#[test]
fn a_stolen_key_from_the_theft_to_the_next_payment() {
    let mut ledger = Ledger::new();
    let (pay, steal) =
        (json!([{"settle": [[1, -1], [0, 1]]}]), json!([{"settle": [[1, -1], [2, 1]]}]));
    // The thief of venue 0's key gives its accomplice, venue 1, a mandate.
    assert_eq!(
        ledger.send(0, json!([{"mandate": {"account": 1, "venue": 1, "allow": true}}])),
        "ok"
    );
    let suspend = json!([{"decree": ledger.decree(json!([{"suspend": 0}]))}]);
    let height = [ledger.batch(1, suspend), ledger.batch(1, steal.clone())];
    assert_eq!(ledger.run(&height), "ok ok", "it acts from the next height");

    ledger.restore();
    let balances = |ledger: &Ledger| [0, 1, 2].map(|id| ledger.state.balance(AccountId(id)));
    let before = balances(&ledger);
    assert_eq!(
        ledger.send(0, json!([{"noop": {}}, {"open": {"asset": 0}}])),
        "suspended suspended"
    );
    let by_mandate = json!([
        {"settle": [[1, -1], [2, 1]]},
        {"sweep": {"from": 1, "to": 2, "keep": 0}},
        {"settle": [[2, -50], [1, 50]]},
    ]);
    assert_eq!(
        ledger.send(1, by_mandate),
        "suspended suspended suspended",
        "the last would draw on it"
    );
    assert_eq!(ledger.run(&[cosigned(terms(1, 1), &[0], &[Transaction::Noop {}])]), "suspended");
    assert_eq!(balances(&ledger), before);
    assert_eq!(ledger.send(1, json!([{"settle": [[2, -1], [1, 1]]}])), "ok", "credits reach it");

    // It may still carry a decree. The accomplice is held while its mandate is revoked.
    let recovery = ledger.decree(json!([{"rekey": 0}, {"resume": 0}, {"suspend": 1}]));
    assert_eq!(ledger.send(0, json!([{"decree": recovery}])), "ok");
    assert_eq!(ledger.send(0, pay.clone()), "suspended", "the thief's key is still the venue's");
    ledger.close(2);
    assert_eq!(ledger.send(1, steal.clone()), "suspended");
    assert_eq!(
        ledger.send(0, json!([{"mandate": {"account": 1, "venue": 1, "allow": false}}])),
        "ok"
    );
    assert_eq!(ledger.order(json!([{"resume": 1}])), "ok");
    assert_eq!([ledger.send(1, steal), ledger.send(0, pay)], ["not_authorised", "ok"]);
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
    assert_eq!(ledger.state.council().charter.venue_key(VenueId(0)), None);
    ledger.change(json!([{"rekey": 0}]));
    assert!(ledger.state.council().charter.venue_key(VenueId(0)).is_some());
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
}

#[test]
fn one_bad_order_fails_the_whole_decree_and_is_named() {
    let mut ledger = Ledger::new();
    let list = |name: &str, decimals, supply: u64| json!({"list": {"name": name, "decimals": decimals, "venue": 0, "supply": supply}});
    let many = Value::from_iter((0..60).map(|at| (format!("p{at}"), 1)));
    for (orders, why) in [
        (json!([{"unseat": 3}]), "leave 3 validators"),
        (json!([{"seat": 4}, {"seat": 5}]), "seat 2 new validators among 6"),
        (json!([{"unseat": 3}, {"seat": 3}]), "must rest for an epoch"),
        (json!([{"seat": 3}]), "already sits"),
        (json!([{"seat": 256}]), "numbers end at 255"),
        (json!([{"seat": 4}, {"unseat": 4}]), "does not sit"),
        (json!([{"admit": 3}]), "the next free number is 2"),
        (json!([{"admit": 2}, {"suspend": 2}]), "admitted in an earlier epoch"),
        (json!([{"rekey": 2}]), "does not exist"),
        (json!([{"council": {"threshold": 2, "size": 4}}]), "must be a majority"),
        (json!([{"council": {"threshold": 4, "size": 3}}]), "must be a majority"),
        (json!([{"council": {"threshold": 0, "size": 0}}]), "has 0 councillors"),
        (json!([{"version": protocol::VERSION}]), "must rise"),
        (json!([{"set": many}]), "more than 64 parameters"),
        (json!([list("0", 0, 1)]), "a name that another has"),
        (json!([list("", 0, 1)]), "1 to 64 bytes"),
        (json!([list("EUR", 19, 1)]), "18 decimals"),
        (json!([list("EUR", 0, 1 << 63)]), "2^63"),
    ] {
        let before = [json!({"suspend": 0}), list("CHF", 0, 1)];
        let decree =
            ledger.decree(before.into_iter().chain(orders.as_array().unwrap().clone()).collect());
        let flaw = ledger.state.council().check_orders(&decree).unwrap_err();
        assert!(flaw.problem.contains(why), "{orders}: {flaw}");
        assert_eq!(ledger.submit(decree), "bad_orders");
    }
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
        (Contribution::named(secret, KeyUse::Real, good.role.clone(), "Two\nlines"), "bad_orders"),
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
        assert_eq!(ledger.submit(approved(decree, ledger.state.council())), expected, "{one:?}");
    }
}

#[test]
fn any_pending_decree_can_take_effect_after_a_checkpoint_and_then_the_others_are_void() {
    let mut ledger = Ledger::new();
    assert_eq!([ledger.order(json!([{"seat": 4}])), ledger.order(json!([{"seat": 5}]))], ["ok"; 2]);
    ledger.restore();
    let (council, root) = (ledger.state.council().clone(), ledger.state.root());
    assert_eq!(Vec::from_iter(council.pending.iter().map(|one| one.due)), [common::NOW + 5000; 2]);
    assert_eq!(ledger.state.prove_council().verify(root), Ok(&council));
    ledger.close(1);
    let charter = &ledger.state.council().charter;
    assert_eq!((charter.epoch, charter.validators.last().unwrap().0), (Epoch(1), ValidatorId(4)));
    assert!(
        ledger.state.council().pending.is_empty() && !ledger.state.follow(&closing(&council, 2))
    );
}

#[test]
fn pending_decrees_are_bounded_by_refusing_more_and_a_suspension_still_passes() {
    let mut ledger = Ledger::new();
    (0..MAX_PENDING_DECREES).for_each(|_| assert_eq!(ledger.order(json!([{"set": {}}])), "ok"));
    assert_eq!(
        [ledger.order(json!([{"set": {}}])), ledger.order(json!([{"suspend": 0}]))],
        ["bad_orders", "ok"]
    );
    ledger.close(1);
    assert_eq!(ledger.order(json!([{"set": {}}])), "ok");
}

/// An empty leaf leaves the root as it is, and no piece could ever match it.
#[test]
fn a_manifest_that_adds_an_empty_venue_is_refused() {
    let Ledger { genesis, mut state, .. } = Ledger::new();
    type Manifest = (u32, (Vec<(Digest, Digest)>, (Vec<Digest>, Digest)));
    let mut manifest = Manifest::decode(&state.begin_snapshot()).unwrap();
    manifest.1.1.0.push(Digest::default());
    let refused = Restore::new(&genesis, state.root(), &manifest.encode()).err();
    assert_eq!(refused, Some(RestoreError::FalseManifest));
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
    let validators = (0..171).map(entry).collect();
    let mut ledger = Ledger::of(Genesis { validators, venues, ..Ledger::new().genesis });
    let (host, name) = ("h".repeat(253), "n".repeat(64));
    let role = Role::Validator { address: format!("{host}:1"), api: format!("https://{host}:2") };
    let joining = |number| Contribution::named(&secret(number), KeyUse::Real, role.clone(), &name);
    let decree = Decree {
        orders: (171..256).map(|id| Order::Seat(ValidatorId(id))).collect(),
        contributions: (171..256).map(joining).collect(),
        ..ledger.unsigned(json!([]))
    };
    assert!(decree.encode().len() < MAX_BATCH_BYTES / 4);
    assert_eq!(ledger.submit(approved(decree, ledger.state.council())), "ok");
    ledger.close(1);
    assert_eq!(ledger.state.council().charter.validators.len(), MAX_VALIDATORS);
}
