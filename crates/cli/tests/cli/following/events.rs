//! The gateway says that a reader of its events has caught up only if that is so.

use std::fs;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_cli::testnet::Ports;
use tidewater_settings::KeyFile;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::stage::{Role, Running, Stage, venue_key};

/// Gives its port, and what keeps it running.
pub fn start_gateway(stage: &Stage) -> (u16, (Running, Ports)) {
    start_gateway_with(stage, &[])
}

pub fn start_gateway_with(stage: &Stage, flags: &[&str]) -> (u16, (Running, Ports)) {
    KeyFile::test(venue_key()).save(&stage.path("venue.key")).unwrap();
    let ports = Ports::claim(1).unwrap();
    let port = ports.endpoints()[0].port;
    let line = format!("gateway --key venue.key --journal journal --listen 127.0.0.1:{port}");
    let mut gateway = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    gateway.args(line.split(' ')).args(flags).current_dir(stage.path(""));
    (port, (Running(gateway.spawn().unwrap()), ports))
}

pub async fn events(stage: &Stage, port: u16, after: &str) -> Option<Value> {
    get(stage, port, &format!("/events?after={after}")).await
}

pub async fn get(stage: &Stage, port: u16, path: &str) -> Option<Value> {
    let mut gateway = TcpStream::connect(("127.0.0.1", port)).await.ok()?;
    let token = fs::read_to_string(stage.path("journal.token")).ok()?;
    let headers = format!("Host: 127.0.0.1\r\nAuthorization: Bearer {}", token.trim());
    let request = format!("GET {path} HTTP/1.0\r\n{headers}\r\n\r\n");
    gateway.write_all(request.as_bytes()).await.ok()?;
    let mut response = String::new();
    gateway.read_to_string(&mut response).await.ok()?;
    response.split_once("\r\n\r\n")?.1.parse().ok()
}

#[tokio::test]
async fn the_nearest_validators_cannot_end_the_events_early_by_being_behind() {
    let (stage, branch) = Stage::start().await;
    let (port, _gateway) = start_gateway(&stage);
    let stalled = loop {
        match events(&stage, port, "0-2").await {
            Some(page) => break page,
            None => sleep(Duration::from_millis(100)).await,
        }
    };
    (0..3).for_each(|validator| stage.cast(validator, Role::Serves(branch.fork_at(2))));
    branch.pay(1);
    let page = events(&stage, port, "0-2").await.unwrap();
    assert!(page["events"] != json!([]) || page["current"] == false, "{page}");
    assert_eq!(stalled["current"], false);

    stage.serve(&branch);
    let keep_committing = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            branch.idle(1);
        }
    };
    let page = tokio::select! {
        page = events(&stage, port, "0-2") => page.unwrap(),
        page = keep_committing => page,
    };
    assert_eq!(page["events"].as_array().unwrap().len(), 2);
    assert_eq!(json!([page["more"], page["current"]]), json!([false, null]));
}
