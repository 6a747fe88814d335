//! The file in which a validator's running time outlasts its process. After a boot it only says how far that had got.
//!
//! Invariant: a note is read only on its own chain, and has an age only under the boot and time namespace that it was written under. That is whole
//! only if the wall clock has kept pace with the machine's uptime since. Otherwise that may have stopped, as in an image of a machine.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use tidewater_types::{Digest, Domain, Timestamp, Wire};
use tidewater_validator::Now;

use crate::clock::Clock;

const NAME: &str = "running-time";
const SEAL: Domain = Domain::new("tidewater/running-time");
/// How far the two clocks may have parted.
const MOST_APART_MS: u64 = 250;
/// In place of the wall clock. No clock keeps pace with it.
const NEVER_WHOLE: u64 = u64::MAX;
/// The running time, the wall clock and the uptime, all in ms, and a digest of the boot.
const BODY_BYTES: usize = 3 * 8 + size_of::<Digest>();
/// Where the last note that had to last is, on a page that ordinary notes cannot tear.
const SPARE_AT: u64 = 4096;

pub(crate) struct NoteFile {
    file: File,
    /// What a note's seal covers besides the note.
    chain: Vec<u8>,
    boot: Digest,
    /// The machine's uptime when the validator's elapsed time was zero.
    started: Duration,
}

/// The name of the machine's boot, and its uptime when the clock's elapsed time was zero.
fn this_boot(clock: Clock) -> Option<(Vec<u8>, Duration)> {
    let boot = fs::read("/proc/sys/kernel/random/boot_id").ok().filter(|id| !id.is_empty())?;
    let offsets = fs::read("/proc/self/timens_offsets").unwrap_or_default();
    let uptime = fs::read_to_string("/proc/uptime").ok()?;
    let uptime = Duration::try_from_secs_f64(uptime.split(' ').next()?.parse().ok()?).ok()?;
    Some(([boot, offsets].concat(), uptime.checked_sub(clock.now().elapsed)?))
}

fn named(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{NAME}: {error}"))
}

impl NoteFile {
    /// `None` if the machine does not name its boot. No note is then written, so none is left either.
    pub fn open(folder: &Path, chain: impl Wire, clock: Clock) -> io::Result<Option<Self>> {
        let Some((boot, started)) = this_boot(clock) else {
            return File::create(folder.join(NAME)).map(|_| None).map_err(named);
        };
        Self::under(folder, chain.encode().to_vec(), &boot, started).map(Some)
    }

    fn under(folder: &Path, chain: Vec<u8>, boot: &[u8], started: Duration) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).open(folder.join(NAME));
        Ok(Self { file: file.map_err(named)?, chain, boot: SEAL.hash(boot), started })
    }

    /// It is not synced. But after a failure nothing more may be logged, since the older note may be surer than this one.
    pub fn write(&self, running: Timestamp, at: Now, is_sure: bool) -> io::Result<()> {
        self.write_at(0, running, at, is_sure)
    }

    /// Syncs the note that was just written, and then a spare one. So a loss of power tears at most one of them.
    pub fn make_last(&self, running: Timestamp, at: Now) -> io::Result<()> {
        self.file.sync_data().map_err(named)?;
        self.write_at(SPARE_AT, running, at, false)?;
        self.file.sync_data().map_err(named)
    }

    fn write_at(&self, offset: u64, running: Timestamp, at: Now, is_sure: bool) -> io::Result<()> {
        let wall = if is_sure { at.timestamp.0 } else { NEVER_WHOLE };
        let times = [running.0, wall, self.uptime_ms(at)].map(u64::to_le_bytes);
        let body = [times.as_flattened(), &self.boot.0].concat();
        self.file.write_all_at(&[&body[..], &self.seal(&body).0].concat(), offset).map_err(named)
    }

    /// The running time that was last noted, how long ago that was at least, and whether that is the whole of its age.
    pub fn read(&self, now: Now) -> Option<(Timestamp, Duration, bool)> {
        self.read_at(0, now).or_else(|| self.read_at(SPARE_AT, now))
    }

    fn read_at(&self, offset: u64, now: Now) -> Option<(Timestamp, Duration, bool)> {
        let mut bytes = [0; BODY_BYTES + size_of::<Digest>()];
        self.file.read_exact_at(&mut bytes, offset).ok()?;
        let (body, seal) = bytes.split_at(BODY_BYTES);
        let [running, wall, uptime] =
            [0, 1, 2].map(|at| u64::from_le_bytes(body.as_chunks().0[at]));
        let age = self.uptime_ms(now).checked_sub(uptime).filter(|_| body.ends_with(&self.boot.0));
        let has_kept_pace = age
            .is_some_and(|age| now.timestamp.0.abs_diff(wall.saturating_add(age)) <= MOST_APART_MS);
        (seal == self.seal(body).0).then_some((
            Timestamp(running),
            Duration::from_millis(age.unwrap_or(0)),
            has_kept_pace,
        ))
    }

    fn uptime_ms(&self, at: Now) -> u64 {
        (self.started + at.elapsed).as_millis() as u64
    }

    fn seal(&self, body: &[u8]) -> Digest {
        SEAL.hash(&[body, &self.chain].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNNING: Timestamp = Timestamp(999_900);

    /// A note is written at an uptime of 60 s and a wall clock of 1,000 s. Returns the whole age that a later process reads.
    fn age_s(boot: &str, uptime_s: u64, wall_s: u64, damage: fn(&mut Vec<u8>)) -> Option<u64> {
        let folder = tempfile::tempdir().unwrap();
        let open = |boot: &str, s| {
            NoteFile::under(folder.path(), Vec::new(), boot.as_bytes(), Duration::from_secs(s))
        };
        let now = |s, wall_s| Now {
            elapsed: Duration::from_secs(s),
            timestamp: Timestamp(1000 * wall_s),
        };
        open("first", 50).unwrap().write(RUNNING, now(10, 1000), true).unwrap();
        let mut bytes = fs::read(folder.path().join(NAME)).unwrap();
        damage(&mut bytes);
        fs::write(folder.path().join(NAME), bytes).unwrap();
        let (running, age, is_whole) = open(boot, uptime_s).unwrap().read(now(0, wall_s))?;
        assert_eq!(running, RUNNING);
        is_whole.then_some(age.as_secs())
    }

    #[test]
    fn a_note_is_read_only_where_the_machines_clock_has_run_on() {
        assert_eq!(age_s("first", 67, 1007, |_| ()), Some(7));
        assert_eq!(age_s("second", 67, 1007, |_| ()), None, "another boot, or machine");
        assert_eq!(age_s("first", 67, 1100, |_| ()), None, "an image, or a clock that leapt");
        assert_eq!(age_s("first", 167, 1007, |_| ()), None, "a clock that was set back");
        assert_eq!(age_s("first", 53, 993, |_| ()), None, "an image from before the note");
        assert_eq!(age_s("first", 67, 1007, |bytes| bytes[1] ^= 1), None);
        assert_eq!(age_s("first", 67, 1007, |bytes| bytes.clear()), None);
    }

    #[test]
    fn an_unsure_note_replaces_a_sure_one_and_has_an_age_that_is_never_whole() {
        let folder = tempfile::tempdir().unwrap();
        let notes = NoteFile::under(folder.path(), Vec::new(), b"boot", Duration::ZERO).unwrap();
        let at = |s| Now { elapsed: Duration::from_secs(s), timestamp: Timestamp(1000 * s) };
        for is_sure in [true, false, true] {
            notes.write(RUNNING, at(60), is_sure).unwrap();
            assert_eq!(notes.read(at(67)), Some((RUNNING, Duration::from_secs(7), is_sure)));
        }
    }

    #[test]
    fn a_torn_note_leaves_the_last_that_had_to_last_which_is_never_whole() {
        let folder = tempfile::tempdir().unwrap();
        let notes = NoteFile::under(folder.path(), Vec::new(), b"boot", Duration::ZERO).unwrap();
        let at = |s| Now { elapsed: Duration::from_secs(s), timestamp: Timestamp(1000 * s) };
        notes.write(RUNNING, at(60), true).and_then(|()| notes.make_last(RUNNING, at(60))).unwrap();
        notes.write(RUNNING + 1000, at(61), true).unwrap();
        assert_eq!(notes.read(at(67)), Some((RUNNING + 1000, Duration::from_secs(6), true)));
        notes.file.write_all_at(b"torn", 0).unwrap();
        assert_eq!(notes.read(at(67)), Some((RUNNING, Duration::from_secs(7), false)));
    }

    #[test]
    fn after_a_boot_a_note_has_no_age_and_on_another_chain_it_says_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let open = |chain, boot: &str, s| {
            NoteFile::under(folder.path(), vec![chain], boot.as_bytes(), Duration::from_secs(s))
        };
        let at = |s: u64| Now { elapsed: Duration::ZERO, timestamp: Timestamp(1000 * s) };
        open(1, "first", 60).unwrap().write(RUNNING, at(1000), true).unwrap();
        for uptime_s in [5, 67] {
            let read = open(1, "second", uptime_s).unwrap().read(at(1007));
            assert_eq!(read, Some((RUNNING, Duration::ZERO, false)));
        }
        assert_eq!(open(2, "first", 67).unwrap().read(at(1007)), None);
    }
}
