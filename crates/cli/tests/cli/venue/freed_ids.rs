//! A new key frees too many ids, and still nothing that the venue paid or withdrew is paid again.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater_client::{Client, Cycle, Options, Stage, Venue};
use tidewater_node::NodeConfig;
use tidewater_settings::KeyFile;
use tidewater_types::{Instruction, Preview, ValidatorId, VenueId};

use super::Desk;
use super::council::signer;

const PAYMENT: &str = r#"{"settle": [[0, -1], [2, 1]]}"#;

impl Desk {
    /// Venue 0 has paid `pay` under the id 1.
    async fn before_a_theft(nodes: NodeConfig) -> Self {
        let desk = Self::with_nodes(nodes, Preview::NONE, 0).await;
        desk.write("pay", PAYMENT);
        desk.json(&format!("submit pay {}", signer(0, 1)));
        desk
    }

    fn free_every_id(&self) {
        self.free_from(0);
    }

    /// Each call replaces the key in `new`.
    fn free_from(&self, id: u64) {
        let epoch = self.json("epochs")["epoch"].as_u64().unwrap();
        let decree = |orders, id: u64| {
            self.approve("decree", orders);
            let signer = signer(1, id + 10 * epoch);
            let passed = self.json(&format!("council submit decree.0 decree.2 {signer}"));
            assert_eq!(passed["outcome"], "ok");
        };
        _ = std::fs::remove_dir_all(self.path("new"));
        self.says(&format!("keygen venue new --test --free-from {id}"), "");
        decree(r#"{"suspend": 0}"#, 101);
        decree(r#"{"rekey": 0, "files": ["new/venue.toml"]}"#, 102);
        self.until_epoch(epoch as u16 + 1);
        decree(r#"{"resume": 0}"#, 103);
    }

    fn exported_nonces(&self) -> Vec<String> {
        let accounts = std::fs::read_to_string(self.path("accounts.csv")).unwrap();
        let used = accounts.lines().filter_map(|line| line.strip_prefix(",,0,"));
        used.map(|nonces| nonces.trim_matches(',').into()).collect()
    }

    fn with_new_key(&self, command: &str, journal: &str, id: u64) -> Value {
        let line = format!("{command} --key new/venue.key --journal {journal} --id {id} --json");
        self.run(&line).1.parse().unwrap()
    }
}

#[tokio::test]
async fn a_freed_id_repeats_no_payment_trade_or_withdrawal_and_the_thiefs_ids_are_free() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    let paid = desk.json(&format!("paid {}", signer(0, 1)))["batches"][0]["height"].take();
    desk.json(&format!("withdraw {}", signer(0, 2)));
    let draft = |id| {
        let line = format!("cosign draft pay --cosigner 0:3 --valid-for 600 {}", signer(1, id));
        let digest = desk.json(&format!("{line} --out draft"))["digest"].take();
        let digest = digest.as_str().unwrap();
        format!("cosign sign draft --max-valid-for 600 --agree {digest} --out signed")
    };
    desk.json(&format!("{} {}", draft(1), signer(0, 3)));
    let traded = desk.json(&format!("cosign settle {}", signer(0, 3)))["height"].take();
    desk.write("cap", r#"{"cap": {"account": 0, "venue": 1}}"#);
    desk.json(&format!("submit cap {}", signer(0, 2000)));
    desk.write("loot", r#"{"settle": [[1, -7], [3, 7]]}"#);
    let thief = "--key venues/venue-0.key --journal thief";
    desk.json(&format!("submit loot {thief} --id 4"));
    desk.json(&format!("withdraw {thief} --id 5 --through 1000"));
    desk.free_every_id();

    let sign_again = draft(2);
    desk.write("longer", &[PAYMENT; 2].join("\n"));
    assert_eq!(desk.with_new_key("submit longer", "standby", 1)["error"]["code"], "id_reused");
    // With no draft, nothing shows whose the old trade was.
    assert_eq!(desk.with_new_key("cosign settle", "standby", 3)["error"]["code"], "bad_cycle");
    for journal in ["0.journal", "empty"] {
        let run = |command, id| desk.with_new_key(command, journal, id);
        for command in ["paid", "submit pay"] {
            assert_eq!(run(command, 1)["batches"][0]["height"], paid, "{command}");
        }
        assert_eq!(run("paid", 1)["state"], "committed");
        assert_eq!(run(&sign_again, 3)["error"]["code"], "bad_draft");
        assert_eq!(run("cosign settle signed", 3)["height"], traded);
    }
    for journal in ["empty", "0.journal"] {
        let run = |command, id| desk.with_new_key(command, journal, id);
        assert_eq!(run("submit pay", 2)["batches"][0]["answer"], "superseded");
        assert_eq!(run("withdraw", 1)["paid"][0]["height"], paid);
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "2");
    for id in [4, 5, 1001] {
        let word = if id == 5 { format!(" --stolen-after {traded}") } else { String::new() };
        let report = desk.with_new_key(&format!("submit pay{word}"), "0.journal", id);
        assert_eq!((&report["run"], &report["unfinished"]), (&json!("new"), &json!([])));
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "5");
    assert_eq!(desk.with_new_key("paid --cycle loot", "0.journal", 4)["unpaid"], json!([]));
    let grant = "mandate 0 --venue 1 --room 5 --second-id 2001";
    assert_eq!(desk.with_new_key(grant, "0.journal", 2000)["meter"], 4);
}

#[tokio::test]
async fn a_freed_id_whose_history_is_gone_is_paid_only_on_the_callers_word() {
    let desk = Desk::before_a_theft(NodeConfig { retention_mb: 1, ..NodeConfig::default() }).await;
    desk.free_every_id();
    let chain = desk.network.testnet.chain().clone();
    let client = Client::connect(chain, Options::default()).await.unwrap();
    let freed_at = client.latest_header().await.unwrap().header.height.0;
    desk.write("filler", &format!("{}\n", json!({"noop": {}, "ref": "x".repeat(64)})).repeat(8000));
    let mut ids = 200..2000;
    for validator in (0..4).map(|id| client.validator(ValidatorId(id))) {
        let oldest = async || validator.status().await.ok()?["oldest_height"].as_u64();
        while oldest().await <= Some(freed_at) {
            desk.json(&format!("submit filler {}", signer(1, ids.next().unwrap())));
        }
    }
    assert_eq!(desk.with_new_key("submit pay", "empty", 1)["error"]["code"], "not_held");
    let trusting = |id| desk.with_new_key("submit pay --trust-free-from", "0.journal", id);
    assert_eq!([1, 2].map(|id| trusting(id)["run"].take()), ["repeated", "new"]);
    assert_eq!(desk.json("account 2")["account"]["balance"], "2");
    // The leaf proves that this one was never used.
    assert_eq!(desk.with_new_key("submit pay", "empty", 3)["run"], "new");
}

#[tokio::test]
async fn a_thiefs_use_between_two_freeings_hides_no_earlier_payment() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    let own = desk.json(&format!("paid {}", signer(0, 1)))["batches"][0]["height"].take();
    desk.free_every_id();
    desk.write("loot", r#"{"settle": [[1, -7], [3, 7]]}"#);
    let thiefs = desk.with_new_key("submit loot", "thief", 1)["batches"][0]["height"].take();
    desk.free_every_id();
    for (command, list) in [("paid", "batches"), ("withdraw --receipts saved", "paid")] {
        let report = desk.with_new_key(command, "empty", 1);
        let heights = report[list].as_array().unwrap().iter().map(|batch| &batch["height"]);
        assert_eq!(Vec::from_iter(heights), [&own, &thiefs], "{command}");
    }
    assert_eq!(std::fs::read_dir(desk.path("saved")).unwrap().count(), 2);
    assert_eq!(desk.with_new_key("submit pay", "standby", 1)["batches"][0]["height"], own);
    assert_eq!(desk.json("account 2")["account"]["balance"], "1");
}

#[tokio::test]
async fn a_cycle_that_a_thief_kept_out_gets_its_freed_id_unless_it_was_sent_again() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.write("loot", r#"{"settle": [[1, -7], [3, 7]]}"#);
    for (id, amount) in [(4, 20), (5, 10), (6, 100)] {
        desk.json(&format!("submit loot --key venues/venue-0.key --journal thief --id {id}"));
        desk.write(
            &format!("own-{id}"),
            &json!({"settle": [[0, -amount], [2, amount]]}).to_string(),
        );
        assert_eq!(desk.code(&format!("submit own-{id} {}", signer(0, id))), "id_reused");
    }
    desk.json(&format!("paid {}", signer(0, 6)));
    desk.free_every_id();
    let run = |command, id| desk.with_new_key(command, "0.journal", id);
    assert_eq!(run("submit own-5", 7)["run"], "new");
    assert_eq!(run("submit own-4", 4)["run"], "new");
    assert_eq!(run("submit own-5", 5)["error"]["code"], "id_reused");

    let draft = "cosign draft own-5 --cosigner 1:5 --out refused";
    assert_eq!(run(draft, 5)["error"]["code"], "id_reused");

    // While something of the venue's may yet commit, the thief's old use does not end the id.
    assert!(
        run("cosign draft own-6 --cosigner 1:6 --valid-for 600 --out draft", 6)["error"].is_null()
    );
    assert_eq!(run("submit pay", 6)["error"]["code"], "id_in_use");
    assert_eq!(desk.json("account 2")["account"]["balance"], "31");
    assert_eq!(run("submit own-6", 8)["run"], "new");
    let again = run("cosign draft own-6 --cosigner 1:7 --valid-for 600 --out draft", 6);
    assert!(again["error"].is_null(), "{again}");
}

#[tokio::test]
async fn a_journal_keeps_its_own_range_ended_and_its_own_id_from_another_cycle() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json(&format!("withdraw {} --through 9", signer(0, 2)));
    desk.free_every_id();
    let run = |command, id| desk.with_new_key(command, "0.journal", id);
    assert_eq!(run("submit pay", 5)["batches"][0]["answer"], "superseded");
    desk.write("edited", r#"{"settle": [[0, -2], [2, 2]]}"#);
    assert_eq!(run("submit edited", 1)["error"]["code"], "id_reused");
    assert_eq!(run("submit pay", 10)["run"], "new");
    assert_eq!(desk.json("account 2")["account"]["balance"], "2");
}

#[tokio::test]
#[should_panic(expected = "known issue a-freed-range-forgets-its-withdrawal")]
async fn an_id_of_a_range_that_the_venue_ended_itself_stays_ended_without_its_journal() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json(&format!("withdraw {} --through 9", signer(0, 2)));
    desk.free_every_id();
    let answer = desk.with_new_key("submit pay", "empty", 2)["batches"][0]["answer"].take();
    assert!(answer.is_string());
    assert_eq!(answer, "superseded", "known issue a-freed-range-forgets-its-withdrawal");
}

#[tokio::test]
async fn a_journal_that_shows_too_low_a_free_from_pays_no_id_of_a_freed_range() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    std::fs::copy(desk.path("0.journal"), desk.path("backup")).unwrap();
    desk.json(&format!("withdraw {} --through 9", signer(0, 2)));
    desk.free_every_id();
    let run = |command, id| desk.with_new_key(command, "backup", id);
    for (command, id) in [("submit pay", 2), ("cosign draft pay --cosigner 1:5 --out draft", 5)] {
        assert_eq!(run(command, id)["error"]["code"], "freed_range");
        assert_eq!(run("submit pay", 1)["run"], "repeated");
    }
    assert_eq!(desk.with_new_key("withdraw", "empty", 2)["paid"], json!([]));
    assert_eq!(desk.with_new_key("submit pay", "backup", 2)["batches"][0]["answer"], "superseded");
    assert_eq!(desk.json("account 2")["account"]["balance"], "1");
}

#[tokio::test]
async fn the_manuals_steps_give_a_thiefs_range_back_to_any_journal() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json("withdraw --key venues/venue-0.key --journal thief --id 2 --through 1000");
    desk.free_from(2);
    for (journal, id) in [("0.journal", 2), ("0.journal", 3), ("empty", 4), ("empty", 5)] {
        assert_eq!(desk.with_new_key("submit pay", journal, id)["run"], "new");
    }
    assert_eq!(desk.json("account 2")["account"]["balance"], "5");
}

#[tokio::test]
#[should_panic(expected = "known issue a-freed-range-forgets-its-withdrawal")]
async fn a_successor_is_given_a_freed_range_that_the_venue_ended_itself() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json(&format!("withdraw {} --through 9", signer(0, 2)));
    desk.free_every_id();
    desk.json("export-accounts accounts.csv --validator 0");
    let used = desk.exported_nonces();
    assert_eq!(used, ["1048576-10485759"], "known issue a-freed-range-forgets-its-withdrawal");
}

#[tokio::test]
async fn only_a_range_that_the_stolen_key_ended_after_the_named_height_is_given_back() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json(&format!("withdraw {} --through 9", signer(0, 2)));
    let height = desk.json(&format!("submit pay {}", signer(0, 10)))["batches"][0]["height"].take();
    desk.json("withdraw --key venues/venue-0.key --journal thief --id 11 --through 1000");
    desk.free_every_id();
    desk.with_new_key("withdraw --through 2009", "0.journal", 2000);
    desk.write("noop", r#"{"noop": {}}"#);
    let later = desk.json(&format!("submit noop {}", signer(1, 1)))["batches"][0]["height"].take();
    desk.free_every_id();

    // One key's height says nothing of another's ranges.
    let export = format!("export-accounts accounts.csv --validator 0 --stolen-after 0:{height}");
    assert_eq!(desk.code(&export), "freed_range");
    desk.json(&format!("{export} --stolen-after 0:{later}"));
    let nonces = |first: u64, last: u64| format!("{}-{}", first << 20, ((last + 1) << 20) - 1);
    assert_eq!(desk.exported_nonces(), [nonces(1, 10), nonces(2000, 2009)]);
    let submit = format!("submit pay --stolen-after {height}");
    assert_eq!(desk.with_new_key(&submit, "empty", 2000)["error"]["code"], "freed_range");
    let submit = format!("{submit} --stolen-after {later}");
    let answer = |id| desk.with_new_key(&submit, "empty", id)["batches"][0]["answer"].take();
    assert_eq!([9, 11, 2000].map(answer), ["superseded", "committed", "superseded"]);
}

#[tokio::test]
async fn a_successor_is_given_the_freed_ids_that_had_been_paid_and_not_a_thiefs_range() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.json(&format!("withdraw {} --through 1000", signer(0, 2)));
    desk.free_every_id();
    desk.json("export-accounts accounts.csv --validator 0");
    assert_eq!(desk.exported_nonces(), ["1048576-2097151"]);
}

#[tokio::test]
async fn what_was_told_id_reused_and_sent_again_is_refused_however_it_was_told() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.write("loot", r#"{"settle": [[1, -7], [3, 7]]}"#);
    let pay = |amount: i64| json!({"settle": [[0, -amount], [2, amount]], "ref": "T"});
    for id in 4..=6 {
        desk.json(&format!("submit loot --key venues/venue-0.key --journal thief --id {id}"));
        desk.write(&format!("own-{id}"), &pay(id).to_string());
    }
    // The first has timed out, and then has the thief's receipt beside its own signing.
    let (chain, key) = (desk.network.testnet.chain().clone(), desk.path("venues/venue-0.key"));
    let far = Options { delays: vec![Duration::from_secs(600); 4], ..Options::default() };
    let (client, key) = (Client::unsurveyed(chain, far).unwrap(), KeyFile::load(&key).unwrap().key);
    let venue = Venue::open(client, VenueId(0), key, &desk.path("0.journal")).unwrap();
    let line: Instruction = serde_json::from_value(pay(4)).unwrap();
    let is_signed = async {
        while venue.stage(4).await == Stage::New {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        _ = venue.settle(4, Cycle::new(vec![line])) => panic!("nobody answers"),
        () = is_signed => venue.release_journal().await.unwrap(),
    }
    desk.json(&format!("paid {}", signer(0, 4)));

    desk.write("net-6", &json!({"net": [{"settle": pay(6)["settle"]}], "ref": "T"}).to_string());
    let commands =
        ["submit own-4", "cosign draft own-5 --cosigner 1:5 --out draft", "submit net-6"];
    for (id, command) in (4..).zip(commands) {
        assert_eq!(desk.code(&format!("{command} {}", signer(0, id))), "id_reused");
        desk.json(&format!("submit own-{id} {}", signer(0, 10 + id)));
    }
    desk.free_every_id();
    let code = |(id, command)| desk.with_new_key(command, "0.journal", id)["error"]["code"].clone();
    assert_eq!(Vec::from_iter((4..).zip(commands).map(code)), ["id_reused"; 3]);
}

#[tokio::test]
#[should_panic(expected = "known issue freed-id-pays-a-resent-line")]
async fn what_was_told_id_reused_and_sent_again_with_another_journal_is_refused() {
    let desk = Desk::before_a_theft(NodeConfig::default()).await;
    desk.write("loot", r#"{"settle": [[1, -7], [3, 7]]}"#);
    desk.write("own", r#"{"settle": [[0, -4], [2, 4]], "ref": "T"}"#);
    desk.json("submit loot --key venues/venue-0.key --journal thief --id 4");
    assert_eq!(desk.code(&format!("submit own {}", signer(0, 4))), "id_reused");
    desk.json("submit own --key venues/venue-0.key --journal standby --id 14");
    desk.free_every_id();
    let repeat = desk.with_new_key("submit own", "0.journal", 4);
    assert!(repeat.get("error").is_some(), "known issue freed-id-pays-a-resent-line: {repeat}");
}
