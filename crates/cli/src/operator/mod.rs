//! An operator's commands, in the order of `docs/operators/starting.md`: `keygen`, `genesis`,
//! `setup`, and later `history` and `audit`.

pub mod audit;
pub mod contribution;
pub mod genesis;
pub mod history;
pub mod keygen;
pub mod setup;
pub mod ticket;

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use tidewater_settings::sync_name;

use crate::output::Failure;

fn write_new(path: &Path, text: &str) -> Result<(), Failure> {
    let written = File::create_new(path).and_then(|mut file| {
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_name(path)
    });
    written.map_err(|error| cannot_write(path, error))
}

/// Unlike [`Path::exists`], this does not take a failed call for a no.
fn is_there(path: &Path) -> Result<bool, Failure> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true).map_err(|error| cannot_write(path, error)),
    }
}

fn refuse_to_replace(path: &Path) -> Result<(), Failure> {
    if is_there(path)? {
        return Err(cannot_write(path, io::ErrorKind::AlreadyExists.into()));
    }
    Ok(())
}

fn cannot_write(path: &Path, error: io::Error) -> Failure {
    let path = path.display();
    if error.kind() == io::ErrorKind::AlreadyExists {
        Failure::new("file_exists", format!("{path} exists; move it away, or choose another name"))
    } else {
        Failure::new("cannot_write", format!("cannot write {path}: {error}"))
    }
}
