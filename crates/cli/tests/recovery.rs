//! Recovering a journal when every validator has pruned the heights at which its key settled.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports, Testnet, ready};
use tidewater_client::{Cycle, Options};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::{Instruction, Protocol, ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// North is venue 0 and South venue 1. Venue 2 only fills the validators' disks.
const LEDGER: &str = "
venues = 3
assets = ['USD']
accounts = [
    { count = 1, asset = 0, venue = 0, balance = 1000 },
    { count = 1, asset = 0, venue = 1, balance = 1000 },
    { count = 2, asset = 0, venue = 2, balance = 1000000000 },
]";
const NORTH: &str = "--key venues/venue-0.key --journal";
const SOUTH: &str = "--key venues/venue-1.key --journal south";

fn run(folder: &Path, arguments: &str) -> Value {
    let mut command = Command::new(PROGRAM);
    command.current_dir(folder).args(arguments.split(' ')).arg("--json").stderr(Stdio::null());
    serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
}

/// South drafts a payment by North, and North co-signs it.
fn cosign(folder: &Path, id: &str, journal: &str) -> Value {
    let draft = run(folder, &format!("cosign draft pay --cosigner 0 --out {id} {SOUTH} --id {id}"));
    let agree = format!("--agree {}", draft["digest"].as_str().unwrap());
    run(folder, &format!("cosign sign {id} {agree} --out {id} {NORTH} {journal} --id {id}"))
}

async fn fill_disks_until_pruned(testnet: &Testnet, height: u64) {
    let filler = testnet.connect_venue(VenueId(2), &DelayProfile::none(), Options::default()).await;
    let payment = json!({"settle": [[2, -1], [3, 1]], "ref": "a reference, to fill the disks"});
    let (filler, payment) =
        (filler.unwrap(), serde_json::from_value::<Instruction>(payment).unwrap());
    for id in (0..4).map(ValidatorId) {
        let oldest =
            async || filler.client().validator(id).status().await.ok()?["oldest_height"].as_u64();
        while oldest().await <= Some(height) {
            filler.settle(Cycle::new(vec![payment.clone(); 1000])).unwrap().await.unwrap();
        }
    }
}

/// Four validators that keep 1 MB of history, the keys of North and South, and a payment by North.
async fn start(folder: &Path, ports: &Ports) -> (Testnet, Fleet) {
    let ledger = toml::from_str(LEDGER).unwrap();
    let protocol = Protocol { checkpoint_heights: 16, ..Protocol::default() };
    let testnet =
        Testnet::create(folder, "recovery", &ledger, protocol, ports.endpoints()).unwrap();
    let mut fleet = Fleet::new().unwrap();
    for id in (0..4).map(ValidatorId) {
        testnet.install(id, &NodeConfig { retention_mb: 1, ..NodeConfig::default() }).unwrap();
        let command = testnet.node_command(Path::new(PROGRAM), id);
        fleet.start(id, &command, &testnet.home(id).join("log.txt")).unwrap();
    }
    fleet.until_ready(ready(testnet.chain())).await.unwrap();
    [0, 1].into_iter().for_each(|venue| _ = testnet.save_venue_key(VenueId(venue)).unwrap());
    fs::write(folder.join("pay"), r#"{"settle": [[0, -1], [1, 1]]}"#).unwrap();
    (testnet, fleet)
}

#[tokio::test]
async fn a_nonce_that_was_used_at_a_pruned_height_stops_a_venue_until_history_explains_it() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);

    // South drafts, and does nothing more until the height at which its draft committed is gone.
    cosign(folder, "sold", "north");
    run(folder, &format!("cosign settle {NORTH} north --id sold"));
    let exported = run(folder, "history export history --until now")["height"].take();
    fill_disks_until_pruned(&testnet, exported.as_u64().unwrap()).await;

    fs::write(folder.join("noop"), r#"{"noop": {}}"#).unwrap();
    let submit = || run(folder, &format!("submit noop {SOUTH} --id later"));
    let refusal = submit();
    assert_eq!(refusal["error"]["code"], "not_held", "{refusal}");
    assert!(refusal["error"]["message"].as_str().unwrap().contains("--history"));
    assert_eq!(run(folder, &format!("journal recover {SOUTH} --history history"))["recovered"], 1);
    assert_eq!(submit()["run"], "new");
}

#[tokio::test]
async fn a_pruned_log_is_refused_unless_history_or_a_copy_has_what_it_lacks() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);

    // North pays alone, pays in a trade, and signs a trade that South then withdraws.
    let submit = |journal: &str| run(folder, &format!("submit pay {NORTH} {journal} --id alone"));
    let paid = submit("north")["batches"].take();
    cosign(folder, "sold", "north");
    let sold = run(folder, &format!("cosign settle {NORTH} north --id sold"));
    let withdrawn = cosign(folder, "withdrawn", "north");
    run(folder, &format!("cosign withdraw {SOUTH} --id withdrawn"));
    fs::rename(folder.join("north"), folder.join("copy")).unwrap();
    let expired = withdrawn["expires_at"].as_str().unwrap();
    let exported =
        run(folder, &format!("history export history --until {expired}"))["height"].take();
    fill_disks_until_pruned(&testnet, exported.as_u64().unwrap()).await;

    // Each that succeeds fences those before it.
    let [alone, from_copy, with_history] = ["empty", "copy", "rebuilt --history history"]
        .map(|options| run(folder, &format!("journal recover {NORTH} {options}")));
    assert_eq!(with_history["generation"], 2, "a recovery that lacks a height fences nobody");
    assert_eq!(alone["error"]["code"], "not_held");
    assert_eq!(submit("empty")["error"]["code"], "journal_behind");
    assert_eq!(
        [&with_history["recovered"], &from_copy["recovered"]],
        [3, 0],
        "{with_history} {from_copy}"
    );
    for journal in ["rebuilt", "copy"] {
        assert_eq!(submit(journal)["batches"], paid);
        assert_eq!(run(folder, &format!("cosign settle {NORTH} {journal} --id sold")), sold);
    }
    let unpaid = run(folder, &format!("cosign settle {NORTH} rebuilt --id withdrawn"));
    assert_eq!(unpaid["error"]["code"], "needs_transactions");
    assert_eq!(run(folder, "account 0")["account"]["balance"], "998");

    // South never asked what became of its first draft. That height is gone, but South's second
    // draft had looked at it, so it holds up nothing.
    fs::write(folder.join("noop"), r#"{"noop": {}}"#).unwrap();
    let later = run(folder, &format!("submit noop {SOUTH} --id later"));
    assert_eq!((&later["run"], &later["unfinished"]), (&json!("new"), &json!(["sold"])), "{later}");
}
