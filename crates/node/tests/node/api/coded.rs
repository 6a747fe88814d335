//! A chain that previews coded parcels.

use tidewater_client::*;
use tidewater_types::api::{Awaited, BINARY};
use tidewater_types::*;
use tokio::time::timeout;

use super::network::*;

pub async fn start() -> Network {
    Network::start_under(Protocol { preview: Preview::PARCELS, ..Protocol::default() }, |_| {})
        .await
}

#[tokio::test]
async fn a_cycle_of_many_stripes_is_paid_once_and_in_order_with_a_validator_down() {
    let mut network = start().await;
    network.stop(0);
    // One sum goes round three accounts, so a batch that runs out of turn fails.
    let hop = |at: u32| pay(at % 3, (at + 1) % 3, 3 * BALANCE as i64);
    let gather = [1, 2].map(|from| pay(from, 0, BALANCE as i64));
    let cycle = Cycle::new(gather.into_iter().chain((0..60_000).map(hop)).collect());
    let mut results = Vec::new();
    for journal in ["first", "second"].map(|name| network.folder().join(name)) {
        let venue =
            Venue::open(network.client().await, VenueId(0), venue_key(0), &journal).unwrap();
        let settled = timeout(PATIENCE, venue.settle(1, cycle.clone())).await.unwrap().unwrap();
        results.push(Vec::from_iter(settled.iter().map(|it| it.receipt().unwrap().result.clone())));
    }
    assert!(results[0].iter().all(|result| result.outcomes.failed_count() == 0));
    assert_eq!(results[0], results[1]);
}

#[tokio::test]
async fn a_batch_that_was_dropped_commits_once_the_one_that_it_follows_has() {
    struct Drops(tokio::sync::Notify);
    impl Observer for Drops {
        fn observe(&self, observation: Observation<'_>) {
            if let Observation::Told { progress: api::Progress::Dropped(_), .. } = observation {
                self.0.notify_one();
            }
        }
    }
    let (network, drops) = (start().await, std::sync::Arc::new(Drops(Default::default())));
    let venue =
        network.venue(0, Options { observer: Some(drops.clone()), ..Options::default() }).await;
    let terms = [network.terms(0), BatchTerms { after: Some(Nonce(0)), ..network.terms(1) }];
    let [first, second] = terms.map(|terms| [network.sign(terms, &[pay(0, 1, 1)])]);
    let late = async {
        drops.0.notified().await;
        venue.client().submit(&first).await
    };
    let both = async { tokio::try_join!(late, venue.client().submit(&second)) };
    let (first, second) = timeout(PATIENCE, both).await.unwrap().unwrap();
    assert!(first[0].receipt().is_some() && second[0].receipt().is_some());
}

#[tokio::test]
async fn strangers_pieces_and_garbled_requests_are_refused_with_the_reason() {
    let network = start().await;
    let batch = network.sign(network.terms(0), &[pay(0, 1, 1)]);
    let (_, description) = network.get(0, "/openapi.json").await;
    let trailing = (vec![Awaited::of(&batch)], 0u8).encode();
    for (path, body, reason) in [
        ("pieces", batch.encode(), "only from its venue"),
        ("answers", trailing, "must name up to"),
    ] {
        assert!(description["paths"][format!("/v1/{path}")]["post"].is_object());
        let (status, refusal) = network.http(0, &format!("POST /v1/{path}"), BINARY, &body).await;
        assert!((400..500).contains(&status) && refusal.to_string().contains(reason), "{refusal}");
    }
}

#[tokio::test]
async fn a_client_that_has_no_key_to_code_with_sends_a_batch_whole() {
    let network = start().await;
    let (client, batch) =
        (network.client().await, [network.sign(network.terms(0), &[pay(0, 1, 1)])]);
    let settled = timeout(PATIENCE, client.submit(&batch)).await.unwrap().unwrap();
    assert!(settled[0].receipt().is_some());
}
