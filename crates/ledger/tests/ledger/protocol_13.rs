//! What protocol 13 mends. Each scene asserts its promise on a chain of the given version.

use std::panic::catch_unwind;

use serde_json::{Value, json};
use tidewater_types::*;

use crate::common::{NOW, batch, sliced, terms};
use crate::holds::{DAY_MS, KEEPER, OTHER, Run, mandate, pay, pledge, reopen};

const THIRD: u16 = 2;

const SCENES: [fn(u32) -> Run; 7] = [
    halts_cost_a_pledgee_no_time,
    a_pledge_that_would_be_void_fails,
    room_comes_back_only_by_money_that_stays,
    no_trade_of_a_net_uses_room_for_money_that_has_left,
    adjacent_nets_settle_alike_in_one_height_or_two,
    a_debit_of_a_meter_meets_no_hold,
    a_lifted_hold_revives_no_mandate,
];

/// The Go ledger replays these.
#[test]
fn the_vectors_of_protocol_13_keep_every_promise() {
    let runs = SCENES.map(|scene| scene(13));
    let runs = runs.map(|run| json!({"genesis": run.chain.genesis(), "heights": run.heights}));
    crate::ceilings::hold_vectors(13, "mends", &json!(runs));
}

/// Its heights must replay as they ran.
#[test]
fn protocol_12_has_none_of_them() {
    for (number, scene) in SCENES.into_iter().enumerate() {
        assert!(catch_unwind(|| drop(scene(12))).is_err(), "scene {number}");
    }
}

fn moves(from: u32, to: u32, amount: i64) -> Value {
    json!({"settle": [[from, -amount], [to, amount]]})
}

fn issued(version: u32) -> Run {
    let mut run = Run::new(version);
    let order = Order::Asset { asset: AssetId(0), kind: None, issuer: Some(VenueId(THIRD)) };
    assert_eq!(run.order(THIRD, order), "ok");
    run
}

fn halts_cost_a_pledgee_no_time(version: u32) -> Run {
    let mut run = issued(version);
    let [halt, resume] = ["halt", "resume"].map(|kind| json!({kind: {"asset": 0}}));
    assert_eq!([run.send(KEEPER, pledge(2000)), run.send(THIRD, halt.clone())], ["ok"; 2]);
    // The halt begins again within one height, and then after a gap of one.
    for ms in (1500..9000).step_by(500) {
        run.now = Timestamp(ms);
        let both = [&resume, &halt].map(|line| run.sign(&[THIRD], line.clone()));
        if ms < 5000 {
            run.height(&both);
        } else {
            both.into_iter().for_each(|one| _ = run.height(&[one]));
        }
    }
    run.now = Timestamp(9000);
    assert_eq!(run.send(THIRD, resume), "ok");
    let end = 9000 + DAY_MS;
    assert_eq!(run.takers_at(end), [OTHER]);
    assert_eq!(run.takers_at(end + 1), [KEEPER]);
    assert_eq!(run.send(THIRD, halt), "ok");
    run.now = run.now + 1;
    assert_eq!(run.send(THIRD, json!({"resume": {"asset": 0}})), "ok");
    assert_eq!(run.takers_at(end + 3), [KEEPER], "no halt revives a pledge");
    run
}

fn a_pledge_that_would_be_void_fails(version: u32) -> Run {
    let mut run = Run::new(version);
    assert_eq!(run.order(THIRD, Order::Suspend(Suspension::blocking(VenueId(KEEPER)))), "ok");
    for (void_pledges, outcome) in [(true, "suspended"), (false, "ok")] {
        let (venue, by) = (VenueId(KEEPER), VenueId(THIRD));
        let order = Order::Administer(Administration { venue, by, void_pledges });
        assert_eq!(run.order(THIRD, order), "ok");
        assert_eq!(run.send(THIRD, pledge(9000)), outcome);
    }
    run
}

const TRADING: u32 = 0;
const FUNDER: u32 = 1;
const METER: AccountId = AccountId(6);

/// `OTHER` has a mandate on an empty account, and one with a cap of 0 on that account's funder.
fn capped(version: u32) -> Run {
    let mut run = Run::new(version);
    let cap = json!({"cap": {"account": FUNDER, "venue": OTHER}});
    let funder = json!({"funder": {"account": TRADING, "from": FUNDER}});
    let lines =
        [cap, funder, mandate(TRADING, true), mandate(FUNDER, true), moves(TRADING, 4, 100)];
    assert_eq!(lines.map(|it| run.send(KEEPER, it)), ["ok"; 5]);
    run
}

fn room_comes_back_only_by_money_that_stays(version: u32) -> Run {
    let mut run = capped(version);
    let round = moves(TRADING, FUNDER, 1000);
    let lines = [
        (round.clone(), 0),
        (json!({"net": [round]}), 0),
        (json!({"net": [moves(2, FUNDER, 50), moves(TRADING, 2, 50)]}), 0),
        (json!({"settle": [[TRADING, -30], [2, -7], [FUNDER, 37]]}), 7),
        (json!({"net": [moves(TRADING, FUNDER, 30), moves(2, FUNDER, 5)]}), 12),
        // It pays its own money in, and takes that back later.
        (moves(2, FUNDER, 50), 62),
        (moves(TRADING, 2, 50), 12),
        (moves(2, FUNDER, 50), 62),
        (json!({"net": [moves(TRADING, 2, 30), moves(TRADING, 3, 20)]}), 12),
        // The cap does not limit a draw.
        (moves(TRADING, 2, 30), 0),
        (json!({"net": [moves(TRADING, 2, 30)]}), 0),
        (moves(2, FUNDER, 9), 9),
    ];
    for (line, room) in lines {
        assert_eq!(run.send(OTHER, line), "ok");
        assert_eq!(run.state.balance(METER), room);
    }
    assert_eq!(run.send(KEEPER, moves(TRADING, 2, 5)), "ok");
    assert_eq!(run.state.balance(METER), 9, "the keeper's own draw spends none");
    run
}

/// The funder is empty too, and has a funder of its own, on which the holder has no right.
fn no_trade_of_a_net_uses_room_for_money_that_has_left(version: u32) -> Run {
    let (mut run, reserve) = (capped(version), 7);
    let funder = json!({"funder": {"account": FUNDER, "from": reserve}});
    let lines = [json!({"open": {"asset": 0}}), moves(FUNDER, reserve, 100), funder];
    assert_eq!(lines.map(|it| run.send(KEEPER, it)), ["ok"; 3]);
    let [round, take] = [moves(TRADING, FUNDER, 100), moves(FUNDER, 2, 100)];
    for trades in [json!([round, take]), json!([take, round, round]), json!([round, take, take])] {
        run.send(OTHER, json!({"net": trades}));
        assert_eq!(run.state.balance(AccountId(reserve)), 100);
    }
    run
}

fn net_of(trade: Value) -> Transaction {
    serde_json::from_value(json!({"net": [trade]})).unwrap()
}

fn adjacent_nets_settle_alike_in_one_height_or_two(version: u32) -> Run {
    let mut run = Run::new(version);
    assert_eq!(run.now, NOW);
    // Neither settles without the other.
    let nets = |first: u64| {
        [(first, moves(0, 1, 500)), (first + 1, moves(1, 0, 490))].map(|(nonce, trade)| {
            let after = (nonce > first).then_some(Nonce(first));
            batch(BatchTerms { after, ..terms(KEEPER, nonce) }, &[net_of(trade)])
        })
    };
    nets(0).into_iter().for_each(|net| _ = run.height(&[net]));
    assert_eq!(run.height(&nets(2)), ["ok"; 2]);
    assert_eq!(run.state.balance(AccountId(0)), 100);
    let [first, second] = nets(4);
    run.height(&[sliced(&first, 0, 2), sliced(&second, 1, 2)]);
    assert_eq!(run.state.balance(AccountId(0)), 90, "slices are netted as one");
    run
}

fn a_debit_of_a_meter_meets_no_hold(version: u32) -> Run {
    let mut run = issued(version);
    assert_eq!(run.send(KEEPER, json!({"cap": {"account": 0, "venue": OTHER}})), "ok");
    run.restart();
    assert_eq!(run.send(KEEPER, reopen()), "ok");
    let answers = [METER.0, 0].map(|from| run.send(KEEPER, pay(from, 1)));
    assert_eq!(answers, ["unknown_account", "on_hold"]);
    run
}

fn a_lifted_hold_revives_no_mandate(version: u32) -> Run {
    let mut run = Run::new(version);
    assert_eq!(run.send(KEEPER, mandate(0, true)), "ok");
    assert_eq!(run.send(OTHER, json!({"funder": {"account": 2, "from": 0}})), "ok");
    run.restart();
    assert_eq!(
        [run.send(OTHER, reopen()), run.order(OTHER, Order::LiftHold(VenueId(KEEPER)))],
        ["ok"; 2]
    );
    let debits = [pay(0, 3), moves(2, 3, 110)];
    assert_eq!(debits.clone().map(|it| run.send(OTHER, it)), ["suspended"; 2]);
    run.send(OTHER, json!({"net": debits}));
    assert_eq!(run.state.balance(AccountId(0)), 100);
    assert_eq!(run.send(KEEPER, reopen()), "ok");
    assert_eq!(debits.map(|it| run.send(OTHER, it)), ["ok"; 2]);
    run
}
