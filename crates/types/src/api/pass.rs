//! A proof of the caller's key in its first packet, so that a flood cannot keep it in line.
//!
//! The caller's key and the validator's give both a secret, by X25519. A **pass** is a MAC under that
//! secret, which rides among the protocols that a TLS hello offers. A validator that does not know
//! it chooses `h2` as ever. It earns only a place for the handshake, which still proves the key.
//!
//! A validator can work out the secrets of its members' keys beforehand. Any other key comes with
//! an **introduction**, which is its deputy's or its reader's papers, and is dearer to check.
//!
//! Invariant: only that validator can tell which member a pass is of. An introduction shows its
//! public key, so a watcher can tell that two are of one caller.

use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest as _, Sha512};

use super::{Delegation, Deputy, Identity, Signer};
use crate::{Chain, Digest, Domain, PublicKey, Reader, SecretKey, Wire};

const PASS: Domain = Domain::new("tidewater/pass");
/// Begins each protocol name that holds a piece of a pass.
const MARK: &[u8] = b"tidewater-pass/1:";
const PIECE_BYTES: usize = u8::MAX as usize - MARK.len();

/// What one caller's key shares with one validator's.
#[derive(Clone)]
pub struct PassSecret([u8; 32]);

impl PassSecret {
    /// It is the same from either end. `ours` must be in memory, and `theirs` a point.
    pub fn between(chain: &Chain, ours: &SecretKey, theirs: &PublicKey) -> Option<Self> {
        let point = CompressedEdwardsY(theirs.to_bytes()).decompress()?;
        let expanded = Sha512::digest(ours.is_in_memory().then(|| ours.expose_seed())?);
        let shared = point.mul_clamped(*expanded.first_chunk()?).to_montgomery();
        Some(Self(PASS.hash_value(&(chain.id(), shared.to_bytes())).0))
    }

    /// What a pass with no introduction has in place of its key.
    pub fn alias(&self) -> [u8; 32] {
        self.hasher(b'a').finalize().into()
    }

    fn tag(&self, stamp: u64, sealed: &[u8]) -> blake3::Hash {
        self.hasher(b't').update(&stamp.to_le_bytes()).update(sealed).finalize()
    }

    /// Encrypts, or decrypts.
    fn mask(&self, stamp: u64, bytes: &[u8]) -> Vec<u8> {
        let mut masked = vec![0; bytes.len()];
        self.hasher(b'm').update(&stamp.to_le_bytes()).finalize_xof().fill(&mut masked);
        masked.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask ^= byte);
        masked
    }

    fn hasher(&self, purpose: u8) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[purpose]);
        hasher
    }
}

/// A pass that may or may not be good.
#[derive(Clone)]
pub struct Pass {
    /// The caller's [alias](PassSecret::alias), or its key if it has an introduction.
    pub name: [u8; 32],
    /// It rises with each of a caller's passes, so that a copy can be told.
    pub stamp: u64,
    tag: Digest,
    sealed: Vec<u8>,
}

impl Pass {
    /// The pass of `identity` at the validator whose key is `to`, unless its own is in a device.
    pub fn new(chain: &Chain, identity: &Identity, to: &PublicKey, stamp: u64) -> Option<Self> {
        let secret = PassSecret::between(chain, identity.key(), to)?;
        let delegation = match identity.signer() {
            Signer::Reader(delegation) => Some(Delegation::clone(delegation)),
            Signer::Venue(_) | Signer::Auditor => None,
        };
        let (name, sealed) = match (identity.deputy().cloned(), delegation) {
            (None, None) => (secret.alias(), Vec::new()),
            papers => (identity.key().public().to_bytes(), secret.mask(stamp, &papers.encode())),
        };
        Some(Self { name, stamp, tag: Digest(secret.tag(stamp, &sealed).into()), sealed })
    }

    /// Its form in a hello: names for ALPN, which must stay together and in order.
    pub fn to_protocols(&self) -> Vec<Vec<u8>> {
        let bytes = [&(self.name, (self.stamp, self.tag)).encode()[..], &self.sealed].concat();
        bytes.chunks(PIECE_BYTES).map(|piece| [MARK, piece].concat()).collect()
    }

    /// Finds that form in the bytes of a hello, and parses nothing else.
    pub fn find(hello: &[u8]) -> Option<Self> {
        let length_at = hello.get(1..)?.windows(MARK.len()).position(|it| it == MARK)?;
        let (mut rest, mut bytes) = (&hello[length_at..], Vec::new());
        while let Some((&length, after)) = rest.split_first()
            && let Some((name, after)) = after.split_at_checked(length.into())
            && let Some(piece) = name.strip_prefix(MARK)
        {
            bytes.extend_from_slice(piece);
            rest = after;
        }
        let mut reader = Reader::of_slice(&bytes);
        let (name, (stamp, tag)) = reader.take().ok()?;
        Some(Self { name, stamp, tag, sealed: bytes[reader.offset()..].to_vec() })
    }

    /// Whether its name is a key.
    pub fn has_introduction(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// Whether it was made with `secret`. The comparison takes constant time.
    pub fn holds(&self, secret: &PassSecret) -> bool {
        secret.tag(self.stamp, &self.sealed) == self.tag.0
    }

    /// Its papers, if it holds. No signature is checked.
    pub fn open(&self, secret: &PassSecret) -> Option<(Option<Deputy>, Option<Delegation>)> {
        let papers = self.holds(secret).then(|| secret.mask(self.stamp, &self.sealed))?;
        Wire::decode(&papers.into()).ok()
    }
}
