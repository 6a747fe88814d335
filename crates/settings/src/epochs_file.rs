//! The file of a chain's hand-overs, which holds the same JSON as `GET /v1/epochs` answers, and
//! the notes that a validator keeps beside it.
//!
//! A validator writes these while it runs, and after its folder is sealed. So if the place that its
//! config names is read only, as a mounted config folder is, they go in the data folder instead.
//! What a restart needs is also copied to any [second disk](NodeConfig::second_disk). Whoever reads
//! one looks in every place.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidewater_types::api::{CouncilRead, Epochs};
use tidewater_types::{
    Ancestry, Chain, Digest, Epoch, HandOver, MAX_VALIDATORS, ProofError, PublicKey, ValidatorId,
};

use crate::{FileError, FileKind, NodeConfig, create_folder, load_chain, publish, sync_name};

const EPOCHS: FileKind = FileKind::new("epochs file", "bad_epochs");
const RIVAL_EPOCHS: FileKind = FileKind::new("epochs file", "forked");
const ON_FULL_DISK: FileKind = FileKind::new("epochs file", "disk_full");
const ON_FAILED_DISK: FileKind = FileKind::new("epochs file", "disk_failed");

/// Has `chain` verify and follow every hand-over in the file.
pub fn load_epochs(path: &Path, chain: &Chain) -> Result<(), FileError> {
    let EpochsFile { hand_overs, ancestry } = read(path)?;
    // A file that ends before the trusted hand-over is not followed.
    let mut ancestry = ancestry.iter().filter(|_| chain.awaited().is_none());
    let learn = |()| ancestry.try_for_each(|it| chain.learn_ancestry(it));
    chain.follow_all(&hand_overs).and_then(learn).map_err(|why| match why {
        ProofError::RivalHandOver(_) => RIVAL_EPOCHS.error(path, why),
        _ => EPOCHS.error(path, why),
    })
}

/// Durably replaces the file with every hand-over that `chain` has followed.
pub fn save_epochs(path: &Path, chain: &Chain) -> Result<(), FileError> {
    let epochs = Epochs { hand_overs: chain.hand_overs() };
    write(path, &epochs).map_err(|error| io_error(path, error))
}

/// [`Epochs`], and what `tidewater epochs` adds to those for a verifier.
#[derive(serde::Deserialize)]
struct EpochsFile {
    hand_overs: Vec<Arc<HandOver>>,
    #[serde(default)]
    ancestry: Vec<Ancestry>,
}

fn read(path: &Path) -> Result<EpochsFile, FileError> {
    serde_json::from_str(read_text(path)?.trim_start_matches('\u{feff}'))
        .map_err(|why| EPOCHS.error(path, format!("it is not what /v1/epochs answers ({why})")))
}

fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(|error| io_error(path, error))
}

fn write(path: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    write_unless(path, value, || false)
}

/// Validators may share a file, and all write it as an epoch ends. So writers take turns, and each
/// asks in its turn whether the file `is_later` than what it has.
fn write_unless(
    path: &Path,
    value: &impl serde::Serialize,
    is_later: impl FnOnce() -> bool,
) -> io::Result<()> {
    let json = serde_json::to_vec(value).expect("it holds only text, numbers and lists");
    let draft = path.with_added_extension("draft");
    let _turn = lock_draft(&draft)?;
    if is_later() {
        return fs::remove_file(&draft);
    }
    let written = fs::write(&draft, json).and_then(|()| publish(&draft, path));
    written.inspect_err(|_| _ = fs::remove_file(&draft))
}

fn lock_draft(draft: &Path) -> io::Result<fs::File> {
    loop {
        let file = fs::File::options().append(true).create(true).open(draft)?;
        file.lock()?;
        // The writer before may have renamed or removed it meanwhile.
        let locked = file.metadata()?.ino();
        if fs::metadata(draft).is_ok_and(|named| named.ino() == locked) {
            return Ok(file);
        }
    }
}

/// A fault of the disk has the same code as in the data folder, since the remedy is the same.
/// `bad_epochs` would send the operator to replace a file that is sound.
pub(crate) fn io_error(path: &Path, error: io::Error) -> FileError {
    let kind = match error.raw_os_error() {
        _ if is_full(&error) => ON_FULL_DISK,
        // A file system turns read only after errors, and then even the data folder is.
        Some(libc::EIO | libc::EROFS) => ON_FAILED_DISK,
        _ => EPOCHS,
    };
    kind.error(path, error)
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A file that is mounted by itself cannot be replaced, and is busy.
fn is_read_only(error: &io::Error) -> bool {
    use ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | ResourceBusy)
}

impl NodeConfig {
    /// The chain of its genesis, in the latest epoch of its epochs file if there is one.
    pub fn load_chain(&self) -> Result<Chain, FileError> {
        let mut chain = load_chain(&self.genesis)?;
        if self.is_next_program {
            let refuse = |why| EPOCHS.error(&self.epochs_file, why);
            chain = chain.rehearsing_next_version().map_err(refuse)?;
        }
        self.find("")?.iter().try_for_each(|path| load_epochs(path, &chain))?;
        Ok(chain.latest())
    }

    /// Durably keeps every hand-over that `chain` has followed.
    pub fn save_epochs(&self, chain: &Chain) -> Result<(), FileError> {
        let ours = Epochs { hand_overs: chain.hand_overs() };
        // Without its later hand-overs, the folder of another that shares the file would not open.
        let is_later = |file: EpochsFile| {
            let same = |(a, b): (&Arc<HandOver>, &Arc<HandOver>)| a.plan == b.plan;
            file.hand_overs.len() > ours.hand_overs.len()
                && file.hand_overs.iter().zip(&ours.hand_overs).all(same)
        };
        let write = |path: &Path| write_unless(path, &ours, || read(path).is_ok_and(is_later));
        self.keep_twice("", write).into_iter().collect()
    }

    /// Fails if that would, for lack of a place. Call it before any step that cannot be undone.
    pub fn try_saving_epochs(&self) -> Result<(), FileError> {
        // Several validators may share a folder.
        let probe = |path: &Path| match fs::write(path, "") {
            // Space can be freed at any time, and the data folder's own error says how.
            Err(error) if is_full(&error) => Ok(()),
            written => written.and_then(|()| fs::remove_file(path)),
        };
        self.keep_twice(&format!("{:016x}", rand::random::<u64>()), probe).into_iter().collect()
    }

    /// Durably keeps a hand-over that [forks](Chain::is_forked_by) the chain, beside the epochs file.
    pub fn save_rival(&self, rival: Arc<HandOver>) -> Result<(), FileError> {
        self.keep("rival", |path| write(path, &Epochs { hand_overs: vec![rival.clone()] }))
    }

    /// The rival that was kept, unless a later hand-over has ended the epoch that it forked.
    pub fn load_rival(&self, chain: &Chain) -> Result<Option<Arc<HandOver>>, FileError> {
        let mut kept = Vec::new();
        for path in self.find("rival")? {
            kept.extend(read(&path)?.hand_overs);
        }
        Ok(kept.into_iter().find(|it| chain.is_forked_by(it)))
    }

    /// Durably notes, beside the epochs file, that this epoch has been given a folder which does
    /// not know what the key has signed. One that was moved aside then knows that no longer either.
    pub fn note_replaced_in(&self, chain: &Chain) -> Result<(), FileError> {
        self.keep(&replaced_in(chain), |path| fs::write(path, "").and_then(|()| sync_name(path)))
    }

    /// Whether that has been [noted](Self::note_replaced_in).
    pub fn was_replaced_in(&self, chain: &Chain) -> Result<bool, FileError> {
        Ok(!self.find(&replaced_in(chain))?.is_empty())
    }

    /// Durably keeps the name of each attempt at a hand-over that this validator has reported for,
    /// with the last token that its folder had in that attempt.
    pub fn save_attempts(&self, attempts: &BTreeMap<String, Digest>) -> Result<(), FileError> {
        self.keep("attempts", |path| write(path, attempts))
    }

    /// Those that were kept.
    pub fn load_attempts(&self) -> Result<BTreeMap<String, Digest>, FileError> {
        let mut attempts = BTreeMap::new();
        for path in self.find("attempts")? {
            let refuse = |why| EPOCHS.error(&path, format!("it is damaged ({why}); remove it"));
            attempts.append(&mut serde_json::from_str(&read_text(&path)?).map_err(refuse)?);
        }
        Ok(attempts)
    }

    /// Durably keeps proof of what the council has decided, for a restart that loses those heights.
    pub fn save_council(&self, council: &CouncilRead) -> Result<(), FileError> {
        self.keep_twice("council", |path| write(path, council)).into_iter().collect()
    }

    /// The latest that was kept. It is not verified.
    pub fn load_council(&self) -> Result<Option<CouncilRead>, FileError> {
        let mut all: Vec<CouncilRead> = Vec::new();
        for path in self.find("council")? {
            let refuse = |why| EPOCHS.error(&path, format!("it is damaged ({why}); remove it"));
            all.push(serde_json::from_str(&read_text(&path)?).map_err(refuse)?);
        }
        Ok(all.into_iter().max_by_key(council_rank))
    }

    /// Durably keeps the proofs against validators that have signed twins.
    pub fn save_evidence(&self, evidence: &impl serde::Serialize) -> Result<(), FileError> {
        self.keep("evidence", |path| write(path, evidence))
    }

    /// Those that were kept.
    pub fn load_evidence<T: serde::de::DeserializeOwned>(&self) -> Result<Vec<T>, FileError> {
        let mut all = Vec::new();
        for path in self.find("evidence")? {
            let refuse = |why| EPOCHS.error(&path, format!("it is damaged ({why})"));
            all.append(&mut serde_json::from_str(&read_text(&path)?).map_err(refuse)?);
        }
        Ok(all)
    }

    /// Where the epochs file with this `extension` belongs, and where it goes if that is read only.
    fn places(&self, extension: &str) -> [PathBuf; 2] {
        [&self.epochs_file, &self.data_dir.join("epochs.json")]
            .map(|path| path.with_added_extension(extension))
    }

    pub(crate) fn find(&self, extension: &str) -> Result<Vec<PathBuf>, FileError> {
        let [named, spare] = self.places(extension);
        let is_named = named.try_exists().map_err(|error| io_error(&named, error))?;
        // Whoever opens the data folder says what is wrong with it, if it cannot be read.
        let is_spare = spare.exists();
        let mut found = Vec::from_iter(is_named.then_some(named));
        found.extend(is_spare.then_some(spare));
        if let Some(copy) = self.copy_of(extension)
            && copy.try_exists().map_err(|error| io_error(&copy, error))?
        {
            found.push(copy);
        }
        Ok(found)
    }

    /// The folder, mount or link that an operator may put beside the epochs file, for copies that
    /// outlive the data's disk. It is no setting, so that earlier releases still take the config,
    /// and a validator that is set up again after a lost disk finds it unasked.
    pub fn second_disk(&self) -> PathBuf {
        self.epochs_file.with_file_name("second-disk")
    }

    /// A link whose disk is not mounted counts, so that it is an error.
    fn copy_of(&self, extension: &str) -> Option<PathBuf> {
        let folder = Some(self.second_disk()).filter(|it| it.symlink_metadata().is_ok())?;
        Some(folder.join(self.epochs_file.file_name()?).with_added_extension(extension))
    }

    /// Brings a second disk up to date, or the first place from it. Either may be new.
    pub fn copy_notes(&self, chain: &Chain, id: ValidatorId) -> Result<(), FileError> {
        if self.copy_of("").is_none() {
            return Ok(());
        }
        if !chain.hand_overs().is_empty() {
            self.save_epochs(chain)?;
        }
        self.load_council()?.iter().try_for_each(|council| self.save_council(council))?;
        let (ids, file) =
            (self.load_seen_ids(chain.id(), id)?, self.open_seen_ids(chain.id(), id)?);
        file.write(&ids)
            .and_then(|()| file.sync())
            .map_err(|why| io_error(&self.second_disk(), why))
    }

    /// Whether the disk of the data folder, which must exist, would take all the notes with it.
    pub fn keeps_notes_with_the_data(&self) -> bool {
        let disk = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        let first = disk(&self.epochs_file.with_file_name("."));
        [first, disk(&self.second_disk())]
            .into_iter()
            .flatten()
            .all(|it| Some(it) == disk(&self.data_dir))
    }

    /// As [`Self::keep`], and then again on any second disk, whatever became of the first.
    pub(crate) fn keep_twice<T>(
        &self,
        extension: &str,
        write: impl Fn(&Path) -> io::Result<T>,
    ) -> Vec<Result<T, FileError>> {
        let copy = |path: PathBuf| write(&path).map_err(|error| io_error(&path, error));
        [self.keep(extension, &write)]
            .into_iter()
            .chain(self.copy_of(extension).map(copy))
            .collect()
    }

    pub(crate) fn keep<T>(
        &self,
        extension: &str,
        write: impl Fn(&Path) -> io::Result<T>,
    ) -> Result<T, FileError> {
        let [named, spare] = self.places(extension);
        match write(&named) {
            Err(error) if is_read_only(&error) => create_folder(&self.data_dir, 0o700)
                .and_then(|()| write(&spare))
                .map_err(|error| io_error(&spare, error)),
            written => written.map_err(|error| io_error(&named, error)),
        }
    }

    /// The number of the validator with this key: the one that it sits under, or else the setting
    /// `number`, or else the last that it sat under.
    pub fn number_in(&self, chain: &Chain, key: &PublicKey) -> Option<ValidatorId> {
        let epochs = (0..=chain.epoch().0).rev().filter_map(|epoch| chain.in_epoch(Epoch(epoch)));
        let mut held = epochs.map(|epoch| epoch.charter().validator_of(key));
        let set = self.number.filter(|number| number.index() < MAX_VALIDATORS);
        held.next().flatten().or(set).or_else(|| held.flatten().next())
    }
}

/// Orders the proofs of one chain's council, the latest last.
///
/// A restart may reuse the numbers of epochs and heights that everyone has forgotten. But it sets
/// the time back, which no decree's epoch does.
pub fn council_rank(read: &CouncilRead) -> impl Ord + use<> {
    let header = &read.certified.header;
    (header.time().setbacks, header.epoch(), header.height)
}

fn replaced_in(chain: &Chain) -> String {
    format!("forgot-in-{}", chain.epoch())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validators_that_share_a_folder_can_all_write_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("epochs.json");
        std::thread::scope(|threads| {
            for _ in 0..4 {
                threads.spawn(|| (0..25).for_each(|_| write(&path, &Epochs::default()).unwrap()));
            }
        });
        assert!(read(&path).unwrap().hand_overs.is_empty());
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_fault_of_the_disk_is_not_blamed_on_the_epochs_file() {
        let folder = tempfile::tempdir().unwrap();
        let mut config: NodeConfig = toml::from_str("").unwrap();
        config.data_dir = folder.path().join("data");
        for (errno, code) in [
            (libc::EIO, "disk_failed"),
            (libc::EROFS, "disk_failed"),
            (libc::ENOSPC, "disk_full"),
            (libc::EDQUOT, "disk_full"),
            (libc::ENOENT, "bad_epochs"),
            (libc::EACCES, "bad_epochs"),
        ] {
            let error =
                config.keep::<()>("", |_| Err(io::Error::from_raw_os_error(errno))).unwrap_err();
            assert_eq!(error.code(), code, "{error}");
        }
    }
}
