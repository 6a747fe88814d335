//! A lookup claims only what the data that it is answered from can show.

use std::os::unix::fs::symlink;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::{Value, json};
use tidewater_client::{Client, Cycle, LineFate, Options, Sought};
use tidewater_types::{Height, HeightRecord, VenueId};
use tokio::time::sleep;

use super::events::{get, start_gateway};
use super::in_time;
use super::stage::{Role, Stage, payment};

/// Asks until the answer is as `wanted`.
async fn until(stage: &Stage, port: u16, path: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    let ask = async {
        loop {
            match get(stage, port, path).await.filter(&wanted) {
                Some(answer) => return answer,
                None => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    in_time(ask).await
}

#[tokio::test]
async fn a_lookup_is_current_only_if_the_connection_that_answers_has_the_present() {
    let (stage, branch) = Stage::start().await;
    stage.succeeds("index --venue 0 --books behind.db --until 2").await;
    branch.pay(1).keep_time();
    stage.succeeds("index --venue 0 --books whole.db --until 3").await;
    let _indexer = stage.spawn("index --venue 0 --books whole.db");
    symlink("behind.db", stage.path("books.db")).unwrap();
    let (port, _gateway) = start_gateway(&stage);
    // So only some of its connections are to a replica that is behind.
    until(&stage, port, "/balances?at=height:2", |it| it["error"].is_null()).await;
    std::fs::remove_file(stage.path("books.db")).unwrap();
    symlink("whole.db", stage.path("books.db")).unwrap();

    let answers = join_all((0..40).map(|_| get(&stage, port, "/statement?account=0"))).await;
    for answer in answers.into_iter().map(Option::unwrap) {
        let has_payment = answer["lines"].as_array().is_some_and(|lines| lines.len() == 1);
        assert!(has_payment || answer["current"] != true, "{answer}");
    }
}

#[tokio::test]
async fn a_lookup_of_the_past_fails_once_a_restart_has_undone_the_books() {
    let (stage, old) = Stage::start().await;
    old.pay(1);
    stage.succeeds("index --venue 0 --until 3").await;
    let (port, _gateway) = start_gateway(&stage);
    let path = "/statement?account=0&to=height:3";
    let paid = until(&stage, port, path, |it| it["lines"].is_array() && it["anchored"].is_null());
    assert_eq!(paid.await["lines"][0]["amount"], "-5");

    (0..4).for_each(|validator| stage.cast(validator, Role::Silent));
    until(&stage, port, path, |it| it["anchored"] == false).await;
    stage.serve(&old.hand_over_at(2, true).reopen());
    until(&stage, port, path, |it| it["error"]["code"] == "given_up").await;
}

#[tokio::test]
async fn a_number_that_may_name_a_paid_trade_or_an_unpaid_line_is_unknown() {
    let (stage, branch) = Stage::start().await;
    let net = serde_json::from_value(json!({"net": [payment(), payment()]})).unwrap();
    let venue = stage.venue().await;
    branch.stall_at(3);
    tokio::select! {
        _ = venue.settle(1, Cycle::new(vec![net, payment()])) => panic!("its second line stalls"),
        () = super::commands::until(|| branch.height() == 3) => {}
    }
    let fates = async || {
        let mut fates = Vec::new();
        for line in 1..=3 {
            let reads = venue.client().at_least(Height(3));
            fates.push(reads.line(VenueId(0), Sought::Line(1, line)).await.unwrap());
        }
        fates
    };
    use LineFate::{Committed, NoSuchLine, Undecided, Unknown};
    assert!(matches!(fates().await[..], [Unknown(_), Unknown(_), Undecided(_)]));
    branch.stall_at(u64::MAX);
    in_time(venue.resume(1)).await.unwrap();
    let fates = fates().await;
    let [Committed(net), Committed(plain), NoSuchLine(_)] = &fates[..] else { panic!("{fates:?}") };
    assert_eq!((net.trade, plain.trade, plain.position()), (None, None, net.position() + 1));
}

#[tokio::test]
async fn a_lookup_ends_if_the_validators_stop_between_the_receipt_and_its_batch() {
    let (stage, branch) = Stage::start().await;
    branch.pay(1);
    let options = Options { read_timeout: Duration::from_secs(5), ..Options::default() };
    let client = Client::connect(stage.chain(), options).await.unwrap();
    let record = branch.records().pop().unwrap();
    let receipt = record.receipt(&HeightRecord::results_tree(&record.results), 0);
    (0..4).for_each(|validator| stage.cast(validator, Role::Silent));
    assert_eq!(in_time(client.batch_of(&receipt)).await.unwrap_err().code(), "unanswered");
}
