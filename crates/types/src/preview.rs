//! Unfinished parts of the protocol, which only a test chain may run.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::wire::put_list;
use crate::{DecodeError, Reader, Wire};

/// Which unfinished parts a chain runs. Each is off by default, and a real chain refuses
/// them all, because their formats are not frozen: a later program may be unable to open what such
/// a chain stored. Turn one on to test or measure it. See `journal/decisions/081-previews.md`.
///
/// A file lists them by name, as in `preview = ["core"]`. A command line takes the same
/// names with commas between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Preview {
    /// The next ordering core, in which no round waits for a fetch. It halves the median wait
    /// among liars, but misses its targets. See `journal/measurements/the-next-core-at-its-gate.md`.
    pub core: bool,
    /// The next data plane, in which venues erasure-code their cycles over carriers drawn by lot,
    /// so that lying carriers cost no time. Overload is fair too. It needs `core`, and validators
    /// send two to three times as much. See `journal/decisions/100-coded-parcels.md`.
    pub parcels: bool,
    /// Two rounds in flight at once. It saves about 0.1 s beside crashes and 0.3 to 0.5 s among
    /// liars, for half as many messages again. It needs `parcels`, and nobody has attacked it. Try
    /// it where each validator has its own machine. See `journal/decisions/115-pipelined-rounds.md`.
    pub pipeline: bool,
}

/// A name that is no preview's.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no preview called `{0}`; there are {known}", known = Preview::ALL.names().join(", "))]
pub struct UnknownPreview(String);

impl Preview {
    /// No preview.
    pub const NONE: Self = Self { core: false, parcels: false, pipeline: false };
    /// Only [`Self::core`].
    pub const CORE: Self = Self { core: true, ..Self::NONE };
    /// [`Self::parcels`], with the core that it needs.
    pub const PARCELS: Self = Self { parcels: true, ..Self::CORE };
    /// Every part.
    pub const ALL: Self = Self { pipeline: true, ..Self::PARCELS };

    /// Whether every part is off.
    pub fn is_none(&self) -> bool {
        *self == Self::NONE
    }

    /// Whether each part that is on has the parts that it needs.
    pub fn is_whole(self) -> bool {
        (self.core || !self.parcels) && (self.parcels || !self.pipeline)
    }

    /// How many rounds of the ordering core are in flight at once.
    pub fn depth(self) -> u64 {
        if self.pipeline { 2 } else { 1 }
    }

    /// The names of the parts that are on, in a fixed order. The chain id covers them.
    pub fn names(mut self) -> Vec<String> {
        self.switches().into_iter().filter(|(_, on)| **on).map(|(name, _)| name.into()).collect()
    }

    /// Whether every part of `other` is on here too.
    pub fn includes(self, other: Self) -> bool {
        let names = self.names();
        other.names().iter().all(|name| names.contains(name))
    }

    fn switches(&mut self) -> [(&'static str, &mut bool); 3] {
        [("core", &mut self.core), ("parcels", &mut self.parcels), ("pipeline", &mut self.pipeline)]
    }
}

impl Wire for Preview {
    fn put(&self, out: &mut Vec<u8>) {
        put_list(&self.names(), out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const WHAT: &str = "list of previews";
        let names: Vec<String> = reader.list(Self::ALL.names().len(), WHAT)?;
        let preview = Self::try_from(names.clone()).ok();
        preview.filter(|preview| preview.names() == names).ok_or(DecodeError::Invalid(WHAT))
    }
}

impl From<Preview> for Vec<String> {
    fn from(preview: Preview) -> Self {
        preview.names()
    }
}

impl TryFrom<Vec<String>> for Preview {
    type Error = UnknownPreview;

    fn try_from(names: Vec<String>) -> Result<Self, UnknownPreview> {
        let mut preview = Self::NONE;
        for name in names {
            let switch = preview.switches().into_iter().find(|(known, _)| *known == name);
            *switch.ok_or(UnknownPreview(name))?.1 = true;
        }
        Ok(preview)
    }
}

impl FromStr for Preview {
    type Err = UnknownPreview;

    fn from_str(list: &str) -> Result<Self, UnknownPreview> {
        Vec::from_iter(list.split(',').map(|name| name.trim().to_owned())).try_into()
    }
}
