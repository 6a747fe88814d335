//! The files that go between the operators: reports and plans.
//!
//! Both hold the last heights, with any trades in them, and perhaps every balance. So
//! only their owner may read them.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater_hand_over::Proposal;
use tidewater_settings::{create_private, publish};
use tidewater_types::Chain;

use crate::files::{replace_only, unreadable, unwritable};
use crate::output::Failure;

/// A kind of file.
pub struct Kind {
    what: &'static str,
    code: &'static str,
    /// How every such file begins.
    start: &'static [u8],
}

pub const REPORT: Kind =
    Kind { what: "a report from `migrate report`", code: "bad_report", start: br#"{"validator":"# };
pub const PLAN: Kind =
    Kind { what: "a plan from `migrate draft`", code: "bad_plan", start: br#"{"hand_over":"# };
pub const RECEIPT: Kind = Kind { what: "a saved receipt", code: "bad_receipt", start: b"{" };

/// Adds what is true of the copy of a plan at `path` to those that are `merged` already.
pub fn merge_copy(
    merged: &mut Option<Proposal>,
    path: &Path,
    chain: &Chain,
) -> Result<(), Failure> {
    let copy = PLAN.load::<Proposal>(path)?.sifted(chain);
    let copy =
        copy.map_err(|why| Failure::new(why.code(), format!("{}: {why}", path.display())))?;
    match merged {
        Some(merged) => merged.merge(copy, chain)?,
        None => *merged = Some(copy),
    }
    Ok(())
}

/// Gives an unused name beside `path`, under which a file has just been made and removed.
pub fn try_creating(path: &Path) -> io::Result<PathBuf> {
    let draft = path.with_file_name(format!(".{:016x}.new", rand::random::<u64>()));
    create_private(&draft).and_then(|_| fs::remove_file(&draft)).map(|()| draft)
}

impl Kind {
    pub fn load<T: DeserializeOwned>(&self, path: &Path) -> Result<T, Failure> {
        let bytes = fs::read(path).map_err(|why| unreadable(path, why))?;
        serde_json::from_str(&encoding_rs::UTF_8.decode(&bytes).0).map_err(|why| {
            let (path, what, why) = (path.display(), self.what, why.to_string());
            Failure::new(self.code, format!("{path} is not {what} ({})", why.escape_debug()))
        })
    }

    /// Saves what `make` gives, whole or not at all. It replaces no file of another kind.
    ///
    /// The path is tried first, since `make` may change a data folder.
    pub fn save<T: Serialize>(
        &self,
        path: &Path,
        make: impl FnOnce() -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        if path.is_dir() {
            return Err(unwritable(path, io::ErrorKind::IsADirectory.into()));
        }
        replace_only(self.what, self.start, path)?;
        let draft = try_creating(path).map_err(|why| unwritable(path, why))?;

        let value = make()?;
        let json = serde_json::to_vec(&value).expect("it holds only text, numbers and lists");
        (create_private(&draft).and_then(|mut file| file.write_all(&json)))
            .and_then(|()| publish(&draft, path))
            .inspect_err(|_| _ = fs::remove_file(&draft))
            .map_err(|why| unwritable(path, why))?;
        Ok(value)
    }
}
