//! The one-time proof that a key has never signed.
//!
//! A validator that is wrongly told "you have never signed" may sign twins, and no flag or prompt
//! keeps a tired operator from running set-up again after losing a disk. So the right to say it is
//! a file that is made only together with the key, lies in the data folder, and is used up by
//! set-up. Whatever loses the log loses the ticket too.

use std::fs::{self, File};
use std::path::Path;

use tidewater_settings::create_folder;
use tidewater_types::PublicKey;

use super::{cannot_write, is_there, write_new};
use crate::output::Failure;

const NAME: &str = "unused-key";

fn text(key: &PublicKey) -> String {
    format!("`tidewater setup` removes this file. Never copy or restore it.\n{key}\n")
}

/// Only for a key that was drawn a moment ago.
pub fn issue(data_dir: &Path, key: &PublicKey) -> Result<(), Failure> {
    create_folder(data_dir, 0o777).map_err(|error| cannot_write(data_dir, error))?;
    write_new(&data_dir.join(NAME), &text(key))
}

/// Whether there was a ticket for `key`. It is durably gone before this says so.
pub fn redeem(data_dir: &Path, key: &PublicKey) -> Result<bool, Failure> {
    let path = data_dir.join(NAME);
    let read = || fs::read(&path).map_err(|error| cannot_write(&path, error));
    if !is_there(&path)? || read()? != text(key).as_bytes() {
        return Ok(false);
    }
    let removed = fs::remove_file(&path).and_then(|()| File::open(data_dir)?.sync_all());
    removed.map(|()| true).map_err(|error| cannot_write(&path, error))
}
