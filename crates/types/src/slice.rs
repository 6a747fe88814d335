//! What ties the batches of a net that is too large for one, so that they commit together or not
//! at all. Protocol 10 has none. See `journal/decisions/151-slices-wait-beside-the-ledger.md`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::protocol::slices::MAX_SLICES;
use crate::{BatchTerms, DecodeError, Reader, Wire, wire_struct};

/// Comes before a slice, and after any part. No list of cosigners begins so.
const SLICE_MARK: [u8; 3] = [0, 0, 1];

/// The place of a batch's `net` among those that are netted as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Slice {
    /// How many slices come before it. They have the nonces just before its own.
    pub index: u8,
    /// How many there are in all.
    pub count: u8,
}
wire_struct!(Slice { index, count });

impl Slice {
    /// Checks it for a batch with these `terms`, which must be a net with no cosigner.
    pub(crate) fn check(self, terms: &BatchTerms, is_own_net: bool) -> Result<(), DecodeError> {
        let follows = terms.first_nonce.0 >= self.index.into()
            && (self.index == 0 || terms.after == Some(terms.first_nonce - 1));
        let problem = if !is_own_net {
            "slice: it must be a net with no cosigner"
        } else if self.index >= self.count || usize::from(self.count) > MAX_SLICES {
            "slice: its index must be below its count, which is 64 at most"
        } else if !follows {
            "slice: its `after` must be the nonce of the slice before"
        } else {
            return Ok(());
        };
        Err(DecodeError::Invalid(problem))
    }
}

pub(crate) fn put_slice(slice: Option<Slice>, out: &mut Vec<u8>) {
    if let Some(slice) = slice {
        (SLICE_MARK, slice).put(out);
    }
}

/// Reads the slice that follows a batch's terms and part, if there is one.
#[inline]
pub(crate) fn take_slice(reader: &mut Reader<'_>) -> Result<Option<Slice>, DecodeError> {
    reader.skip_mark(&SLICE_MARK).then(|| reader.take()).transpose()
}
