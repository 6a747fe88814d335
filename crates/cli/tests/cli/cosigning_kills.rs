//! Every step of `tidewater cosign` is killed at random moments and run again, while drafts expire and
//! withdrawals race with sending. Both sides must have the same answer, and the chain must bear it out.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_client::{Client, LogStart, Options};
use tidewater_types::{AccountId, Height, Nonce, VenueId};

use crate::chains;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const PAIRS: u16 = 4;
const TRADES: u64 = 9;
const BALANCE: u64 = 1_000_000;

/// One venue, which keeps the account of its own number.
struct Side<'a> {
    folder: &'a Path,
    venue: u16,
    rng: StdRng,
    /// How long its last step took that nobody killed.
    usual: Duration,
    kills: u32,
}

impl Side<'_> {
    fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.current_dir(self.folder).arg("cosign").args(arguments.split(' ')).arg("--json");
        command
    }

    fn report(&self, arguments: &str) -> Value {
        let output = self.command(arguments).output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert!(report["error"].is_null() || report["answer"].is_string(), "{arguments}: {report}");
        assert_eq!(output.status.success(), report["error"].is_null(), "{arguments}: {report}");
        report
    }

    /// Kills a step twice, and then runs it to its end.
    fn step(&mut self, trade: u64, arguments: &str) -> Value {
        let venue = self.venue;
        let arguments =
            format!("{arguments} --key venues/venue-{venue}.key --journal {venue} --id {trade}");
        for _ in 0..2 {
            let mut command = self.command(&arguments);
            let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            thread::sleep(self.usual.mul_f64(self.rng.random()));
            child.kill().unwrap();
            self.kills += u32::from(child.wait().unwrap().signal().is_some());
        }
        let started = Instant::now();
        let report = self.report(&arguments);
        self.usual = started.elapsed();
        report
    }
}

/// Trade `n` takes 2^n from the seller, so the balance says which were paid, and how often.
fn trade(buyer: &mut Side, seller: &mut Side, number: u64) -> Value {
    let (from, to, amount) = (seller.venue, buyer.venue, 1 << number);
    let cycle = format!(r#"{{"settle": [[{from}, -{amount}], [{to}, {amount}]]}}"#);
    fs::write(buyer.folder.join(format!("{to}.cycle")), cycle).unwrap();
    let mut exchange = |valid_for_s: u64| {
        let out = format!("--out {to}.draft --valid-for {valid_for_s}");
        buyer.step(number, &format!("draft {to}.cycle --cosigner {from}:{number} {out}"));
        let digest = seller.report(&format!("review {to}.draft --venue {from}"))["digest"].take();
        let agree =
            format!("--max-valid-for 600 --allow-renewal --agree {}", digest.as_str().unwrap());
        seller.step(number, &format!("sign {to}.draft {agree} --out {from}.draft"));
        if valid_for_s == 0 {
            assert_eq!(buyer.step(number, "settle")["answer"], "expired");
        }
    };
    if number % 3 == 1 {
        exchange(0);
    }
    exchange(500);
    let ending = if number % 3 == 2 { "withdraw".into() } else { format!("settle {from}.draft") };
    let (bought, sold) = thread::scope(|scope| {
        let sold = scope.spawn(|| seller.step(number, "settle"));
        (buyer.step(number, &ending), sold.join().unwrap())
    });
    assert_eq!([&bought["answer"], &bought["batch"]], [&sold["answer"], &sold["batch"]]);
    assert!(bought["answer"] == "committed" || ending == "withdraw", "{bought}");
    bought
}

#[tokio::test]
async fn every_trade_is_paid_once_or_never_and_both_sides_know_which() {
    let range =
        |venue| format!("{{ count = 1, asset = 0, venue = {venue}, balance = {BALANCE} }},");
    let accounts: String = (0..2 * PAIRS).map(range).collect();
    let ledger = format!("venues = {}\nassets = ['USD']\naccounts = [{accounts}]", 2 * PAIRS);
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(&ledger).unwrap());
    let network = chains::fresh(folder.path(), &ledger);
    let network = network.await.unwrap();

    let side = |venue: u16| {
        network.testnet.save_venue_key(VenueId(venue)).unwrap();
        let (rng, usual) = (StdRng::seed_from_u64(venue.into()), Duration::from_millis(50));
        Side { folder: folder.path(), venue, rng, usual, kills: 0 }
    };
    let day = |[mut buyer, mut seller]: [Side; 2]| {
        let trades = Vec::from_iter((0..TRADES).map(|n| trade(&mut buyer, &mut seller, n)));
        assert!(buyer.kills > 0 && seller.kills > 0, "no kill found a command running");
        trades
    };
    let days: Vec<_> = thread::scope(|scope| {
        let sides = (0..PAIRS).map(|pair| [2 * pair, 2 * pair + 1].map(side));
        let pairs: Vec<_> = sides.map(|sides| scope.spawn(move || day(sides))).collect();
        pairs.into_iter().map(|pair| pair.join().unwrap()).collect()
    });

    let client = Client::connect(network.testnet.chain().clone(), Options::default());
    let client = client.await.unwrap();
    for (buyer, trades) in (0..).step_by(2).zip(days) {
        let (mut paying, mut log) = (0, client.log(LogStart::Height(Height(1))));
        for venue in [buyer, buyer + 1] {
            let used = client.used_nonces(VenueId(venue)).await.unwrap().value;
            let all = Nonce(0)..=*Nonce::all_of(TRADES - 1).end();
            assert!(used.runs().eq([all]), "{venue} has a gap: {used:?}");
        }
        for _ in 0..client.verified_height().0 {
            let record = log.next().await.unwrap();
            let ours = record.results.iter().filter(|result| result.venue.0 / 2 == buyer / 2);
            let batch = |digest| record.batches.iter().find(|one| one.digest() == digest).unwrap();
            paying += ours.filter(|result| batch(result.batch).posting_count() > 0).count();
        }
        let committed = (0..).zip(&trades).filter(|(_, trade)| trade["answer"] == "committed");
        assert_eq!(paying, committed.clone().count(), "venue {buyer}");
        let due: u64 = committed.map(|(number, _)| 1 << number).sum();
        let account = client.account(AccountId(buyer.into())).await.unwrap().value.unwrap();
        assert_eq!(account.balance, BALANCE + due, "venue {buyer}");
    }
}
