//! Anti-rollback fuses: files without data, of which each sync names one and blows the one before.
//!
//! A restore can put back any bytes under any name, but not a file that has been destroyed, since
//! the new one has another time of birth. So a log whose last fuse is not intact has lost a sync:
//! it is an old backup, or its last write is damaged.
//!
//! Invariants: a fuse is durable before the log names it. It is blown only once the log durably
//! names another. And it is durably blown before anything that the sync covers is sent.
//!
//! A vertex thus waits for two syncs, the log's and the folder's. One cannot do, since a loss of
//! power could then keep the blowing and lose the write, at every validator at once.

use std::collections::VecDeque;
use std::io;

use tidewater_types::{Wire, wire_struct};

use crate::blocks::BlockWriter;
use crate::entry::Kind;
use crate::tail::is_another_birth;
use crate::{Disk, File};

const PREFIX: &str = "fuse-";
/// The one that the log names, the next, and one whose name the next sync makes durable.
const HELD: usize = 3;
/// Times of birth move in steps of some milliseconds, so neighbours can share one. They differ in
/// length, or a restore that tracks renames would give one fuse the name of another.
const LENGTHS: u64 = 16;

/// What the log says of a fuse.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Fuse {
    /// The segment with which the validator started.
    start: u64,
    number: u64,
    born: u64,
}
wire_struct!(Fuse { start, number, born });

impl Fuse {
    fn name(self) -> String {
        format!("{PREFIX}{}-{}", self.start, self.number)
    }

    fn length(self) -> u64 {
        1 + self.number % LENGTHS
    }

    pub(crate) fn follows(self, other: Self) -> bool {
        self.number.checked_sub(1) == Some(other.number)
    }

    /// Whether the folder still has it. With `heeds_birth`, it must be the very same file.
    pub(crate) fn is_intact(self, disk: &dyn Disk, heeds_birth: bool) -> io::Result<bool> {
        let file = match disk.open(&self.name()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            opened => opened?,
        };
        let is_copy = heeds_birth && is_another_birth(&*file, self.born)?;
        Ok(!is_copy && file.size()? == self.length())
    }
}

/// The names of all the fuses in a folder.
pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<String>> {
    Ok(disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
}

/// The fuses of one start, oldest first. The log names the first.
pub(crate) struct Fuses(VecDeque<(Fuse, Box<dyn File>)>);

impl Fuses {
    /// Makes the first fuses, durably.
    pub(crate) fn new(disk: &dyn Disk, start: u64) -> io::Result<Self> {
        let mut fuses = Self([make(disk, start, 0)?].into());
        fuses.replenish(disk)?;
        disk.sync().map(|()| fuses)
    }

    /// Makes what the next sync needs, unless that is done.
    pub(crate) fn replenish(&mut self, disk: &dyn Disk) -> io::Result<()> {
        while self.0.len() < HELD {
            let (last, _) = self.0.back().expect("the log always names one");
            self.0.push_back(make(disk, last.start, last.number + 1)?);
        }
        Ok(())
    }

    /// Names the present fuse in a new segment's first write.
    pub(crate) fn repeat(&self, segment: &mut BlockWriter) {
        Kind::Fuse.push(segment, |out| self.0[0].0.put(out));
    }

    /// Syncs the log with the next fuse as its last entry, and blows the present one.
    pub(crate) fn sync(&mut self, disk: &dyn Disk, segment: &mut BlockWriter) -> io::Result<()> {
        self.replenish(disk)?;
        let (old, file) = self.0.pop_front().expect("it was just replenished");
        self.repeat(segment);
        segment.sync()?;
        blow(disk, &old.name(), &*file)?;
        disk.sync()
    }
}

/// Blows every fuse but `ours`, once a start has published its segment. The new watermark's sync
/// of the folder then makes that durable.
pub(crate) fn blow_others(disk: &dyn Disk, ours: Option<&Fuses>) -> io::Result<()> {
    let ours = Vec::from_iter(ours.iter().flat_map(|it| &it.0).map(|(fuse, _)| fuse.name()));
    for name in list(disk)?.iter().filter(|name| !ours.contains(name)) {
        blow(disk, name, &*disk.open(name)?)?;
    }
    Ok(())
}

fn make(disk: &dyn Disk, start: u64, number: u64) -> io::Result<(Fuse, Box<dyn File>)> {
    let fuse = Fuse { start, number, born: 0 };
    let file = disk.create(&fuse.name())?;
    file.truncate(fuse.length())?;
    file.sync()?;
    Ok((Fuse { born: file.born()?.unwrap_or(0), ..fuse }, file))
}

/// A backup of hard links keeps the file, which is therefore emptied too: before its name goes,
/// since after a crash nothing could reach it, and afterwards, for a link that was made meanwhile.
fn blow(disk: &dyn Disk, name: &str, file: &dyn File) -> io::Result<()> {
    let empty_if_linked = |own_names| match file.hard_links()? > own_names {
        true => file.truncate(0).and_then(|()| file.sync()),
        false => Ok(()),
    };
    empty_if_linked(1)?;
    disk.remove(name)?;
    empty_if_linked(0)
}
