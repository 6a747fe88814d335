//! Statements and books say what is true, or say that they cannot.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes, to_bytes};
use axum::response::Response;
use serde_json::{Value, json};
use tidewater_client::{Client, Error, LogStart, Options};
use tidewater_types::{Height, VenueId};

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
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(serve)).into_future());
    api
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_statement_takes_no_answer_from_a_time_when_its_reader_could_not_see_the_accounts() {
    let desk = Desk::of_three_venues(false).await;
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
