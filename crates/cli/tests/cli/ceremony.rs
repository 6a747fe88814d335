//! The ceremony and set-up refuse what would hurt later. `docs/operators/starting.md` runs the
//! whole way.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_node::NodeConfig;
use tidewater_types::{Contribution, KeyUse, Role, SecretKey};

const ASSEMBLE: &str = "genesis assemble --open --name harbour --ledger ledger.toml";
const MEMBERS: &str = "alder/validator.toml birch/validator.toml north/venue.toml";

/// A folder in which two validators and a venue have made their keys.
struct Ceremony(TempDir);

impl Ceremony {
    fn new() -> Self {
        let ceremony = Self(TempDir::new().unwrap());
        ceremony.write("ledger.toml", "venues = 1\nassets = ['USD']");
        ceremony.run("keygen validator alder --address alder:7400 --api https://alder:7401");
        ceremony.run("keygen validator birch --address birch:7400 --api https://birch:7401");
        ceremony.run("keygen venue north");
        ceremony
    }

    /// Assembles the genesis, and gives the command that sets `alder` up.
    fn assemble(&self) -> String {
        let chain_id = self.run(&format!("{ASSEMBLE} {MEMBERS}"))["chain_id"].take();
        format!("setup alder --genesis genesis.toml --chain-id {}", chain_id.as_str().unwrap())
    }

    fn run(&self, arguments: &str) -> Value {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.current_dir(&self.0).args(arguments.split(' ')).arg("--json");
        let output = command.output().unwrap();
        let printed: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.success(), printed["error"].is_null(), "{printed}");
        printed
    }

    /// What a command that succeeds prints for a person.
    fn says(&self, arguments: &str) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        let output = command.current_dir(&self.0).args(arguments.split(' ')).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn code(&self, arguments: &str) -> Value {
        self.run(arguments)["error"]["code"].take()
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }
}

#[test]
fn only_a_new_key_is_ever_set_up_as_never_signed() {
    let ceremony = Ceremony::new();
    let setup = ceremony.assemble();
    assert_eq!(ceremony.run(&setup)["data"], "never_signed");
    assert_eq!(ceremony.run(&setup)["data"], "kept");

    let key = ceremony.read("alder/validator.key");
    fs::remove_dir_all(ceremony.path("alder")).unwrap();
    fs::create_dir(ceremony.path("alder")).unwrap();
    ceremony.write("alder/validator.key", &key);
    assert_eq!(ceremony.code(&setup), "bad_key", "others can read the restored key");
    let private = fs::Permissions::from_mode(0o600);
    fs::set_permissions(ceremony.path("alder/validator.key"), private).unwrap();
    assert_eq!(ceremony.run(&setup)["data"], "empty");
    assert_eq!(ceremony.run(&setup)["data"], "empty");

    fs::copy(ceremony.path("birch/data/unused-key"), ceremony.path("alder/data/unused-key"))
        .unwrap();
    assert_ne!(ceremony.run(&setup)["data"], "never_signed", "that is another key's ticket");
}

#[test]
fn the_summary_says_what_a_council_can_do_and_what_having_none_costs() {
    let ceremony = Ceremony::new();
    ceremony.run("keygen councillor chair");
    ceremony.run(&format!("{ASSEMBLE} {MEMBERS} --out bare.toml"));
    ceremony.run(&format!("{ASSEMBLE} {MEMBERS} chair/councillor.toml --threshold 1"));
    for (genesis, warnings) in [
        (
            "genesis.toml",
            &["GIVE AWAY ALL ITS ACCOUNTS", "VOID its pledges", "ISSUE ANY ASSET"][..],
        ),
        ("bare.toml", &["NO COUNCIL", "STOLEN"]),
    ] {
        let summary = ceremony.says(&format!("genesis confirm {genesis}"));
        assert!(warnings.iter().all(|warning| summary.contains(warning)), "{summary}");
    }
}

/// As when it is made offline, and delivered as a secret.
#[test]
fn a_key_is_new_in_the_one_other_folder_that_its_own_vouches_for() {
    let ceremony = Ceremony::new();
    let at_home = ceremony.assemble();
    let [pod, rival] = ["pod", "rival"].map(|name| {
        fs::create_dir(ceremony.path(name)).unwrap();
        let delivered = ceremony.path(name).join("validator.key");
        fs::copy(ceremony.path("alder/validator.key"), delivered).unwrap();
        at_home.replace("alder", name)
    });
    let vouch = |folder: &str, setup: &str| {
        let request = ceremony.run(setup)["request"].take();
        ceremony.run(&format!("genesis vouch {folder} {}", request.as_str().unwrap()))
    };
    assert_eq!(vouch("birch", &pod)["error"]["code"], "bad_request");
    let voucher = vouch("alder", &pod)["voucher"].take();
    assert_eq!(vouch("alder", &pod)["voucher"], voucher, "it can be repeated");
    assert_eq!(vouch("alder", &rival)["error"]["code"], "key_not_new");
    assert_eq!(ceremony.run(&at_home)["data"], "empty");

    let vouched = |setup: &str| format!("{setup} --voucher {}", voucher.as_str().unwrap());
    assert_eq!(ceremony.code(&vouched(&rival)), "bad_voucher");
    let ready = ceremony.run(&vouched(&pod));
    assert_eq!((&ready["data"], &ready["archive"]), (&"never_signed".into(), &true.into()));
    assert!(NodeConfig::load(&ceremony.path("pod/config.toml")).unwrap().archive);
    assert_eq!(ceremony.run(&vouched(&pod))["data"], "kept");

    // A script that keeps the voucher must not call the key new after a lost disk.
    fs::remove_dir_all(ceremony.path("pod/data")).unwrap();
    assert_eq!(ceremony.code(&vouched(&pod)), "bad_voucher");
    assert_eq!(ceremony.run(&pod)["data"], "empty");
    assert_eq!(ceremony.code(&vouched(&pod)), "bad_voucher");
}

/// An operator who backs up the new key may well take the whole folder.
#[test]
fn a_key_is_not_new_again_when_its_folder_is_restored() {
    let ceremony = Ceremony::new();
    let (setup, ticket) = (ceremony.assemble(), ceremony.read("alder/data/unused-key"));
    assert_eq!(ceremony.run(&setup)["data"], "never_signed");

    // A file's time of birth moves in steps of a few milliseconds.
    std::thread::sleep(std::time::Duration::from_millis(50));
    fs::remove_dir_all(ceremony.path("alder/data")).unwrap();
    fs::create_dir(ceremony.path("alder/data")).unwrap();
    ceremony.write("alder/data/unused-key", &ticket);
    assert_eq!(ceremony.run(&setup)["data"], "empty");
}

#[test]
#[cfg(target_os = "linux")]
fn a_key_is_still_new_after_a_set_up_that_met_a_full_disk() {
    const FULL: &str = "#include <errno.h>\n#include <sys/syscall.h>\nlong syscall(long, ...);\n\
        long pwrite64(int file, const void *bytes, long count, long at) {\n\
            static int writes;\n\
            if (writes++ < ROOM) return syscall(SYS_pwrite64, file, bytes, count, at);\n\
            errno = ENOSPC;\n\
            return -1;\n\
        }";
    for room in 0..3 {
        let ceremony = Ceremony::new();
        let setup = ceremony.assemble();
        ceremony.write("full.c", FULL);
        let words = ["-shared", "-fPIC", &format!("-DROOM={room}"), "-o", "full.so", "full.c"];
        assert!(
            Command::new("cc").args(words).current_dir(&ceremony.0).status().unwrap().success()
        );
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.env("LD_PRELOAD", ceremony.path("full.so")).current_dir(&ceremony.0);
        assert!(!command.args(setup.split(' ')).output().unwrap().status.success());
        assert_eq!(ceremony.run(&setup)["data"], "never_signed", "after {room} writes");
    }
}

/// Otherwise a later set-up would call the key new, if the log's files were deleted.
#[test]
fn a_start_uses_up_a_ticket_that_is_left() {
    let ceremony = Ceremony::new();
    let (setup, ticket) = (ceremony.assemble(), ceremony.path("alder/data/unused-key"));
    fs::hard_link(&ticket, ceremony.path("ticket")).unwrap();
    assert_eq!(ceremony.run(&setup)["data"], "never_signed");
    fs::rename(ceremony.path("ticket"), &ticket).unwrap();

    // Its port is taken, so that the start ends by itself.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let api = taken.local_addr().unwrap();
    ceremony.write("alder/config.toml", &format!("peer_listen = '{api}'\napi_listen = '{api}'"));
    let mut node = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    node.current_dir(&ceremony.0).args(["node", "--config", "alder/config.toml"]);
    let output = node.output().unwrap();
    assert!(!ticket.exists(), "{output:?}");
}

/// The first start would be refused, and a folder that is then moved counts as a lost disk.
#[test]
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn a_real_validator_is_neither_made_nor_set_up_where_files_have_no_time_of_birth() {
    let ceremony = Ceremony::new();
    ceremony.write("hide.c", "#include <errno.h>\nint statx() { errno = ENOSYS; return -1; }");
    let words = ["-shared", "-fPIC", "-o", "hide.so", "hide.c"];
    assert!(Command::new("cc").args(words).current_dir(&ceremony.0).status().unwrap().success());
    let code_without_births = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.env("LD_PRELOAD", ceremony.path("hide.so")).current_dir(&ceremony.0);
        let output = command.args(arguments.split(' ')).arg("--json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["error"]["code"].take()
    };
    let keygen = "keygen validator cedar --address cedar:7400 --api https://cedar:7401";
    assert_eq!(code_without_births(keygen), "data_folder_no_times_of_birth");
    assert!(!ceremony.path("cedar/validator.key").exists());
    assert_eq!(code_without_births(&format!("{keygen} --test")), Value::Null);
    assert_eq!(code_without_births("keygen venue south"), Value::Null);

    let setup = ceremony.assemble();
    assert_eq!(code_without_births(&setup), "data_folder_no_times_of_birth");
    assert_eq!(ceremony.run(&setup)["data"], "never_signed", "the ticket is kept");
}

#[test]
fn a_contribution_that_would_free_ids_is_refused_with_advice() {
    let ceremony = Ceremony::new();
    ceremony.run("keygen venue south");
    let path = ceremony.path("south/venue.toml");
    fs::write(&path, format!("free_from = 2\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let refusal = ceremony.run(&format!("{ASSEMBLE} alder/validator.toml south/venue.toml"));
    assert_eq!(refusal["error"]["code"], "bad_contribution");
    assert!(refusal.to_string().contains("ids are no longer freed"), "{refusal}");
}

#[test]
fn set_up_takes_only_the_confirmed_genesis() {
    let ceremony = Ceremony::new();
    let (setup, genesis) = (ceremony.assemble(), ceremony.read("genesis.toml"));
    ceremony.write("genesis.toml", &genesis.replace("USD", "EUR"));
    assert_eq!(ceremony.code(&setup), "wrong_chain");
    ceremony.write("genesis.toml", &genesis);
    assert_eq!(ceremony.run(&setup)["data"], "never_signed");
}

#[test]
fn only_a_validator_itself_can_change_its_address() {
    let ceremony = Ceremony::new();
    let (setup, genesis) = (ceremony.assemble(), ceremony.read("genesis.toml"));
    let confirm = "genesis confirm genesis.toml --contribution birch/validator.toml";
    assert_eq!(ceremony.run(confirm)["you"]["number"], 1);
    ceremony.write("genesis.toml", &genesis.replace("birch:", "thorn:"));
    assert_eq!(ceremony.code(confirm), "bad_genesis");
    ceremony.write("genesis.toml", &genesis);

    let update = |key: &str, api: &str| {
        _ = fs::remove_file(ceremony.path("moved.toml"));
        ceremony.run(&format!(
            "genesis move --key {key} --address thorn:7400 --api {api} --out moved.toml"
        ));
        ceremony.code("genesis update genesis.toml moved.toml")
    };
    assert_eq!(update("north/venue.key", "thorn:7401"), "not_in_genesis");
    assert_eq!(update("birch/validator.key", "http://thorn:7401"), "bad_genesis");
    assert_eq!(update("birch/validator.key", "alder:7401"), "bad_genesis");
    assert_eq!(ceremony.read("genesis.toml"), genesis);
    assert_eq!(update("birch/validator.key", "thorn:7401"), Value::Null);
    assert_eq!(ceremony.code(confirm), "not_in_genesis", "that is its old contribution");
    let moved = ceremony.run("genesis confirm genesis.toml --contribution moved.toml");
    assert_eq!(moved["members"]["validators"][1]["api"], "https://thorn:7401");
    assert_eq!(ceremony.run(&setup)["data"], "never_signed", "the chain id is the same");
}

#[test]
fn a_genesis_is_not_assembled_from_bad_parts() {
    let ceremony = Ceremony::new();
    let with = |members: &str| ceremony.code(&format!("{ASSEMBLE} {members}"));
    ceremony.run("keygen venue toy --test");
    assert_eq!(with("alder/validator.toml toy/venue.toml"), "bad_contribution");
    assert_eq!(with(&format!("{MEMBERS} alder/validator.toml")), "bad_contribution");
    assert_eq!(with("alder/validator.toml"), "bad_ledger");
    assert_eq!(with("north/venue.toml"), "bad_genesis");
    assert_eq!(with("alder/validator.toml toy/venue.toml --test"), Value::Null);
    assert_eq!(with(MEMBERS), "file_exists");
}

#[test]
fn a_real_chain_is_private_with_an_auditor_and_a_council_unless_its_founders_say_otherwise() {
    let with = |flags: &str| {
        let ceremony = Ceremony::new();
        ceremony.run("keygen auditor inspector");
        ceremony.run("keygen councillor chair");
        let made = ceremony.run(&format!("{} {MEMBERS}{flags}", ASSEMBLE.replace(" --open", "")));
        assert_eq!(ceremony.path("genesis.toml").exists(), made["error"].is_null());
        assert_eq!(ceremony.path("openings").exists(), made["private"] == true);
        made
    };
    let lacks = |flags: &str| {
        let refusal = with(flags)["error"].to_string();
        assert!(refusal.contains("--open"), "{refusal}");
        ["needs an auditor", "needs a council", "STOLEN"].map(|words| refusal.contains(words))
    };
    let (auditor, council) = (" inspector/auditor.toml", " chair/councillor.toml --threshold 1");
    assert_eq!(lacks(""), [true, true, true]);
    assert_eq!(lacks(" --private"), [true, true, true]);
    assert_eq!(lacks(auditor), [false, true, true]);
    assert_eq!(lacks(council), [true, false, false]);
    assert_eq!(with(&format!("{auditor}{council}"))["private"], true);
    assert_eq!(with(&format!("{auditor} --no-council"))["private"], true);
    assert_eq!(with(" --open")["private"], false);
    assert_eq!(with(" --test")["private"], false);
}

#[test]
fn a_key_is_private_and_is_never_replaced_or_quoted() {
    let ceremony = Ceremony::new();
    let key = ceremony.read("north/venue.key");
    let mode = fs::metadata(ceremony.path("north/venue.key")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o600);
    assert_eq!(ceremony.code("keygen venue north"), "file_exists");
    assert_eq!(ceremony.read("north/venue.key"), key);

    let secret = key.parse::<toml::Table>().unwrap()["secret"].as_str().unwrap().to_owned();
    assert!(!ceremony.read("north/venue.toml").contains(&secret));
    for misuse in [
        &format!("{ASSEMBLE} north/venue.key"),
        "genesis assemble --name harbour --ledger north/venue.key north/venue.toml",
        "genesis confirm north/venue.key",
    ] {
        let refusal = ceremony.run(misuse)["error"].to_string();
        assert!(refusal.contains("north/venue.key") && !refusal.contains(&secret), "{refusal}");
    }
}

#[test]
fn a_host_that_nobody_could_dial_is_neither_signed_nor_assembled() {
    let ceremony = Ceremony::new();
    for host in ["a:b", "a..b", "1.2.3.999", "-a", "[a]", "::1"] {
        let (bad, good) = (format!("{host}:7400"), "cedar:7400");
        for (address, api) in [(&*bad, good), (good, &*bad)] {
            let words = format!("keygen validator cedar --address={address} --api=https://{api}");
            let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
            let output = command.current_dir(&ceremony.0).args(words.split(' ')).output().unwrap();
            assert!(String::from_utf8_lossy(&output.stderr).contains(&bad), "{words}");
            assert!(!ceremony.path("cedar").exists());

            // A hostile member signs it with a program of its own.
            let role = Role::Validator { address: address.into(), api: format!("https://{api}") };
            let signed = Contribution::sign(&SecretKey::from_seed([7; 32]), KeyUse::Real, role);
            ceremony.write("cedar.toml", &toml::to_string(&signed).unwrap());
            let refusal = ceremony.run(&format!("{ASSEMBLE} {MEMBERS} cedar.toml"));
            assert!(refusal["error"].to_string().contains("an IP address"), "{refusal}");
        }
    }
    ceremony.run("keygen validator cedar --address [2001:db8::1]:7400 --api a_b.c-d.example.:7401");
}

#[test]
fn nobody_else_can_put_back_the_addresses_that_a_validator_has_left() {
    let ceremony = Ceremony::new();
    ceremony.assemble();
    let addresses = "--address thorn:7400 --api thorn:7401";
    ceremony.run(&format!("genesis move --key birch/validator.key {addresses} --out moved.toml"));
    assert_eq!(ceremony.code("genesis update genesis.toml moved.toml"), Value::Null);
    assert!(!ceremony.read("genesis.toml").contains("birch:"));
    // Its first contribution is public.
    ceremony.run("genesis update genesis.toml birch/validator.toml");
    assert!(!ceremony.read("genesis.toml").contains("birch:"));
}

#[test]
fn moves_are_taken_only_in_their_order() {
    let ceremony = Ceremony::new();
    ceremony.assemble();
    for (host, serial) in [("thorn", 5), ("hazel", 6), ("holly", 6), ("birch", 7)] {
        let addresses = format!("--address {host}:7400 --api {host}:7401 --serial {serial}");
        ceremony
            .run(&format!("genesis move --key birch/validator.key {addresses} --out {host}.toml"));
    }
    let update = |file: &str| ceremony.code(&format!("genesis update genesis.toml {file}.toml"));
    assert_eq!([update("hazel"), update("hazel")], [Value::Null, Value::Null]);
    ceremony.write("forged.toml", &ceremony.read("thorn.toml").replace("serial = 5", "serial = 9"));
    for old in ["thorn", "holly", "forged", "birch/validator"] {
        assert_eq!(update(old), "bad_contribution", "{old}");
    }
    assert_eq!(update("birch"), Value::Null, "its own operator can move it back");
    ceremony.run("genesis move --key alder/validator.key --address a:1 --api a:2 --out a.toml");
    assert_eq!(update("a"), Value::Null);
    assert_eq!(update("hazel"), "bad_contribution");
}

/// After a lost disk, the operator runs the command that is in the notes of the first day.
#[test]
fn setting_up_again_undoes_no_move() {
    let ceremony = Ceremony::new();
    let setup = ceremony.assemble();
    ceremony.run(&setup);
    let addresses = "--address thorn:9400 --api thorn:9401";
    ceremony.run(&format!("genesis move --key alder/validator.key {addresses} --out moved.toml"));
    assert_eq!(ceremony.code("genesis update alder/genesis.toml moved.toml"), Value::Null);
    fs::remove_file(ceremony.path("alder/config.toml")).unwrap();
    assert_eq!(ceremony.code(&setup), Value::Null);
    assert!(ceremony.read("alder/genesis.toml").contains("thorn:9400"));
    assert!(ceremony.read("alder/config.toml").contains("0.0.0.0:9400"));

    // A genesis that has every move, and one more, still replaces the folder's.
    ceremony.run("genesis update genesis.toml moved.toml");
    ceremony.run("genesis move --key birch/validator.key --address a:1 --api a:2 --out a.toml");
    ceremony.run("genesis update genesis.toml a.toml");
    ceremony.run(&setup);
    assert_eq!(ceremony.read("alder/genesis.toml"), ceremony.read("genesis.toml"));
}

#[test]
fn set_up_does_not_pass_a_newcomer_for_one_of_another_number() {
    let ceremony = Ceremony::new();
    let setup = ceremony.assemble().replacen("alder", "new", 1);
    ceremony.run("keygen validator new --address new:1 --api new:2");
    ceremony.run(&format!("{setup} --number 7"));
    assert_eq!(ceremony.code(&format!("{setup} --number 8")), "bad_config");
    assert_eq!(ceremony.code(&format!("{setup} --number 7")), Value::Null);
}

#[test]
fn set_up_does_not_pass_a_validator_that_prunes_for_an_archive() {
    let ceremony = Ceremony::new();
    let setup = ceremony.assemble();
    ceremony.run(&format!("{setup} --no-archive"));
    assert_eq!(ceremony.code(&format!("{setup} --archive")), "not_an_archive");
    fs::remove_file(ceremony.path("alder/config.toml")).unwrap();
    for _ in 0..2 {
        assert_eq!(ceremony.code(&format!("{setup} --archive")), Value::Null);
    }
}

#[test]
fn a_real_chain_has_an_archive_unless_its_operators_say_no() {
    let is_archive = |ceremony: &Ceremony, setup: &str, name: &str| {
        let said = ceremony.run(&setup.replace("alder", name))["archive"].take();
        let config = NodeConfig::load(&ceremony.path(name).join("config.toml")).unwrap();
        assert_eq!(said, config.archive);
        config.archive
    };
    let ceremony = Ceremony::new();
    let setup = ceremony.assemble();
    assert_eq!(ceremony.run("genesis confirm genesis.toml")["archives"], serde_json::json!([0]));
    assert!(is_archive(&ceremony, &setup, "alder"));
    assert!(!is_archive(&ceremony, &setup, "birch"));
    assert_eq!(ceremony.code(&format!("{setup} --no-archive")), "an_archive");

    let ceremony = Ceremony::new();
    let setup = ceremony.assemble();
    assert!(!is_archive(&ceremony, &format!("{setup} --no-archive"), "alder"));

    // After a lost disk no peer may hold every height, and an archive would then wait for ever.
    fs::remove_dir_all(ceremony.path("alder/data")).unwrap();
    fs::remove_file(ceremony.path("alder/config.toml")).unwrap();
    assert!(!is_archive(&ceremony, &setup, "alder"));
}

/// In a restart the chain cannot run, and a validator that is started again spoils the attempt.
#[test]
fn a_report_for_a_restart_does_not_advise_running_the_chain() {
    let ceremony = Ceremony::new();
    ceremony.run(&ceremony.assemble());
    fs::remove_dir_all(ceremony.path("alder/data")).unwrap();
    let report = "migrate report --config alder/config.toml --out report";

    let for_an_upgrade = ceremony.says(report);
    assert!(for_an_upgrade.contains("Let the chain run"), "{for_an_upgrade}");
    assert!(for_an_upgrade.contains("docs/operators/restarting.md"), "{for_an_upgrade}");

    let for_a_restart = ceremony.says(&format!("{report} --attempt monday"));
    assert!(for_a_restart.contains("forgotten what it signed"), "{for_a_restart}");
    assert!(for_a_restart.contains("Keep this validator stopped"), "{for_a_restart}");
    assert!(!for_a_restart.contains("Let the chain run"), "{for_a_restart}");
}

#[test]
fn a_command_that_finds_no_genesis_names_the_flag() {
    let ceremony = Ceremony::new();
    let names_the_flag = || {
        let error = ceremony.run("account 0")["error"].take();
        assert_eq!(error["code"], "bad_genesis");
        error["message"].as_str().unwrap().contains("`--genesis`")
    };
    assert!(names_the_flag());
    ceremony.write("genesis.toml", "damaged");
    assert!(!names_the_flag(), "this file was found");
}
