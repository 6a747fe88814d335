//! Keys in a PKCS #11 token, against SoftHSM, on a real chain of one validator.

use std::fs;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::Ports;

const IN_TOKEN: &str = "--pkcs11 /usr/lib/softhsm/libsofthsm2.so --token desk";
const LEDGER: &str = "venues = 1\nassets = ['USD']\naccounts = [{ count = 2, asset = 0, venue = 0, balance = 9000 }]";

struct Site {
    folder: TempDir,
    pin: &'static str,
    validator: Option<Child>,
}

impl Site {
    fn new() -> Self {
        let site = Self { folder: TempDir::new().unwrap(), pin: "right-pin", validator: None };
        let tokens = site.folder.path().join("tokens");
        fs::create_dir(&tokens).unwrap();
        site.write("softhsm.conf", &format!("directories.tokendir = {}", tokens.display()));
        let init = "--init-token --free --label desk --pin right-pin --so-pin officer";
        assert!(site.command("softhsm2-util", init).output().unwrap().status.success());
        site
    }

    fn command(&self, program: &str, arguments: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(&self.folder).args(arguments.split(' ')).env("TIDEWATER_PIN", self.pin);
        command.env("SOFTHSM2_CONF", self.folder.path().join("softhsm.conf"));
        command
    }

    fn try_to(&self, arguments: &str) -> Value {
        let mut command = self.command(env!("CARGO_BIN_EXE_tidewater"), arguments);
        let output = command.arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    }

    fn run(&self, arguments: &str) -> Value {
        let printed = self.try_to(arguments);
        assert!(printed["error"].is_null(), "{arguments}: {printed}");
        printed
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.folder.path().join(name), text).unwrap();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.validator.iter_mut().for_each(|child| _ = (child.kill(), child.wait()));
    }
}

#[test]
#[ignore = "needs SoftHSM installed; see CONTRIBUTING.md"]
fn a_venue_settles_and_a_councillor_decrees_with_keys_that_never_leave_softhsm() {
    let (mut site, ports) = (Site::new(), Ports::claim(1).unwrap());
    let port = ports.endpoints()[0].port;
    site.write("ledger.toml", LEDGER);
    site.write("pin", "right-pin\r\n");
    site.run(&format!(
        "keygen validator v --address 127.0.0.1:{port} --api 127.0.0.1:{}",
        port + 1
    ));
    site.run(&format!("keygen venue north {IN_TOKEN}"));
    site.run(&format!("keygen councillor chair {IN_TOKEN} --pin-file pin"));
    let stored = fs::read_to_string(site.folder.path().join("north/venue.key")).unwrap();
    assert!(!stored.contains("secret") && !stored.contains(site.pin), "{stored}");

    let members = "v/validator.toml north/venue.toml chair/councillor.toml";
    let genesis = site.run(&format!(
        "genesis assemble --open --name n --ledger ledger.toml --threshold 1 {members}"
    ));
    let chain_id = genesis["chain_id"].as_str().unwrap();
    site.run(&format!("setup v --genesis genesis.toml --chain-id {chain_id} --archive"));
    let config = fs::read_to_string(site.folder.path().join("v/config.toml")).unwrap();
    site.write("v/config.toml", &config.replace("\noperator_listen", "\n# operator_listen"));
    let mut node = site.command(env!("CARGO_BIN_EXE_tidewater"), "node --config v/config.toml");
    site.validator = Some(node.stderr(Stdio::null()).spawn().unwrap());

    site.write("cycle.jsonl", &"{\"settle\": [[0, -1], [1, 1]]}\n".repeat(9000));
    site.run("submit cycle.jsonl --key north/venue.key --journal journal --id 1 --timeout 120");
    site.run("delegate read.key --key north/venue.key");
    assert_eq!(site.run("account 1 --key read.key")["account"]["balance"], "18000");

    site.write("orders.jsonl", r#"{"list":{"name":"EUR","decimals":2,"venue":0,"supply":9}}"#);
    site.run("council draft orders.jsonl --out decree --key north/venue.key");
    let digest = site.run("council review decree")["digest"].take();
    let agree = format!("--agree {}", digest.as_str().unwrap());
    site.run(&format!("council sign decree --key chair/councillor.key {agree} --out signed"));
    site.run("council submit signed --key north/venue.key --journal journal --id 2");

    let refusal = |site: &Site, arguments| site.try_to(arguments)["error"]["message"].to_string();
    let export = refusal(&site, "client-certificate out.pem --key north/venue.key");
    assert!(export.contains("in a token"), "{export}");
    site.pin = "wrong-pin";
    assert!(refusal(&site, "account 1 --key north/venue.key").contains("refused the PIN"));
}

#[test]
#[ignore = "needs SoftHSM installed; see CONTRIBUTING.md"]
fn a_key_that_softhsm_already_has_is_used_by_its_label() {
    let site = Site::new();
    let made = site.run(&format!("keygen venue north {IN_TOKEN}"));
    let stored = fs::read_to_string(site.folder.path().join("north/venue.key")).unwrap();
    let stored: toml::Table = stored.parse().unwrap();
    let adopt =
        |label| site.try_to(&format!("keygen venue twin {IN_TOKEN} --existing-key {label}"));
    assert_eq!(adopt("another")["error"]["code"], "bad_key");
    assert_eq!(
        adopt(stored["pkcs11"]["label"].as_str().unwrap())["public_key"],
        made["public_key"]
    );
}
