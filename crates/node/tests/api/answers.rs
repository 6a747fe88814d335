//! Every batch gets a final answer that verifies, and the same one from every validator.

use std::slice::from_ref;
use std::time::Duration;

use serde_json::json;
use tidewater_node::wall_clock;
use tidewater_types::api::*;
use tidewater_types::*;

use crate::network::*;

#[track_caller]
fn receipt(reply: &Reply) -> &Receipt {
    let Reply::Final(Answer::Committed(receipt)) = reply else { panic!("no receipt: {reply:?}") };
    receipt
}

#[tokio::test]
async fn a_batch_sent_again_gets_the_same_result_anywhere_even_from_the_disk() {
    let mut network = Network::start().await;
    let batch = [network.sign(network.terms(0), &[pay(0, 1, 5), pay(0, 1, 5000)])];
    let first = receipt(&network.submit(0, &batch, WAIT).await[0]).clone();
    let short = Outcome::Failed(Failure::InsufficientFunds(AccountId(0)));
    assert_eq!(first.result.outcomes, [Outcome::Ok, short]);

    network.restart(1);
    for id in 0..VALIDATORS {
        let again = receipt(&network.submit(id, &batch, WAIT).await[0]).clone();
        assert_eq!(
            (&again.result, again.certified.header),
            (&first.result, first.certified.header)
        );
    }
    let account = network.client().await.account(AccountId(1)).await.unwrap();
    assert_eq!(account.value.unwrap().balance, BALANCE + 5);
}

#[tokio::test]
async fn json_gives_the_same_verifiable_answers() {
    let network = Network::start().await;
    let batch = network.sign(network.terms(7), &[pay(0, 1, 5)]);
    let body = json!({"batches": [BatchJson::from(&batch)]});

    let unhurried = network.post_json("/v1/batches", &body).await;
    assert_eq!(unhurried, (200, json!({"replies": [{"not_final": "pending"}]})));
    let (_, waited) = network.post_json("/v1/batches?wait_ms=30000", &body).await;
    let answer: Answer = serde_json::from_value(waited["replies"][0]["final"].clone()).unwrap();
    answer.verify(&network.chain, &batch).unwrap();

    for (nonce, key) in [(7, "committed"), (8, "unused")] {
        let (_, found) = network.get(0, &format!("/v1/venues/0/nonces/{nonce}")).await;
        assert!(found[key].is_object(), "{found}");
        let lookup: Lookup = serde_json::from_value(found).unwrap();
        lookup.verify(&network.chain, VenueId(0), Nonce(nonce)).unwrap();
    }
}

#[tokio::test]
async fn a_batch_that_loses_a_nonce_gets_the_winners_receipt() {
    let network = Network::start().await;
    let noops =
        |first, count| network.sign(network.terms(first), &vec![Transaction::Noop {}; count]);
    let (winner, together, later) = (noops(10, 3), noops(12, 2), noops(5, 20));

    let mut replies = network.submit(0, &[winner, together], WAIT).await;
    replies.extend(network.submit(1, &[later], WAIT).await);
    for reply in &replies[1..] {
        let Reply::Final(Answer::Superseded(theirs)) = reply else { panic!("{reply:?}") };
        assert_eq!(theirs.result, receipt(&replies[0]).result);
    }
}

#[tokio::test]
async fn an_early_batch_is_dropped_and_commits_when_sent_again_in_its_turn() {
    let network = Network::start().await;
    let first = network.sign(network.terms(0), &[pay(0, 1, 5)]);
    let second =
        network.sign(BatchTerms { after: Some(Nonce(0)), ..network.terms(1) }, &[pay(0, 1, 5)]);

    let dropped = Reply::NotFinal(Progress::Dropped(DropReason::AfterUnused));
    assert_eq!(network.submit(0, from_ref(&second), WAIT).await, [dropped]);
    let replies = network.submit(0, &[first, second], WAIT).await;
    let positions = replies.iter().map(|reply| receipt(reply).result.first_position.0);
    assert_eq!(positions.collect::<Vec<_>>(), [0, 1]);
}

#[tokio::test]
async fn an_expired_batch_gets_proof_of_it() {
    let network = Network::start().await;
    let terms = BatchTerms { valid_until: wall_clock() - 60_000, ..network.terms(0) };
    let replies = network.submit(0, &[network.sign(terms, &[pay(0, 1, 5)])], WAIT).await;
    assert!(matches!(replies[..], [Reply::Final(Answer::Expired(_))]));
}

#[tokio::test]
async fn a_standby_proposes_a_batch_that_nobody_else_has() {
    let network = Network::start().await;
    let batch = network.sign(network.terms(0), &[pay(0, 1, 5)]);
    let standby = network.client().await.validator(ValidatorId(2));
    let mut replies = standby.submit(vec![batch], Duration::from_millis(200), WAIT).await.unwrap();
    receipt(&replies.next().await.unwrap().unwrap().1);
}

#[tokio::test]
async fn thousands_of_one_transaction_batches_each_get_their_own_receipt() {
    let network = Network::start().await;
    let single = |nonce| network.sign(network.terms(nonce), &[Transaction::Noop {}]);
    let batches: Vec<_> = (0..5000).map(single).collect();
    for (nonce, reply) in (0..).zip(network.submit(0, &batches, WAIT).await) {
        assert_eq!(receipt(&reply).result.first_nonce, Nonce(nonce));
    }
}
