//! A checked genesis, with the id and the thresholds that follow from it.

mod ancestors;
mod epochs;
mod fate;
mod history;
mod seats;
mod trust;

use std::sync::{Arc, OnceLock};

use ancestors::Ancestors;
pub use ancestors::Ancestry;
pub use epochs::AncestryProof;
use epochs::{Known, Terms};
pub use fate::{Fate, Mark};
pub use seats::Roster;

use crate::{
    Accelerator, Digest, Flaw, Genesis, Protocol, PublicKey, ValidatorId, ValidatorSet, VenueId,
};

/// The size of the committee, and its thresholds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Committee {
    size: usize,
}

impl Committee {
    /// A committee of 1 to [`crate::MAX_VALIDATORS`] validators.
    pub fn of(size: usize) -> Self {
        assert!((1..=crate::MAX_VALIDATORS).contains(&size));
        Self { size }
    }

    /// `n`.
    pub fn size(&self) -> usize {
        self.size
    }

    /// `f`: how many validators may crash or lie.
    pub fn max_faulty(&self) -> usize {
        (self.size - 1) / 3
    }

    /// Any two quorums share an honest validator. `2f + 1` gives that only when `n = 3f + 1`.
    pub fn quorum(&self) -> usize {
        self.size - self.max_faulty()
    }

    /// `f + 1`: the fewest validators that must include an honest one.
    pub fn one_honest(&self) -> usize {
        self.max_faulty() + 1
    }

    /// More than half.
    pub fn majority(&self) -> usize {
        self.size / 2 + 1
    }

    /// Whether `set` is a quorum.
    pub fn is_quorum(&self, set: ValidatorSet) -> bool {
        set.len() >= self.quorum()
    }

    /// Whether `id` names a validator.
    pub fn contains(&self, id: ValidatorId) -> bool {
        id.index() < self.size
    }

    /// Every validator, in order.
    pub fn members(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        (0..self.size as u16).map(ValidatorId)
    }
}

/// Something that only a test chain may do was asked of a real one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this works on a test chain only")]
pub struct NotATestChain;

/// One chain, seen from one of its epochs: all that a venue needs to verify a receipt.
#[derive(Debug)]
pub struct Chain {
    id: Digest,
    genesis: Arc<Genesis>,
    accelerator: Arc<OnceLock<Box<dyn Accelerator>>>,
    epochs: Arc<Known>,
    ancestors: Arc<Ancestors>,
    trusted: Arc<OnceLock<Digest>>,
    /// The first epoch that it knows of only from a saved receipt, whose holder may have forged it.
    hearsay_from: Arc<OnceLock<crate::Epoch>>,
    terms: Arc<Terms>,
    newest_version: u32,
}

impl Chain {
    /// Checks a genesis and derives its chain id.
    ///
    /// Whoever reads a test chain's genesis from a file also calls [`Genesis::check_members`].
    pub fn new(genesis: Genesis) -> Result<Self, Flaw> {
        genesis.check()?;
        let id = genesis.chain_id();
        let terms = Arc::new(Terms::first(id, &genesis));
        let epochs = Arc::new(Known::from_pointee(vec![terms.clone()]));
        let (accelerator, trusted) = (Arc::default(), Arc::default());
        Ok(Self {
            id,
            genesis: Arc::new(genesis),
            accelerator,
            epochs,
            ancestors: Arc::default(),
            trusted,
            hearsay_from: Arc::default(),
            terms,
            newest_version: crate::protocol::VERSION,
        })
    }

    /// From now on, takes `accelerator`'s word that a signature is good. Only a test chain may: a
    /// real one checks every signature with ed25519-zebra. A second call changes nothing.
    pub fn accelerate(&self, accelerator: Box<dyn Accelerator>) -> Result<(), NotATestChain> {
        if !self.genesis.test {
            return Err(NotATestChain);
        }
        self.accelerator.get_or_init(|| accelerator);
        Ok(())
    }

    /// Has this program pass for the next one, whose version has one more rule. Only a test chain
    /// may, or one that is named `rehearsal`, since no later release could run it afterwards. Call
    /// this before any hand-over is followed.
    pub fn rehearsing_next_version(self) -> Result<Self, NotATestChain> {
        let newest_version = crate::protocol::VERSION + 1;
        let may = self.genesis.test || self.genesis.name == "rehearsal";
        may.then_some(Self { newest_version, ..self }).ok_or(NotATestChain)
    }

    /// The highest version of the protocol that a decree can have this program run.
    pub fn newest_version(&self) -> u32 {
        self.newest_version
    }

    pub(crate) fn accelerator(&self) -> Option<&dyn Accelerator> {
        self.accelerator.get().map(Box::as_ref)
    }

    /// The digest of the genesis.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// The genesis.
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The protocol's parameters in this epoch.
    pub fn protocol(&self) -> &Protocol {
        &self.terms.protocol
    }

    /// Whether a council can add assets and suspend venues, so that the genesis does not tell all.
    pub fn has_council(&self) -> bool {
        !self.latest().charter().councillors.is_empty()
    }

    /// Whether the latest known epoch is private. Every later one then is too.
    pub fn is_private(&self) -> bool {
        self.latest().charter().is_private()
    }

    /// This epoch's committee.
    pub fn committee(&self) -> Committee {
        Committee::of(self.terms.entries.len())
    }

    /// The key of the validator in this seat, if this epoch has such a seat.
    pub fn validator_key(&self, id: ValidatorId) -> Option<&PublicKey> {
        self.terms.entries.get(id.index()).map(|entry| &entry.key)
    }

    /// A venue's key in this epoch, if it has one.
    pub fn venue_key(&self, id: VenueId) -> Option<&PublicKey> {
        self.charter().venue_key(id)
    }
}
