//! What `tidewater cosign review` tells a cosigner about drafts that are meant to mislead it.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;
use tidewater_cli::testnet::LocalNetwork;
use tidewater_node::NodeConfig;
use tidewater_types::{Protocol, VenueId, Wire};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 3
assets = [{ name = 'USD', decimals = 2 }]
accounts = [
    { count = 1, asset = 0, venue = 0, balance = 0 },
    { count = 1, asset = 0, venue = 1, balance = 1000 },
    { count = 1, asset = 0, venue = 2, balance = 1000, mandates = [1] },
]";
const CYCLE: &str = r#"{"settle": [[0, -5], [1, 5]], "ref": "you get \"much\""}
{"settle": [[2, -250], [9, -1], [0, 251]]}
{"sweep": {"from": 1, "to": 0, "keep": 100}}
{"funder": {"account": 0, "from": 1}}
"#;
const WORDS: &str = r#"Venue 0 asks venue 1 to co-sign. You are venue 1.

1. Transaction "you get \"much\"", all or nothing:
   venue 0 pays 0.05 USD from account 0
   you get 0.05 USD in account 1

2. Transaction, all or nothing:
   YOU MAY PAY 2.50 USD from account 2, by your mandate on it: its keeper, venue 2, does not sign
   YOU MAY PAY 1 of its asset's smallest unit from account 9: the draft does not prove whose that is
   venue 0 gets 2.51 USD in account 0

3. Transaction, all or nothing:
   YOU PAY EVERYTHING above 1.00 USD from account 1
   venue 0 gets all that in account 0

4. Transaction, all or nothing:
   with the rights of venue 0 alone: make account 1 the funder of account 0

YOU MAY PAY MORE than any total, from accounts that are not proved.
In all YOU CAN PAY 2.50 USD AND ALL THAT IS SWEPT, and get 0.05 USD if everything settles.
Each transaction STANDS ALONE: one in which you pay can succeed while another fails.
An account that is short draws on its funder, if it has one.
It uses up your id 27010400042.
Venue 0 can KEEP THIS AS AN OPTION for at most "#;

fn run_in(folder: &TempDir, arguments: &str) -> String {
    let mut command = Command::new(PROGRAM);
    let output = command.current_dir(folder).args(arguments.split(' ')).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[tokio::test]
async fn every_debit_that_may_be_the_cosigners_is_named_with_no_network() {
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
    let network = chains::fresh(folder.path(), &ledger);
    let network = network.await.unwrap();
    let run = |arguments: &str| run_in(&folder, arguments);
    for venue in [0, 1] {
        network.testnet.save_venue_key(VenueId(venue)).unwrap();
    }
    let file = |name| folder.path().join(name);
    fs::write(file("cycle"), CYCLE).unwrap();
    run(
        "cosign draft cycle --cosigner 1:270104_00042 --out draft --key venues/venue-0.key --journal 0 --id 1",
    );
    let sign = "cosign sign draft --out signed --key venues/venue-1.key --journal 1 --id 27010400042 --agree";
    assert!(run(&format!("{sign} {}", "0".repeat(64))).starts_with("error[bad_draft]"));
    let digest = run("cosign review draft --venue 1").split_whitespace().last().unwrap().to_owned();
    assert!(
        run(&format!("{sign} {digest}")).starts_with("wrote signed, which has every signature")
    );
    drop(network);

    let words = run("cosign review draft --venue 1");
    assert!(words.starts_with(WORDS), "{words}");
    assert!(run("cosign review draft --venue 2").starts_with("error[bad_draft]"));

    let true_bytes = fs::read(file("draft")).unwrap();
    let mut spoiled = true_bytes.clone();
    spoiled[true_bytes.len() / 2] ^= 1;
    fs::write(file("spoiled"), spoiled).unwrap();
    assert!(run("cosign review spoiled --venue 1").starts_with("error["));
    let draft = tidewater_client::Draft::decode(&true_bytes.into()).unwrap();
    fs::write(file("bare"), tidewater_client::Draft::from(draft.batch().clone()).encode()).unwrap();
    let bare = run("cosign review bare --venue 1");
    assert_eq!(bare.matches("   YOU MAY PAY").count(), 4);
    assert!(bare.contains("OPTION for a time that the draft DOES NOT PROVE"), "{bare}");
}

const NET: &str = r#"{"net": [{"settle": [[1, -1000], [0, 1000]], "ref": "T-1"}, {"settle": [[0, -990], [1, 990]]}]}"#;
const NET_WORDS: &str = r#"Venue 0 asks venue 1 to co-sign. You are venue 1.

1. Trade "T-1", all or nothing:
   YOU PAY 10.00 USD from account 1
   venue 0 gets 10.00 USD in account 0

2. Trade, all or nothing:
   venue 0 pays 9.90 USD from account 0
   you get 9.90 USD in account 1

In all YOU CAN PAY 10.00 USD, and get 9.90 USD if everything settles.
The trades are netted, but each STANDS ALONE: those in which you are paid can be taken out while those in which you pay settle. You can pay MORE THAN YOUR NET.
"#;

#[tokio::test]
async fn a_net_is_shown_trade_by_trade_and_never_as_a_position() {
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
    let protocol = Protocol::default();
    let (base, program) = (NodeConfig::default(), Path::new(PROGRAM));
    let network =
        LocalNetwork::start_from(base, protocol, program, folder.path(), 1, &ledger, "none");
    let network = network.await.unwrap();
    network.testnet.save_venue_key(VenueId(0)).unwrap();
    fs::write(folder.path().join("cycle"), NET).unwrap();
    let draft =
        "cosign draft cycle --cosigner 1:7 --out draft --key venues/venue-0.key --journal 0 --id 1";
    run_in(&folder, draft);
    let words = run_in(&folder, "cosign review draft --venue 1");
    assert!(words.starts_with(NET_WORDS), "{words}");
}
