//! A client of a large committee stays connected to few, and keeps both guards: the lease on the
//! epoch, and the witnesses. The validators are stand-ins, and the clock is paused.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use axum::http::{StatusCode, Uri};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use tidewater_client::routing::PANEL;
use tidewater_client::{Client, Options};
use tidewater_ledger::State;
use tidewater_node::wall_clock;
use tidewater_types::api::{ApiError, Canvass, Code, Confirmation};
use tidewater_types::*;
use tokio::net::TcpListener;
use tokio::sync::watch;

const SIZE: u16 = 64;
const FAULTY: u16 = 21;
/// How slow the client's clock is.
const AHEAD_MS: u64 = 3_600_000;

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Honest,
    /// It confirms the epoch, but has heard no quorum itself.
    Isolated,
    /// It confirms the epoch, and shows headers whose time has nearly stopped.
    Drips,
    /// It takes connections, and answers nothing.
    Paused,
    /// It closes every connection.
    Stopped,
    /// Its canvass and its confirmation are of another challenge.
    Replays,
    /// Its canvass lacks one signature.
    Skimps,
    /// Its canvass has its own signature many times.
    Repeats,
}

struct Crowd {
    chain: Arc<Chain>,
    roles: watch::Sender<Vec<Role>>,
    shown: Mutex<ValidatorSet>,
    reads: Mutex<usize>,
    slewed_ms: Mutex<u64>,
    latest: Mutex<(Height, Timestamp)>,
    began: (tokio::time::Instant, Timestamp),
}

fn key(id: ValidatorId) -> SecretKey {
    SecretKey::from_seed([id.0 as u8; 32])
}

impl Crowd {
    async fn start(role: fn(u16) -> Role) -> (Arc<Self>, Client) {
        let (mut listeners, mut validators) = (Vec::new(), Vec::new());
        for id in (0..SIZE).map(ValidatorId) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let api = format!("http://{address}");
            validators.push(ValidatorEntry { key: key(id).public(), address, api });
            listeners.push((id, listener));
        }
        let ledger = "assets = ['USD']\nvenues = 1\n\
                      accounts = [{ count = 1, asset = 0, venue = 0, balance = 1 }]";
        let ledger: LedgerFile = toml::from_str(ledger).unwrap();
        let venues = vec![super::stage::venue_key().public()];
        let chain = Arc::new(Chain::new(ledger.test_genesis("crowd", venues, validators)).unwrap());
        let roles = watch::Sender::new((0..SIZE).map(role).collect());
        let crowd = Arc::new(Self {
            chain: chain.clone(),
            roles,
            shown: Mutex::default(),
            reads: Mutex::default(),
            slewed_ms: Mutex::default(),
            latest: Mutex::default(),
            began: (tokio::time::Instant::now(), wall_clock()),
        });
        for (id, listener) in listeners {
            tokio::spawn(crowd.clone().serve(id, listener));
        }
        let client = Client::unsurveyed(chain, Options::default()).unwrap();
        tokio::join!(client.survey(), pass(5));
        (crowd, client)
    }

    fn cast(&self, role: fn(u16) -> Role) {
        self.roles.send_replace((0..SIZE).map(role).collect());
    }

    async fn serve(self: Arc<Self>, id: ValidatorId, listener: TcpListener) {
        let crowd = self.clone();
        let answer = move |uri: Uri, Query(query): Query<HashMap<String, String>>| async move {
            let mut roles = crowd.roles.subscribe();
            let role =
                roles.wait_for(|it| it[id.index()] != Role::Paused).await.unwrap()[id.index()];
            crowd.answer(id, role, uri.path(), query.get("challenge"))
        };
        let service = TowerToHyperService::new(Router::new().fallback(answer));
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            let (server, mut roles) =
                (http2::Builder::new(TokioExecutor::new()), self.roles.subscribe());
            let serving = server.serve_connection(TokioIo::new(socket), service.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    _ = roles.wait_for(|it| it[id.index()] == Role::Stopped) => {}
                    _ = serving => {}
                }
            });
        }
    }

    fn answer(
        &self,
        id: ValidatorId,
        role: Role,
        path: &str,
        challenge: Option<&String>,
    ) -> (StatusCode, Vec<u8>) {
        let (chain, is_honest) =
            (&self.chain, matches!(role, Role::Honest | Role::Isolated | Role::Drips));
        let challenge = challenge.map(|it| serde_json::from_value(it.as_str().into()).unwrap());
        let challenge = challenge.unwrap_or_default();
        let body = match path {
            "/v1/witness" => {
                self.shown.lock().unwrap().insert(id);
                "{}".into()
            }
            "/v1/epochs/confirmation" => {
                let challenge = if is_honest { challenge } else { Digest::default() };
                Confirmation::sign(chain, &key(id), chain.id(), challenge).encode()
            }
            "/v1/epochs/canvass" if role == Role::Isolated => {
                let refusal = serde_json::to_vec(&ApiError::new(Code::NotReady, "no quorum"));
                return (StatusCode::SERVICE_UNAVAILABLE, refusal.unwrap());
            }
            "/v1/epochs/canvass" => {
                let challenge = if role == Role::Replays { Digest::default() } else { challenge };
                let tree = Canvass::tree([Digest([1; 32]), challenge].into_iter());
                let signers = (FAULTY + u16::from(role == Role::Skimps)..SIZE).map(ValidatorId);
                let sign = |signer| {
                    let signer = if role == Role::Repeats { id } else { signer };
                    (signer, key(signer).sign(Kind::Confirmation, chain, tree.root()))
                };
                let signatures = signers.map(sign).collect();
                Canvass { hand_overs: Vec::new(), path: tree.path(1), signatures }.encode()
            }
            "/v1/headers/latest" => {
                *self.reads.lock().unwrap() += 1;
                let mut latest = self.latest.lock().unwrap();
                if role == Role::Honest {
                    *latest = (
                        latest.0 + 1,
                        self.began.1
                            + (AHEAD_MS - *self.slewed_ms.lock().unwrap())
                            + self.began.0.elapsed().as_millis() as u64,
                    );
                } else {
                    // It has kept back heights, each a little later than the last.
                    *latest = (latest.0 + 1, latest.1 + 1);
                }
                self.header(latest.0, latest.1).encode()
            }
            _ => "{}".into(),
        };
        (StatusCode::OK, body.into())
    }

    fn header(&self, height: Height, timestamp: Timestamp) -> Arc<CertifiedHeader> {
        let (chain, mut state) = (&self.chain, State::genesis(self.chain.genesis()));
        let header = Header {
            height,
            previous: chain.id(),
            timestamp,
            first_position: Position(0),
            transactions: 0,
            order: Digest::default(),
            results: Digest::default(),
            state: Digest::default(),
            resume: Digest::default(),
            extension: chain.extension_after(None, state.leave_header(None)),
        };
        let sign = |id| (id, key(id).sign(Kind::Header, chain, header.digest()));
        let signatures = (0..=FAULTY).map(ValidatorId).map(sign).collect();
        let certificate = Certificate { descendants: Vec::new(), signatures };
        Arc::new(CertifiedHeader { header, certificate })
    }
}

/// Moves the clock in small steps, so that sockets are served in between.
async fn pass(seconds: u64) {
    for _ in 0..500 * seconds {
        tokio::time::advance(Duration::from_millis(2)).await;
    }
}

fn count(client: &Client, name: &str) -> u64 {
    client.costs().find(|(it, _)| *it == name).unwrap().1
}

/// How many confirm the epoch to a caller who asks now.
async fn signers(client: &Client) -> usize {
    let ticking = pass(60);
    tokio::select! {
        signers = client.ask_for_hand_overs() => signers.unwrap_or(0),
        () = ticking => panic!("the canvass never ends"),
    }
}

#[tokio::test(start_paused = true)]
async fn an_idle_client_keeps_its_lease_beside_liars_with_few_connections_and_requests() {
    let (_crowd, client) =
        Crowd::start(|id| if id < FAULTY { Role::Replays } else { Role::Honest }).await;
    let (canvasses, checks) = (count(&client, "canvasses"), count(&client, "checks"));
    pass(60).await;
    assert!((8..SIZE.into()).contains(&(count(&client, "canvasses") - canvasses)));
    assert!(count(&client, "checks") - checks < 6 * 60);
    assert!(count(&client, "dials") < 2 * PANEL as u64, "{}", count(&client, "dials"));
    assert_eq!(count(&client, "confirmations"), 0);
    assert_eq!(signers(&client).await, usize::from(SIZE - FAULTY));
}

#[tokio::test(start_paused = true)]
async fn a_canvass_that_is_old_or_short_of_a_quorum_gives_no_lease() {
    let lie = |id| [Role::Replays, Role::Skimps, Role::Repeats][usize::from(id % 3)];
    let (_crowd, client) = Crowd::start(lie).await;
    assert_eq!(signers(&client).await, 0);
    assert!(!client.knows_newest_epoch());
}

#[tokio::test(start_paused = true)]
async fn a_client_asks_everyone_itself_only_for_a_caller_and_until_a_canvasser_serves() {
    let (crowd, client) = Crowd::start(|_| Role::Isolated).await;
    pass(20).await;
    assert_eq!(count(&client, "confirmations"), 0);
    assert_eq!(signers(&client).await, usize::from(SIZE - FAULTY));
    crowd.cast(|_| Role::Honest);
    pass(10).await;
    let confirmations = count(&client, "confirmations");
    pass(70).await;
    assert_eq!(count(&client, "confirmations"), confirmations);
    assert!(count(&client, "connections") < 2 * PANEL as u64, "the rest are never closed");
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_whole_committee_costs_a_few_dials() {
    let (crowd, client) = Crowd::start(|_| Role::Honest).await;
    pass(20).await;
    let dials = count(&client, "dials");
    crowd.cast(|_| Role::Paused);
    pass(12).await;
    crowd.cast(|_| Role::Honest);
    pass(10).await;
    assert!(count(&client, "dials") - dials < PANEL as u64, "{}", count(&client, "dials") - dials);
}

#[tokio::test(start_paused = true)]
async fn after_an_outage_an_idle_client_shows_its_witness_to_every_validator() {
    let (crowd, client) = Crowd::start(|_| Role::Honest).await;
    client.keep_witness(&crowd.header(Height(1), Timestamp(1))).unwrap();
    crowd.cast(|_| Role::Stopped);
    pass(3).await;
    *crowd.shown.lock().unwrap() = ValidatorSet::EMPTY;
    crowd.cast(|_| Role::Honest);
    pass(20).await;
    assert_eq!(crowd.shown.lock().unwrap().len(), usize::from(SIZE));
}

#[tokio::test(start_paused = true)]
async fn when_just_over_f_restart_an_idle_client_shows_its_witness_to_some_of_them() {
    let (crowd, client) = Crowd::start(|_| Role::Honest).await;
    client.keep_witness(&crowd.header(Height(1), Timestamp(1))).unwrap();
    crowd.cast(|id| if id <= FAULTY { Role::Stopped } else { Role::Honest });
    pass(30).await;
    *crowd.shown.lock().unwrap() = ValidatorSet::EMPTY;
    crowd.cast(|_| Role::Honest);
    pass(20).await;
    assert!(crowd.shown.lock().unwrap().iter().any(|id| id.0 <= FAULTY));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_health_check_asks_few_and_a_slow_clock_does_not_let_old_headers_pass_it() {
    let (crowd, client) = Crowd::start(|_| Role::Honest).await;
    let is_alive = async |seconds| {
        tokio::select! {
            header = client.sign_of_life() => header.is_ok(),
            () = pass(seconds) => false,
        }
    };
    assert!(is_alive(20).await);
    pass(10).await;
    *crowd.reads.lock().unwrap() = 0;
    assert!(is_alive(20).await);
    assert!(*crowd.reads.lock().unwrap() < 5);

    crowd.cast(|_| Role::Drips);
    pass(10).await;
    assert!(!is_alive(1).await);
}

#[tokio::test(start_paused = true)]
async fn a_health_check_goes_on_passing_after_the_chains_clocks_have_been_slewed_back() {
    let (crowd, client) = Crowd::start(|_| Role::Honest).await;
    for slewed_ms in [0, 60_000] {
        *crowd.slewed_ms.lock().unwrap() = slewed_ms;
        tokio::select! {
            header = client.sign_of_life() => drop(header.unwrap()),
            () = pass(20) => panic!("the check waits for a time that is a minute away"),
        }
    }
}
