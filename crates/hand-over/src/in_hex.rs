//! How a report or a plan writes what has only a wire encoding: as lists of hexadecimal strings.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater_validator::UnloggedGraph;

pub(crate) fn serialize<S: Serializer>(list: &[Bytes], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(list.iter().map(hex::encode))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Bytes>, D::Error> {
    let decode = |text: String| hex::decode(text).map(Bytes::from).map_err(de::Error::custom);
    Vec::deserialize(from)?.into_iter().map(decode).collect()
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "UnloggedGraph", deny_unknown_fields)]
pub(crate) struct OfRemains {
    #[serde(with = "self")]
    vertices: Vec<Bytes>,
    #[serde(with = "self")]
    parcels: Vec<Bytes>,
}
