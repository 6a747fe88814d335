//! The roots of the pages of the tree of headers, from which an archive makes paths.
//!
//! The file has one slot for each full page: its root, and a checksum. It is only a cache of what
//! the log holds, so it is never synced, and a slot that is torn or damaged is computed again.

use std::cell::Cell;
use std::io;
use std::ops::Range;

use tidewater_types::{Digest, Domain, Height, HeightRecord, HistoryPage, MerkleTree, Paging};

use crate::StoreReader;

pub(crate) const PAGE_ROOTS: &str = "page-roots";
const SLOT: Domain = Domain::new("tidewater/page-root");
const SLOT_BYTES: usize = 40;
/// One request reads the heights of its own page, and of at most this many that have no slot.
const MOST_COMPUTED: usize = 3;

/// Fills the file, one page at a time.
pub struct PageRoots {
    reader: StoreReader,
    /// The first page that may have no slot.
    next: u64,
}

impl PageRoots {
    /// Goes on from the first slot that is missing or damaged.
    pub fn new(reader: StoreReader) -> Self {
        let roots = Vec::from_iter(reader.page_roots().into_iter().map_while(|root| root));
        let mut page_roots = Self { reader, next: roots.len() as u64 };
        // A backup's file may be of heights that were since given up. Its last page then differs.
        if let Some(stored) = roots.last()
            && page_roots.compute(page_roots.next - 1).is_some_and(|root| root != *stored)
        {
            // If that fails, each slot is still written over in turn.
            let _ = page_roots.reader.0.disk.remove(PAGE_ROOTS);
            page_roots.next = 0;
        }
        page_roots
    }

    fn compute(&self, page: u64) -> Option<Digest> {
        let first = self.reader.0.chain.latest().history_from().0 + page * HistoryPage::HEIGHTS;
        Some(
            MerkleTree::new(self.reader.digests(first..first + HistoryPage::HEIGHTS, |_| ())?)
                .root(),
        )
    }

    /// Adds the next page's root, if the log holds all of its heights.
    pub fn step(&mut self) -> io::Result<()> {
        let Some(root) = self.compute(self.next) else { return Ok(()) };
        let disk = &self.reader.0.disk;
        let create = |_| disk.create(PAGE_ROOTS).and_then(|_| disk.open(PAGE_ROOTS));
        let slot = slot(self.next, root);
        disk.open(PAGE_ROOTS).or_else(create)?.write_at(self.next * SLOT_BYTES as u64, &slot)?;
        self.next += 1;
        Ok(())
    }
}

impl StoreReader {
    /// One page with its path, if the log and the file have what that takes. Also gives the sum of
    /// `cost_of` each height that it has read.
    pub fn history_page(
        &self,
        paging: Paging,
        number: u64,
        cost_of: impl Fn(&HeightRecord) -> u64,
    ) -> (Option<HistoryPage>, u64) {
        let mut roots = self.page_roots();
        // The last page may be short here, and full in the file.
        roots.truncate(paging.count() as usize - 1);
        roots.resize(paging.count() as usize, None);
        let missing = roots.iter().filter(|root| root.is_none()).count();
        if missing > MOST_COMPUTED {
            return (None, 0);
        }
        let cost = Cell::new(0);
        let digests = |number| {
            self.digests(paging.heights(number), |it| cost.update(|sum| sum + cost_of(it)))
        };
        let compute = |number| Some(MerkleTree::new(digests(number)?).root());
        let roots = (0..).zip(roots).map(|(number, root)| root.or_else(|| compute(number)));
        let page = roots.collect::<Option<_>>().and_then(|roots| {
            let path = MerkleTree::new(roots).path(number as usize);
            Some(HistoryPage { digests: digests(number)?, path })
        });
        (page, cost.get())
    }

    fn digests(&self, heights: Range<u64>, on_read: impl Fn(&HeightRecord)) -> Option<Vec<Digest>> {
        let held = self.0.catalogue.lock().held_runs();
        held.iter().find(|run| run.first <= heights.start && heights.end <= run.last + 1)?;
        heights
            .map(|height| {
                Some(self.height(Height(height)).inspect(|it| on_read(it))?.header().digest())
            })
            .collect()
    }

    /// A file that cannot be read has no roots.
    fn page_roots(&self) -> Vec<Option<Digest>> {
        let read = || -> io::Result<Vec<u8>> {
            let file = self.0.disk.open(PAGE_ROOTS)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(0, &mut bytes).map(|_| bytes)
        };
        let bytes = read().unwrap_or_default();
        let check = |(number, stored): (u64, &[u8; SLOT_BYTES])| {
            let root = Digest(*stored.first_chunk()?);
            (slot(number, root) == *stored).then_some(root)
        };
        (0..).zip(bytes.as_chunks().0).map(check).collect()
    }
}

fn slot(number: u64, root: Digest) -> [u8; SLOT_BYTES] {
    let both = [root.0, SLOT.hash_value(&(number, root)).0];
    *both.as_flattened().first_chunk().expect("a slot is shorter than two digests")
}
