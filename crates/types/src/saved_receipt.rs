//! A receipt as it is kept and shown to others: with all that a verifier needs but the genesis.

use std::sync::Arc;

use serde::Serialize;

use crate::api::MAX_HAND_OVERS;
use crate::wire::put_list;
use crate::{
    AncestryProof, Chain, DecodeError, Epoch, HandOver, Proof, ProofError, Reader, Receipt, Wire,
};

/// A receipt, and the hand-overs that were known when it was saved.
///
/// With no hand-over, its bytes are those of the receipt alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedReceipt {
    /// The receipt.
    pub receipt: Receipt,
    /// The chain's hand-overs, from the first.
    pub hand_overs: Vec<Arc<HandOver>>,
    /// What joins its header to the end of its epoch, if that had ended.
    pub anchor: Option<AncestryProof>,
}

/// Where a verified receipt or record lies among the epochs that the verifier knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Placement {
    /// The epoch in which it committed.
    pub epoch: Epoch,
    /// Whether a known hand-over has ended that epoch.
    pub epoch_ended: bool,
    /// Whether the chain is proved to have gone on from its header, up to `checked_to_epoch`.
    ///
    /// It is `None` if nothing contradicts that, but the verifier neither [trusts](Chain::trust) the
    /// epoch nor knows of its end from another source than a receipt. Whoever has forged a header
    /// with retired keys would leave out the hand-over that retired them, or forge one too.
    pub anchored: Option<bool>,
    /// The newest epoch that the verifier knows of.
    pub checked_to_epoch: Epoch,
}

impl SavedReceipt {
    /// Has `chain` follow the hand-overs, and then checks the receipt.
    pub fn verify(&self, chain: &Chain) -> Result<Placement, ProofError> {
        chain.follow_hearsay(&self.hand_overs)?;
        self.receipt.certified.verify_unrefuted(chain)?;
        self.receipt.check_formats(chain)?;
        self.receipt.verify_path()?;
        let header = &self.receipt.certified.header;
        let (epoch, is_proved) = (header.epoch(), chain.vouches_for(header));
        let bases = || self.hand_overs.iter().map(|it| it.plan.base);
        let leads_on = match (chain.end_of(epoch), &self.anchor) {
            (_, None) => is_proved,
            (Some(base), Some(anchor)) if anchor.joins(header, &base) => true,
            // It was saved before a hand-over went back below the base that it leads to.
            (_, Some(anchor)) if bases().any(|base| anchor.joins(header, &base)) => is_proved,
            _ => return Err(ProofError::Mismatch("anchor")),
        };
        Ok(chain.placement(epoch, leads_on))
    }
}

/// It takes all that is left, so it can only be the last thing in an encoding.
impl Wire for SavedReceipt {
    fn put(&self, out: &mut Vec<u8>) {
        self.receipt.put(out);
        if !self.hand_overs.is_empty() {
            put_list(&self.hand_overs, out);
            self.anchor.put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let (receipt, hand_overs) = (reader.take()?, HandOver::take_any_left(reader)?);
        let anchor = if hand_overs.is_empty() { None } else { reader.take()? };
        Ok(Self { receipt, hand_overs, anchor })
    }
}

impl HandOver {
    /// Reads the hand-overs at the end of a file, which leaves the list out if it would be empty.
    pub fn take_any_left(reader: &mut Reader<'_>) -> Result<Vec<Arc<Self>>, DecodeError> {
        const WHAT: &str = "list of hand-overs";
        if reader.is_empty() {
            return Ok(Vec::new());
        }
        let list = reader.list(MAX_HAND_OVERS, WHAT)?;
        if list.is_empty() { Err(DecodeError::Invalid(WHAT)) } else { Ok(list) }
    }
}
