//! The metrics by peer and by venue.

use tidewater_client::{Cycle, Options};

use super::network::*;

async fn metric(network: &Network, series: &str) -> Option<u64> {
    let (_, metrics) = network.get(0, "/metrics").await;
    let prefix = format!("tidewater_{series} ");
    metrics.as_str()?.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

#[tokio::test]
async fn the_metrics_say_which_venue_traded_and_which_peer_went_away() {
    let mut network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    venue.settle(Cycle::new(vec![pay(0, 1, 1); 3])).unwrap().await.unwrap();
    let of_venue = async |name, id| metric(&network, &format!("{name}{{venue=\"{id}\"}}")).await;
    eventually(async || of_venue("venue_transactions_total", 0).await == Some(3)).await;
    assert_eq!(of_venue("venue_batches_total", 0).await, Some(1));
    assert_eq!(of_venue("venue_transactions_total", 1).await, Some(0));

    let heard = async || metric(&network, "peer_received_bytes_total{peer=\"3\"}").await > Some(0);
    eventually(heard).await;
    network.stop(3);
    let of_peer = async |name, id| metric(&network, &format!("{name}{{peer=\"{id}\"}}")).await;
    eventually(async || of_peer("peer_connected", 3).await == Some(0)).await;
    eventually(async || of_peer("peer_connected", 2).await == Some(1)).await;
    assert!(of_peer("peer_links_lost_total", 3).await > Some(0));
    assert_eq!(of_peer("peer_connected", 0).await, None);
}
