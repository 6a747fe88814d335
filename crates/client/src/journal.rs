//! A venue's memory across its own crash: its counter of nonces, and its unfinished cycles.
//!
//! A cycle is written unsigned, with its nonces and its expiry, so the one sync that it needs runs
//! while it is being signed. Signing it again from the journal gives the very same batches.
//!
//! The file is a run of entries, each a length, a checksum and a value. It is written afresh when
//! it is opened and when it has grown, which keeps it small and cuts off a torn tail.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewater_types::{Digest, Nonce, Timestamp, VenueId, Wire, wire_enum, wire_struct};
use tokio::sync::oneshot;

use crate::{Cycle, Error};

/// How much may be appended before the file is written afresh.
const MAX_APPENDED_BYTES: usize = 16 << 20;

/// A cycle with everything that decides its batches.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Begun {
    pub number: u64,
    pub first_nonce: Nonce,
    pub valid_until: Timestamp,
    /// The first nonce and the latest expiry of each batch that was signed again, by nonce.
    pub renewed: Vec<(Nonce, Timestamp)>,
    pub cycle: Cycle,
}
wire_struct!(Begun { number, first_nonce, valid_until, renewed, cycle });

impl Begun {
    /// The expiry of the batch that starts at `first_nonce`.
    pub fn valid_until(&self, first_nonce: Nonce) -> Timestamp {
        let found = self.renewed.binary_search_by_key(&first_nonce, |&(nonce, _)| nonce);
        found.map_or(self.valid_until, |at| self.renewed[at].1)
    }
}

/// What a venue must not forget.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Book {
    pub cycles_begun: u64,
    pub next_nonce: Nonce,
    pub unfinished: BTreeMap<u64, Arc<Begun>>,
}

impl Book {
    /// Moves the counters past a cycle.
    pub fn count(&mut self, begun: &Begun) {
        self.cycles_begun = self.cycles_begun.max(begun.number + 1);
        if begun.cycle.first_nonce.is_none() {
            let end = begun.first_nonce + begun.cycle.transactions.len() as u64;
            self.next_nonce = self.next_nonce.max(end);
        }
    }

    fn apply(&mut self, entry: Entry) {
        match entry {
            Entry::Start { cycles_begun, next_nonce, .. } => {
                (self.cycles_begun, self.next_nonce) = (cycles_begun, next_nonce);
            }
            Entry::Begun(begun) => {
                self.count(&begun);
                self.unfinished.insert(begun.number, begun);
            }
            Entry::Renewed(number, batches) => {
                if let Some(begun) = self.unfinished.get_mut(&number).map(Arc::make_mut) {
                    let all: BTreeMap<_, _> = begun.renewed.drain(..).chain(batches).collect();
                    begun.renewed.extend(all);
                }
            }
            Entry::Finished(number) => _ = self.unfinished.remove(&number),
        }
    }
}

enum Entry {
    Start { owner: (Digest, VenueId), cycles_begun: u64, next_nonce: Nonce },
    Begun(Arc<Begun>),
    Renewed(u64, Vec<(Nonce, Timestamp)>),
    Finished(u64),
}
wire_enum!(Entry {
    0 => Start { owner, cycles_begun, next_nonce },
    1 => Begun(begun),
    2 => Renewed(cycle, batches),
    3 => Finished(cycle),
});

/// Resolves once an entry would survive a loss of power.
pub(crate) type Synced = BoxFuture<'static, Result<(), Error>>;
type Job = (Entry, Option<oneshot::Sender<io::Result<()>>>);

/// The way to the thread that writes the file. Its queue holds only cycles that the venue holds.
pub(crate) struct Journal {
    path: PathBuf,
    writer: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
}

impl Journal {
    /// Opens the file, or creates it, and says what it remembers.
    pub fn open(path: &Path, chain: Digest, venue: VenueId) -> Result<(Self, Book), Error> {
        let failed = |source| Error::Journal { path: path.to_owned(), source };
        let writer = Writer::open(path, (chain, venue)).map_err(failed)?;
        let (book, (jobs, queue)) = (writer.book.clone(), mpsc::channel());
        let thread = thread::Builder::new().name("journal".into()).spawn(|| writer.run(queue));
        Ok((Self { path: path.to_owned(), writer: Some((jobs, thread.map_err(failed)?)) }, book))
    }

    pub fn begin(&self, begun: Arc<Begun>) -> Synced {
        self.sync(Entry::Begun(begun))
    }

    pub fn renew(&self, cycle: u64, batches: Vec<(Nonce, Timestamp)>) -> Synced {
        self.sync(Entry::Renewed(cycle, batches))
    }

    /// Not synced: a cycle that is resumed needlessly just gets its answers again.
    pub fn finish(&self, cycle: u64) {
        self.send((Entry::Finished(cycle), None));
    }

    fn sync(&self, entry: Entry) -> Synced {
        let (done, synced) = oneshot::channel();
        self.send((entry, Some(done)));
        let path = self.path.clone();
        let stopped = |_| Err(io::Error::other("an earlier write failed; open it again"));
        let failed = |source| Error::Journal { path, source };
        synced.map(move |result| result.unwrap_or_else(stopped).map_err(failed)).boxed()
    }

    fn send(&self, job: Job) {
        if let Some((jobs, _)) = &self.writer {
            // If the writer has stopped, dropping the job tells whoever waits for it.
            let _ = jobs.send(job);
        }
    }
}

impl Drop for Journal {
    /// Waits for the last entries, and for the lock to be let go.
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.writer.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

struct Writer {
    path: PathBuf,
    owner: (Digest, VenueId),
    book: Book,
    file: File,
    appended_bytes: usize,
    _lock: File,
}

impl Writer {
    fn open(path: &Path, owner: (Digest, VenueId)) -> io::Result<Self> {
        let lock = File::create(path.with_added_extension("lock"))?;
        lock.try_lock().map_err(|_| io::Error::other("another program has it open"))?;
        let book = match fs::read(path) {
            Ok(bytes) => replay(bytes.into(), owner)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Book::default(),
            Err(error) => return Err(error),
        };
        let file = write_afresh(path, owner, &book)?;
        Ok(Self { path: path.to_owned(), owner, book, file, appended_bytes: 0, _lock: lock })
    }

    /// Stops at the first failure, after which the file's tail is unknown.
    fn run(mut self, queue: mpsc::Receiver<Job>) {
        for (entry, done) in queue {
            let written = self.append(entry, done.is_some());
            let failed = written.is_err();
            if let Some(done) = done {
                let _ = done.send(written);
            }
            if failed {
                return;
            }
        }
    }

    fn append(&mut self, entry: Entry, sync: bool) -> io::Result<()> {
        let bytes = frame(&entry);
        self.file.write_all(&bytes)?;
        self.appended_bytes += bytes.len();
        self.book.apply(entry);
        if sync {
            self.file.sync_data()?;
        } else if self.appended_bytes > MAX_APPENDED_BYTES {
            self.file = write_afresh(&self.path, self.owner, &self.book)?;
            self.appended_bytes = 0;
        }
        Ok(())
    }
}

fn write_afresh(path: &Path, owner: (Digest, VenueId), book: &Book) -> io::Result<File> {
    let Book { cycles_begun, next_nonce, ref unfinished } = *book;
    let fresh = path.with_added_extension("new");
    let mut file = File::create(&fresh)?;
    file.write_all(&frame(&Entry::Start { owner, cycles_begun, next_nonce }))?;
    for begun in unfinished.values() {
        file.write_all(&frame(&Entry::Begun(begun.clone())))?;
    }
    file.sync_all()?;
    fs::rename(&fresh, path)?;
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    File::open(folder.unwrap_or(".".as_ref()))?.sync_all()?;
    Ok(file)
}

fn frame(entry: &Entry) -> Vec<u8> {
    let value = entry.encode();
    let (length, checksum) = (value.len() as u32, crc32fast::hash(&value));
    [&length.to_le_bytes(), &checksum.to_le_bytes(), &value[..]].concat()
}

/// The entry at the start of `bytes`, if it is whole, and what follows it.
fn unframe(bytes: &Bytes) -> (Option<Entry>, Bytes) {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let end = word(0).map(|length| 8 + length as usize).filter(|&end| end <= bytes.len());
    let Some(end) = end else { return (None, Bytes::new()) };
    let value = Some(bytes.slice(8..end)).filter(|value| Some(crc32fast::hash(value)) == word(4));
    (value.and_then(|value| Entry::decode(&value).ok()), bytes.slice(end..))
}

pub(crate) fn replay(bytes: Bytes, owner: (Digest, VenueId)) -> io::Result<Book> {
    let (mut entry, mut rest) = unframe(&bytes);
    match entry {
        Some(Entry::Start { owner: found, .. }) if found == owner => {}
        Some(Entry::Start { .. }) => {
            return Err(io::Error::other("it belongs to another venue or another chain"));
        }
        _ => return Err(io::Error::other("it is not a venue's journal")),
    }
    let mut book = Book::default();
    while let Some(whole) = entry {
        book.apply(whole);
        (entry, rest) = unframe(&rest);
    }
    // A crash can tear an unsynced `Finished` and the entry after it, but nothing before those.
    while !rest.is_empty() {
        (entry, rest) = unframe(&rest);
        if entry.is_some() && !rest.is_empty() {
            return Err(io::Error::other(
                "it is damaged; reconcile with a statement, then delete it",
            ));
        }
    }
    Ok(book)
}

#[cfg(test)]
mod tests {
    use tidewater_types::Transaction;

    use super::*;

    fn open(path: &Path) -> Result<(Journal, Book), Error> {
        Journal::open(path, Digest::default(), VenueId(1))
    }

    /// Writes cycles of ten transactions each.
    async fn write(path: &Path, cycles: u64) -> Journal {
        let (journal, _) = open(path).unwrap();
        for number in 0..cycles {
            let cycle = Cycle::new(vec![Transaction::Noop {}; 10]);
            let (first_nonce, valid_until) = (Nonce(10 * number), Timestamp(5));
            let begun = Begun { number, first_nonce, valid_until, renewed: Vec::new(), cycle };
            journal.begin(Arc::new(begun)).await.unwrap();
        }
        journal
    }

    #[tokio::test]
    async fn counters_renewals_and_unfinished_cycles_survive_any_number_of_restarts() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let journal = write(&path, 3).await;
        journal.renew(1, vec![(Nonce(10), Timestamp(8))]).await.unwrap();
        journal.renew(1, vec![(Nonce(10), Timestamp(9))]).await.unwrap();
        journal.finish(0);
        journal.finish(2);
        drop(journal);

        for _ in 0..2 {
            let (_, book) = open(&path).unwrap();
            assert_eq!((book.cycles_begun, book.next_nonce), (3, Nonce(30)));
            assert_eq!(book.unfinished.keys().collect::<Vec<_>>(), [&1]);
            assert_eq!(book.unfinished[&1].valid_until(Nonce(10)), Timestamp(9));
            assert_eq!(book.unfinished[&1].valid_until(Nonce(15)), Timestamp(5));
        }
    }

    #[tokio::test]
    async fn a_cycle_that_was_torn_anywhere_was_never_begun() {
        let folder = tempfile::tempdir().unwrap();
        let (one, two) = (folder.path().join("one"), folder.path().join("two"));
        drop((write(&one, 1).await, write(&two, 2).await));
        let (shorter, whole) = (fs::read(one).unwrap().len(), fs::read(two).unwrap());
        for length in shorter..whole.len() {
            let torn = Bytes::copy_from_slice(&whole[..length]);
            let book = replay(torn, (Digest::default(), VenueId(1))).unwrap();
            assert_eq!((book.cycles_begun, book.next_nonce), (1, Nonce(10)));
        }
    }

    #[tokio::test]
    async fn a_journal_that_is_open_foreign_or_damaged_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("journal");
        let refusal = |opened: Result<_, Error>| opened.map(drop).unwrap_err().to_string();
        let journal = write(&path, 6).await;
        assert!(refusal(open(&path)).contains("another program"));
        drop(journal);
        let other = Journal::open(&path, Digest::default(), VenueId(2));
        assert!(refusal(other).contains("another venue"));

        let mut bytes = fs::read(&path).unwrap();
        bytes[60] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(refusal(open(&path)).contains("damaged"));
    }
}
