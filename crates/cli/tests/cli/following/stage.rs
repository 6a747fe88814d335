//! Histories that are made to order, and four stand-in validators that serve whichever they are told.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use axum::Router;
use axum::body::Bytes;
use axum::extract::Query;
use axum::http::{StatusCode, Uri};
use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::service::TowerToHyperService;
use serde_json::Value;
use tempfile::TempDir;
use tidewater_client::{Client, Options, Venue};
use tidewater_ledger::{Block, Executed, State, reference};
use tidewater_node::{save_genesis, wall_clock};
use tidewater_types::api::*;
use tidewater_types::*;
use tokio::net::TcpListener;

/// Validator 0 answers at once, and the others after this. So clients ask validator 0 first.
const DISTANCE: Duration = Duration::from_millis(40);

/// The id with which [`Branch::reopen`] reopens in epoch 1.
pub const REOPENED_AT: u64 = 100;

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

pub fn venue_key() -> SecretKey {
    key(100)
}

pub fn other_key() -> SecretKey {
    key(101)
}

pub fn payment() -> Transaction {
    serde_json::from_str(r#"{"settle": [[0, -5], [1, 5]]}"#).unwrap()
}

/// One history of the chain, with the hand-overs that its validators know of. Clones share it.
#[derive(Clone)]
pub struct Branch(Arc<Mutex<Heights>>);

struct Heights {
    chain: Chain,
    records: Vec<HeightRecord>,
    state: State,
    pruned_below: u64,
    stalls_at: u64,
    is_awaited: bool,
    ahead_ms: u64,
    gives_paths: bool,
    keeps_time: bool,
    /// Why each batch that it was sent was dropped, if it was.
    drops: Vec<DropReason>,
}

impl Branch {
    fn new(genesis: &Genesis) -> Self {
        let (chain, state) = (Chain::new(genesis.clone()).unwrap(), State::genesis(genesis));
        let (records, is_awaited) = (Vec::new(), false);
        let heights = Heights {
            chain,
            records,
            state,
            pruned_below: 1,
            stalls_at: u64::MAX,
            is_awaited,
            ahead_ms: 0,
            gives_paths: false,
            keeps_time: false,
            drops: Vec::new(),
        };
        Self(Arc::new(heights.into()))
    }

    fn lock(&self) -> MutexGuard<'_, Heights> {
        self.0.lock().unwrap()
    }

    pub fn height(&self) -> u64 {
        self.lock().records.len() as u64
    }

    pub fn digest(&self) -> Digest {
        self.lock().chain.latest().epoch_id()
    }

    /// Whether its log has been asked for from beyond its end.
    pub fn is_awaited(&self) -> bool {
        self.lock().is_awaited
    }

    /// Adds empty heights.
    pub fn idle(&self, count: usize) -> Self {
        (0..count).for_each(|_| _ = self.lock().add(Vec::new()));
        self.clone()
    }

    /// Adds empty heights, a millisecond apart from `first` on.
    pub fn idle_from(&self, first: Time, count: u64) {
        let mut heights = self.lock();
        let chain = heights.chain.latest();
        (0..count).for_each(|step| _ = heights.add_at(&chain, first + step, Vec::new()));
    }

    /// Adds a height with one payment, under this id.
    pub fn pay(&self, id: u64) -> Self {
        self.commit(id, &[payment()])
    }

    /// Adds a height in which the venue reopens, above every id that a test has sent.
    pub fn reopen(&self) -> Self {
        let id = REOPENED_AT * self.lock().chain.latest().epoch().0;
        self.commit(id, &[Transaction::Reopen {}])
    }

    /// Has it add an empty height for anyone who waits for the present.
    pub fn keep_time(&self) -> Self {
        self.lock().keeps_time = true;
        self.clone()
    }

    pub fn records(&self) -> Vec<HeightRecord> {
        self.lock().records.clone()
    }

    /// How many of the batches that it was sent have met a hold.
    pub fn held_count(&self) -> usize {
        self.lock().drops.iter().filter(|&&reason| reason == DropReason::OnHold).count()
    }

    /// A proof of an account, at the last height.
    pub fn account(&self, id: u32) -> AccountRead {
        self.lock().account(id)
    }

    /// The last height's first batch.
    pub fn batch(&self) -> Batch {
        self.lock().records.last().unwrap().batches[0].clone()
    }

    /// Adds a height that tries a batch, and says whether that has committed.
    pub fn tries(&self, batch: Batch) -> bool {
        let mut heights = self.lock();
        let chain = heights.chain.latest();
        heights.add_at(&chain, Time { ms: wall_clock(), ..chain.first_time() }, vec![batch]);
        !heights.records.last().unwrap().results.is_empty()
    }

    /// Has it commit no batch that it is sent above this height.
    pub fn stall_at(&self, height: u64) {
        self.lock().stalls_at = height;
    }

    /// Adds a height with one batch, under this id.
    pub fn commit(&self, id: u64, transactions: &[Transaction]) -> Self {
        let mut heights = self.lock();
        let terms = BatchTerms {
            chain: heights.chain.latest().history(),
            venue: VenueId(0),
            first_nonce: *Nonce::all_of(id).start(),
            deadline: None,
            after: None,
        };
        let batch = Batch::sign(&heights.chain, &venue_key(), terms, transactions).unwrap();
        heights.add(vec![batch]);
        self.clone()
    }

    /// Stamps later heights as they look to a client whose clock is this slow.
    pub fn run_ahead(&self, ms: u64) {
        self.lock().ahead_ms = ms;
    }

    /// Has it anchor old heights by paths, and by nothing else.
    pub fn give_paths(&self) -> Self {
        self.lock().gives_paths = true;
        self.clone()
    }

    pub fn prune_below(&self, height: u64) {
        self.lock().pruned_below = height;
    }

    /// Another history, which is the same up to `height`.
    pub fn fork_at(&self, height: u64) -> Self {
        let ours = self.lock();
        let fork = Self::new(ours.chain.genesis());
        let mut theirs = fork.lock();
        theirs.chain.follow_all(&ours.chain.hand_overs()).unwrap();
        for record in &ours.records[..height as usize] {
            let chain = theirs.chain.place(record.header()).unwrap();
            theirs.add_at(&chain, record.header().time(), record.batches.clone());
        }
        drop(theirs);
        fork
    }

    /// The history that goes on from `base` in a new epoch. This one knows nothing of it.
    pub fn hand_over_at(&self, base: u64, gives_up: bool) -> Self {
        let next = self.fork_at(base);
        next.hand_over(gives_up);
        next
    }

    /// Ends its epoch at its last height.
    pub fn hand_over(&self, gives_up: bool) {
        self.hand_over_by(|plan| Plan { gives_up, ..plan });
    }

    /// Founds a council, whose decree then gives validator 3's seat to a key that never answers.
    pub fn retire_a_key(&self) {
        let (councillor, heir) = (key(200), key(201));
        let contribution = |key, role| Contribution::sign(key, KeyUse::Test, role);
        self.hand_over_by(|mut plan| {
            let members = vec![Member { key: councillor.public(), name: Default::default() }];
            (plan.charter.threshold, plan.charter.councillors) = (1, members);
            plan
        });
        let chain = self.idle(1).lock().chain.latest();
        let ValidatorEntry { address, api, .. } = chain.entry(ValidatorId(3)).clone();
        let mut decree = Decree {
            chain: chain.id(),
            serial: 1,
            hand_over: chain.epoch_id(),
            deadline: Time::MAX,
            orders: vec![Order::Unseat(ValidatorId(3)), Order::Seat(ValidatorId(4))],
            contributions: vec![contribution(
                &heir,
                tidewater_types::Role::Validator { address, api },
            )],
            signatures: Vec::new(),
        };
        decree.sign(0, &councillor);
        let online = Online { decree: decree.into(), leader: ValidatorId(0) };
        self.hand_over_by(|plan| Plan::online(&chain, plan.base, online).unwrap());
    }

    /// Ends its epoch with a plan of the caller's.
    pub fn hand_over_by(&self, amend: impl FnOnce(Plan) -> Plan) {
        let heights = self.lock();
        let (chain, base) = (&heights.chain, *heights.records.last().unwrap().header());
        let plan = amend(Plan::after(chain, base));
        let validators = [1, 2, 3].map(|id| (ValidatorId(id.into()), plan.sign(chain, &key(id))));
        let hand_over = HandOver { plan, validators: validators.into(), councillors: Vec::new() };
        chain.follow(hand_over.into()).unwrap();
    }
}

impl Heights {
    fn add(&mut self, batches: Vec<Batch>) -> Option<DropReason> {
        // As on a real chain, a height's time is before that of any client that starts after it.
        self.add_at(&self.chain.latest(), (wall_clock() + self.ahead_ms - 1).into(), batches)
    }

    /// Says why it dropped a batch, if it did.
    fn add_at(&mut self, chain: &Chain, time: Time, batches: Vec<Batch>) -> Option<DropReason> {
        let last = self.records.last().map(HeightRecord::header);
        self.state.enter_epoch(chain);
        let extension = chain.extension_after(last, self.state.leave_header(last));
        let extension =
            extension.map(|it| Extension { setbacks: it.setbacks.max(time.setbacks), ..it });
        let first_position = last.map(Header::next_position).unwrap_or_default();
        let block = Block { time, first_position, batches: &batches };
        let Executed { results, dropped } = reference::execute(&mut self.state, block);
        let header = Header {
            height: Height(self.records.len() as u64 + 1),
            previous: last.map_or(chain.id(), Header::digest),
            timestamp: time.ms,
            first_position,
            transactions: results.iter().map(|result| result.outcomes.len() as u64).sum(),
            order: Batch::order_digest(&batches),
            results: HeightRecord::results_tree(&results).root(),
            state: self.state.root(),
            resume: Header::resume_digest(&[]),
            extension,
        };
        let sign =
            |id| (ValidatorId(u16::from(id)), key(id).sign(Kind::Header, chain, header.digest()));
        let certificate =
            Certificate { descendants: Vec::new(), signatures: [0, 1].map(sign).into() };
        let certified = Arc::new(CertifiedHeader { header, certificate });
        self.records.push(HeightRecord { certified, resume: Bytes::new(), batches, results });
        dropped.first().map(|it| it.1)
    }

    fn account(&self, id: u32) -> AccountRead {
        let certified = self.records.last().unwrap().certified.clone();
        AccountRead { certified, proof: self.state.prove_account(AccountId(id)) }
    }

    fn history_page(&self, paging: Paging, number: u64) -> HistoryPage {
        let digest = |height: u64| self.records[height as usize - 1].header().digest();
        let digests = |number| Vec::from_iter(paging.heights(number).map(digest));
        let roots = (0..paging.count()).map(|number| MerkleTree::new(digests(number)).root());
        HistoryPage {
            digests: digests(number),
            path: MerkleTree::new(roots.collect()).path(number as usize),
        }
    }

    fn record(&self, height: u64) -> Option<&HeightRecord> {
        self.records.get(height.checked_sub(1)? as usize).filter(|_| height >= self.pruned_below)
    }

    /// `Some(None)` if one of the nonces is used, and its receipt is pruned.
    fn receipt(&self, venue: VenueId, nonces: RangeInclusive<Nonce>) -> Option<Option<Receipt>> {
        self.records.iter().find_map(|record| {
            let index = record.results.iter().position(|it| it.took(venue, nonces.clone()))?;
            let receipt = record.receipt(&HeightRecord::results_tree(&record.results), index);
            Some(self.record(record.height().0).map(|_| receipt))
        })
    }

    fn expiry(&mut self, venue: VenueId) -> Answer {
        if self.records.last().unwrap().header().epoch() < self.chain.latest().epoch() {
            self.add(Vec::new());
        }
        Answer::Expired(self.leaf(venue))
    }

    fn leaf(&self, venue: VenueId) -> NonceRead {
        let certified = self.records.last().unwrap().certified.clone();
        NonceRead { certified, proof: self.state.prove_nonces(venue).unwrap() }
    }

    fn submit(&mut self, batches: Vec<Batch>) -> Vec<u8> {
        let (mut encoder, mut out) = (ReplyEncoder::default(), Vec::new());
        for (index, batch) in batches.into_iter().enumerate() {
            let (venue, nonces, digest) = (batch.terms().venue, batch.nonces(), batch.digest());
            if self.receipt(venue, nonces.clone()).is_none() {
                if self.records.len() as u64 >= self.stalls_at {
                    encoder.put(index, Reply::NotFinal(Progress::Pending), &mut out);
                    continue;
                }
                if batch.check_history(&self.chain.latest()).is_err() {
                    encoder.put(index, Reply::Final(self.expiry(venue)), &mut out);
                    continue;
                }
                if let Some(reason) = self.add(vec![batch]) {
                    self.drops.push(reason);
                    let reply = match reason {
                        DropReason::Expired => Reply::Final(self.expiry(venue)),
                        _ => Reply::NotFinal(Progress::Dropped(reason)),
                    };
                    encoder.put(index, reply, &mut out);
                    continue;
                }
            }
            let answer =
                self.receipt(venue, nonces).flatten().map(|it| Answer::from_receipt(it, digest));
            encoder.put(
                index,
                answer.map_or(Reply::NotFinal(Progress::NotHeld), Reply::Final),
                &mut out,
            );
        }
        out
    }

    /// The body of the response, or `None` for `not_held`.
    fn answer(
        &mut self,
        signer: u8,
        path: &str,
        query: &HashMap<String, String>,
        body: &Bytes,
    ) -> Option<Vec<u8>> {
        let number = |name: &str| query[name].parse::<u64>().unwrap();
        let is_ahead = |heights: &Self| {
            query.contains_key("min_height") && number("min_height") > heights.records.len() as u64
        };
        if self.keeps_time && (query.contains_key("fresh") || is_ahead(self)) {
            self.add(Vec::new());
        }
        let latest = self.records.last().map(|record| record.certified.clone());
        if is_ahead(self) {
            return None;
        }
        Some(match Vec::from_iter(path.split('/').skip(2))[..] {
            [] | ["witness"] => Vec::new(),
            ["status"] => format!(r#"{{"chain": "{}"}}"#, self.chain.id()).into(),
            ["epochs"] => {
                let after = serde_json::from_value(query["after"].as_str().into()).unwrap();
                Epochs {
                    hand_overs: first_page(self.chain.hand_overs_after(after), Epochs::PAGE_BYTES),
                }
                .encode()
                .into()
            }
            ["epochs", "confirmation"] => {
                let [after, challenge] = ["after", "challenge"]
                    .map(|name| serde_json::from_value(query[name].as_str().into()).unwrap());
                Confirmation::sign(&self.chain, &key(signer), after, challenge).encode().into()
            }
            ["epochs", epoch, "history", height] if self.gives_paths => {
                let paging =
                    Paging::of(&self.chain, &self.chain.end_of(Epoch(epoch.parse().ok()?))?)?;
                self.history_page(paging, paging.page_of(Height(height.parse().ok()?))?)
                    .encode()
                    .into()
            }
            ["headers", "latest"] => latest?.encode().into(),
            ["headers", height] => self.record(height.parse().ok()?)?.certified.encode().into(),
            ["ancestors", top] if !self.gives_paths => {
                let header = |below| Some(*self.record(top.parse::<u64>().ok()? - below)?.header());
                (0..number("limit")).map(header).collect::<Option<Vec<_>>>()?.encode().into()
            }
            ["log"] if number("from_height") < self.pruned_below => return None,
            ["log"] => {
                self.is_awaited |= number("from_height") > self.records.len() as u64;
                let mut out = Vec::new();
                let records = (number("from_height")..).map_while(|height| self.record(height));
                records.for_each(|record| put_frame(record, &mut out));
                out
            }
            ["venues", venue, "nonces"] => self.leaf(VenueId(venue.parse().ok()?)).encode().into(),
            ["venues", venue, "nonces", nonce] => {
                let (venue, nonce) = (VenueId(venue.parse().ok()?), Nonce(nonce.parse().ok()?));
                match self.receipt(venue, nonce..=nonce) {
                    Some(receipt) => Lookup::Committed(receipt?).encode().into(),
                    None => Lookup::Unused(self.leaf(venue)).encode().into(),
                }
            }
            ["venues", _, "seen"] => br#"{"first_fresh_id": 0}"#.into(),
            ["council"] => CouncilRead { certified: latest?, proof: self.state.prove_council()? }
                .encode()
                .into(),
            ["accounts", id] => self.account(id.parse().ok()?).encode().into(),
            ["pages", list] => {
                let pages = Vec::from_iter(list.split(',').map(|page| page.parse().unwrap()));
                (latest?, self.state.prove_pages(&pages)).encode().into()
            }
            ["batches"] => self.submit(Wire::decode(body).unwrap()),
            _ => return None,
        })
    }
}

/// What a stand-in validator does.
#[derive(Clone)]
pub enum Role {
    Serves(Branch),
    /// It never answers.
    Silent,
    /// It fails every request at once.
    Down,
    /// It serves a branch's heights, and never answers a question about hand-overs.
    Withholds(Branch),
    /// It serves a branch, whose newest hand-over it shows with too few signatures.
    Invents(Branch),
    /// It serves a branch from a validator's address. It lacks the key, and has an old confirmation.
    Replays(Branch),
    /// It serves a branch, but says that it holds none of the log.
    Pruned(Branch),
    /// It serves a branch, and counts the requests for the log.
    Counts(Branch, Arc<AtomicUsize>),
    /// It serves a branch, and takes this long to find a receipt or a height.
    Rummages(Branch, Duration),
    /// It serves a branch, but tells of each read of an account, and never answers it.
    HidesAccounts(Branch, Arc<tokio::sync::Notify>),
    /// It serves a branch, and says that it has seen every venue's ids below this one.
    HasSeen(Branch, u64),
    /// It serves a branch, as a release that keeps no note of the ids that it has seen.
    KeepsNoNote(Branch),
}

impl Role {
    async fn answer(
        self,
        signer: u8,
        uri: Uri,
        mut query: HashMap<String, String>,
        body: Bytes,
    ) -> (StatusCode, Vec<u8>) {
        let is_of_epochs = uri.path().starts_with("/v1/epochs");
        let is_of_log = uri.path() == "/v1/log";
        if let Self::Counts(_, requests) = &self {
            requests.fetch_add(is_of_log.into(), Ordering::Relaxed);
        }
        if let Self::Rummages(_, time) = &self
            && (is_of_log || uri.path().contains("/nonces/"))
        {
            tokio::time::sleep(*time).await;
        }
        let answer = match self {
            Self::Pruned(_) if is_of_log => None,
            Self::HasSeen(_, first) if uri.path().ends_with("/seen") => {
                Some(format!(r#"{{"first_fresh_id": {first}}}"#).into())
            }
            Self::KeepsNoNote(_) if uri.path().ends_with("/seen") => {
                let unknown = ApiError::new(Code::UnknownPath, "no such path");
                return (StatusCode::NOT_FOUND, serde_json::to_vec(&unknown).unwrap());
            }
            Self::Down => return (StatusCode::BAD_GATEWAY, Vec::new()),
            Self::Silent => std::future::pending().await,
            Self::Withholds(_) if is_of_epochs => std::future::pending().await,
            Self::HidesAccounts(_, asked) if uri.path().starts_with("/v1/accounts") => {
                asked.notify_one();
                std::future::pending().await
            }
            Self::Invents(branch) if is_of_epochs => {
                let mut hand_overs = branch.lock().chain.hand_overs();
                Arc::make_mut(hand_overs.last_mut().unwrap()).validators.pop();
                let signature = Signature::BLANK;
                Some(match query.contains_key("challenge") {
                    true => Confirmation { hand_overs, signature }.encode().into(),
                    false => Epochs { hand_overs }.encode().into(),
                })
            }
            Self::Replays(branch) => {
                query.insert("challenge".into(), Digest::default().to_string());
                branch.lock().answer(signer, uri.path(), &query, &body)
            }
            Self::Serves(branch)
            | Self::Withholds(branch)
            | Self::Invents(branch)
            | Self::Pruned(branch)
            | Self::HasSeen(branch, _)
            | Self::KeepsNoNote(branch)
            | Self::Rummages(branch, _)
            | Self::HidesAccounts(branch, _)
            | Self::Counts(branch, _) => branch.lock().answer(signer, uri.path(), &query, &body),
        };
        let not_held = || serde_json::to_vec(&ApiError::new(Code::NotHeld, "not held")).unwrap();
        answer.map_or_else(|| (StatusCode::NOT_FOUND, not_held()), |body| (StatusCode::OK, body))
    }
}

pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub struct Stage {
    genesis: Genesis,
    roles: Arc<Mutex<Vec<Role>>>,
    folder: TempDir,
}

impl Stage {
    /// Starts the validators, which all serve the branch that is returned. It has two empty heights.
    pub async fn start() -> (Self, Branch) {
        Self::named("following").await
    }

    /// The same on a chain of this name.
    pub async fn named(name: &str) -> (Self, Branch) {
        Self::of_protocol(name, protocol::VERSION).await
    }

    pub async fn of_protocol(name: &str, protocol_version: u32) -> (Self, Branch) {
        let ledger = "assets = ['USD', 'EUR']\nvenues = 2\nopen_quota = 2\n\
                      [[accounts]]\ncount = 2\nvenue = 0\nasset = 0\nbalance = 1000\n\
                      [[accounts]]\ncount = 1\nvenue = 0\nasset = 1\nbalance = 1000";
        Self::of_ledger(name, protocol_version, ledger).await
    }

    pub async fn of_ledger(name: &str, protocol_version: u32, ledger: &str) -> (Self, Branch) {
        let (roles, mut validators) = (Arc::new(Mutex::new(vec![Role::Silent; 4])), Vec::new());
        for id in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap().to_string();
            let api = format!("http://{address}");
            validators.push(ValidatorEntry { key: key(id).public(), address, api });
            tokio::spawn(serve(listener, id.into(), roles.clone()));
        }
        let folder = TempDir::new().unwrap();
        std::fs::write(folder.path().join("ledger.toml"), ledger).unwrap();
        let ledger = tidewater_node::load_ledger(&folder.path().join("ledger.toml")).unwrap();
        let genesis =
            ledger.test_genesis(name, vec![venue_key().public(), other_key().public()], validators);
        let genesis = Genesis { protocol_version, ..genesis };
        save_genesis(&folder.path().join("genesis.toml"), &genesis).unwrap();
        let (branch, stage) = (Branch::new(&genesis).idle(2), Self { genesis, roles, folder });
        stage.serve(&branch);
        (stage, branch)
    }

    /// Has every validator serve this branch.
    pub fn serve(&self, branch: &Branch) {
        self.roles.lock().unwrap().fill(Role::Serves(branch.clone()));
    }

    pub fn cast(&self, validator: usize, role: Role) {
        self.roles.lock().unwrap()[validator] = role;
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A chain that knows only its genesis.
    pub fn chain(&self) -> Arc<Chain> {
        Chain::new(self.genesis.clone()).unwrap().into()
    }

    pub async fn client(&self) -> Client {
        Client::connect(self.chain(), Options::default()).await.unwrap()
    }

    /// The venue, with a new client and the same journal each time.
    pub async fn venue(&self) -> Venue {
        Venue::open(self.client().await, VenueId(0), venue_key(), &self.path("journal")).unwrap()
    }

    /// Starts a command, which is killed when the value is dropped.
    pub fn spawn(&self, line: &str) -> Running {
        Running(self.command(line).spawn().unwrap())
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidewater"));
        command.args(line.split(' ')).arg("--json").current_dir(&self.folder);
        command
    }

    /// Runs a command, and returns the last line that it prints.
    pub async fn run(&self, line: &str) -> Value {
        let mut command = self.command(line);
        let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
        let last = output.stdout.trim_ascii_end().rsplit(|&byte| byte == b'\n').next().unwrap();
        serde_json::from_slice(last).unwrap_or_else(|_| panic!("{line}: {output:?}"))
    }

    pub async fn succeeds(&self, line: &str) -> Value {
        let report = self.run(line).await;
        assert!(report["error"].is_null(), "{line}: {report}");
        report
    }

    pub async fn fails(&self, line: &str, code: &str) {
        let report = self.run(line).await;
        assert_eq!(report["error"]["code"], code, "{line}: {report}");
    }
}

async fn serve(listener: TcpListener, id: usize, roles: Arc<Mutex<Vec<Role>>>) {
    let answer = move |uri: Uri, Query(query): Query<HashMap<String, String>>, body: Bytes| async move {
        // Taken on arrival, so that a spare copy of a paid batch cannot reach the next branch.
        let role = roles.lock().unwrap()[id].clone();
        tokio::time::sleep(if id == 0 { Duration::ZERO } else { DISTANCE }).await;
        role.answer(id as u8, uri, query, body).await
    };
    let service = TowerToHyperService::new(Router::new().fallback(answer));
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        let server = http2::Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()));
    }
}
