//! Validators obey the `[timers]` of their config. Each test lengthens a timer, so a slow machine
//! cannot fail it.

use std::time::{Duration, Instant};

use super::network::{Network, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn rounds_are_no_shorter_than_the_operators_have_set() {
    let (started, min_round_ms) = (Instant::now(), 300);
    let timers = [("min_round_ms", min_round_ms), ("round_ms", 1000), ("stall_ms", 2000)];
    let network = Network::start_with(|config| config.timers = timers.into()).await;
    let round = async || network.get(0, "/v1/status").await.1["round"].as_u64().unwrap();
    eventually(async || round().await > 20).await;
    let took = started.elapsed();
    assert!(took >= Duration::from_millis(19 * min_round_ms), "20 rounds in {took:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_waits_for_its_height_as_long_as_the_operator_has_set() {
    let network =
        Network::start_with(|config| config.timers = [("api_read_ms", 5000)].into()).await;
    let asked = Instant::now();
    let (_, refusal) = network.get(0, "/v1/headers/latest?min_height=1000000").await;
    assert_eq!(refusal["code"], "not_held", "{refusal}");
    assert!(asked.elapsed() >= Duration::from_secs(5));
}
