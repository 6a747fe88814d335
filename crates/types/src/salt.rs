//! The seed of a private chain, and the salts that keep a digest from confirming a guess.
//!
//! Invariant: a salt tells nothing of its seed, or of any other salt. Only validators and auditors
//! get a seed.

use serde::{Deserialize, Serialize};

use crate::{Batch, DecodeError, Digest, Domain, Reader, VenueId, Wire};

const SEED: Domain = Domain::new("tidewater/seed");
const SALT: Domain = Domain::new("tidewater/salt");
const BLIND: Domain = Domain::new("tidewater/blind");

/// A digest of any salt in the file of accounts, and of every signature that has been ordered since
/// the chain became private. Without that salt, a venue can compute it until another has a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Seed(pub Digest);

/// What a salt hides.
#[derive(Clone, Copy, Debug)]
pub enum Salted {
    /// The result at this index of its height.
    Result(usize),
    /// A venue's view of a height.
    View(VenueId),
    /// A venue's leaf in the state.
    Nonces(VenueId),
    /// The root of the balance tree.
    Balances,
    /// The root of the profile tree.
    Profiles,
    /// The reference of the net at this offset in its height.
    NetReference(u32),
}

impl Seed {
    /// The seed of a height that orders `batches`. One that orders none keeps the last seed, so it
    /// has nothing to hash again.
    pub fn after(self, batches: &[Batch]) -> Self {
        if batches.is_empty() {
            return self;
        }
        let mut bytes = self.0.0.to_vec();
        batches.iter().for_each(|batch| bytes.extend_from_slice(batch.signature_bytes()));
        Self(SEED.hash(&bytes))
    }

    /// A salt as long as a digest, so that it can stand in a path of the state.
    pub fn long_salt(self, of: Salted) -> Digest {
        let (kind, number) = match of {
            Salted::Result(index) => (0, index),
            Salted::View(venue) => (1, venue.index()),
            Salted::Nonces(venue) => (2, venue.index()),
            Salted::Balances => (3, 0),
            Salted::Profiles => (4, 0),
            Salted::NetReference(offset) => (5, offset as usize),
        };
        let mut bytes = [kind; 41];
        bytes[..32].copy_from_slice(&self.0.0);
        bytes[33..].copy_from_slice(&(number as u64).to_le_bytes());
        SALT.hash(&bytes)
    }

    /// The first half of that.
    pub fn salt(self, of: Salted) -> Salt {
        Salt(*self.long_salt(of).0.first_chunk().expect("a digest is longer"))
    }
}

/// Sixteen bytes that a reader cannot guess. In JSON they are hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Salt(#[serde(with = "hex")] pub [u8; 16]);

impl Digest {
    /// What stands for this digest in the state of a private chain.
    pub fn blinded(self, salt: Self) -> Self {
        BLIND.hash([salt.0, self.0].as_flattened())
    }
}

impl Wire for Seed {
    const MIN_BYTES: usize = Digest::MIN_BYTES;

    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(Self)
    }
}

impl Wire for Salt {
    const MIN_BYTES: usize = size_of::<Self>();

    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(Self)
    }
}
