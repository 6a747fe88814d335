//! An asset that its issuer lists by itself, and the council's permission to do so.

use std::sync::Arc;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::asset::MAX_DECIMALS;
use crate::protocol::council::MAX_NAME_BYTES;
use crate::{
    Asset, AssetKind, DecodeError, Decree, Digest, Malformed, NewAsset, Order, Reader, Time,
    VenueId, Wire, wire_struct,
};

/// What a `list` asks for. Its sender becomes the issuer, and nothing is outstanding at first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(try_from = "Described", into = "Described")]
pub struct OwnAsset(Described);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "OwnAsset")]
struct Described {
    /// What people call it: 1 to 64 printable ASCII characters.
    name: String,
    /// How many digits of an amount come after the point.
    decimals: u8,
    /// What it is.
    kind: AssetKind,
}
wire_struct!(Described { name, decimals, kind });

impl OwnAsset {
    /// Refuses a name or a number of decimals that no `list` may have.
    pub fn new(name: impl Into<String>, decimals: u8, kind: AssetKind) -> Result<Self, Malformed> {
        Described { name: name.into(), decimals, kind }.try_into()
    }

    /// The asset, once `issuer` has listed it.
    pub fn issued_by(&self, issuer: VenueId) -> Asset {
        let Described { name, decimals, kind } = self.0.clone();
        Asset { name, decimals, kind: Some(kind), issuer: Some(issuer) }
    }

    /// The unsigned decree, with the serial 0, that would have the same effect. Views show a `list`
    /// as this, so that whoever follows the chain learns of every asset in one way.
    pub fn as_decree(&self, venue: VenueId) -> Arc<Decree> {
        let Asset { name, decimals, kind, issuer } = self.issued_by(venue);
        Arc::new(Decree {
            chain: Digest::default(),
            serial: 0,
            hand_over: Digest::default(),
            deadline: Time::default(),
            orders: vec![Order::List(NewAsset { name, decimals, venue, supply: 0, kind, issuer })],
            contributions: Vec::new(),
            signatures: Vec::new(),
        })
    }
}

/// No councillor reviews these names, so none may pass for another in a different alphabet.
pub(crate) fn is_plain_name(name: &str) -> bool {
    (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(|it| (b' '..=b'~').contains(&it))
}

impl TryFrom<Described> for OwnAsset {
    type Error = Malformed;

    fn try_from(asset: Described) -> Result<Self, Malformed> {
        if !is_plain_name(&asset.name) {
            Err(Malformed("a listed name must be 1 to 64 printable ASCII characters"))
        } else if asset.decimals > MAX_DECIMALS {
            Err(Malformed("an asset may have at most 18 decimals"))
        } else {
            Ok(Self(asset))
        }
    }
}

impl From<OwnAsset> for Described {
    fn from(asset: OwnAsset) -> Self {
        asset.0
    }
}

impl Wire for OwnAsset {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take::<Described>()?.try_into().or(Err(DecodeError::Invalid("listed asset")))
    }
}

/// The council's leave for one venue to list assets of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Lister {
    /// The venue.
    pub venue: VenueId,
    /// How each name must begin, so that it cannot take a name that others would trust.
    pub prefix: String,
    /// How many more it may list.
    pub count: u16,
}
wire_struct!(Lister { venue, prefix, count });
