//! A short-lived key that makes TLS handshakes for a key in a signing device.
//!
//! A client dials every validator, and a device may take 300 ms over a signature. So the device
//! signs once, to name a **deputy**, and that key proves the caller on each connection.
//!
//! Invariant: only a handshake takes a deputy for its principal. It can sign no batch or delegation.

use crate::{
    Chain, Claim, Digest, Domain, Kind, PublicKey, SecretKey, Signature, Timestamp, Wire,
    wire_struct,
};

const DEPUTY: Domain = Domain::new("tidewater/deputy");
const URI_PREFIX: &str = "tidewater:deputy:";

/// A key's word that another may open connections in its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deputy {
    /// The key that has signed this.
    pub principal: PublicKey,
    /// The key that shakes hands.
    pub key: PublicKey,
    /// It opens no connection after this time, by the validator's clock.
    pub valid_until: Timestamp,
    signature: Signature,
}
wire_struct!(Deputy { principal, key, valid_until, signature });

impl Deputy {
    /// Names `key` as the deputy of `principal`.
    pub fn sign(
        chain: &Chain,
        principal: &SecretKey,
        key: PublicKey,
        valid_until: Timestamp,
    ) -> Self {
        let mut this =
            Self { principal: principal.public(), key, valid_until, signature: Signature::BLANK };
        this.signature = principal.sign(Kind::Delegation, chain, this.digest());
        this
    }

    /// Whether its principal signed it, for this chain.
    pub fn is_signed(&self, chain: &Chain) -> bool {
        Claim::new(Kind::Delegation, chain, self.digest(), &self.principal, &self.signature).holds()
    }

    /// Its form in a certificate, where it is a subject alternative name.
    pub fn to_uri(&self) -> String {
        format!("{URI_PREFIX}{}", hex::encode(self.encode()))
    }

    /// Reads that form. No signature is checked.
    pub fn from_uri(uri: &str) -> Option<Self> {
        Self::decode(&hex::decode(uri.strip_prefix(URI_PREFIX)?).ok()?.into()).ok()
    }

    fn digest(&self) -> Digest {
        DEPUTY.hash_value(&(self.key.clone(), self.valid_until))
    }
}
