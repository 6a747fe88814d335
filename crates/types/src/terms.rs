//! What a venue signs beside its transactions, in the formats of protocols 10 and 9.
//!
//! A batch's bytes say which format they have, so a journal or a record is read without its chain.
//! Only protocol 10's is ever signed.

use serde::{Deserialize, Serialize};

use crate::{DecodeError, Digest, Domain, Kind, Nonce, Reader, Time, Timestamp, VenueId, Wire};

/// Follows the chain id. Protocol 9 has its venue there, and no integer is written so.
const PROTOCOL_10_MARK: [u8; 2] = [0x80, 0];

/// Everything that a venue signs beside the transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchTerms {
    /// The chain id, or after a give-up the [history](crate::Chain::history) that it is signed for.
    pub chain: Digest,
    /// The venue whose nonces its transactions have.
    pub venue: VenueId,
    /// Transaction `i` has nonce `first_nonce + i`.
    pub first_nonce: Nonce,
    /// The batch is dropped at any height with a later time. Without one it stays payable until one
    /// of its nonces is used. A co-signed batch must have one.
    ///
    /// Protocol 9's `valid_until` reads as a deadline before any setback. A hand-over is a setback,
    /// so every such batch has expired on a chain that has been migrated.
    pub deadline: Option<Time>,
    /// The batch is dropped unless this nonce is already used.
    pub after: Option<Nonce>,
}

/// Which protocol's layout, hash domain and kind of signature a batch has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Format {
    Protocol9,
    /// With its [`Batch::signing`](crate::Batch::signing).
    Protocol10(u32),
}

impl Format {
    pub(crate) fn hash(self, unsigned: &[u8]) -> Digest {
        const BATCH_9: Domain = Domain::new("tidewater/batch");
        const BATCH_10: Domain = Domain::new("tidewater/batch-10");
        match self {
            Self::Protocol9 => BATCH_9.hash(unsigned),
            Self::Protocol10(_) => BATCH_10.hash(unsigned),
        }
    }

    pub(crate) fn kind(self) -> Kind {
        match self {
            Self::Protocol9 => Kind::Batch9,
            Self::Protocol10(_) => Kind::Batch,
        }
    }
}

impl BatchTerms {
    /// Its deadline, or a time that is never passed.
    pub fn expires_after(&self) -> Time {
        self.deadline.unwrap_or(Time::MAX)
    }

    /// Whether a height of this time drops the batch. Every later height then does too.
    #[inline]
    pub fn has_expired_at(&self, now: Time) -> bool {
        self.deadline.is_some_and(|deadline| now > deadline)
    }

    pub(crate) fn put_as(&self, format: Format, out: &mut Vec<u8>) {
        self.chain.put(out);
        match format {
            Format::Protocol10(signing) => {
                ((PROTOCOL_10_MARK, signing), self.venue).put(out);
                (self.first_nonce, self.deadline).put(out);
            }
            Format::Protocol9 => {
                let valid_until = self.deadline.filter(|deadline| deadline.setbacks == 0);
                (self.venue, self.first_nonce).put(out);
                valid_until.expect("protocol 9 has a time and no setbacks").ms.put(out);
            }
        }
        self.after.put(out);
    }

    #[inline]
    pub(crate) fn take_either(reader: &mut Reader<'_>) -> Result<(Self, Format), DecodeError> {
        let chain = reader.take()?;
        let format = if reader.skip_mark(&PROTOCOL_10_MARK) {
            Format::Protocol10(reader.take()?)
        } else {
            Format::Protocol9
        };
        let (venue, first_nonce) = reader.take()?;
        let deadline = match format {
            Format::Protocol10(_) => reader.take()?,
            Format::Protocol9 => Some(reader.take::<Timestamp>()?.into()),
        };
        Ok((Self { chain, venue, first_nonce, deadline, after: reader.take()? }, format))
    }
}

/// The start of a batch of protocol 10 whose signing is 0.
impl Wire for BatchTerms {
    const MIN_BYTES: usize = Digest::MIN_BYTES + 4;

    fn put(&self, out: &mut Vec<u8>) {
        self.put_as(Format::Protocol10(0), out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match Self::take_either(reader)? {
            (terms, Format::Protocol10(0)) => Ok(terms),
            _ => Err(DecodeError::Invalid("terms: they are of another format or signing")),
        }
    }
}
