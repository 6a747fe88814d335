//! A cycle runs in its order, and its id is recognised whichever release began it, and however.

use std::fs;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::FutureExt;
use tidewater_client::*;
use tidewater_types::api::{Answer, Reply};
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

const BATCHES: usize = 4;

/// Each batch pays 1, and nothing else.
fn transactions() -> Vec<Instruction> {
    let batch = [vec![pay(0, 1, 1)], vec![Transaction::Noop {}; 1023]].concat();
    vec![batch; BATCHES].concat().into_iter().map(Into::into).collect()
}

/// The batches that the first release signs, by the rules of `docs/reference/formats.md`.
fn as_first_released(network: &Network, id: u64, ordered: bool) -> Vec<Batch> {
    let (all, mut bytes) = (transactions(), (ordered, BATCHES).encode().to_vec());
    all.chunks(1024).for_each(|cut| wire::put_list(cut, &mut bytes));
    let cycle = Domain::new("tidewater/cycle").hash(&bytes);
    let sign = |(index, cut): (usize, &[Instruction])| {
        let first = (id << 20) + 1024 * index as u64;
        let after = (ordered && index > 0).then(|| Nonce(first - 1));
        let spare = if index + 1 == BATCHES { (1 << 20) - all.len() as u64 } else { 0 };
        let part = Some(Part { cycle, spare, numbers: Vec::new() });
        let terms = BatchTerms { after, ..network.terms(first) };
        Batch::of_cycle(&network.chain, &venue_key(0), terms, part, &[], cut).unwrap()
    };
    all.chunks(1024).enumerate().map(sign).collect()
}

/// Ends the call just before a batch with this digest is sent, which is once the journal has it.
struct Crash(Digest);

impl Observer for Crash {
    fn observe(&self, observation: Observation<'_>) {
        if let Observation::Sent { batches, .. } = observation
            && batches[0].part().is_some_and(|part| part.cycle == self.0)
        {
            resume_unwind(Box::new(()));
        }
    }
}

async fn open(network: &Network, journal: &str, options: Options) -> Venue {
    let client = network.client_with(options).await;
    Venue::open(client, VenueId(0), venue_key(0), &network.folder().join(journal)).unwrap()
}

async fn settle(venue: &Venue, id: u64, cycle: Cycle) -> Vec<BatchResult> {
    let settled = timeout(PATIENCE, venue.settle(id, cycle)).await.unwrap().unwrap();
    settled.iter().map(|one| one.receipt().unwrap().result.clone()).collect()
}

#[tokio::test]
async fn every_payment_that_is_covered_in_the_cycles_order_succeeds() {
    let network = Network::start().await;
    let venue = open(&network, "journal", Options::default()).await;
    // One sum goes round three accounts, so no batch begins where the one before it began.
    let hop = |at: u32| pay(at % 3, (at + 1) % 3, 3 * BALANCE as i64);
    let gather = [1, 2].map(|from| pay(from, 0, BALANCE as i64));
    let cycle = Cycle::new(gather.into_iter().chain((0..60_000).map(hop)).collect());
    let results = settle(&venue, 1, cycle).await;
    assert!(results.iter().all(|result| result.outcomes.iter().all(|one| one == Outcome::Ok)));
}

#[tokio::test]
async fn an_id_that_the_first_release_began_is_finished_in_order_and_paid_once() {
    let network = Network::start().await;
    let cases: [(bool, &[usize]); 5] =
        [(false, &[]), (false, &[1]), (false, &[0, 1, 2, 3]), (true, &[0]), (true, &[0, 1, 2, 3])];
    let mut id = 0;
    for ((ordered, paid), has_journal) in cases.iter().flat_map(|it| [(*it, false), (*it, true)]) {
        id += 1;
        let (old, journal) = (as_first_released(&network, id, ordered), format!("journal-{id}"));
        for &index in paid {
            let replies = network.submit(0, &old[index..=index], WAIT).await;
            assert!(matches!(replies[..], [Reply::Final(Answer::Committed(_))]));
        }
        if has_journal {
            // This leaves the entry that the first release writes: its digest, and its `after`.
            let observer = Arc::new(Crash(old[0].part().unwrap().cycle));
            let options = Options { observer: Some(observer), ..Options::default() };
            let venue = open(&network, "crashed", options).await;
            let begun = venue.settle(id, Cycle { ordered, ..Cycle::new(transactions()) });
            assert!(AssertUnwindSafe(begun).catch_unwind().await.is_err());
            assert_eq!(venue.unfinished().await, [id]);
            fs::rename(network.folder().join("crashed"), network.folder().join(&journal)).unwrap();
        }

        let venue = open(&network, &journal, Options::default()).await;
        let settled = timeout(PATIENCE, venue.settle(id, Cycle::new(transactions()))).await;
        for (index, one) in settled.unwrap().unwrap().iter().enumerate() {
            assert!(one.receipt().is_some());
            match paid.contains(&index) {
                true => assert_eq!(one.batch.digest(), old[index].digest()),
                false => assert_eq!(one.batch.terms().after.is_some(), index > 0),
            }
        }
        let unordered = Cycle { ordered: false, ..Cycle::new(transactions()) };
        let again = settle(&venue, id, unordered).await;
        assert_eq!(again, settle(&venue, id, Cycle::new(transactions())).await);
        assert_eq!(venue.unfinished().await, [0; 0]);

        network.submit(0, &old, WAIT).await;
        let payee = venue.client().account(AccountId(1)).await.unwrap().value.unwrap();
        assert_eq!(payee.balance, BALANCE + id * BATCHES as u64);
    }
}

/// Counts the batches that leave for any validator.
#[derive(Default)]
struct Sent(AtomicUsize);

impl Observer for Sent {
    fn observe(&self, observation: Observation<'_>) {
        if let Observation::Sent { batches, .. } = observation {
            self.0.fetch_add(batches.len(), Relaxed);
        }
    }
}

#[tokio::test]
async fn a_large_cycle_that_is_repeated_without_its_journal_is_not_sent_over_and_over() {
    let network = Network::start().await;
    let cycle = || Cycle::new(vec![pay(0, 1, 1); 100 * 1024]);
    let paid = settle(&open(&network, "lost", Options::default()).await, 1, cycle()).await;
    let sent = Arc::<Sent>::default();
    let options = Options { observer: Some(sent.clone()), ..Options::default() };
    assert!(settle(&open(&network, "new", options).await, 1, cycle()).await == paid);
    assert!(sent.0.load(Relaxed) <= 2 * usize::from(VALIDATORS) * paid.len(), "{:?}", sent.0);
}
