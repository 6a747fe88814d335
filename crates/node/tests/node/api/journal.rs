//! A venue with a journal pays each id once, wherever it crashes.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_client::*;
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

/// Keeps the journal as it is whenever batches leave: what a crash at that moment would leave.
struct Crashes {
    journal: PathBuf,
    images: Mutex<Vec<Vec<u8>>>,
    nonces: Mutex<Vec<Nonce>>,
}

impl Observer for Crashes {
    fn observe(&self, observation: Observation<'_>) {
        if let Observation::Sent { batches, .. } = observation {
            let image = fs::read(&self.journal).unwrap();
            for batch in batches {
                let (terms, bytes) = (batch.terms(), batch.bytes());
                assert!(image.windows(bytes.len()).any(|at| at == bytes), "sent unrecorded");
                self.nonces.lock().unwrap().push(terms.first_nonce);
            }
            self.images.lock().unwrap().push(image);
        }
    }
}

async fn open(network: &Network, name: &str, valid_for: Option<Duration>) -> (Venue, Arc<Crashes>) {
    let crashes = Arc::new(Crashes {
        journal: network.folder().join(name),
        images: <_>::default(),
        nonces: <_>::default(),
    });
    let options = Options { valid_for, observer: Some(crashes.clone()), ..Options::default() };
    let client = network.client_with(options).await;
    (Venue::open(client, VenueId(0), venue_key(0), &crashes.journal).unwrap(), crashes)
}

async fn settle(venue: &Venue, id: u64, cycle: Cycle) -> Result<Vec<Receipt>, Error> {
    let settled = timeout(PATIENCE, venue.settle(id, cycle)).await.unwrap()?;
    Ok(settled.iter().map(|one| one.receipt().unwrap().clone()).collect())
}

async fn credited(venue: &Venue) -> u64 {
    venue.client().account(AccountId(1)).await.unwrap().value.unwrap().balance - BALANCE
}

fn payments(count: usize) -> Cycle {
    Cycle::new(vec![pay(0, 1, 1); count])
}

/// Gives up on a cycle as soon as it has been sent.
async fn abandon(venue: &Venue, crashes: &Crashes, id: u64, cycle: Cycle) {
    let sent = || crashes.images.lock().unwrap().len();
    let before = sent();
    tokio::select! {
        _ = venue.settle(id, cycle) => panic!("it was answered"),
        () = eventually(async || sent() > before) => {}
    }
}

#[tokio::test]
async fn a_venue_that_crashes_resumes_without_paying_twice() {
    let network = Network::start().await;

    // One cycle finishes, one commits without the venue hearing of it, and one reaches nobody.
    let (venue, crashes) = open(&network, "journal", None).await;
    let first = settle(&venue, 0, payments(1)).await.unwrap();
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    abandon(&venue, &crashes, 2, payments(10)).await;
    abandon(&venue, &crashes, 1, payments(100)).await;
    drop(venue);
    let sendings = crashes.images.lock().unwrap().len();
    // The last request may still be on its way.
    let lost = ((VenueId(0), Nonce(1 << 20)), [0u8; 5]).encode().to_vec().leak();
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::SitsOn(lost)));
    fs::copy(&crashes.journal, network.folder().join("copy")).unwrap();
    let (twin, sent) = open(&network, "copy", None).await;
    twin.resume(2).await.unwrap();
    assert_eq!(credited(&twin).await, 11);
    assert!(sent.nonces.lock().unwrap().iter().all(|&nonce| nonce == Nonce(2 << 20)));
    assert_eq!(crashes.images.lock().unwrap().len(), sendings, "a dropped venue went on sending");
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));

    let (venue, crashes) = open(&network, "journal", None).await;
    assert_eq!(settle(&venue, 0, payments(1)).await.unwrap(), first);
    assert!(crashes.images.lock().unwrap().is_empty(), "a finished cycle was sent");
    assert_eq!(venue.unfinished().await, [2, 1]);
    assert!(venue.resume(2).await.unwrap()[0].receipt().is_some());
    settle(&venue, 1, payments(100)).await.unwrap();
    assert_eq!(settle(&venue, 3, payments(1)).await.unwrap()[0].result.first_nonce, Nonce(3 << 20));
    assert_eq!(credited(&venue).await, 112);
    drop(venue);
    assert!(open(&network, "journal", None).await.0.unfinished().await.is_empty());
}

#[tokio::test]
async fn a_batch_that_is_signed_again_is_still_the_venues_own_after_a_crash() {
    let network = Network::start().await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    let (venue, crashes) = open(&network, "journal", Some(Duration::ZERO)).await;
    abandon(&venue, &crashes, 1, payments(2)).await;
    let (client, expired) = (venue.client().clone(), tidewater_node::wall_clock());
    drop(venue);
    eventually(async || client.latest_header().await.unwrap().header.timestamp > expired).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));

    // Two calls at once must not each sign it again.
    let (venue, crashes) = open(&network, "journal", None).await;
    let call = async || settle(&venue, 1, payments(2)).await.unwrap();
    let (receipts, same) = tokio::join!(call(), call());
    assert_eq!(receipts, same);
    let images = crashes.images.lock().unwrap().clone();
    let batch = venue.resume(1).await.unwrap().swap_remove(0).batch;
    assert_eq!(batch.terms().deadline, None, "it was not signed again");

    fs::write(network.folder().join("crashed"), images.last().unwrap()).unwrap();
    let (crashed, _) = open(&network, "crashed", None).await;
    assert_eq!(crashed.stage(1).await, Stage::Unfinished);
    assert_eq!(settle(&crashed, 1, payments(2)).await.unwrap()[0].result, receipts[0].result);
    assert_eq!(credited(&crashed).await, 2);
}

#[tokio::test]
async fn an_id_belongs_to_one_cycle_in_every_journal() {
    let network = Network::start().await;
    let client = network.client().await;
    let open = |name| {
        Venue::open(client.clone(), VenueId(0), venue_key(0), &network.folder().join(name)).unwrap()
    };
    let venue = open("journal");
    let noops = |count| vec![Instruction::from(Transaction::Noop {}); count];
    let two = move || {
        Cycle::new([payments(1).transactions, noops(1023), payments(1).transactions].concat())
    };
    let [a, b] = [1, 2].map(|id| {
        let venue = venue.clone();
        tokio::spawn(async move { settle(&venue, id, two()).await.unwrap() })
    });
    assert_ne!(a.await.unwrap(), b.await.unwrap());
    let second = open("second");
    for (id, cycle, code) in [
        (1, payments(1), "id_reused"),
        (1, Cycle::new(two().transactions[..1024].to_vec()), "id_reused"),
        (1, Cycle::new([two().transactions, noops(1)].concat()), "id_reused"),
        (1, Cycle::new(vec![pay(0, 1, 2); 2]), "id_reused"),
        (1, Cycle::default(), "id_reused"),
        (1 << 44, payments(1), "bad_id"),
        (3, Cycle { first_nonce: Some(Nonce(9)), ..payments(1) }, "bad_cycle"),
        (3, Cycle { max_batch: Some(1), ..payments(2) }, "bad_cycle"),
        (3, Cycle::new(vec![pay(0, 0, 1)]), "malformed_transaction"),
    ] {
        for venue in [&venue, &second] {
            assert_eq!(settle(venue, id, cycle.clone()).await.unwrap_err().code(), code);
        }
    }
    assert_eq!(venue.resume(3).await.unwrap_err().code(), "unknown_id");
    assert_eq!(second.unfinished().await, [0; 0]);

    assert_eq!(settle(&second, 1, two()).await.unwrap(), settle(&venue, 1, two()).await.unwrap());
    assert_eq!(settle(&second, 2, payments(3)).await.unwrap_err().code(), "id_reused");
    let receipts = settle(&second, 3, payments(1)).await.unwrap();
    let unordered = Cycle { ordered: false, ..payments(1) };
    assert_eq!(settle(&venue, 3, unordered).await.unwrap(), receipts);
    settle(&second, 4, Cycle::default()).await.unwrap();
    assert_eq!(credited(&second).await, 5);
    let used = client.used_nonces(VenueId(0)).await.unwrap().value;
    assert!(used.runs().eq([Nonce(1 << 20)..=Nonce((5 << 20) - 1)]), "{used:?}");
}

#[tokio::test]
async fn an_old_read_from_the_nearest_validator_does_not_make_a_forgetful_journal_pay_again() {
    let network = Network::start().await;
    let (venue, crashes) = open(&network, "journal", None).await;
    let validator = |id| venue.client().validator(ValidatorId(id));
    settle(&venue, 1, payments(1)).await.unwrap();
    for copy in ["old", "older"] {
        fs::copy(&crashes.journal, network.folder().join(copy)).unwrap();
    }
    eventually(async || validator(0).used_nonces(VenueId(0)).await.is_ok()).await;
    network.set_manner(0, Manner::Stale(None));
    validator(0).used_nonces(VenueId(0)).await.unwrap();
    let receipts = settle(&venue, 2, payments(10)).await.unwrap();

    // Settling reads nothing, so only a withdrawal meets the old read.
    for (name, withdraws) in [("new", false), ("old", false), ("newer", true), ("older", true)] {
        let delays = [0, 60, 60, 60].map(Duration::from_millis).into();
        let client = network.client_with(Options { delays, ..Options::default() }).await;
        let path = network.folder().join(name);
        let forgetful = Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
        if withdraws {
            let paid = timeout(PATIENCE, forgetful.withdraw(2)).await.unwrap().unwrap();
            assert_eq!(paid[0].receipt().unwrap().result, receipts[0].result);
        }
        assert_eq!(
            settle(&forgetful, 2, payments(10)).await.unwrap()[0].result,
            receipts[0].result
        );
    }
    assert_eq!(credited(&venue).await, 11);
}
