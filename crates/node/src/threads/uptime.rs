//! A note in the data folder of when its validator last ran, by the time since the machine booted.
//!
//! A start takes the age of its last vertex for the length of the outage, and a wrong clock makes a
//! quick restart look like a long one. Unless the machine has booted since, this note tells them apart.
//!
//! The note is never synced, and no failure here matters: without it a start only waits longer.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use tidewater_validator::LONG_OUTAGE;

const NAME: &str = "last-ran";

/// This boot's id, and the seconds since then.
fn now() -> Option<(String, u64)> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let seconds = fs::read_to_string("/proc/uptime").ok()?.split('.').next()?.parse().ok()?;
    Some((boot, seconds))
}

/// Whether a validator that signs ran on this folder less than a long outage ago.
pub(crate) fn has_just_run(folder: &Path) -> bool {
    let age_s = || {
        let ((boot, seconds), note) = (now()?, fs::read_to_string(folder.join(NAME)).ok()?);
        seconds.checked_sub(note.strip_prefix(&boot)?.parse().ok()?)
    };
    age_s().is_some_and(|age_s| age_s < LONG_OUTAGE.as_secs())
}

/// Renews the note at each message, on a thread of its own since a disk can hang.
pub(crate) fn keep_noting(folder: &Path) -> SyncSender<()> {
    let (sender, due) = sync_channel(1);
    let mut options = File::options();
    if let Ok(file) = options.write(true).create(true).mode(0o600).open(folder.join(NAME)) {
        _ = thread::Builder::new().name("uptime".into()).spawn(move || {
            for (boot, seconds) in due.iter().filter_map(|()| now()) {
                _ = file.write_all_at(format!("{boot}{seconds:020}").as_bytes(), 0);
            }
        });
    }
    sender
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recent_note_of_this_boot_shows_a_quick_restart() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, (boot, seconds)) = (folder.path(), now().unwrap());
        let notes = keep_noting(folder);
        assert!(!has_just_run(folder));
        // The third is taken only once the first is written.
        (0..3).for_each(|_| notes.send(()).unwrap());
        assert!(has_just_run(folder));
        for note in [format!("another boot\n{seconds}"), format!("{boot}{}", seconds as i64 - 60)] {
            fs::write(folder.join(NAME), note).unwrap();
            assert!(!has_just_run(folder));
        }
    }
}
