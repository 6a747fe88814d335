//! A folder of history: runs of certified heights, as the API's frames, compressed with Zstandard.
//!
//! A file has its name only once it is whole and synced, and is never changed after. Every height
//! proves itself, so a reader believes neither the folder nor the names.
//!
//! The folder also has the hand-overs that lead to its heights. Retired keys could sign any height of an
//! epoch that has ended, so none of those is given out until the headers have been followed to the
//! epoch's hand-over. That reads them twice.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::{fmt, vec};

use tidewater_client::EpochsFile;
use tidewater_types::api::{Frames, put_frame};
use tidewater_types::protocol::MAX_HEIGHT_WEIGHT;
use tidewater_types::{Digest, Epoch, Epochs, Header, Height, HeightRecord};

use crate::feed::Sink;
use crate::operator::cannot_write;
use crate::output::Failure;

const EXTENSION: &str = ".log.zst";
const UNFINISHED: &str = "unfinished";
const HAND_OVERS: &str = "hand-overs";
/// About a day's heights share a subfolder, so that old ones are easily moved elsewhere.
const FOLDER_HEIGHTS: u64 = 1_000_000;
/// A file is ended early once it holds this much, uncompressed.
const FILE_BYTES: usize = 256 << 20;
/// The batches and results of the heaviest height, and ample room for its certificate.
const MAX_FRAME_BYTES: usize = HeightRecord::max_body_bytes(MAX_HEIGHT_WEIGHT) as usize + (1 << 20);
/// A reader keeps one digest for so many heights of an ended epoch, and holds so many heights at once.
const MARK_EVERY: u64 = 64;

/// One file, and the heights that its name says that it holds.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    first: Height,
    last: Height,
    path: PathBuf,
}

impl Listed {
    fn new(folder: &Path, first: Height, last: Height) -> Self {
        let (part, name) = (first.0 / FOLDER_HEIGHTS, format!("{first:012}-{last:012}{EXTENSION}"));
        Self { first, last, path: folder.join(format!("{part:06}")).join(name) }
    }

    fn parse(path: PathBuf) -> Option<Self> {
        let (first, last) = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?.split_once('-')?;
        Some(Self { first: Height(first.parse().ok()?), last: Height(last.parse().ok()?), path })
    }

    fn damaged(&self, why: impl fmt::Display) -> Failure {
        let path = self.path.display();
        Failure::new("bad_history", format!("{path}: {why}; replace it with another copy"))
    }
}

/// In the order of their first heights.
fn list(folder: &Path) -> Result<Vec<Listed>, Failure> {
    let walk = || -> io::Result<Vec<Listed>> {
        let mut files = Vec::new();
        for part in fs::read_dir(folder)? {
            let part = part?;
            if part.file_name().to_str().is_some_and(|name| name.parse::<u64>().is_ok()) {
                for file in fs::read_dir(part.path())? {
                    files.extend(Listed::parse(file?.path()));
                }
            }
        }
        files.sort();
        Ok(files)
    };
    let unreadable = |why| format!("cannot read {}: {why}", folder.display());
    walk().map_err(|why| Failure::new("unreadable_file", unreadable(why)))
}

/// Verified heights without a gap, up to the last that the folder held when it was opened.
pub struct Reader {
    epochs: Epochs,
    records: Records,
    /// The digest of the last header, if that is known from elsewhere to chain to a hand-over.
    anchor: Option<Digest>,
    /// The last epoch whose headers have been followed to its hand-over.
    chained: Option<Epoch>,
    /// Some digests that were found on that way, and the last. Those that have been reached are gone.
    marks: VecDeque<(Height, Digest)>,
    /// Heights that have been read again since, and lead to such a digest.
    ready: VecDeque<HeightRecord>,
}

/// The same heights, with nothing verified.
struct Records {
    files: vec::IntoIter<Listed>,
    open: Option<OpenFile>,
    next: Height,
    last: Height,
}

struct OpenFile {
    listed: Listed,
    decoder: zstd::Decoder<'static, BufReader<File>>,
    frames: Frames,
}

impl Reader {
    /// Starts at `first`, or else at the first height that there is. Files may overlap, as when two
    /// exports have been copied into one folder.
    ///
    /// It cannot tell that the folder has left out a hand-over. `Access::history` can.
    pub fn open_offline(
        folder: &Path,
        known: &Epochs,
        first: Option<Height>,
    ) -> Result<Self, Failure> {
        let (records, mut epochs) = (Records::open(folder, first)?, known.clone());
        EpochsFile(folder.join(HAND_OVERS)).load_into(&mut epochs)?;
        let (marks, ready) = Default::default();
        Ok(Self { epochs, records, anchor: None, chained: None, marks, ready })
    }

    /// The epochs that were known, with those that the folder adds.
    pub fn epochs(&self) -> &Epochs {
        &self.epochs
    }

    /// The last height that it will give.
    pub fn last(&self) -> Height {
        self.records.last
    }

    /// Takes the digest that its last header must have. Without that, a folder that stops short of the
    /// hand-over of an epoch that has ended cannot give that epoch's heights.
    pub fn ending_with(self, anchor: Option<Digest>) -> Self {
        Self { anchor, ..self }
    }

    pub fn next(&mut self) -> Result<Option<HeightRecord>, Failure> {
        if self.ready.is_empty() {
            self.ready = self.read_to_a_mark()?.into();
        }
        Ok(self.ready.pop_front())
    }

    /// The next height, and in an epoch that has ended, those up to the next mark. A file need not be
    /// the same each time that it is read: a store gave the true one only to [`Self::follow`].
    fn read_to_a_mark(&mut self) -> Result<Vec<HeightRecord>, Failure> {
        let Some(first) = self.next_certified()? else { return Ok(Vec::new()) };
        let (mut last, mut records) = (*first.header(), vec![first]);
        if let Some(end) =
            self.epochs.end_of(last.epoch).filter(|_| self.chained < Some(last.epoch))
        {
            self.marks = self.follow(&last, end.header())?;
            self.chained = Some(last.epoch);
        }
        let Some((height, digest)) = self.marks.pop_front() else { return Ok(records) };
        while last.height < height
            && let Some(next) = self.next_certified()?
            && next.header().previous == last.digest()
        {
            last = *next.header();
            records.push(next);
        }
        let changed = || self.records.damaged("it has changed while it was being read".into());
        (last.digest() == digest).then_some(records).ok_or_else(changed)
    }

    #[expect(
        clippy::disallowed_methods,
        reason = "`Access::history` sees to the epoch, for whoever does not ask to be offline"
    )]
    fn next_certified(&mut self) -> Result<Option<HeightRecord>, Failure> {
        let Some(record) = self.records.next()? else { return Ok(None) };
        let false_height =
            |why| format!("height {} is not of this chain, since {why}", record.height());
        let verified = self.epochs.verify(&record.certified).and_then(|()| record.verify_parts());
        let verified = verified.and_then(|()| record.verify_results());
        verified.map_err(|why| self.records.damaged(false_height(why)))?;
        Ok(Some(record))
    }

    /// Follows the headers after `first`, which has just been read, towards the hand-over `end`, and
    /// gives the marks.
    fn follow(&self, first: &Header, end: &Header) -> Result<VecDeque<(Height, Digest)>, Failure> {
        let (height, epoch) = (end.height.min(self.last()), end.epoch);
        let Some(target) = (height == end.height).then(|| end.digest()).or(self.anchor) else {
            let message = format!(
                "the history stops at height {height}, and its epoch {epoch} ended at {}. Retired keys \
                 could have signed what does not lead there, so export it at least that far",
                end.height
            );
            return Err(Failure::new("not_held", message));
        };
        let (mut records, mut digest) = (self.records.up_to(height), first.digest());
        let forged = |height| {
            let message = format!(
                "height {height} of the history does not lead to the hand-over of epoch {epoch}, so it \
                 or the next was forged with retired keys; replace the files with another copy"
            );
            Failure::new("bad_history", message)
        };
        let mut marks = VecDeque::new();
        while let Some(record) = records.next()? {
            let before = record.height() - 1;
            if record.header().previous != digest {
                return Err(forged(before));
            }
            marks.extend(before.0.is_multiple_of(MARK_EVERY).then_some((before, digest)));
            digest = record.header().digest();
        }
        marks.push_back((height, target));
        if digest == target { Ok(marks) } else { Err(forged(height)) }
    }
}

impl Records {
    fn open(folder: &Path, first: Option<Height>) -> Result<Self, Failure> {
        let files = list(folder)?;
        let empty = || Failure::new("not_held", format!("{} holds no history", folder.display()));
        let last = files.iter().map(|file| file.last).max().ok_or_else(empty)?;
        let next = first.unwrap_or(files[0].first);
        Ok(Self { files: files.into_iter(), open: None, next, last })
    }

    /// Another reader from the same place, that stops at `last`.
    fn up_to(&self, last: Height) -> Self {
        let open = self.open.iter().map(|file| file.listed.clone());
        let files = Vec::from_iter(open.chain(self.files.clone())).into_iter();
        Self { files, open: None, next: self.next, last }
    }

    /// Blames the file that the last height came from.
    fn damaged(&self, why: String) -> Failure {
        self.open.as_ref().expect("a height has been read").listed.damaged(why)
    }

    fn next(&mut self) -> Result<Option<HeightRecord>, Failure> {
        let next = self.next;
        if next > self.last {
            return Ok(None);
        }
        let file = match self.open.take().filter(|file| file.listed.last >= next) {
            Some(file) => file,
            None => self.open_next()?,
        };
        let file = self.open.insert(file);
        let record = file.read(next).map_err(|why| file.listed.damaged(why))?;
        self.next = next + 1;
        Ok(Some(record))
    }

    fn open_next(&mut self) -> Result<OpenFile, Failure> {
        let next = self.next;
        let listed = self.files.find(|file| file.last >= next).expect("one holds the last height");
        if listed.first > next {
            let message = format!("the history lacks heights {next} to {}", listed.first - 1);
            return Err(Failure::new("not_held", message));
        }
        let decoder = File::open(&listed.path).and_then(zstd::Decoder::new);
        let decoder = decoder.map_err(|why| listed.damaged(why))?;
        Ok(OpenFile { listed, decoder, frames: Frames::new(MAX_FRAME_BYTES) })
    }
}

impl OpenFile {
    /// Passes over any earlier heights.
    fn read(&mut self, wanted: Height) -> anyhow::Result<HeightRecord> {
        let mut chunk = [0; 8 << 10];
        loop {
            match self.frames.pop::<HeightRecord>()? {
                Some(record) if record.height() == wanted => return Ok(record),
                Some(record) => {
                    anyhow::ensure!(record.height() < wanted, "it lacks height {wanted}")
                }
                None => {
                    let count = self.decoder.read(&mut chunk)?;
                    anyhow::ensure!(count > 0, "it ends before height {wanted}");
                    self.frames.push(&chunk[..count]);
                }
            }
        }
    }
}

/// The one writer of a folder. It needs only the newest file to be there.
pub struct Writer {
    folder: PathBuf,
    /// The folder itself, locked.
    handle: File,
    next: Height,
    /// The digest that the next height must name, if the height before is known.
    previous: Option<Digest>,
    /// Those whose hand-overs the folder has.
    epochs: Epochs,
    draft: Option<Draft>,
}

struct Draft {
    first: Height,
    encoder: zstd::Encoder<'static, File>,
    bytes: usize,
}

impl Writer {
    /// Goes on after the folder's last height. An empty one starts at `first`. The folder's hand-overs
    /// are added to `known`.
    #[expect(
        clippy::disallowed_methods,
        reason = "this is its own last height, which the next from the validators must name"
    )]
    pub fn open(folder: &Path, known: &mut Epochs, first: Height) -> Result<Self, Failure> {
        let handle = fs::create_dir_all(folder).and_then(|()| File::open(folder));
        let handle = handle.map_err(|error| cannot_write(folder, error))?;
        if handle.try_lock().is_err() {
            let message =
                format!("another export is writing to {}; stop it first", folder.display());
            return Err(Failure::new("history_locked", message));
        }
        let last = list(folder)?.iter().map(|file| file.last).max();
        let mut epochs = Epochs::new(known.chain_at(Height(0)).clone());
        EpochsFile(folder.join(HAND_OVERS)).load_into(&mut epochs)?;
        EpochsFile(folder.join(HAND_OVERS)).load_into(known)?;
        let read = |last| {
            let mut records = Records::open(folder, Some(last))?;
            let record = records.next()?.expect("it holds its last height");
            let false_height = |why| format!("height {last} is not of this chain, since {why}");
            epochs.verify(&record.certified).map_err(|why| records.damaged(false_height(why)))?;
            Ok::<_, Failure>(record.header().digest())
        };
        let previous = last.map(read).transpose()?;
        let next = last.map_or(first, |last| last + 1);
        Ok(Self { folder: folder.into(), handle, next, previous, epochs, draft: None })
    }

    /// The height that it needs next.
    pub fn next(&self) -> Height {
        self.next
    }

    /// Returns how much the file now holds.
    fn append(&mut self, record: &HeightRecord) -> io::Result<usize> {
        if self.draft.is_none() {
            let file = File::create(self.folder.join(UNFINISHED))?;
            let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
            // So that `zstd --test` finds a damaged copy, without Tidewater.
            encoder.include_checksum(true)?;
            self.draft = Some(Draft { first: self.next, encoder, bytes: 0 });
        }
        let (draft, mut frame) = (self.draft.as_mut().expect("it was just made"), Vec::new());
        put_frame(record, &mut frame);
        draft.encoder.write_all(&frame)?;
        draft.bytes += frame.len();
        Ok(draft.bytes)
    }

    fn finish(&self, draft: Draft) -> io::Result<()> {
        let Listed { path, .. } = Listed::new(&self.folder, draft.first, self.next - 1);
        let part = path.parent().expect("it is in a subfolder");
        draft.encoder.finish()?.sync_all()?;
        fs::create_dir_all(part)?;
        fs::rename(self.folder.join(UNFINISHED), &path)?;
        File::open(part)?.sync_all()?;
        self.handle.sync_all()
    }
}

impl Sink for Writer {
    fn take(&mut self, record: &HeightRecord, epochs: &Epochs) -> Result<(), Failure> {
        assert_eq!(record.height(), self.next, "heights come in order");
        if self.previous.is_some_and(|previous| previous != record.header().previous) {
            let problem = "does not follow the last that was exported; the chain has two histories";
            return Err(Failure::new("forked", format!("height {} {problem}", self.next)));
        }
        // Only as far as its heights go, so that the folder never has a loose end by itself.
        let lacking = record.header().epoch.since(self.epochs.epoch()) as usize;
        if lacking > 0 {
            let new = epochs.since(self.epochs.epoch())[..lacking].iter().cloned();
            self.epochs.extend(new).map_err(|why| Failure::new("forked", why))?;
            EpochsFile(self.folder.join(HAND_OVERS)).save(&self.epochs)?;
        }
        let bytes = self.append(record).map_err(|error| cannot_write(&self.folder, error))?;
        (self.next, self.previous) = (self.next + 1, Some(record.header().digest()));
        if bytes >= FILE_BYTES { self.commit() } else { Ok(()) }
    }

    fn commit(&mut self) -> Result<(), Failure> {
        let Some(draft) = self.draft.take() else { return Ok(()) };
        self.finish(draft).map_err(|error| cannot_write(&self.folder, error))
    }
}
