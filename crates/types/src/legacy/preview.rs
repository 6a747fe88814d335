//! The field `preview` of a genesis and of a plan, which is empty from protocol 12 on.
//!
//! A test chain of protocol 10 or 11 could name other ordering code there, and its id and its plans
//! cover those names. No validator runs such an epoch. Its files verify, and it can be migrated.
//! See `journal/decisions/230-one-core.md`.

use serde::{Deserialize, Serialize};

use crate::wire::put_list;
use crate::{DecodeError, Reader, Wire};

/// Each needed those before it.
const NAMES: [&str; 3] = ["core", "parcels", "pipeline"];

/// How many of `core`, `parcels` and `pipeline` an old test chain ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Preview(usize);

impl Preview {
    /// What every real chain has, and every epoch from protocol 12 on.
    pub const NONE: Self = Self(0);

    /// Whether the list is empty.
    pub fn is_none(&self) -> bool {
        *self == Self::NONE
    }

    /// Whether a chain could have it under this version of the protocol.
    pub(crate) fn is_allowed(self, is_test_chain: bool, rules: super::Rules) -> bool {
        self.is_none() || is_test_chain && !rules.has_notes()
    }
}

impl Wire for Preview {
    fn put(&self, out: &mut Vec<u8>) {
        put_list(&Vec::from(*self), out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        const WHAT: &str = "list of previews";
        let names: Vec<String> = reader.list(NAMES.len(), WHAT)?;
        let is_in_order = names == NAMES[..names.len()];
        is_in_order.then_some(Self(names.len())).ok_or(DecodeError::Invalid(WHAT))
    }
}

impl From<Preview> for Vec<String> {
    fn from(preview: Preview) -> Self {
        NAMES[..preview.0].iter().map(|name| name.to_string()).collect()
    }
}

/// A genesis file may have the names in any order.
impl TryFrom<Vec<String>> for Preview {
    type Error = &'static str;

    fn try_from(names: Vec<String>) -> Result<Self, Self::Error> {
        let count = NAMES.iter().take_while(|known| names.iter().any(|it| it == *known)).count();
        let has_no_other = names.iter().all(|name| NAMES[..count].contains(&name.as_str()));
        has_no_other.then_some(Self(count)).ok_or("no chain has run these parts")
    }
}
