//! Why a node cannot start, or had to stop.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tidewater_api::TlsError;
use tidewater_store::StoreError;
use tidewater_types::{HandOver, PublicKey};
use tidewater_validator::Halt;

use crate::FileError;

/// Why a node cannot start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The config, the genesis or the key cannot be used.
    #[error(transparent)]
    File(#[from] FileError),
    /// The chain's latest epoch has this earlier protocol, which this program only verifies.
    #[error(
        "this chain is in protocol {0}, which this program does not run; nothing has been changed. \
         To upgrade it: (1) start the earlier program again, until no venue has sent anything for \
         ten seconds; (2) stop every validator; (3) make a hand-over with this program's \
         `tidewater migrate`, as CHANGELOG.md says. If the others have done that, run \
         `tidewater migrate apply` on a peer's `epochs.json`"
    )]
    MigrationNeeded(u32),
    /// A peer or a client has shown a hand-over that ends the validator's epoch.
    #[error(
        "a hand-over has ended this validator's epoch, and is now in its `epochs.json`, or wherever \
         the config's `epochs_file` says; run `tidewater migrate apply` with that file. If this machine was restored from \
         an image, empty its data folder first"
    )]
    EpochEnded,
    /// A client has shown a true rival of the hand-over that began the validator's epoch.
    #[error(
        "the chain has forked: a quorum also signed the hand-over {} to epoch {}, as happens if \
         restored images are migrated again. Keep this data folder, and see \"A fork\" in \
         docs/operators/recovering.md",
        .0.plan.digest(), .0.plan.epoch()
    )]
    Rival(Arc<HandOver>),
    /// The council has raised the protocol to this version, which the program lacks.
    #[error("the chain now runs protocol {0}, which this program lacks; start a later program")]
    UpgradeNeeded(u32),
    /// The key is no validator's.
    #[error(
        "the key {0} is not a validator's in this genesis; check `key_file` and `genesis`, or set \
         `number` if the council is to seat it"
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
            Self::MigrationNeeded(_) => "migration_needed",
            Self::EpochEnded => "epoch_ended",
            Self::Rival(_) => "forked",
            Self::UpgradeNeeded(_) => "upgrade_needed",
            Self::NotAValidator(_) => "bad_key",
            Self::TestChainsOnly(_) => "bad_config",
            Self::Listen { source, .. } if source.kind() == io::ErrorKind::AddrInUse => {
                "port_in_use"
            }
            Self::Listen { .. } => "cannot_listen",
            Self::Store(error) => error.code(),
            Self::Diverged(_) => "diverged",
            Self::System(_) => "system",
            Self::ThreadDied(_) => "thread_died",
        }
    }
}
