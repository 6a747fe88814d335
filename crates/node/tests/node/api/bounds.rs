//! What a hostile venue can make a validator hold, and a hostile validator make a venue wait.

use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use tidewater_client::{Fault, LogStart, Options};
use tidewater_node::{Handle, wall_clock};
use tidewater_types::api::{Answer, BINARY, MAX_JSON_BATCHES, Progress, Reply, ReplyDecoder};
use tidewater_types::*;

use super::network::*;

#[tokio::test]
async fn small_batches_cannot_each_draw_a_copy_of_a_large_receipt() {
    let network = Network::start().await;
    let noops =
        |first, count| network.sign(network.terms(first), &vec![Transaction::Noop {}; count]);
    network.submit(0, &[noops(0, 1024)], WAIT).await;

    let rivals: Vec<_> = (0..1024).map(|nonce| noops(nonce, 1)).collect();
    let replies = network.submit(0, &rivals, WAIT).await;
    let put_off = replies.iter().filter(|reply| **reply == Reply::NotFinal(Progress::Pending));
    assert!((900..1024).contains(&put_off.count()));
}

/// Commits ten `settle`s that each draw on a funder a hundred times: few outcomes, and a large receipt.
async fn commit_many_draws(network: &Network) -> Batch {
    let accounts = (20..120).map(AccountId);
    let opens = accounts.clone().map(|_| Transaction::Open { asset: AssetId(0) });
    let fund = |account| Transaction::Funder { account, from: Some(AccountId(0)) };
    let set_up = Vec::from_iter(opens.chain(accounts.clone().map(fund)));
    network.submit(0, &[network.sign(network.terms(0), &set_up)], WAIT).await;

    let credit = Posting { account: AccountId(1), delta: 100 };
    let debits = accounts.map(|account| Posting { account, delta: -1 });
    let settle = Transaction::Settle([credit].into_iter().chain(debits).collect());
    let batch = network.sign(network.terms(1000), &vec![settle; 10]);
    let replies = network.submit(0, std::slice::from_ref(&batch), WAIT).await;
    let Reply::Final(Answer::Committed(receipt)) = &replies[0] else { panic!("{replies:?}") };
    assert!(receipt.result.outcomes.iter().all(|outcome| matches!(outcome, Outcome::Drew(_))));
    batch
}

#[tokio::test]
async fn small_batches_cannot_each_draw_a_copy_of_a_receipt_of_few_outcomes_and_many_draws() {
    let network = Network::start().await;
    commit_many_draws(&network).await;
    let rivals = vec![network.sign(network.terms(1000), &[Transaction::Noop {}]); 256];
    let replies = network.submit(0, &rivals, WAIT).await;
    let copies = replies.iter().filter(|reply| matches!(reply, Reply::Final(_))).count();
    assert!((1..16).contains(&copies), "{copies}");
}

#[tokio::test]
async fn a_batchs_own_receipts_stop_at_its_callers_share_of_the_memory() {
    let network = Network::start().await;
    let copies = vec![commit_many_draws(&network).await.bytes().clone(); MAX_JSON_BATCHES];
    let api = TowerToHyperService::new(tidewater_api::router(network.handle(0)));
    let request = Request::post("/v1/batches").header("Content-Type", BINARY);
    let response = api.call(request.body(Body::from(copies.encode())).unwrap()).await.unwrap();
    let json = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
    let json = str::from_utf8(&json).unwrap();
    let [answered, pending] = ["committed", "pending"].map(|word| json.matches(word).count());
    assert!(answered > 0 && pending > 0, "{answered} receipts took {} bytes", json.len());
}

#[tokio::test]
async fn reads_of_many_runs_of_nonces_stop_at_their_callers_share_of_the_memory() {
    let network = Network::start().await;
    let apart = |run: u64| network.sign(network.terms(2 * run), &[Transaction::Noop {}]);
    network.submit(0, &Vec::from_iter((0..4000).map(apart)), WAIT).await;
    let api = TowerToHyperService::new(tidewater_api::router(network.handle(0)));
    // Each answer is dropped as soon as it is written, so only those that wait for that take memory.
    let status = async |_| {
        let request = Request::get("/v1/venues/0/nonces?proof=true").body(Body::empty());
        api.call(request.unwrap()).await.unwrap().status()
    };
    eventually(async || {
        let mut statuses = FuturesUnordered::from_iter((0..1500).map(status));
        while let Some(status) = statuses.next().await {
            if status == 429 {
                return true;
            }
        }
        false
    })
    .await;
}

#[tokio::test]
async fn a_liar_cannot_make_a_client_hold_much_more_than_a_true_answer_takes() {
    let network = Network::start().await;
    let liar = network.client().await.validator(ValidatorId(0));
    let is_too_long = |fault| matches!(fault, Fault::Garbled(DecodeError::Invalid(what)) if what.starts_with("length"));

    // A client asks every validator for these at once.
    for status in [200, 503] {
        network.set_manner(0, Manner::Bloats(status));
        assert!(liar.health().await.is_err_and(is_too_long));
        assert!(liar.latest_header().await.is_err_and(is_too_long));
        assert!(liar.used_nonces(VenueId(0)).await.is_err_and(is_too_long));
    }
    network.set_manner(0, Manner::Bloats(200));
    let mut log = liar.log(LogStart::Height(Height(1)), WAIT).await.unwrap();
    assert!(log.next().await.is_err_and(is_too_long));
}

#[tokio::test]
async fn a_batch_that_was_taken_gets_its_reply_though_its_caller_has_since_used_up_its_share() {
    let network = Network::start().await;
    let batch = network.sign(network.terms(0), &[pay(0, 1, 1)]);
    let api = TowerToHyperService::new(tidewater_api::router(network.handle(0)));
    // It stands by, so nothing is said until another validator is given the batch.
    let request = Request::post("/v1/batches?hold_ms=10000&wait_ms=30000");
    let request = request.header("Content-Type", BINARY).header("Accept", BINARY);
    let body = Body::from(vec![batch.bytes().clone()].encode());
    let waiting = api.call(request.body(body).unwrap()).await.unwrap();

    let get = async || api.call(Request::get("/none").body(Body::empty()).unwrap()).await.unwrap();
    let mut unread = vec![get().await];
    while unread.last().unwrap().status() != 429 {
        unread.push(get().await);
    }
    network.submit(1, std::slice::from_ref(&batch), WAIT).await;
    let mut replies = ReplyDecoder::new(vec![batch]);
    let first = waiting.into_body().into_data_stream().next().await;
    replies.push(&first.expect("the response is empty").unwrap());
    assert!(replies.pop().unwrap().is_some());
}

#[tokio::test]
async fn responses_that_nobody_reads_are_bounded() {
    let network = Network::start().await;
    let batch = network.sign(network.terms(0), &vec![pay(0, 1, 1); 1024]);
    network.submit(0, &[batch], WAIT).await;
    let api = TowerToHyperService::new(tidewater_api::router(network.handle(0)));
    let get = async |path| api.call(Request::get(path).body(Body::empty()).unwrap()).await.unwrap();

    let mut unread = vec![get("/v1/log?from_position=0&limit=1").await];
    while unread.last().unwrap().status() == 200 {
        assert!(unread.len() < 5000);
        unread.push(get("/v1/log?from_position=0&limit=1").await);
    }
    assert_eq!(unread.last().unwrap().status(), 429);
    assert_eq!(get("/v1/headers/1").await.status(), 200);
    drop(unread);
    assert_eq!(get("/v1/log?from_position=0&limit=1").await.status(), 200);
}

/// A stopped validator whose last height is too large for one piece, and is only in its memory.
async fn with_a_large_height(network: &mut Network) -> (Handle, HeightRecord) {
    let postings =
        (0..16_384).map(|account| Posting { account: AccountId(account), delta: i64::MAX });
    let batch = network.sign(network.terms(0), &[Transaction::Settle(postings.collect())]);
    network.submit(0, std::slice::from_ref(&batch), WAIT).await;
    // Which batches share a height is up to chance, so this one is made up.
    let handle = network.handle(0);
    network.stop(0);
    let mut record = HeightRecord::clone(&handle.recent().latest().unwrap().record);
    std::sync::Arc::make_mut(&mut record.certified).header.height = record.height() + 1;
    record.batches = vec![batch; 100];
    handle.recent().push(tidewater_api::Certified::new(record.clone().into(), Vec::new()));
    (handle, record)
}

#[tokio::test]
async fn a_large_height_comes_in_pieces_that_add_up_to_it() {
    let mut network = Network::start().await;
    let (handle, record) = with_a_large_height(&mut network).await;
    let api = TowerToHyperService::new(tidewater_api::router(handle));
    let read = async |accept| {
        let request = Request::get(format!("/v1/log?from_height={}&limit=1", record.height()));
        let response = api.call(request.header("Accept", accept).body(Body::empty()).unwrap());
        let (mut pieces, mut all) =
            (response.await.unwrap().into_body().into_data_stream(), Vec::new());
        while let Some(piece) = pieces.next().await {
            let piece = piece.unwrap();
            assert!(piece.len() <= 16 << 20, "{}", piece.len());
            all.extend_from_slice(&piece);
        }
        all
    };
    let mut frame = Vec::new();
    api::put_frame(&record, &mut frame);
    assert!(frame.len() > 16 << 20 && read(BINARY).await == frame);

    #[derive(serde::Deserialize)]
    struct Page {
        heights: [Batches; 1],
    }
    #[derive(serde::Deserialize)]
    struct Batches {
        batches: Vec<api::BatchJson>,
    }
    let Page { heights: [height] } =
        serde_json::from_slice(&read("application/json").await).unwrap();
    assert!(height.batches.into_iter().map(|it| Batch::try_from(it).unwrap()).eq(record.batches));
}

#[tokio::test]
async fn a_height_that_has_left_memory_before_it_is_stored_is_not_called_pruned() {
    let mut network = Network::start().await;
    let (handle, mut record) = with_a_large_height(&mut network).await;
    let height = record.height();
    std::sync::Arc::make_mut(&mut record.certified).header.height = height + 1;
    handle.recent().push(tidewater_api::Certified::new(record.into(), Vec::new()));
    let api = TowerToHyperService::new(tidewater_api::router(handle));
    for path in [format!("/v1/headers/{height}"), format!("/v1/log?from_height={height}")] {
        let response = api.call(Request::get(&path).body(Body::empty()).unwrap()).await.unwrap();
        let body = axum::body::to_bytes(response.into_body(), 1 << 10).await.unwrap();
        assert!(serde_json::from_slice::<api::ApiError>(&body).unwrap().behind, "{path}");
    }
}

/// A response that ends well inside a frame is a lie, and its reader would shun the validator.
#[tokio::test]
async fn a_response_fails_if_its_height_is_gone_between_two_pieces() {
    let mut network = Network::start().await;
    let (handle, mut record) = with_a_large_height(&mut network).await;
    let api = TowerToHyperService::new(tidewater_api::router(handle.clone()));
    for accept in ["application/json", BINARY] {
        let request = Request::get(format!("/v1/log?from_height={}&limit=1", record.height()));
        let response = api.call(request.header("Accept", accept).body(Body::empty()).unwrap());
        let mut pieces = response.await.unwrap().into_body().into_data_stream();
        let mut first = pieces.next().await.unwrap().unwrap();
        while first.len() < 1 << 20 {
            first = pieces.next().await.unwrap().unwrap();
        }
        // The next height takes its place.
        std::sync::Arc::make_mut(&mut record.certified).header.height = record.height() + 1;
        handle.recent().push(tidewater_api::Certified::new(record.clone().into(), Vec::new()));
        drop(first);
        assert!(matches!(pieces.next().await, Some(Err(_))), "{accept}");
    }
}

#[tokio::test]
async fn the_nearest_validator_cannot_hold_the_log_back_by_trickling_it() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Trickles);
    let delays = [0, 40, 40, 40].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let mut log = client.log(LogStart::Height(Height(1)));
    let follow = async { while log.next().await.unwrap().height() < Height(50) {} };
    tokio::time::timeout(PATIENCE, follow).await.expect("the log never got past the liar");
}

/// A reader starts ten seconds behind, and its `liars` nearest validators serve it in this manner.
async fn catches_up_despite(liars: u16, manner: Manner) {
    let network = Network::start().await;
    (0..liars).for_each(|id| network.set_manner(id, manner));
    tokio::time::sleep(BEHIND).await;
    let delays = (0..VALIDATORS).map(|id| if id < liars { 0 } else { 40 });
    let delays = delays.map(Duration::from_millis).collect();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let mut log = client.log(LogStart::Height(Height(1)));
    let age =
        |record: HeightRecord| Duration::from_millis(wall_clock().since(record.header().timestamp));
    let follow = async { while age(log.next().await.unwrap()) > BEHIND / 2 {} };
    tokio::time::timeout(PATIENCE, follow).await.expect("the reader never caught up");
}

const BEHIND: Duration = Duration::from_secs(10);

#[tokio::test]
async fn a_reader_catches_up_though_the_nearest_validator_serves_at_the_chains_pace() {
    catches_up_despite(1, Manner::Lags(BEHIND)).await;
}

#[tokio::test]
async fn a_reader_catches_up_though_the_nearest_validator_dawdles_between_responses() {
    catches_up_despite(1, Manner::Lingers).await;
}

#[tokio::test]
async fn two_near_validators_cannot_hand_a_reader_back_and_forth() {
    catches_up_despite(2, Manner::Trickles).await;
}
