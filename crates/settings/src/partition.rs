//! A timetable of network partitions, for rehearsing them without root.
//!
//! It goes by the wall clock, so validators on several machines follow it with no one to tell them.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tidewater_types::{Timestamp, ValidatorId};

use super::{FileError, FileKind};

const PARTITIONS: FileKind = FileKind::new("partition timetable", "bad_config");

/// For a while, some validators reach only each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Partition {
    /// When it begins.
    pub from: Timestamp,
    /// When it heals, if that is known.
    pub until: Option<Timestamp>,
    /// The validators on one side.
    pub validators: Vec<ValidatorId>,
}

/// The timetable. A running validator reads it ten times a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Partitions {
    /// The partitions, which may overlap.
    pub partitions: Vec<Partition>,
}

impl Partitions {
    /// Reads a timetable. One that does not exist yet is empty.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        if path.exists() { PARTITIONS.load(path, Ok) } else { Ok(Self::default()) }
    }

    /// Replaces the timetable.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        // A cut must not wait for a disk.
        PARTITIONS.save_by(path, self, |draft, path| std::fs::rename(draft, path))
    }

    /// When a partition next begins or heals.
    pub fn next_change(&self, now: Timestamp) -> Option<Timestamp> {
        let changes = self.partitions.iter().flat_map(|each| [Some(each.from), each.until]);
        changes.flatten().filter(|&at| at > now).min()
    }

    /// Whether nothing passes between two validators at `now`.
    pub fn separate(&self, a: ValidatorId, b: ValidatorId, now: Timestamp) -> bool {
        self.partitions.iter().any(|Partition { from, until, validators }| {
            *from <= now
                && until.is_none_or(|until| now < until)
                && validators.contains(&a) != validators.contains(&b)
        })
    }
}
