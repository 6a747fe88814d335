//! What the files are called.

use std::fmt;

use tidewater_types::Height;

/// Ends the name of a file until it is complete and synced.
pub(crate) const UNFINISHED: &str = ".unfinished";

/// A file of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Name {
    Segment(u64),
    Index(u64),
    Checkpoint(Height),
}

impl Name {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (kind, number) = text.split_once('-')?;
        let number = number.parse::<u64>().ok().filter(|&number| number < u64::MAX)?;
        let name = match kind {
            "log" => Self::Segment(number),
            "index" => Self::Index(number),
            "checkpoint" => Self::Checkpoint(Height(number)),
            _ => return None,
        };
        (name.to_string() == text).then_some(name)
    }

    pub(crate) fn unfinished(self) -> String {
        format!("{self}{UNFINISHED}")
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Segment(number) => write!(f, "log-{number:012}"),
            Self::Index(number) => write!(f, "index-{number:012}"),
            Self::Checkpoint(Height(height)) => write!(f, "checkpoint-{height:012}"),
        }
    }
}
