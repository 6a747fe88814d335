//! A net's reference, for a venue whose lines have its trades' own references instead.
//!
//! Each has a leaf of its own, and follows the view only for a caller who asks. So the view itself
//! verifies in a client of protocol 12.

use schemars::JsonSchema;
use serde::Serialize;

use super::committed;
use crate::batch::CHECKED;
use crate::instruction::{put_reference, take_reference};
use crate::{
    Batch, BatchResult, DecodeError, Digest, Domain, MerklePath, Reader, Reference, Salt, Salted,
    Seed, Wire,
};

const LEAF: Domain = Domain::new("tidewater/net-reference");

/// What its signer called a `net`, with the proof.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct NetReference {
    /// The net's position, less the first of its height.
    pub offset: u32,
    /// The name.
    #[serde(rename = "ref")]
    pub reference: Reference,
    /// The salt of its leaf.
    pub salt: Salt,
    /// Where that leaf lies under the header's `results`.
    pub path: MerklePath,
}

impl Wire for NetReference {
    fn put(&self, out: &mut Vec<u8>) {
        self.put_leaf(out);
        self.path.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (salt, offset) = reader.take()?;
        let reference = take_reference(reader)?.and_then(|text| Reference::new(text).ok());
        let reference = reference.ok_or(DecodeError::Invalid("reference"))?;
        Ok(Self { offset, reference, salt, path: reader.take()? })
    }
}

impl NetReference {
    /// One for each net of an executed height that has a reference, in order. They have no paths.
    pub fn all_in(batches: &[Batch], results: &[BatchResult], seed: Seed) -> Vec<Self> {
        let nets = committed(batches, results).filter(|(batch, _)| batch.is_net());
        let named = nets.filter_map(|(batch, result)| {
            let text = take_reference(&mut batch.open().1).expect(CHECKED)?;
            let offset = result.first_position.since(results[0].first_position) as u32;
            let salt = seed.salt(Salted::NetReference(offset));
            let reference = Reference::new(text).expect(CHECKED);
            Some(Self { offset, reference, salt, path: MerklePath::default() })
        });
        named.collect()
    }

    /// Its leaf.
    pub fn leaf(&self) -> Digest {
        let mut bytes = Vec::new();
        self.put_leaf(&mut bytes);
        LEAF.hash(&bytes)
    }

    fn put_leaf(&self, out: &mut Vec<u8>) {
        (self.salt, self.offset).put(out);
        put_reference(Some(self.reference.as_str()), out);
    }
}
