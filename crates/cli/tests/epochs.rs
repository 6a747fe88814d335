//! Venues, their books and the audit, while the council changes a chain of real validator processes.
//!
//! What retired keys and thieves try is in `check/attacks`.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Founding, LocalNetwork};
use tidewater_client::*;
use tidewater_node::KeyFile;
use tidewater_types::api::Answer;
use tidewater_types::*;
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
const LEDGER: &str = "
venues = 3
assets = ['USD']
accounts = [
    { count = 2, asset = 0, venue = 0, balance = 1000000 },
    { count = 2, asset = 0, venue = 1, balance = 1000000 },
    { count = 2, asset = 0, venue = 2, balance = 1000000 },
]";
/// Only a hang takes this long.
const HANG: Duration = Duration::from_secs(300);

/// Four validators, four spares and a council, whose decrees venue 0 carries.
struct Consortium {
    network: LocalNetwork,
    clerk: Venue,
    serial: u64,
    folder: TempDir,
}

impl Consortium {
    async fn found() -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        let founding = Founding { council: Some("2/3".parse().unwrap()), spares: 4 };
        let (program, dir) = (Path::new(PROGRAM), folder.path());
        let network =
            LocalNetwork::found(Default::default(), program, dir, 4, &ledger, "none", founding);
        let network = network.await.unwrap();
        let testnet = &network.testnet;
        (0..4).for_each(|venue| drop(testnet.save_venue_key(VenueId(venue)).unwrap()));
        let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
        let (key, journal) = (testnet.venue_key(VenueId(0)), dir.join("clerk"));
        let clerk = Venue::open(client, VenueId(0), key, &journal).unwrap();
        Self { network, clerk, serial: 0, folder }
    }

    /// Passes a decree, and waits for the epoch that it may begin.
    async fn decree(&mut self, orders: Value) {
        let (client, testnet) = (self.clerk.client(), &self.network.testnet);
        let orders: Vec<Order> = serde_json::from_value(orders).unwrap();
        for order in &orders {
            if let &Order::Seat(id) = order {
                let command = testnet.node_command(Path::new(PROGRAM), id);
                self.network.fleet.start(id, &command, &testnet.home(id).join("log.txt")).unwrap();
            }
        }
        self.serial += 1;
        let decree = testnet.decree(&client.epochs(), self.serial, orders, Timestamp(u64::MAX));
        let next = client.chain().epoch() + u64::from(decree.changes_charter());
        let cycle = Cycle::new(vec![Transaction::Decree(Arc::new(decree))]);
        assert_eq!(outcome(self.clerk.settle(&self.serial.to_string(), cycle).await), "ok");
        // It sends nothing more, and so learns of the hand-over from its health checks alone.
        until(|| client.chain().epoch() == next).await;
    }

    /// Gives a venue a new key, which it writes as `new-VENUE.key`.
    async fn rekey(&mut self, venue: u16) -> SecretKey {
        self.decree(json!([{"rekey": venue}])).await;
        let key = self.network.testnet.new_venue_key(VenueId(venue), self.serial);
        KeyFile::test(key.clone()).save(&self.path(&format!("new-{venue}.key"))).unwrap();
        key
    }

    async fn connect(&self, options: Options) -> Result<Client, Error> {
        Client::connect(self.network.testnet.chain().clone(), options).await
    }

    async fn venue(&self, id: u16, key: Option<SecretKey>, options: Options) -> Venue {
        let key = key.unwrap_or_else(|| self.network.testnet.venue_key(VenueId(id)));
        let (client, journal) = (self.connect(options).await, self.path(&format!("journal-{id}")));
        Venue::open(client.unwrap(), VenueId(id), key, &journal).unwrap()
    }

    async fn balance(&self, account: u32) -> u64 {
        self.clerk.client().account(AccountId(account)).await.unwrap().value.unwrap().balance
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// What the command printed on its standard output.
    fn run(&self, arguments: &str) -> String {
        let mut command = Command::new(PROGRAM);
        let command = command.current_dir(&self.folder).args(arguments.split(' '));
        let output = tokio::task::block_in_place(|| command.output()).unwrap();
        eprintln!("$ tidewater {arguments}\n{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The last line that it printed with `--json`.
    fn attempt(&self, arguments: &str) -> Value {
        self.run(&format!("{arguments} --json")).lines().last().unwrap().parse().unwrap()
    }

    #[track_caller]
    fn json(&self, arguments: &str) -> Value {
        let report = self.attempt(arguments);
        assert!(report["error"].is_null(), "{arguments}: {report}");
        report
    }

    fn error(&self, arguments: &str) -> Value {
        self.attempt(arguments)["error"]["code"].take()
    }
}

fn transfer(from: u32, to: u32, amount: i64) -> Vec<Instruction> {
    serde_json::from_value(json!([{"settle": [[from, -amount], [to, amount]]}])).unwrap()
}

fn outcome(settled: Result<Vec<Settled>, Error>) -> &'static str {
    match settled {
        Ok(settled) => settled[0].receipt().unwrap().result.outcomes.get(0).unwrap().code(),
        Err(error) => error.code(),
    }
}

async fn until(holds: impl Fn() -> bool) {
    let wait = async {
        while !holds() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(HANG, wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_needs_no_restart_while_every_validator_is_replaced() {
    let mut chain = Consortium::found().await;
    let epochs_file = Some(EpochsFile(chain.path("cache")));
    let venue = chain.venue(1, None, Options { epochs_file, ..Options::default() }).await;
    let (stop, mut log) =
        (Arc::new(AtomicBool::new(false)), venue.client().log(LogStart::Height(Height(1))));
    let paying = tokio::spawn({
        let (venue, stop) = (venue.clone(), stop.clone());
        async move {
            let mut paid = 0;
            while !stop.load(Ordering::Relaxed) {
                let cycle = Cycle::new(transfer(2, 3, 1));
                assert_eq!(outcome(venue.settle(&paid.to_string(), cycle).await), "ok");
                paid += 1;
            }
            paid
        }
    });
    let following = tokio::spawn(async move {
        let mut last = *log.next().await.unwrap().header();
        while last.epoch < Epoch(4) {
            let header = *log.next().await.unwrap().header();
            assert_eq!(header.previous, std::mem::replace(&mut last, header).digest());
        }
    });
    for old in 0..4 {
        chain.decree(json!([{"unseat": old}, {"seat": old + 4}])).await;
    }
    timeout(HANG, following).await.unwrap().unwrap();
    stop.store(true, Ordering::Relaxed);
    let paid = paying.await.unwrap();
    assert_eq!(chain.balance(3).await, 1_000_000 + paid);
    let digest = venue.client().epochs().digest();
    drop(venue);
    until(|| {
        TcpStream::connect(("127.0.0.1", chain.network.testnet.api_port(ValidatorId(3)))).is_err()
    })
    .await;

    // With no validator of the genesis left, a new program needs the cache or the journal.
    let hurried = || Options { read_timeout: Duration::from_secs(1), ..Options::default() };
    let lost = chain.connect(hurried()).await.unwrap();
    assert_eq!(lost.confirm_epoch().await.unwrap_err().code(), "epoch_unconfirmed");
    let trusting = chain.connect(Options { trusted: Some(digest), ..hurried() }).await;
    assert_eq!(trusting.err().unwrap().code(), "untrusted");
    assert_eq!(chain.json(&format!("account 3 --epochs cache --trust {digest}"))["current"], true);
    let again = chain.venue(1, None, Options::default()).await;
    let last = again.client().epochs().hand_overs()[3].header().height;
    assert!(again.client().verified_height() >= last, "a read could go behind the hand-over");
    for id in ["0", "new"] {
        assert_eq!(outcome(again.settle(id, Cycle::new(transfer(2, 3, 1))).await), "ok");
    }
    assert_eq!(chain.balance(3).await, 1_000_001 + paid);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rekeyed_venue_keeps_its_journal_and_signs_the_same_batch_again() {
    let mut chain = Consortium::found().await;
    let (outages, cycle) = (Outages::default(), || Cycle::new(transfer(2, 3, 1)));
    let options = Options { outages: vec![outages.clone(); 4], ..Options::default() };
    let venue = chain.venue(1, None, options).await;
    assert_eq!(outcome(venue.settle("paid", cycle()).await), "ok");
    outages.add(Timestamp(0)..Timestamp(u64::MAX));
    while venue.stage("unsent").await == Stage::New {
        assert!(timeout(Duration::from_secs(1), venue.settle("unsent", cycle())).await.is_err());
    }
    drop(venue);

    // A program that goes on with the old key is told so, and does not try for ever.
    let (old_key, client) =
        (chain.network.testnet.venue_key(VenueId(1)), chain.connect(Options::default()));
    let running = Sender::new(client.await.unwrap(), VenueId(1), old_key, Nonce(100)).unwrap();
    let key = chain.rekey(1).await;
    assert_eq!(outcome(running.settle(cycle()).unwrap().await), "rekeyed");
    fs::write(chain.path("cycle"), r#"{"settle": [[2, -1], [3, 1]]}"#).unwrap();
    let submit =
        |key, id| format!("submit cycle --key {key} --journal journal-1 --id {id} --receipts .");
    assert_eq!(chain.error(&submit("venues/venue-1.key", "unsent")), "rekeyed");

    let runs = ["paid", "unsent", "unsent"].map(|id| chain.json(&submit("new-1.key", id)));
    assert_eq!(runs.each_ref().map(|run| &run["run"]), ["repeated", "resumed", "repeated"]);
    assert_eq!(runs.each_ref().map(|run| &run["batches"][0]["epoch"]), [0, 1, 1]);
    assert_eq!(
        outcome(chain.venue(1, Some(key), Options::default()).await.settle("next", cycle()).await),
        "ok"
    );
    assert_eq!(chain.balance(3).await, 1_000_003);

    // Each receipt has the hand-over, and a batch whose signature may be by either key.
    let verified = ["1-0.json", "1-1.json"].map(|file| chain.json(&format!("verify {file}")));
    assert_eq!(verified.each_ref().map(|report| &report["epoch_ended"]), [true, false]);
    assert!(chain.run("verify 1-0.json --offline").contains("Epoch 0 has ENDED"));
    let mut bare: Value = fs::read_to_string(chain.path("1-1.json")).unwrap().parse().unwrap();
    bare.as_object_mut().unwrap().remove("hand_overs").unwrap();
    fs::write(chain.path("bare"), bare.to_string()).unwrap();
    assert_eq!(chain.error("verify bare --offline"), "unknown_epoch");
    chain.json("verify bare --offline --epochs journal-1.epochs");
    chain.json("verify bare");
    assert_eq!(chain.error(&format!("verify 1-1.json --trust {}", Digest([7; 32]))), "untrusted");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_draft_survives_a_new_key_for_either_signer() {
    let mut chain = Consortium::found().await;
    let (life, trade) = (HANG, || transfer(4, 2, 7));
    let consent = Consent { longest: 2 * HANG, ..Consent::DEFAULT };
    let drafter = chain.venue(1, None, Options::default()).await;
    let draft = drafter.draft("deal", trade(), &[VenueId(2)], life).await.unwrap();
    let cosigner = chain.venue(2, None, Options::default()).await;
    let signed = cosigner.cosign("ours", &draft, consent).await.unwrap();
    drop((drafter, cosigner));
    let keys = [chain.rekey(1).await, chain.rekey(2).await].map(Some);
    let drafter = chain.venue(1, keys[0].clone(), Options::default()).await;
    let cosigner = chain.venue(2, keys[1].clone(), Options::default()).await;

    // Whoever has the drafter's old key gets no signature, and the old cosignature sends nothing.
    let refusal = cosigner.cosign("ours", &draft, consent).await.unwrap_err();
    assert!(matches!(refusal, Error::BadDraft(DraftError::Stale(VenueId(1)))), "{refusal}");
    let early =
        timeout(Duration::from_secs(2), drafter.conclude("deal", std::slice::from_ref(&signed)))
            .await;
    assert!(early.is_err());

    let again = drafter.draft("deal", trade(), &[VenueId(2)], life).await.unwrap();
    assert_eq!(again.batch().digest(), draft.batch().digest());
    fs::write(chain.path("draft"), again.encode()).unwrap();
    assert!(chain.run("cosign review draft --venue 2").contains("YOU PAY 7 USD from account 4"));
    let signed = [cosigner.cosign("ours", &again, consent).await.unwrap()];
    for settled in [drafter.conclude("deal", &signed).await, cosigner.conclude("ours", &[]).await] {
        assert!(matches!(settled.unwrap().answer, Answer::Committed(_)));
    }
    assert_eq!(chain.balance(2).await, 1_000_007);
}

#[tokio::test(flavor = "multi_thread")]
async fn statements_books_history_and_the_audit_follow_every_kind_of_decree() {
    let mut chain = Consortium::found().await;
    let list = |name, venue| json!({"list": {"name": name, "decimals": 2, "venue": venue, "supply": 5000}});
    chain.decree(json!([list("EUR", 1), {"suspend": 2}, list("CHF", 2)])).await;
    chain.json("history export history --until now");
    chain.decree(json!([{"admit": 3}, {"unseat": 3}, {"seat": 4}])).await;
    let pay = |venue: u16, id: &str, cycle: Value| {
        fs::write(chain.path("cycle"), cycle.to_string()).unwrap();
        let desk = format!("--key venues/venue-{venue}.key --journal journal-{venue} --id {id}");
        chain.json(&format!("submit cycle {desk}"))["batches"][0]["outcomes"][0].take()
    };
    assert_eq!(pay(3, "open", json!({"open": {"asset": 1}})), json!({"opened": 8}));
    assert_eq!(pay(1, "fund", json!({"settle": [[6, -1250], [8, 1250]], "ref": "T-1"})), "ok");
    let refused = pay(2, "try", json!({"settle": [[4, -1], [5, 1]]}));
    assert_eq!(refused, json!({"failed": {"suspended": {"venue": 2}}}));
    fs::write(chain.path("cycle"), json!({"settle": [[8, -50], [6, 50]]}).to_string()).unwrap();
    chain.json("cosign draft cycle --cosigner 3 --out draft --key venues/venue-1.key --journal journal-1 --id d");
    assert!(chain.run("cosign review draft --venue 3").contains("YOU PAY 0.50 EUR from account 8"));
    chain.decree(json!([{"set": {"checkpoint_heights": 512}}, {"remove": 3}])).await;

    assert!(chain.run("account 8").contains("12.50 EUR, kept by venue 3"));
    let statement = chain.run("statement 1");
    assert!(
        statement.contains("+50.00 EUR  listing") && statement.contains("-12.50 EUR"),
        "{statement}"
    );
    // That history stops inside epoch 0, so the validators must show that it leads to the hand-over.
    chain.json("epochs --epochs cache");
    assert_eq!(chain.error("audit --history history --epochs cache --offline"), "not_held");
    chain.json("index --history history --until now");
    chain.json("index --books theirs.db --venue 3 --until now");
    for books in ["books.db", "theirs.db"] {
        let held = chain.json(&format!("books balances 3 --books {books}"))["accounts"].take();
        assert_eq!(held, json!([{"account": 8, "asset": "EUR", "decimals": 2, "balance": "1250"}]));
        assert!(chain.run(&format!("books reference T-1 --books {books}")).contains("-12.50  EUR"));
    }
    let issued = chain.json("books statement 7");
    assert_eq!(
        [&issued["asset"], &issued["lines"][0]["cause"], &issued["closing"]],
        ["CHF", "listing", "5000"]
    );

    let last = chain.json("history export history --until now")["height"].take();
    let digest = chain.clerk.client().epochs().digest();
    let from_files = chain.json(&format!("audit --history history --trust {digest}"));
    assert_eq!(from_files["epoch"], 2);
    assert_eq!(chain.json(&format!("audit --validator 0 --to-height {last}")), from_files);
}
