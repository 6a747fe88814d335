//! One real validator of 150, with a limit set on the memory of its process.
//!
//! The test speaks for its peers. Fifty serve it the costliest ledger that sixty venues can make, and then a later
//! checkpoint of that, so that it holds two. Meanwhile 49 liars leave their longest messages unfinished, and ask for
//! pieces that they never read. Then it is killed, and starts again.
#![cfg(target_os = "linux")]

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_consensus::dag::Selection;
use tidewater_consensus::{Graph, Orderer, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_ledger::{State, rules};
use tidewater_node::{Emulation, KeyFile, NodeConfig, save_genesis};
use tidewater_transport::{Emulator, Event, Greeter, Mesh};
use tidewater_types::{
    AccountId, Batch, Certificate, CertifiedHeader, Chain, Digest, Extension, Frontier, Genesis,
    Header, Height, HeightRecord, Kind, LedgerFile, Outcome, Outline, Position, Round, SecretKey,
    Timestamp, Transaction, ValidatorEntry, ValidatorId, VenueId, Versions, Wire,
};
use tidewater_validator::{
    Answer, History, Item, MAX_MESSAGE_BYTES, Message, RIPE_AFTER, Reply, Request, serve,
};

/// Half of what `docs/operators/starting.md` says to allow. It limits the address space, which is
/// more than is resident.
const LIMIT_BYTES: u64 = 4 << 30;
const SIZE: u16 = 150;
const VENUES: u16 = 60;
const NODE: ValidatorId = ValidatorId(0);
/// Those before it are down, and those from `FIRST_LIAR` on lie.
const FIRST_UP: u16 = 51;
const FIRST_LIAR: u16 = 101;
const HEIGHTS: [Height; 2] = [Height(10_000), Height(20_000)];
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(900);

#[test]
fn liars_on_every_link_keep_a_validator_within_the_rows_for_links() {
    /// The program with its warm heap, the three rows of
    /// `journal/measurements/the-sum-of-the-limits-on-memory.md` that these liars can fill, and the
    /// ledgers.
    const MOST_MB: u64 = 180 + 152 + 8 + 188 + 40;
    let peaks_mb = peaks_mb(4000, 1000);
    assert!(peaks_mb.iter().all(|&peak| peak <= MOST_MB), "{peaks_mb:?} MB");
}

#[test]
#[ignore = "it takes 7 GB, so only CI runs it"]
fn the_costliest_ledger_of_twenty_million_accounts_fits_the_limit() {
    peaks_mb(333_334, Genesis::default_open_quota());
}

fn key(seed: u16) -> SecretKey {
    SecretKey::from_seed([seed as u8; 32])
}

/// The most that the validator had resident by the end of each checkpoint, and in its second life.
fn peaks_mb(accounts_of_a_venue: u32, open_quota: u64) -> Vec<u64> {
    let listeners =
        Vec::from_iter((FIRST_UP..SIZE).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    // The peers do not know each other's addresses, so each links only to the validator.
    let genesis = |known: &[TcpListener]| {
        let entry = |id: u16| {
            let listener = id.checked_sub(FIRST_UP).and_then(|at| known.get(usize::from(at)));
            let address = listener
                .map_or(format!("127.0.1.{id}:1"), |it| it.local_addr().unwrap().to_string());
            ValidatorEntry { key: key(id).public(), address, api: format!("http://api-{id}:1") }
        };
        let range = |venue| {
            format!("{{ count = {accounts_of_a_venue}, asset = 0, venue = {venue}, balance = 1 }},")
        };
        let ranges = String::from_iter((0..VENUES).map(range));
        let ledger = format!(
            "venues = {VENUES}\nassets = ['USD']\nopen_quota = {open_quota}\naccounts = [{ranges}]"
        );
        let venues = (0..VENUES).map(|venue| key(SIZE + venue).public()).collect();
        let ledger: LedgerFile = toml::from_str(&ledger).unwrap();
        ledger.test_genesis("memory", venues, (0..SIZE).map(entry).collect())
    };
    let chain = Arc::new(Chain::new(genesis(&[])).unwrap());
    let (folder, any_port) = (tempfile::tempdir().unwrap(), ([127, 0, 0, 1], 0).into());
    let mut config =
        NodeConfig { peer_listen: any_port, api_listen: any_port, ..Default::default() };
    let config_file = folder.path().join("config.toml");
    config.save(&config_file).unwrap();
    config.resolve(folder.path());
    save_genesis(&config.genesis, &genesis(&listeners)).unwrap();
    KeyFile::test(key(NODE.0)).save(&config.key_file).unwrap();

    let peers = Peers::new(&chain, accounts_of_a_venue);
    let mesh = |(id, listener): (u16, TcpListener)| {
        listener.set_nonblocking(true).unwrap();
        let uplink_mbit = if id < FIRST_LIAR { 1000 } else { 20 };
        let config = NodeConfig { uplink_mbit, ..Default::default() };
        let (greeter, emulator) =
            (Greeter::new(Versions::IN_GREETINGS), Emulator::new(&Emulation::default()).unwrap());
        Mesh::new(&chain, ValidatorId(id), &key(id), greeter, listener, &config, emulator).unwrap()
    };
    let mut honest = Vec::from_iter((FIRST_UP..).zip(listeners).map(mesh));
    let mut liars = honest.split_off((FIRST_LIAR - FIRST_UP).into());

    std::thread::scope(|scope| {
        let _over = Over(&peers.is_over);
        scope.spawn(|| peers.serve(&mut honest));
        scope.spawn(|| peers.lie(&mut liars));
        let (mut node, mut peaks) = (Node::start(&config_file), Vec::new());
        for (nth, height) in HEIGHTS.into_iter().enumerate() {
            peers.offered.store(nth, Relaxed);
            let is_written = |file: std::fs::DirEntry| {
                let name = file.file_name().into_string().unwrap();
                name.starts_with(&format!("checkpoint-{:012}.", height.0))
                    && !name.ends_with(".unfinished")
            };
            let files = || std::fs::read_dir(&config.data_dir).into_iter().flatten().flatten();
            node.runs_until(|| files().any(is_written));
            let waves = peers.waves.load(Relaxed);
            node.runs_until(|| peers.waves.load(Relaxed) > waves + 1);
            peaks.push(node.peak_mb());
        }
        drop(node);
        peers.greeted_at.store(0, Relaxed);
        let mut node = Node::start(&config_file);
        node.runs_until(|| peers.greeted_at.load(Relaxed) == HEIGHTS[1].0);
        peaks.push(node.peak_mb());
        peaks
    })
}

/// The validator's process. Dropping this kills it.
struct Node(Child);

impl Node {
    fn start(config: &Path) -> Self {
        let program = Path::new(env!("CARGO_BIN_EXE_tidewater-lab")).with_file_name("tidewater");
        let limited = format!(r#"ulimit -v {} && exec "$0" node --config "$1""#, LIMIT_BYTES >> 10);
        let mut command = Command::new("sh");
        command.arg("-c").arg(limited).arg(program).arg(config).stdout(Stdio::null());
        // Address space is otherwise reserved by the gigabyte, and 64 MB for each thread.
        command.env("MIMALLOC_ARENA_RESERVE", "128MiB").env("MALLOC_ARENA_MAX", "1");
        Self(command.env("TIDEWATER_LOG", "error").spawn().unwrap())
    }

    fn runs_until(&mut self, holds: impl Fn() -> bool) {
        let started = Instant::now();
        while !holds() {
            assert_eq!(self.0.try_wait().unwrap(), None, "the validator has died");
            assert!(started.elapsed() < PATIENCE, "the validator got no further");
            sleep(Duration::from_millis(50));
        }
    }

    fn peak_mb(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.0.id())).unwrap();
        let [resident, mapped] = ["VmHWM:", "VmPeak:"].map(|field| {
            let kib = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
            kib.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024 / 1_000_000
        });
        println!("at most {resident} MB resident, and {mapped} MB of address space");
        resident
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Ends the peers' threads, even on a panic.
struct Over<'a>(&'a AtomicBool);

impl Drop for Over<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Two checkpoints of one state, and how far the run has come.
#[derive(Default)]
struct Peers {
    records: Vec<Arc<HeightRecord>>,
    /// What shows each of those to be ripe.
    later: Vec<Arc<HeightRecord>>,
    manifest: Bytes,
    pieces: Vec<Bytes>,
    /// Which of them is the newest.
    offered: AtomicUsize,
    /// The height that the validator last said it had.
    greeted_at: AtomicU64,
    /// How often the liars have attacked.
    waves: AtomicUsize,
    is_over: AtomicBool,
}

impl Peers {
    fn new(chain: &Chain, accounts_of_a_venue: u32) -> Self {
        let mut state = costliest_state(chain.genesis(), accounts_of_a_venue);
        let (root, resume) = (state.root(), first_resume(chain));
        let later = HEIGHTS.map(|height| record(chain, height + RIPE_AFTER, root, &resume)).into();
        let records = HEIGHTS.map(|height| record(chain, height, root, &resume)).into();
        let manifest = state.begin_snapshot();
        let pieces = std::iter::from_fn(|| Some(state.next_piece()?.1)).collect();
        Self { records, later, manifest, pieces, ..Self::default() }
    }

    fn serve(&self, meshes: &mut [Mesh]) {
        for turn in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let nth = self.offered.load(Relaxed);
            let height = HEIGHTS[nth];
            for mesh in meshes.iter_mut() {
                if turn % 100 == 0 {
                    send(mesh, Message::Progress { height, round: Round(0) }.encode());
                    send(mesh, Message::Witness(self.later[nth].certified.clone()).encode());
                }
                for event in turn_of(mesh) {
                    let Event::Message(_, message) = event else { continue };
                    match Message::decode(&message).unwrap() {
                        Message::Request(request) => {
                            serve(request, self).into_iter().for_each(|reply| send(mesh, reply))
                        }
                        Message::Progress { height, .. } => {
                            self.greeted_at.store(height.0, Relaxed)
                        }
                        _ => {}
                    }
                }
            }
            sleep(Duration::from_millis(2));
        }
    }

    /// Each liar sends nine tenths of a long message and asks for pieces, and then all are silent for a second.
    fn lie(&self, meshes: &mut [Mesh]) {
        let bytes = vec![7; MAX_MESSAGE_BYTES - 64].into();
        let long = Message::Reply(Reply::of(0, vec![Answer::Whole(bytes)])).encode();
        while !self.is_over.load(Relaxed) {
            meshes.iter_mut().for_each(|mesh| send(mesh, long.clone()));
            let sent = |mesh: &Mesh| mesh.traffic().sent_bytes - mesh.traffic().lost_bytes;
            let ends =
                Vec::from_iter(meshes.iter().map(|it| sent(it) + long.len() as u64 * 9 / 10));
            let until = Instant::now() + Duration::from_millis(1500);
            while Instant::now() < until {
                let busy = meshes.iter_mut().zip(&ends).filter(|(mesh, end)| sent(mesh) < **end);
                busy.for_each(|(mesh, _)| drop(turn_of(mesh)));
                sleep(Duration::from_millis(1));
            }
            for (mesh, id) in meshes.iter_mut().zip(0..) {
                for height in HEIGHTS.into_iter().cycle().take(4) {
                    let request = Request::of(id, Item::Piece(height, 0));
                    send(mesh, Message::Request(request).encode());
                }
                mesh.flush(Instant::now());
            }
            sleep(Duration::from_secs(1));
            self.waves.fetch_add(1, Relaxed);
        }
    }
}

impl History for Peers {
    fn height(&self, _: Height) -> Option<Arc<HeightRecord>> {
        None
    }

    fn checkpoint(&self, height: Height) -> Option<(Arc<HeightRecord>, Bytes)> {
        let record = self.records.iter().find(|record| record.height() == height)?.clone();
        Some((record, [frontier_before(height).encode(), self.manifest.clone()].concat().into()))
    }

    fn piece(&self, _: Height, index: u32) -> Option<Bytes> {
        self.pieces.get(index as usize).cloned()
    }
}

fn send(mesh: &mut Mesh, message: Bytes) {
    let lane = Message::lane(&message);
    mesh.send(NODE, message, lane, Instant::now());
}

fn turn_of(mesh: &mut Mesh) -> Vec<Event> {
    mesh.flush(Instant::now());
    mesh.receive(Duration::ZERO).unwrap().collect()
}

/// Each account has a funder of its own and the longest set of mandates, and each meter is on an account of its own.
fn costliest_state(genesis: &Genesis, accounts_of_a_venue: u32) -> State {
    let mut state = State::genesis(genesis);
    for account in (0..state.account_count()).map(AccountId) {
        let keeper = VenueId((account.0 / accounts_of_a_venue) as u16);
        let venue = VenueId(VENUES - 1 - u16::from(keeper.0 == VENUES - 1));
        let has_quota = u64::from(account.0 % accounts_of_a_venue) < genesis.open_quota;
        let amendments = [
            Transaction::Funder { account, from: Some(AccountId(account.0 ^ 1)) },
            Transaction::Mandate { account, venue, allow: true },
        ];
        let cap = has_quota.then_some(Transaction::Cap { account, venue });
        for amendment in amendments.into_iter().chain(cap) {
            let outcome = rules::amend(&mut state, keeper, amendment);
            assert!(matches!(outcome, Some(Outcome::Ok | Outcome::Metered(_))), "{outcome:?}");
        }
    }
    state
}

/// The ordering state after a first height.
fn first_resume(chain: &Chain) -> Bytes {
    let (committee, mut graph) = (chain.committee(), Graph::new(chain.committee()));
    for round in (1..=4).map(Round) {
        let everyone = Selection::of_firsts(committee.members().collect());
        let below = (round > Round(1)).then(|| graph.cite(round - 1, &everyone, &mut Vec::new()));
        for author in committee.members() {
            let (slot, layers) = (Slot { round, author }, Vec::from_iter(below));
            let draft = UnsignedVertex { slot, layers, ..UnsignedVertex::default() };
            let vertex = Vertex::sign(chain, &key(author.0), draft);
            graph.accept(&Valid::logged(vertex, chain).unwrap(), &[]).unwrap();
        }
    }
    Orderer::genesis(committee, *chain.protocol()).next(&graph).unwrap().resume
}

/// Of headers that no test has, since nobody here asks for them.
fn frontier_before(height: Height) -> Frontier {
    let mut frontier = Frontier::default();
    (1..height.0).for_each(|_| frontier.push(Digest::default()));
    frontier
}

/// A certified height with no batches.
fn record(chain: &Chain, height: Height, state: Digest, resume: &Bytes) -> Arc<HeightRecord> {
    let named = HEIGHTS.into_iter().rfind(|due| *due + RIPE_AFTER <= height).unwrap_or_default();
    let body = Outline::of(&Outline::body(resume, &[], &[])).digest();
    let extension = chain.extension_after(None, &frontier_before(height));
    let header = Header {
        height,
        previous: Digest::default(),
        timestamp: Timestamp(0),
        first_position: Position(0),
        transactions: 0,
        order: Batch::order_digest(&[]),
        results: HeightRecord::results_tree(&[]).root(),
        state,
        resume: Header::resume_digest(resume),
        extension: extension.map(|it| Extension { checkpoint: named, body, ..it }),
    };
    let sign = |id| (ValidatorId(id), key(id).sign(Kind::Header, chain, header.digest()));
    let signatures = (FIRST_UP..FIRST_LIAR).map(sign).collect();
    let certificate = Certificate { descendants: vec![], signatures };
    let certified = Arc::new(CertifiedHeader { header, certificate });
    Arc::new(HeightRecord { certified, resume: resume.clone(), batches: vec![], results: vec![] })
}
