//! Reads name their height, come with proof, and never go backwards. The log has no gaps.

use std::time::Duration;

use serde_json::json;
use tidewater_client::{Cause, Cycle, LogStart, Options};
use tidewater_types::api::AccountRead;
use tidewater_types::*;

use super::network::*;

#[tokio::test]
async fn an_account_is_read_with_or_without_its_proof() {
    let network = Network::start().await;
    let (_, plain) = network.get(0, "/v1/accounts/12").await;
    let account = json!({
        "balance": "1000", "asset": 0, "venue": 1, "funder": null, "mandates": [],
        "restriction": "none", "meters": [], "meter_of": null,
    });
    assert_eq!(plain, json!({"height": plain["height"], "account": account}));

    for (id, expected) in [(12, account), (20, json!(null))] {
        let (_, proved) = network.get(0, &format!("/v1/accounts/{id}?proof=true")).await;
        let proof = json!({"certified": proved["certified"], "proof": proved["proof"]});
        let read: AccountRead = serde_json::from_value(proof).unwrap();
        assert_eq!(json!(read.verify(&network.chain, AccountId(id)).unwrap()), expected);
        assert_eq!(json!(read.certified.header.height), proved["height"]);
    }
}

#[tokio::test]
async fn reads_never_go_backwards_across_a_restart_and_stop_with_the_chain() {
    let mut network = Network::start().await;
    let (_, before) = network.get(0, "/v1/headers/latest?min_height=5").await;
    let before = before["header"]["height"].as_u64().unwrap();
    network.stop(1);
    network.stop(2);
    eventually(async || network.get(0, "/health").await.0 == 503).await;

    network.restart(0);
    for path in ["/v1/accounts/0", "/v1/headers/latest", "/v1/venues/0/nonces", "/health"] {
        let (status, body) = network.get(0, path).await;
        assert_eq!((status, &body["code"]), (503, &json!("not_ready")), "{path}");
    }
    network.restart(1);
    // With validator 3, which is running, that makes enough for validator 1 to follow.
    network.excuse_silent_peers(0).await;
    eventually(async || {
        let (status, body) = network.get(0, "/v1/accounts/0").await;
        assert!(status == 503 || body["height"].as_u64().unwrap() > before);
        status == 200
    })
    .await;
}

#[tokio::test]
async fn the_log_starts_at_any_height_or_position() {
    let network = Network::start().await;
    let venue = network.venue(0, Options::default()).await;
    let remote = venue.client().validator(ValidatorId(3));
    let to_come = remote.log(LogStart::Position(Position(4)), WAIT).await;
    let mut heights = Vec::new();
    for _ in 0..2 {
        let settled = venue.settle(Cycle::new(vec![pay(0, 1, 1); 3])).unwrap().await.unwrap();
        heights.push(settled[0].receipt().unwrap().certified.header.height);
    }
    assert_eq!(to_come.unwrap().next().await.unwrap().unwrap().height(), heights[1]);

    let mut past = remote.log(LogStart::Position(Position(2)), Duration::ZERO).await.unwrap();
    assert_eq!(past.next().await.unwrap().unwrap().height(), heights[0]);
    assert_eq!(past.next().await.unwrap().unwrap().height(), heights[0] + 1);

    let (_, page) = network.get(3, &format!("/v1/log?from_height={}&limit=1", heights[0])).await;
    assert_eq!(page["heights"].as_array().unwrap().len(), 1);
    assert_eq!(
        page["heights"][0]["batches"][0]["txs"][0],
        json!({"settle": [[0, "-1"], [1, "1"]]})
    );
    assert_eq!(remote.header(heights[0]).await.unwrap().header.transactions, 3);
}

#[tokio::test]
async fn reads_and_the_log_get_past_liars_and_the_dead() {
    let mut network = Network::start().await;
    // Far enough off to be the last choice.
    let delays = [0, 0, 0, 50].map(Duration::from_millis).into();
    let client = network.client_with(Options { delays, ..Options::default() }).await;
    let mut log = client.log(LogStart::Height(Height(1)));
    assert_eq!(log.next().await.unwrap().height(), Height(1));

    network.stop(0);
    network.set_manner(1, Manner::Lies);
    assert_eq!(client.account(AccountId(3)).await.unwrap().value.unwrap().balance, BALANCE);
    network.set_manner(2, Manner::Lies);
    // Only one validator is left to believe. It can prove a state, but not that it is the present one.
    let account = client.at_least(Height(1)).account(AccountId(3)).await.unwrap();
    assert_eq!(account.value.as_ref().unwrap().balance, BALANCE);
    for height in 2..account.height().0 + 60 {
        let record = log.next().await.unwrap();
        record.verify(&network.chain).unwrap();
        assert_eq!(record.height(), Height(height));
    }
}

#[tokio::test]
async fn a_statement_has_every_movement_on_a_venues_accounts_and_resumes_from_a_cursor() {
    let network = Network::start().await;
    let ours = network.venue(0, Options::default()).await;
    let theirs = network.venue(1, Options::default()).await;
    let (account, from) = (AccountId(1), Some(AccountId(2)));
    let set_up =
        vec![Transaction::Open { asset: AssetId(0) }, Transaction::Funder { account, from }];
    let settled = ours.settle(Cycle::new(set_up)).unwrap().await.unwrap();
    let after_opening = settled[0].receipt().unwrap().certified.header.height + 1;
    let sweep = Transaction::Sweep { from: AccountId(3), to: AccountId(4), keep: 900 };
    ours.settle(Cycle::new(vec![pay(1, 10, 1200), pay(5, 10, 9999), sweep]))
        .unwrap()
        .await
        .unwrap();
    theirs.settle(Cycle::new(vec![pay(11, 12, 1), pay(11, 20, 7)])).unwrap().await.unwrap();

    let (mut cursor, mut movements) = (after_opening, Vec::new());
    while cursor <= theirs.client().verified_height() {
        let page = ours.client().statement(VenueId(0), cursor).next().await.unwrap();
        cursor = page.cursor().next;
        movements
            .extend(page.movements.iter().map(|m| (m.signer.0, m.account.0, m.delta, m.cause)));
    }
    let expected = [
        (0, 1, -1200, Cause::Posting),
        (0, 2, -200, Cause::Draw),
        (0, 1, 200, Cause::Draw),
        (0, 3, -100, Cause::Sweep),
        (0, 4, 100, Cause::Sweep),
        (1, 20, 7, Cause::Posting),
    ];
    assert_eq!(movements, expected);
}

/// The damage lies below the newest checkpoint, so the validator starts without reading it.
#[tokio::test]
async fn an_archive_mends_a_damaged_height_from_its_peers() {
    let protocol = Protocol { checkpoint_heights: 16, ..Protocol::default() };
    let mut network = Network::start_under(protocol, |config| config.archive = true).await;
    let store = network.handle(0).store().clone();
    eventually(async || store.newest_checkpoint() >= Some(Height(32))).await;
    drop(store);
    network.stop(0);

    let files = std::fs::read_dir(network.folder().join("0")).unwrap().map(|one| one.unwrap());
    let segments = files.filter(|file| file.file_name().to_string_lossy().starts_with("log"));
    let segment = segments.max_by_key(|file| file.file_name()).unwrap().path();
    let mut bytes = std::fs::read(&segment).unwrap();
    let quarter = bytes.len() / 4;
    bytes[quarter..2 * quarter].fill(0);
    std::fs::write(segment, bytes).unwrap();

    network.restart(0);
    let store = network.handle(0).store().clone();
    let is_whole = || (1..=32).all(|height| store.height(Height(height)).is_some());
    eventually(async || is_whole()).await;
}

/// The header stands for one of a chain whose clocks are an hour fast, and which has then stalled.
#[tokio::test]
async fn a_stamp_from_the_future_does_not_make_a_stalled_chains_header_current() {
    let mut network = Network::start().await;
    let options = Options { read_timeout: Duration::from_secs(4), ..Options::default() };
    let client = network.client_with(options).await;
    let mut header = client.header_of_an_honest_validator().await.unwrap().header;
    (header.height, header.timestamp) = (header.height + 100_000, header.timestamp + 3_600_000);
    let key = |id: u16| SecretKey::from_seed([id as u8; 32]);
    let sign = |id| (ValidatorId(id), key(id).sign(Kind::Header, &network.chain, header.digest()));
    let certificate = Certificate { descendants: Vec::new(), signatures: vec![sign(0), sign(1)] };
    let shown = CertifiedHeader { header, certificate }.encode().to_vec();
    network.stop(2);
    network.stop(3);
    network.set_manner(0, Manner::Shows(shown.leak()));
    assert!(client.latest_header().await.is_err());
}

/// Otherwise the repeat of a giant cycle pays for its heights once for each of its batches.
#[tokio::test]
async fn a_large_height_is_read_from_the_disk_once_for_all_its_receipts() {
    let mut network = Network::start().await;
    let posting = |account| Posting { account: AccountId(account), delta: 1 << 20 };
    let ballast = vec![Transaction::Settle((0..16_384).map(posting).collect()); 2];
    network.submit(0, &[network.sign(network.terms(0), &ballast)], WAIT).await;
    let stored = || network.handle(0).store().height_of_nonces(VenueId(0), Nonce(0)..=Nonce(1));
    eventually(async || stored().is_some()).await;
    let height = stored().unwrap();
    network.restart(0);
    let recent = network.handle(0).recent().clone();
    recent.reached(height + 1).await;

    let mut read = Vec::new();
    for nonce in 0..2 {
        assert_eq!(network.get(0, &format!("/v1/venues/0/nonces/{nonce}")).await.0, 200);
        read.push(recent.recalled(height).expect("it is kept in memory"));
    }
    assert!(std::sync::Arc::ptr_eq(&read[0], &read[1]));
}
