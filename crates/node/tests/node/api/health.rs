//! A path that drops full packets stops no payment, and `/health` notices when something else does.

use std::time::{Duration, Instant};

use tidewater_client::{Cycle, Options};
use tidewater_types::ValidatorId;

use super::network::{Network, eventually, pay};

/// A vertex of four validators fits, and no packet of a parcel does, of any size.
const ONLY_VERTICES: usize = 380;
/// The narrowest path that is supported.
const NARROWEST: usize = 390;

async fn behind_a_path_of(bytes: usize) -> Network {
    Network::start_with(|config| {
        config.emulation.max_packet_bytes = Some(bytes);
        config.timers = match bytes {
            NARROWEST.. => [("unhealthy_after_ms", 2000)].into(),
            // No height fits, so one that started late could never catch up.
            _ => [("unhealthy_after_ms", 2000), ("hear_all_within_ms", 60_000)].into(),
        };
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_behind_a_path_that_drops_full_packets_settles() {
    let network = behind_a_path_of(1232).await;
    let venue = network.venue(0, Options::default()).await;
    venue.settle(Cycle::new(vec![pay(0, 1, 1); 3000])).unwrap().await.unwrap();
    let metrics = network.get(0, "/metrics").await.1;
    let metrics = metrics.as_str().unwrap();
    assert!(metrics.contains("tidewater_peer_packet_bytes{peer=\"1\"}"), "{metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn behind_the_narrowest_path_every_validators_heights_go_on_though_one_starts_late() {
    let mut network = behind_a_path_of(NARROWEST).await;
    network.stop(3);
    let venue = network.venue(0, Options::default()).await;
    venue.settle(Cycle::new(vec![pay(0, 1, 1); 1000])).unwrap().await.unwrap();
    let late = venue.client().verified_height() + 40;
    eventually(async || network.handle(0).recent().height() > late).await;
    network.restart(3);
    for id in 0..4 {
        eventually(async || network.handle(id).recent().height() > late + 10).await;
        network.until_healthy(id).await;
    }
}

/// No height fits such a path either, so a validator that once falls behind stays behind, and its
/// `/health` then gives that as the reason. The case in which every validator's heights go on is
/// tested in memory, in the validator's `slow_parcels`, and beside the API's `ailment`.
#[tokio::test(flavor = "multi_thread")]
async fn health_fails_when_an_accepted_batch_is_never_ordered() {
    let network = behind_a_path_of(ONLY_VERTICES).await;
    let stalled_s = async |id| {
        let metrics = network.get(id, "/metrics").await.1;
        let mut lines = metrics.as_str().unwrap().lines();
        let value = lines.find_map(|line| line.strip_prefix("tidewater_queue_stalled_seconds "));
        value.unwrap().parse::<f64>().unwrap()
    };
    network.until_healthy(0).await;

    let batch = network.sign(network.terms(0), &vec![pay(0, 1, 1); 1000]);
    let carrier = network.client().await.validator(ValidatorId(0));
    let _replies = carrier.submit(vec![batch], Duration::ZERO, Duration::ZERO).await.unwrap();
    let accepted = Instant::now();
    eventually(async || stalled_s(0).await > 4.0).await;
    assert!(accepted.elapsed() >= Duration::from_secs(2));
    let said = network.get(0, "/health").await.1.to_string();
    let reasons = ["has had none of them ordered", "heights behind", "has certified nothing"];
    assert!(reasons.iter().any(|reason| said.contains(reason)), "{said}");
    assert_eq!(stalled_s(1).await, 0.0);
}
