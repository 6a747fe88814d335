//! How a caller proves to one validator which venue it is.
//!
//! A [`Credential`] names its validator and its moment, and that validator takes it on one
//! connection only. So it is of no use to whoever sees it, a lying validator included.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Chain, Claim, Digest, Domain, Kind, PublicKey, SecretKey, Signature, Timestamp, ValidatorId,
    VenueId, Wire, wire_struct,
};

const CREDENTIAL: Domain = Domain::new("tidewater/credential");
const DELEGATION: Domain = Domain::new("tidewater/delegation");
/// The scheme of the `Authorization` header, and of `WWW-Authenticate`.
pub const AUTH_SCHEME: &str = "Tidewater";

/// A venue's word that another key may read in its name. That key can move nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    /// The venue.
    pub venue: VenueId,
    /// The key that may read.
    pub key: PublicKey,
    /// Until when. It cannot be taken back sooner.
    pub valid_until: Timestamp,
    /// The venue's signature.
    pub signature: Signature,
}
wire_struct!(Delegation { venue, key, valid_until, signature });

impl Delegation {
    /// Lets `key` read for `venue`, whose own key is `venue_key`.
    pub fn sign(
        chain: &Chain,
        (venue, venue_key): (VenueId, &SecretKey),
        key: PublicKey,
        valid_until: Timestamp,
    ) -> Self {
        let mut this = Self { venue, key, valid_until, signature: Signature([0; 64]) };
        this.signature = venue_key.sign(Kind::Delegation, chain, this.digest());
        this
    }

    /// Whether its venue signed it, for this chain.
    pub fn is_signed(&self, chain: &Chain) -> bool {
        chain.venue_key(self.venue).is_some_and(|key| {
            Claim::new(Kind::Delegation, chain, self.digest(), key, &self.signature).holds()
        })
    }

    fn digest(&self) -> Digest {
        DELEGATION.hash_value(&(self.venue, (self.key.clone(), self.valid_until)))
    }
}

/// Whose key signs a credential.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signer {
    /// The venue's own.
    Venue(VenueId),
    /// One that a venue has delegated for reading.
    Reader(Arc<Delegation>),
}
crate::wire_enum!(Signer { 0 => Venue(venue), 1 => Reader(delegation) });

/// A private key, and whose it is.
#[derive(Clone, Debug)]
pub struct Identity {
    signer: Signer,
    key: SecretKey,
}

impl Identity {
    /// The key.
    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    /// The venue whose key this is, if the chain has one.
    pub fn venue(chain: &Chain, key: SecretKey) -> Option<Self> {
        let public = key.public();
        let number = chain.genesis().venues.iter().position(|venue| *venue == public)?;
        Some(Self { signer: Signer::Venue(VenueId(number as u16)), key })
    }

    /// A reader, if the delegation is of this key and for this chain.
    pub fn reader(chain: &Chain, key: SecretKey, delegation: Delegation) -> Option<Self> {
        let holds = delegation.key == key.public() && delegation.is_signed(chain);
        holds.then_some(Self { signer: Signer::Reader(delegation.into()), key })
    }

    /// Whose key it is.
    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// A credential for one connection to `validator`. The `salt` must be drawn at random.
    pub fn credential(
        &self,
        chain: &Chain,
        validator: ValidatorId,
        signed_at: Timestamp,
        salt: [u8; 16],
    ) -> Credential {
        let terms = CredentialTerms { validator, signed_at, salt, signer: self.signer.clone() };
        let signature = self.key.sign(Kind::Credential, chain, CREDENTIAL.hash_value(&terms));
        Credential { terms, signature }
    }
}

/// What a credential says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CredentialTerms {
    /// The only validator that may take it.
    pub validator: ValidatorId,
    /// When it was made, by that validator's clock.
    pub signed_at: Timestamp,
    /// Tells apart those of one moment.
    pub salt: [u8; 16],
    /// Who is calling.
    pub signer: Signer,
}
wire_struct!(CredentialTerms { validator, signed_at, salt, signer });

/// As text, it is the value of an `Authorization` header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credential {
    /// What it says.
    pub terms: CredentialTerms,
    /// Its signer's signature.
    pub signature: Signature,
}
wire_struct!(Credential { terms, signature });

impl Credential {
    /// Whether its signer signed it, for this chain, and a reader's venue its delegation.
    pub fn is_signed(&self, chain: &Chain) -> bool {
        let key = match &self.terms.signer {
            Signer::Venue(venue) => chain.venue_key(*venue),
            Signer::Reader(delegation) => delegation.is_signed(chain).then_some(&delegation.key),
        };
        let digest = CREDENTIAL.hash_value(&self.terms);
        key.is_some_and(|key| {
            Claim::new(Kind::Credential, chain, digest, key, &self.signature).holds()
        })
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{AUTH_SCHEME} {}", hex::encode(self.encode()))
    }
}

impl FromStr for Credential {
    type Err = crate::DecodeError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.strip_prefix(AUTH_SCHEME).and_then(|rest| rest.strip_prefix(' '));
        let bytes = digits.and_then(|digits| hex::decode(digits).ok());
        Self::decode(&bytes.ok_or(crate::DecodeError::Invalid("credential"))?.into())
    }
}
