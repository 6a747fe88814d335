//! Mutual TLS, and what the operator lets strangers do.

use std::sync::Arc;

use serde_json::json;
use tidewater_client::{Client, Cycle, Error, Fault, LogStart, Options};
use tidewater_node::{NodeConfig, wall_clock};
use tidewater_types::api::{Code, Delegation, Identity};
use tidewater_types::*;

use super::network::*;

fn closed(config: &mut NodeConfig) {
    (config.strangers_may_read, config.strangers_may_submit) = (Some(false), Some(false));
}

fn reader(chain: &Chain, valid_until: Timestamp) -> Identity {
    let (key, venue) = (SecretKey::from_seed([77; 32]), (VenueId(1), &venue_key(1)));
    let delegation = Delegation::sign(chain, venue, key.public(), valid_until);
    Identity::reader(chain, key, delegation).unwrap()
}

fn as_(identity: Option<Identity>) -> Options {
    Options { identity, ..Options::default() }
}

#[tokio::test]
async fn a_closed_chain_over_tls_serves_venues_and_their_readers_and_no_stranger() {
    let network = Network::start_by("https", Protocol::default(), closed).await;
    let venue = network.venue(0, Options::default()).await;
    venue.settle(Cycle::new(vec![pay(0, 10, 7)])).unwrap().await.unwrap();

    let reader = network.client_with(as_(Some(reader(&network.chain, Timestamp(!0))))).await;
    let balance = async || reader.account(AccountId(10)).await.unwrap().value.unwrap().balance;
    eventually(async || balance().await == BALANCE + 7).await;
    reader.log(LogStart::Height(Height(1))).next().await.unwrap();

    let stranger = network.client().await;
    let refused = |error: Error| assert_eq!(error.code(), "credential_required");
    refused(stranger.account(AccountId(10)).await.unwrap_err());
    refused(stranger.log(LogStart::Height(Height(1))).next().await.unwrap_err());
    let paths = ["venues/0/nonces", "venues/0/nonces/0", "headers/latest", "headers/1", "log"];
    for path in paths.into_iter().chain(["checkpoints/latest", "checkpoints/1/pieces/0", "council"])
    {
        let (status, refusal) = network.get(0, &format!("/v1/{path}")).await;
        assert_eq!((status, &refusal["code"]), (401, &"credential_required".into()), "{path}");
    }
}

#[tokio::test]
async fn only_the_venue_that_signed_a_batch_may_hand_it_in() {
    let network = Network::start_with(closed).await;
    let (chain, batch) = (&network.chain, network.sign(network.terms(0), &[pay(0, 1, 1)]));
    for (identity, code) in [
        (None, Some(Code::CredentialRequired)),
        (Some(reader(chain, Timestamp(!0))), Some(Code::NotPermitted)),
        (Identity::venue(chain, venue_key(1)), Some(Code::NotPermitted)),
        (Identity::venue(chain, venue_key(0)), None),
    ] {
        let validator = network.client_with(as_(identity)).await.validator(ValidatorId(0));
        let replies = validator.submit(vec![batch.clone()], WAIT / 10, WAIT).await;
        assert_eq!(replies.err().map(|fault| fault.code().unwrap()), code);
    }
}

#[tokio::test]
async fn a_read_key_stops_working_on_a_connection_that_outlasts_it() {
    let network = Network::start_with(closed).await;
    let mut life_ms = 500;
    let validator = loop {
        let options = as_(Some(reader(&network.chain, wall_clock() + life_ms)));
        let client = Client::unsurveyed(network.chain.clone(), options).unwrap();
        match client.validator(ValidatorId(0)).latest_header().await {
            Ok(_) => break client.validator(ValidatorId(0)),
            // On a loaded machine it may have expired before it was first shown.
            Err(_) => life_ms *= 2,
        }
    };
    let code = async || validator.latest_header().await.err().and_then(|fault| fault.code());
    eventually(async || code().await == Some(Code::BadCredential)).await;
}

#[tokio::test]
async fn tls_refuses_another_validator_at_the_address_and_the_same_key_on_another_chain() {
    let network = Network::start_by("https", Protocol::default(), |_| {}).await;
    let health = async |change: fn(&mut Genesis)| {
        let mut genesis = network.chain.genesis().clone();
        change(&mut genesis);
        let client = Client::unsurveyed(Arc::new(Chain::new(genesis).unwrap()), as_(None));
        client.unwrap().validator(ValidatorId(0)).status().await
    };
    health(|_| {}).await.unwrap();
    let moved = health(|genesis| genesis.validators[0].api = genesis.validators[1].api.clone());
    for fault in [moved.await, health(|genesis| genesis.name = "another".into()).await] {
        assert!(matches!(fault, Err(Fault::Unreachable(why)) if why.contains("certificate")));
    }
}

#[tokio::test]
async fn the_operators_address_has_the_page_and_the_metrics_and_needs_no_key() {
    let spare = tidewater_cli::testnet::Ports::claim(1).unwrap();
    let address = (spare.endpoints()[0].listen, spare.endpoints()[0].port).into();
    let network = Network::start_with(|config| {
        closed(config);
        config.operator_listen = config.data_dir.ends_with("0").then_some(address);
    })
    .await;
    for (path, public) in
        [("/", 404), ("/metrics", 404), ("/v1/status", 404), ("/v1/accounts/0", 401)]
    {
        assert_eq!(network.get(0, path).await.0, public, "{path}");
        assert_eq!(exchange(address, &format!("GET {path}"), "", &[]).await.0, 200, "{path}");
    }
}

#[tokio::test]
async fn the_operators_address_refuses_a_name_that_a_web_page_could_have_pointed_at_it() {
    let spare = tidewater_cli::testnet::Ports::claim(1).unwrap();
    let address = (spare.endpoints()[0].listen, spare.endpoints()[0].port).into();
    let network = Network::start_with(|config| {
        config.operator_listen = config.data_dir.ends_with("0").then_some(address);
    })
    .await;
    let status =
        async |at, host| exchange(at, "GET /v1/log", &format!("Host: {host}\r\n"), &[]).await.0;
    for host in ["evil.example", "evil.example:7402", "127.0.0.1.evil.example", "evil.", "a@b.c"] {
        assert_eq!(status(address, host).await, 403, "{host}");
        assert_eq!(status(network.address(0), host).await, 200, "{host}");
    }
    for host in
        ["127.0.0.1:7402", "[::1]:7402", "10.0.0.7", "localhost:7402", "alder", "a.internal"]
    {
        assert_eq!(status(address, host).await, 200, "{host}");
    }
    assert_eq!(exchange(address, "GET http://evil.example/v1/log", "", &[]).await.0, 403);
}

#[tokio::test]
async fn a_validator_whose_host_cannot_be_dialled_is_only_down() {
    let network = Network::start().await;
    for host in ["a:b", "a..b", "1.2.3.999", "[a", "xn--a"] {
        let mut genesis = network.chain.genesis().clone();
        genesis.validators[3].api = format!("https://{host}:7401");
        let client = Client::connect(Arc::new(Chain::new(genesis).unwrap()), as_(None)).await;
        let client = client.unwrap();
        client.account(AccountId(0)).await.unwrap();
        assert!(client.validator(ValidatorId(3)).status().await.is_err());
    }
}

#[tokio::test]
async fn a_stranger_learns_nothing_about_volumes_and_the_description_says_who_may_call() {
    let network = Network::start_with(closed).await;
    let reader = reader(&network.chain, Timestamp(!0));
    let (_, description) = network.get(0, "/openapi.json").await;
    let mut open_to_strangers = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let (method, operation) = methods.as_object().unwrap().iter().next().unwrap();
        let parts = path.split('/').map(|part| if part.starts_with('{') { "1" } else { part });
        let line = format!("{} {}", method.to_uppercase(), Vec::from_iter(parts).join("/"));
        let status = async |header: &str| exchange(network.address(0), &line, header, &[]).await.0;
        let ways = operation["security"].as_array().unwrap();
        let is_open = status("").await != 401;
        assert_eq!(is_open, ways.contains(&json!({})), "{line}");
        open_to_strangers.extend(is_open.then_some(path));
        assert!(is_open || ways.contains(&json!({"member": []})), "{line}");
        assert_ne!(network.ask_as(0, &reader, &line).await.0, 401, "{line}");
        assert_eq!(status("Tidewater-Share: venue 0\r\n").await != 401, is_open, "{line}");
    }
    assert_eq!(open_to_strangers, ["/health"]);
}
