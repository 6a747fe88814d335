//! Why a data folder cannot be used.

use std::io;
use std::path::PathBuf;

use tidewater_types::{Digest, Epoch, Halt, ValidatorId, VersionMismatch};

/// Why a validator cannot start, or must stop.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Another process has the folder open.
    #[error("the data folder {0} is open in another process; stop that one, or use another folder")]
    Locked(PathBuf),
    /// The folder was written for another genesis, or after a hand-over that is not known.
    #[error(
        "the data folder belongs to chain or hand-over {0}; check the genesis file, `epochs_file` \
         and the folder's path"
    )]
    WrongChain(Digest),
    /// The folder was written by another validator.
    #[error("the data folder belongs to validator {0}; check the key file and the folder's path")]
    WrongValidator(ValidatorId),
    /// The folder was written by a program of another version. Nothing in it was touched.
    #[error(
        "the data folder has {0}; start the program that wrote it, and do not empty the folder"
    )]
    WrongVersion(#[from] VersionMismatch),
    /// The first release wrote the folder. Nothing in it was touched.
    #[error(
        "the data folder has version 4 of its format; convert it with `tidewater migrate`, as \
         docs/operators/recovering.md says, and do not empty it"
    )]
    NotMigrated,
    /// The validator has signed a hand-over, or has begun to apply one.
    #[error(
        "the data folder is sealed for a hand-over; finish that with `tidewater migrate apply`"
    )]
    Sealed,
    /// A known hand-over has ended the epoch in which the folder was last written.
    #[error(
        "the data folder is of epoch {0}, which has ended; run `tidewater migrate apply` with the \
         validator's `epochs.json`, or the file that the config's `epochs_file` names"
    )]
    EpochEnded(Epoch),
    /// Set-up was asked to overwrite a log.
    #[error("the data folder already holds a validator's data; start the validator on it instead")]
    NotEmpty,
    /// On such a file system an old backup would pass for the folder itself.
    #[error(
        "the data folder's file system does not say when a file was made, so a restored backup would go unnoticed; use one that does, such as ext4 or XFS"
    )]
    NoTimesOfBirth,
    /// There is no room to write.
    #[error("the disk is full ({0}); free some space or keep less history, and start again")]
    DiskFull(io::Error),
    /// The disk refused a read, a write or a sync.
    #[error("the data folder's disk failed ({0}); repair or replace it, and start again")]
    DiskFailed(io::Error),
    /// Replaying the log gave a result that differs from a certified header, or a certified height does not join those in the log.
    #[error(transparent)]
    Diverged(#[from] Halt),
}

impl StoreError {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Locked(_) => "data_folder_locked",
            Self::WrongChain(_) => "data_folder_wrong_chain",
            Self::WrongValidator(_) => "data_folder_wrong_validator",
            Self::WrongVersion(_) | Self::NotMigrated => "data_folder_wrong_version",
            Self::Sealed => "data_folder_sealed",
            Self::EpochEnded(_) => "data_folder_epoch_ended",
            Self::NotEmpty => "data_folder_not_empty",
            Self::NoTimesOfBirth => "data_folder_no_times_of_birth",
            Self::DiskFull(_) => "disk_full",
            Self::DiskFailed(_) => "disk_failed",
            Self::Diverged(_) => "diverged",
        }
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        if let Some(&halt) = error.get_ref().and_then(|inner| inner.downcast_ref::<Halt>()) {
            return Self::Diverged(halt);
        }
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull(error),
            _ => Self::DiskFailed(error),
        }
    }
}
