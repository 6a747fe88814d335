//! `tidewater demo` and `tidewater localnet`, as a newcomer and a script meet them.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;
use tidewater_client::{Client, Cycle, Sender};
use tidewater_node::{KeyFile, load_chain};
use tidewater_types::api::Lookup;
use tidewater_types::{Nonce, Transaction, ValidatorId, VenueId};

fn tidewater() -> Command {
    Command::new(env!("CARGO_BIN_EXE_tidewater"))
}

/// A process that is killed if the test fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn localnet_command(dir: &Path, validators: &str) -> Command {
    let mut localnet = tidewater();
    localnet.args(["localnet", "--network", "world", "--validators", validators, "--dir"]).arg(dir);
    localnet
}

fn localnet(dir: &Path) -> (Running, Value) {
    localnet_with(dir, &[])
}

fn localnet_with(dir: &Path, arguments: &[&str]) -> (Running, Value) {
    let mut running =
        Running(localnet_command(dir, "4").args(arguments).stdout(Stdio::null()).spawn().unwrap());
    loop {
        assert_eq!(running.0.try_wait().unwrap(), None);
        if let Ok(manifest) = std::fs::read(dir.join("localnet.json")) {
            return (running, serde_json::from_slice(&manifest).unwrap());
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

fn stop(mut localnet: Running) {
    kill_process(Pid::from_child(&localnet.0), Signal::TERM).unwrap();
    assert!(localnet.0.wait().unwrap().success());
}

fn pid(validator: &Value) -> Pid {
    Pid::from_raw(validator["pid"].as_i64().unwrap() as i32).unwrap()
}

/// Venue 0, from its own place in the world.
async fn venue(manifest: &Value) -> Sender {
    venue_from(manifest, Nonce(0)).await
}

async fn venue_from(manifest: &Value, nonce: Nonce) -> Sender {
    let file = |key: &str| Path::new(manifest["venues"][0][key].as_str().unwrap());
    let chain = Arc::new(load_chain(file("genesis")).unwrap());
    let key = KeyFile::load_for(file("key_file"), &chain).unwrap();
    let client = Client::connect(chain, Default::default()).await.unwrap();
    Sender::new(client, VenueId(0), key, nonce).unwrap()
}

#[test]
fn the_demo_settles_cycles_and_leaves_nothing() {
    let temp = tempfile::tempdir().unwrap();
    let output =
        tidewater().args(["demo", "--seconds", "1"]).env("TMPDIR", temp.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8_lossy(&output.stdout).matches("Receipts verified").count(), 4);
    assert_eq!(temp.path().read_dir().unwrap().count(), 0);
}

#[test]
fn in_a_terminal_the_demo_keeps_its_page_open_until_it_is_interrupted() {
    let temp = tempfile::tempdir().unwrap();
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let screen = openpt(flags).unwrap();
    unlockpt(&screen).unwrap();
    let terminal = ioctl_tiocgptpeer(&screen, flags).unwrap();
    let mut demo = Running(
        tidewater().arg("demo").env("TMPDIR", temp.path()).stdout(terminal).spawn().unwrap(),
    );
    let mut lines = BufReader::new(File::from(screen)).lines().map_while(Result::ok);
    let address =
        lines.find_map(|line| Some(line.split_once("stays open at http://")?.1.to_owned()));
    let address = address.expect("the demo stopped");

    let transactions = || {
        let mut socket = TcpStream::connect(address.trim()).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        let metrics = std::io::read_to_string(socket).unwrap();
        let total =
            metrics.lines().find_map(|line| line.strip_prefix("tidewater_transactions_total "));
        total.unwrap().parse::<u64>().unwrap()
    };
    // More than four cycles can hold, so not just the last of those that were shown.
    let enough = transactions() + 12_000;
    while transactions() < enough {
        std::thread::sleep(Duration::from_millis(100));
    }
    kill_process(Pid::from_child(&demo.0), Signal::INT).unwrap();
    assert!(demo.0.wait().unwrap().success());
    assert_eq!(temp.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_localnet_serves_venues_and_carries_on_after_it_is_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let (first, manifest) = localnet(dir.path());
    let validators = manifest["validators"].as_array().unwrap();
    assert!(!localnet_command(dir.path(), "4").output().unwrap().status.success());

    // With two killed there is no quorum, unless the one that is started again takes part.
    for validator in &validators[..2] {
        kill_process(pid(validator), Signal::KILL).unwrap();
        while test_kill_process(pid(validator)).is_ok() {
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    let command: Vec<String> = serde_json::from_value(validators[0]["command"].clone()).unwrap();
    let restarted = Running(
        Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap(),
    );
    let settling = venue(&manifest).await;
    let settled = settling.settle(Cycle::new(vec![Transaction::Noop {}])).unwrap().await.unwrap();

    let asked = Instant::now();
    settling.client().validator(ValidatorId(3)).status().await.unwrap();
    let delays = tidewater_node::DelayProfile::world();
    assert!(asked.elapsed() >= 2 * delays.one_way(0, 3));

    drop(restarted);
    stop(first);
    assert!(validators.iter().all(|validator| test_kill_process(pid(validator)).is_err()));
    assert!(!localnet_command(dir.path(), "5").output().unwrap().status.success());

    let (_second, manifest) = localnet(dir.path());
    let found = venue(&manifest).await.client().lookup(VenueId(0), Nonce(0)).await.unwrap();
    assert!(
        matches!(found, Lookup::Committed(found) if found.result == settled[0].receipt().unwrap().result)
    );
}

#[test]
fn an_audit_blames_the_chain_for_nothing_but_its_heights() {
    let dir = tempfile::tempdir().unwrap();
    let audit = |genesis: &str| {
        let arguments = ["audit", "--json", "--validator", "1", "--genesis", genesis];
        let output = tidewater().current_dir(&dir).args(arguments).output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    let (running, _) = localnet(dir.path());
    assert!(audit("genesis.toml")["heights"].as_u64().unwrap() > 0);

    let genesis = std::fs::read_to_string(dir.path().join("genesis.toml")).unwrap();
    std::fs::write(dir.path().join("other.toml"), genesis.replace("USD", "EUR")).unwrap();
    assert_eq!(audit("other.toml")["error"]["code"], "wrong_chain");
    stop(running);
    assert_eq!(audit("genesis.toml")["error"]["code"], "unanswered");
}

#[tokio::test]
async fn a_localnet_settles_through_a_killed_leader_and_a_restart_of_all() {
    let dir = tempfile::tempdir().unwrap();
    let (first, manifest) = localnet_with(dir.path(), &[]);
    let settling = venue(&manifest).await;
    let settle = || settling.settle(Cycle::new(vec![Transaction::Noop {}])).unwrap();
    let status = async |id: usize| -> Value {
        settling.client().validator(ValidatorId(id as u16)).status().await.unwrap()
    };
    settle().await.unwrap();

    let before = status(0).await;
    let is_leader = |peer: &Value| peer["in_leader_set"] == true;
    let leader = before["peers"].as_array().unwrap().iter().position(is_leader).unwrap();
    kill_process(pid(&manifest["validators"][leader]), Signal::KILL).unwrap();
    // The second cannot rest on an anchor that the leader had already signed.
    settle().await.unwrap();
    settle().await.unwrap();
    let after = status((leader + 1) % 4).await;
    assert!(after["round"].as_u64().unwrap() > before["round"].as_u64().unwrap());

    stop(first);
    let (second, manifest) = localnet_with(dir.path(), &[]);
    let settling = venue_from(&manifest, Nonce(3)).await;
    settling.settle(Cycle::new(vec![Transaction::Noop {}])).unwrap().await.unwrap();
    let found = settling.client().lookup(VenueId(0), Nonce(2)).await.unwrap();
    assert!(matches!(found, Lookup::Committed(_)));
    stop(second);
}
