//! Statements and books say what is true, or say that they cannot.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};
use tidewater_cli::testnet::Founding;
use tidewater_client::{Client, Error, LogStart, Options, Relay, Venue};
use tidewater_node::{KeyFile, NodeConfig};
use tidewater_types::api::{ApiError, Code, Epochs};
use tidewater_types::{Epoch, Height, Question, ValidatorId, VenueId, Wire};
use tokio::sync::watch;

use super::Desk;
use super::council::signer;
use super::gateway::Gateway;
use super::privacy::{AUDITOR, key};

impl Desk {
    fn go_private(&self, id: u64) {
        self.json("keygen auditor regulator");
        let grant = json!({"auditors": 1, "files": ["regulator/auditor.toml"]});
        self.pass(&format!("{grant}\n{}", json!({"set": {"private": 1}})), id);
        self.until_epoch(1);
    }

    /// What `books reference` lists as moved, as accounts and amounts.
    fn moved(&self, reference: &str, books: &str) -> Value {
        let found = self.json(&format!("books reference {reference} --books {books}"));
        let all = found["transactions"].as_array().unwrap_or_else(|| panic!("{found}")).iter();
        let moved = all.flat_map(|it| it["movements"].as_array().unwrap());
        moved.map(|it| json!([it["account"], it["amount"]])).collect()
    }
}

/// An answer about accounts that a validator has kept, and how many more times it gives that.
type Kept = Arc<Mutex<(Option<Bytes>, usize)>>;

/// The address of validators that show venue 1 any log, and may repeat an old answer about accounts.
async fn careless_validators(desk: &Desk, kept: &Kept) -> String {
    let chain = desk.network.testnet.chain().clone();
    Client::connect(chain, Options::default()).await.unwrap().follow_epochs().await.unwrap();
    let relays =
        ["regulator/auditor.key", "venues/venue-1.key"].map(|key| Arc::new(desk.relay_for(key)));
    let kept = kept.clone();
    let serve = move |request: axum::extract::Request| async move {
        let is_of_accounts = request.uri().path().starts_with("/v1/accounts");
        if let (Some(old), times @ 1..) = &mut *kept.lock().unwrap()
            && is_of_accounts
        {
            *times -= 1;
            return Response::new(Body::from(old.clone()));
        }
        let (head, body) = request.into_parts();
        let request = axum::http::Request::from_parts(head, to_bytes(body, 1 << 20).await.unwrap());
        let response = relays[usize::from(is_of_accounts)].send(request).await.unwrap();
        let response = response.map(Body::from_stream);
        if !(is_of_accounts && response.status().is_success()) {
            return response;
        }
        let answer = to_bytes(response.into_body(), 1 << 20).await.unwrap();
        kept.lock().unwrap().0.get_or_insert(answer.clone());
        Response::new(Body::from(answer))
    };
    listen(axum::Router::new().fallback(serve)).await
}

/// The address of a validator that seems to have pruned all of its history.
async fn forgetful(relay: Relay) -> String {
    let relay = Arc::new(relay);
    let serve = move |request: axum::extract::Request| async move {
        if ["/ancestors/", "/history/", "/nonces/"]
            .iter()
            .any(|it| request.uri().path().contains(it))
        {
            let refusal = ApiError::new(Code::NotHeld, "it is pruned");
            return (StatusCode::NOT_FOUND, axum::Json(refusal)).into_response();
        }
        forward(&relay, request).await
    };
    listen(axum::Router::new().fallback(serve)).await
}

async fn forward(relay: &Relay, request: axum::extract::Request) -> Response {
    let (head, body) = request.into_parts();
    let request = axum::http::Request::from_parts(head, to_bytes(body, 1 << 20).await.unwrap());
    relay.send(request).await.unwrap().map(Body::from_stream)
}

async fn listen(routes: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, routes).into_future());
    api
}

/// Venue 1 has withdrawn the id 1. A validator was then unseated, and that height pruned.
async fn long_after_a_withdrawal() -> (Desk, Venue) {
    let mut desk = Desk::with_nodes(NodeConfig::default(), 1).await;
    desk.json(&format!("withdraw {}", signer(1, 1)));
    desk.replace(3, ValidatorId(4), 1);
    let (testnet, id, mut urls) = (&desk.network.testnet, VenueId(1), BTreeMap::new());
    Client::connect(testnet.chain().clone(), Options::default())
        .await
        .unwrap()
        .follow_epochs()
        .await
        .unwrap();
    for validator in [0, 1, 2, 4].map(ValidatorId) {
        let relay = Relay::new(testnet.chain().clone(), validator, testnet.reader(id));
        urls.insert(validator, forgetful(relay.unwrap()).await);
    }
    let options = Options { urls: urls.into_iter().collect(), ..Options::default() };
    let client = Client::connect(testnet.chain().clone(), options).await.unwrap();
    let venue = Venue::open(client, id, testnet.venue_key(id), &desk.path("1.journal")).unwrap();
    (desk, venue)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_withdrawal_outlives_an_unseat_and_pruning_and_is_then_marked() {
    let (_desk, venue) = long_after_a_withdrawal().await;
    let again = venue.withdraw_marked(1).await.unwrap();
    assert_eq!((again.batches.len(), again.is_withdrawn, again.is_anchored), (0, true, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_plain_withdraw_repeats_its_answer_after_an_unseat_and_pruning() {
    let (_desk, venue) = long_after_a_withdrawal().await;
    assert!(venue.withdraw(1).await.unwrap().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_takes_no_answer_from_a_time_when_its_reader_could_not_see_the_accounts() {
    for earlier_version in [None, Some(12)] {
        let founding = Founding { earlier_version, ..Founding::default() };
        an_old_answer_hides_no_credit(Desk::of_three_venues_by(founding).await).await;
    }
}

async fn an_old_answer_hides_no_credit(desk: Desk) {
    assert_eq!(desk.outcome(2, 1, json!({"open": {"asset": 0}})), json!({"opened": 6}));
    let paid = desk.send(0, 1, json!({"settle": [[0, -7], [6, 7]]}))["batches"][0]["height"].take();
    desk.go_private(2);
    let kept = Kept::default();
    let (chain, api) = (desk.network.testnet.chain(), careless_validators(&desk, &kept).await);
    let credits = async || -> Result<usize, Error> {
        let identity = Some(desk.network.testnet.reader(VenueId(1)));
        let urls = chain.entries().map(|(id, _)| (id, api.clone())).collect();
        let client =
            Client::unsurveyed(chain.clone(), Options { identity, urls, ..<_>::default() })?;
        let start = LogStart::Height(Height(paid.as_u64().unwrap()));
        Ok(client.statement(VenueId(2), start).next().await?.movements.len())
    };
    assert_eq!(credits().await.map_err(|why| why.code()), Err("not_permitted"));

    let orders = r#"{"suspend": {"venue": 2, "pledgees": "keep"}}
                    {"administer": {"venue": 2, "by": 1, "void_pledges": false}}"#;
    let administered = desk.pass(orders, 3);
    desk.until_everyone_has(desk.json(&format!("ids 0 {}", key(0)))["height"].as_u64().unwrap())
        .await;
    kept.lock().unwrap().1 = 2;
    assert_eq!(credits().await.unwrap(), 1, "{administered}");
}

#[tokio::test]
async fn going_private_changes_no_old_lookup_and_a_net_lists_each_trade_once() {
    let desk = Desk::of_three_venues(false).await;
    let pay = |amount: i64, name: &str| json!({"settle": [[0, -amount], [2, amount]], "ref": name});
    desk.send(0, 1, json!({"net": [pay(5, "N"), pay(6, "T"), pay(5000, "F")], "ref": "N"}));
    let index = || desk.json(&format!("index --venue 0 --until now {}", key(0)))["height"].take();
    index();
    let open = json!([[0, "-5"], [2, "5"], [0, "-6"], [2, "6"]]);
    assert_eq!(desk.moved("N", "books.db"), open);

    desk.go_private(2);
    desk.send(0, 3, pay(7, "LATER"));
    let end = index();
    assert_eq!(desk.moved("N", "books.db"), open);
    assert_eq!(desk.moved("LATER", "books.db"), json!([[0, "-7"]]));
    let found = Gateway::start(&desk).get(&format!("/payments?ref=N&to=height:{end}"));
    assert_eq!(found["payments"][0]["result"], "partly_failed");
}

#[tokio::test]
async fn a_venues_books_of_a_private_chain_are_the_same_from_whole_history() {
    let desk = Desk::of_three_venues(true).await;
    desk.send(0, 1, json!({"settle": [[0, -7], [2, 7]], "ref": "T"}));
    let end = desk.json(&format!("history export log --until now {AUDITOR}"))["height"].take();
    desk.json(&format!("index --venue 0 --history log --until height:{end} {AUDITOR}"));
    assert_eq!(desk.moved("T", "books.db"), json!([[0, "-7"]]));
}

#[tokio::test]
async fn books_that_show_money_in_another_asset_or_unit_do_not_verify() {
    let desk = Desk::of_three_venues(true).await;
    desk.pass(r#"{"list": {"name": "JPY", "venue": 1, "supply": 50}}"#, 1);
    desk.json(&format!("index --venue 0 --until now {}", key(0)));
    let verify = |books: &str| desk.json(&format!("books verify 0 --books {books} {}", key(0)));
    let sound = verify("books.db");
    assert!(sound["error"].is_null() && sound["not_verified"].is_string(), "{sound}");
    let changes = [
        "UPDATE accounts SET asset = 1 WHERE account = 0",
        "UPDATE assets SET decimals = 2 WHERE asset = 0",
        "UPDATE assets SET name = 'GBP' WHERE asset = 0",
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let open = |name: &str| rusqlite::Connection::open(desk.path(name)).unwrap();
        let copy = format!("{number}.db");
        let into = format!("VACUUM INTO '{}'", desk.path(&copy).display());
        open("books.db").execute_batch(&into).unwrap();
        open(&copy).execute_batch(change).unwrap();
        assert_eq!(verify(&copy)["error"]["code"], "books_differ", "{change}");
    }
}

#[tokio::test]
async fn a_cursor_serves_only_its_own_query() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("cycle.jsonl", &"{\"settle\": [[0, -7], [1, 7]], \"ref\": \"T\"}\n".repeat(3));
    desk.json(&format!("submit cycle.jsonl {}", signer(0, 1)));
    let end = desk.json(&format!("index --venue 0 --until now {}", key(0)))["height"].take();
    let gateway = Gateway::start(&desk);
    let ask = |query: &str| gateway.get(&format!("/{query}&to=height:{end}"));
    let next = ask("statement?account=0&limit=1")["next"].take();
    let next = next.as_str().unwrap();
    let rest = ask(&format!("statement?account=0&after={next}"));
    assert_eq!(rest["lines"].as_array().map(Vec::len), Some(2), "{rest}");
    let edited = format!("statement?account=0&after={}", next.replace("_993", "_994"));
    let others = ["statement?account=1", "failures?account=0", "payments?ref=T"];
    for query in others.map(|it| format!("{it}&after={next}")).into_iter().chain([edited]) {
        assert_eq!(ask(&query)["error"]["code"], "bad_cursor", "{query}");
    }
}

#[tokio::test]
async fn a_large_venues_balances_in_several_pages_are_of_one_height_while_it_pays() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(3000));
    desk.json(&format!("submit open.jsonl {}", signer(0, 1)));
    let is_done = AtomicBool::new(false);
    let pay = |id| desk.send(0, id, json!({"settle": [[0, -2], [1500, 1], [3000, 1]]}));
    let read = |_| desk.json(&format!("accounts 0,1500,3000 {}", key(0)));
    let reads = std::thread::scope(|scope| {
        scope.spawn(|| (2..400).take_while(|_| !is_done.load(Relaxed)).map(pay).last());
        let reads = scope.spawn(|| Vec::from_iter((0..8).map(read))).join();
        is_done.store(true, Relaxed);
        reads.unwrap()
    });
    for read in reads {
        let balance = |id: &str| read["accounts"][id]["balance"].as_str()?.parse::<u64>().ok();
        let balances = ["0", "1500", "3000"].map(balance);
        assert_eq!(balances.into_iter().sum::<Option<u64>>(), Some(1000), "{read}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_nets_reference_lists_every_trade_that_paid_a_venue_of_a_private_chain() {
    let desk = Desk::of_three_venues(true).await;
    let named = json!({"settle": [[2, -900], [0, 900]], "ref": "T"});
    desk.send(1, 1, json!({"net": [named, {"settle": [[2, -3], [0, 3]]}], "ref": "N"}));
    desk.json(&format!("index --venue 0 --until now {}", key(0)));
    let (found, paid) = (desk.moved("N", "books.db"), json!([[0, "900"], [0, "3"]]));
    assert_eq!(found, paid);

    // No client takes those views from a validator that leaves the net's reference out.
    let relay = Arc::new(desk.relay_for("venues/venue-0.key"));
    let serve = move |request: axum::extract::Request| async move {
        let (mut head, body) = request.into_parts();
        head.uri = head.uri.to_string().replace("&net_references=true", "").parse().unwrap();
        let request = axum::http::Request::from_parts(head, to_bytes(body, 1 << 20).await.unwrap());
        relay.send(request).await.unwrap().map(Body::from_stream)
    };
    let urls = [(ValidatorId(0), listen(axum::Router::new().fallback(serve)).await)];
    let options = Options { urls: urls.into_iter().collect(), ..Options::default() };
    let client = Client::connect(desk.network.testnet.chain().clone(), options).await.unwrap();
    let (liar, wait) = (client.validator(ValidatorId(0)), std::time::Duration::from_secs(20));
    let mut views = liar.views(VenueId(0), Height(1), u64::MAX, wait).await.unwrap();
    let fault = loop {
        match views.next_seen().await {
            Ok(view) => assert!(view.is_some(), "it took every view"),
            Err(fault) => break fault,
        }
    };
    assert!(fault.to_string().contains("leaves out a net's reference"), "{fault}");
}

#[tokio::test]
async fn each_of_two_adjacent_nets_has_its_own_balance_in_the_books() {
    let desk = Desk::of_three_venues(true).await;
    let nets = [7, 1].map(|it| format!("{}\n", json!({"net": [{"settle": [[0, -it], [2, it]]}]})));
    desk.write("nets.jsonl", &nets.concat());
    desk.json(&format!("submit nets.jsonl {}", signer(0, 1)));
    for (venue, account, step) in [(0, 0, -1), (1, 2, 1)] {
        let books = format!("--books {venue}.db");
        desk.json(&format!("index --venue {venue} --until now {books} {}", key(venue)));
        let lines = desk.json(&format!("books statement {account} {books}"))["lines"].take();
        let balance = |nth: usize| lines[nth]["balance"].as_str().unwrap().parse::<i64>().unwrap();
        assert_eq!(balance(1) - balance(0), step, "{lines}");
    }
}

#[tokio::test]
async fn too_many_decimals_for_the_account_that_a_directory_names_is_not_final() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("names.csv", "account,id\n0,A\n1,B\n");
    for (amount, class) in [("1.50", "person"), ("1,50", "final")] {
        let line = json!({"settle": [["A", format!("-{amount}")], ["B", amount]]});
        desk.write("cycle.jsonl", &line.to_string());
        let said = desk.json(&format!("submit cycle.jsonl --directory names.csv {}", signer(0, 1)));
        assert_eq!(said["error"]["class"], class, "{said}");
    }
}

#[tokio::test]
async fn an_account_that_a_wrong_row_names_twice_is_not_final() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("cycle.jsonl", &json!({"settle": [["A", "-1"], [1, 1]]}).to_string());
    let submit = |account| {
        desk.write("names.csv", &format!("account,id\n{account},A\n"));
        desk.json(&format!("submit cycle.jsonl --directory names.csv {}", signer(0, 1)))
    };
    assert_eq!(submit(1)["error"]["class"], "person");
    assert_eq!(submit(0)["failures"], json!([]));
}

#[tokio::test]
async fn a_read_of_several_pages_has_the_accounts_that_were_opened_during_it() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(20_000));
    desk.json(&format!("submit open.jsonl {}", signer(0, 1)));
    let read = || desk.json(&format!("accounts 0-21000 {}", key(0)))["accounts"].take();
    let total = |accounts: &Value| -> u64 {
        let balance = |it: &Value| it["balance"].as_str().unwrap().parse::<u64>().unwrap();
        accounts.as_object().unwrap().values().map(balance).sum()
    };
    let (before, is_done) = (read(), AtomicBool::new(false));
    let last = before.as_object().unwrap().keys().map(|id| id.parse::<u64>().unwrap()).max();
    let open_and_fund = |id: u64| {
        let pay = json!({"settle": [[0, -1], [last.unwrap() + id - 1, 1]]});
        desk.write("more.jsonl", &format!("{}\n{pay}", json!({"open": {"asset": 0}})));
        desk.json(&format!("submit more.jsonl {}", signer(0, id)))
    };
    let totals = std::thread::scope(|scope| {
        scope.spawn(|| (2..400).take_while(|_| !is_done.load(Relaxed)).map(open_and_fund).last());
        let totals = scope.spawn(|| [(); 6].map(|()| total(&read()))).join();
        is_done.store(true, Relaxed);
        totals.unwrap()
    });
    assert_eq!(totals, [total(&before); 6]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_of_several_pages_ends_if_no_validator_gives_the_views() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(3000));
    desk.json(&format!("submit open.jsonl {}", signer(0, 1)));
    let (testnet, mut urls) = (&desk.network.testnet, BTreeMap::new());
    for validator in desk.network.validators() {
        let relay = Relay::new(testnet.chain().clone(), validator, testnet.reader(VenueId(0)));
        let relay = Arc::new(relay.unwrap());
        let serve = move |request: axum::extract::Request| async move {
            if request.uri().path().ends_with("/views") {
                std::future::pending::<()>().await;
            }
            forward(&relay, request).await
        };
        urls.insert(validator, listen(axum::Router::new().fallback(serve)).await);
    }
    let (urls, read_timeout) = (urls.into_iter().collect(), Duration::from_secs(5));
    let options = Options { urls, read_timeout, ..Options::default() };
    let client = Client::connect(testnet.chain().clone(), options).await.unwrap();
    let _venue = Venue::open(
        client.clone(),
        VenueId(0),
        testnet.venue_key(VenueId(0)),
        &desk.path("new.journal"),
    );
    let read = client.at_least(Height(0)).pages(&[0, 1, 2]).await;
    assert!(matches!(read, Err(Error::Unanswered { .. })), "{:?}", read.err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_of_several_pages_has_the_rights_of_one_height() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(1500));
    for (venue, id) in [(2, 1), (1, 1), (2, 2)] {
        desk.json(&format!("submit open.jsonl {}", signer(venue, id)));
    }
    let (testnet, mut urls) = (&desk.network.testnet, BTreeMap::new());
    let (is_midway, is_decreed) = (watch::Sender::new(false), watch::Sender::new(false));
    for validator in desk.network.validators() {
        let relay = Relay::new(testnet.chain().clone(), validator, testnet.reader(VenueId(1)));
        let (relay, is_midway) = (Arc::new(relay.unwrap()), is_midway.clone());
        let mut is_decreed = is_decreed.subscribe();
        let serve = move |request: axum::extract::Request| async move {
            if request.uri().path().strip_prefix("/v1/accounts/").is_some_and(|it| it != "0") {
                is_midway.send_replace(true);
                _ = is_decreed.wait_for(|&it| it).await;
            }
            forward(&relay, request).await
        };
        urls.insert(validator, listen(axum::Router::new().fallback(serve)).await);
    }
    let (urls, identity) = (urls.into_iter().collect(), Some(testnet.reader(VenueId(1))));
    let read_timeout = Duration::from_secs(600);
    let options = Options { urls, identity, read_timeout, ..Options::default() };
    let client = Client::connect(testnet.chain().clone(), options).await.unwrap();
    let count = |client: Client| async move {
        client.now().await.unwrap().pages(&[0, 1, 2, 3, 4]).await.unwrap().value.len()
    };
    let during = tokio::spawn(count(client.clone()));
    is_midway.subscribe().wait_for(|&it| it).await.unwrap();
    let orders = r#"{"suspend": {"venue": 2, "pledgees": "keep"}}
                    {"administer": {"venue": 2, "by": 1, "void_pledges": false}}"#;
    desk.pass(orders, 1);
    is_decreed.send_replace(true);
    assert_eq!(during.await.unwrap(), count(client).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rival_that_retired_keys_can_sign_stops_a_client_only_if_an_honest_validator_has_it() {
    let (_folder, network) = crate::past::start().await;
    let (testnet, chain) = (&network.testnet, network.testnet.chain());
    let founders = chain.in_epoch(Epoch(0)).unwrap();
    let mut rival = (*chain.hand_overs()[0]).clone();
    rival.plan.online.as_mut().unwrap().leader.0 ^= 1;
    let sign = |id| {
        let file = NodeConfig::load(&testnet.config_file(id)).unwrap().key_file;
        (id, rival.plan.sign(&founders, &KeyFile::load_for(&file, chain).unwrap()))
    };
    rival.validators = [0, 1, 2].map(ValidatorId).map(sign).into();
    let shown = Epochs { hand_overs: vec![rival.into()] }.encode();
    let liar = listen(axum::Router::new().fallback(async || shown)).await;

    let connect = |liars: &[u16]| {
        let urls = liars.iter().map(|&id| (ValidatorId(id), liar.clone())).collect();
        let options = Options { urls, identity: testnet.auditor(), ..Options::default() };
        Client::unsurveyed(chain.clone(), options).unwrap()
    };
    for (liars, answer) in [(&[2][..], Ok(())), (&[2, 4], Err("forked"))] {
        let client = connect(liars);
        for &id in liars.iter().chain(liars) {
            client.validator(ValidatorId(id)).follow_epochs().await.unwrap_err();
        }
        assert_eq!(client.latest_header().await.map(drop).map_err(|why| why.code()), answer);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_review_asks_about_the_cosigners_accounts_by_pages() {
    let desk = Desk::of_three_venues(true).await;
    desk.write("open.jsonl", &"{\"open\": {\"asset\": 0}}\n".repeat(400));
    desk.json(&format!("submit open.jsonl {}", signer(1, 1)));
    let trades = Vec::from_iter((6..406).map(|to| json!({"settle": [[0, -1], [to, 1]]})));
    desk.write("deal.jsonl", &json!({"net": trades}).to_string());
    desk.json(&format!("cosign draft deal.jsonl --cosigner 1:2 --out draft {}", signer(0, 1)));

    let testnet = &desk.network.testnet;
    let options = Options { identity: testnet.auditor(), ..Options::default() };
    let auditor = Client::connect(testnet.chain().clone(), options).await.unwrap();
    let first = auditor.latest_header().await.unwrap().header.height;
    let review = desk.json(&format!("cosign review draft --venue 1 {}", key(1)));
    assert_eq!(review["accounts"].as_object().unwrap().len(), 401);
    let last = auditor.latest_header().await.unwrap().header.height;
    let (mut log, mut questions) = (auditor.log(LogStart::Height(first)), 0);
    for _ in first.0..=last.0 {
        questions += Question::all_in(&log.next().await.unwrap().resume).len();
    }
    assert!((1..100).contains(&questions), "{questions}");
}
