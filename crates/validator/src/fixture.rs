//! A chain with known keys, for the unit tests.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_consensus::dag::Selection;
use tidewater_consensus::{Graph, Load, Orderer, Slot, UnsignedVertex, Valid, Vertex};
use tidewater_types::{
    AccountId, Batch, BatchTerms, Certificate, CertifiedHeader, Chain, Digest, Extension, Header,
    Height, HeightRecord, Kind, LedgerFile, Nonce, Position, Posting, Round, SecretKey, Timestamp,
    Transaction, ValidatorEntry, ValidatorId, VenueId, Wire, protocol,
};

use crate::{Config, Tuning};

/// The key of a validator, and of the venue with the same number.
pub(crate) fn key(id: u16) -> SecretKey {
    SecretKey::from_seed([id as u8; 32])
}

/// The settings of validator 0, on a chain of `size` validators and two venues.
pub(crate) fn config(size: u16) -> Config {
    let entry = |id| ValidatorEntry { key: key(id).public(), address: "".into(), api: "".into() };
    let ledger =
        LedgerFile { venues: 2, assets: vec!["USD".into()], open_quota: None, accounts: vec![] };
    let venues = vec![key(0).public(), key(1).public()];
    let genesis = ledger.test_genesis("unit", venues, (0..size).map(entry).collect());
    Config {
        chain: Arc::new(Chain::new(genesis).unwrap()),
        id: ValidatorId(0),
        key: key(0),
        salt: [0; 8],
        tuning: Tuning::default(),
        archive: false,
        shares: [].into(),
        lift_history_bound: false,
    }
}

/// A batch of venue 0 that never expires, with one transaction of about 12 bytes a posting.
pub(crate) fn batch(chain: &Chain, nonce: u64, postings: u32) -> Batch {
    let first_nonce = Nonce(nonce);
    let terms = BatchTerms {
        chain: chain.id(),
        venue: VenueId(0),
        first_nonce,
        deadline: None,
        after: None,
    };
    let posting = |account| Posting { account: AccountId(account), delta: i64::MAX };
    let transactions = [Transaction::Settle((0..postings).map(posting).collect())];
    Batch::sign(chain, &key(0), terms, &transactions).unwrap()
}

/// The ordering state after a first height, as if that had brought the load to this.
pub(crate) fn resume(chain: &Chain, load: Load) -> Bytes {
    let committee = chain.committee();
    let mut graph = Graph::new(committee);
    for round in (1..=4).map(Round) {
        let everyone = Selection::of_firsts(committee.members().collect());
        let below = (round > Round(1)).then(|| graph.cite(round - 1, &everyone, &mut Vec::new()));
        for author in committee.members() {
            let (slot, layers) = (Slot { round, author }, Vec::from_iter(below));
            let vertex = Vertex::sign(
                chain,
                &key(author.0),
                UnsignedVertex { slot, layers, ..UnsignedVertex::default() },
            );
            graph.accept(&Valid::logged(vertex, chain).unwrap(), &[]).unwrap();
        }
    }
    let state = Orderer::genesis(committee, *chain.protocol()).next(&graph).unwrap().resume;
    [state.strip_suffix(&*Load::default().encode()).unwrap(), &load.encode()].concat().into()
}

/// The header of a height in which every batch is dropped. It follows no other.
pub(crate) fn header(height: u64, resume: &Bytes, batches: &[Batch]) -> Header {
    Header {
        height: Height(height),
        previous: Digest::default(),
        timestamp: Timestamp(0),
        first_position: Position(0),
        transactions: 0,
        order: Batch::order_digest(batches),
        results: HeightRecord::results_tree(&[]).root(),
        state: Digest::default(),
        resume: Header::resume_digest(resume),
        extension: Some(Extension { version: protocol::VERSION, ..Extension::default() }),
    }
}

/// Has the last `f + 1` validators sign any header.
pub(crate) fn certify(chain: &Chain, header: Header) -> Arc<CertifiedHeader> {
    let signers = chain.committee().members().skip(chain.committee().quorum() - 1);
    let sign = |id: ValidatorId| (id, key(id.0).sign(Kind::Header, chain, header.digest()));
    let signatures = signers.map(sign).collect();
    Arc::new(CertifiedHeader {
        header,
        certificate: Certificate { descendants: vec![], signatures },
    })
}

/// A certified record of [`header`].
pub(crate) fn record(
    chain: &Chain,
    height: u64,
    resume: &Bytes,
    batches: &[Batch],
) -> HeightRecord {
    let certified = certify(chain, header(height, resume, batches));
    HeightRecord { certified, resume: resume.clone(), batches: batches.to_vec(), results: vec![] }
}
