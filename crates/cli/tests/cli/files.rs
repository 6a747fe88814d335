//! Nothing that a person writes in a file is ignored, and every refusal names its line.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;
use tidewater_node::{DelayProfile, Partitions};
use tidewater_types::Versions;

const ASSEMBLE: &str = "genesis assemble --open --name harbour --ledger ledger.toml --out other.toml \
    alder/validator.toml birch/validator.toml north/venue.toml south/venue.toml";
const CONFIRM: &str = "genesis confirm genesis.toml";
const NODE: &str = "node --config alder/config.toml";
const SUBMIT: &str =
    "submit cycle.jsonl --genesis genesis.toml --key north/venue.key --journal journal --id 1";
const LEDGER: &str = "venues = 2
assets = [
  'USD',
  'EUR',
]

[[accounts]]
count = 1
asset = 0
venue = 0
balance = 5
mandates = [0, 1]
";

/// What the command said, if it failed.
fn run(folder: &Path, arguments: &str) -> Option<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    let output = command.current_dir(folder).args(arguments.split(' ')).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

/// A folder with one sound file of every kind.
fn sound_files() -> TempDir {
    let folder = TempDir::new().unwrap();
    let write = |name, text| fs::write(folder.path().join(name), text).unwrap();
    write("ledger.toml", LEDGER);
    write("cycle.jsonl", "{\"noop\": {}}\n\n{\"open\": {\"asset\": 0}}\n");
    for arguments in [
        "keygen validator alder --address alder:7400 --api https://alder:7401",
        "keygen validator birch --address birch:7400 --api https://birch:7401",
        "keygen venue north",
        "keygen venue south",
        &ASSEMBLE.replace("other.toml", "genesis.toml"),
    ] {
        assert_eq!(run(folder.path(), arguments), None);
    }
    // It names no genesis that exists, so a node that accepts it still stops.
    write("alder/config.toml", "archive = true\nqueue_mb = 4\n\n[emulation]\nnetwork = 'none'\n");
    folder
}

/// Puts `mistake` in place of the last `sound` in `file`. The refusal must name the line on which
/// the mistake ends.
#[track_caller]
fn assert_refused(
    folder: &TempDir,
    command: &str,
    file: &str,
    sound: &str,
    mistake: &str,
) -> String {
    let path = folder.path().join(file);
    let text = fs::read_to_string(&path).unwrap();
    let (before, after) = text.rsplit_once(sound).expect(sound);
    fs::write(&path, format!("{before}{mistake}{after}")).unwrap();
    let said = run(folder.path(), command).unwrap_or_else(|| panic!("{mistake:?} was accepted"));
    fs::write(&path, text.as_str()).unwrap();
    let line = format!("{before}{mistake}").matches('\n').count() + 1;
    let names_line = [format!("{file}, line {line}:"), format!("line {line} of {file}")];
    assert!(names_line.iter().any(|words| said.contains(words)), "{mistake:?}, {line}: {said}");
    said
}

fn value(folder: &TempDir, file: &str, key: &str) -> String {
    let table: toml::Table = fs::read_to_string(folder.path().join(file)).unwrap().parse().unwrap();
    table[key].as_str().unwrap().into()
}

#[test]
fn a_ledger_file_is_read_strictly() {
    let folder = sound_files();
    for (sound, mistake) in [
        ("[[accounts]]", "[[acounts]]"),
        ("venues = 2", "venues = 2\nopen_qouta = 7"),
        ("venues = 2", "venues = 2\nvenues = 2"),
        ("balance = 5", "balance = 5\nfunders = 0"),
        ("'EUR'", "\"USD\""),
        ("[0, 1]", "[1, 0, 0x1]"),
        ("asset = 0", "asset = 2"),
    ] {
        let said = assert_refused(&folder, ASSEMBLE, "ledger.toml", sound, mistake);
        assert!(said.contains("error[bad_ledger]"), "{said}");
    }
    let localnet = "localnet --validators 1 --dir net --ledger ledger.toml";
    assert_refused(&folder, localnet, "ledger.toml", "[[accounts]]", "[[acounts]]");
}

#[test]
fn a_genesis_file_is_read_strictly() {
    let folder = sound_files();
    let [alder, birch, north, south] =
        ["alder/validator", "birch/validator", "north/venue", "south/venue"]
            .map(|member| value(&folder, &format!("{member}.toml"), "key"));
    for (sound, mistake) in [
        ("test = false", "tset = true"),
        ("collection_depth", "colection_depth"),
        ("collection_depth = ", "collection_depth = 99"),
        ("EUR", "USD"),
        (&south, &north),
        (&south, &north.to_uppercase()),
        (&birch, &alder),
        (&birch, &north),
        ("birch:7400", "alder:7400"),
        ("https://birch", "https://alder"),
    ] {
        let said = assert_refused(&folder, CONFIRM, "genesis.toml", sound, mistake);
        assert!(said.contains("error[bad_genesis]"), "{said}");
    }
}

#[test]
fn a_genesis_of_another_protocol_is_refused_by_its_version_and_not_by_its_new_keys() {
    let (folder, ours) = (sound_files(), Versions::OURS.protocol);
    let genesis = folder.path().join("genesis.toml");
    fs::write(&genesis, fs::read_to_string(&genesis).unwrap() + "novelty = 1\n").unwrap();
    let sound = format!("protocol_version = {ours}");
    let said = assert_refused(&folder, CONFIRM, "genesis.toml", &sound, "protocol_version = 99");
    let both = format!("version 99 of the protocol, and this program has version {ours}");
    assert!(said.contains("error[genesis_wrong_version]") && said.contains(&both), "{said}");
}

#[test]
fn a_members_own_files_are_read_strictly() {
    let folder = sound_files();
    for (command, file, sound, mistake) in [
        (ASSEMBLE, "birch/validator.toml", "api =", "apl ="),
        (ASSEMBLE, "birch/validator.toml", "birch:7400", "birch"),
        (ASSEMBLE, "north/venue.toml", "\"real\"", "\"real\"\naddress = 'north:1'"),
        (NODE, "alder/config.toml", "queue_mb", "queue_kb"),
        (NODE, "alder/config.toml", "queue_mb = 4", "queue_mb = 0"),
        (NODE, "alder/config.toml", "queue_mb = 4", "archive = false"),
        (NODE, "alder/config.toml", "network", "netwerk"),
        (SUBMIT, "north/venue.key", "\"real\"", "\"real\"\nnote = 1"),
        (SUBMIT, "cycle.jsonl", "0}", "0, \"venue\": 1}"),
        (SUBMIT, "cycle.jsonl", "0}", "0, \"asset\": 1}"),
        (SUBMIT, "cycle.jsonl", "0}", "0}, \"open\": {\"asset\": 1}"),
    ] {
        assert_refused(&folder, command, file, sound, mistake);
    }
    let secret = value(&folder, "north/venue.key", "secret");
    let said = assert_refused(&folder, SUBMIT, "north/venue.key", "real", &secret);
    assert!(!said.contains(&secret), "{said}");
}

#[test]
fn the_files_of_an_imitated_network_are_read_strictly() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("file");
    for mistake in ["validators = [2, 5, 2]", "untill = 9\nvalidators = []"] {
        fs::write(&path, format!("[[partitions]]\nfrom = 1\n{mistake}")).unwrap();
        assert!(Partitions::load(&path).unwrap_err().to_string().contains("file, line 3:"));
    }
    for mistake in ["east,5,1", "west,5", "west,5,soon"] {
        fs::write(&path, format!("from,east,west\neast,1,5\n\n{mistake}")).unwrap();
        let refusal = DelayProfile::named(path.to_str().unwrap()).unwrap_err().to_string();
        assert!(refusal.contains("file, line 4:"), "{refusal}");
    }
}
