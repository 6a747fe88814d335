//! Who is calling a validator: a venue, a reader that a venue has delegated, or an auditor.
//!
//! A caller proves its key in the TLS handshake, with a client certificate. The proof holds for that
//! connection alone, so it is of no use to whoever sees it, a lying validator included.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Deputy;
use crate::{
    Chain, Claim, DecodeError, Digest, Domain, Kind, PublicKey, Reader, SecretKey, Signature,
    SigningError, Timestamp, VenueId, Wire,
};

const DELEGATION: Domain = Domain::new("tidewater/delegation");
const URI_PREFIX: &str = "tidewater:delegation:";

/// A venue's word that another key may read in its name. That key can move nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    /// The venue.
    pub venue: VenueId,
    /// The key that may read.
    pub key: PublicKey,
    /// Until when, unless the venue withdraws its [revoking id](Self::revoking_id) sooner.
    pub valid_until: Timestamp,
    /// The venue's signature.
    pub signature: Signature,
    /// The [history](Chain::history) in which it was made, unless that is the first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history: Option<Digest>,
}

/// It takes all that is left, so it can only be the last thing in an encoding.
impl Wire for Delegation {
    fn put(&self, out: &mut Vec<u8>) {
        ((self.venue, self.key.clone()), (self.valid_until, self.signature)).put(out);
        if let Some(history) = self.history {
            history.put(out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ((venue, key), (valid_until, signature)) = reader.take()?;
        let history = if reader.is_empty() { None } else { Some(reader.take()?) };
        Ok(Self { venue, key, valid_until, signature, history })
    }
}

impl Delegation {
    /// The numbers that revoke read keys. They are above every cycle's id, and own no nonces.
    pub const REVOKING_IDS: Range<u64> = 1 << 48..2 << 48;

    /// Lets `key` read for `venue`, whose own key is `venue_key`, in the newest known history.
    pub fn sign(
        chain: &Chain,
        (venue, venue_key): (VenueId, &SecretKey),
        key: PublicKey,
        valid_until: Timestamp,
    ) -> Self {
        let history = Some(chain.latest().history()).filter(|&it| it != chain.id());
        let mut this = Self { venue, key, valid_until, signature: Signature::BLANK, history };
        this.signature = venue_key.sign(Kind::Delegation, chain, this.digest());
        this
    }

    /// Whether its venue signed it, for this chain.
    pub fn is_signed(&self, chain: &Chain) -> bool {
        chain.latest().venue_key(self.venue).is_some_and(|key| {
            Claim::new(Kind::Delegation, chain, self.digest(), key, &self.signature).holds()
        })
    }

    /// Whether a hand-over that may have undone its revocation has ended it.
    pub fn has_lapsed(&self, chain: &Chain) -> bool {
        !chain.keeps_read_keys_of(self.history.unwrap_or(chain.id()))
    }

    /// The id that its venue withdraws to revoke it. In hexadecimal that is 1, and then the key's
    /// first twelve digits.
    pub fn revoking_id(&self) -> u64 {
        Self::revoking_id_of(self.key.to_bytes())
    }

    pub(crate) fn revoking_id_of([a, b, c, d, e, f, ..]: [u8; 32]) -> u64 {
        Self::REVOKING_IDS.start + u64::from_be_bytes([0, 0, a, b, c, d, e, f])
    }

    /// Its form in a read key's certificate, where it is a subject alternative name.
    pub fn to_uri(&self) -> String {
        format!("{URI_PREFIX}{}", hex::encode(self.encode()))
    }

    /// Reads that form. No signature is checked.
    pub fn from_uri(uri: &str) -> Option<Self> {
        Self::decode(&hex::decode(uri.strip_prefix(URI_PREFIX)?).ok()?.into()).ok()
    }

    fn digest(&self) -> Digest {
        let terms = (self.venue, (self.key.clone(), self.valid_until));
        match self.history {
            Some(history) => DELEGATION.hash_value(&(terms, history)),
            None => DELEGATION.hash_value(&terms),
        }
    }
}

/// Whose key a caller has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Signer {
    /// The venue's own.
    Venue(VenueId),
    /// One that a venue has delegated for reading.
    Reader(Arc<Delegation>),
    /// An auditor's.
    Auditor,
}

impl Signer {
    /// The venue in whose name it reads, unless it is an auditor's.
    pub fn venue(&self) -> Option<VenueId> {
        match self {
            Self::Venue(venue) => Some(*venue),
            Self::Reader(delegation) => Some(delegation.venue),
            Self::Auditor => None,
        }
    }
}

/// A private key, and whose it is.
#[derive(Clone, Debug)]
pub struct Identity {
    signer: Signer,
    key: SecretKey,
    deputy: Option<Arc<Deputy>>,
}

impl Identity {
    /// The venue whose key this is, if the chain has one.
    pub fn venue(chain: &Chain, key: SecretKey) -> Option<Self> {
        let venue = chain.latest().charter().venue_of(&key.public())?;
        Some(Self { signer: Signer::Venue(venue), key, deputy: None })
    }

    /// A reader, if the delegation is of this key and for this chain.
    pub fn reader(chain: &Chain, key: SecretKey, delegation: Delegation) -> Option<Self> {
        let holds = delegation.key == key.public() && delegation.is_signed(chain);
        holds.then_some(Self { signer: Signer::Reader(delegation.into()), key, deputy: None })
    }

    /// A key that may have come in with a hand-over that is not known here. Validators know it by
    /// the key alone, so it serves to ask them for hand-overs, and for nothing else.
    pub fn unplaced(key: SecretKey, delegation: Option<Delegation>) -> Self {
        let unknown = Signer::Venue(VenueId(u16::MAX));
        Self {
            signer: delegation.map_or(unknown, |it| Signer::Reader(it.into())),
            key,
            deputy: None,
        }
    }

    /// An auditor, if the latest known charter has this key for one.
    pub fn auditor(chain: &Chain, key: SecretKey) -> Option<Self> {
        let is_auditor = chain.latest().charter().has_auditor(&key.public());
        is_auditor.then_some(Self { signer: Signer::Auditor, key, deputy: None })
    }

    /// The same caller, with `key` as its [`Deputy`]. It blocks while a device signs.
    pub fn by_deputy(
        &self,
        chain: &Chain,
        key: SecretKey,
        valid_until: Timestamp,
    ) -> Result<Self, SigningError> {
        let deputy = self.key.signing(|own| Deputy::sign(chain, own, key.public(), valid_until))?;
        Ok(Self { signer: self.signer.clone(), key, deputy: Some(deputy.into()) })
    }

    /// What its principal has signed, if the key is a deputy.
    pub fn deputy(&self) -> Option<&Deputy> {
        self.deputy.as_deref()
    }

    /// Whose key it is.
    pub fn signer(&self) -> &Signer {
        &self.signer
    }

    /// The key.
    pub fn key(&self) -> &SecretKey {
        &self.key
    }
}

/// The issuer of a chain's TLS certificates: the chain id as a common name. This is its DER,
/// without the outer `SEQUENCE`.
pub fn issuer_name(chain: &Chain) -> Vec<u8> {
    const PREFIX: &[u8] = b"\x31\x49\x30\x47\x06\x03\x55\x04\x03\x0c\x40";
    [PREFIX, chain.id().to_string().as_bytes()].concat()
}
