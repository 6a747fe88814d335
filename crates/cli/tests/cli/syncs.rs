//! What a command has saved would survive a loss of power. A preloaded library notes what each sync covers.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports, Testnet, ready};
use tidewater_node::NodeConfig;
use tidewater_types::{Protocol, ValidatorId, VenueId};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str =
    "venues = 1\nassets = ['USD']\naccounts = [{count = 2, asset = 0, venue = 0, balance = 9}]";
const LIBRARY: &str = r#"
#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int fsync(int file) {
    FILE *notes = fopen(getenv("SYNCED"), "a");
    DIR *folder = fdopendir(openat(file, ".", O_RDONLY));
    struct stat it;
    fstat(file, &it);
    fprintf(notes, "<%lu has %ld bytes>\n", it.st_ino, it.st_size);
    for (struct dirent *entry; folder && (entry = readdir(folder));)
        fprintf(notes, "<%lu has %s>\n", it.st_ino, entry->d_name);
    if (folder) closedir(folder);
    return fclose(notes);
}

int fdatasync(int file) { return fsync(file); }
"#;

struct Watcher(TempDir);

impl Watcher {
    fn new() -> Self {
        let home = TempDir::new().unwrap();
        fs::write(home.path().join("sync.c"), LIBRARY).unwrap();
        let words = ["-shared", "-fPIC", "-o", "sync.so", "sync.c"];
        assert!(Command::new("cc").args(words).current_dir(&home).status().unwrap().success());
        Self(home)
    }

    fn command(&self, folder: &Path, arguments: &str) -> Command {
        let (mut command, notes) = (Command::new(PROGRAM), self.0.path().join("synced"));
        fs::write(&notes, "").unwrap();
        command.env("LD_PRELOAD", self.0.path().join("sync.so")).env("SYNCED", &notes);
        command.current_dir(folder).args(arguments.split(' '));
        command
    }

    fn notes(&self) -> String {
        fs::read_to_string(self.0.path().join("synced")).unwrap()
    }

    /// Runs a command, and checks each file and folder that it makes.
    fn run(&self, folder: &Path, arguments: &str) -> Value {
        let before = all_in(folder);
        let output = self.command(folder, arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");

        let notes = self.notes();
        let is_synced = |path: &PathBuf| {
            let (it, name) = (path.metadata().unwrap(), path.file_name().unwrap().display());
            let folder = path.parent().unwrap().metadata().unwrap().ino();
            notes.contains(&format!("<{folder} has {name}>"))
                && (it.is_dir()
                    || notes.contains(&format!("<{} has {} bytes>", it.ino(), it.len())))
        };
        let mut unsynced = all_in(folder);
        unsynced.retain(|path| !before.contains(path) && !is_synced(path));
        assert!(unsynced.is_empty(), "`{arguments}` did not sync {unsynced:?}");
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }
}

fn all_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| all_in(&path).into_iter().chain([path])).collect()
}

/// A key that is lost after its contribution has gone into the genesis can never be replaced.
#[test]
fn keys_and_settings_are_synced_with_their_folders() {
    let (watcher, home) = (Watcher::new(), TempDir::new().unwrap());
    let run = |arguments: &str| watcher.run(home.path(), arguments);
    fs::write(home.path().join("ledger.toml"), LEDGER).unwrap();
    run("keygen validator new/alder --address alder:7400 --api https://alder:7401");
    run("keygen venue north");
    let members = "new/alder/validator.toml north/venue.toml";
    let made =
        run(&format!("genesis assemble --open --json --name one --ledger ledger.toml {members}"));
    let chain = made["chain_id"].as_str().unwrap();
    run(&format!("setup new/alder --genesis genesis.toml --chain-id {chain}"));
    run("delegate reader.key --key north/venue.key");
}

/// A link that leads to itself stands for any file that the system cannot look at just now.
#[test]
fn a_file_that_cannot_be_looked_at_is_not_taken_for_none() {
    let (watcher, home) = (Watcher::new(), TempDir::new().unwrap());
    let run = |arguments: &str| watcher.run(home.path(), arguments);
    let refuses = |arguments: &str, name: &str| {
        let (path, aside) = (home.path().join(name), home.path().join("aside"));
        let was_there = fs::rename(&path, &aside).is_ok();
        symlink(&path, &path).unwrap();
        let output = watcher.command(home.path(), arguments).output().unwrap();
        assert!(!output.status.success() && path.is_symlink(), "{name}: {output:?}");
        if was_there { fs::rename(&aside, &path) } else { fs::remove_file(&path) }.unwrap();
    };
    fs::write(home.path().join("ledger.toml"), LEDGER).unwrap();
    run("keygen validator alder --address alder:7400 --api https://alder:7401");
    run("keygen venue north");
    let assemble = "genesis assemble --open --json --name one --ledger ledger.toml";
    let assemble = format!("{assemble} alder/validator.toml north/venue.toml");
    refuses(&assemble, "genesis.toml");
    let chain = run(&assemble)["chain_id"].take();
    let setup =
        format!("setup alder --json --genesis genesis.toml --chain-id {}", chain.as_str().unwrap());
    for name in ["alder/config.toml", "alder/genesis.toml", "alder/data/unused-key"] {
        refuses(&setup, name);
    }
    assert_eq!(run(&setup)["data"], "never_signed");
}

#[tokio::test]
async fn receipts_history_and_a_statement_are_synced() {
    let (net, ports) = (TempDir::new().unwrap(), Ports::claim(1).unwrap());
    let (ledger, id) = (toml::from_str(LEDGER).unwrap(), ValidatorId(0));
    let testnet =
        Testnet::create(net.path(), "syncs", &ledger, Protocol::default(), ports.endpoints());
    let (testnet, mut fleet) = (testnet.unwrap(), Fleet::new().unwrap());
    testnet.install(id, &NodeConfig::default()).unwrap();
    let command = testnet.node_command(Path::new(PROGRAM), id);
    fleet.start(id, &command, &testnet.home(id).join("log.txt")).unwrap();
    fleet.until_ready(ready(testnet.chain())).await.unwrap();
    testnet.save_venue_key(VenueId(0)).unwrap();

    let (watcher, home) = (Watcher::new(), TempDir::new().unwrap());
    for (from, to) in [("genesis.toml", "genesis.toml"), ("venues/venue-0.key", "key")] {
        fs::copy(net.path().join(from), home.path().join(to)).unwrap();
    }
    fs::write(home.path().join("pay"), r#"{"settle": [[0, -1], [1, 1]]}"#).unwrap();
    let journal = net.path().join("journal");
    let submit = format!("submit pay --key key --journal {} --id 0", journal.display());
    watcher.run(home.path(), &format!("{submit} --receipts saved/receipts"));
    watcher.run(home.path(), "nonce 0 0 --save receipt.json");
    watcher.run(home.path(), "history export old/history --until 1");
    watcher.run(home.path(), "statement 0 --until 1 --cursor cursor");

    // A cursor that outlived the lines before it would skip them for good.
    let out = fs::File::create(home.path().join("lines")).unwrap();
    let mut statement = watcher.command(home.path(), "statement 0 --cursor cursor-2");
    assert!(statement.stdout(out.try_clone().unwrap()).status().unwrap().success());
    let lines = fs::read_to_string(home.path().join("lines")).unwrap();
    let movements: usize = lines.split_inclusive('\n').take(2).map(str::len).sum();
    let synced = format!("<{} has {movements} bytes>", out.metadata().unwrap().ino());
    assert!(watcher.notes().contains(&synced), "the cursor passed unsynced lines: {lines}");
}
