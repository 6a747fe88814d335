//! Hand-overs in a file: a client's cache, or what goes with exported history or a saved receipt.
//!
//! The file is not trusted. Whoever reads it verifies every hand-over from the genesis, so the worst
//! that a false file can do is to end early.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use tidewater_types::{DecodeError, Epochs, HandOver, Reader, Wire, wire};

use crate::Error;

/// How the file begins. The digit is the format's version.
const MAGIC: [u8; 19] = *b"tidewater epochs 1\n";

/// Where hand-overs are kept. Any number of programs may share one file.
#[derive(Clone, Debug)]
pub struct EpochsFile(pub PathBuf);

impl EpochsFile {
    /// Verifies the file's hand-overs, and adds them to `epochs`. A missing file has none.
    pub fn load_into(&self, epochs: &mut Epochs) -> Result<(), Error> {
        epochs.extend(self.read()?).map_err(|why| self.failed(why))
    }

    /// Replaces the file, all at once, unless it has as many hand-overs already.
    pub fn save(&self, epochs: &Epochs) -> Result<(), Error> {
        if self.0.exists() && self.read()?.len() >= epochs.hand_overs().len() {
            return Ok(());
        }
        let mut bytes = MAGIC.to_vec();
        wire::put_list(epochs.hand_overs(), &mut bytes);
        replace(&self.0, &bytes).map_err(|why| self.failed(why))
    }

    /// The hand-overs with which `bytes` begin, if they begin as such a file does, and the rest.
    pub fn split(bytes: &Bytes) -> Result<(Vec<HandOver>, Bytes), DecodeError> {
        if !bytes.starts_with(&MAGIC) {
            return Ok((Vec::new(), bytes.clone()));
        }
        let list = bytes.slice(MAGIC.len()..);
        let mut reader = Reader::new(&list);
        Ok((Vec::take(&mut reader)?, list.slice(reader.offset()..)))
    }

    fn read(&self) -> Result<Vec<HandOver>, Error> {
        let bytes = match fs::read(&self.0) {
            Err(why) if why.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            bytes => bytes.map_err(|why| self.failed(why))?,
        };
        match Self::split(&bytes.into()).map_err(|why| self.failed(why))? {
            (hand_overs, rest) if rest.is_empty() => Ok(hand_overs),
            _ => Err(self.failed("it is some other kind of file")),
        }
    }

    fn failed(&self, why: impl ToString) -> Error {
        Error::EpochsFile { path: self.0.clone(), why: why.to_string() }
    }
}

fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty());
    let folder = folder.unwrap_or(".".as_ref());
    let create = |path: &Path| File::options().write(true).create_new(true).open(path);
    let mut fresh = tempfile::Builder::new().make_in(folder, create)?;
    fresh.write_all(bytes)?;
    fresh.as_file().sync_all()?;
    fresh.persist(path)?;
    File::open(folder)?.sync_all()
}
