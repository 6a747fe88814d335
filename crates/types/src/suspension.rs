//! The council's order to suspend a venue, and its choice about that venue's pledgees.

use schemars::JsonSchema;
use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::VenueId;
use crate::state::VenueSet;

/// Stops a venue's key, and the debits of its accounts.
///
/// In JSON it is `{"venue": 7, "pledgees": "keep"}`. One that blocks the pledgees is written as
/// the venue's bare number, as in the decrees of protocols 10 and 11, which had no choice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspension {
    /// The venue.
    pub venue: VenueId,
    /// What becomes of those to whom it has pledged accounts.
    pub pledgees: Pledgees,
}

/// Whether the pledgees of a suspended venue can still take their collateral.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Pledgees {
    /// They keep their rights, as a defaulter's creditors must.
    Keep,
    /// They can debit nothing, since a thief may have pledged the accounts to an accomplice.
    Block,
}

impl Suspension {
    /// One under which nobody can debit the accounts of `venue`.
    pub fn blocking(venue: VenueId) -> Self {
        Self { venue, pledgees: Pledgees::Block }
    }

    /// That of `venue`, where pledgees keep their rights at the venues in `honours_pledges`.
    pub fn of(venue: VenueId, honours_pledges: &VenueSet) -> Self {
        let is_kept = honours_pledges.contains(venue);
        Self { venue, pledgees: if is_kept { Pledgees::Keep } else { Pledgees::Block } }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct InFull {
    venue: VenueId,
    pledgees: Pledgees,
}

impl Serialize for Suspension {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { venue, pledgees } = *self;
        match pledgees {
            Pledgees::Block => venue.serialize(to),
            Pledgees::Keep => InFull { venue, pledgees }.serialize(to),
        }
    }
}

/// An untagged enum would do, but its errors do not say which field is wrong.
impl<'de> Deserialize<'de> for Suspension {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Suspension;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a `venue`, and `pledgees` of `keep` or `block`")
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Suspension, E> {
        VenueId::deserialize(de::value::U64Deserializer::new(number)).map(Suspension::blocking)
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Suspension, E> {
        VenueId::deserialize(de::value::I64Deserializer::new(number)).map(Suspension::blocking)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Suspension, A::Error> {
        let InFull { venue, pledgees } =
            InFull::deserialize(de::value::MapAccessDeserializer::new(map))?;
        Ok(Suspension { venue, pledgees })
    }
}
