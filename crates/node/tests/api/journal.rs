//! A venue with a journal pays each id once, wherever it crashes.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidewater_client::*;
use tidewater_types::api::{Answer, Progress, Reply};
use tidewater_types::*;
use tokio::time::timeout;

use crate::network::*;

/// Keeps the journal as it is whenever batches leave: what a crash at that moment would leave.
struct Crashes {
    journal: PathBuf,
    images: Mutex<Vec<Vec<u8>>>,
    last_sent: Mutex<Vec<Batch>>,
}

impl Observer for Crashes {
    fn observe(&self, observation: Observation<'_>) {
        if let Observation::Sent { batches, .. } = observation {
            let image = fs::read(&self.journal).unwrap();
            for bytes in batches.iter().filter(|batch| !batch.is_fence()).map(Batch::bytes) {
                assert!(image.windows(bytes.len()).any(|part| part == bytes), "sent unrecorded");
            }
            *self.last_sent.lock().unwrap() = batches.to_vec();
            self.images.lock().unwrap().push(image);
        }
    }
}

async fn open(network: &Network, name: &str, valid_for: Duration) -> (Venue, Arc<Crashes>) {
    let (images, last_sent) = Default::default();
    let crashes = Arc::new(Crashes { journal: network.folder().join(name), images, last_sent });
    let options = Options { valid_for, observer: Some(crashes.clone()), ..Options::default() };
    let client = network.client_with(options).await;
    (Venue::open(client, VenueId(0), venue_key(0), &crashes.journal).unwrap(), crashes)
}

async fn settle(venue: &Venue, id: &str, cycle: Cycle) -> Result<Vec<Receipt>, Error> {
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
async fn abandon(venue: &Venue, crashes: &Crashes, id: &str, cycle: Cycle) {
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
    let (venue, crashes) = open(&network, "journal", PATIENCE).await;
    let first = settle(&venue, "finished", payments(1)).await.unwrap();
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    abandon(&venue, &crashes, "unheard", payments(10)).await;
    let unheard = crashes.last_sent.lock().unwrap().clone();
    abandon(&venue, &crashes, "lost", payments(100)).await;
    drop(venue);
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
    network.submit(0, &unheard, Duration::from_secs(30)).await;

    let (venue, crashes) = open(&network, "journal", PATIENCE).await;
    assert_eq!(credited(&venue).await, 11);
    assert_eq!(settle(&venue, "finished", payments(1)).await.unwrap(), first);
    assert!(crashes.images.lock().unwrap().is_empty(), "a finished cycle was sent");
    assert_eq!(venue.unfinished().await, ["unheard", "lost"]);
    assert!(venue.resume("unheard").await.unwrap()[0].receipt().is_some());
    settle(&venue, "lost", payments(100)).await.unwrap();
    assert_eq!(settle(&venue, "new", payments(1)).await.unwrap()[0].result.first_nonce, Nonce(111));
    assert_eq!(credited(&venue).await, 112);
    drop(venue);
    assert!(open(&network, "journal", PATIENCE).await.0.unfinished().await.is_empty());
}

#[tokio::test]
async fn a_batch_that_is_signed_again_is_still_the_venues_own_after_a_crash() {
    let network = Network::start().await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    let (venue, crashes) = open(&network, "journal", Duration::ZERO).await;
    abandon(&venue, &crashes, "a", payments(2)).await;
    let (client, expired) = (venue.client().clone(), tidewater_node::wall_clock());
    drop(venue);
    eventually(async || client.latest_header().await.unwrap().header.timestamp > expired).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));

    // Two calls at once must not each sign it again.
    let (venue, crashes) = open(&network, "journal", PATIENCE).await;
    let call = async || settle(&venue, "a", payments(2)).await.unwrap();
    let (receipts, same) = tokio::join!(call(), call());
    assert_eq!(receipts, same);
    let images = crashes.images.lock().unwrap().clone();
    assert_ne!(images.first(), images.last(), "it was not signed again");

    fs::write(network.folder().join("crashed"), images.last().unwrap()).unwrap();
    let (crashed, _) = open(&network, "crashed", PATIENCE).await;
    assert_eq!(crashed.stage("a").await, Stage::Unfinished);
    assert_eq!(settle(&crashed, "a", payments(2)).await.unwrap()[0].result, receipts[0].result);
    assert_eq!(credited(&crashed).await, 2);
}

#[tokio::test]
async fn an_id_belongs_to_one_cycle_and_a_key_to_one_journal() {
    let network = Network::start().await;
    let client = network.client().await;
    let open = |name| {
        Venue::open(client.clone(), VenueId(0), venue_key(0), &network.folder().join(name)).unwrap()
    };
    let venue = open("journal");
    let two = || Cycle { max_batch: Some(1), ..payments(2) };
    let [a, b] = ["a", "b"].map(|id| {
        let venue = venue.clone();
        tokio::spawn(async move { settle(&venue, id, two()).await.unwrap() })
    });
    assert_ne!(a.await.unwrap(), b.await.unwrap());
    assert_eq!(settle(&venue, "a", payments(2)).await.unwrap().len(), 2, "cuts are not content");
    for (id, cycle, code) in [
        ("a", payments(1), "id_reused"),
        ("a", payments(3), "id_reused"),
        ("a", Cycle::new(vec![pay(0, 1, 2); 2]), "id_reused"),
        ("a", Cycle { ordered: true, ..two() }, "id_reused"),
        ("", payments(1), "bad_cycle"),
        ("c", Cycle { first_nonce: Some(Nonce(9)), ..payments(1) }, "bad_cycle"),
        ("c", Cycle::new(vec![pay(0, 0, 1)]), "malformed_transaction"),
    ] {
        assert_eq!(settle(&venue, id, cycle).await.unwrap_err().code(), code);
    }
    assert_eq!(venue.resume("c").await.unwrap_err().code(), "unknown_id");

    let second = open("second");
    assert_eq!(settle(&second, "a", two()).await.unwrap_err().code(), "journal_behind");
    let (path, history) = (network.folder().join("second"), History::new(VenueId(0)));
    assert!(!path.exists(), "a journal was made for a key that has settled");
    let (second, found) =
        Venue::recover(client.clone(), venue_key(0), &path, history).await.unwrap();
    assert_eq!((found.recovered, found.unfinished.len()), (2, 0));
    assert_eq!(
        settle(&second, "a", two()).await.unwrap(),
        settle(&venue, "a", two()).await.unwrap()
    );
    assert_eq!(settle(&second, "b", payments(3)).await.unwrap_err().code(), "id_reused");
    settle(&second, "c", payments(1)).await.unwrap();
    assert_eq!(credited(&second).await, 5);
}

#[tokio::test]
async fn an_old_read_from_the_nearest_validator_does_not_hide_that_a_journal_is_behind() {
    let network = Network::start().await;
    let (venue, _) = open(&network, "journal", PATIENCE).await;
    let validator = |id| venue.client().validator(ValidatorId(id));
    eventually(async || validator(0).used_nonces(VenueId(0)).await.is_ok()).await;
    network.set_manner(0, Manner::Stale(None));
    validator(0).used_nonces(VenueId(0)).await.unwrap();
    settle(&venue, "a", payments(1)).await.unwrap();
    settle(&venue, "b", payments(1)).await.unwrap();
    let height = venue.client().verified_height();
    for id in 0..VALIDATORS {
        eventually(async || validator(id).at_least(height).latest_header().await.is_ok()).await;
    }

    let delays = [0, 60, 60, 60].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let path = network.folder().join("forgetful");
    let forgetful = Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
    let refusal = timeout(PATIENCE, forgetful.settle("b", payments(1))).await.unwrap().err();
    assert_eq!(refusal.map(|error| error.code()), Some("journal_behind"));
}

/// The file has entries and is no copy, as after a rollback of its whole disk.
#[tokio::test]
async fn an_old_read_does_not_hide_that_a_journal_with_entries_is_behind() {
    let network = Network::start().await;
    let path = network.folder().join("journal");
    let open = |client| Venue::open(client, VenueId(0), venue_key(0), &path).unwrap();
    let client = network.client().await;
    settle(&open(client.clone()), "a", payments(1)).await.unwrap();
    let validator = |id| client.validator(ValidatorId(id));
    eventually(async || validator(0).used_nonces(VenueId(0)).await.is_ok()).await;
    network.set_manner(0, Manner::Stale(None));
    validator(0).used_nonces(VenueId(0)).await.unwrap();
    let forgotten = Sender::new(client.clone(), VenueId(0), venue_key(0), Nonce(1)).unwrap();
    forgotten.settle(payments(1)).unwrap().await.unwrap();
    let height = client.verified_height();
    for id in 1..VALIDATORS {
        eventually(async || validator(id).at_least(height).latest_header().await.is_ok()).await;
    }

    let delays = [0, 60, 60, 60].map(Duration::from_millis).into();
    let venue = open(network.client_with(Options { delays, ..Options::default() }).await);
    let refusal = timeout(PATIENCE, venue.check_journal()).await.unwrap().err();
    assert_eq!(refusal.map(|error| error.code()), Some("journal_behind"));
}

async fn recover(network: &Network, name: &str) -> (Venue, Recovery) {
    let (client, path) = (network.client().await, network.folder().join(name));
    let recovery = Venue::recover(client, venue_key(0), &path, History::new(VenueId(0)));
    timeout(PATIENCE, recovery).await.unwrap().unwrap()
}

/// The batches are valid for an hour, as a fast clock would make them.
#[tokio::test]
async fn a_recovery_ends_whatever_an_older_journal_has_signed_or_will_sign() {
    let (network, wait) = (Network::start().await, Duration::from_secs(30));
    let (old, crashes) = open(&network, "old", Duration::from_secs(3600)).await;
    old.check_journal().await.unwrap();
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Sits));
    abandon(&old, &crashes, "other", payments(5)).await;
    abandon(&old, &crashes, "rent", payments(1)).await;
    (0..VALIDATORS).for_each(|id| network.set_manner(id, Manner::Honest));
    let kept = crashes.last_sent.lock().unwrap().clone();
    let (venue, terms) = (VenueId(1), network.terms(0));
    let (key, noop) = (venue_key(1), [Transaction::Noop {}]);
    let theirs =
        Batch::draft(&network.chain, &key, BatchTerms { venue, ..terms }, &[VenueId(0)], &noop);
    let cosigned = theirs.unwrap().cosigned(&network.chain, VenueId(0), &venue_key(0)).unwrap();

    let (new, found) = recover(&network, "new").await;
    assert_eq!(found.generation, Generation(1));
    settle(&new, "rent", payments(1)).await.unwrap();
    let replies = network.submit(0, &kept, wait).await;
    assert!(matches!(replies[..], [Reply::Final(Answer::Expired(_))]), "{replies:?}");
    let replies = network.submit(0, &[cosigned], Duration::from_secs(3)).await;
    assert!(matches!(replies[..], [Reply::NotFinal(Progress::Pending | Progress::Dropped(_))]));

    let refusal = settle(&old, "rent", payments(1)).await;
    assert!(matches!(refusal, Err(Error::Fenced(Generation(1), _))), "{refusal:?}");
    assert!(matches!(settle(&old, "more", payments(1)).await, Err(Error::Fenced(..))));
    assert_eq!(old.stage("more").await, Stage::New, "it has signed again");
    assert_eq!(credited(&new).await, 1);
    assert_eq!(new.client().used_nonces(venue).await.unwrap().value.runs().len(), 0);
}

#[tokio::test]
async fn recoveries_that_race_get_a_generation_each_and_only_the_last_can_pay() {
    let network = Network::start().await;
    let all = tokio::join!(recover(&network, "a"), recover(&network, "b"), recover(&network, "c"));
    let mut all = <[_; 3]>::from(all);
    all.sort_by_key(|(_, found)| found.generation);
    assert!(all.is_sorted_by(|(_, one), (_, next)| one.generation < next.generation));
    for (place, (venue, _)) in all.iter().enumerate() {
        let paid = settle(venue, "rent", payments(1)).await;
        assert_eq!(paid.err().map(|error| error.code()), (place < 2).then_some("journal_behind"));
    }
    assert_eq!(credited(&all[2].0).await, 1);
}
