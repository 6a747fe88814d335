//! A council's ceremony, and what every command makes of a listed asset and a suspended venue.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::{Founding, LocalNetwork};
use tidewater_client::{Client, Cycle, LogStart, Options, Sender};
use tidewater_node::NodeConfig;
use tidewater_types::api::{CouncilRead, Progress, Reply, ReplyEncoder};
use tidewater_types::{
    Batch, BatchTerms, Chain, DropReason, Instruction, Nonce, Protocol, Transaction, ValidatorId,
    VenueId,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::{Desk, LEDGER, PROGRAM};
use crate::chains;

const EURO: &str = r#"{"list": {"name": "EUR", "decimals": 2, "venue": 1, "supply": 100000}}"#;

pub(super) fn signer(venue: u16, id: u64) -> String {
    format!("--key venues/venue-{venue}.key --journal {venue}.journal --id {id}")
}

impl Desk {
    /// A chain with two venues, and a council of two out of three.
    async fn with_council() -> Self {
        Self::with_spares(0).await
    }

    async fn with_spares(spares: usize) -> Self {
        Self::with_nodes(NodeConfig::default(), spares).await
    }

    pub(super) async fn with_nodes(base: NodeConfig, spares: usize) -> Self {
        Self::founded(base, Founding { spares, ..Founding::default() }).await
    }

    async fn founded(base: NodeConfig, founding: Founding) -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        // Checkpoints come often, so that restarts and exports go through the council's state.
        let protocol = Protocol { checkpoint_heights: 8, ..Protocol::default() };
        let founding = Founding { council: "2/3".parse().ok(), protocol, ..founding };
        let network = chains::fresh_from(base, founding, folder.path(), &ledger);
        Self::with_keys(network.await.unwrap(), folder)
    }

    fn with_keys(network: LocalNetwork, folder: TempDir) -> Self {
        let desk = Self { network, folder };
        let testnet = &desk.network.testnet;
        (0..2).for_each(|venue| drop(testnet.save_venue_key(VenueId(venue)).unwrap()));
        (0..3).for_each(|number| drop(testnet.save_councillor_key(number).unwrap()));
        desk
    }

    pub(super) fn until_epoch(&self, epoch: u16) {
        let has_begun = |_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            self.json("epochs")["epoch"] == epoch
        };
        assert!((0..1200).any(has_begun), "epoch {epoch} never began");
    }

    /// Starts a spare, and begins `epoch` with it in the place of `leaver`, which is then killed.
    pub(super) fn replace(&mut self, leaver: u16, spare: ValidatorId, epoch: u16) {
        let testnet = self.network.testnet.clone();
        let home = testnet.home(spare);
        fs::write(home.join("epochs.json"), self.json("epochs").to_string()).unwrap();
        let command = testnet.node_command(Path::new(PROGRAM), spare);
        self.network.fleet.start(spare, &command, &home.join("log.txt")).unwrap();
        self.write("spare.toml", &toml::to_string(&testnet.contribution(spare)).unwrap());
        let seat = json!({"seat": spare, "files": ["spare.toml"]});
        self.pass(&format!("{seat}\n{}", json!({"unseat": leaver})), epoch.into());
        self.until_epoch(epoch);
        self.network.fleet.kill(&[ValidatorId(leaver)]);
    }

    /// Drafts `name`, and has councillors 0 and 2 sign a copy each.
    pub(super) fn approve(&self, name: &str, orders: &str) {
        self.write("orders.jsonl", orders);
        self.json(&format!("council draft orders.jsonl --out {name}"));
        let digest = self.json(&format!("council review {name}"))["digest"].take();
        for number in [0, 2] {
            let (key, digest) =
                (format!("council/councillor-{number}.key"), digest.as_str().unwrap());
            let sign = format!("council sign {name} --key {key} --agree {digest}");
            assert_eq!(self.json(&format!("{sign} --out {name}.{number}"))["councillor"], number);
        }
    }

    /// The report of a command that fails unless its decree has passed.
    fn hand_in(&self, files: &str, id: u64) -> Value {
        let (succeeded, text) =
            self.run(&format!("council submit {files} {} --json", signer(0, id)));
        let report: Value = text.parse().unwrap();
        assert_eq!(succeeded, report["outcome"] == "ok", "{report}");
        report
    }

    pub(super) fn pass(&self, orders: &str, id: u64) -> Value {
        self.approve("decree", orders);
        let report = self.hand_in("decree.0 decree.2", id);
        assert_eq!(report["outcome"], "ok");
        report
    }

    /// What `submit` says of one transaction.
    pub(super) fn send(&self, venue: u16, id: u64, transaction: Value) -> Value {
        self.write("one.jsonl", &transaction.to_string());
        self.run(&format!("submit one.jsonl {} --json", signer(venue, id))).1.parse().unwrap()
    }

    pub(super) fn outcome(&self, venue: u16, id: u64, transaction: Value) -> Value {
        self.send(venue, id, transaction)["batches"][0]["outcomes"][0].take()
    }

    pub(super) fn says(&self, arguments: &str, expected: &str) {
        let (succeeded, text) = self.run(arguments);
        assert!(succeeded && text.contains(expected), "{arguments}: {text}");
    }
}

#[tokio::test]
async fn a_listed_asset_is_paid_in_and_every_command_knows_it() {
    let mut desk = Desk::with_council().await;
    let listed = desk.pass(EURO, 1)["listed"].take();
    assert_eq!(listed, json!([{"name": "EUR", "asset": 1, "account": 4}]));
    assert_eq!(desk.outcome(0, 2, json!({"open": {"asset": 1}})), json!({"opened": 5}));
    assert_eq!(desk.outcome(1, 1, json!({"settle": [[4, -1250], [5, 1250]], "ref": "T-1"})), "ok");
    desk.write("one.jsonl", r#"{"sweep": {"from": 5, "to": 4, "keep": 1000}}"#);
    desk.says(&format!("submit one.jsonl {} --receipts receipts", signer(0, 3)), "swept 2.50 EUR");
    // With no network the asset is unknown, and must not pass for the genesis's only one.
    desk.says("verify receipts/0-3145728.json", "swept 250 of its asset's smallest unit");

    desk.says("account 5", "10.00 EUR, kept by venue 0");
    desk.says("council show", "1000.00 EUR");
    desk.says("statement 1", "+1000.00 EUR  listing");
    for (books, only) in [("all.db", ""), ("own.db", " --venue 0")] {
        desk.says(&format!("index --until now --books {books}{only}"), "");
        desk.says(&format!("books reference T-1 --books {books}"), "-12.50  EUR");
    }
    desk.says("books balances 1 --books all.db", "990.00");
    desk.says("books statement 4 --books all.db", "listing");

    let height = desk.json("council show")["height"].as_u64().unwrap();
    desk.until_everyone_has(height + 24).await;
    let (testnet, id) = (desk.network.testnet.clone(), ValidatorId(0));
    desk.network.fleet.kill(&[id]);
    let (command, log) = (testnet.node_command(Path::new(PROGRAM), id), desk.path("again.txt"));
    desk.network.fleet.start(id, &command, &log).unwrap();
    desk.until_everyone_has(height + 24).await;
    for command in ["audit", "export-accounts accounts.csv"] {
        desk.says(&format!("{command} --validator 0"), "1000.00 EUR, as asset 1");
    }
    assert!(fs::read_to_string(desk.path("accounts.csv")).unwrap().contains("\n4,1,1,99000"));
}

#[tokio::test]
async fn a_suspended_venue_pays_nothing_and_loses_no_id_until_it_is_resumed() {
    let desk = Desk::with_council().await;
    let mandate = json!({"mandate": {"account": 2, "venue": 0, "allow": true}});
    let debit = json!({"settle": [[2, -10], [0, 10]]});
    assert_eq!(desk.outcome(0, 10, json!({"settle": [[0, -100], [2, 100]]})), "ok");
    assert_eq!(desk.outcome(1, 1, mandate.clone()), "ok");
    desk.pass(r#"{"suspend": {"venue": 1, "pledgees": "block"}}"#, 1);

    assert_eq!(desk.send(1, 2, debit.clone())["error"]["code"], "suspended");
    assert_eq!(desk.code(&format!("withdraw {}", signer(1, 3))), "suspended");
    let refused = json!({"failed": {"suspended": {"account": 2}}});
    assert_eq!(desk.outcome(0, 11, debit.clone()), refused);
    assert_eq!(desk.json("account 2")["suspended"], true);
    let (mut next, last) = (1, desk.json("account 2")["height"].as_u64().unwrap());
    while next <= last {
        let page = desk.ask(&format!("GET /v1/log?from_height={next}&wait_ms=1000"), "json", "");
        let page: Value = serde_json::from_slice(&page).unwrap();
        for height in page["heights"].as_array().unwrap() {
            let mut ordered = height["batches"].as_array().unwrap().iter();
            let is_allowed = |it: &Value| it["venue"] == 0 || it["first_nonce"] == "1048576";
            // The withdrawal is ordered, to bar its id, and does not commit.
            assert!(ordered.all(|it| is_allowed(it) || it["first_nonce"] == "3145728"), "{height}");
            assert!(height["results"].as_array().unwrap().iter().all(is_allowed), "{height}");
            next += 1;
        }
    }
    assert_eq!(desk.json("account 0")["suspended"], false);
    assert_eq!(desk.json("audit --validator 1")["council"]["suspended"], json!([1]));
    let height = desk.json("council show")["height"].take();
    let answer = desk.ask(&format!("GET /v1/council?proof=true&min_height={height}"), "json", "");
    let answer: Value = serde_json::from_slice(&answer).unwrap();
    let read = json!({"certified": answer["certified"], "proof": answer["proof"]});
    let read: CouncilRead = serde_json::from_value(read).unwrap();
    assert_eq!(json!(read.verify(desk.network.testnet.chain()).unwrap()), answer["council"]);
    assert_eq!(answer["council"]["suspended"], json!([1]));
    fs::remove_file(desk.path("1.journal")).unwrap();
    assert_eq!(desk.outcome(1, 1, mandate), "ok", "what it paid before still has its receipt");

    desk.pass(r#"{"resume": 1}"#, 2);
    assert_eq!([desk.outcome(1, 2, debit.clone()), desk.outcome(0, 12, debit)], ["ok"; 2]);
    assert_eq!(desk.json("account 2")["account"]["balance"], "80");
}

#[tokio::test]
async fn a_decree_is_signed_only_as_it_was_read_and_passes_once() {
    let desk = Desk::with_council().await;
    desk.approve("first", &format!("\u{feff}{EURO}\r\n\r\n"));
    desk.approve("rival", r#"{"asset": {"asset": 0, "issuer": 1}}"#);
    desk.approve("urgent", r#"{"suspend": {"venue": 1, "pledgees": "block"}}"#);
    let digest = desk.json("council review first")["digest"].take();
    let sign = |file: &str, key: &str, out: &str| {
        let digest = digest.as_str().unwrap();
        desk.code(&format!("council sign {file} --key {key} --agree {digest} --out {out}"))
    };
    let councillor = "council/councillor-1.key";
    assert_eq!(sign("rival", councillor, "out"), "not_agreed");
    assert_eq!(sign("first", "venues/venue-0.key", "out"), "not_a_councillor");
    assert_eq!(sign("first", councillor, councillor), "unwritable_file");
    for (file, truth, lie) in [
        ("first.0", r#""supply":"100000""#, r#""supply":"900000""#),
        ("first", r#""name":"USD""#, r#""name":"GBP""#),
        ("first", r#""deadline":[0,"#, r#""deadline":[1,"#),
        ("first", r#""orders":["#, r#""orders":[{"version":13},"#),
    ] {
        desk.write("altered", &fs::read_to_string(desk.path(file)).unwrap().replace(truth, lie));
        assert_eq!(desk.code("council review altered"), "bad_decree", "{lie}");
    }
    assert_eq!(desk.hand_in("first.0 rival.2", 1)["error"]["code"], "bad_decree");
    assert_eq!(desk.hand_in("first.0 first.0", 1)["outcome"], "not_approved");

    let passed = desk.hand_in("first.2 first.0", 1);
    assert_eq!((&passed["serial"], &passed["outcome"]), (&json!(1), &json!("ok")));
    assert_eq!(desk.hand_in("first.0 first.2", 1), passed);
    assert_eq!(desk.hand_in("first.0 first.2", 2)["outcome"], "wrong_serial");
    assert_eq!(desk.hand_in("rival.0 rival.2", 3)["outcome"], "wrong_serial");
    let tries = [4, 5].map(|id| desk.hand_in("urgent.0 urgent.2", id)["outcome"].take());
    assert_eq!(tries, ["ok", "wrong_serial"], "no routine decree voids a suspension");
}

#[tokio::test]
async fn orders_that_would_not_take_effect_are_refused_by_their_line() {
    let desk = Desk::with_council().await;
    for (order, why) in [
        (r#"{"seat": 4, "files": ["validator.toml"]}"#, "line 3 of orders.jsonl names"),
        (r#"{"unseat": 3}"#, "leave 3 validators, and must leave 4"),
        (r#"{"resume": 2}"#, "line 3 of orders.jsonl names venue 2"),
        (r#"{"resume": 0, "resume": 1}"#, "line 3 of orders.jsonl is no order"),
        (r#"{"suspend": 1}"#, "line 3 of orders.jsonl must say whether venue 1's pledgees keep"),
        (r#"{"suspend": {"venue": 1}}"#, "missing field `pledgees`"),
        ("resume 0", "line 3 of orders.jsonl is not a JSON object"),
        (r#"{"suspend": {"venue": 1, "pledgees": "block"}}"#, "no venue with a working key"),
    ] {
        let first = r#"{"suspend": {"venue": 0, "pledgees": "keep"}}"#;
        desk.write("orders.jsonl", &format!("{first}\n\n{order}"));
        let error = desk.json("council draft orders.jsonl --out decree")["error"].take();
        assert!(error["message"].as_str().unwrap().contains(why), "{error}");
        assert!(!desk.path("decree").exists());
    }
}

/// Speaks just enough HTTP/2 to say of every request's first batch that its signer is suspended.
async fn cry_suspended(mut client: TcpStream) -> std::io::Result<()> {
    const HEADERS: u8 = 1;
    let frame = |kind, flags, stream: &[u8], payload: &[u8]| {
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], stream, payload].concat()
    };
    let mut reply = Vec::new();
    let dropped = Reply::NotFinal(Progress::Dropped(DropReason::Suspended));
    ReplyEncoder::default().put(0, dropped, &mut reply);
    client.read_exact(&mut [0; 24]).await?;
    client.write_all(&[frame(4, 0, &[0; 4], &[]), frame(4, 1, &[0; 4], &[])].concat()).await?;
    loop {
        let mut head = [0; 9];
        client.read_exact(&mut head).await?;
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        client.read_exact(&mut vec![0; length as usize]).await?;
        if head[3] == HEADERS {
            let (ok, body) =
                (frame(HEADERS, 4, &head[5..], b"\x88"), frame(0, 1, &head[5..], &reply));
            client.write_all(&[ok, body].concat()).await?;
        }
    }
}

#[tokio::test]
async fn one_validators_word_that_a_venue_is_suspended_stops_no_payment() {
    let desk = Desk::with_council().await;
    let (testnet, liar) = (&desk.network.testnet, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut genesis = testnet.chain().genesis().clone();
    genesis.validators[0].api = format!("http://{}", liar.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = liar.accept().await {
            tokio::spawn(cry_suspended(client));
        }
    });
    let client = Client::unsurveyed(Chain::new(genesis).unwrap().into(), Options::default());
    let sender = Sender::new(client.unwrap(), VenueId(0), testnet.venue_key(VenueId(0)), Nonce(0));
    let cycle = Cycle { via: vec![ValidatorId(0)], ..Cycle::new(vec![Transaction::Noop {}]) };
    let settled = sender.unwrap().settle(cycle).unwrap().await.unwrap();
    assert!(settled[0].receipt().is_some());
}

#[tokio::test]
async fn a_stream_of_the_log_ends_with_the_epoch_whose_keys_opened_it() {
    let desk = Desk::with_council().await;
    desk.approve("decree", r#"{"set": {"notice_s": 1}}"#);
    let client = Client::unsurveyed(desk.network.testnet.chain().clone(), Options::default());
    let (validator, start) =
        (client.unwrap().validator(ValidatorId(0)), LogStart::Height(tidewater_types::Height(1)));
    let mut log = validator.log(start, std::time::Duration::from_secs(30)).await.unwrap();
    desk.hand_in("decree.0 decree.2", 1);
    while let Some(record) = log.next().await.unwrap() {
        assert_eq!(record.header().epoch().0, 0);
    }
}

/// A read of the present needs two validators, and the genesis names only one that is left.
#[tokio::test]
async fn a_client_with_only_the_genesis_reads_once_most_of_its_validators_have_been_replaced() {
    let mut desk = Desk::with_spares(3).await;
    let testnet = desk.network.testnet.clone();
    for (leaver, spare) in (1..).zip(testnet.spares()) {
        desk.replace(leaver, spare, leaver);
    }
    assert_eq!(desk.json("account 0")["current"], true);
    desk.says("council show", "in epoch 3");
}

#[tokio::test]
async fn a_venue_whose_key_has_been_replaced_is_told_so() {
    let desk = Desk::with_council().await;
    desk.says("keygen venue new --test", "");
    desk.pass(r#"{"rekey": 1, "files": ["new/venue.toml"]}"#, 1);
    desk.until_epoch(1);
    desk.write("one.jsonl", r#"{"noop": {}}"#);
    let submit = format!("submit one.jsonl {} --timeout 30", signer(1, 1));
    assert_eq!(desk.code(&submit), "bad_credential");
}

#[tokio::test]
async fn older_venues_can_name_one_that_was_admitted_since() {
    let desk = Desk::with_council().await;
    desk.says("keygen venue east --test", "");
    desk.pass(r#"{"admit": 2, "files": ["east/venue.toml"]}"#, 1);
    desk.until_epoch(1);
    desk.write("one.jsonl", r#"{"noop": {}}"#);
    let key = "--key venues/venue-0.key";
    for line in [
        format!("cosign draft one.jsonl --cosigner 2:10 --out draft {key} --journal a --id 2"),
        format!("mandate 0 --venue 2 --room 5 {key} --journal b --id 3 --second-id 4"),
        format!("nonce 2 0 {key}"),
        format!("statement 2 {key}"),
        format!("index --venue 2 --until now {key}"),
    ] {
        assert!(desk.run(&line).0, "{line}");
    }
    assert_eq!(desk.code("nonce 3 0"), "unknown_venue");
}

#[tokio::test]
async fn a_later_decree_does_not_change_a_statements_currency() {
    let desk = Desk::with_council().await;
    let mut ends = Vec::new();
    for (kind, id) in [("currency", 1), ("security", 2)] {
        desk.pass(&json!({"asset": {"asset": 0, "kind": kind}}).to_string(), id);
        ends.push(desk.json("index --until now")["height"].take());
    }
    for (end, code) in ends.iter().zip(["<Ccy>USD", "<Ccy>XXX"]) {
        desk.says(&format!("books statement 0 --camt053 --to height:{end}"), code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pledge_that_the_council_has_voided_in_advance_is_not_signed() {
    // From protocol 13 the ledger refuses it.
    let founding = Founding { earlier_version: Some(12), ..Founding::default() };
    let desk = Desk::founded(NodeConfig::default(), founding).await;
    let pledge = |account: u32| {
        let to = json!({"pledged": {"venue": 1, "until": 9_000_000_000_000_u64}});
        desk.write(
            "pledge.jsonl",
            &json!({"restrict": {"account": account, "to": to}}).to_string(),
        );
    };
    let administer = |id, voids: bool| {
        let suspend = json!({"suspend": {"venue": 1, "pledgees": "block"}});
        let order = json!({"administer": {"venue": 1, "by": 0, "void_pledges": voids}});
        desk.approve("decree", &format!("{suspend}\n{order}"));
        assert_eq!(desk.hand_in("decree.0 decree.2", id)["outcome"], "ok");
    };
    let submit = |id, journal| {
        let flags = format!("--key venues/venue-0.key --journal {journal} --id {id} --json");
        desk.run(&format!("submit pledge.jsonl {flags}"))
    };
    let kept_by = |venue: u16| {
        (0..).find(|id| desk.json(&format!("account {id}"))["account"]["venue"] == venue).unwrap()
    };
    pledge(kept_by(1));
    desk.approve("decree", r#"{"suspend": {"venue": 0, "pledgees": "block"}}"#);
    assert_eq!(desk.hand_in("decree.0 decree.2", 6)["outcome"], "ok");
    assert!(!submit(5, "first").0, "it stays in the journal, unpaid");
    desk.approve("decree", r#"{"resume": 0}"#);
    desk.json(&format!("council submit decree.0 decree.2 {}", signer(1, 1)));

    administer(1, false);
    assert!(submit(2, "first").0);

    administer(3, true);
    for id in [4, 5] {
        let (is_sent, said) = submit(id, "first");
        assert!(!is_sent && said.contains("would be worthless"), "{said}");
    }
    assert!(submit(2, "second").0, "a repeat gets its receipt");
    pledge(kept_by(0));
    assert!(submit(4, "first").0, "its own pledges are good, and the id is still free");

    // Of a cycle of two batches, only the first is paid.
    let to = json!({"pledged": {"venue": 1, "until": 9_000_000_000_000_u64}});
    let void = json!({"restrict": {"account": kept_by(1), "to": to}});
    let mut lines = vec![json!({"noop": {}}); 1024];
    for (id, place) in [(7, 1024), (8, 1023)] {
        lines.insert(place, void.clone());
        desk.write("pledge.jsonl", &String::from_iter(lines.iter().map(|it| format!("{it}\n"))));
        pay_first_batch(&desk, id, &lines).await;
        let (is_sent, said) = submit(id, "first");
        assert_eq!(is_sent, place < 1024, "{said}");
        assert!(is_sent || said.contains("HAS BEEN USED") && said.contains("worthless"), "{said}");
        lines.remove(place);
    }
}

/// Signs as a client would that took no care of pledges, and was then killed.
async fn pay_first_batch(desk: &Desk, id: u64, lines: &[Value]) {
    let (testnet, venue) = (&desk.network.testnet, VenueId(0));
    let client = Client::connect(testnet.chain().clone(), Options::default()).await.unwrap();
    let sender = Sender::new(client, venue, testnet.venue_key(venue), Nonce(0)).unwrap();
    let lines: Vec<Instruction> = serde_json::from_value(lines.into()).unwrap();
    // Another id gives the cycle's digest.
    let whole = sender.settle_as(id + 100, Cycle::new(lines.clone())).unwrap().await.unwrap();
    let first = &whole[0].batch;
    let terms = BatchTerms { first_nonce: *Nonce::all_of(id).start(), ..*first.terms() };
    let (chain, key) = (testnet.chain(), testnet.venue_key(venue));
    let half = Batch::of_cycle(chain, &key, terms, first.part(), &[], &lines[..1024]).unwrap();
    assert!(sender.client().submit(&[half]).await.unwrap()[0].receipt().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_counts_its_answers_by_the_committee_that_it_ends_with() {
    let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
    let (base, program) = (NodeConfig::default(), Path::new(PROGRAM));
    let founding = Founding { council: "2/3".parse().ok(), ..Founding::default() };
    let network =
        LocalNetwork::start_from(base, founding, program, folder.path(), 13, &ledger, "none");
    let mut desk = Desk::with_keys(network.await.unwrap(), folder);
    let chain = Arc::new(desk.network.testnet.chain().afresh());
    let client = Client::connect(chain, Options::default()).await.unwrap();
    let leavers = Vec::from_iter((4..13).map(ValidatorId));
    desk.pass(
        &String::from_iter(leavers.iter().map(|it| format!("{}\n", json!({"unseat": it})))),
        1,
    );
    desk.until_epoch(1);
    desk.network.fleet.kill(&leavers);
    client.header_of_an_honest_validator().await.unwrap();
}
