//! The file of credentials that were taken, or refused as too new, so that a restart does not make them good.
//!
//! It is not synced, since a venue could then stall the API's thread. So a power cut can lose its last seconds.
//!
//! Invariant: it has at most twice as many entries as were remembered when it was last written whole, plus
//! [`SPARE`].

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tidewater_types::{Timestamp, VenueId};

use super::credentials::Serial;
use crate::party::Party;

const NAME: &str = "early-credentials";
/// Its kind plus one if it is a reader's, the venue, the time and the salt.
const ENTRY_BYTES: usize = 1 + 2 + 8 + 16;
const SPARE: usize = 1024;

#[derive(Clone, Copy)]
pub(super) enum Kind {
    Early = 0,
    Spent = 2,
    /// A party's floor, whose salt is a check on it.
    Floor = 4,
}

pub(super) type Entry = (Party, Kind, Serial);

pub(super) struct EarlyFile {
    path: PathBuf,
    /// The file as this run wrote it, and how many more entries it may take. An older one may end in half an entry.
    open: Option<(File, usize)>,
    has_warned: bool,
}

impl EarlyFile {
    /// Reads the one in `folder`, if there is one. Nothing is written until an entry is added.
    pub(super) fn load(folder: &Path) -> (Self, Vec<Entry>) {
        let mut this = Self { path: folder.join(NAME), open: None, has_warned: false };
        let bytes = match fs::read(&this.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                this.warn(&error);
                Vec::new()
            }
            read => read.unwrap_or_default(),
        };
        (this, bytes.as_chunks().0.iter().filter_map(decode).collect())
    }

    /// Adds `entry`, which `all` that is remembered already covers.
    pub(super) fn add(&mut self, entry: Entry, all: impl Iterator<Item = Entry>) {
        let written = match self.open.take() {
            Some((mut file, room @ 1..)) => {
                file.write_all(&encode(entry)).map(|()| (file, room - 1))
            }
            _ => self.replace(all),
        };
        self.open = written.inspect_err(|error| self.warn(error)).ok();
    }

    fn replace(&self, all: impl Iterator<Item = Entry>) -> io::Result<(File, usize)> {
        let next = self.path.with_extension("next");
        let mut file = File::create(&next)?;
        let bytes = Vec::from_iter(all.flat_map(encode));
        file.write_all(&bytes)?;
        fs::rename(next, &self.path)?;
        Ok((file, bytes.len() / ENTRY_BYTES + SPARE))
    }

    fn warn(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_warned, true) {
            let file = self.path.display();
            tracing::warn!(%file, %error, "a credential that has been shown may work again after a restart");
        }
    }
}

fn encode((party, kind, (time, salt)): Entry) -> Vec<u8> {
    let venue = party.venue().expect("only members sign credentials").0.to_le_bytes();
    let tag = kind as u8 + u8::from(matches!(party, Party::Reader(_)));
    [&[tag][..], &venue, &time.0.to_le_bytes(), &salt].concat()
}

fn decode(&[tag, low, high, ref rest @ ..]: &[u8; ENTRY_BYTES]) -> Option<Entry> {
    let kind =
        [Kind::Early, Kind::Spent, Kind::Floor].into_iter().find(|it| *it as u8 == tag & !1)?;
    let venue = VenueId(u16::from_le_bytes([low, high]));
    let party = if tag & 1 == 0 { Party::Venue(venue) } else { Party::Reader(venue) };
    let (time, salt) = rest.first_chunk().zip(rest.last_chunk()).expect("it has both");
    Some((party, kind, (Timestamp(u64::from_le_bytes(*time)), *salt)))
}
