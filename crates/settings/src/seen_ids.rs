//! The file in which a validator notes how high each venue's ids have gone, beside its epochs file.
//!
//! It holds the chain id, and then each venue's first fresh id in eight bytes, lowest byte first.
//! It changes with nearly every height, so it is overwritten in place. No number spans two sectors,
//! so after a power cut each is an earlier one or the latest.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};

use tidewater_types::{Digest, ValidatorId};

use crate::epochs_file::io_error;
use crate::{FileError, NodeConfig, sync_name};

/// That file and its copy, open for writing.
pub struct SeenIdsFile {
    files: Vec<Result<File, FileError>>,
    chain: Digest,
}

impl SeenIdsFile {
    /// Overwrites the ids, which outlast the process at once, and a power cut once they are synced.
    pub fn write(&self, ids: &[u64]) -> io::Result<()> {
        let bytes = self.chain.0.into_iter().chain(ids.iter().flat_map(|id| id.to_le_bytes()));
        let bytes = Vec::from_iter(bytes);
        self.for_each(|file| file.write_all_at(&bytes, 0))
    }

    /// Makes them durable.
    pub fn sync(&self) -> io::Result<()> {
        self.for_each(File::sync_data)
    }

    /// One that fails must not keep the other behind.
    fn for_each(&self, step: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        let each = |file: &Result<File, FileError>| match file {
            Ok(file) => step(file),
            Err(unopened) => Err(io::Error::other(unopened.to_string())),
        };
        Vec::from_iter(self.files.iter().map(each)).into_iter().collect()
    }
}

impl NodeConfig {
    /// Each venue's first fresh id, as far as this validator has ever seen on this `chain`.
    pub fn load_seen_ids(&self, chain: Digest, id: ValidatorId) -> Result<Vec<u64>, FileError> {
        let mut ids = Vec::new();
        for path in self.find(&extension(id))? {
            let bytes = fs::read(&path).map_err(|error| io_error(&path, error))?;
            let (numbers, _) = bytes.strip_prefix(&chain.0[..]).unwrap_or_default().as_chunks();
            raise_ids(&mut ids, numbers.iter().map(|it| u64::from_le_bytes(*it)));
        }
        Ok(ids)
    }

    /// Opens the file that keeps those, and empties it if it is of another chain.
    ///
    /// If only one disk fails, the other is still written, and each write reports the failure.
    pub fn open_seen_ids(&self, chain: Digest, id: ValidatorId) -> Result<SeenIdsFile, FileError> {
        let mut files = self.keep_twice(&extension(id), |path| {
            // The ids tell how much each venue trades.
            let mut options = File::options();
            let file = options.write(true).create(true).truncate(false).mode(0o600).open(path)?;
            if !fs::read(path)?.starts_with(&chain.0) {
                file.set_len(0)?;
            }
            sync_name(path).map(|()| file)
        });
        if files.iter().all(Result::is_err) {
            files.remove(0)?;
        }
        Ok(SeenIdsFile { files, chain })
    }
}

/// Raises each of `ids` to the one in its place in `others`, and says whether any rose.
pub fn raise_ids(ids: &mut Vec<u64>, others: impl ExactSizeIterator<Item = u64>) -> bool {
    ids.resize(ids.len().max(others.len()), 0);
    let mut has_risen = false;
    for (id, other) in ids.iter_mut().zip(others) {
        has_risen |= other > *id;
        *id = other.max(*id);
    }
    has_risen
}

/// Validators may share a folder, and one that lags must not lower another's.
fn extension(id: ValidatorId) -> String {
    format!("ids-{id}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_count_only_for_their_own_chain_and_validator() {
        let folder = tempfile::tempdir().unwrap();
        let epochs_file = folder.path().join("epochs.json");
        let config = NodeConfig { epochs_file, ..NodeConfig::default() };
        let (old, new, id) = (Digest([1; 32]), Digest([2; 32]), ValidatorId(0));
        config.open_seen_ids(old, id).unwrap().write(&[7, 8, 9]).unwrap();
        drop(config.open_seen_ids(old, id).unwrap());
        assert_eq!(config.load_seen_ids(old, id).unwrap(), [7, 8, 9]);
        assert!(config.load_seen_ids(old, ValidatorId(1)).unwrap().is_empty());
        assert!(config.load_seen_ids(new, id).unwrap().is_empty());

        config.open_seen_ids(new, id).unwrap().write(&[1]).unwrap();
        assert_eq!(config.load_seen_ids(new, id).unwrap(), [1]);
    }

    #[test]
    fn a_failed_second_disk_keeps_no_ids_from_the_first() {
        let folder = tempfile::tempdir().unwrap();
        let epochs_file = folder.path().join("epochs.json");
        let config = NodeConfig { epochs_file, ..NodeConfig::default() };
        std::os::unix::fs::symlink("unmounted", config.second_disk()).unwrap();
        let (chain, id) = (Digest([1; 32]), ValidatorId(0));
        let failure = config.open_seen_ids(chain, id).unwrap().write(&[7]).unwrap_err();
        assert!(failure.to_string().contains("second-disk"), "{failure}");
        assert_eq!(config.load_seen_ids(chain, id).unwrap(), [7]);
    }
}
