//! A signed suspension outlasts routine decrees, and passes neither twice nor against a later decision.

use serde_json::{Value, json};
use tidewater_types::*;

use crate::common::council::{FIRST_SPARE, approved, decree, ready};
use crate::holds::Run;

fn signed(run: &Run, orders: Value) -> Decree {
    let (council, orders) = (run.state.council().unwrap(), serde_json::from_value(orders).unwrap());
    let mut keys = FIRST_SPARE + 3 * council.serial as usize..;
    let unsigned = decree(council, orders, || keys.next().unwrap());
    approved(Decree { deadline: Time::MAX, ..unsigned }, council)
}

fn submit(run: &mut Run, decree: &Decree) -> &'static str {
    run.send(0, json!({"decree": decree}))
}

/// Passes a decree, and begins the next epoch if it asks for one.
fn pass(run: &mut Run, orders: Value) {
    let decree = signed(run, orders);
    assert_eq!(submit(run, &decree), "ok");
    if decree.changes_charter() {
        run.state.take_notes(&ready(run.state.council().unwrap(), 0..4), run.now + 5000);
        run.state.begin_epoch(decree.digest());
    }
}

fn listing(name: &str) -> Value {
    json!({"list": {"name": name, "venue": 0, "supply": 1}})
}

#[test]
fn it_outlasts_a_listing_another_suspension_and_a_new_epoch_and_passes_once() {
    let mut run = Run::new(protocol::VERSION);
    let emergency = signed(&run, json!([{"suspend": 1}]));
    for routine in [listing("EUR"), json!({"suspend": 2}), json!({"admit": 3})] {
        pass(&mut run, json!([routine]));
    }
    assert_eq!([(); 2].map(|()| submit(&mut run, &emergency)), ["ok", "wrong_serial"]);
    assert_eq!(run.send(1, json!({"noop": {}})), "dropped");
    pass(&mut run, json!([{"resume": 1}]));
    assert_eq!(submit(&mut run, &emergency), "wrong_serial");
}

#[test]
fn it_gives_way_to_any_later_decision_on_its_venue_and_to_a_cancellation() {
    for (later, expected) in [
        (json!([]), "wrong_serial"),
        (json!([{"resume": 1}]), "wrong_serial"),
        (json!([{"suspend": {"venue": 1, "pledgees": "keep"}}]), "wrong_serial"),
        (json!([{"rekey": 1}]), "wrong_serial"),
        (json!([{"council": {"threshold": 2, "size": 3}}]), "not_approved"),
    ] {
        let mut run = Run::new(protocol::VERSION);
        let emergency = signed(&run, json!([{"suspend": 1}]));
        pass(&mut run, later.clone());
        assert_eq!(submit(&mut run, &emergency), expected, "after {later}");
    }
}

#[test]
fn one_that_was_meant_for_an_old_key_spares_the_new_and_one_for_the_new_key_stands() {
    let mut run = Run::new(protocol::VERSION);
    let rekey = signed(&run, json!([{"rekey": 1}]));
    assert_eq!(submit(&mut run, &rekey), "ok");
    let for_old = signed(&run, json!([{"suspend": 1}]));
    run.state.take_notes(&ready(run.state.council().unwrap(), 0..4), run.now + 5000);
    run.state.begin_epoch(rekey.digest());
    let for_new = signed(&run, json!([{"suspend": 1}]));
    assert_eq!(submit(&mut run, &for_old), "wrong_epoch");
    pass(&mut run, json!([listing("EUR")]));
    assert_eq!([&for_old, &for_new].map(|it| submit(&mut run, it)), ["wrong_serial", "ok"]);
}

#[test]
fn it_does_not_outlast_a_restart_and_no_other_decree_outlasts_anything() {
    let mut run = Run::new(protocol::VERSION);
    let emergency = signed(&run, json!([{"suspend": 1}]));
    let takeover = signed(&run, json!([{"suspend": 1}, {"administer": {"venue": 1, "by": 2}}]));
    pass(&mut run, json!([listing("EUR")]));
    assert_eq!(submit(&mut run, &takeover), "wrong_serial");
    run.restart();
    assert_eq!(submit(&mut run, &emergency), "wrong_serial");

    let mut old = Run::new(11);
    let emergency = signed(&old, json!([{"suspend": 1}]));
    pass(&mut old, json!([listing("EUR")]));
    assert_eq!(submit(&mut old, &emergency), "wrong_serial");
}

#[test]
fn a_decree_cannot_name_an_asset_by_a_number_that_an_issuer_could_take_first() {
    let mut run = Run::new(protocol::VERSION);
    let decree = signed(&run, json!([listing("EUR"), {"asset": {"asset": 1, "issuer": 0}}]));
    assert_eq!(submit(&mut run, &decree), "bad_orders");
}
