//! Bad input gets a clear error with a stable code, crashes nothing and loses nothing.

use std::time::Duration;

use bytes::Bytes;
use serde_json::{Value, json};
use tidewater_types::api::*;
use tidewater_types::*;

use super::network::*;

fn list(batches: &[&[u8]]) -> Bytes {
    batches.iter().map(|bytes| Bytes::copy_from_slice(bytes)).collect::<Vec<_>>().encode()
}

#[track_caller]
fn assert_refused((status, body): (u16, Value), expected_status: u16, code: &str) {
    assert_eq!((status, body["code"].as_str()), (expected_status, Some(code)), "{body}");
    assert!(body["message"].as_str().is_some_and(|message| !message.is_empty()));
}

#[tokio::test]
async fn a_request_with_a_bad_batch_is_refused_whole() {
    let network = Network::start().await;
    let (terms, payment) = (network.terms(0), [pay(0, 1, 5)]);
    let good = network.sign(terms, &payment);
    let bytes = |terms| network.sign(terms, &payment).bytes().to_vec();
    let by_another = Batch::sign(&network.chain, &venue_key(1), terms, &payment).unwrap();
    let unsigned =
        |txs: Vec<Transaction>, terms: BatchTerms| (terms, (txs, [0u8; 64])).encode().to_vec();

    for (batch, status, code) in [
        (by_another.bytes().to_vec(), 422, "bad_signature"),
        (bytes(BatchTerms { chain: Digest([7; 32]), ..terms }), 422, "wrong_chain"),
        (bytes(BatchTerms { venue: VenueId(2), ..terms }), 422, "unknown_venue"),
        (good.bytes()[..50].to_vec(), 422, "malformed_batch"),
        ([&good.bytes()[..], &[0]].concat(), 422, "malformed_batch"),
        (unsigned(vec![], terms), 422, "malformed_batch"),
        (unsigned(vec![pay(0, 0, 5)], terms), 422, "malformed_batch"),
        (unsigned(vec![Transaction::Noop {}; 1025], terms), 422, "malformed_batch"),
        (unsigned(vec![Transaction::Noop {}; 2], network.terms(u64::MAX)), 422, "malformed_batch"),
        (vec![0; MAX_BATCH_BYTES + 1], 413, "oversized_batch"),
    ] {
        let response = network.post_binary(&list(&[good.bytes(), &batch])).await;
        assert!(response.1["message"].as_str().unwrap().contains("batch 1"), "{response:?}");
        assert_refused(response, status, code);
    }

    // The good batch was never taken, or it would have had its nonce first.
    let rival = network.sign(terms, &[pay(0, 1, 6)]);
    let replies = network.submit(0, &[rival], WAIT).await;
    assert!(matches!(replies[..], [Reply::Final(Answer::Committed(_))]));
}

#[tokio::test]
async fn malformed_json_is_refused() {
    let network = Network::start().await;
    let good = json!(BatchJson::from(&network.sign(network.terms(0), &[pay(0, 1, 5)])));
    for (key, value, code) in [
        ("txs", json!([{"settle": [[0, -5], [1, 6]]}]), "bad_signature"),
        ("txs", json!([{"settle": [[0, "+5"], [1, -5]]}]), "malformed_batch"),
        ("txs", json!([{"settle": [[0, 0.5], [1, -0.5]]}]), "malformed_batch"),
        ("txs", json!([{"settle": [[0, "9223372036854775808"], [1, -1]]}]), "malformed_batch"),
        ("txs", json!([{"noop": {"why": 1}}]), "malformed_batch"),
        ("txs", json!([{"funder": {"account": 1}}]), "malformed_batch"),
        ("signature", json!("00"), "malformed_batch"),
        ("fee", json!(1), "malformed_batch"),
    ] {
        let mut batch = good.clone();
        batch[key] = value;
        assert_refused(
            network.post_json("/v1/batches", &json!({"batches": [batch]})).await,
            422,
            code,
        );
    }
}

#[tokio::test]
async fn a_request_that_cannot_be_read_is_refused() {
    let network = Network::start().await;
    let post =
        async |media_type, body: &[u8]| network.http(0, "POST /v1/batches", media_type, body).await;
    assert_refused(post("application/json", b"{").await, 400, "bad_request");
    assert_refused(post("text/plain", b"{}").await, 415, "unsupported_media_type");
    assert_refused(post(BINARY, &[]).await, 400, "bad_request");
    assert_refused(post(BINARY, &[0, 0]).await, 400, "bad_request");
    assert_refused(post(BINARY, &[0xff; 9]).await, 400, "bad_request");
    assert_refused(post(BINARY, &list(&[&[][..]; 9000])).await, 413, "oversized_request");
    assert_refused(post(BINARY, &vec![0; MAX_REQUEST_BYTES + 1]).await, 413, "oversized_request");
    let none = json!({"batches": []});
    assert_refused(network.post_json("/v1/batches?wait_ms=30001", &none).await, 400, "bad_request");
    assert_refused(network.post_json("/v1/batches?hold_ms=-1", &none).await, 400, "bad_request");

    for (path, status, code) in [
        ("/v2/accounts/1", 404, "unknown_path"),
        ("/v1/batches", 405, "method_not_allowed"),
        ("/v1/accounts/4294967296", 400, "bad_request"),
        ("/v1/accounts/1?prof=true", 400, "bad_request"),
        ("/v1/venues/2/nonces", 422, "unknown_venue"),
        ("/v1/venues/2/nonces/0", 422, "unknown_venue"),
        ("/v1/headers/0", 404, "not_held"),
        ("/v1/headers/18446744073709551615", 404, "not_held"),
    ] {
        assert_refused(network.get(0, path).await, status, code);
    }
    network.until_healthy(0).await;
}

#[tokio::test]
async fn a_header_that_is_not_implemented_is_refused_even_to_a_client_that_is_still_sending() {
    let network = Network::start().await;
    // It is far more than the sockets' buffers hold, and is written whole before anything is read.
    let body = vec![b' '; 16 << 20];
    for (header, status, code) in [
        ("Content-Range: bytes 0-9/99", 400, "bad_request"),
        ("If-None-Match: *", 400, "bad_request"),
        ("Content-Encoding: gzip", 415, "unsupported_media_type"),
        ("Content-Type: application/json; charset=utf-16", 415, "unsupported_media_type"),
    ] {
        let header = format!("{header}\r\n");
        let answer = exchange(network.address(0), "POST /v1/batches", &header, &body).await;
        assert_refused(answer, status, code);
    }
}

#[tokio::test]
async fn a_full_queue_says_retry_later_and_keeps_what_it_took() {
    let mut network = Network::start_with(|config| config.queue_mb = 1).await;
    // With no quorum nothing is ordered, so the queue can only fill.
    network.stop(2);
    network.stop(3);
    let large = vec![pay(0, 1, i64::MAX); MAX_BATCH_TRANSACTIONS];
    let batches: Vec<_> = (0..64).map(|n| network.sign(network.terms(n * 1024), &large)).collect();

    let replies = network.submit(0, &batches, Duration::ZERO).await;
    let taken = replies.partition_point(|reply| *reply == Reply::NotFinal(Progress::Pending));
    assert!((1..batches.len()).contains(&taken));
    assert!(replies[taken..].iter().all(|reply| *reply == Reply::NotFinal(Progress::RetryLater)));
    assert_refused(network.post_binary(&list(&[batches[63].bytes()])).await, 429, "retry_later");

    network.restart(2);
    let client = network.client().await;
    let all_taken = Nonce(0)..=*batches[taken - 1].nonces().end();
    let used = async || client.used_nonces(VenueId(0)).await.unwrap().value;
    eventually(async || used().await.contains_all(all_taken.clone())).await;
    assert!(!used().await.contains(*batches[taken].nonces().start()));
}

#[tokio::test]
async fn a_refusal_does_not_quote_a_long_input_back() {
    let network = Network::start().await;
    let body = serde_json::json!({"batches": "é".repeat(100_000)});
    let (status, refusal) = network.post_json("/v1/batches", &body).await;
    assert_eq!(status, 422);
    assert!(refusal["message"].as_str().unwrap().len() < 1100);
}

#[tokio::test]
async fn a_garbled_request_for_answers_is_refused_with_the_reason() {
    let network = Network::start().await;
    let batch = network.sign(network.terms(0), &[pay(0, 1, 1)]);
    let trailing = (vec![Awaited::of(&batch)], 0u8).encode();
    let (status, refusal) = network.http(0, "POST /v1/answers", BINARY, &trailing).await;
    assert!(status == 400 && refusal.to_string().contains("must name up to"), "{refusal}");
}
