//! A chain whose genesis names a file of accounts, from the ceremony to the next chain's file.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::Ports;
use tidewater_client::{Client, Cycle, Options, Venue};
use tidewater_node::{KeyFile, load_chain};
use tidewater_types::api::Identity;
use tidewater_types::{AccountId, Instruction, ValidatorId, VenueId};

const ASSEMBLE: &str = "genesis assemble --open --name harbour --ledger ledger.toml \
    alder/validator.toml north/venue.toml south/venue.toml --accounts";
const ACCOUNTS: &str = "account,asset,venue,balance,funder,mandates
0,0,0,15,2,
1,1,1,7,,0
2,0,0,1000,,
3,0,1,4,,
";

struct Site {
    node: Option<Running>,
    folder: TempDir,
    _ports: Ports,
}

impl Site {
    fn new() -> Self {
        let ports = Ports::claim(1).unwrap();
        let (peers, api) = (ports.endpoints()[0].port, ports.endpoints()[0].port + 1);
        let site = Self { folder: TempDir::new().unwrap(), node: None, _ports: ports };
        site.write("ledger.toml", "venues = 2\nassets = ['USD', 'GILT']");
        site.write("opening.csv", ACCOUNTS);
        let at = format!("--address 127.0.0.1:{peers} --api http://127.0.0.1:{api}");
        for member in [&format!("validator alder {at}"), "venue north", "venue south"] {
            site.run(&format!("keygen {member}"));
        }
        site
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.path().join(name)).unwrap()
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.current_dir(&self.folder).args(arguments.split_whitespace());
        command
    }

    /// The first line that it prints.
    fn run(&self, arguments: &str) -> Value {
        let output = self.command(arguments).arg("--json").output().unwrap();
        let printed = String::from_utf8(output.stdout).unwrap();
        printed.lines().next().unwrap_or_else(|| panic!("{arguments}")).parse().unwrap()
    }

    /// All that it prints for a person.
    fn words(&self, arguments: &str) -> String {
        String::from_utf8(self.command(arguments).output().unwrap().stdout).unwrap()
    }

    #[track_caller]
    fn refuses(&self, arguments: &str, words: &str) {
        let error = self.run(arguments)["error"].take();
        assert_eq!(error["code"], "bad_accounts_file", "{error}");
        assert!(error["message"].as_str().unwrap().contains(words), "{error}");
    }

    /// Gives the command that sets the validator up.
    fn assemble(&self) -> String {
        let chain_id = self.run(&format!("{ASSEMBLE} opening.csv"))["chain_id"].take();
        format!(
            "setup alder --archive --genesis genesis.toml --chain-id {}",
            chain_id.as_str().unwrap()
        )
    }
}

struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn an_amount_is_shown_one_way_although_the_genesis_does_not_tell_its_asset() {
    let mut site = Site::new();
    site.run(&format!("{} --accounts opening.csv", site.assemble()));
    let node = site.command("node --config alder/config.toml").stderr(Stdio::null()).spawn();
    site.node = Some(Running(node.unwrap()));
    let says = |arguments: &str, expected: &str| {
        let words = site.words(arguments);
        assert!(words.contains(expected), "{arguments}: {words}");
    };
    let (north, south) = ("--key north/venue.key --journal n", "--key south/venue.key --journal s");

    site.write("cycle.jsonl", r#"{"settle": [[0, -20], [3, 20]]}"#);
    says(&format!("submit cycle.jsonl {north} --id 0 --receipts ."), "drew 5 USD from account 2");
    says("statement 1 --key south/venue.key", "+20 USD");
    says("verify 0-0.json --accounts opening.csv", "account 3: +20 USD");
    says("verify 0-0.json", "account 3: +20 of its asset's smallest unit");
    site.write("false.csv", &ACCOUNTS.replace("3,0,1", "3,1,1"));
    site.refuses("verify 0-0.json --accounts false.csv", "the genesis names a file with");
    says(&format!("mandate 2 --venue 1 --room 50 {north} --id 1 --second-id 2"), "50 USD of room");

    site.write("trade.jsonl", r#"{"settle": [[2, -9], [3, 9]]}"#);
    site.run(&format!(
        "cosign draft trade.jsonl --cosigner 0:3 --out draft {south} --id 0 --valid-for 300"
    ));
    says("cosign review draft --venue 0", "YOU PAY 9 USD");
    let digest = site.run("cosign review draft --venue 0")["digest"].take();
    let agree = format!("--agree {} --max-valid-for 400", digest.as_str().unwrap());
    site.run(&format!("cosign sign draft {agree} --out signed {north} --id 3"));
    site.run(&format!("cosign settle {north} --id 3 --receipts ."));
    says("verify 1-0.json --draft signed", "account 2: -9 USD");
}

#[test]
fn clients_need_no_file_and_the_state_is_exported_in_its_form() {
    let mut site = Site::new();
    let setup = site.assemble();
    assert_eq!(site.run(&format!("{setup} --accounts opening.csv"))["data"], "never_signed");
    let node = site.command("node --config alder/config.toml").stderr(Stdio::null()).spawn();
    site.node = Some(Running(node.unwrap()));

    let cycle = [
        json!({"settle": [[0, -20], [3, 20]]}),
        json!({"cap": {"account": 2, "venue": 1}}),
        json!({"room": {"meter": 4, "set": 50}}),
        json!({"restrict": {"account": 0, "to": "debits"}}),
    ];
    site.write("cycle.jsonl", &cycle.map(|line| line.to_string()).join("\n"));
    let submitted = site.run("submit cycle.jsonl --key north/venue.key --journal j --id 1");
    let height = &submitted["batches"][0]["height"];
    let credit = site.run(&format!("statement 1 --key south/venue.key --from {height}"));
    assert_eq!([&credit["account"], &credit["delta"]], [&json!(3), &json!("20")]);

    site.refuses("index --until 1", "accounts.csv");
    site.run(&format!("index --key north/venue.key --accounts opening.csv --until {height}"));
    let statement = site.run("books statement 2");
    assert_eq!([&statement["opening"], &statement["closing"]], ["1000", "995"]);

    let export =
        "export-accounts next.csv --accounts opening.csv --validator 0 --key north/venue.key";
    let exported = site.run(&format!("{export} --to-height {height}"))["exported"].take();
    let lines = "0,0,0,0,2,,debits,,,,,\n1,1,1,7,,0,,,,,,\n2,0,0,995,,,,,,,,\n3,0,1,24,,,,,,,,\n\
                 4,0,0,50,,,,2,1,,,\n,,0,,,,,,,1048576-2097151,,\n";
    let file = site.read("next.csv");
    let decided = file.split_once('\n').unwrap().1.strip_prefix(lines).expect(&file);
    let kinds = Vec::from_iter(decided.lines().map(|line| line.split("\"\"").nth(1).unwrap()));
    assert_eq!(kinds, ["asset", "asset", "numbered", "numbered"]);
    assert_eq!(site.run(export)["error"]["code"], "file_exists");
    let next = site.run(&format!("{ASSEMBLE} next.csv --out next.toml"));
    assert_eq!(next["accounts_file"], exported);
    assert_eq!(next["members"]["venues"][0]["used"], json!([["1048576", "2097151"]]));
    assert_eq!([&next["assets"][0]["supply"], &next["assets"][1]["supply"]], ["1019", "7"]);
}

#[tokio::test]
async fn the_library_does_not_pay_an_id_of_the_old_chain_on_the_new() {
    let start = async |accounts: &str| {
        let mut site = Site::new();
        site.write("opening.csv", accounts);
        site.run(&format!("{} --accounts opening.csv", site.assemble()));
        let node = site.command("node --config alder/config.toml").stderr(Stdio::null()).spawn();
        site.node = Some(Running(node.unwrap()));
        let path = |name| site.folder.path().join(name);
        let chain = Arc::new(load_chain(&path("genesis.toml")).unwrap());
        let key = KeyFile::load_for(&path("north/venue.key"), &chain).unwrap();
        let client = Client::connect(chain, Options::default()).await.unwrap();
        (Venue::open(client, VenueId(0), key, &path("journal")).unwrap(), site)
    };
    let payment: Instruction =
        serde_json::from_value(json!({"settle": [[2, -100], [3, 100]]})).unwrap();
    let cycle = || Cycle::new(vec![payment.clone()]);

    let (venue, old) = start(ACCOUNTS).await;
    venue.settle(1, cycle()).await.unwrap();
    let export =
        "export-accounts next.csv --accounts opening.csv --validator 0 --key north/venue.key";
    old.run(&format!("{export} --to-height {}", venue.client().verified_height()));

    let (venue, _new) = start(&old.read("next.csv")).await;
    assert_eq!(venue.settle(1, cycle()).await.unwrap_err().code(), "used_before");
    assert_eq!(venue.withdraw(1).await.unwrap_err().code(), "used_before");
    assert_eq!(venue.settle(3, cycle()).await.unwrap_err().code(), "on_hold");
    venue.reopen(2, Vec::new()).await.unwrap();
    assert_eq!(venue.settle(0, cycle()).await.unwrap_err().code(), "before_restart");
    venue.settle(3, cycle()).await.unwrap();
    assert_eq!(venue.client().account(AccountId(3)).await.unwrap().value.unwrap().balance, 204);
}

#[test]
fn no_other_file_passes_for_the_one_that_the_genesis_names() {
    let site = Site::new();
    let setup = site.assemble();
    assert_eq!(site.run("genesis confirm genesis.toml")["assets"], json!([]));
    site.write("other.csv", &ACCOUNTS.replace("15", "16").replace("1000", "999"));
    site.refuses(&setup, "--accounts");
    for command in ["genesis confirm genesis.toml", &setup, "index", "audit --validator 0"] {
        site.refuses(&format!("{command} --accounts other.csv"), "but the genesis names");
    }
    assert_eq!(site.run("books balances 0")["error"]["code"], "no_books");
    let other = site.run(&format!("{ASSEMBLE} other.csv --out other.toml"));
    assert!(!setup.contains(other["chain_id"].as_str().unwrap()));

    assert_eq!(site.run(&format!("{setup} --accounts opening.csv"))["data"], "never_signed");
    site.write("alder/accounts.csv", &site.read("other.csv"));
    let said = site.command("node --config alder/config.toml").output().unwrap().stderr;
    assert!(String::from_utf8(said).unwrap().contains("error[bad_accounts_file]"));
}

#[test]
fn a_wiped_validator_reads_the_file_only_while_no_peer_has_a_checkpoint() {
    let (mut site, ports) = (Site::new(), Ports::claim(3).unwrap());
    let (others, mut assemble) = (["birch", "cedar", "elm"], format!("{ASSEMBLE} opening.csv"));
    for (name, at) in others.iter().zip(ports.endpoints()) {
        let at = format!("--address 127.0.0.1:{} --api http://127.0.0.1:{}", at.port, at.port + 1);
        site.run(&format!("keygen validator {name} {at}"));
        assemble += &format!(" {name}/validator.toml");
    }
    site.run(&assemble);
    let genesis = site.read("genesis.toml");
    site.write("genesis.toml", &genesis.replace("transactions = 8000000", "transactions = 5000"));
    let chain_id = load_chain(&site.folder.path().join("genesis.toml")).unwrap().id();
    let start = |site: &Site, name| {
        site.command(&format!("node --config {name}/config.toml")).spawn().map(Running).unwrap()
    };
    let set_up = |name| {
        let files = "--genesis genesis.toml --accounts opening.csv";
        site.run(&format!("setup {name} {files} --chain-id {chain_id}"));
        let config = format!("{name}/config.toml");
        site.write(&config, &site.read(&config).replace("archive = true", "archive = false"));
        start(&site, name)
    };
    let (_others, alder) = (others.map(set_up), set_up("alder"));
    site.node = Some(alder);

    let pay = |site: &Site, id: u64, noops: usize| {
        let payment = r#"{"settle": [[2, -1], [3, 1]]}"#.to_owned();
        site.write("cycle.jsonl", &(payment + &"\n{\"noop\": {}}".repeat(noops)));
        let submit = format!("submit cycle.jsonl --key north/venue.key --journal j --id {id}");
        site.run(&submit)["batches"][0]["height"].as_u64().unwrap()
    };
    let comes_back_with = |site: &mut Site, balance: u64| {
        site.node = None;
        fs::remove_dir_all(site.folder.path().join("alder/data")).unwrap();
        let mut node = start(site, "alder");
        let chain = Arc::new(load_chain(&site.folder.path().join("genesis.toml")).unwrap());
        let key = KeyFile::load_for(&site.folder.path().join("south/venue.key"), &chain).unwrap();
        let options = Options { identity: Identity::venue(&chain, key), ..Options::default() };
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let alder = Client::unsurveyed(chain, options).unwrap().validator(ValidatorId(0));
            let read = async || alder.account(AccountId(3)).await.ok()?.value;
            while read().await.is_none_or(|account| account.balance != balance) {
                assert!(node.0.try_wait().unwrap().is_none(), "it has stopped");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        });
        site.node = Some(node);
    };
    pay(&site, 0, 0);
    comes_back_with(&mut site, 5);

    // Peers offer a checkpoint once it is 64 heights old.
    let checkpoint = pay(&site, 1, 5000);
    let last = (2..).find(|&id| pay(&site, id, 0) > checkpoint + 80).unwrap();
    fs::remove_file(site.folder.path().join("alder/accounts.csv")).unwrap();
    comes_back_with(&mut site, 5 + last);
}

#[test]
fn a_mistake_in_the_file_is_named() {
    let site = Site::new();
    let mistakes = [
        ("funder", "fonder", "line 1"),
        ("asset,venue", "venue,asset", "line 1"),
        ("2,0,0,1000", "5,0,0,1000", "line 4"),
        ("1000", "10.00", "line 4: `balance`"),
        ("1000", "-1", "line 4: `balance`"),
        ("1000,,", "1000", "line 4: it has 4 cells"),
        ("15,2", "15,1", "account 0 has a funder"),
        ("3,0,1", "3,0,2", "account 3 names an unknown venue"),
    ];
    for (right, wrong, words) in mistakes {
        site.write("wrong.csv", &ACCOUNTS.replace(right, wrong));
        site.refuses(&format!("{ASSEMBLE} wrong.csv"), words);
    }
    site.write("ledger.toml", "venues = 2\nassets = ['USD', 'GILT']\naccounts = [{ count = 1, asset = 0, venue = 0, balance = 1 }]");
    assert_eq!(site.run(&format!("{ASSEMBLE} opening.csv"))["error"]["code"], "bad_genesis");
}

#[test]
fn a_venue_is_shown_the_ids_that_it_starts_with_and_impossible_ones_are_refused() {
    let (site, digest) = (Site::new(), "ab".repeat(32));
    let file = format!(
        "account,asset,venue,balance,used,open\n0,0,0,5,,\n,,0,,1048576-3145730,\n,,0,,,3 {digest}\n"
    );
    site.write("opening.csv", &file);
    site.assemble();
    let confirm = "genesis confirm genesis.toml --accounts opening.csv --contribution";
    let says = |venue: &str, words: &str| {
        let said = site.command(&format!("{confirm} {venue}/venue.toml")).output().unwrap().stdout;
        assert!(String::from_utf8(said).unwrap().contains(words), "{words}");
    };
    says("north", "  1 to 3 (nonces 1048576 to 3145730)\n  3 is only partly paid");
    says("south", "None of your ids is used");

    let runs = Vec::from_iter((0..4096).map(|run| format!(",,0,,{0}-{0},\n", 2 * run)));
    let mistakes = [
        ("1048576-3145730", "3145730-1048576", "line 3: `used`"),
        ("1048576-3145730", "1.04858E+6", "line 3: `used`"),
        (",,0,,1048576", "1,0,0,5,1048576", "line 3: a line with `used` or `open`"),
        ("0,0,0,5,,\n", "0,0,0,5,,\n,,0,,0-1048576,\n", "do not overlap"),
        ("0,0,0,5,,\n", &format!("0,0,0,5,,\n{}", runs.concat()), "at most 4,096 runs"),
        ("0,0,0,5,,\n", "0,0,0,5,,\n,,2,,0-9,\n", "venue 2 is not in the genesis"),
        ("3 ab", "3 xx", "line 4: `open`"),
        ("3 ab", "2 ab", "not partly used"),
        ("3 ab", "4 ab", "not partly used"),
        ("3 ab", &format!("3 {digest}\n,,0,,,3 ab"), "in rising order"),
    ];
    for (right, wrong, words) in mistakes {
        site.write("wrong.csv", &file.replace(right, wrong));
        site.refuses(&format!("{ASSEMBLE} wrong.csv --out wrong.toml"), words);
    }
}
