//! Long commands say how far they have come, but only to a terminal.

use std::fs::File;
use std::io::Read;
use std::process::Stdio;

use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;
use tidewater_types::ValidatorId;

use super::{Desk, SUBMIT};

/// What wipes a terminal's line.
const WIPE: &str = "\x1b[2K";

impl Desk {
    /// What a command, which must succeed and print only JSON, draws on a terminal.
    fn drawn(&self, arguments: &str) -> String {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let screen = openpt(flags).unwrap();
        unlockpt(&screen).unwrap();
        let child = (self.command(&format!("{arguments} --json")).env("TERM", "xterm"))
            .stdout(Stdio::piped())
            .stderr(ioctl_tiocgptpeer(&screen, flags).unwrap())
            .spawn();
        let mut drawn = Vec::new();
        // A terminal that has been closed ends with an error.
        _ = File::from(screen).read_to_end(&mut drawn);
        let output = child.unwrap().wait_with_output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success(), "{report}");
        String::from_utf8(drawn).unwrap()
    }

    /// The command is run twice, with a different number for each `#`.
    fn shows(&self, arguments: &str, words: &str) {
        let drawn = self.drawn(&arguments.replace('#', "1"));
        let (wiped, left) = drawn.rsplit_once(WIPE).unwrap_or_default();
        assert!(wiped.contains(words) && !left.contains(words), "{arguments}: {drawn:?}");
        let piped = self.command(&arguments.replace('#', "2")).output().unwrap();
        let logged = String::from_utf8(piped.stderr).unwrap();
        assert!(piped.status.success(), "{logged}");
        assert!(!logged.contains(words) && !logged.contains(['\r', '\x1b']), "{logged:?}");
    }
}

#[tokio::test]
async fn long_commands_show_progress_on_a_terminal_and_nowhere_else() {
    let mut desk = Desk::open().await;
    desk.shows(&format!("{SUBMIT} --id #"), "of 2 answered");
    desk.shows("audit --validator 0 --to-height 1", "of 1 heights");
    desk.shows("export-accounts #.csv --validator 0 --to-height 1", "Writing the accounts");
    desk.shows("index --books #.db --until 1", "of 1 heights");
    desk.shows("history export history-# --until now", " heights, ");
    desk.shows("genesis confirm genesis.toml", "Checking the genesis");
    desk.network.fleet.kill(&[ValidatorId(0)]);
    let config = desk.network.testnet.config_file(ValidatorId(0));
    let report = format!("migrate report --config {} --out #.json", config.display());
    desk.shows(&report, "Reading the data folder");
}
