//! Every command on a private chain.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tempfile::TempDir;
use tidewater_cli::testnet::Founding;
use tidewater_client::{Client, Options, Relay};
use tidewater_node::{KeyFile, NodeConfig};
use tidewater_types::api::{Awaited, Code, Progress, Reply};
use tidewater_types::{
    Batch, BatchTerms, Chain, DropReason, Height, Instruction, Nonce, Protocol, Time, ValidatorId,
    VenueId, Wire,
};

use super::council::signer;
use super::{Desk, PROGRAM};
use crate::chains;

/// Venue `v` keeps accounts `2v` and `2v + 1`.
const LEDGER: &str = "
venues = 3
assets = ['USD']
accounts = [
    { count = 2, asset = 0, venue = 0, balance = 1000 },
    { count = 2, asset = 0, venue = 1, balance = 1000 },
    { count = 2, asset = 0, venue = 2, balance = 1000 },
]";
pub(super) const AUDITOR: &str = "--key auditor.key";

pub(super) fn key(venue: u16) -> String {
    format!("--key venues/venue-{venue}.key")
}

impl Desk {
    /// A connection to the first validator, with this key.
    pub(super) fn relay_for(&self, key: &str) -> Relay {
        let chain = self.network.testnet.chain();
        let identity = KeyFile::load_identity(&self.path(key), chain).unwrap();
        Relay::new(chain.clone(), self.network.validators()[0], identity).unwrap()
    }

    pub(super) async fn of_three_venues(private: bool) -> Self {
        Self::of_three_venues_by(Founding { private, ..Founding::default() }).await
    }

    pub(super) async fn of_three_venues_by(founding: Founding) -> Self {
        let (folder, ledger) = (TempDir::new().unwrap(), toml::from_str(LEDGER).unwrap());
        let protocol = Protocol { checkpoint_heights: 8, ..Protocol::default() };
        let founding = Founding { council: "2/3".parse().ok(), protocol, ..founding };
        let network = chains::fresh_from(NodeConfig::default(), founding, folder.path(), &ledger);
        let desk = Self { network: network.await.unwrap(), folder };
        let testnet = &desk.network.testnet;
        (0..3).for_each(|venue| drop(testnet.save_venue_key(VenueId(venue)).unwrap()));
        (0..3).for_each(|number| drop(testnet.save_councillor_key(number).unwrap()));
        testnet.save_auditor_key().unwrap();
        desk
    }

    /// Venues 0 and 1 pay each other in every way, and venue 2 pays venue 1.
    fn trade(&self) {
        self.send(0, 1, json!({"settle": [[0, -300], [2, 100], [4, 200]], "ref": "plain"}));
        self.send(2, 1, json!({"settle": [[3, 7], [4, -7]], "ref": "secret"}));
        self.send(1, 1, json!({"mandate": {"account": 3, "venue": 0, "allow": true}}));
        self.send(0, 2, json!({"funder": {"account": 0, "from": 3}}));
        self.send(0, 3, json!({"settle": [[0, -750], [1, 750]], "ref": "drawn"}));
        self.send(1, 2, json!({"sweep": {"from": 2, "to": 1, "keep": 1090}}));
        let trades = [
            json!({"settle": [[1, -5], [2, 5]], "ref": "leg"}),
            json!({"settle": [[1, -1], [5, 1]]}),
        ];
        self.write("net.jsonl", &trades.map(|trade| trade.to_string()).join("\n"));
        assert!(self.run(&format!("submit net.jsonl --net {}", signer(0, 4))).0);
        self.pass(r#"{"list": {"name": "EUR", "venue": 1, "supply": 50}}"#, 5);
    }

    /// Checks that a venue's statement and books are an auditor's, less what it may not know.
    fn has_the_auditors_books(&self, venue: u16, auditor: &str) {
        let (own, filtered) =
            (format!("--books {venue}.db"), format!("--books audited-{venue}.db"));
        let height = self.json(&format!("index {own} --venue {venue} --until now {}", key(venue)))
            ["height"]
            .take();
        self.json(&format!("index {filtered} --until {height} {auditor}"));
        let same = |question: String, list: &str| {
            let [mut own, mut all] =
                [&own, &filtered].map(|books| self.json(&format!("books {question} {books}")));
            for answer in [&mut own, &mut all] {
                for row in answer[list].as_array_mut().unwrap_or_else(|| panic!("{question}")) {
                    if row["venue"] != venue {
                        (row["nonce"], row["line"]) = Default::default();
                        (row["id"], row["cycle_line"]) = Default::default();
                    }
                }
            }
            assert_eq!(own[list], all[list], "{question}");
            own[list].as_array().unwrap().clone()
        };
        let accounts = same(format!("balances {venue} --at {height}"), "accounts");
        let lines = |it: &Value| {
            same(format!("statement {} --from 0 --to {height}", it["account"]), "lines")
        };
        let printed = self.lines(&format!("statement {venue} --until {height} {}", key(venue)));
        assert_eq!(accounts.iter().flat_map(lines).count(), printed.len() - 1);
        assert!(printed.len() > 1);
    }
}

#[tokio::test]
async fn a_venue_reads_all_that_is_its_own_and_nothing_else() {
    let desk = Desk::of_three_venues(true).await;
    desk.trade();
    let account = |id: u32, key: &str| desk.json(&format!("account {id} {key}"))["account"].take();
    assert_eq!(account(4, &key(2))["balance"], "1193");
    assert_eq!([account(4, &key(0)), account(99, &key(0))], [Value::Null, Value::Null]);
    assert_eq!(account(4, AUDITOR), account(4, &key(2)));
    for theirs in
        ["statement 2", "nonce 2 1048576", "index --books theirs.db --venue 2 --until now"]
    {
        assert_eq!(desk.code(&format!("{theirs} {}", key(0))), "not_permitted", "{theirs}");
    }
    for whole in ["audit --validator 0", "export-accounts all.csv --validator 0"] {
        assert_eq!(desk.code(&format!("{whole} {}", key(0))), "not_permitted", "{whole}");
        assert_eq!(desk.code(&format!("{whole} {AUDITOR}")), Value::Null, "{whole}");
    }
    (0..3).for_each(|venue| desk.has_the_auditors_books(venue, AUDITOR));

    let found = |name: &str, books: &str| {
        desk.json(&format!("books reference {name} --books {books}"))["transactions"].take()
    };
    assert_eq!(found("secret", "0.db"), json!([]));
    let credit = json!([{"account": 2, "asset": 0, "amount": "100", "cause": "posting"}]);
    let plain = found("plain", "1.db")[0].take();
    assert_eq!(
        [&plain["movements"], &plain["nonce"], &plain["transaction"]],
        [&credit, &Value::Null, &Value::Null]
    );
    assert_eq!(found("leg", "1.db")[0]["movements"][0]["amount"], "5");

    // Its export has its views, and is enough for its books but for no audit.
    let height =
        desk.json(&format!("history export views --until now {}", key(1)))["height"].take();
    desk.json(&format!("index --books again.db --history views --until {height} {}", key(1)));
    assert_eq!(found("plain", "again.db")[0], plain);
    assert_eq!(
        desk.code(&format!("index --books wrong.db --history views --until {height} {}", key(0))),
        "other_books"
    );
    assert_eq!(desk.code("audit --history views"), "not_permitted");

    // With its journal lost, a venue finds its own batch in its view.
    std::fs::remove_file(desk.path("2.journal")).unwrap();
    assert_eq!(desk.outcome(2, 1, json!({"settle": [[3, 7], [4, -7]], "ref": "secret"})), "ok");
    desk.json(&format!("nonce 2 1048576 --save own.json {}", key(2)));
    assert_eq!(desk.json("verify own.json")["outcomes"], json!(["ok"]));
    assert_eq!(account(4, &key(2))["balance"], "1193");

    desk.pass(r#"{"suspend": {"venue": 2, "pledgees": "block"}}"#, 6);
    for own in ["account 4", "statement 2", "nonce 2 1048576"] {
        assert_eq!(desk.code(&format!("{own} {}", key(2))), "not_permitted", "{own}");
    }
    assert_eq!(desk.send(2, 2, json!({"noop": {}}))["error"]["code"], "suspended");

    desk.pass(r#"{"administer": {"venue": 2, "by": 1, "void_pledges": false}}"#, 7);
    assert_eq!(desk.json(&format!("nonce 2 1:1 --save theirs.json {}", key(1)))["outcome"], "ok");
    let checked = desk.json(&format!("books verify 2 --books 2.db {}", key(1)));
    assert_eq!((&checked["accounts"], &checked["differences"]), (&json!(2), &json!([])));
}

#[tokio::test]
async fn a_trade_is_cosigned_with_a_draft_that_shows_no_balance_and_no_nonce() {
    let desk = Desk::of_three_venues(true).await;
    assert_eq!(desk.outcome(1, 1, json!({"open": {"asset": 0}})), json!({"opened": 6}));
    assert_eq!(desk.outcome(0, 1, json!({"open": {"asset": 0}})), json!({"opened": 7}));
    desk.write("trade.jsonl", r#"{"settle": [[0, -30], [2, -20], [6, 30], [7, 20]]}"#);
    let agree = |id: u64, life_s: u64| {
        let draft =
            format!("cosign draft trade.jsonl --cosigner 1:{id} --valid-for {life_s} --out draft");
        let digest = desk.json(&format!("{draft} {}", signer(0, id)))["digest"].take();
        let sign = format!("cosign sign draft --max-valid-for 900 --out signed {}", signer(1, id));
        assert!(desk.run(&format!("{sign} --agree {}", digest.as_str().unwrap())).0);
    };
    agree(2, 600);
    let draft = tidewater_types::Wire::decode(&std::fs::read(desk.path("draft")).unwrap().into());
    let (draft, chain): (tidewater_client::Draft, _) =
        (draft.unwrap(), desk.network.testnet.chain());
    let labels = draft.accounts(chain).unwrap().into_iter().map(|(id, it)| (id.0, it.balance));
    assert_eq!(Vec::from_iter(labels), [(0, 0), (7, 0)]);
    assert_eq!(draft.nonces.unwrap().proof.leaf, Default::default());
    let review = "cosign review draft --venue 1";
    for words in ["venue 0 pays 30", "YOU PAY 20", "venue 0 gets 20", "someone gets 30"] {
        desk.says(review, words);
    }
    desk.says(review, "or to the end of a stall");
    desk.says(&format!("{review} {}", key(1)), "you get 30");
    let settle = |venue, id| {
        let (_, said) = desk.run(&format!("cosign settle {} --json", signer(venue, id)));
        said.parse::<Value>().unwrap()["answer"].take()
    };
    assert_eq!([settle(1, 2), settle(0, 2)], ["committed"; 2]);

    // The cosigner cannot see that the drafter has withdrawn, and so waits for the deadline.
    agree(3, 2);
    assert!(desk.run(&format!("cosign withdraw {}", signer(0, 3))).0);
    assert_eq!(settle(1, 3), "superseded");
    assert_eq!(desk.json(&format!("account 6 {}", key(1)))["account"]["balance"], "30");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn books_go_on_when_a_chain_becomes_private_and_a_revoked_auditor_reads_no_more() {
    let desk = Desk::of_three_venues(false).await;
    assert_eq!(desk.outcome(1, 9, json!({"open": {"asset": 0}})), json!({"opened": 6}));
    desk.send(2, 9, json!({"settle": [[5, -11], [6, 11]]}));
    desk.json(&format!("index --books 0.db --venue 0 --until now {}", key(0)));
    assert_eq!(desk.json(&format!("account 6 {}", key(0)))["account"]["balance"], "11");

    let begin_epoch = |epoch: u64, orders: &str| {
        desk.pass(orders, 10 + epoch);
        while desk.json("epochs")["epoch"] != epoch {}
    };
    desk.json("keygen auditor regulator");
    let grant = json!({"auditors": 1, "files": ["regulator/auditor.toml"]});
    begin_epoch(1, &format!("{grant}\n{}", json!({"set": {"private": 1}})));
    desk.trade();
    let regulator = "--key regulator/auditor.key";
    assert_eq!(desk.json(&format!("account 6 {}", key(0))).get("account"), Some(&Value::Null));
    (0..2).for_each(|venue| desk.has_the_auditors_books(venue, regulator));

    // It gains nothing by keeping its connection.
    let chain = desk.network.testnet.chain();
    Client::connect(chain.clone(), Options::default())
        .await
        .unwrap()
        .follow_epochs()
        .await
        .unwrap();
    let relay = desk.relay_for("regulator/auditor.key");
    let status = async || {
        let request = axum::http::Request::get("/v1/log?limit=1").body(Default::default());
        relay.send(request.unwrap()).await.unwrap().status()
    };
    assert_eq!(status().await, 200);
    begin_epoch(2, r#"{"auditors": 0}"#);
    let height = desk.json(&format!("account 0 {}", key(0)))["height"].as_u64();
    desk.until_everyone_has(height.unwrap()).await;
    // The connection itself is refused, so this holds of every route, and of an open chain too.
    assert_eq!(status().await, 401);
    desk.write("orders.jsonl", r#"{"set": {"private": 0}}"#);
    assert!(!desk.run("council draft orders.jsonl --out reopen").0);
}

#[tokio::test]
async fn a_caller_with_no_key_sees_nothing_of_any_venue_by_default() {
    let desk = Desk::of_three_venues(true).await;
    desk.send(0, 1, json!({"settle": [[0, -1], [2, 1]]}));
    let client = Client::unsurveyed(desk.network.testnet.chain().clone(), Options::default());
    let stranger = client.unwrap().validator(desk.network.validators()[0]);
    let log = stranger.log(tidewater_client::LogStart::Height(Height(1)), Duration::ZERO).await;
    assert_eq!(log.err().and_then(|it| it.code()), Some(Code::NotPermitted));
}

#[tokio::test]
async fn a_caller_that_only_names_a_member_is_asked_for_its_key() {
    let desk = Desk::of_three_venues(true).await;
    desk.send(0, 1, json!({"settle": [[0, -1], [2, 1]]}));
    for share in ["auditor", "venue 0", "reader 0"] {
        let code = |path: &str| {
            let accept = format!("json\r\nTidewater-Share: {share}");
            let body = desk.ask(&format!("GET /v1/{path}"), &accept, "");
            serde_json::from_slice::<Value>(&body).unwrap()["code"].take()
        };
        for path in ["log", "accounts/0", "venues/0/views", "venues/0/nonces", "status"] {
            assert_eq!(code(path), "credential_required", "{share} at {path}");
        }
        assert_eq!(code("epochs"), Value::Null);
    }
}

/// A statement would ask who keeps that height's accounts, and miss those that are opened later.
#[tokio::test]
async fn a_whole_private_height_is_refused_in_place_of_a_view() {
    let desk = Desk::of_three_venues(true).await;
    desk.send(0, 1, json!({"settle": [[0, -1], [2, 1]]}));
    let relay = Arc::new(desk.relay_for("auditor.key"));
    let lie = move |request: axum::extract::Request| async move {
        let mut request = request.map(|_| Default::default());
        let path = request.uri().path_and_query().unwrap().as_str();
        *request.uri_mut() = path.replace("venues/1/views", "log").parse().unwrap();
        relay.send(request).await.unwrap().map(axum::body::Body::from_stream)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut genesis = desk.network.testnet.chain().genesis().clone();
    genesis.validators[0].api = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(lie)).into_future());

    let chain = Arc::new(Chain::new(genesis).unwrap());
    let liar = Client::unsurveyed(chain, Options::default()).unwrap().validator(ValidatorId(0));
    let mut log = liar.span(Height(1), 1, Duration::from_secs(30)).await.unwrap();
    assert!(log.next().await.unwrap().is_some());
    let mut views = liar.views(VenueId(1), Height(1), 1, Duration::ZERO).await.unwrap();
    let fault = views.next_seen().await.expect_err("it took the height");
    assert!(fault.to_string().contains("not a venue's view"), "{fault}");
}

/// The search would take longer for a nonce that the other venue has used.
#[tokio::test]
async fn a_private_chain_lets_a_venue_await_only_its_own_answers_without_submitting() {
    let desk = Desk::of_three_venues(true).await;
    let relay = desk.relay_for("venues/venue-1.key");
    for (venue, status) in [(1, 200), (0, 403)] {
        let (digest, first_nonce, more_nonces, deadline) = Default::default();
        let awaited = Awaited { digest, venue: VenueId(venue), first_nonce, more_nonces, deadline };
        let request = axum::http::Request::post("/v1/answers").body(vec![awaited].encode());
        let answered = relay.send(request.unwrap()).await.unwrap().status();
        assert_eq!(answered, status);
    }
}

/// No height lists that slice, so only the request shows that it is the caller's own.
#[tokio::test]
async fn a_venue_is_told_of_an_early_batch_that_is_let_go_by_a_height_that_does_not_list_it() {
    let desk = Desk::of_three_venues(true).await;
    let (testnet, venue) = (&desk.network.testnet, VenueId(1));
    let (chain, key) = (testnet.chain(), testnet.venue_key(venue));
    let noop: [Instruction; 1] = [serde_json::from_str(r#"{"noop": {}}"#).unwrap()];
    let terms =
        BatchTerms { chain: chain.id(), venue, first_nonce: Nonce(0), ..Default::default() };
    let first = Batch::sign(chain, &key, terms, &noop).unwrap();
    // A batch with no deadline does not release one that has one.
    let deadline = Some(Time { setbacks: u64::MAX >> 1, ..Time::MAX });
    let terms = BatchTerms { first_nonce: Nonce(1), after: Some(Nonce(0)), deadline, ..terms };
    let early = Batch::sign(chain, &key, terms, &noop).unwrap();
    let options = Options { identity: Some(testnet.reader(venue)), ..Options::default() };
    let carrier =
        Client::unsurveyed(chain.clone(), options).unwrap().validator(desk.network.validators()[0]);

    let submitted = carrier.submit(vec![early], Duration::ZERO, Duration::from_secs(30));
    let mut replies = submitted.await.unwrap();
    let later = BatchTerms { first_nonce: Nonce(9), after: None, ..terms };
    let later = vec![Batch::sign(chain, &key, later, &noop).unwrap()];
    let submitted = carrier.submit(later, Duration::ZERO, Duration::from_secs(30));
    assert!(matches!(submitted.await.unwrap().next().await, Ok(Some((_, Reply::Final(_))))));
    let _first = carrier.submit(vec![first], Duration::ZERO, Duration::ZERO).await.unwrap();
    let (_, reply) = replies.next().await.unwrap().unwrap();
    let let_go = Progress::Dropped(DropReason::AfterUnused);
    assert!(matches!(reply, Reply::NotFinal(progress) if progress == let_go), "{reply:?}");
}

#[tokio::test]
async fn a_directory_names_a_venues_own_accounts_in_any_page() {
    let desk = Desk::of_three_venues(true).await;
    desk.send(1, 1, json!({"open": {"asset": 0}}));
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(1_024));
    desk.json(&format!("submit open.jsonl {}", signer(0, 1)));
    desk.write("names.csv", "account,id\n0,Ash\n6,Theirs\n7,Elm\n1030,Oak\n");
    let pay = |id, payee: &str| {
        let postings = json!({"settle": [["Ash", "-3"], ["Elm", "1"], [payee, "2"]]});
        desk.write("named.jsonl", &postings.to_string());
        desk.run(&format!("submit named.jsonl --directory names.csv --json {}", signer(0, id)))
    };
    let (is_paid, said) = pay(2, "Oak");
    assert!(is_paid && said.contains("\"ok\""), "{said}");
    let (is_paid, said) = pay(3, "Theirs");
    assert!(!is_paid && said.contains("account 6, which you do not keep"), "{said}");
}

#[test]
fn a_private_genesis_shows_each_venue_only_its_own_opening() {
    let folder = TempDir::new().unwrap();
    let (read, write) = (
        |name: &str| std::fs::read_to_string(folder.path().join(name)).unwrap(),
        |name: &str, text: &str| std::fs::write(folder.path().join(name), text).unwrap(),
    );
    let run = |arguments: &str| -> Value {
        let mut command = std::process::Command::new(PROGRAM);
        let output = command.current_dir(&folder).args(arguments.split(' ')).arg("--json").output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap()
    };
    run("keygen validator v --test --address 127.0.0.1:1 --api http://127.0.0.1:2");
    (0..3).for_each(|venue| drop(run(&format!("keygen venue {venue} --test"))));
    write(
        "ledger.toml",
        &LEDGER.replace("venue = 1, balance = 1000", "venue = 1, balance = 777123, mandates = [2]"),
    );
    let members = "v/validator.toml 0/venue.toml 1/venue.toml 2/venue.toml";
    run(&format!("genesis assemble {members} --name hidden --ledger ledger.toml --test --private"));
    let shows_it = ["genesis.toml", "openings/venue-0.csv", "openings/venue-1.csv"];
    assert_eq!(shows_it.map(|name| read(name).contains("777123")), [false, false, true]);

    let confirm = |opening: &str| {
        run(&format!(
            "genesis confirm genesis.toml --contribution 1/venue.toml --accounts {opening}"
        ))
    };
    let own = confirm("openings/venue-1.csv");
    assert_eq!(own["you"]["rights_of_others"][0]["venue"], 2, "{own}");
    assert_eq!(own["you"], confirm("openings/accounts.csv")["you"]);
    write("altered.csv", &read("openings/venue-1.csv").replace("777123", "777124"));
    for other in ["openings/venue-0.csv", "altered.csv"] {
        assert_eq!(confirm(other)["error"]["code"], "bad_accounts_file");
    }

    // An assembler that gives a venue a false opening must name that one in the genesis.
    let genesis: tidewater_types::Genesis = toml::from_str(&read("genesis.toml")).unwrap();
    write(
        "false.toml",
        &read("genesis.toml").replace(&genesis.openings[1].to_string(), &"0".repeat(64)),
    );
    let set_up = |genesis: &str| {
        let id = run(&format!("genesis confirm {genesis}"))["chain_id"].take();
        let accounts = "--accounts openings/accounts.csv";
        run(&format!("setup v --genesis {genesis} --chain-id {} {accounts}", id.as_str().unwrap()))
    };
    assert_eq!(set_up("false.toml")["error"]["code"], "bad_genesis");
    assert_eq!(set_up("genesis.toml")["data"], "never_signed");
}
