//! A height arrives over any link, however many time limits its transfer outlasts.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_cli::testnet::Ports;
use tidewater_settings::KeyFile;
use tidewater_types::Transaction;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::stage::{Running, Stage, venue_key};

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

async fn events(stage: &Stage, port: u16, after: &str) -> Option<Value> {
    let mut gateway = TcpStream::connect(("127.0.0.1", port)).await.ok()?;
    let token = fs::read_to_string(stage.path("journal.token")).ok()?;
    let headers = format!("Host: 127.0.0.1\r\nAuthorization: Bearer {}", token.trim());
    let request = format!("GET /events?after={after} HTTP/1.0\r\n{headers}\r\n\r\n");
    gateway.write_all(request.as_bytes()).await.ok()?;
    let mut response = String::new();
    gateway.read_to_string(&mut response).await.ok()?;
    response.split_once("\r\n\r\n")?.1.parse().ok()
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
    KeyFile::test(venue_key()).save(&stage.path("venue.key")).unwrap();
    let ports = Ports::claim(1).unwrap();
    let port = ports.endpoints()[0].port;
    let line = format!("gateway --key venue.key --journal journal --listen 127.0.0.1:{port}");
    let mut gateway = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    gateway.args(line.split(' ')).current_dir(stage.path(""));
    let _gateway = Running(gateway.spawn().unwrap());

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
