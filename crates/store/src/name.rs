//! What the files are called, and which versions wrote them.
//!
//! Every name ends in the data folder's version and the protocol's, as in `log-000000000007.f3.p5`.
//! That ending never changes its form. It is not in the contents, because bytes that this program
//! cannot read look like damage, and damage makes a validator forget what it signed.

use std::fmt;

use tidewater_types::{Height, VersionMismatch, Versioned, Versions};

/// Ends the name of a file until it is complete and synced.
pub(crate) const UNFINISHED: &str = ".unfinished";

/// Ends the names that the first release wrote.
pub(crate) const RELEASED_ENDING: &str = ".f4.p9";

/// Ends the names that this program writes.
pub(crate) fn ending() -> String {
    format!(".f{}.p{}", Versions::OURS.data_folder, Versions::PROTOCOL_IN_NAMES)
}

/// A file of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Segment(u64),
    Index(u64),
    Checkpoint(Height),
}

impl Name {
    /// `None` if the file is no validator's, and an error if another version wrote it.
    pub(crate) fn parse(text: &str) -> Result<Option<Self>, VersionMismatch> {
        let (stem, ending) = text.split_once('.').unwrap_or((text, ""));
        let name = Self::parse_stem(stem);
        // The first format had no ending.
        let first = (name.is_some() && ending.is_empty()).then_some((1, 1));
        let Some((data_folder, protocol)) = parse_ending(ending).or(first) else { return Ok(None) };
        if protocol != Versions::PROTOCOL_IN_NAMES {
            Versioned::Protocol.require(Versions::OURS.protocol, protocol)?;
        }
        Versioned::DataFolder.require(Versions::OURS.data_folder, data_folder)?;
        Ok(name.filter(|name| name.to_string() == text))
    }

    fn parse_stem(stem: &str) -> Option<Self> {
        let (kind, number) = stem.split_once('-')?;
        let number = number.parse::<u64>().ok().filter(|&number| number < u64::MAX)?;
        match kind {
            "log" => Some(Self::Segment(number)),
            "index" => Some(Self::Index(number)),
            "checkpoint" => Some(Self::Checkpoint(Height(number))),
            _ => None,
        }
    }

    /// What the checksums of the file's blocks cover. It keeps the first release's ending for good,
    /// so that a migration can rename a file and need not rewrite it.
    pub(crate) fn checksummed(self) -> String {
        self.stem() + RELEASED_ENDING
    }

    fn stem(self) -> String {
        let (kind, number) = match self {
            Self::Segment(number) => ("log", number),
            Self::Index(number) => ("index", number),
            Self::Checkpoint(Height(height)) => ("checkpoint", height),
        };
        format!("{kind}-{number:012}")
    }

    pub(crate) fn unfinished(self) -> String {
        format!("{self}{UNFINISHED}")
    }
}

fn parse_ending(ending: &str) -> Option<(u32, u32)> {
    let (data_folder, protocol) = ending.strip_prefix('f')?.split_once(".p")?;
    Some((data_folder.parse().ok()?, protocol.parse().ok()?))
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.stem(), ending())
    }
}
