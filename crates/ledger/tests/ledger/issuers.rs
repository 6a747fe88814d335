//! An issuer halts its asset, freezes a holder and lists assets, and that costs no pledgee anything.

use serde_json::{Value, json};
use tidewater_ledger::{Block, Decision, Listing, State, reference};
use tidewater_types::*;

use crate::common::council::with_council;
use crate::common::{genesis, range};
use crate::holds::{DAY_MS, KEEPER, OTHER, Run, mandate, pay, pledge, reopen};

const ISSUER: u16 = 2;

fn issued() -> Run {
    issued_on(protocol::VERSION)
}

fn issued_on(version: u32) -> Run {
    let mut run = Run::new(version);
    assert_eq!(run.order(ISSUER, issued_by(ISSUER)), "ok");
    run
}

fn issued_by(venue: u16) -> Order {
    Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(venue)) }
}

fn halt(halts: bool) -> Value {
    json!({if halts { "halt" } else { "resume" }: {"asset": 0}})
}

fn freeze(freezes: bool) -> Value {
    json!({if freezes { "freeze" } else { "unfreeze" }: {"account": 0}})
}

fn list(name: &str) -> Value {
    json!({"list": {"name": name, "decimals": 2, "kind": "security"}})
}

fn allow(count: u16) -> Order {
    Order::AllowListing(Lister { venue: VenueId(ISSUER), prefix: "ELM-".into(), count })
}

#[test]
fn a_halt_stops_every_transfer_from_the_next_height_and_lets_the_issuer_redeem() {
    let mut run = issued();
    assert_eq!(run.send(KEEPER, halt(true)), "not_issuer");
    assert_eq!(run.send(ISSUER, json!({"halt": {"asset": 1}})), "unknown_asset");
    let both = [run.sign(&[ISSUER], halt(true)), run.sign(&[KEEPER], pay(0, 2))];
    assert_eq!(run.height(&both), ["ok", "ok"]);

    let sweep = json!({"sweep": {"from": 0, "to": 2, "keep": 0}});
    assert_eq!([pay(0, 2), sweep, pledge(9000)].map(|it| run.send(KEEPER, it)), ["halted"; 3]);
    run.send(KEEPER, json!({"net": [pay(0, 2)]}));
    assert_eq!(run.state.balance(AccountId(0)), 90);
    let supply = ["issue", "redeem"].map(|kind| json!({kind: {"account": 4, "amount": 5}}));
    assert_eq!(supply.map(|it| run.send(ISSUER, it)), ["ok"; 2]);

    assert_eq!(run.send(ISSUER, halt(false)), "ok");
    assert_eq!(run.send(KEEPER, pay(0, 2)), "ok");
}

#[test]
fn a_freeze_stops_debits_and_draws_at_once_and_only_the_issuer_ends_it() {
    let mut run = issued();
    let funded = json!({"funder": {"account": 1, "from": 0}});
    assert_eq!([mandate(0, true), funded].map(|it| run.send(KEEPER, it)), ["ok"; 2]);
    let both = [run.sign(&[ISSUER], freeze(true)), run.sign(&[KEEPER], pay(0, 2))];
    assert_eq!(run.height(&both), ["ok", "frozen"]);

    assert_eq!([pay(0, 2), pay(2, 0)].map(|it| run.send(OTHER, it)), ["frozen", "ok"]);
    assert_eq!(run.send(KEEPER, json!({"settle": [[1, -101], [2, 101]]})), "insufficient_funds");
    let clear = json!({"restrict": {"account": 0, "to": "none"}});
    let tries = [freeze(false), pledge(9000), clear, pay(0, 2)].map(|it| run.send(KEEPER, it));
    assert_eq!(tries, ["not_authorised", "frozen", "ok", "frozen"]);

    assert_eq!(run.order(OTHER, issued_by(OTHER)), "ok");
    assert_eq!([ISSUER, OTHER].map(|it| run.send(it, freeze(false))), ["not_authorised", "ok"]);
    assert_eq!(run.send(KEEPER, pay(0, 2)), "ok");
}

#[test]
fn a_pledge_outlasts_a_halt_or_a_freeze_by_a_day_and_on_12_a_halt_by_as_long_again() {
    let (halt, day) = (halt as fn(bool) -> Value, 5000 + DAY_MS);
    for (version, stop, until) in
        [(12, halt, 9000), (12, freeze, day), (13, halt, day), (13, freeze, day)]
    {
        let mut run = issued_on(version);
        assert_eq!([run.send(KEEPER, pledge(2000)), run.send(ISSUER, stop(true))], ["ok"; 2]);
        assert_eq!(run.takers_at(5000), [] as [u16; 0]);
        assert_eq!([true, false].map(|it| run.send(ISSUER, stop(it))), ["ok"; 2]);
        assert_eq!([until, until + 1].map(|ms| run.takers_at(ms)), [[OTHER], [KEEPER]]);
    }
}

#[test]
fn nothing_that_an_issuer_does_revives_a_pledge_that_had_lapsed() {
    for stop in [halt, freeze] {
        let mut run = issued();
        assert_eq!(run.send(KEEPER, pledge(2000)), "ok");
        assert_eq!(run.takers_at(2001), [KEEPER]);
        assert_eq!(run.send(ISSUER, stop(true)), "ok");
        assert_eq!(run.takers_at(1500), [] as [u16; 0], "the clock is set back");
        assert_eq!(run.send(ISSUER, stop(false)), "ok");
        assert_eq!(run.takers_at(1500), [KEEPER]);
    }
}

#[test]
fn nor_does_naming_an_issuer_that_is_held() {
    let mut run = Run::new(protocol::VERSION);
    run.restart();
    assert_eq!([KEEPER, OTHER].map(|it| run.send(it, reopen())), ["ok"; 2]);
    assert_eq!(run.send(KEEPER, pledge(2000)), "ok");
    assert_eq!(run.takers_at(3000), [KEEPER]);
    assert_eq!([run.order(OTHER, issued_by(ISSUER)), run.send(ISSUER, reopen())], ["ok"; 2]);
    assert_eq!(run.takers_at(3000), [KEEPER]);
}

#[test]
fn after_a_restart_an_asset_waits_for_its_issuer_which_can_repeat_a_lost_halt_first() {
    let mut run = issued();
    assert_eq!(run.send(KEEPER, pledge(2000)), "ok");
    run.restart();
    assert_eq!([KEEPER, OTHER].map(|it| run.send(it, reopen())), ["ok"; 2]);
    assert_eq!(run.send(OTHER, pay(2, 3)), "on_hold");

    run.now = Timestamp(5000);
    assert_eq!([halt(true), reopen()].map(|it| run.send(ISSUER, it)), ["ok"; 2]);
    assert_eq!(run.send(OTHER, pay(2, 3)), "halted");
    assert_eq!(run.send(ISSUER, halt(false)), "ok");
    assert_eq!([5000, 5001].map(|ms| run.takers_at(ms + DAY_MS)), [[OTHER], [KEEPER]]);
}

#[test]
fn an_issuer_lists_as_many_assets_as_it_is_allowed_and_only_under_its_prefix() {
    let mut run = Run::new(protocol::VERSION);
    assert_eq!(run.send(ISSUER, list("ELM-1")), "not_allowed_to_list");
    assert_eq!(run.order(OTHER, allow(2)), "ok");
    assert_eq!(run.send(OTHER, list("ELM-1")), "not_allowed_to_list");
    let names = ["USD", "ELM-1", "ELM-1", "ELM-2", "ELM-3"].map(|it| run.send(ISSUER, list(it)));
    assert_eq!(names, ["not_allowed_to_list", "ok", "name_taken", "ok", "not_allowed_to_list"]);
    assert_eq!(run.send(ISSUER, json!({"issue": {"account": 7, "amount": 9}})), "ok");
    assert_eq!(run.state.supplies(), [600, 0, 9]);
    assert_eq!(run.state.council().unwrap().serial, 1, "no signed decree is voided");

    assert_eq!([allow(5), allow(0)].map(|it| run.order(OTHER, it)), ["ok"; 2]);
    assert_eq!(run.send(ISSUER, list("ELM-3")), "not_allowed_to_list");
    for name in ["", "ELM-\u{0410}", "ELM-\n", &"E".repeat(65)] {
        assert!(serde_json::from_value::<Transaction>(list(name)).is_err(), "{name:?}");
    }
}

#[test]
fn protocol_11_has_none_of_it() {
    let mut run = Run::new(11);
    assert_eq!(run.order(OTHER, allow(1)), "bad_orders");
    for line in [halt(true), halt(false), freeze(true), freeze(false), list("ELM-1")] {
        let batch = run.sign(&[ISSUER], line);
        assert!(batch.check_kinds(&run.chain).is_err());
        assert_eq!(batch.check_kinds(&issued().chain), Ok(()));
    }
}

#[test]
fn a_successor_keeps_halts_freezes_and_leave_to_list() {
    let mut run = issued();
    assert_eq!([halt(true), freeze(true)].map(|it| run.send(ISSUER, it)), ["ok"; 2]);
    assert_eq!(run.order(OTHER, allow(2)), "ok");
    let (old, mut genesis) = (run.state.council().unwrap(), run.chain.genesis().clone());
    let decisions = Decision::in_force(&genesis.assets, old);
    decisions.iter().for_each(|it| _ = it.amend(&mut genesis));
    let accounts_file = Some(AccountsFile { digest: Digest::default(), count: 6 });
    let mut listing = Listing::new(&Genesis { accounts: Vec::new(), accounts_file, ..genesis });
    for id in (0..6).map(AccountId) {
        listing.push(run.state.profiles().get(id).unwrap(), 100).unwrap();
    }
    decisions.into_iter().for_each(|it| listing.uphold(it).unwrap());
    let successor = listing.finish().unwrap();
    let new = successor.council().unwrap();
    assert_eq!((&new.assets, &new.listers), (&old.assets, &old.listers));
    assert!(successor.account(AccountId(0)).unwrap().frozen);
}

/// What `reader` sees of the last of some heights, on a private chain.
fn seen_by(reader: u16, lines: &[(u16, Value)]) -> (Vec<Outcome>, Told) {
    let accounts = (0..3).map(|venue| range(2, 0, venue, 100)).collect();
    let mut genesis = Genesis { private: true, ..with_council(genesis(3, 1, 10, accounts)) };
    genesis.assets[0].issuer = Some(VenueId(ISSUER));
    let (mut state, mut signer) = (State::genesis(&genesis), Run::new(protocol::VERSION));
    let mut outcomes = Vec::new();
    for (venue, line) in lines {
        let batches = &[signer.sign(&[*venue], line.clone())];
        let block = Block { time: Timestamp(1000).into(), first_position: Position(0), batches };
        let result = reference::execute(&mut state, block).results.remove(0);
        outcomes.extend(result.outcomes.iter().filter(|_| *venue == reader));
    }
    let (venue, account) = (VenueId(reader), AccountId(0));
    let question = Question { venue, account, kind: Asked::Account, salt: Salt::default() };
    (outcomes, state.answer(&question))
}

#[test]
fn on_a_private_chain_a_freeze_shows_only_to_those_who_may_debit_the_account() {
    let net = json!({"net": [pay(2, 0), pay(0, 2), {"settle": [[2, -500], [0, 500]]}]});
    let probes = [pay(2, 0), pay(0, 2), freeze(false), net].map(|it| (OTHER, it));
    let frozen = [&[(ISSUER, freeze(true))], &probes[..]].concat();
    assert_eq!(seen_by(OTHER, &frozen), seen_by(OTHER, &probes));
    assert!(matches!(seen_by(KEEPER, &frozen).1, Told::Account(Some(it)) if it.frozen));

    let acts = [freeze(true), freeze(true), freeze(false)].map(|it| (ISSUER, it));
    let emptied =
        [(KEEPER, json!({"sweep": {"from": 0, "to": 1, "keep": 0}})), (KEEPER, pledge(9000))];
    assert_eq!(seen_by(ISSUER, &[&emptied[..], &acts].concat()), seen_by(ISSUER, &acts));
    assert_eq!(seen_by(ISSUER, &acts).1, Told::Account(None));
}
