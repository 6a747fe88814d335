//! BLAKE3 digests, keyed by what is being hashed so that no digest can pass for another kind.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::verdicts::{self, REMEMBERS_VERDICTS};
use crate::{DecodeError, Reader, Wire};

/// A 32-byte BLAKE3 digest. In JSON it is hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
#[repr(transparent)]
pub struct Digest(#[serde(with = "hex")] pub [u8; 32]);

/// One use of the hash function: a BLAKE3 key that is a name, padded with zeros.
#[derive(Clone, Copy)]
pub struct Domain([u8; 32]);

impl Domain {
    /// The domain of a name of at most 32 bytes.
    pub const fn new(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    /// The BLAKE3 key.
    pub const fn key(&self) -> &[u8; 32] {
        &self.0
    }

    /// Hashes raw bytes.
    pub fn hash(&self, bytes: &[u8]) -> Digest {
        let hash = || Digest(blake3::keyed_hash(&self.0, bytes).into());
        if REMEMBERS_VERDICTS { verdicts::digest(&self.0, bytes, hash) } else { hash() }
    }

    /// Hashes a value's encoding.
    pub fn hash_value(&self, value: &impl Wire) -> Digest {
        let mut bytes = Vec::with_capacity(256);
        value.put(&mut bytes);
        self.hash(&bytes)
    }
}

impl Wire for Digest {
    const MIN_BYTES: usize = 32;

    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        reader.take().map(Self)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", hex::encode(&self.0[..4]))
    }
}
