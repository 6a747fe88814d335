//! A venue with and without its journal, when every validator has pruned the heights at which it settled.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, thread};

use futures_util::FutureExt;
use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Fleet, Ports, Testnet, ready};
use tidewater_client::{Client, Cycle, Observation, Observer, Options, Venue};
use tidewater_node::{DelayProfile, NodeConfig};
use tidewater_types::api::{Answer, Reply};
use tidewater_types::{
    AccountId, Batch, BatchTerms, Chain, Height, Instruction, Nonce, Protocol, ValidatorId, VenueId,
};
use tokio::time::timeout;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tidewater");
/// North is venue 0 and South venue 1. Venue 2 only fills the validators' disks.
const LEDGER: &str = "
venues = 3
assets = ['USD']
accounts = [
    { count = 1, asset = 0, venue = 0, balance = 1000 },
    { count = 1, asset = 0, venue = 1, balance = 1000 },
    { count = 2, asset = 0, venue = 2, balance = 1000000000 },
]";
const HOUR: Duration = Duration::from_secs(3600);
const NORTH: &str = "--key venues/venue-0.key --journal";
const SOUTH: &str = "--key venues/venue-1.key --journal south";

fn run(folder: &Path, arguments: &str) -> Value {
    let mut command = Command::new(PROGRAM);
    command.current_dir(folder).args(arguments.split(' ')).arg("--json").stderr(Stdio::null());
    serde_json::from_slice(&command.output().unwrap().stdout).unwrap()
}

/// South drafts a payment by North, and North co-signs it.
fn cosign(folder: &Path, id: u64, journal: &str) -> Value {
    let draft = run(
        folder,
        &format!("cosign draft pay --cosigner 0:{id} --valid-for 600 --out {id} {SOUTH} --id {id}"),
    );
    let agree = format!("--max-valid-for 600 --agree {}", draft["digest"].as_str().unwrap());
    run(folder, &format!("cosign sign {id} {agree} --out {id} {NORTH} {journal} --id {id}"))
}

async fn fill_disks_until_pruned(testnet: &Testnet, height: u64) {
    let filler = testnet.connect_venue(VenueId(2), &DelayProfile::none(), Options::default()).await;
    let payment = json!({"settle": [[2, -1], [3, 1]], "ref": "a reference, to fill the disks"});
    let (filler, payment) =
        (filler.unwrap(), serde_json::from_value::<Instruction>(payment).unwrap());
    for id in (0..4).map(ValidatorId) {
        let oldest =
            async || filler.client().validator(id).status().await.ok()?["oldest_height"].as_u64();
        while oldest().await <= Some(height) {
            filler.settle(Cycle::new(vec![payment.clone(); 1000])).unwrap().await.unwrap();
        }
    }
}

/// Four validators that keep 1 MB of history, the keys of North and South, and a payment by North.
async fn start(folder: &Path, ports: &Ports) -> (Testnet, Fleet) {
    let ledger = toml::from_str(LEDGER).unwrap();
    let protocol = Protocol { checkpoint_heights: 16, ..Protocol::default() };
    let testnet = Testnet::create(folder, "pruning", &ledger, protocol, ports.endpoints()).unwrap();
    let mut fleet = Fleet::new().unwrap();
    for id in (0..4).map(ValidatorId) {
        testnet.install(id, &NodeConfig { retention_mb: 1, ..NodeConfig::default() }).unwrap();
        let command = testnet.node_command(Path::new(PROGRAM), id);
        fleet.start(id, &command, &testnet.home(id).join("log.txt")).unwrap();
    }
    fleet.until_ready(ready(testnet.chain())).await.unwrap();
    [0, 1].into_iter().for_each(|venue| _ = testnet.save_venue_key(VenueId(venue)).unwrap());
    fs::write(folder.join("pay"), r#"{"settle": [[0, -1], [1, 1]]}"#).unwrap();
    (testnet, fleet)
}

#[tokio::test]
async fn a_pruned_id_is_never_paid_again_and_the_key_goes_on_working() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);

    // North pays alone, pays in a trade, and signs a trade that South then withdraws.
    let submit =
        |journal: &str, id| run(folder, &format!("submit pay {NORTH} {journal} --id {id}"));
    let settle = |signer: &str, id| run(folder, &format!("cosign settle {id} {signer} --id {id}"));
    let paid = submit("north", 1)["batches"].take();
    cosign(folder, 2, "north");
    let sold = settle(&format!("{NORTH} north"), 2);
    assert_eq!(sold["answer"], "committed", "{sold}");
    cosign(folder, 3, "north");
    run(folder, &format!("cosign withdraw {SOUTH} --id 3"));
    fs::rename(folder.join("north"), folder.join("copy")).unwrap();
    let height = run(folder, "account 0")["height"].take();
    fill_disks_until_pruned(&testnet, height.as_u64().unwrap()).await;

    // A copy has the receipts. Without one, a used id is called neither paid nor unpaid.
    assert_eq!(submit("copy", 1)["batches"], paid);
    assert_eq!(settle(&format!("{NORTH} copy"), 2), sold);
    let withdrawal = run(folder, &format!("withdraw {NORTH} empty --id 2"));
    for unknown in [submit("empty", 1), settle(&format!("{NORTH} empty"), 2), withdrawal] {
        assert_eq!(unknown["error"]["code"], "used_before", "{unknown}");
        assert!(!unknown["error"]["message"].as_str().unwrap().contains("new id"));
    }
    assert_eq!(settle(&format!("{NORTH} empty"), 3)["answer"], "superseded");
    let later = submit("empty", 4);
    assert_eq!((&later["run"], &later["unfinished"]), (&json!("new"), &json!([])), "{later}");
    assert_eq!(run(folder, "account 0")["account"]["balance"], "997");

    // South never asked what became of its first draft, which holds up nothing.
    fs::write(folder.join("noop"), r#"{"noop": {}}"#).unwrap();
    let later = run(folder, &format!("submit noop {SOUTH} --id 4"));
    assert_eq!((&later["run"], &later["unfinished"]), (&json!("new"), &json!(["2"])), "{later}");
    assert_eq!(settle(SOUTH, 2)["error"]["code"], "used_before");
}

#[tokio::test]
async fn with_its_journal_lost_the_library_pays_only_what_is_missing_of_a_pruned_cycle() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);
    let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
    let open = |journal| {
        let key = testnet.venue_key(VenueId(0));
        Venue::open(client.clone(), VenueId(0), key, &folder.join(journal)).unwrap()
    };
    let read = |line| serde_json::from_value::<Instruction>(line).unwrap();
    let pay = |amount: i64| read(json!({"settle": [[0, -amount], [1, amount]]}));
    let noops = vec![read(json!({"noop": {}})); 1023];
    let halves = || Cycle::new([vec![pay(10)], noops.clone(), vec![pay(100)]].concat());

    // Only the first batch of id 2 is sent. It is that of id 1, moved to the next id.
    let first = open("lost").settle(1, halves()).await.unwrap().swap_remove(0).batch;
    let terms = BatchTerms { first_nonce: *Nonce::all_of(2).start(), ..*first.terms() };
    let key = testnet.venue_key(VenueId(0));
    let half = Batch::of_cycle(
        testnet.chain(),
        &key,
        terms,
        first.part(),
        &[],
        &halves().transactions[..1024],
    );
    let validator = client.validator(ValidatorId(0));
    let mut replies = validator
        .submit(vec![half.unwrap()], Duration::ZERO, Duration::from_secs(30))
        .await
        .unwrap();
    assert!(matches!(replies.next().await.unwrap(), Some((_, Reply::Final(Answer::Committed(_))))));
    fill_disks_until_pruned(&testnet, client.verified_height().0).await;

    let venue = open("new");
    assert_eq!(venue.settle(2, Cycle::new(vec![pay(5)])).await.unwrap_err().code(), "id_reused");
    for id in [1, 2, 2] {
        assert_eq!(venue.settle(id, halves()).await.unwrap_err().code(), "used_before");
    }
    assert!(venue.settle(3, Cycle::new(vec![pay(1)])).await.unwrap()[0].receipt().is_some());
    assert_eq!(client.account(AccountId(1)).await.unwrap().value.unwrap().balance, 1221);
    assert_eq!(venue.unfinished().await, [0; 0]);
}

/// Is called with the batches of each request, just before it is sent.
struct BeforeSending<F>(F);

impl<F: Fn(&[Batch]) + Send + Sync + 'static> Observer for BeforeSending<F> {
    fn observe(&self, observation: Observation<'_>) {
        if let Observation::Sent { batches, .. } = observation {
            self.0(batches);
        }
    }
}

async fn north(testnet: &Testnet, journal: &Path, options: Options) -> Venue {
    let client = Client::connect(testnet.chain().clone(), options).await.unwrap();
    Venue::open(client, VenueId(0), testnet.venue_key(VenueId(0)), journal).unwrap()
}

/// An ordered cycle of three batches, which pay 1, 10 and 100.
fn three_batches() -> Cycle {
    let read = |line| serde_json::from_value::<Instruction>(line).unwrap();
    let batch = |amount: i64| {
        let payment = read(json!({"settle": [[0, -amount], [1, amount]]}));
        [vec![payment], vec![read(json!({"noop": {}})); 1023]].concat()
    };
    Cycle { ordered: true, ..Cycle::new([1, 10, 100].map(batch).concat()) }
}

/// Returns once every validator has the batch's receipt, and gives its height.
fn commit(chain: &Arc<Chain>, batch: &Batch) -> u64 {
    let everywhere = async {
        let client = Client::connect(chain.clone(), Options::default()).await.unwrap();
        for validator in (0..4).map(|id| client.validator(ValidatorId(id))) {
            while {
                let sent = validator.submit(vec![batch.clone()], Duration::ZERO, HOUR / 120).await;
                let reply = sent.unwrap().next().await.unwrap();
                !matches!(reply, Some((_, Reply::Final(Answer::Committed(_)))))
            } {}
        }
        client.verified_height().0
    };
    let run = || tokio::runtime::Runtime::new().unwrap().block_on(everywhere);
    thread::scope(|scope| scope.spawn(run).join().unwrap())
}

#[tokio::test]
async fn a_pruned_id_is_answered_though_its_batches_never_expire() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);
    let paid = run(folder, &format!("submit pay {NORTH} lost --id 1"));
    fill_disks_until_pruned(&testnet, paid["batches"][0]["height"].as_u64().unwrap()).await;

    let options = Options::default();
    let venue = north(&testnet, &folder.join("new"), options).await;
    let told = timeout(HOUR / 30, venue.settle(1, three_batches())).await.expect("it is stuck");
    assert_eq!(told.unwrap_err().code(), "used_before");
}

#[tokio::test]
async fn the_end_of_a_pruned_cycle_is_paid_though_another_machine_pays_its_middle_meanwhile() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);
    let (chain, journal) = (testnet.chain().clone(), folder.join("north"));

    // One machine crashes before it sends anything, and its batches expire in its journal.
    fn crash(_: &[Batch]) {
        resume_unwind(Box::new(()))
    }
    let observer = Some(Arc::new(BeforeSending(crash)) as _);
    let options = Options { valid_for: Some(Duration::ZERO), observer, ..Options::default() };
    let crashed = north(&testnet, &journal, options).await;
    assert!(AssertUnwindSafe(crashed.settle(1, three_batches())).catch_unwind().await.is_err());
    drop(crashed);

    // Another pays the first batch. It signs as for id 0, which is paid wholly.
    let other = north(&testnet, &folder.join("other"), Options::default()).await;
    let paid = other.settle(0, three_batches()).await.unwrap();
    let [first, second] = [0, 1].map(|place| {
        let (batch, key) = (&paid[place].batch, testnet.venue_key(VenueId(0)));
        let first_nonce = batch.terms().first_nonce + (1 << 20);
        let terms = BatchTerms { first_nonce, after: Some(first_nonce - 1), ..*batch.terms() };
        let transactions = Vec::from_iter(batch.instructions());
        Batch::of_cycle(&chain, &key, terms, batch.part(), &[], &transactions).unwrap()
    });
    fill_disks_until_pruned(&testnet, commit(&chain, &first)).await;

    // It pays the second just after the first machine has found that missing, and then dies.
    let second = Mutex::new(Some(second));
    let overtake = move |sent: &[Batch]| {
        let twin = second.lock().unwrap().take_if(|twin| twin.nonces() == sent[0].nonces());
        if let Some(twin) = twin {
            commit(&chain, &twin);
        }
    };
    let observer = Some(Arc::new(BeforeSending(overtake)) as _);
    let venue = north(&testnet, &journal, Options { observer, ..Options::default() }).await;
    assert_eq!(venue.resume(1).await.unwrap_err().code(), "used_before");
    assert_eq!(venue.client().account(AccountId(1)).await.unwrap().value.unwrap().balance, 1222);
}

#[tokio::test]
async fn a_chain_that_no_validator_holds_whole_is_exported_and_audited_from_a_checkpoint() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);
    run(folder, &format!("submit pay {NORTH} north --id 1"));
    let height = run(folder, "account 0")["height"].take();
    fill_disks_until_pruned(&testnet, height.as_u64().unwrap()).await;
    // The latest heights are also served from memory.
    let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
    while client.validator(ValidatorId(0)).header(Height(1)).await.is_ok() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    run(folder, &format!("submit pay {NORTH} north --id 2"));

    let whole = run(folder, "audit --validator 0");
    assert_eq!(whole["error"]["code"], "not_held", "an audit never does less than it was asked");
    let onward = run(folder, "audit --validator 0 --from checkpoint");
    assert!(onward["from_height"].as_u64() > height.as_u64(), "{onward}");

    let exported = run(folder, "export-accounts accounts.csv --validator 1");
    assert_eq!(exported["exported"]["count"], 4, "{exported}");
    let accounts = fs::read_to_string(folder.join("accounts.csv")).unwrap();
    let both_ids = format!(",,0,,,,,,,{}-{},,", Nonce::all_of(1).start(), Nonce::all_of(2).end());
    for line in ["0,0,0,998,,,,,,,,", "1,0,1,1002,,,,,,,,", &both_ids] {
        assert!(accounts.lines().any(|it| it == line), "{line} is not in\n{accounts}");
    }
}

/// Forwards connections to `api`, and changes the last byte of `target` wherever an answer has it.
fn start_forger(api: &str, target: Vec<u8>) -> SocketAddr {
    let (listener, api) = (TcpListener::bind("127.0.0.1:0").unwrap(), api.replace("http://", ""));
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut caller in listener.incoming().map(Result::unwrap) {
            let (mut validator, target) = (TcpStream::connect(&api).unwrap(), target.clone());
            let (mut from, mut to) = (caller.try_clone().unwrap(), validator.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to));
            thread::spawn(move || {
                let mut chunk = vec![0; 1 << 16];
                while let Ok(count @ 1..) = validator.read(&mut chunk) {
                    let found = chunk[..count].windows(target.len()).position(|it| it == target);
                    if let Some(at) = found {
                        chunk[at + target.len() - 1] ^= 2;
                    }
                    let _ = caller.write_all(&chunk[..count]);
                }
            });
        }
    });
    address
}

#[tokio::test]
async fn a_forged_checkpoint_is_never_exported() {
    let (home, ports) = (TempDir::new().unwrap(), Ports::claim(4).unwrap());
    let (folder, (testnet, _fleet)) = (home.path(), start(home.path(), &ports).await);
    run(folder, &format!("submit pay {NORTH} north --id 1"));
    let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
    let (paid, validator) =
        (client.latest_header().await.unwrap(), client.validator(ValidatorId(0)));

    // Nothing more is paid, so every later checkpoint has this manifest and this piece.
    let (manifest, piece) = loop {
        if let Ok(manifest) = validator.checkpoint(1 << 20).await
            && manifest.height() >= paid.header.height
            && let Ok(piece) = validator.checkpoint_piece(manifest.height(), 0, 1 << 20).await
        {
            break (manifest.value, piece);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    };
    for target in [manifest, piece] {
        let forger = start_forger(&testnet.chain().genesis().validators[0].api, target.into());
        let ended =
            run(folder, &format!("export-accounts out --validator 0 --api http://{forger}"));
        assert_eq!(ended["error"]["code"], "false_log", "{ended}");
        assert!(!folder.join("out").exists());
    }
}
