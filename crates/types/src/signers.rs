//! Who signs a batch: its venue, and the other venues that it names as cosigners.

use crate::protocol::MAX_COSIGNERS;
use crate::{DecodeError, Reader, VenueId, wire};

/// Comes before a list of cosigners. A batch that has none has its count of transactions in this
/// place, which is never zero, so it spends no byte on saying so.
const COSIGNERS_MARK: u8 = 0;

/// The venues whose rights a batch's `settle`s and `sweep`s may use.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signers {
    /// The batch's own venue. It uses this one's nonces.
    pub venue: VenueId,
    /// The others, in rising order.
    pub cosigners: Box<[VenueId]>,
}

impl Signers {
    /// The venue and then its cosigners: the order of their signatures, and of their mandates.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = VenueId> {
        [self.venue].into_iter().chain(self.cosigners.iter().copied())
    }

    /// Whether `venue` is one of them.
    #[inline]
    pub fn contains(&self, venue: VenueId) -> bool {
        self.venue == venue || self.cosigners.contains(&venue)
    }

    /// Whether they would have the rights of `controller` over an account that `keeper` keeps.
    ///
    /// A cosigner takes a debit of another signer's account for that signer's payment, and cannot
    /// know whether the account will be pledged to it by then. So from protocol 11 it lends no such
    /// right. A pledgee that means to release collateral sends the batch itself.
    #[inline]
    pub fn control(&self, controller: VenueId, keeper: VenueId, rules: crate::Rules) -> bool {
        self.venue == controller
            || self.cosigners.contains(&controller)
                && (controller == keeper || !self.contains(keeper) || !rules.withholds_control())
    }

    /// Whether a batch of `venue` may name these: at most 15 others, in rising order.
    pub fn are_well_formed(venue: VenueId, cosigners: &[VenueId]) -> bool {
        cosigners.len() <= MAX_COSIGNERS
            && cosigners.is_sorted_by(|lower, higher| lower < higher)
            && !cosigners.contains(&venue)
    }
}

pub(crate) fn put_cosigners(cosigners: &[VenueId], out: &mut Vec<u8>) {
    if !cosigners.is_empty() {
        out.push(COSIGNERS_MARK);
        wire::put_list(cosigners, out);
    }
}

/// Reads the cosigners of a batch of `venue`, if it has any.
#[inline]
pub(crate) fn take_cosigners(
    reader: &mut Reader<'_>,
    venue: VenueId,
) -> Result<Box<[VenueId]>, DecodeError> {
    const WHAT: &str = "list of cosigners: it must be 1 to 15 other venues, in rising order";
    if reader.peek()? != COSIGNERS_MARK {
        return Ok(Box::default());
    }
    reader.slice(1)?;
    let cosigners = reader.list(MAX_COSIGNERS, WHAT)?;
    let well_formed = !cosigners.is_empty() && Signers::are_well_formed(venue, &cosigners);
    if well_formed { Ok(cosigners.into()) } else { Err(DecodeError::Invalid(WHAT)) }
}
