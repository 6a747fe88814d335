//! A height arrives over any link, however many time limits its transfer outlasts.

use std::fs;
use std::time::Duration;

use serde_json::json;
use tidewater_types::Transaction;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use super::events::{events, start_gateway};
use super::stage::Stage;

/// Relays to a validator, whose answers come at this rate.
async fn relay(listener: TcpListener, validator: String, bytes_per_s: f64) {
    while let Ok((near, _)) = listener.accept().await {
        let (mut asked, mut answers) = near.into_split();
        let (mut answered, mut asks) = TcpStream::connect(&validator).await.unwrap().into_split();
        tokio::spawn(async move { copy(&mut asked, &mut asks).await });
        tokio::spawn(async move {
            let mut bytes = [0; 2048];
            while let Ok(count @ 1..) = answered.read(&mut bytes).await {
                sleep(Duration::from_secs_f64(count as f64 / bytes_per_s)).await;
                _ = answers.write_all(&bytes[..count]).await;
            }
        });
    }
}

#[tokio::test]
async fn the_gateways_events_pass_a_height_that_takes_longer_than_a_request() {
    const TRANSFER_S: f64 = 30.0;
    let (stage, branch) = Stage::start().await;
    let postings = Vec::from_iter((0..16i64).map(|account| [account, (account % 2 * 2 - 1) << 55]));
    let large: Transaction = serde_json::from_value(json!({"settle": postings})).unwrap();
    let bytes_per_s =
        branch.commit(1, &vec![large; 1000]).batch().bytes().len() as f64 / TRANSFER_S;
    let mut genesis = fs::read_to_string(stage.path("genesis.toml")).unwrap();
    for validator in &stage.chain().genesis().validators {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relayed = format!("http://{}", listener.local_addr().unwrap());
        genesis = genesis.replace(&validator.api, &relayed);
        tokio::spawn(relay(listener, validator.address.clone(), bytes_per_s));
    }
    fs::write(stage.path("genesis.toml"), genesis).unwrap();
    let (port, _gateway) = start_gateway(&stage);

    let passing = async {
        loop {
            let page = events(&stage, port, "0-2").await.unwrap_or_default();
            match page["events"].as_array().map_or(0, Vec::len) {
                0 => sleep(Duration::from_millis(100)).await,
                count => return count,
            }
        }
    };
    assert_eq!(tokio::time::timeout(Duration::from_secs(240), passing).await, Ok(1000));
}
