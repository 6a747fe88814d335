//! The notes of what a councillor has signed, which are kept beside its key.
//!
//! Invariant: the notes are on disk before the signature that they speak of leaves this program.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use tidewater_hand_over::Notes;
use tidewater_settings::{create_private, publish};
use tidewater_types::{Chain, Digest};

use crate::files::unreadable;
use crate::output::Failure;

/// Has `sign` read and change the notes on `chain` of the councillor with this `key` file.
///
/// They are written even if they have not changed. So a call shows that the final signature, which
/// comes after folders are sealed, can be noted too.
pub fn with_notes<T>(
    key: &Path,
    chain: &Chain,
    sign: impl FnOnce(&mut Notes) -> Result<T, Failure>,
) -> Result<T, Failure> {
    // Every link to the key leads to the same notes, and two commands take turns.
    let key = key.canonicalize().map_err(|why| unreadable(key, why))?;
    let lock = File::open(&key).and_then(|file| file.lock().map(|()| file));
    let _lock = lock.map_err(|why| unreadable(&key, why))?;
    let path = key.with_added_extension("signed");
    let refuse = |problem: String| {
        let message =
            format!("{} has the notes of what you have signed, {problem}", path.display());
        Failure::new("bad_notes", message)
    };

    let mut all: BTreeMap<Digest, Notes> = match fs::read(&path) {
        Ok(json) => serde_json::from_slice(&json).map_err(|why| {
            refuse(format!(
                "and is damaged ({why}). Remove it only once you are sure that you have signed no \
                 plan to end the present epoch"
            ))
        })?,
        Err(why) if why.kind() == io::ErrorKind::NotFound => BTreeMap::new(),
        Err(why) => return Err(unreadable(&path, why)),
    };
    let signed = sign(all.entry(chain.id()).or_default())?;

    let json = serde_json::to_vec(&all).expect("it holds only text, numbers and lists");
    let draft = path.with_added_extension("draft");
    _ = fs::remove_file(&draft);
    let written = create_private(&draft).and_then(|mut file| file.write_all(&json));
    written.and_then(|()| publish(&draft, &path)).map_err(|why| {
        refuse(format!(
            "and cannot be written ({why}). Nothing is signed. Move the key file and any notes to \
             a folder that you can write to and that lasts"
        ))
    })?;
    Ok(signed)
}
