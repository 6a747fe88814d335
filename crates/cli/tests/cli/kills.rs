//! `tidewater submit` is killed at 200 random moments, with failing output among them, and is run
//! again as its help says. The chain's balances must show every cycle paid exactly once.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_client::{Client, Options};
use tidewater_types::{AccountId, Nonce, VenueId};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const VENUES: u32 = 8;
const KILLS_FOR_A_VENUE: u32 = 25;
/// A venue's first account pays. Each of the others is paid by two equal cycles, under two ids.
const ACCOUNTS: u32 = 500;
const BALANCE: u64 = 10_000_000;
/// Of one unit each. That is two batches, so a cycle can be caught half paid.
const PAYMENTS: u64 = 1100;

/// One venue, with a journal of its own.
struct Desk<'a> {
    folder: &'a Path,
    venue: u32,
    rng: StdRng,
    /// How long the last new cycle took that nobody killed.
    usual: Duration,
}

impl Desk<'_> {
    fn path(&self, name: &str) -> PathBuf {
        self.folder.join(format!("{name}-{}", self.venue))
    }

    fn submit(&self, cycle: u32, receipts: &Path) -> Command {
        let (payer, file) = (self.venue * ACCOUNTS, self.path("cycle"));
        let payment = format!("{{\"settle\": [[{payer}, -1], [{}, 1]]}}\n", payer + 1 + cycle / 2);
        fs::write(&file, payment.repeat(PAYMENTS as usize)).unwrap();
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.folder).arg("submit").arg(file).arg("--json");
        command.args(["--key", &format!("venues/venue-{}.key", self.venue)]);
        command.arg("--journal").arg(self.path("journal")).args(["--id", &cycle.to_string()]);
        command.arg("--receipts").arg(receipts);
        command
    }

    /// Runs a cycle to its end, and returns what became of its batches.
    fn finish(&self, cycle: u32) -> Value {
        let output = self.submit(cycle, &self.path("receipts")).output().unwrap();
        assert!(output.status.success(), "cycle {cycle} of venue {}: {output:?}", self.venue);
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["batches"].take()
    }

    /// Runs a cycle with a full disk for its report, or with nowhere to put its second receipt.
    fn fail_output(&mut self, cycle: u32) {
        let receipts = self.path("blocked");
        _ = fs::remove_dir_all(&receipts);
        let mut command = self.submit(cycle, &receipts);
        if self.rng.random() {
            command.stdout(File::create("/dev/full").unwrap());
        } else {
            let second = *Nonce::all_of(cycle.into()).start() + 1024;
            fs::create_dir_all(receipts.join(format!("{}-{second}.json", self.venue))).unwrap();
            command.stdout(Stdio::null());
        }
        assert!(!command.status().unwrap().success(), "output that was lost was not reported");
    }

    /// Starts a cycle and kills it, and says whether it was still running.
    ///
    /// Most of a run is waiting. So a third of the moments are spread over all of it, a third come
    /// just after the journal grows, and a third just after a receipt appears.
    fn kill(&mut self, cycle: u32) -> bool {
        let (journal, receipts) = (self.path("journal"), self.path(&format!("killed-{cycle}")));
        _ = fs::remove_dir_all(&receipts);
        let length = || fs::metadata(&journal).map_or(0, |file| file.len());
        let has_receipt = || fs::read_dir(&receipts).is_ok_and(|mut files| files.next().is_some());
        let (kind, before) = (self.rng.random_range(0..3), length());
        let span = if kind == 0 { self.usual } else { Duration::from_millis(1) };
        let delay = span.mul_f64(self.rng.random());

        let mut child = self.submit(cycle, &receipts).stdout(Stdio::null()).spawn().unwrap();
        let is_time = || kind == 0 || kind == 1 && length() != before || kind == 2 && has_receipt();
        while !is_time() && child.try_wait().unwrap().is_none() {
            thread::sleep(Duration::from_micros(200));
        }
        thread::sleep(delay);
        child.kill().unwrap();
        child.wait().unwrap().signal().is_some()
    }

    /// Returns how many cycles it settled, and the height of its last receipt.
    fn trade(mut self) -> (u32, u64) {
        let (mut cycles, mut kills) = (0, 0);
        while kills < KILLS_FOR_A_VENUE {
            assert!(cycles < 2 * (ACCOUNTS - 2), "only {kills} kills found the command running");
            let started = Instant::now();
            if cycles % 8 == 1 {
                self.fail_output(cycles);
                self.usual = started.elapsed();
            }
            for _ in 0..self.rng.random_range(1..=3) {
                kills += u32::from(self.kill(cycles));
            }
            // The rest stay as the kill left them while later cycles are settled.
            match self.rng.random_range(0..3) {
                0 => _ = self.finish(cycles),
                1 => self.fail_output(cycles),
                _ => {}
            }
            cycles += 1;
        }
        let mut height = 0;
        for cycle in 0..cycles {
            let batches = self.finish(cycle);
            assert_eq!(self.finish(cycle), batches, "the same id gave other receipts");
            let heights = batches.as_array().unwrap().iter().map(|batch| &batch["height"]);
            height = heights.map(|height| height.as_u64().unwrap()).fold(height, u64::max);
        }
        (cycles, height)
    }
}

#[tokio::test]
async fn every_cycle_is_paid_exactly_once() {
    let range =
        |v| format!("{{ count = {ACCOUNTS}, asset = 0, venue = {v}, balance = {BALANCE} }},");
    let accounts: String = (0..VENUES).map(range).collect();
    let ledger = format!("venues = {VENUES}\nassets = ['USD']\naccounts = [{accounts}]");
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(&ledger).unwrap());
    let network = chains::fresh(folder.path(), &ledger);
    let network = network.await.unwrap();

    let days: Vec<_> = thread::scope(|scope| {
        let start = |venue: u32| {
            network.testnet.save_venue_key(VenueId(venue as u16)).unwrap();
            let (rng, usual) = (StdRng::seed_from_u64(venue.into()), Duration::from_millis(50));
            let desk = Desk { folder: folder.path(), venue, rng, usual };
            scope.spawn(|| desk.trade())
        };
        let desks: Vec<_> = (0..VENUES).map(start).collect();
        desks.into_iter().map(|desk| desk.join().unwrap()).collect()
    });

    let client = Client::connect(network.testnet.chain().clone(), Options::default());
    let client = client.await.unwrap();
    let balance = async |id| client.account(AccountId(id)).await.unwrap().value.unwrap().balance;
    for (venue, (cycles, height)) in (0..).zip(days) {
        while client.latest_header().await.unwrap().header.height.0 < height {}
        let (payer, paid) = (venue * ACCOUNTS, u64::from(cycles) * PAYMENTS);
        assert_eq!(balance(payer).await, BALANCE - paid, "the payer of venue {venue}");
        for pair in 0..cycles.div_ceil(2) {
            let due = u64::from((cycles - 2 * pair).min(2)) * PAYMENTS;
            assert_eq!(balance(payer + 1 + pair).await, BALANCE + due, "{venue}'s pair {pair}");
        }
        let used = client.used_nonces(VenueId(venue as u16)).await.unwrap().value;
        assert!(
            used.runs().eq([Nonce(0)..=*Nonce::all_of(u64::from(cycles) - 1).end()]),
            "{used:?}"
        );
    }
}
