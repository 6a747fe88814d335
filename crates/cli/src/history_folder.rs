//! A folder of history: runs of certified heights, as the API's frames, compressed with Zstandard.
//!
//! A file has its name only once it is whole and synced, and is never changed after. Every height
//! proves itself, so a reader believes neither the folder nor the names.
//!
//! A file holds heights of one epoch, and `epochs.json` has the hand-overs. Heights that one of
//! those gave up stay in their files, and are passed over.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, vec};

use tidewater_settings::{create_folder, create_private, load_epochs, save_epochs};
use tidewater_store::folders_lock;
use tidewater_types::api::{Frames, put_frame};
use tidewater_types::protocol::MAX_HEIGHT_WEIGHT;
use tidewater_types::{
    CertifiedHeader, Chain, Digest, Domain, Epoch, Header, Height, HeightRecord, Seen, Timestamp,
    VenueId, View,
};

use crate::chain::explain;
use crate::files::cannot_write;
use crate::output::Failure;
use crate::sink::Sink;

const FINGERPRINT: Domain = Domain::new("tidewater/history-folder");
const EXTENSION: &str = ".log.zst";
pub const EPOCHS: &str = "epochs.json";
/// Comes before the epoch in the name of a file of any epoch but the first.
const OF_EPOCH: &str = ".epoch-";
const UNFINISHED: &str = "unfinished";
/// About a day's heights share a subfolder, so that old ones are easily moved elsewhere.
const FOLDER_HEIGHTS: u64 = 1_000_000;
/// A file is ended early once it holds this much, uncompressed.
const FILE_BYTES: usize = 256 << 20;
/// The heaviest height or a view of it, and ample room for its certificate.
const MAX_FRAME_BYTES: usize = View::max_body_bytes(MAX_HEIGHT_WEIGHT) as usize + (1 << 20);

/// One file, and the heights that its name says that it holds.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    first: Height,
    last: Height,
    epoch: Epoch,
    path: PathBuf,
}

impl Listed {
    fn new(folder: &Path, first: Height, last: Height, epoch: Epoch) -> Self {
        let suffix = if epoch == Epoch(0) { String::new() } else { format!("{OF_EPOCH}{epoch}") };
        let (part, name) =
            (first.0 / FOLDER_HEIGHTS, format!("{first:012}-{last:012}{suffix}{EXTENSION}"));
        Self { first, last, epoch, path: folder.join(format!("{part:06}")).join(name) }
    }

    fn parse(path: PathBuf) -> Option<Self> {
        let name = path.file_name()?.to_str()?.strip_suffix(EXTENSION)?;
        let (heights, epoch) = name.split_once(OF_EPOCH).unwrap_or((name, "0"));
        let (first, last) = heights.split_once('-')?;
        let (first, last) = (Height(first.parse().ok()?), Height(last.parse().ok()?));
        Some(Self { first, last, epoch: Epoch(epoch.parse().ok()?), path })
    }

    fn damaged(&self, why: impl fmt::Display) -> Failure {
        let path = self.path.display();
        Failure::new("bad_history", format!("{path}: {why}; replace it with another copy"))
    }
}

/// Has `chain` follow the folder's hand-overs, if it has any.
pub fn follow_epochs(folder: &Path, chain: &Chain) -> Result<(), Failure> {
    let path = folder.join(EPOCHS);
    if path.exists() { Ok(load_epochs(&path, chain)?) } else { Ok(()) }
}

/// The files, each cut short at the end of its epoch.
fn list_kept(folder: &Path, chain: &Chain) -> Result<Vec<Listed>, Failure> {
    // A writer saves a hand-over before any file of its epoch, so this order misses none.
    let mut files = list(folder)?;
    follow_epochs(folder, chain)?;
    files.retain_mut(|file| {
        file.last = chain.end_of(file.epoch).map_or(file.last, |base| base.height.min(file.last));
        file.first <= file.last
    });
    Ok(files)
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
    let files = walk().map_err(|why| Failure::new("unreadable_file", unreadable(why)))?;
    match files.iter().find(|file| file.first == Height(0) || file.first > file.last) {
        Some(file) => Err(file.damaged("its name is not a run of heights")),
        None => Ok(files),
    }
}

/// A digest that changes if the folder gains heights, or ends with others.
///
/// It is of the files, and not of what a [`Reader`] gives, which a later hand-over cuts short.
pub fn fingerprint(folder: &Path) -> Result<Digest, Failure> {
    let files = list(folder)?;
    let runs = files.iter().map(|it| format!("{}-{}.{} ", it.first, it.last, it.epoch));
    let mut bytes = String::from_iter(runs).into_bytes();
    if let Some(newest) = files.iter().max_by_key(|it| (it.epoch, it.last)) {
        bytes.extend(fs::read(&newest.path).map_err(|why| newest.damaged(why))?);
    }
    Ok(FINGERPRINT.hash(&bytes))
}

/// Verified heights without a gap, up to the last that the folder held when it was opened.
pub struct Reader {
    chain: Arc<Chain>,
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
    pub fn open(folder: &Path, chain: Arc<Chain>, first: Option<Height>) -> Result<Self, Failure> {
        let files = list_kept(folder, &chain)?;
        let empty = || Failure::new("not_held", format!("{} holds no history", folder.display()));
        let last = files.iter().map(|file| file.last).max().ok_or_else(empty)?;
        let next = first.unwrap_or(files[0].first);
        Ok(Self { chain, files: files.into_iter(), open: None, next, last })
    }

    /// The last height that it will give.
    pub fn last(&self) -> Height {
        self.last
    }

    /// The height that it will give next.
    pub fn next_height(&self) -> Height {
        self.next
    }

    /// Passes over the heights below this one.
    pub fn skip_to(&mut self, height: Height) {
        self.next = self.next.max(height);
    }

    /// The next height, which must be whole.
    pub fn next(&mut self) -> Result<Option<HeightRecord>, Failure> {
        match self.next_seen()? {
            None => Ok(None),
            Some(Seen::Whole(record)) => Ok(Some(record)),
            Some(Seen::Part(view)) => {
                let problem = format!("this history has only venue {}'s views", view.venue);
                Err(Failure::new(
                    "not_permitted",
                    format!("{problem}; export it with an auditor's key"),
                ))
            }
        }
    }

    /// The next height, which may be one venue's view.
    pub fn next_seen(&mut self) -> Result<Option<Seen>, Failure> {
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
        let false_height = |why| format!("height {next} is not of this chain, since {why}");
        let verified = record
            .certified()
            .verify_unrefuted(&self.chain)
            .and_then(|()| record.verify_parts(&self.chain));
        let damaged = |why| file.listed.damaged(false_height(why));
        verified.map_err(|why| {
            explain(file.listed.path.display(), why).unwrap_or_else(|| damaged(why))
        })?;
        self.next = next + 1;
        Ok(Some(record))
    }

    /// Whether the rest of the history shows that the chain went on from `last`, the header that it
    /// gave last. It fails if it meets a height that the chain has lost.
    pub fn leads_on(mut self, mut last: Header) -> Result<bool, Failure> {
        while self.chain.leads_on((&last).into()).is_none() {
            match self.next_seen() {
                Ok(Some(next)) if next.header().previous == last.digest() => last = *next.header(),
                Err(lost @ Failure { code: "forked" | "given_up", .. }) => return Err(lost),
                _ => return Ok(false),
            }
        }
        Ok(!self.chain.has_lost(&last))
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
    fn read(&mut self, wanted: Height) -> anyhow::Result<Seen> {
        let mut chunk = [0; 8 << 10];
        loop {
            match self.frames.pop::<Seen>()? {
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
    _lock: File,
    next: Height,
    /// The digest that the next height must name, if the height before is known.
    previous: Option<Digest>,
    /// The last header that the folder had when it was opened.
    opened_at: Option<Arc<CertifiedHeader>>,
    /// Whose views the folder holds, if its last height is one.
    viewer: Option<VenueId>,
    /// Whether views may follow whole heights.
    may_turn_to_views: bool,
    chain: Arc<Chain>,
    draft: Option<PartialFile>,
}

struct PartialFile {
    first: Height,
    epoch: Epoch,
    encoder: zstd::Encoder<'static, File>,
    bytes: usize,
}

impl Writer {
    /// Goes on after the folder's last height. An empty one starts at `first`.
    pub fn open(
        folder: &Path,
        chain: &Arc<Chain>,
        first: Height,
        may_turn_to_views: bool,
    ) -> Result<Self, Failure> {
        let lock = create_folder(folder, 0o700).and_then(|()| folders_lock(folder));
        let _lock = lock.map_err(|error| cannot_write(folder, error))?;
        if _lock.try_lock().is_err() {
            let message =
                format!("another export is writing to {}; stop it first", folder.display());
            return Err(Failure::new("history_locked", message));
        }
        let last = list_kept(folder, chain)?.iter().map(|file| file.last).max();
        record_hand_overs(folder, chain)?;
        let read = |last| Reader::open(folder, chain.clone(), Some(last))?.next_seen();
        let newest = last.map(read).transpose()?.flatten();
        let viewer = newest.as_ref().and_then(Seen::venue);
        let opened_at = newest.map(|last| last.certified().clone());
        let previous = opened_at.as_ref().map(|last| last.header.digest());
        let next = last.map_or(first, |last| last + 1);
        Ok(Self {
            folder: folder.into(),
            _lock,
            next,
            previous,
            opened_at,
            viewer,
            may_turn_to_views,
            chain: chain.clone(),
            draft: None,
        })
    }

    /// The height that it needs next.
    pub fn next(&self) -> Height {
        self.next
    }

    /// Whether it has no height at all.
    pub fn is_empty(&self) -> bool {
        self.previous.is_none()
    }

    /// Refuses a next height that is of another kind than the last: whole, or one venue's view.
    fn check_change_of_kind(&self) -> Result<(), Failure> {
        let (folder, next) = (self.folder.display(), self.next);
        let message = match self.viewer {
            _ if self.is_empty() => return Ok(()),
            None if self.may_turn_to_views => return Ok(()),
            None => format!(
                "{folder} holds whole heights, and from height {next} on this key reads only its \
                 venue's views. Go on with an auditor's key. If you want the views, pass `--views`, \
                 and the folder can be neither audited nor restored beyond here"
            ),
            Some(venue) => format!(
                "{folder} holds venue {venue}'s views; go on with that venue's key. To go on with \
                 another, remove {} and every later file",
                self.first_file_of_views()?.display()
            ),
        };
        Err(Failure::new("bad_history", message))
    }

    /// The first of the files of views with which the folder ends. No file holds both kinds.
    fn first_file_of_views(&self) -> Result<PathBuf, Failure> {
        let is_whole = |file: &Listed| {
            let reader = Reader::open(&self.folder, self.chain.clone(), Some(file.first));
            matches!(reader.and_then(|mut it| it.next_seen()), Ok(Some(Seen::Whole(_))))
        };
        let files = list_kept(&self.folder, &self.chain)?;
        let first = files.get(files.partition_point(is_whole));
        Ok(first.map_or_else(|| self.folder.join(UNFINISHED), |it| it.path.clone()))
    }

    /// Returns how much the file now holds.
    fn append(&mut self, record: &Seen) -> io::Result<usize> {
        if self.draft.is_none() {
            let file = create_private(&self.folder.join(UNFINISHED))?;
            let mut encoder = zstd::Encoder::new(file, zstd::DEFAULT_COMPRESSION_LEVEL)?;
            // So that `zstd --test` finds a damaged copy, without Tidewater.
            encoder.include_checksum(true)?;
            self.draft = Some(PartialFile {
                first: self.next,
                epoch: record.header().epoch(),
                encoder,
                bytes: 0,
            });
        }
        let (draft, mut frame) = (self.draft.as_mut().expect("it was just made"), Vec::new());
        put_frame(record, &mut frame);
        draft.encoder.write_all(&frame)?;
        draft.bytes += frame.len();
        Ok(draft.bytes)
    }

    fn finish(&self, draft: PartialFile) -> io::Result<()> {
        let Listed { path, .. } =
            Listed::new(&self.folder, draft.first, self.next - 1, draft.epoch);
        let part = path.parent().expect("it is in a subfolder");
        draft.encoder.finish()?.sync_all()?;
        fs::create_dir_all(part)?;
        fs::rename(self.folder.join(UNFINISHED), &path)?;
        File::open(part)?.sync_all()?;
        File::open(&self.folder)?.sync_all()
    }
}

/// Saves the hand-overs, so that every reader passes over what they gave up, and says what that is.
fn record_hand_overs(folder: &Path, chain: &Chain) -> Result<(), Failure> {
    if chain.hand_overs().is_empty() {
        return Ok(());
    }
    let newest = list(folder)?.iter().map(|file| (file.epoch, file.last)).max();
    if let Some((epoch, last)) = newest
        && let Some(base) = chain.end_of(epoch).filter(|base| base.height < last)
    {
        let first = base.height + 1;
        tracing::warn!(
            "a hand-over gave up heights {first} to {last} of epoch {epoch}; they stay in their \
             files, and are passed over"
        );
    }
    Ok(save_epochs(&folder.join(EPOCHS), chain)?)
}

impl Sink for Writer {
    fn witness(&self) -> Option<Arc<CertifiedHeader>> {
        self.opened_at.clone()
    }

    fn take(&mut self, record: &Seen, _: Timestamp) -> Result<(), Failure> {
        assert_eq!(record.height(), self.next, "heights come in order");
        if self.viewer != record.venue() {
            self.commit()?;
            self.check_change_of_kind()?;
        }
        if self.previous.is_some_and(|previous| previous != record.header().previous) {
            let problem = "does not follow the last that was exported; the chain has two histories";
            return Err(Failure::new("forked", format!("height {} {problem}", self.next)));
        }
        if self.draft.as_ref().is_some_and(|draft| draft.epoch != record.header().epoch()) {
            self.commit()?;
        }
        let bytes = self.append(record).map_err(|error| cannot_write(&self.folder, error))?;
        (self.next, self.previous) = (self.next + 1, Some(record.header().digest()));
        self.viewer = record.venue();
        if bytes >= FILE_BYTES { self.commit() } else { Ok(()) }
    }

    fn commit(&mut self) -> Result<(), Failure> {
        let Some(draft) = self.draft.take() else { return Ok(()) };
        self.finish(draft).map_err(|error| cannot_write(&self.folder, error))
    }
}
