//! Four validators on loopback, any of which can be stopped or made to mistreat venues.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::response::Parts;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Json, Response};
use futures_util::{StreamExt, stream};
use serde_json::Value;
use tempfile::TempDir;
use tidewater_cli::testnet::{Endpoint, Ports};
use tidewater_client::{Client, Options, Sender};
use tidewater_node::{Handle, KeyFile, Node, NodeConfig, save_genesis, wall_clock};
use tidewater_store::Folder;
use tidewater_types::api::{ApiError, BINARY, Code, Frames, Identity, Reply};
use tidewater_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub const VALIDATORS: u16 = 4;
/// Venue 0 keeps accounts 0 to 9, and venue 1 the next ten. Each starts with this much.
pub const BALANCE: u64 = 1000;
/// Far longer than anything takes. It only keeps a broken test from hanging.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const WAIT: Duration = Duration::from_secs(30);

/// How a validator treats venues. Among validators it is always honest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    Honest,
    /// Takes batches, and does nothing with them.
    Sits,
    /// The same, but only with a request that holds these bytes.
    SitsOn(&'static [u8]),
    /// Begins to answer a request that holds these bytes, and does nothing with its batches.
    Loses(&'static [u8]),
    /// Says "retry later" to every batch.
    Busy,
    /// The same so many times, and is then honest.
    BusyFor(usize),
    /// Changes the last byte of every proof.
    Lies,
    /// Serves the true log, one height every two seconds.
    Trickles,
    /// Serves each height of the true log once it is this old, and so at exactly the chain's pace.
    Lags(Duration),
    /// Serves one height of the true log at once, and ends the response two seconds later.
    Lingers,
    /// Answers everything with this status and a megabyte, which begins a frame of 256 MiB.
    Bloats(u16),
    /// Answers every read of venue 0's nonces as it answered the first, which is kept here.
    Stale(Option<&'static [u8]>),
    /// Gives this as its latest header.
    Shows(&'static [u8]),
    /// Answers every submission as it answered the first.
    Repeats(Option<&'static [u8]>),
    /// Gives these replies to one submission, and is then busy.
    OnceThenBusy(&'static [u8]),
    /// Says that it has pruned the height of any nonce, and all of the log.
    Pruned,
    /// Takes this long over each lookup of a nonce, and each request for the log.
    Rummages(Duration),
    /// Takes this long over each read of an account.
    Dawdles(Duration),
    /// Serves one height of the log over a link that all such responses share. Alone it takes 3 s.
    Narrow,
    /// Serves a request for the log only if no other follows it within a second. It counts them here.
    Crowded(usize),
    /// Serves one height of the log, which takes eight seconds to arrive.
    Heavy,
    /// Begins a response to each request for the log, and sends none of its body.
    Stalls,
    /// Answers a lookup for which it has no receipt as one does that is far behind the caller.
    Behind,
}

pub struct Network {
    pub chain: Arc<Chain>,
    folder: TempDir,
    configs: Vec<NodeConfig>,
    nodes: Vec<Option<Node>>,
    manners: Vec<Arc<Mutex<Manner>>>,
    _ports: Ports,
}

pub fn venue_key(venue: u16) -> SecretKey {
    SecretKey::from_seed([100 + venue as u8; 32])
}

pub fn pay(from: u32, to: u32, amount: i64) -> Transaction {
    let posting = |account, delta| Posting { account: AccountId(account), delta };
    Transaction::Settle(vec![posting(from, -amount), posting(to, amount)])
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.expect("it never came to hold");
}

impl Network {
    pub async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(adjust: impl Fn(&mut NodeConfig)) -> Self {
        Self::start_under(Protocol::default(), adjust).await
    }

    pub async fn start_under(protocol: Protocol, adjust: impl Fn(&mut NodeConfig)) -> Self {
        Self::start_by("http", protocol, adjust).await
    }

    pub async fn start_by(
        scheme: &str,
        protocol: Protocol,
        adjust: impl Fn(&mut NodeConfig),
    ) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let key = |id: u16| SecretKey::from_seed([id as u8; 32]);
        let ports = Ports::claim(VALIDATORS.into()).unwrap();
        let config = |(id, endpoint): (u16, Endpoint)| {
            let mut config = NodeConfig {
                genesis: folder.path().join("genesis.toml"),
                key_file: folder.path().join(format!("{id}.key")),
                epochs_file: folder.path().join(format!("{id}.epochs.json")),
                data_dir: folder.path().join(format!("{id}")),
                peer_listen: SocketAddr::new(endpoint.listen, endpoint.port),
                api_listen: SocketAddr::new(endpoint.listen, endpoint.port + 1),
                ..NodeConfig::default()
            };
            adjust(&mut config);
            KeyFile::test(key(id)).save(&config.key_file).unwrap();
            config
        };
        let configs: Vec<_> = (0..).zip(ports.endpoints()).map(config).collect();
        let entry = |(id, config): (u16, &NodeConfig)| ValidatorEntry {
            key: key(id).public(),
            address: config.peer_listen.to_string(),
            api: format!("{scheme}://{}", config.api_listen),
        };
        let accounts = |venue| AccountRange {
            count: 10,
            asset: AssetId(0),
            venue: VenueId(venue),
            balance: BALANCE,
            mandates: None,
            funder: None,
        };
        let genesis = Genesis {
            name: folder.path().display().to_string(),
            test: true,
            open_quota: 100,
            assets: vec!["USD".into()],
            venues: vec![venue_key(0).public(), venue_key(1).public()],
            protocol,
            validators: (0..).zip(&configs).map(entry).collect(),
            accounts: vec![accounts(0), accounts(1)],
            ..Genesis::default()
        };
        save_genesis(&configs[0].genesis, &genesis).unwrap();
        let mut network = Self {
            chain: Arc::new(Chain::new(genesis).unwrap()),
            folder,
            nodes: configs.iter().map(|_| None).collect(),
            manners: configs.iter().map(|_| Arc::new(Mutex::new(Manner::Honest))).collect(),
            configs,
            _ports: ports,
        };
        for id in 0..VALIDATORS {
            let data = Folder::lock(&network.configs[id as usize].data_dir).unwrap();
            tidewater_store::initialise(&data, &network.chain, ValidatorId(id)).unwrap();
            drop(data);
            network.restart(id);
        }
        for id in 0..VALIDATORS {
            network.until_healthy(id).await;
        }
        network
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn address(&self, id: u16) -> SocketAddr {
        self.configs[id as usize].api_listen
    }

    pub fn handle(&self, id: u16) -> Handle {
        self.nodes[id as usize].as_ref().unwrap().handle().clone()
    }

    pub fn stop(&mut self, id: u16) {
        if let Some(node) = self.nodes[id as usize].take() {
            node.stop().unwrap();
        }
    }

    pub fn restart(&mut self, id: u16) {
        self.stop(id);
        let layer = from_fn_with_state(self.manners[id as usize].clone(), behave);
        let config = &self.configs[id as usize];
        let node = Node::start_wrapped(
            config,
            None,
            |validator, _, _| validator,
            |api, _| api.layer(layer),
        );
        self.nodes[id as usize] = Some(node.unwrap());
    }

    /// Waits until the start of `id` asks for its operator, and tells it to go on.
    pub async fn excuse_silent_peers(&self, id: u16) {
        eventually(async || self.handle(id).status().await.unwrap().awaits_operator).await;
        self.nodes[id as usize].as_ref().unwrap().stop_waiting();
    }

    pub fn set_manner(&self, id: u16, manner: Manner) {
        *self.manners[id as usize].lock().unwrap() = manner;
    }

    pub async fn until_healthy(&self, id: u16) {
        eventually(async || self.get(id, "/health").await.0 == 200).await;
    }

    pub async fn client(&self) -> Client {
        self.client_with(Options::default()).await
    }

    pub async fn client_with(&self, options: Options) -> Client {
        Client::connect(self.chain.clone(), options).await.unwrap()
    }

    pub async fn venue(&self, id: u16, options: Options) -> Sender {
        Sender::new(self.client_with(options).await, VenueId(id), venue_key(id), Nonce(0)).unwrap()
    }

    /// Terms for venue 0 that will not expire during a test.
    pub fn terms(&self, first_nonce: u64) -> BatchTerms {
        BatchTerms {
            chain: self.chain.latest().history(),
            venue: VenueId(0),
            first_nonce: Nonce(first_nonce),
            deadline: Some((wall_clock() + 600_000).into()),
            after: None,
        }
    }

    pub fn sign(&self, terms: BatchTerms, transactions: &[Transaction]) -> Batch {
        Batch::sign(&self.chain, &venue_key(0), terms, transactions).unwrap()
    }

    /// One validator's verified replies, in the order of the batches.
    pub async fn submit(&self, id: u16, batches: &[Batch], wait: Duration) -> Vec<Reply> {
        let remote = self.client().await.validator(ValidatorId(id));
        let mut stream = remote.submit(batches.to_vec(), Duration::ZERO, wait).await.unwrap();
        let mut replies = Vec::new();
        while let Some(reply) = stream.next().await.unwrap() {
            replies.push(reply);
        }
        replies.sort_by_key(|(index, _)| *index);
        assert_eq!(replies.len(), batches.len());
        replies.into_iter().map(|(_, reply)| reply).collect()
    }

    pub async fn get(&self, id: u16, path: &str) -> (u16, Value) {
        self.http(id, &format!("GET {path}"), "", &[]).await
    }

    /// A request with no body, over mutual TLS.
    pub async fn ask_as(&self, id: u16, identity: &Identity, line: &str) -> (u16, Value) {
        let socket = TcpStream::connect(self.address(id)).await.unwrap();
        let socket =
            tidewater_client::tls::connect(&self.chain, ValidatorId(id), Some(identity), socket);
        exchange_on(socket.await.unwrap(), line, "", &[]).await
    }

    pub async fn post_json(&self, path: &str, body: &Value) -> (u16, Value) {
        self.http(0, &format!("POST {path}"), "application/json", body.to_string().as_bytes()).await
    }

    pub async fn post_binary(&self, body: &[u8]) -> (u16, Value) {
        self.http(0, "POST /v1/batches", BINARY, body).await
    }

    pub async fn http(&self, id: u16, line: &str, media_type: &str, body: &[u8]) -> (u16, Value) {
        exchange(self.address(id), line, &format!("Content-Type: {media_type}\r\n"), body).await
    }
}

/// A request written by hand, so that it can be as wrong as a test likes.
pub async fn exchange(to: SocketAddr, line: &str, headers: &str, body: &[u8]) -> (u16, Value) {
    exchange_on(TcpStream::connect(to).await.unwrap(), line, headers, body).await
}

pub async fn exchange_on(
    mut socket: impl AsyncReadExt + AsyncWriteExt + Unpin,
    line: &str,
    headers: &str,
    body: &[u8],
) -> (u16, Value) {
    let head = format!("{line} HTTP/1.0\r\n{headers}Content-Length: {}", body.len());
    socket.write_all(&[head.as_bytes(), b"\r\n\r\n", body].concat()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap_or(body.into()))
}

impl Drop for Network {
    fn drop(&mut self) {
        self.nodes.drain(..).flatten().for_each(|node| drop(node.stop()));
    }
}

async fn one_height(mut request: Request, next: Next) -> (Parts, Bytes) {
    *request.uri_mut() = format!("{}&limit=1", request.uri()).parse().unwrap();
    let (head, body) = next.run(request).await.into_parts();
    (head, to_bytes(body, usize::MAX).await.unwrap())
}

async fn behave(
    State(shared): State<Arc<Mutex<Manner>>>,
    mut request: Request,
    next: Next,
) -> Response {
    let manner = *shared.lock().unwrap();
    let is_history = |path: &str| path == "/v1/log" || path.contains("/nonces/");
    match (manner, request.uri().path()) {
        (Manner::Pruned, path) if is_history(path) => {
            (StatusCode::NOT_FOUND, Json(ApiError::new(Code::NotHeld, "pruned"))).into_response()
        }
        (Manner::Rummages(time), path) if is_history(path) => {
            tokio::time::sleep(time).await;
            next.run(request).await
        }
        (Manner::Dawdles(time), path) if path.starts_with("/v1/accounts/") => {
            tokio::time::sleep(time).await;
            next.run(request).await
        }
        (Manner::Narrow, "/v1/log") => {
            static LINK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
            *request.uri_mut() = request.uri().to_string().replace("&limit=1", "").parse().unwrap();
            let (head, body) = one_height(request, next).await;
            let pieces = stream::iter(0..30).then(move |nth| {
                let piece = body.slice(nth * body.len() / 30..(nth + 1) * body.len() / 30);
                async move {
                    let _turn = LINK.lock().await;
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    Ok::<_, Infallible>(piece)
                }
            });
            Response::from_parts(head, Body::from_stream(pieces))
        }
        (Manner::Crowded(earlier), "/v1/log") => {
            *shared.lock().unwrap() = Manner::Crowded(earlier + 1);
            let (head, body) = next.run(request).await.into_parts();
            let when_alone = async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                if *shared.lock().unwrap() != Manner::Crowded(earlier + 1) {
                    std::future::pending::<()>().await;
                }
                to_bytes(body, usize::MAX).await
            };
            Response::from_parts(head, Body::from_stream(stream::once(when_alone)))
        }
        (Manner::Heavy, "/v1/log") => {
            *request.uri_mut() = request.uri().to_string().replace("&limit=1", "").parse().unwrap();
            let (head, body) = one_height(request, next).await;
            let late = tokio::time::sleep(Duration::from_secs(8));
            let late = stream::once(late).map(move |()| Ok::<_, Infallible>(body.clone()));
            Response::from_parts(head, Body::from_stream(late))
        }
        (Manner::Stalls, "/v1/log") => {
            Body::from_stream(stream::pending::<Result<Bytes, Infallible>>()).into_response()
        }
        (Manner::Behind, path) if path.contains("/nonces/") => {
            *request.uri_mut() = format!("{path}?min_height=1000000000").parse().unwrap();
            next.run(request).await
        }
        (Manner::Sits, "/v1/batches") => std::future::pending().await,
        (Manner::SitsOn(bytes), "/v1/batches") => {
            let (head, body) = request.into_parts();
            match to_bytes(body, usize::MAX).await {
                Ok(body) if !body.windows(bytes.len()).any(|at| at == bytes) => {
                    next.run(Request::from_parts(head, body.into())).await
                }
                _ => std::future::pending().await,
            }
        }
        (Manner::Loses(bytes), "/v1/batches") => {
            let (head, body) = request.into_parts();
            match to_bytes(body, usize::MAX).await {
                Ok(body) if !body.windows(bytes.len()).any(|at| at == bytes) => {
                    next.run(Request::from_parts(head, body.into())).await
                }
                _ => {
                    let never = futures_util::stream::pending::<std::io::Result<Vec<u8>>>();
                    Response::new(axum::body::Body::from_stream(never))
                }
            }
        }
        (Manner::Trickles, "/v1/log") => {
            tokio::time::sleep(Duration::from_secs(2)).await;
            *request.uri_mut() = format!("{}&limit=1", request.uri()).parse().unwrap();
            next.run(request).await
        }
        (Manner::Lags(age), "/v1/log") => {
            let (head, body) = one_height(request, next).await;
            let mut frames = Frames::new(body.len());
            frames.push(&body);
            if let Ok(Some(record)) = frames.pop::<HeightRecord>() {
                let has = Duration::from_millis(wall_clock().since(record.header().timestamp));
                tokio::time::sleep(age.saturating_sub(has)).await;
            }
            Response::from_parts(head, Body::from(body))
        }
        (Manner::Lingers, "/v1/log") => {
            let (head, body) = one_height(request, next).await;
            let end = async { tokio::time::sleep(Duration::from_secs(2)).await };
            let chunks = stream::iter([body]).chain(stream::once(end).map(|()| Bytes::new()));
            Response::from_parts(head, Body::from_stream(chunks.map(Ok::<_, Infallible>)))
        }
        (Manner::Bloats(status), _) => {
            let too_long =
                tidewater_types::Protocol::default().most_body_bytes() as u32 + (12 << 20);
            let body = too_long.to_le_bytes().repeat(1 << 18);
            (StatusCode::from_u16(status).unwrap(), body).into_response()
        }
        (Manner::Stale(Some(first)), "/v1/venues/0/nonces") => first.into_response(),
        (Manner::Stale(None), "/v1/venues/0/nonces") => {
            let (head, body) = next.run(request).await.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            *shared.lock().unwrap() = Manner::Stale(Some(body.to_vec().leak()));
            Response::from_parts(head, Body::from(body))
        }
        (Manner::Shows(header), "/v1/headers/latest") => header.into_response(),
        (Manner::Repeats(Some(first)), "/v1/batches") => first.into_response(),
        (Manner::Repeats(None), "/v1/batches") => {
            let (head, body) = next.run(request).await.into_parts();
            let body = to_bytes(body, usize::MAX).await.unwrap();
            *shared.lock().unwrap() = Manner::Repeats(Some(body.to_vec().leak()));
            Response::from_parts(head, Body::from(body))
        }
        (Manner::OnceThenBusy(replies), "/v1/batches") => {
            *shared.lock().unwrap() = Manner::Busy;
            replies.into_response()
        }
        (Manner::Busy | Manner::BusyFor(1..), "/v1/batches") => {
            if let Manner::BusyFor(left) = &mut *shared.lock().unwrap() {
                *left = left.saturating_sub(1);
            }
            let refusal = ApiError::new(Code::RetryLater, "busy");
            (StatusCode::TOO_MANY_REQUESTS, Json(refusal)).into_response()
        }
        (Manner::Lies, path) if path != "/health" => {
            let (head, body) = next.run(request).await.into_parts();
            let mut body = to_bytes(body, usize::MAX).await.unwrap().to_vec();
            body.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            Response::from_parts(head, Body::from(body))
        }
        _ => next.run(request).await,
    }
}
