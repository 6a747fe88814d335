//! The files that a validator starts from: its config, its key and the genesis.
//!
//! All are TOML. A key that is not known is an error, so a misspelt setting is never ignored.

mod config;
mod delay;
mod key_file;
mod partition;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_types::{Chain, Genesis};

pub use config::{Emulation, NodeConfig};
pub use delay::DelayProfile;
pub use key_file::{KeyFile, KeyUse};
pub use partition::{Partition, Partitions};

/// Which file an error is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum FileKind {
    Config,
    Genesis,
    Key,
    Profile,
    Partitions,
}

impl FileKind {
    fn name(self) -> &'static str {
        match self {
            Self::Config => "config file",
            Self::Genesis => "genesis file",
            Self::Key => "key file",
            Self::Profile => "delay profile",
            Self::Partitions => "partition timetable",
        }
    }

    fn error(self, path: &Path, problem: impl ToString) -> FileError {
        FileError { kind: self, path: path.into(), problem: problem.to_string() }
    }

    fn read(self, path: &Path) -> Result<String, FileError> {
        fs::read_to_string(path).map_err(|error| self.error(path, error))
    }

    fn load<T: DeserializeOwned>(self, path: &Path) -> Result<T, FileError> {
        toml::from_str(&self.read(path)?).map_err(|error| self.error(path, error))
    }

    /// Replaces the file in one step, so that nobody reads half of it.
    fn save(self, path: &Path, value: &impl Serialize) -> Result<(), FileError> {
        let draft = path.with_added_extension("draft");
        (toml::to_string(value).map_err(io::Error::other))
            .and_then(|text| fs::write(&draft, text))
            .and_then(|()| fs::rename(&draft, path))
            .map_err(|error| self.error(path, error))
    }
}

/// A file that cannot be read, written or believed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the {} {}: {}", kind.name(), path.display(), problem.trim_end())]
pub struct FileError {
    kind: FileKind,
    path: PathBuf,
    problem: String,
}

impl FileError {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self.kind {
            FileKind::Config | FileKind::Profile | FileKind::Partitions => "bad_config",
            FileKind::Genesis => "bad_genesis",
            FileKind::Key => "bad_key",
        }
    }
}

/// Reads and checks a genesis file.
pub fn load_chain(path: &Path) -> Result<Chain, FileError> {
    Chain::new(FileKind::Genesis.load(path)?).map_err(|error| FileKind::Genesis.error(path, error))
}

/// Writes a genesis file.
pub fn save_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    FileKind::Genesis.save(path, genesis)
}
