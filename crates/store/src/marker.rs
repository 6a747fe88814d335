//! Two files whose names say when they were made. They take turns to be renamed, one at each sync.
//!
//! That costs a shared disk far less than a new file would. Whatever puts a backup back, even over the files in
//! place, has to make a file of an old name, and that is born at another time than it says.
//!
//! One would not do. A backup may miss a file that is renamed under it, so a folder with none counts as a copy.
//! But on a file system without a journal, a loss of power can take both names of such a file.

use std::io;

use crate::name::UNFINISHED;
use crate::tail::Watermark;
use crate::{Disk, File};

const PREFIX: &str = "synced-";

/// What a marker's name says.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Label {
    /// That of the sync that last renamed it, or zero.
    pub mark: Watermark,
    pub born: u64,
    /// The two may be born at the same time.
    number: u64,
}

impl Label {
    /// Those of all the folder's markers. A crash can leave more than two.
    pub(crate) fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        Ok(disk.list()?.iter().filter_map(|name| Self::parse(name)).collect())
    }

    fn parse(name: &str) -> Option<Self> {
        let mut numbers = name.strip_prefix(PREFIX)?.split('-');
        let mut next = || numbers.next()?.parse().ok();
        let mark = Watermark { segment: next()?, blocks: next()? };
        Some(Self { mark, born: next()?, number: next()? }).filter(|label| label.name() == name)
    }

    pub(crate) fn name(self) -> String {
        let Self { mark: Watermark { segment, blocks }, born, number } = self;
        format!("{PREFIX}{segment}-{blocks}-{born}-{number}")
    }
}

/// The markers that are in use.
pub(crate) struct Markers {
    /// The first is renamed next.
    pair: [(Label, Box<dyn File>); 2],
    /// The last mark that was noted.
    mark: Watermark,
    renames: u64,
}

impl Markers {
    /// After so many they are made anew, so that they stay short.
    const MAX_RENAMES: u64 = 1 << 12;

    /// Makes new ones, durably, for a watermark that begins at `mark`.
    pub(crate) fn make(disk: &dyn Disk, mark: Watermark) -> io::Result<Self> {
        let make = |number| {
            let unfinished = format!("{PREFIX}{number}{UNFINISHED}");
            disk.create(&unfinished)?;
            let file = disk.open(&unfinished)?;
            let born = file.born()?.ok_or_else(|| io::Error::other("no time of birth"))?;
            let label = Label { mark: Watermark::default(), born, number };
            file.sync()?;
            disk.rename(&unfinished, &label.name()).map(|()| (label, file))
        };
        let pair = [make(0)?, make(1)?];
        disk.sync()?;
        Ok(Self { pair, mark, renames: 0 })
    }

    /// Whether one can be given a name and a length that it has never had.
    pub(crate) fn can_reach(&self, mark: Watermark) -> bool {
        self.mark < mark && self.renames < Self::MAX_RENAMES
    }

    /// Renames the one whose turn it is, durably.
    pub(crate) fn advance(&mut self, disk: &dyn Disk, mark: Watermark) -> io::Result<()> {
        let (label, file) = &mut self.pair[0];
        (self.mark, self.renames) = (mark, self.renames + 1);
        // Some tools rename a file that looks like the one they want. So it never has the same length twice.
        file.truncate(self.renames)?;
        let old = std::mem::replace(label, Label { mark, ..*label });
        disk.rename(&old.name(), &label.name())?;
        self.pair.reverse();
        disk.sync()
    }

    /// Whether a backup of hard links has one.
    pub(crate) fn are_linked(&self) -> io::Result<bool> {
        Ok(self.pair[0].1.hard_links()? > 1 || self.pair[1].1.hard_links()? > 1)
    }

    pub(crate) fn has(&self, label: Label) -> bool {
        self.pair.iter().any(|(own, _)| *own == label)
    }
}
