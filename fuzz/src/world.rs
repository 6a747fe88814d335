//! A chain of four validators with a short, true history: the seeds, and what proofs must agree
//! with.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidewater_consensus::dag::Selection;
use tidewater_consensus::{Graph, Orderer, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_ledger::{Block, State, reference};
use tidewater_types::api::{AccountRead, NonceRead};
use tidewater_types::*;
use tidewater_validator::{HeaderSignature, Hinted, Message, Parcel};

pub const VENUE: VenueId = VenueId(0);
pub const ACCOUNT: AccountId = AccountId(1);
/// The challenge of validator 0, which is the one under attack.
pub const SALT: [u8; 8] = [7; 8];
const ROUNDS: u64 = 6;

pub static WORLD: LazyLock<World> = LazyLock::new(World::new);

pub struct World {
    pub chain: Arc<Chain>,
    /// One with every kind of transaction, and one that follows it.
    pub batches: [Batch; 2],
    /// Validator 1 carries one of those in each of the first two rounds.
    pub parcels: Vec<Parcel>,
    /// By validators 1, 2 and 3, round by round.
    pub vertices: Vec<Hinted>,
    pub records: Vec<Arc<HeightRecord>>,
    /// The last height's checkpoint, and reads at that height.
    pub manifest: Bytes,
    pub pieces: Vec<(u32, Bytes)>,
    pub account: AccountRead,
    pub nonces: NonceRead,
    pub pages: state::PagesProof,
}

/// The key of a validator.
pub fn key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

fn venue_key(id: u16) -> SecretKey {
    key(100 + id)
}

fn chain() -> Chain {
    let address = |port: u16| format!("127.0.0.1:{port}");
    let entry = |id| ValidatorEntry {
        key: key(id).public(),
        address: address(1 + id),
        api: address(11 + id),
    };
    let accounts = |count, balance, funder| AccountRange {
        count,
        asset: AssetId(0),
        venue: VENUE,
        balance,
        mandates: None,
        funder,
    };
    let genesis = Genesis {
        name: "fuzz".into(),
        test: true,
        open_quota: 4,
        assets: vec!["USD".into()],
        venues: vec![venue_key(0).public(), venue_key(1).public()],
        protocol: Protocol { collection_depth: 4, ..Protocol::default() },
        validators: (0..4).map(entry).collect(),
        accounts: vec![accounts(1, 1000, None), accounts(3, 10, Some(AccountId(0)))],
        ..Genesis::default()
    };
    Chain::new(genesis).unwrap()
}

fn batches(chain: &Chain) -> [Batch; 2] {
    let [a, b] = [ACCOUNT, AccountId(2)];
    let pay = |amount: i64| {
        let [debit, credit] = [(a, -amount), (b, amount)];
        Transaction::Settle(
            [debit, credit].map(|(account, delta)| Posting { account, delta }).into(),
        )
    };
    let every_kind = [
        pay(50),
        pay(5000),
        Transaction::Sweep { from: b, to: a, keep: 1 },
        Transaction::Open { asset: AssetId(0) },
        Transaction::Mandate { account: a, venue: VenueId(1), allow: true },
        Transaction::Funder { account: b, from: None },
        Transaction::Noop {},
        Transaction::Cap { account: a, venue: VenueId(1) },
        Transaction::Room(RoomChange::add(AccountId(5), 9)),
        Transaction::Restrict { account: AccountId(3), to: Restriction::Debits },
    ];
    let sign = |first, after, cosigners: &[VenueId], transactions: &[Instruction]| {
        let (first_nonce, valid_until) = (Nonce(first), Timestamp(9));
        let terms = BatchTerms {
            chain: chain.id(),
            venue: VENUE,
            first_nonce,
            deadline: Some(valid_until.into()),
            after,
        };
        let part = Part { cycle: Digest([7; 32]), spare: 5, numbers: vec![9] };
        let part = (!cosigners.is_empty()).then_some(part);
        Batch::of_cycle(chain, &venue_key(VENUE.0), terms, part, cosigners, transactions).unwrap()
    };
    let named = pay(1).with_reference(Reference::new("T-1").unwrap());
    let draft = sign(20, Some(Nonce(6)), &[VenueId(1)][..], &[named]);
    let cosigned = draft.cosigned(chain, VenueId(1), &venue_key(1)).unwrap();
    [sign(0, None, &[], &every_kind.map(Into::into)), cosigned]
}

fn parcels(chain: &Chain, batches: &[Batch]) -> Vec<Parcel> {
    let pack = |(round, batch): (u64, &Batch)| {
        let slot = Slot { round: Round(round), author: ValidatorId(1) };
        Parcel::sign(chain, &key(1), slot, [batch.bytes()])
    };
    (1..).zip(batches).map(pack).collect()
}

fn graph(chain: &Chain, parcels: &[Parcel]) -> Graph {
    let mut graph = Graph::new(chain.committee());
    for round in (1..=ROUNDS).map(Round) {
        let parents = Selection::of_firsts(graph.authors(round - 1));
        let cite = || graph.cite(round - 1, &parents, &mut Vec::new());
        let layers = Vec::from_iter((round > Round(1)).then(cite));
        for author in (1..4).map(ValidatorId) {
            let draft = UnsignedVertex {
                slot: Slot { round, author },
                timestamp: Timestamp(round.0),
                salt: SALT,
                ticket: None,
                notes: Vec::new(),
                layers: layers.clone(),
                accusations: ValidatorSet::default(),
                convicts: ValidatorSet::default(),
                seen: Round(0),
                complaints: ValidatorSet::default(),
                refusals: ValidatorSet::default(),
                acks: Vec::from_iter(parcels.get(round.0 as usize - 1).and_then(Parcel::id)),
            };
            let vertex = Vertex::sign(chain, &key(author.0), draft);
            graph.accept(&Valid::logged(vertex, chain).unwrap(), &[]).unwrap();
        }
    }
    graph
}

fn heights(
    chain: &Chain,
    graph: &Graph,
    carried: &[Batch],
    state: &mut State,
) -> Vec<Arc<HeightRecord>> {
    let mut orderer = Orderer::genesis(chain.committee(), *chain.protocol());
    let mut records: Vec<Arc<HeightRecord>> = Vec::new();
    while let Some(commit) = orderer.next(graph) {
        let (last, timestamp) = (records.last().map(|last| last.header()), commit.time.ms);
        let first_position = last.map(Header::next_position).unwrap_or_default();
        let batches: Vec<_> =
            commit.parcels.iter().map(|id| carried[id.slot.round.0 as usize - 1].clone()).collect();
        let block = Block { time: timestamp.into(), first_position, batches: &batches };
        let results = reference::execute(state, block).results;
        let header = Header {
            height: commit.height,
            previous: last.map_or(chain.id(), Header::digest),
            timestamp,
            first_position,
            transactions: results.iter().map(|result| result.outcomes.len() as u64).sum(),
            order: Batch::order_digest(&batches),
            results: HeightRecord::results_tree(&results).root(),
            state: state.root(),
            resume: Header::resume_digest(&commit.resume),
            extension: chain.extension_after(last, state.leave_header(last)),
        };
        let sign = |id| (ValidatorId(id), key(id).sign(Kind::Header, chain, header.digest()));
        let certificate =
            Certificate { descendants: Vec::new(), signatures: [1, 2].map(sign).into() };
        let certified = Arc::new(CertifiedHeader { header, certificate });
        let resume = commit.resume;
        records.push(Arc::new(HeightRecord { certified, resume, batches, results }));
    }
    records
}

impl World {
    fn new() -> Self {
        let chain = Arc::new(chain());
        let batches = batches(&chain);
        let parcels = parcels(&chain, &batches);
        let graph = graph(&chain, &parcels);
        let mut state = State::genesis(chain.genesis());
        let records = heights(&chain, &graph, &batches, &mut state);
        let certified = || records.last().unwrap().certified.clone();
        let hinted = |vertex: &Vertex| Hinted { hints: Vec::new(), vertex: vertex.clone() };
        Self {
            vertices: graph.upwards_from(Round(1)).map(hinted).collect(),
            account: AccountRead { certified: certified(), proof: state.prove_account(ACCOUNT) },
            nonces: NonceRead { certified: certified(), proof: state.prove_nonces(VENUE).unwrap() },
            pages: state.prove_pages(&[0]),
            manifest: state.begin_checkpoint(&certified().header),
            pieces: std::iter::from_fn(|| state.next_piece()).collect(),
            chain,
            batches,
            parcels,
            records,
        }
    }

    /// The graph of the true vertices.
    pub fn graph(&self) -> Graph {
        graph(&self.chain, &self.parcels)
    }

    /// A hand-over at the last height, which every validator has signed.
    pub fn hand_over(&self) -> Arc<HandOver> {
        let plan = Plan { gives_up: true, ..Plan::after(&self.chain, *self.last().header()) };
        let sign = |id: ValidatorId| (id, plan.sign(&self.chain, &key(id.0)));
        let validators = self.chain.committee().members().map(sign).collect();
        Arc::new(HandOver { plan, validators, councillors: Vec::new() })
    }

    /// The one page of the last header's history.
    pub fn history_page(&self) -> HistoryPage {
        let digests = self.records[1..].iter().map(|record| record.header().previous).collect();
        HistoryPage { digests, path: MerklePath::default() }
    }

    pub fn last(&self) -> &Arc<HeightRecord> {
        self.records.last().unwrap()
    }

    /// The receipt of every batch that committed.
    pub fn receipts(&self) -> impl Iterator<Item = Receipt> {
        self.records.iter().flat_map(|record| {
            let tree = HeightRecord::results_tree(&record.results);
            (0..record.results.len()).map(move |at| record.receipt(&tree, at))
        })
    }

    /// What its peers would tell validator 0, in order, if it never said anything.
    pub fn messages(&self) -> Vec<(ValidatorId, Message)> {
        let answer = Message::Answer { challenge: SALT, forgotten: false, mine: None, yours: None };
        let answers = (1..4).map(|id| (ValidatorId(id), answer.clone()));
        let proposals =
            self.vertices.iter().map(|one| (one.vertex.author(), Message::Proposal(one.clone())));
        let signatures = self.records.iter().flat_map(|record| {
            let (height, digest) = (record.height(), record.header().digest());
            let signatures = record.certified.certificate.signatures.iter();
            signatures.map(move |&(signer, signature)| {
                (signer, Message::Signature(HeaderSignature { height, digest, signature }))
            })
        });
        let parcels =
            self.parcels.iter().map(|one| (one.slot().author, Message::Parcel(one.clone())));
        answers.chain(parcels).chain(proposals).chain(signatures).collect()
    }
}

impl tidewater_validator::History for World {
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        self.records.iter().find(|record| record.height() == height).cloned()
    }

    fn checkpoint(&self, height: Height) -> Option<(Arc<HeightRecord>, Bytes)> {
        (height == self.last().height()).then(|| (self.last().clone(), self.manifest.clone()))
    }

    fn piece(&self, _: Height, index: u32) -> Option<Bytes> {
        self.pieces.iter().find(|piece| piece.0 == index).map(|piece| piece.1.clone())
    }
}
