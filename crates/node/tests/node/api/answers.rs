//! Every batch gets a final answer that verifies, and the same one from every validator.

use std::slice::from_ref;
use std::time::Duration;

use serde_json::json;
use tidewater_node::wall_clock;
use tidewater_types::api::*;
use tidewater_types::protocol::ceilings::FIRST_CEILING;
use tidewater_types::*;

use super::network::*;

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
    let short = Shortfalls::new(vec![Shortfall { account: AccountId(0), shortfall: 4005 }]);
    let short = Outcome::Failed(Failure::Short(short.unwrap()));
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
    let terms = BatchTerms { deadline: Some((wall_clock() - 60_000).into()), ..network.terms(0) };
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

/// A batch of one no-op that has a part. Its cosigner is venue 1, if it has a number for that.
fn numbered(network: &Network, venue: u16, first: Nonce, spare: u64, numbers: &[u64]) -> Batch {
    let (chain, cosigners) = (&network.chain, &[VenueId(1)][..numbers.len()]);
    let terms = BatchTerms { venue: VenueId(venue), ..network.terms(first.0) };
    let part = Some(Part { cycle: Digest([7; 32]), spare, numbers: numbers.into() });
    let noop = [Transaction::Noop {}];
    let batch = Batch::of_cycle(chain, &venue_key(venue), terms, part, cosigners, &noop).unwrap();
    if numbers.is_empty() {
        batch
    } else {
        batch.cosigned(chain, VenueId(1), &venue_key(1)).unwrap()
    }
}

#[tokio::test]
async fn a_trade_answers_for_every_nonce_of_every_signer_even_from_the_disk() {
    let mut network = Network::start().await;
    let (ours, theirs) = (Nonce::all_of(1 << 40), Nonce::all_of(FIRST_CEILING - 1));
    let trade = |first, spare| numbered(&network, 0, first, spare, &[FIRST_CEILING - 1]);
    let (trade, again) = (trade(*ours.start(), (1 << 20) - 1), trade(Nonce(0), 0));
    let paid = receipt(&network.submit(0, &[trade], WAIT).await[0]).result.clone();
    let dropped = Reply::NotFinal(Progress::Dropped(DropReason::OtherCycle));
    assert_eq!(network.submit(0, &[again], WAIT).await, [dropped]);

    network.restart(1);
    for id in 0..VALIDATORS {
        let rivals = [(0, *ours.end(), 0), (1, *theirs.start() - 9, 9), (1, *theirs.end(), 0)];
        let rivals =
            rivals.map(|(venue, first, spare)| numbered(&network, venue, first, spare, &[]));
        for reply in network.submit(id, &rivals, WAIT).await {
            let Reply::Final(Answer::Superseded(taker)) = reply else { panic!("{reply:?}") };
            assert_eq!(taker.result, paid);
        }
        for (venue, nonce) in [(0, ours.end()), (1, theirs.end())] {
            let (_, found) = network.get(id, &format!("/v1/venues/{venue}/nonces/{nonce}")).await;
            assert_eq!(found["committed"]["result"]["first_nonce"], ours.start().to_string());
            let lookup: Lookup = serde_json::from_value(found).unwrap();
            lookup.verify(&network.chain, VenueId(venue), *nonce).unwrap();
        }
    }
}

#[tokio::test]
async fn json_never_has_a_nonce_that_a_reader_could_round() {
    let network = Network::start().await;
    let first = *Nonce::all_of(1 << 40).start() + 1;
    let batch = numbered(&network, 0, first, 2, &[]);
    let mut body = json!({"batches": [BatchJson::from(&batch)]});
    assert_eq!(body["batches"][0]["first_nonce"], "1152921504606846977");
    body["batches"][0]["first_nonce"] = first.0.into();
    let (_, sent) = network.post_json("/v1/batches?wait_ms=30000", &body).await;
    let receipt = &sent["replies"][0]["final"]["committed"];
    assert_eq!(receipt["result"]["first_nonce"], "1152921504606846977");
    let height = &receipt["certified"]["header"]["height"];
    let (_, leaf) = network.get(0, &format!("/v1/venues/0/nonces?min_height={height}")).await;
    assert_eq!(leaf["used"], json!([["1152921504606846977", "1152921504606846979"]]));
    assert_eq!(leaf["open"], json!([[1u64 << 40, Digest([7; 32])]]));
}
