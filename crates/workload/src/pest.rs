//! `[[pests]]` in a scenario: who misuses the validators' API, and from when.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// One pest. It misuses every validator's API until the other venues have their answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pest {
    /// When it begins.
    #[serde(default)]
    pub at_s: f64,
    /// What it does.
    pub kind: PestKind,
}

/// What a pest does to each validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum PestKind {
    /// A stranger sends all but the last byte of 8 of the largest requests.
    Bodies,
    /// A stranger sends falsely signed batches, 512 at a time.
    Forged,
    /// A stranger asks for the first page of the log in JSON, again and again.
    Pages,
    /// A stranger holds 1,050 connections, and says nothing.
    Idle,
    /// A stranger follows the log 64 times, and reads none of it.
    SlowLog,
    /// The last venue sends transactions of 16,384 postings.
    Wide,
    /// The last venue sends full batches of `noop`s.
    Noops,
    /// The last venue calls every route, and tests guesses at the others' trades on each answer.
    Snoop,
    /// A thief has the last venue's key, and uses up its ids, even once that key is replaced.
    Thief,
}

impl PestKind {
    /// Whether it has the last venue's key.
    pub fn is_a_venue(self) -> bool {
        matches!(self, Self::Wide | Self::Noops | Self::Snoop | Self::Thief)
    }
}

impl fmt::Display for PestKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
