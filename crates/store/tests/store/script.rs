//! A made-up past for validator 0 of four, with real heights and checkpoints, to write and read
//! back.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, LazyLock};

use tidewater_ledger::{Block, State, reference};
use tidewater_store::{CheckpointWrite, Memory, Record};
use tidewater_store::{CoreKind, CoreRecord, Disk, Replay, StoreError};
use tidewater_store::{Options, Retention, SimulatedDisk, initialise};
use tidewater_types::*;

pub const ME: ValidatorId = ValidatorId(0);
pub const ROUNDS: u64 = 120;
pub const COLLECTION_DEPTH: u64 = 6;
pub const CHECKPOINT_HEIGHTS: u64 = 16;
/// Each round, each of two venues uses this many nonces, in two batches.
pub const ROUND_NONCES: u64 = 300;
/// Small enough that segments are sealed every few rounds, and soon pruned.
pub const TIGHT: Retention = Retention::Bytes(600 << 10);

pub static SCRIPT: LazyLock<Script> = LazyLock::new(Script::new);

pub struct Script {
    pub chain: Arc<Chain>,
    rounds: Vec<Scene>,
}

/// Round `r` brings a parcel of each venue's batches, four vertices that acknowledge them, the last
/// one ours, and height `r`, which orders them.
pub struct Scene {
    pub parcels: Vec<Parcel>,
    pub vertices: Vec<CoreRecord>,
    pub height: Arc<HeightRecord>,
    pub checkpoint: Vec<CheckpointWrite>,
}

fn key(number: u16) -> SecretKey {
    SecretKey::from_seed([number as u8; 32])
}

pub fn chain(name: &str) -> Arc<Chain> {
    let entry = |id| ValidatorEntry { key: key(id).public(), address: "".into(), api: "".into() };
    let (asset, venue) = (AssetId(0), VenueId(0));
    let accounts =
        AccountRange { count: 9, asset, venue, balance: 900, mandates: None, funder: None };
    let genesis = Genesis {
        name: name.into(),
        test: true,
        open_quota: 10,
        assets: vec!["USD".into()],
        venues: vec![key(0).public(), key(1).public()],
        protocol: Protocol { collection_depth: COLLECTION_DEPTH, ..Protocol::default() },
        validators: (0..4).map(entry).collect(),
        accounts: vec![accounts],
        ..Genesis::default()
    };
    Arc::new(Chain::new(genesis).unwrap())
}

fn batch(chain: &Chain, round: u64, number: u16) -> Batch {
    batch_after(chain, round, number, None)
}

pub fn batch_after(chain: &Chain, round: u64, number: u16, after: Option<Nonce>) -> Batch {
    let (venue, half) = (number / 2, u64::from(number % 2));
    let first_nonce = Nonce((round - 1) * ROUND_NONCES + half * ROUND_NONCES / 2);
    let payment = |at: u64| {
        let posting =
            |account: u64, delta| Posting { account: AccountId(account as u32 % 9), delta };
        Transaction::Settle(vec![posting(at + round, -7), posting(at + round + 1, 7)])
    };
    let terms =
        BatchTerms { chain: chain.id(), venue: VenueId(venue), first_nonce, deadline: None, after };
    let transactions: Vec<_> = (0..ROUND_NONCES / 2).map(payment).collect();
    Batch::sign(chain, &key(venue), terms, &transactions).unwrap()
}

pub fn parcel(chain: &Chain, round: u64, carrier: u16, batches: &[Batch]) -> Parcel {
    let slot = Slot { round: Round(round), author: ValidatorId(carrier) };
    Parcel::sign(chain, &key(carrier), slot, batches.iter().map(Batch::bytes))
}

/// The store never reads a vertex, so this has only the size of one, and its slot first.
pub fn vertex(chain: &Chain, round: u64, author: u16, parcels: &[Parcel]) -> CoreRecord {
    let slot = Slot { round: Round(round), author: ValidatorId(author) };
    let acks: Vec<_> = parcels.iter().map(|parcel| parcel.id().unwrap()).collect();
    let signature = key(author).sign(Kind::Parcel, chain, Digest::default());
    let kind = if slot.author == ME { CoreKind::Signed } else { CoreKind::Accepted };
    CoreRecord { kind, round: slot.round, bytes: ((slot, acks), (signature, [0u8; 5])).encode() }
}

pub type Store = tidewater_store::Store<Serial>;

pub fn open(disk: Arc<dyn Disk>, options: &Options) -> Result<Store, StoreError> {
    tidewater_store::open(disk, options)
}

/// Replays heights with the ledger's serial reference.
pub struct Serial {
    state: State,
    header: Option<Header>,
    /// The heights that it was told had been checked before.
    pub redone: Vec<u64>,
}

impl Replay for Serial {
    const MOST_UNCHECKED: u64 = 4;

    fn start(_: &Options, state: State, record: Option<&HeightRecord>) -> Self {
        Self { state, header: record.map(|record| *record.header()), redone: Vec::new() }
    }

    fn replay(&mut self, record: &HeightRecord) -> Result<(), Halt> {
        let Header { height, previous, .. } = *record.header();
        let follows = self.header.is_none_or(|last| last.digest() == previous);
        let block = Block::of(record);
        let agrees =
            follows && reference::execute(&mut self.state, block).results == record.results;
        self.header = Some(*record.header());
        if agrees { Ok(()) } else { Err(Halt { height, part: "list of results" }) }
    }

    fn redo(&mut self, record: &HeightRecord) -> Result<(), Halt> {
        self.redone.push(record.height().0);
        self.replay(record)
    }

    fn settle(&mut self) -> Result<(), Halt> {
        let differs = self.header.filter(|header| header.state != self.state.root());
        differs.map_or(Ok(()), |header| Err(Halt { height: header.height, part: "state root" }))
    }

    fn used_nonces(&self) -> BTreeMap<VenueId, UsedNonces> {
        let used = |venue| Some((venue, self.state.used_nonces(venue)?.clone()));
        (0..2).map(VenueId).filter_map(used).collect()
    }
}

pub fn execute(
    chain: &Chain,
    state: &mut State,
    last: Option<Header>,
    batches: Vec<Batch>,
) -> HeightRecord {
    let first_position = last.map(|header| header.next_position()).unwrap_or_default();
    let block = Block { time: Timestamp(0).into(), first_position, batches: &batches };
    let results = reference::execute(state, block).results;
    let header = Header {
        height: last.map_or(Height(1), |header| header.height + 1),
        previous: last.map_or(chain.id(), |header| header.digest()),
        timestamp: Timestamp(0),
        first_position,
        transactions: 2 * ROUND_NONCES,
        order: Batch::order_digest(&batches),
        results: HeightRecord::results_tree(&results).root(),
        state: state.root(),
        resume: Header::resume_digest(b"resume"),
        extension: chain.extension_after(last.as_ref(), state.leave_header(last.as_ref())),
    };
    let sign = |id| (ValidatorId(id), key(id).sign(Kind::Header, chain, header.digest()));
    let certificate = Certificate { descendants: Vec::new(), signatures: vec![sign(0), sign(1)] };
    let certified = Arc::new(CertifiedHeader { header, certificate });
    HeightRecord { certified, resume: b"resume"[..].into(), batches, results }
}

fn checkpoint(state: &mut State, record: &Arc<HeightRecord>) -> Vec<CheckpointWrite> {
    let (height, manifest) = (record.height(), state.begin_checkpoint(record.header()));
    let begin =
        CheckpointWrite::Begin { record: record.clone(), collected: collected(height), manifest };
    let pieces = std::iter::from_fn(|| state.next_piece());
    let mut steps = vec![CheckpointWrite::Finish(height)];
    steps.extend(pieces.map(|(index, bytes)| CheckpointWrite::Piece { index, bytes }));
    steps.push(begin);
    steps.reverse();
    steps
}

pub fn collected(height: Height) -> Round {
    Round(height.0) - COLLECTION_DEPTH
}

impl Script {
    fn new() -> Self {
        let chain = chain("store");
        let mut state = State::genesis(chain.genesis());
        let mut rounds: Vec<Scene> = Vec::new();
        for round in 1..=ROUNDS {
            let batches: Vec<_> = (0..4).map(|number| batch(&chain, round, number)).collect();
            let parcels: Vec<_> = (0..)
                .zip(batches.chunks(2))
                .map(|(by, two)| parcel(&chain, round, by, two))
                .collect();
            let vertices = (0..4).rev().map(|by| vertex(&chain, round, by, &parcels)).collect();
            let last = rounds.last().map(|scene| *scene.height.header());
            let height = Arc::new(execute(&chain, &mut state, last, batches));
            let due = round % CHECKPOINT_HEIGHTS == 0;
            let checkpoint = if due { checkpoint(&mut state, &height) } else { Vec::new() };
            rounds.push(Scene { parcels, vertices, height, checkpoint });
        }
        Self { chain, rounds }
    }

    pub fn scene(&self, round: u64) -> &Scene {
        &self.rounds[round as usize - 1]
    }
}

impl Scene {
    /// Logs the round's vertices, after the parcels that ours acknowledges.
    pub fn append_vertices(&self, store: &mut Store) -> io::Result<()> {
        self.parcels.iter().try_for_each(|one| store.log.append(Record::Parcel(one.clone())))?;
        let (mine, others) = self.vertices.split_last().unwrap();
        others.iter().try_for_each(|vertex| store.log.append(Record::Core(vertex.clone())))?;
        store.log.append(Record::Core(mine.clone()))
    }

    pub fn append_height(&self, store: &mut Store) -> io::Result<()> {
        let (record, collected) = (self.height.clone(), collected(self.height.height()));
        store.log.append(Record::Height { record, collected })
    }

    pub fn write_checkpoint(&self, store: &mut Store) -> io::Result<()> {
        self.checkpoint.iter().try_for_each(|step| store.checkpoints.write(step.clone()))
    }
}

/// Plays rounds until the disk fails, and returns the last whose vertex was synced and so sent.
pub fn play(store: &mut Store, rounds: std::ops::RangeInclusive<u64>) -> u64 {
    let mut sent = rounds.start() - 1;
    for round in rounds {
        let scene = SCRIPT.scene(round);
        if scene.append_vertices(store).and_then(|()| store.log.sync()).is_err() {
            break;
        }
        sent = round;
        if scene.append_height(store).and_then(|()| scene.write_checkpoint(store)).is_err() {
            break;
        }
    }
    sent
}

/// The parcels of some rounds, in the order in which they are logged.
pub fn parcels_of(rounds: std::ops::RangeInclusive<u64>) -> Vec<Parcel> {
    rounds.flat_map(|round| SCRIPT.scene(round).parcels.clone()).collect()
}

/// With this a checkpoint is pruned to at once, so that short scripts reach pruning. The tests of
/// faults also run with [`RIPENINGS`].
pub fn options(retention: Retention) -> Options {
    let (chain, key) = (SCRIPT.chain.clone(), key(ME.0).public());
    Options { chain, validator: ME, key, retention, ripe_after: 0, threads: 1 }
}

/// How long a checkpoint takes to ripen: at once, before the next is due, and as in a validator.
pub const RIPENINGS: [u64; 3] = [0, 8, 64];

pub fn ripening(retention: Retention, ripe_after: u64) -> Options {
    Options { ripe_after, ..options(retention) }
}

/// Whether a peer at any height can go on, from the log or by a checkpoint that is ripe.
pub fn serves_any_peer(store: &Store, ripe_after: u64) -> bool {
    let logged = store.reader.retained().map_or(0, |held| held.end().0);
    let last = logged.max(store.reader.newest_checkpoint().unwrap_or_default().0);
    let is_held = |height: &u64| store.reader.checkpoint_at(Height(*height)).is_some();
    let ripe = (1..=last.saturating_sub(ripe_after)).rfind(is_held).unwrap_or(0);
    // A checkpoint has the record of its own height, and peers are served that too.
    (ripe + 1..=logged).all(|at| store.reader.height(Height(at)).is_some() || is_held(&at))
}

pub fn new_disk() -> SimulatedDisk {
    let disk = SimulatedDisk::default();
    initialise(&disk, &SCRIPT.chain, ME).unwrap();
    disk
}

pub fn start(disk: &SimulatedDisk, retention: Retention) -> Store {
    open(Arc::new(disk.clone()), &options(retention)).unwrap()
}

/// A disk that has seen the first `rounds` rounds, all synced.
pub fn disk_after(rounds: u64, retention: Retention) -> SimulatedDisk {
    disk_played(rounds, &options(retention))
}

/// The same, with any options.
pub fn disk_played(rounds: u64, options: &Options) -> SimulatedDisk {
    let disk = new_disk();
    let mut store = open(Arc::new(disk.clone()), options).unwrap();
    assert_eq!(play(&mut store, 1..=rounds), rounds);
    store.log.sync().unwrap();
    disk
}

/// The round of the last own vertex, 0 if there was none, or `None` if it is forgotten.
pub fn last_signed(store: &Store) -> Option<u64> {
    match &store.recovered.memory {
        Memory::NeverSigned => Some(0),
        Memory::LastSigned(bytes) => Some(Reader::new(bytes).take::<Slot>().unwrap().round.0),
        Memory::Forgotten => None,
    }
}

pub fn replayed(store: &Store) -> u64 {
    store.recovered.height.as_ref().map_or(0, |record| record.height().0)
}
