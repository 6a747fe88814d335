//! Refusing the next ledger's formats in a proof of a chain that does not preview it.
//!
//! Decoders know no chain, so they read both protocols. A verifier must still accept exactly what a
//! program that knows only the released one accepts.

use crate::api::{AccountRead, Answer, Lookup, NonceRead};
use crate::{BatchResult, Chain, Failure, Header, HeightRecord, Outcome, ProofError, Receipt};

/// Something that is proved under a header, and whose format depends on that header's protocol.
pub trait Proof {
    /// That header.
    fn header(&self) -> &Header;

    /// Whether it holds anything that only the next ledger has.
    fn is_preview(&self) -> bool;

    /// Refuses it if it has a format that its epoch lacks.
    fn check_formats(&self, chain: &Chain) -> Result<(), ProofError> {
        let epoch = chain.in_epoch(self.header().epoch());
        if epoch.is_some_and(|epoch| epoch.protocol().preview.ledger) || !self.is_preview() {
            return Ok(());
        }
        Err(ProofError::Irrelevant("is in a format that this chain does not have"))
    }
}

fn has_preview(result: &BatchResult) -> bool {
    result.outcomes.iter().any(|outcome| match outcome {
        Outcome::Ok | Outcome::Opened(_) | Outcome::Swept(_) | Outcome::Drew(_) => false,
        Outcome::Metered(_) | Outcome::RoomChanged(_) => false,
        Outcome::Failed(failure) => !matches!(
            failure,
            Failure::UnknownAccount(_)
                | Failure::Unbalanced
                | Failure::NotAuthorised(_)
                | Failure::InsufficientFunds(_)
                | Failure::AssetMismatch
                | Failure::UnknownAsset
                | Failure::QuotaExceeded
                | Failure::UnknownVenue
                | Failure::Restricted(_)
                | Failure::OverLimit(_)
        ),
        _ => true,
    })
}

impl Proof for Receipt {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn is_preview(&self) -> bool {
        has_preview(&self.result)
    }
}

impl Proof for HeightRecord {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn is_preview(&self) -> bool {
        self.batches.iter().any(|batch| batch.is_preview()) || self.results.iter().any(has_preview)
    }
}

impl Proof for AccountRead {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn is_preview(&self) -> bool {
        self.proof.summary.council.is_some()
    }
}

impl Proof for NonceRead {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn is_preview(&self) -> bool {
        self.proof.summary.council.is_some()
    }
}

impl Proof for Lookup {
    fn header(&self) -> &Header {
        &self.certified().header
    }

    fn is_preview(&self) -> bool {
        match self {
            Self::Committed(receipt) => receipt.is_preview(),
            Self::Unused(read) => read.is_preview(),
        }
    }
}

impl Proof for Answer {
    fn header(&self) -> &Header {
        &self.certified().header
    }

    fn is_preview(&self) -> bool {
        match self {
            Self::Committed(receipt) | Self::Superseded(receipt) => receipt.is_preview(),
            Self::Expired(read) => read.is_preview(),
        }
    }
}
