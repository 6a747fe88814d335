//! One fixed graph, ordered and executed by the real code. Only this file knows how.
//!
//! Seven validators go through calm and stormy rounds. One signs twins, one is unheard for longer
//! than the collection depth, two keep bad time, and the batches meet every rule of the ledger.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use tidewater_consensus::legacy::AnyOrderer;
use tidewater_consensus::{Commit, Graph, Layer, Orderer, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_ledger::State;
use tidewater_types::*;
use tidewater_validator::{Execution, Hinted, Record};

use super::carriers::Carriers;
use super::cases::Cases;
use super::{genesis, validator_key};

pub const SIZE: u16 = 7;
pub const ROUNDS: u64 = 195;
/// After this round nobody is late and more and more complain of everyone, so that primaries are replaced.
const LAST_STORM: u64 = 160;
pub const UNHEARD: u16 = 5;
pub const TWINNER: u16 = 6;
/// Unlike a library's generator, a hash gives the same choices for ever.
const DICE: Domain = Domain::new("tidewater/vectors");

pub static HISTORY: LazyLock<History> = LazyLock::new(|| History::play(10));
pub static TODAYS_HISTORY: LazyLock<History> = LazyLock::new(|| History::play(12));

pub struct History {
    pub chain: Arc<Chain>,
    /// What validator 0 logs.
    pub log: Vec<Record>,
    /// The rare things that came to pass.
    pub cases: Cases,
    carriers: Carriers,
    vertices: BTreeMap<(u64, u16), Vec<Vertex>>,
}

pub fn roll(what: &str, numbers: &[u64]) -> u64 {
    DICE.hash(format!("{what} {numbers:?}").as_bytes()).0[0].into()
}

impl History {
    pub fn play(protocol_version: u32) -> Self {
        let mut genesis = Genesis { protocol_version, ..genesis(SIZE) };
        let protocol = &mut genesis.protocol;
        (protocol.collection_depth, protocol.anchors_per_round) = (6, 2);
        (protocol.anchor_pool_percent, protocol.leader_set_size) = (80, 4);
        (protocol.extra_acks_percent, protocol.height_weight) = (15, 1 << 20);
        let chain = Arc::new(Chain::new(genesis).unwrap());
        let mut graph = Graph::new(chain.committee());
        let mut orderer = AnyOrderer::after(&chain, None).unwrap();
        let mut execution = Execution::new(chain.clone(), 1, State::genesis(chain.genesis()), None);
        let (cases, carriers) = (Cases::new(&chain), Carriers::new(&chain));
        let mut history =
            Self { chain, log: Vec::new(), cases, carriers, vertices: BTreeMap::new() };
        for round in 1..=ROUNDS {
            for author in 0..SIZE {
                let twins = if author == TWINNER && round % 3 == 0 { 2 } else { 1 };
                (0..twins).for_each(|twin| history.add(&mut graph, round, author, twin));
            }
            while let Some(commit) = orderer.next(&graph) {
                if history.chain.rules().can_be_run() {
                    let after = Orderer::resume(&history.chain, &commit.resume).unwrap();
                    history.cases.notice(&commit, &after, &graph, &history.carriers);
                }
                history.certify(commit, &mut execution, orderer.collected());
                // As after a restart, so that the resume state must hold all that matters.
                let last = history.heights().last().map(Arc::as_ref);
                orderer = AnyOrderer::after(&history.chain, last).unwrap();
                graph.collect(orderer.collected());
            }
        }
        history
    }

    fn add(&mut self, graph: &mut Graph, round: u64, author: u16, twin: u64) {
        let parents = self.parents(round, author, twin);
        let layer = |parents: &[Vertex]| Layer {
            round: parents[0].round(),
            authors: parents.iter().map(Vertex::author).collect(),
            digest: Layer::digest_of(&parents.iter().map(|one| one.digest().0).collect::<Vec<_>>()),
        };
        let layers = parents.chunk_by(|a, b| a.round() == b.round()).map(layer).collect();
        let hints: Vec<_> = parents.iter().map(Vertex::citation).collect();
        let slot = Slot { round: Round(round), author: ValidatorId(author) };
        let (chain, key, salt) = (&self.chain, validator_key(author), twin.to_le_bytes());
        let (timestamp, acks) = (clock(round, author), self.carriers.acks(round, author, twin));
        let accusations = (author < 3).then_some(ValidatorId(TWINNER)).into_iter().collect();
        let complains = round > LAST_STORM + 4 * u64::from(author);
        let complaints = (0..SIZE).map(ValidatorId).filter(|_| complains).collect();
        let vertex = Vertex::sign(
            chain,
            &key,
            UnsignedVertex {
                ticket: None,
                notes: Vec::new(),
                slot,
                timestamp,
                seen: Round(round) - 3,
                salt,
                layers,
                accusations,
                convicts: accusations,
                complaints,
                refusals: Default::default(),
                acks,
            },
        );

        let valid = Valid::check_each(std::slice::from_ref(&vertex), chain).remove(0).unwrap();
        graph.accept(&valid, &hints).unwrap();
        self.vertices.entry((round, author)).or_default().push(vertex.clone());
        if author == 0 {
            let parcels = vertex.acks().iter().map(|id| self.carriers.parcels[id].clone());
            self.log.extend(parcels.map(Record::Parcel));
        }
        let record = if author == 0 { Record::Signed } else { Record::Accepted };
        self.log.push(record(Hinted { hints, vertex }));
    }

    /// A quorum of the round before, more of it when it is calm, and some of the rest late.
    fn parents(&self, round: u64, author: u16, twin: u64) -> Vec<Vertex> {
        let roll = |what, other: u16| roll(what, &[round, author.into(), twin, other.into()]);
        let is_heard = |other| other != UNHEARD || author == UNHEARD || !(45..60).contains(&round);
        let mut others: Vec<_> = (0..SIZE).filter(|&other| is_heard(other)).collect();
        // Everybody is slow to hear the same one in a round, so that anchors are skipped.
        let last_heard = (round * 3 % u64::from(SIZE)) as u16;
        let is_late = |other| other == last_heard && round.is_multiple_of(5);
        others.sort_by_key(|&other| (other != author, is_late(other), roll("rank", other)));
        let is_calm = round % 40 < 28 && !round.is_multiple_of(5);
        let cite = |(rank, &other): (usize, &u16)| {
            let prompt =
                rank < self.chain.committee().quorum() || (is_calm && roll("prompt", other) < 176);
            let back = if prompt || round > LAST_STORM { 1 } else { 2 + roll("back", other) % 3 };
            let twins = self.vertices.get(&(round.checked_sub(back)?, other))?;
            Some(twins[roll("twin", other) as usize % twins.len()].clone())
        };
        let mut parents: Vec<_> = others.iter().enumerate().filter_map(cite).collect();
        parents.sort_by_key(|parent| (std::cmp::Reverse(parent.round()), parent.author()));
        parents
    }

    fn certify(&mut self, commit: Commit, execution: &mut Execution, collected: Round) {
        let bytes =
            commit.parcels.iter().flat_map(|id| self.carriers.parcels[id].batches().unwrap());
        let batches = bytes.map(|bytes| Batch::parse(bytes).unwrap()).collect();
        let waited = Vec::from_iter(execution.gathering().batches().map(Batch::digest));
        let computed = execution.execute(commit.time, batches, commit.resume);
        let is_released = computed.executed.results.iter().any(|it| waited.contains(&it.batch));
        self.cases.seen.extend((!waited.is_empty()).then(|| "early batch waited".into()));
        self.cases.seen.extend(is_released.then(|| "early batch committed later".into()));
        let (header, executed) = (computed.header, computed.executed);
        self.cases.seen.extend(executed.dropped.iter().map(|(_, reason)| format!("{reason:?}")));
        let sign = |id| validator_key(id).sign(Kind::Header, &self.chain, header.digest());
        let signatures = (0..3).map(|id| (ValidatorId(id), sign(id))).collect();
        let certificate = Certificate { descendants: Vec::new(), signatures };
        let record = Arc::new(HeightRecord {
            certified: Arc::new(CertifiedHeader { header, certificate }),
            resume: computed.resume,
            batches: computed.batches,
            results: executed.results,
        });
        self.log.push(Record::Height { record, collected });
    }

    /// Every height, in order.
    pub fn heights(&self) -> impl Iterator<Item = &Arc<HeightRecord>> {
        self.log.iter().filter_map(|record| match record {
            Record::Height { record, .. } => Some(record),
            _ => None,
        })
    }
}

/// One clock is far ahead and one far behind, for some rounds all of them fall back, and at the end
/// rounds are slow.
fn clock(round: u64, author: u16) -> Timestamp {
    let error_ms = [0, 9_000_000, 30, -9_000_000, -20, 10, 0][usize::from(author)];
    let setback_ms = if (90..95).contains(&round) { 2000 } else { 0 };
    let elapsed_ms = 100 * round + 400 * round.saturating_sub(LAST_STORM);
    Timestamp((1_800_000_000_000 + elapsed_ms - setback_ms).strict_add_signed(error_ms))
}
