//! Why a node cannot start, or had to stop.

use std::io;
use std::net::SocketAddr;

use tidewater_api::TlsError;
use tidewater_store::StoreError;
use tidewater_types::PublicKey;
use tidewater_validator::{Halt, Stop};

use crate::FileError;

/// Why a node cannot start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The config, the genesis or the key cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// The key is no validator's.
    #[error(
        "the key {0} is not a validator's in this genesis; check `key_file` and `genesis`, or set `number` if a decree is to seat it"
    )]
    NotAValidator(Box<PublicKey>),
    /// The config of a real chain has this setting, which is for tests.
    #[error("`{0}` works on a test chain only; remove it from the config file")]
    TestChainsOnly(&'static str),
    /// An address cannot be listened on.
    #[error("cannot listen on {address} ({source}); free that address, or change `{setting}`")]
    Listen {
        /// The setting that names it.
        setting: &'static str,
        /// The address.
        address: SocketAddr,
        /// What the system said.
        source: io::Error,
    },
    /// The data folder cannot be used.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The validator's own result differs from a certified one.
    #[error(transparent)]
    Diverged(#[from] Halt),
    /// The chain has gone on to an epoch that this program cannot run.
    #[error(transparent)]
    UpgradeNeeded(Stop),
    /// The validator has retired, and its key file could not be erased.
    #[error(
        "this validator has retired, but its key is still there ({0}); erase the key file yourself"
    )]
    KeyNotErased(io::Error),
    /// The system refused a thread, a poller or the like.
    #[error("the system refused a resource ({0}); check the limits on threads, files and memory")]
    System(io::Error),
    /// A thread panicked.
    #[error("the {0} thread died; this is a bug, so please report the message above")]
    ThreadDied(&'static str),
}

impl From<TlsError> for NodeError {
    fn from(error: TlsError) -> Self {
        match error {
            TlsError::File(error) => Self::File(error),
            TlsError::Issue(error) => Self::System(error),
        }
    }
}

impl NodeError {
    /// A name for the error that will not change.
    pub fn code(&self) -> &'static str {
        match self {
            Self::File(error) => error.code(),
            Self::NotAValidator(_) => "bad_key",
            Self::TestChainsOnly(_) => "bad_config",
            Self::Listen { source, .. } if source.kind() == io::ErrorKind::AddrInUse => {
                "port_in_use"
            }
            Self::Listen { .. } => "cannot_listen",
            Self::Store(error) => error.code(),
            Self::Diverged(_) => "diverged",
            Self::UpgradeNeeded(_) => "upgrade_needed",
            Self::KeyNotErased(_) => "key_not_erased",
            Self::System(_) => "system",
            Self::ThreadDied(_) => "thread_died",
        }
    }
}
