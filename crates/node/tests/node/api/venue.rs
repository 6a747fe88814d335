//! The client library settles every cycle exactly once, whatever validators do.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_client::*;
use tidewater_types::api::Answer;
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

/// Keeps the name of each observation, and whose it was.
#[derive(Default)]
struct Diary(Mutex<Vec<(&'static str, u16)>>);

impl Observer for Diary {
    fn observe(&self, observation: Observation<'_>) {
        self.0.lock().unwrap().push(match observation {
            Observation::Signed(_) => ("signed", 0),
            Observation::Sent { validator, .. } => ("sent", validator.0),
            Observation::Answered { validator, .. } => ("answered", validator.0),
            Observation::Told { validator, .. } => ("told", validator.0),
            Observation::Failed { validator, .. } => ("failed", validator.0),
        });
    }
}

impl Diary {
    fn of(&self, kind: &str) -> Vec<u16> {
        let entries = self.0.lock().unwrap();
        entries.iter().filter(|entry| entry.0 == kind).map(|entry| entry.1).collect()
    }
}

/// Options under which validator 0 is the nearest, and 3 the furthest.
fn observed(escape: Escape) -> (Options, Arc<Diary>) {
    let diary = Arc::new(Diary::default());
    let options = Options {
        escape,
        delays: [0, 60, 120, 180].map(Duration::from_millis).into(),
        observer: Some(diary.clone()),
        ..Options::default()
    };
    (options, diary)
}

fn no_standbys(overdue_ms: u64) -> Escape {
    Escape { standbys: 0, overdue: Duration::from_millis(overdue_ms), ..Escape::default() }
}

async fn settle(venue: &Sender, cycle: Cycle) -> Vec<Settled> {
    timeout(PATIENCE, venue.settle(cycle).unwrap()).await.unwrap().unwrap()
}

async fn credited(venue: &Sender) -> u64 {
    venue.client().account(AccountId(1)).await.unwrap().value.unwrap().balance - BALANCE
}

fn payments(count: usize) -> Cycle {
    Cycle::new(vec![pay(0, 1, 1); count])
}

#[tokio::test]
async fn a_large_cycle_is_cut_into_full_batches_whose_receipts_stand_alone() {
    let network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    let settled = settle(&venue, payments(30_000)).await;
    assert_eq!(settled.len(), 30);
    for (number, one) in (0..).zip(&settled) {
        assert_eq!(one.batch.terms().first_nonce, Nonce(number * 1024));
        one.answer.verify(&network.chain, &one.batch).unwrap();
    }
    assert_eq!(credited(&venue).await, BALANCE);
    assert!(settle(&venue, Cycle::default()).await.is_empty());
}

#[tokio::test]
async fn an_ordered_cycle_commits_in_order_though_it_overflows_the_queue() {
    let network = Network::start_with(|config| config.queue_mb = 1).await;
    let venue = network.venue(0, Options::default()).await;
    let settled =
        settle(&venue, Cycle { ordered: true, max_batch: Some(1), ..payments(9000) }).await;
    let positions = settled.iter().map(|one| one.receipt().unwrap().result.first_position.0);
    assert!(positions.eq(0..9000));
}

#[tokio::test]
async fn forced_nonces_may_lose_and_leave_the_counter_alone() {
    let network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    let via = vec![ValidatorId(1), ValidatorId(3)];
    settle(&venue, Cycle { via, ..payments(3) }).await;
    let rival = settle(&venue, Cycle { first_nonce: Some(Nonce(2)), ..payments(5) }).await;
    assert!(matches!(rival[0].answer, Answer::Superseded(_)));
    assert_eq!(settle(&venue, payments(1)).await[0].batch.terms().first_nonce, Nonce(3));
    assert_eq!(credited(&venue).await, 4);
}

#[tokio::test]
async fn an_ordered_cycle_that_has_lost_a_nonce_does_not_wait_for_ever() {
    let network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    settle(&venue, Cycle { first_nonce: Some(Nonce(2)), ..payments(1) }).await;
    let stranded = venue.settle(Cycle { max_batch: Some(2), ..payments(6) }).unwrap();
    let error = timeout(PATIENCE, stranded).await.expect("it is stuck").unwrap_err();
    assert!(matches!(error, Error::Stranded(Nonce(3))), "{error}");
    assert_eq!(credited(&venue).await, 3);
}

#[tokio::test]
async fn every_escape_gets_past_validators_that_sit_on_a_batch() {
    let network = Network::start().await;
    (0..3).for_each(|id| network.set_manner(id, Manner::Sits));
    let at_once = Escape { standbys: 1, step: Duration::ZERO, ..Escape::default() };
    for (nonce, escape) in (0..).zip([no_standbys(200), Escape::default(), at_once]) {
        let (options, diary) = observed(escape);
        let venue = network.venue(0, options).await;
        let settled =
            settle(&venue, Cycle { first_nonce: Some(Nonce(nonce)), ..payments(1) }).await;
        assert_eq!(diary.of("sent")[0], 0, "the nearest is asked first");
        assert_eq!(settled[0].validator, Some(ValidatorId(3)));
        assert_eq!(credited(&venue).await, nonce + 1);
    }
}

#[tokio::test]
async fn busy_validators_are_not_hounded_while_another_holds_the_batch() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Sits);
    (1..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Busy));
    let (options, diary) = observed(Escape::default());
    let venue = network.venue(0, options).await;
    let mut settlement = venue.settle(payments(1)).unwrap();

    // Four first requests, and at most five widenings. A slow machine can only send fewer.
    assert!(timeout(Duration::from_secs(3), &mut settlement).await.is_err());
    let sent = diary.of("sent");
    assert!(sent.len() <= 9 && sent.iter().filter(|&&id| id == 0).count() == 1, "{sent:?}");

    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
    assert!(timeout(PATIENCE, settlement).await.unwrap().unwrap()[0].receipt().is_some());
}

#[tokio::test]
async fn a_liar_is_found_out_and_then_avoided() {
    let network = Network::start().await;
    network.set_manner(0, Manner::Lies);
    let (options, diary) = observed(no_standbys(10_000));
    let venue = network.venue(0, options).await;
    for _ in 0..2 {
        let settled = settle(&venue, payments(1)).await;
        settled[0].answer.verify(&network.chain, &settled[0].batch).unwrap();
    }
    assert_eq!(diary.of("failed"), [0]);
    assert_eq!(diary.of("sent"), [0, 1, 1]);
    assert_eq!(credited(&venue).await, 2);
}

#[tokio::test]
async fn a_batch_outlasts_an_outage_and_is_signed_and_paid_once() {
    let mut network = Network::start().await;
    let (options, diary) = observed(Escape::default());
    let venue = network.venue(0, options).await;
    (0..VALIDATORS).for_each(|id| network.stop(id));

    let settlement = tokio::spawn(venue.settle(payments(2)).unwrap());
    tokio::time::sleep(Duration::from_secs(3)).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    (0..VALIDATORS).for_each(|id| network.restart(id));
    for id in 0..VALIDATORS {
        network.until_healthy(id).await;
    }
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));

    let settled = timeout(PATIENCE, settlement).await.unwrap().unwrap().unwrap();
    assert_eq!(settled[0].receipt().unwrap().result.first_nonce, Nonce(0));
    assert_eq!((diary.of("signed").len(), settled[0].batch.terms().deadline), (1, None));
    assert_eq!(credited(&venue).await, 2);
}

#[tokio::test]
async fn a_cycle_that_cannot_be_sent_takes_no_nonce() {
    let network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    let wrong_key = Sender::new(venue.client().clone(), VenueId(1), venue_key(0), Nonce(0));
    assert!(matches!(wrong_key, Err(Error::WrongKey(_))));
    for cycle in [
        Cycle::new(vec![pay(0, 0, 1)]),
        Cycle { max_batch: Some(0), ..payments(1) },
        Cycle { via: vec![ValidatorId(VALIDATORS)], ..payments(1) },
        Cycle { first_nonce: Some(Nonce(u64::MAX)), ..payments(2) },
    ] {
        assert!(venue.settle(cycle).is_err());
    }
    assert_eq!(settle(&venue, payments(1)).await[0].batch.terms().first_nonce, Nonce(0));
}
