//! The one-time proof that a key has never signed.
//!
//! A validator that is wrongly told "you have never signed" may sign twins, and no flag or prompt
//! keeps a tired operator from running set-up again after losing a disk. So the right to say it is
//! a file that is made only together with the key, lies in the data folder, and is used up by
//! a finished set-up or by any start. Whatever loses the log loses the ticket too. It names its own
//! time of birth, so a copy of it is void.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

pub use tidewater_cli::hosting::{TICKET as NAME, use_up_ticket as use_up};
use tidewater_settings::create_folder;
use tidewater_store::StoreError;
use tidewater_types::PublicKey;

use super::{cannot_write, is_there, write_new};
use crate::output::Failure;

fn text(path: &Path, key: &PublicKey) -> io::Result<String> {
    let born = tidewater_store::File::born(&File::open(path)?)?.unwrap_or_default();
    Ok(format!("`tidewater setup` removes this file. Never copy or restore it.\n{key}\n{born}\n"))
}

/// Makes a real validator's data folder, and fails where its start would. A folder that is moved later counts as a lost disk.
pub fn demand_births(data_dir: &Path) -> Result<(), Failure> {
    let born = create_folder(data_dir, 0o700)
        .and_then(|()| tidewater_store::File::born(&File::open(data_dir)?))
        .map_err(|error| cannot_write(data_dir, error))?;
    born.map(drop).ok_or_else(|| StoreError::NoTimesOfBirth.into())
}

/// Only for a key that was drawn a moment ago.
pub fn issue(data_dir: &Path, key: &PublicKey) -> Result<(), Failure> {
    create_folder(data_dir, 0o700).map_err(|error| cannot_write(data_dir, error))?;
    let path = data_dir.join(NAME);
    write_new(&path, "")?;
    let written = File::options().write(true).open(&path).and_then(|mut file| {
        file.write_all(text(&path, key)?.as_bytes())?;
        file.sync_all()
    });
    written.map_err(|error| cannot_write(&path, error))
}

/// Whether there is a ticket for `key`.
pub fn is_held(data_dir: &Path, key: &PublicKey) -> Result<bool, Failure> {
    let path = data_dir.join(NAME);
    let is_true = || Ok(fs::read(&path)? == text(&path, key)?.as_bytes());
    Ok(is_there(&path)? && is_true().map_err(|error| cannot_write(&path, error))?)
}
