//! The council's commands, against real validator processes.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Founding, LocalNetwork};
use tidewater_types::VenueId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 2
assets = ['USD']
accounts = [
    { count = 2, asset = 0, venue = 0, balance = 1000 },
    { count = 2, asset = 0, venue = 1, balance = 1000 },
]";

/// Four validators and a spare, and a council of two out of three.
struct Chamber {
    network: Option<LocalNetwork>,
    folder: TempDir,
}

impl Chamber {
    async fn open() -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        let founding = Founding { council: Some("2/3".parse().unwrap()), spares: 1 };
        let (program, dir) = (Path::new(PROGRAM), folder.path());
        let network =
            LocalNetwork::found(Default::default(), program, dir, 4, &ledger, "none", founding);
        let network = network.await.unwrap();
        (0..2).for_each(|venue| drop(network.testnet.save_venue_key(VenueId(venue)).unwrap()));
        (0..3).for_each(|number| drop(network.testnet.save_councillor_key(number).unwrap()));
        Self { network: Some(network), folder }
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    /// Whether the command succeeded, and what it printed.
    fn run(&self, arguments: &str) -> (bool, String) {
        let mut command = Command::new(PROGRAM);
        let output = command.current_dir(&self.folder).args(arguments.split(' ')).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    #[track_caller]
    fn json(&self, arguments: &str) -> Value {
        let (succeeded, text) = self.run(&format!("{arguments} --json"));
        assert!(succeeded, "{text}");
        text.parse().unwrap()
    }

    #[track_caller]
    fn refuses(&self, arguments: &str, with: &str) {
        let (succeeded, text) = self.run(arguments);
        assert!(!succeeded && text.contains(with), "{arguments}: {text}");
    }

    fn draft(&self, name: &str, orders: &[Value]) -> String {
        self.write("orders", &Vec::from_iter(orders.iter().map(Value::to_string)).join("\n"));
        format!("council draft orders --out {name}")
    }

    /// Drafts a decree as `name`, and has two councillors each sign a copy: `name.0` and `name.2`.
    fn sign(&self, name: &str, orders: &[Value]) {
        self.json(&self.draft(name, orders));
        let digest = self.json(&format!("council review {name}"))["digest"].take();
        for number in [0, 2] {
            let (key, digest) =
                (format!("council/councillor-{number}.key"), digest.as_str().unwrap());
            self.json(&format!(
                "council sign {name} --key {key} --agree {digest} --out {name}.{number}"
            ));
        }
    }

    /// The outcome. The command must have succeeded just if that is `ok`.
    fn submit(&self, files: &str, id: &str) -> Value {
        let desk = "--key venues/venue-0.key --journal journal-0";
        let (succeeded, text) =
            self.run(&format!("council submit {files} {desk} --id {id} --json"));
        let report: Value = text.parse().unwrap();
        assert_eq!(succeeded, report["outcome"] == "ok", "{text}");
        report
    }

    fn pay(&self, key: &str, id: &str) -> Value {
        self.write("cycle", r#"{"settle": [[2, -1], [3, 1]]}"#);
        let report = self.json(&format!("submit cycle --key {key} --journal journal-1 --id {id}"));
        report["batches"][0]["outcomes"][0].clone()
    }
}

#[tokio::test]
async fn a_decree_is_drafted_signed_apart_and_passes_once() {
    let chamber = Chamber::open().await;
    let euro = json!({"list": {"name": "EUR", "decimals": 2, "venue": 0, "supply": 1000}});
    chamber.sign("first", &[json!({"suspend": 1}), euro]);
    chamber.sign("rival", &[json!({"suspend": 0})]);
    assert_eq!(chamber.submit("first.0 first.0", "too-few")["outcome"], "not_approved");
    assert_eq!(chamber.submit("first.0 rival.2", "mixed")["error"]["code"], "bad_decree");
    assert_eq!(chamber.pay("venues/venue-1.key", "before"), "ok");

    let report = chamber.submit("first.0 first.2", "first");
    assert_eq!((&report["serial"], &report["outcome"]), (&json!(1), &json!("ok")));
    assert_eq!(report["listed"], json!([{"name": "EUR", "asset": 1, "account": 4}]));
    assert_eq!(chamber.submit("first.2 first.0", "first"), report);
    assert_eq!(chamber.submit("first.0 first.2", "again")["outcome"], "wrong_serial");
    assert_eq!(chamber.submit("rival.0 rival.2", "rival")["outcome"], "wrong_serial");

    let suspended = json!({"failed": {"suspended": {"venue": 1}}});
    assert_eq!(chamber.pay("venues/venue-1.key", "after"), suspended);
    assert_eq!(chamber.json("account 4")["account"]["balance"], "1000");
    let now = chamber.json("epochs");
    let shown = ["epoch", "serial", "validators", "suspended", "pending"].map(|key| &now[key]);
    assert_eq!(json!(shown), json!([0, 1, [0, 1, 2, 3], [1], []]));
}

#[tokio::test]
async fn bad_orders_are_refused_with_their_line_and_nothing_is_drafted() {
    let chamber = Chamber::open().await;
    chamber.json("keygen venue venue");
    chamber.json("keygen validator one --address one:1 --api one:2 --name Twin");
    let address =
        &chamber.network.as_ref().unwrap().testnet.chain().genesis().validators[0].address;
    chamber.json(&format!("keygen validator two --address {address} --api two:2"));
    for (order, why) in [
        (json!({"seat": 4}), "line 2 of orders: its `files` must name one contribution"),
        (json!({"seat": 4, "files": ["venue/venue.toml"]}), "from `keygen validator`"),
        (json!({"seat": 3, "files": ["one/validator.toml"]}), "line 2 of orders seats validator 3"),
        (json!({"seat": 4, "files": ["two/validator.toml"]}), "of validator 4 is given twice"),
        (json!({"admit": 7, "files": ["venue/venue.toml"]}), "the next free number is 2"),
        (json!({"unseat": 3}), "the orders in orders leave 3 validators"),
        (json!({"suspend": 0, "resume": 1}), "it is not one order"),
        (json!({"sack": 0}), "The orders are"),
        (json!({"set": {"checkpoint_heights": 0}}), "checkpoint_heights is 0, and must be 1 to"),
        (json!({"set": {"checkpoints": 5}}), "checkpoints is no parameter"),
    ] {
        chamber.refuses(&chamber.draft("decree", &[json!({"suspend": 1}), order]), why);
        assert!(!chamber.folder.path().join("decree").exists());
    }
    chamber.refuses(&chamber.draft("venue/venue.key", &[]), "file_exists");
}

#[tokio::test]
async fn a_councillor_reads_and_signs_offline_and_is_not_fooled_by_the_drafter() {
    let mut chamber = Chamber::open().await;
    chamber.json("keygen venue new --name South");
    chamber.json("keygen venue thief");
    let orders = [json!({"rekey": 1, "files": ["new/venue.toml"]}), json!({"resume": 1})];
    chamber.sign("decree", &orders);
    chamber.network = None;

    let (_, said) = chamber.run("council review decree.0");
    for words in [
        "REPLACE THE KEY of venue 1",
        "WILL CONTROL ALL",
        "only when its new key takes over",
        "signed by councillor 0",
    ] {
        assert!(said.contains(words), "{said}");
    }
    let digest = said.split_whitespace().last().unwrap();
    let sign = |file: &str, key: &str| {
        format!("council sign {file} --key {key} --agree {digest} --out signed")
    };
    assert_eq!(chamber.json(&sign("decree.0", "council/councillor-1.key"))["signatures"], 2);
    chamber.refuses(&sign("decree", "new/venue.key"), "not_a_councillor");

    let thief: Value = toml::from_str(&chamber.read("thief/venue.toml")).unwrap();
    for (file, pointer, value, why) in [
        ("decree", "/decree/contributions/0", thief.clone(), "not_agreed"),
        ("decree.0", "/decree/contributions/0", thief.clone(), "the file was altered"),
        ("decree", "/decree/contributions/0/key", thief["key"].clone(), "someone has altered them"),
        ("decree", "/decree/contributions/0/name", json!("South\u{1b}[2J"), "printable ASCII"),
        ("decree", "/decree/serial", json!(2), "serial that are proved"),
        ("decree", "/council/proof/state/charter/venues/1/name", json!("South"), "is not proved"),
    ] {
        let mut altered: Value = chamber.read(file).parse().unwrap();
        *altered.pointer_mut(pointer).unwrap() = value;
        chamber.write("altered", &altered.to_string());
        chamber.refuses(&sign("altered", "council/councillor-1.key"), why);
    }
}
