//! Data folder 4, which the first release wrote.
//!
//! Its blocks, heights, indexes and checkpoints are byte for byte those of the present format. Its
//! vertices and parcels are of an ended epoch, so a validator never decodes them. Converting the
//! files therefore means renaming them, however large an archive is.

use std::io;
use std::sync::Arc;

use crate::name::{RELEASED_ENDING, ending};
use crate::{Disk, File};

/// A folder in which the files of data folder 4 go by the names that they will be given.
pub(super) struct EitherFormat(pub Arc<dyn Disk>);

fn present_name(released: &str) -> Option<String> {
    Some(released.strip_suffix(RELEASED_ENDING)?.to_owned() + &ending())
}

/// Gives every file its present name, durably.
pub(super) fn rename_all(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list()? {
        if let Some(present) = present_name(&name) {
            disk.rename(&name, &present)?;
        }
    }
    disk.sync()
}

impl Disk for EitherFormat {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.list()?.into_iter().map(|name| present_name(&name).unwrap_or(name)).collect())
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        match (self.0.open(name), name.strip_suffix(&ending())) {
            (Err(error), Some(stem)) if error.kind() == io::ErrorKind::NotFound => {
                self.0.open(&format!("{stem}{RELEASED_ENDING}"))
            }
            (opened, _) => opened,
        }
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.create(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}
