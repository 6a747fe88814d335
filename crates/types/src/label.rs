//! What is left of labels, until the client no longer names them.
#![allow(missing_docs)]

use crate::*;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label(Box<[u8]>);

impl Label {
    pub const MAX_ENCODED_BYTES: usize = 388;

    pub fn new(bytes: &[u8]) -> Result<Self, DecodeError> {
        Ok(Self(bytes.into()))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl Batch {
    pub fn labelled(
        chain: &Chain,
        key: &SecretKey,
        terms: BatchTerms,
        _: Option<&Label>,
        cosigners: &[VenueId],
        transactions: &[impl Into<Instruction> + Wire],
    ) -> Result<Self, BatchError> {
        Self::draft(chain, key, terms, cosigners, transactions)
    }

    pub fn label(&self) -> Option<Label> {
        None
    }
}
