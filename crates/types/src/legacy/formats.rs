//! Refusing protocol 10's formats in a proof from an epoch of protocol 9.
//!
//! Decoders know no chain, so they read both protocols. In an epoch of protocol 9 a verifier must
//! still accept exactly what the first release accepts.

use crate::api::{AccountRead, Answer, Lookup, NonceRead};
use crate::{
    BatchResult, Chain, Failure, Genesis, Header, HeightRecord, Outcome, ProofError, Receipt,
};

impl Genesis {
    /// Whether the chain began with the first release's formats.
    pub fn is_protocol_9(&self) -> bool {
        self.protocol_version == 9
    }
}

impl Chain {
    /// Whether this epoch has the first release's formats.
    pub fn is_protocol_9(&self) -> bool {
        self.version() == 9
    }
}

/// Something that is proved under a header, and whose format depends on that header's protocol.
pub trait Proof {
    /// That header.
    fn header(&self) -> &Header;

    /// Whether it holds anything that protocol 9 lacks.
    fn needs_protocol_10(&self) -> bool;

    /// Refuses it if it has a format that its epoch lacks.
    fn check_formats(&self, chain: &Chain) -> Result<(), ProofError> {
        let epoch = chain.in_epoch(self.header().epoch());
        if epoch.is_some_and(|epoch| !epoch.is_protocol_9()) || !self.needs_protocol_10() {
            return Ok(());
        }
        Err(ProofError::Irrelevant("is in a format that this chain does not have"))
    }
}

fn needs_protocol_10(result: &BatchResult) -> bool {
    result.salt.is_some()
        || result.outcomes.iter().any(|outcome| match outcome {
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

    fn needs_protocol_10(&self) -> bool {
        needs_protocol_10(&self.result)
    }
}

impl Proof for HeightRecord {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn needs_protocol_10(&self) -> bool {
        self.batches.iter().any(|batch| !batch.is_protocol_9() || batch.needs_protocol_10())
            || self.results.iter().any(needs_protocol_10)
    }
}

impl Proof for AccountRead {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn needs_protocol_10(&self) -> bool {
        self.proof.summary.council.is_some()
    }
}

impl Proof for NonceRead {
    fn header(&self) -> &Header {
        &self.certified.header
    }

    fn needs_protocol_10(&self) -> bool {
        self.proof.summary.council.is_some()
    }
}

impl Proof for Lookup {
    fn header(&self) -> &Header {
        &self.certified().header
    }

    fn needs_protocol_10(&self) -> bool {
        match self {
            Self::Committed(receipt) => receipt.needs_protocol_10(),
            Self::Unused(read) => read.needs_protocol_10(),
        }
    }
}

impl Proof for Answer {
    fn header(&self) -> &Header {
        &self.certified().header
    }

    fn needs_protocol_10(&self) -> bool {
        match self {
            Self::Committed(receipt) | Self::Superseded(receipt) => receipt.needs_protocol_10(),
            Self::Expired(read) => read.needs_protocol_10(),
        }
    }
}
