//! The versions of the three things that two programs must read alike.
//!
//! There is no negotiation: a program speaks one version of each, and refuses any other by name.
//! The vectors in `vectors/` are tied to these numbers, and refuse to change unless one rises.

use std::fmt;

use schemars::JsonSchema;
use serde::Serialize;

use crate::protocol;

/// The packets of a link, and the messages in them.
const LINKS: u32 = 7;
/// The files of a data folder.
const DATA_FOLDER: u32 = 5;

/// What a program speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Versions {
    /// Everything that decides a header: see [`protocol`]. A program that runs several versions
    /// names the newest.
    pub protocol: u32,
    /// What validators send each other.
    pub links: u32,
    /// What a validator keeps on disk.
    pub data_folder: u32,
}

impl Versions {
    /// This program's.
    pub const OURS: Self =
        Self { protocol: protocol::VERSION, links: LINKS, data_folder: DATA_FOLDER };

    /// What its validators greet each other with. That names the first protocol that had these
    /// links, so that a later program links with an earlier one until the chain's version is raised.
    pub const IN_GREETINGS: Self = Self { protocol: 12, ..Self::OURS };

    /// The protocol in the names of a data folder's files: the first that had this format. The log
    /// itself says which epoch, and so which protocol, it is of.
    pub const PROTOCOL_IN_NAMES: u32 = 10;
}

/// Something that has a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Versioned {
    /// [`Versions::protocol`].
    Protocol,
    /// [`Versions::links`].
    Links,
    /// [`Versions::data_folder`].
    DataFolder,
}

impl Versioned {
    /// Refuses any version but `ours`.
    pub fn require(self, ours: u32, theirs: u32) -> Result<(), VersionMismatch> {
        if ours == theirs { Ok(()) } else { Err(VersionMismatch { of: self, ours, theirs }) }
    }
}

impl fmt::Display for Versioned {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Protocol => "the protocol",
            Self::Links => "the links",
            Self::DataFolder => "the data folder's format",
        })
    }
}

/// A peer that was refused when it last connected, because it has another version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct IncompatiblePeer {
    /// The peer.
    pub validator: crate::ValidatorId,
    /// What differs.
    #[serde(flatten)]
    pub mismatch: VersionMismatch,
}

/// A peer or a file has another version than this program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error, JsonSchema)]
#[error("version {theirs} of {of}, and this program has version {ours}")]
pub struct VersionMismatch {
    /// What differs.
    pub of: Versioned,
    /// This program's version.
    pub ours: u32,
    /// The peer's or the file's.
    pub theirs: u32,
}
