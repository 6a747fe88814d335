//! Streams of bytes, kept in checksummed blocks of one page. Every large file is one.
//!
//! A block is written once and never again, so a torn write cannot hurt what was synced before.
//! Each block starts with its own header, so no stranger's bytes can pose as one after damage.
//!
//! ```text
//! checksum: u32 | blocks synced before it: u32 | bytes used: u16 | begins a write: u16 | body
//! ```
//!
//! The checksum also covers the file's name and the block's number. Offsets in the stream count
//! bodies only, the unused end of each write's last block included.

use std::collections::BTreeSet;
use std::io;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_types::{Wire, wire_struct};

use crate::disk::PAGE_BYTES;
use crate::name::Name;
use crate::{Disk, File};

const HEADER_BYTES: usize = 12;
pub(crate) const BODY_BYTES: usize = PAGE_BYTES - HEADER_BYTES;
/// The most blocks in one call to the disk, which bounds the buffers.
const TRANSFER_BLOCKS: usize = 64;
/// A disk that refuses more of one file than this has failed, perhaps only for now.
const MAX_BAD_SECTORS: usize = 16;

/// Where some bytes lie in a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub offset: u64,
    pub len: u64,
}
wire_struct!(Span { offset, len });

impl Span {
    pub(crate) fn end(self) -> u64 {
        self.offset.saturating_add(self.len)
    }
}

/// A block whose checksum is right.
pub(crate) struct Block<'a> {
    /// How many of the file's blocks were durable when this one was written.
    pub synced: u64,
    pub begins_write: bool,
    pub body: &'a [u8],
}

#[derive(Clone, Copy)]
struct Checksum(u32);

impl Checksum {
    fn of_file(name: Name) -> Self {
        Self(crc32fast::hash(name.checksummed().as_bytes()))
    }

    fn of_block(self, number: u64, page: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0 ^ number as u32);
        hasher.update(&page[4..]);
        hasher.finalize().to_le_bytes()
    }

    fn seal(self, number: u64, block: &Block<'_>, page: &mut [u8]) {
        page[4..8].copy_from_slice(&(block.synced as u32).to_le_bytes());
        page[8..10].copy_from_slice(&(block.body.len() as u16).to_le_bytes());
        page[10..12].copy_from_slice(&u16::from(block.begins_write).to_le_bytes());
        let (used, unused) = page[HEADER_BYTES..].split_at_mut(block.body.len());
        used.copy_from_slice(block.body);
        unused.fill(0);
        let checksum = self.of_block(number, page);
        page[..4].copy_from_slice(&checksum);
    }

    fn check(self, number: u64, page: &[u8]) -> Option<Block<'_>> {
        let used = usize::from(u16::from_le_bytes([page[8], page[9]]));
        let block = Block {
            synced: u32::from_le_bytes([page[4], page[5], page[6], page[7]]).into(),
            begins_write: page[10] == 1,
            body: page[HEADER_BYTES..].get(..used)?,
        };
        (used > 0 && page[..4] == self.of_block(number, page)).then_some(block)
    }
}

/// Writes a new stream. After an error it refuses everything, since what is on disk is unknown.
pub(crate) struct BlockWriter {
    name: Name,
    file: Box<dyn File>,
    checksum: Checksum,
    written: u64,
    synced: u64,
    /// The next write.
    pub pending: Vec<u8>,
    pages: Vec<u8>,
    failure: Option<io::ErrorKind>,
}

impl BlockWriter {
    /// Starts a file, which takes its name only at [`BlockWriter::publish`].
    pub(crate) fn create(disk: &dyn Disk, name: Name) -> io::Result<Self> {
        Ok(Self {
            name,
            file: disk.create(&name.unfinished())?,
            checksum: Checksum::of_file(name),
            written: 0,
            synced: 0,
            pending: Vec::new(),
            pages: Vec::new(),
            failure: None,
        })
    }

    /// Whether its file system says when a file was made.
    pub(crate) fn has_birth(&self) -> io::Result<bool> {
        Ok(self.file.born()?.is_some())
    }

    /// How many blocks the file has.
    pub(crate) fn blocks(&self) -> u64 {
        self.written
    }

    pub(crate) fn file_bytes(&self) -> u64 {
        self.written * PAGE_BYTES as u64
    }

    pub(crate) fn unsynced_bytes(&self) -> u64 {
        (self.written - self.synced) * PAGE_BYTES as u64
    }

    /// Where the first pending byte will lie. Everything before it can be read.
    pub(crate) fn written_offset(&self) -> u64 {
        self.written * BODY_BYTES as u64
    }

    /// Adds whatever `put` appends, and says where it will lie.
    pub(crate) fn push(&mut self, put: impl FnOnce(&mut Vec<u8>)) -> Span {
        let before = self.pending.len();
        put(&mut self.pending);
        let len = (self.pending.len() - before) as u64;
        Span { offset: self.written_offset() + before as u64, len }
    }

    /// Hands the pending bytes to the disk.
    pub(crate) fn write(&mut self) -> io::Result<()> {
        self.attempt(Self::write_pending)
    }

    /// Makes everything durable.
    pub(crate) fn sync(&mut self) -> io::Result<()> {
        self.write()?;
        if self.synced < self.written {
            self.attempt(|writer| writer.file.sync())?;
            self.synced = self.written;
        }
        Ok(())
    }

    /// Syncs the file and then gives it its name, so that a file with a name has all this in it.
    pub(crate) fn publish(&mut self, disk: &dyn Disk) -> io::Result<()> {
        self.sync()?;
        disk.rename(&self.name.unfinished(), &self.name.to_string())?;
        disk.sync()
    }

    /// Ends the file with a value that [`BlockReader::footer`] finds, and publishes it.
    pub(crate) fn finish(&mut self, disk: &dyn Disk, footer: &impl Wire) -> io::Result<()> {
        let span = self.push(|out| footer.put(out));
        self.write()?;
        self.push(|out| span.put(out));
        self.publish(disk)
    }

    fn attempt(&mut self, work: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if let Some(kind) = self.failure {
            return Err(io::Error::new(kind, format!("an earlier write to {} failed", self.name)));
        }
        work(self).inspect_err(|error| self.failure = Some(error.kind()))
    }

    fn write_pending(&mut self) -> io::Result<()> {
        let first = self.written;
        for transfer in self.pending.chunks(TRANSFER_BLOCKS * BODY_BYTES) {
            let offset = self.written * PAGE_BYTES as u64;
            let pages = aligned(&mut self.pages, transfer.len().div_ceil(BODY_BYTES));
            for (body, page) in transfer.chunks(BODY_BYTES).zip(pages.chunks_mut(PAGE_BYTES)) {
                let begins_write = self.written == first;
                let block = Block { synced: self.synced, begins_write, body };
                self.checksum.seal(self.written, &block, page);
                self.written += 1;
            }
            self.file.write_at(offset, pages)?;
        }
        self.pending.clear();
        self.pending.shrink_to(4 * TRANSFER_BLOCKS * BODY_BYTES);
        Ok(())
    }
}

/// Room for `count` pages that starts on a page of memory.
fn aligned(buffer: &mut Vec<u8>, count: usize) -> &mut [u8] {
    buffer.resize(buffer.len().max((count + 1) * PAGE_BYTES), 0);
    let start = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    &mut buffer[start..start + count * PAGE_BYTES]
}

/// Reads a stream. A block that the disk cannot read is damaged like any other.
pub(crate) struct BlockReader {
    name: Name,
    file: Box<dyn File>,
    checksum: Checksum,
    blocks: u64,
    /// The blocks that the disk has refused to read.
    refused: Mutex<BTreeSet<u64>>,
}

impl BlockReader {
    pub(crate) fn open(disk: &dyn Disk, name: Name) -> io::Result<Self> {
        let file = disk.open(&name.to_string())?;
        let blocks = file.size()? / PAGE_BYTES as u64;
        Ok(Self {
            name,
            file,
            checksum: Checksum::of_file(name),
            blocks,
            refused: Mutex::default(),
        })
    }

    /// How many whole blocks the file had when it was opened.
    pub(crate) fn blocks(&self) -> u64 {
        self.blocks
    }

    pub(crate) fn file_bytes(&self) -> u64 {
        self.blocks * PAGE_BYTES as u64
    }

    /// Whether the disk has refused to read some block. Unlike a bad checksum, that may pass.
    pub(crate) fn has_failed(&self) -> bool {
        !self.refused.lock().is_empty()
    }

    /// Comes before anything is given up because it could not be read. It fails if the disk has refused
    /// blocks, unless those are bad sectors: a few, which it refuses again after it has read the rest.
    pub(crate) fn confirm_damage(&self) -> io::Result<()> {
        let refused = std::mem::take(&mut *self.refused.lock());
        if refused.is_empty() {
            return Ok(());
        }
        self.for_each(0, self.blocks, |_, _| ());
        let bad = std::mem::take(&mut *self.refused.lock());
        let are_few = bad.len() <= MAX_BAD_SECTORS && (bad.len() as u64) < self.blocks;
        // An outage may have ended while the rest was read, so these are tried once more after that.
        let is_bad = |number: &u64| bad.contains(number) && self.inspect(*number, |_| ()).is_none();
        if are_few && refused.iter().all(is_bad) {
            return Ok(());
        }
        Err(io::Error::other(format!("it refused to read `{}`", self.name)))
    }

    /// Shows `visit` each block of a range, or `None` for one that is damaged.
    pub(crate) fn for_each(
        &self,
        from: u64,
        to: u64,
        mut visit: impl FnMut(u64, Option<Block<'_>>),
    ) {
        let mut pages = Vec::new();
        for first in (from..to).step_by(TRANSFER_BLOCKS) {
            pages.resize(TRANSFER_BLOCKS.min((to - first) as usize) * PAGE_BYTES, 0);
            let all_read = self.file.read_at(first * PAGE_BYTES as u64, &mut pages).is_ok();
            for (number, page) in (first..).zip(pages.chunks_mut(PAGE_BYTES)) {
                let read = all_read || self.file.read_at(number * PAGE_BYTES as u64, page).is_ok();
                if !read {
                    self.refused.lock().insert(number);
                }
                visit(number, read.then(|| self.checksum.check(number, page)).flatten());
            }
        }
    }

    /// Looks at one block, unless it is damaged or missing.
    pub(crate) fn inspect<T>(&self, number: u64, look: impl Fn(Block<'_>) -> T) -> Option<T> {
        let mut seen = None;
        self.for_each(number, self.blocks.min(number + 1), |_, block| seen = block.map(&look));
        seen
    }

    /// The bytes of a span, unless any are damaged or missing.
    pub(crate) fn read(&self, span: Span) -> Option<Bytes> {
        let body = BODY_BYTES as u64;
        let (from, to) = (span.offset / body, span.end().div_ceil(body));
        if to > self.blocks {
            return None;
        }
        let mut bytes = Vec::with_capacity(span.len as usize);
        self.for_each(from, to, |number, block| {
            let start = span.offset.saturating_sub(number * body) as usize;
            let end = (span.end() - number * body).min(body) as usize;
            bytes.extend_from_slice(block.and_then(|b| b.body.get(start..end)).unwrap_or_default());
        });
        (bytes.len() as u64 == span.len).then(|| bytes.into())
    }

    pub(crate) fn decode<T: Wire>(&self, span: Span) -> Option<T> {
        T::decode(&self.read(span)?).ok()
    }

    /// What [`BlockWriter::finish`] was given.
    pub(crate) fn footer<T: Wire>(&self) -> Option<T> {
        let last = self.inspect(self.blocks.checked_sub(1)?, |block| block.body.to_vec())?;
        self.decode(Span::decode(&last.into()).ok()?)
    }
}
