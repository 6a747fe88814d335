//! The delays and partitions that a test chain's transport imitates.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use tidewater_types::{Committee, ValidatorId, ValidatorSet};

use crate::clock::wall_clock;
use crate::{DelayProfile, Emulation, FileError, Partitions};

const REREAD_MS: u64 = 100;

/// An imitation of the network, as one validator sees it.
pub struct Emulator {
    delays: DelayProfile,
    path: Option<PathBuf>,
    modified: Option<SystemTime>,
    timetable: Partitions,
    next_look: Instant,
}

impl Emulator {
    /// Reads the delay profile. With the default settings, nothing is imitated.
    pub fn new(settings: &Emulation) -> Result<Self, FileError> {
        Ok(Self {
            delays: DelayProfile::named(settings.network.as_deref().unwrap_or("none"))?,
            path: settings.partitions.clone(),
            modified: None,
            timetable: Partitions::default(),
            next_look: Instant::now(),
        })
    }

    pub(super) fn delay(&self, from: ValidatorId, to: ValidatorId) -> Duration {
        self.delays.one_way(from.index(), to.index())
    }

    /// Those whom `me` cannot reach, or `None` if that cannot have changed since the last call.
    pub(super) fn cut_off(
        &mut self,
        me: ValidatorId,
        committee: Committee,
        now: Instant,
    ) -> Option<ValidatorSet> {
        let path = self.path.as_ref().filter(|_| now >= self.next_look)?;
        let modified = fs::metadata(path).and_then(|file| file.modified()).ok();
        if modified != self.modified {
            self.modified = modified;
            match Partitions::load(path) {
                Ok(timetable) => self.timetable = timetable,
                Err(error) => tracing::warn!(%error, "keeping the earlier partitions"),
            }
        }
        let wall = wall_clock();
        let change_ms = self.timetable.next_change(wall).map_or(u64::MAX, |at| at.since(wall));
        self.next_look = now + Duration::from_millis(change_ms.min(REREAD_MS));
        Some(committee.members().filter(|&peer| self.timetable.separate(me, peer, wall)).collect())
    }
}
