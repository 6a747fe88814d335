//! Each file that an operator's command writes is read back by the command that needs it, at a
//! realistic size, and no file with balances, trades or secrets is left for other users to read.

use std::fmt::Write;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports};
use tidewater_client::{Client, Options};
use tidewater_node::{NodeConfig, load_chain};
use tidewater_types::ValidatorId;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const ACCOUNTS: usize = 100_000;
/// Runs a program with the umask that most systems give their users.
const WITH_USUAL_UMASK: [&str; 3] = ["sh", "-c", "umask 022; exec \"$0\" \"$@\""];

/// The folder of a real chain's ceremony, up to its genesis.
struct Site {
    folder: TempDir,
    chain_id: String,
}

impl Site {
    /// Validator `v` is in the folder `v{v}`, at the peer address and the API of `addresses[v]`.
    fn new(addresses: &[(String, String)], venues: usize) -> Self {
        let mut site = Self { folder: TempDir::new().unwrap(), chain_id: String::new() };
        let mut members = String::new();
        for (v, (address, api)) in addresses.iter().enumerate() {
            // A folder that is there already keeps its mode, as a mount point does.
            fs::create_dir(site.path(&format!("v{v}"))).unwrap();
            site.run(&format!("keygen validator v{v} --address {address} --api {api}"));
            write!(members, " v{v}/validator.toml").unwrap();
        }
        for venue in 0..venues {
            site.run(&format!("keygen venue venue{venue}"));
            write!(members, " venue{venue}/venue.toml").unwrap();
        }
        let mut accounts = String::from("account,asset,venue,balance\n");
        for account in 0..ACCOUNTS {
            writeln!(accounts, "{account},0,{},{}", account % venues, 1000 + account).unwrap();
        }
        site.write("accounts.csv", &accounts);
        site.write("ledger.toml", &format!("venues = {venues}\nassets = ['USD']"));
        let assemble = "genesis assemble --open --name harbour --ledger ledger.toml";
        let made = site.run(&format!("{assemble} --accounts accounts.csv{members}"));
        site.chain_id = made["chain_id"].as_str().unwrap().into();
        site
    }

    fn of_size(validators: usize, venues: usize) -> Self {
        let addresses = |v| (format!("v{v}.example:7400"), format!("v{v}.example:7401"));
        Self::new(&Vec::from_iter((0..validators).map(addresses)), venues)
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> Value {
        let mut command = Command::new(WITH_USUAL_UMASK[0]);
        command.args(&WITH_USUAL_UMASK[1..]).arg(PROGRAM).args(arguments.split(' ')).arg("--json");
        let output = command.current_dir(&self.folder).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    fn set_up(&self, v: usize) {
        let files = "--genesis genesis.toml --accounts accounts.csv";
        self.run(&format!("setup v{v} {files} --chain-id {} --archive", self.chain_id));
    }

    /// Moves validator `v`, and leaves its new contribution in `moved{v}.toml`.
    fn move_validator(&self, v: usize) {
        let addresses = format!("--address new{v}.example:7400 --api new{v}.example:7401");
        let key = format!("--key v{v}/validator.key");
        self.run(&format!("genesis move {key} {addresses} --serial 7 --out moved{v}.toml"));
        self.run(&format!("genesis update genesis.toml moved{v}.toml"));
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    #[track_caller]
    fn assert_private(&self, name: &str) {
        let mut files = files_in(&self.path(name));
        // In a data folder, only the files that are named for their versions hold trades.
        files.retain(|file| !name.ends_with("data") || file.to_string_lossy().contains(".f"));
        assert!(!files.is_empty(), "{name} has no file");
        for file in files {
            assert_eq!(mode(&file) & 0o077, 0, "others may read {}", file.display());
        }
    }
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| files_in(&entry.unwrap().path())).collect(),
        Err(_) => vec![path.into()],
    }
}

#[test]
fn every_file_of_a_full_ceremony_is_read_back_after_validators_have_moved() {
    let site = Site::of_size(150, 60);
    let confirm = "genesis confirm genesis.toml --accounts accounts.csv --contribution";
    // Those that stay share the serial 0, and these two share another.
    for v in [149, 3] {
        site.move_validator(v);
        let confirmed = site.run(&format!("{confirm} moved{v}.toml"));
        assert_eq!(confirmed["you"]["number"], v);
        assert_eq!(confirmed["chain_id"], site.chain_id);
    }

    site.set_up(3);
    let config = NodeConfig::load(&site.path("v3/config.toml")).unwrap();
    let chain = load_chain(&config.genesis).unwrap();
    assert_eq!(chain.genesis().validators[3].address, "new3.example:7400");
    site.run("genesis confirm v3/genesis.toml --accounts v3/accounts.csv");

    site.run(&format!("{confirm} venue59/venue.toml --list kept.csv"));
    let kept = fs::read_to_string(site.path("kept.csv")).unwrap();
    let number = |line: &str| line.split(',').next().unwrap().parse::<usize>().unwrap();
    assert!(kept.lines().skip(1).map(number).eq((59..ACCOUNTS).step_by(60)));
}

/// `genesis update` of the first release wrote this file, and then could not read it.
#[test]
fn a_genesis_that_the_first_release_updated_loads_with_its_chain_id() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/moved-genesis.toml");
    assert_eq!(
        load_chain(&path).unwrap().id().to_string(),
        "6f78fe9c42d45eb35eabc4062cbfbb5276fb9f317dae2486c55b1542c06b337c"
    );
}

/// The validator's user must still be able to read it, and nobody new.
#[test]
fn an_updated_genesis_keeps_its_permissions() {
    let site = Site::of_size(4, 1);
    fs::set_permissions(site.path("genesis.toml"), Permissions::from_mode(0o640)).unwrap();
    site.move_validator(3);
    assert_eq!(mode(&site.path("genesis.toml")), 0o640);
}

#[tokio::test]
async fn files_with_balances_trades_or_keys_are_private_and_are_read_back() {
    let ports = Ports::claim(1).unwrap();
    let at = &ports.endpoints()[0];
    let addresses = [at.port, at.port + 1].map(|port| format!("127.0.0.1:{port}"));
    let site = Site::new(&[addresses.into()], 1);
    site.set_up(0);
    let config = site.path("v0/config.toml").display().to_string();
    let node = WITH_USUAL_UMASK.into_iter().chain([PROGRAM, "node", "--config", &config]);
    let (id, mut fleet) = (ValidatorId(0), Fleet::new().unwrap());
    fleet.start(id, &Vec::from_iter(node.map(String::from)), &site.path("log.txt")).unwrap();
    let chain = load_chain(&site.path("genesis.toml")).unwrap().into();
    let client = Client::unsurveyed(chain, Options::default()).unwrap();
    while client.validator(id).health().await.is_err() {
        assert!(fleet.exits().is_empty());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }

    let pay = |from| format!("{{\"settle\": [[{from}, -1], [{}, 1]]}}\n", ACCOUNTS - 1);
    site.write("cycle", &String::from_iter((0..20_000).map(pay)));
    site.run("submit cycle --key venue0/venue.key --journal journal --id 1");
    site.run("delegate reader.key --key venue0/venue.key");
    // A draft that an interrupted export left must not lend the new file its mode.
    site.write("exported.csv.draft", "");
    let exported = site.run("export-accounts exported.csv --validator 0 --key reader.key");
    site.run("history export history --key reader.key --until now");
    let confirm = "genesis confirm genesis.toml --accounts accounts.csv";
    site.run(&format!("{confirm} --contribution venue0/venue.toml --list kept.csv"));
    fleet.kill(&[id]);
    site.assert_private("v0/data");

    let members = "v0/validator.toml venue0/venue.toml --out next.toml";
    let files = "--ledger ledger.toml --accounts exported.csv";
    let next = site.run(&format!("genesis assemble --open --name next {files} {members}"));
    assert_eq!(next["assets"], site.run(confirm)["assets"]);
    let audited = site.run(&format!("audit --history history --to-height {}", exported["heights"]));
    assert_eq!(audited["state_root"], exported["state_root"]);
    assert_eq!(audited["transactions"], 20_000);
    fs::remove_dir_all(site.path("v0/data")).unwrap();
    assert_ne!(site.run("history restore history --config v0/config.toml")["added"], 0);

    let keys = ["v0/validator.key", "venue0/venue.key", "reader.key"];
    let balances = ["exported.csv", "kept.csv", "v0/accounts.csv"];
    for name in keys.into_iter().chain(balances).chain(["history", "v0/data"]) {
        site.assert_private(name);
    }
}
