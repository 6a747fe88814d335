//! An endless history for the tests' peers to serve, made as it is asked for.

use std::cell::RefCell;
use std::sync::Mutex;

use tidewater_consensus::Load;
use tidewater_types::{Batch, Digest, Outline, Position};

use super::*;
use crate::finality::{History, RIPE_AFTER};
use crate::fixture::{batch, certify, header, resume};

/// Each header is signed once for all the tests, by epoch and digest.
static CERTIFIED: Mutex<BTreeMap<(Digest, Digest), Arc<CertifiedHeader>>> =
    Mutex::new(BTreeMap::new());

pub(super) struct Past {
    pub(super) chain: Arc<Chain>,
    /// How many heights apart checkpoints are due.
    pub(super) every: u64,
    pub(super) transactions_in_a_height: u64,
    pub(super) pieces: u32,
    piece: Bytes,
    /// What every height has, but for its place in the chain.
    model: (Header, Bytes, Vec<Batch>),
    /// The first headers, if they name their parents.
    chained: Vec<Header>,
    made: RefCell<BTreeMap<u64, Arc<HeightRecord>>>,
}

impl Past {
    /// Heights are empty, and no checkpoint is due. One would be that of 20 million accounts.
    pub(super) fn new(chain: Arc<Chain>) -> Self {
        let resume = resume(&chain, Load::default());
        let mut past = Self {
            chain,
            every: u64::MAX,
            transactions_in_a_height: 0,
            pieces: 314,
            piece: Bytes::new(),
            model: (header(1, &resume, &[]), resume, Vec::new()),
            chained: Vec::new(),
            made: RefCell::default(),
        };
        past.fill_heights(0, 2);
        past.fill_pieces(640_000);
        past
    }

    /// Gives each height so many batches of so many postings, of about 12 bytes each.
    pub(super) fn fill_heights(&mut self, batches: usize, postings: u32) {
        let (resume, batches) =
            (self.model.1.clone(), vec![batch(&self.chain, 0, postings); batches]);
        let mut header = header(1, &resume, &batches);
        header.extension = self.chain.extension_after(None, &Default::default());
        let body = Outline::of(&Outline::body(&resume, &batches, &[])).digest();
        header.extension.as_mut().unwrap().body = body;
        self.model = (header, resume, batches);
    }

    /// Gives each height 90 kB, as at 40,000 transactions a second.
    pub(super) fn load(&mut self) {
        self.transactions_in_a_height = 4444;
        self.fill_heights(1, 7_200);
    }

    /// Makes each height this long with no batch, which suits either protocol.
    pub(super) fn fill_resume(&mut self, bytes: usize) {
        self.model.1 = vec![0; bytes].into();
        self.fill_heights(0, 2);
    }

    pub(super) fn fill_pieces(&mut self, bytes: usize) {
        self.piece = vec![1; bytes].into();
    }

    pub(super) fn body_bytes(&self) -> usize {
        self.model.2.iter().map(|batch| batch.bytes().len()).sum()
    }

    /// Whether execution would take a manifest or a piece.
    pub(super) fn is_true(part: &[u8]) -> bool {
        !part.is_empty() && part.chunks(CHUNK_BYTES).all(|chunk| chunk.last() == Some(&1))
    }

    fn model_at(&self, height: u64) -> Header {
        let transactions = self.transactions_in_a_height;
        let first_position = Position(height.saturating_sub(1) * transactions);
        Header { height: Height(height), first_position, transactions, ..self.model.0 }
    }

    /// One of an ended epoch. It names its parent, or the base would refute that.
    pub(super) fn old_header(&self, height: u64) -> Header {
        let parent = (height > 1).then(|| self.old_header(height - 1).digest());
        Header { extension: None, previous: parent.unwrap_or_default(), ..self.model_at(height) }
    }

    /// Makes each header up to `last` name its parent.
    pub(super) fn chain_up_to(&mut self, last: u64) {
        for height in 1..=last {
            let previous = self.chained.last().map(Header::digest).unwrap_or_default();
            self.chained.push(Header { previous, ..self.header(height) });
        }
    }

    pub(super) fn header(&self, height: u64) -> Header {
        if let Some(header) = self.chained.iter().find(|it| it.height.0 == height) {
            return *header;
        }
        let (mut header, base) = (self.model_at(height), self.chain.base_height());
        if header.height <= base {
            return self.old_header(height);
        }
        if let Some(extension) = &mut header.extension {
            let is_due =
                |below: &u64| height > *below && (height - below).is_multiple_of(self.every);
            let ripening: u64 = (0..RIPE_AFTER).filter(is_due).map(|below| 1 << below).sum();
            let ripe = height.saturating_sub(RIPE_AFTER);
            extension.checkpoint = Height(ripe - ripe % self.every).max(base);
            extension.ripening = ripening.to_be_bytes();
            header.previous = self.chain.base().map(Header::digest).unwrap_or_default();
        }
        header
    }

    pub(super) fn record(&self, height: u64) -> Arc<HeightRecord> {
        let make = || {
            let (header, (_, resume, batches)) = (self.header(height), self.model.clone());
            let chain = self.chain.in_epoch(header.epoch()).unwrap();
            let key = (chain.epoch_id(), header.digest());
            let known = CERTIFIED.lock().unwrap().get(&key).cloned();
            let certified = known.unwrap_or_else(|| certify(&chain, header));
            CERTIFIED.lock().unwrap().insert(key, certified.clone());
            Arc::new(HeightRecord { certified, resume, batches, results: Vec::new() })
        };
        self.made.borrow_mut().entry(height).or_insert_with(make).clone()
    }
}

/// The part of it that one peer holds.
pub(super) struct Holding<'a> {
    pub(super) past: &'a Past,
    pub(super) holds: &'a dyn Fn(Item) -> bool,
}

impl History for Holding<'_> {
    fn height(&self, height: Height) -> Option<Arc<HeightRecord>> {
        (self.holds)(Item::Record(height)).then(|| self.past.record(height.0))
    }

    fn checkpoint(&self, height: Height) -> Option<(Arc<HeightRecord>, Bytes)> {
        let manifest = Bytes::from_static(&[1; 20_000]);
        let is_due =
            height.0.is_multiple_of(self.past.every) || height == self.past.chain.base_height();
        (is_due && (self.holds)(Item::Manifest(height)))
            .then(|| (self.past.record(height.0), manifest))
    }

    fn piece(&self, height: Height, index: u32) -> Option<Bytes> {
        (self.holds)(Item::Piece(height, index)).then(|| self.past.piece.clone())
    }
}
