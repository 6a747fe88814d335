//! No key reaches the ids above its venue's ceiling, so a new one always has some.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_client::{Client, Cycle, Error, Options, Sender};
use tidewater_node::NodeConfig;
use tidewater_types::protocol::ceilings::{FIRST_CEILING, IDS_FOR_A_KEY};
use tidewater_types::{Nonce, Transaction, VenueId};

use super::Desk;
use super::council::signer;

const PAYMENT: &str = r#"{"settle": [[0, -1], [2, 1]]}"#;

impl Desk {
    /// The code of a command's error, or else the answer of its first batch.
    fn answer(&self, command: &str) -> Value {
        let mut report: Value = self.run(&format!("{command} --json")).1.parse().unwrap();
        match report["error"]["code"].take() {
            Value::Null => report["batches"][0]["answer"].take(),
            code => code,
        }
    }
}

#[tokio::test]
async fn a_thiefs_ids_stay_used_and_a_decrees_new_key_pays_above_them() {
    let desk = Desk::with_nodes(NodeConfig::default(), 0).await;
    desk.write("pay", PAYMENT);
    let paid = desk.json(&format!("submit pay {}", signer(0, 1)))["batches"].take();
    let (thief, last) = ("--key venues/venue-0.key --journal thief", FIRST_CEILING - 1);
    desk.json(&format!("withdraw {thief} --id 2 --through 1000"));
    let beyond = format!("withdraw {thief} --id {} --through {FIRST_CEILING}", last - 9);
    assert_eq!(desk.answer(&beyond), "bad_id");
    assert_eq!(desk.json("ids 0")["used"], json!([[1, 1000]]), "a refused range ends no id");
    desk.json(&format!("withdraw {thief} --id {last}"));

    // The thief signs for the ids that the next key will have, and keeps the batch until then.
    let testnet = &desk.network.testnet;
    let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
    let sender = Sender::new(client, VenueId(0), testnet.venue_key(VenueId(0)), Nonce(0)).unwrap();
    let first_nonce = *Nonce::all_of(FIRST_CEILING).start();
    let kept = sender.sign_cycle(Cycle::new(vec![Transaction::Noop {}]), first_nonce).unwrap();
    let refusal = sender.client().submit(&kept).await.unwrap_err();
    assert!(matches!(refusal, Error::AboveCeiling { id: FIRST_CEILING, ceiling: FIRST_CEILING }));

    desk.json("keygen venue new --test");
    desk.approve("decree", r#"{"rekey": 0, "files": ["new/venue.toml"]}"#);
    desk.json(&format!("council submit decree.0 decree.2 {}", signer(1, 1)));
    desk.until_epoch(1);
    let late = tokio::time::timeout(Duration::from_secs(3), sender.client().submit(&kept)).await;
    assert!(!matches!(late, Ok(Ok(settled)) if settled[0].receipt().is_some()));

    let ids = desk.json("ids 0");
    let raised = FIRST_CEILING + IDS_FOR_A_KEY;
    assert_eq!([&ids["first_fresh_id"], &ids["ceiling"]], [FIRST_CEILING, raised]);
    let submit = |id: u64| format!("submit pay --key new/venue.key --journal 0.journal --id {id}");
    assert_eq!(desk.json(&submit(1))["batches"], paid);
    let answers = [500, last, FIRST_CEILING, 1001, raised].map(|id| desk.answer(&submit(id)));
    assert_eq!(answers, ["superseded", "superseded", "committed", "committed", "bad_id"]);
    assert_eq!(desk.json("account 2")["account"]["balance"], "3");
}

#[tokio::test]
async fn every_command_on_a_private_chain_refuses_an_id_at_the_ceiling_and_keeps_nothing() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("pay", PAYMENT);
    let (ours, theirs) = (signer(0, FIRST_CEILING), signer(1, FIRST_CEILING));
    for command in [
        "submit pay",
        "submit pay --net",
        "withdraw",
        "cosign draft pay --cosigner 1:1 --out draft",
    ] {
        assert_eq!(desk.answer(&format!("{command} {ours}")), "bad_id", "{command}");
    }
    let draft =
        format!("cosign draft pay --cosigner 1:{FIRST_CEILING} --valid-for 600 --out draft");
    let digest = desk.json(&format!("{draft} {}", signer(0, 1)))["digest"].take();
    let consent = format!("--agree {} --max-valid-for 700", digest.as_str().unwrap());
    assert_eq!(
        desk.answer(&format!("cosign sign draft {consent} --out signed {theirs}")),
        "bad_id"
    );

    desk.json(&format!("withdraw {}", signer(0, 1)));
    let highest = desk.json(&format!("submit pay {}", signer(0, FIRST_CEILING - 1)));
    assert_eq!(highest["unfinished"], json!([]));
    let ids = desk.json("ids 0 --key venues/venue-0.key");
    assert_eq!([&ids["first_fresh_id"], &ids["ceiling"]], [FIRST_CEILING; 2]);
    assert_eq!(desk.code("ids 0 --key venues/venue-1.key"), "not_permitted");
}
