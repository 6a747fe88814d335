//! The files that a validator starts from: its config, its key and the genesis.
//!
//! All but the accounts are TOML, and are read through [`FileKind::load`], which ignores nothing.

mod accounts_file;
mod config;
mod delay;
mod epochs_file;
mod file;
mod key_file;
mod openings;
mod partition;
mod pkcs11;
mod retired;
mod seen_ids;
mod timers;
mod tuning;

use std::path::Path;

use tidewater_types::{Chain, Genesis, LedgerFile};

pub use accounts_file::{
    Accounts, opening_state, salt_accounts, save_accounts, save_accounts_of, survey_accounts,
};
pub use config::{Emulation, NodeConfig, Share, cores, execution_threads};
pub use delay::DelayProfile;
pub use epochs_file::{council_rank, load_epochs, save_epochs};
pub use file::{
    FileError, FileKind, check_secret_mode, create_folder, create_private, printable, publish,
    sync_name,
};
pub use key_file::KeyFile;
pub use openings::{Opening, Openings};
pub use partition::{Partition, Partitions};
pub use pkcs11::{TokenError, TokenKey};
pub use retired::OldConfig;
pub use seen_ids::{SeenIdsFile, raise_ids};
pub use tidewater_types::KeyUse;
pub use timers::{NodeTimers, Timers};
pub use tuning::{Allowance, Tuning, Waits};

const GENESIS: FileKind = FileKind::new("genesis file", "bad_genesis")
    .versioned("genesis_wrong_version")
    .with_sequences(&["serials", "supplies"]);
const LEDGER: FileKind = FileKind::new("ledger file", "bad_ledger");

/// Reads and checks a genesis file.
pub fn load_chain(path: &Path) -> Result<Chain, FileError> {
    GENESIS.load(path, |genesis: Genesis| {
        // `Chain::new` does this for a real chain.
        if genesis.test {
            genesis.check_members()?;
        }
        Chain::new(genesis)
    })
}

/// Writes a genesis file.
pub fn save_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    GENESIS.save(path, genesis)
}

/// Reads and checks a ledger file.
pub fn load_ledger(path: &Path) -> Result<LedgerFile, FileError> {
    LEDGER.load(path, |ledger: LedgerFile| ledger.check().map(|()| ledger))
}
