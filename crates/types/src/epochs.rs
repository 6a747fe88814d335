//! The light client's view of reconfiguration: a chain of hand-overs from the genesis, by which any
//! header is checked against the committee of its own epoch.
//!
//! Invariant: an [`Epochs`] holds only hand-overs that it has verified, without a gap from epoch 0.
//! Each has a quorum of the outgoing committee *and* a threshold of the council, so the keys of
//! retired validators alone can never invent a committee.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    CertifiedHeader, Chain, Decree, Digest, Epoch, Header, Height, ProofError, PublicKey, VenueId,
    wire_struct,
};

/// The last header of an epoch, and the decree that gives the next its charter.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandOver {
    /// The header, signed by a quorum.
    pub certified: Arc<CertifiedHeader>,
    /// The decree that it names, signed by the council.
    pub decree: Arc<Decree>,
}
wire_struct!(HandOver { certified, decree });

impl HandOver {
    /// The header.
    pub fn header(&self) -> &Header {
        &self.certified.header
    }

    /// Its identity, which is its header's digest. That covers the decree and, through the decree,
    /// every earlier hand-over.
    pub fn digest(&self) -> Digest {
        self.header().digest()
    }
}

/// Every epoch of one chain, as far as it is known. Clones share the epochs.
#[derive(Clone, Debug)]
pub struct Epochs {
    /// One for each epoch, from 0.
    chains: Vec<Arc<Chain>>,
    /// The one at each index ends that epoch, so there is one fewer.
    hand_overs: Vec<HandOver>,
}

impl From<Arc<Chain>> for Epochs {
    fn from(first: Arc<Chain>) -> Self {
        Self::new(first)
    }
}

impl Epochs {
    /// Knows only the genesis, whose chain `first` is.
    pub fn new(first: Arc<Chain>) -> Self {
        assert_eq!(first.epoch(), Epoch(0));
        Self { chains: vec![first], hand_overs: Vec::new() }
    }

    /// Verifies `hand_overs` from the genesis on. With a `trusted` digest, one of them must have
    /// it, which a list that is cut short or forged with old keys cannot.
    pub fn verified(
        first: Arc<Chain>,
        hand_overs: impl IntoIterator<Item = HandOver>,
        trusted: Option<Digest>,
    ) -> Result<Self, ProofError> {
        let mut epochs = Self::new(first);
        epochs.extend(hand_overs)?;
        match trusted {
            Some(digest) if !epochs.includes(digest) => Err(ProofError::Untrusted),
            _ => Ok(epochs),
        }
    }

    /// The chain of the latest epoch that is known.
    pub fn latest(&self) -> &Arc<Chain> {
        self.chains.last().expect("epoch 0 is always known")
    }

    /// The number of that epoch.
    pub fn epoch(&self) -> Epoch {
        self.latest().epoch()
    }

    /// The digest of the latest hand-over, or the chain id if there is none.
    pub fn digest(&self) -> Digest {
        self.hand_overs.last().map_or(self.latest().id(), HandOver::digest)
    }

    /// Whether `digest` is the chain id, or that of a hand-over that is known.
    pub fn includes(&self, digest: Digest) -> bool {
        digest == self.latest().id() || self.hand_overs.iter().any(|one| one.digest() == digest)
    }

    /// The chain of `epoch`, if that is known.
    pub fn chain(&self, epoch: Epoch) -> Option<&Arc<Chain>> {
        self.chains.get(usize::try_from(epoch.0).ok()?)
    }

    /// The chain of the epoch that `height` is in, as far as is known.
    pub fn chain_at(&self, height: Height) -> &Arc<Chain> {
        &self.chains[self.hand_overs.partition_point(|one| one.header().height < height)]
    }

    /// The hand-overs, in order. The one at each index ends the epoch of that number.
    pub fn hand_overs(&self) -> &[HandOver] {
        &self.hand_overs
    }

    /// Those that one who knows `epoch` lacks.
    pub fn since(&self, epoch: Epoch) -> &[HandOver] {
        usize::try_from(epoch.0).ok().and_then(|at| self.hand_overs.get(at..)).unwrap_or_default()
    }

    /// The hand-over that ended `epoch`, if it is known to have ended.
    pub fn end_of(&self, epoch: Epoch) -> Option<&HandOver> {
        self.since(epoch).first()
    }

    /// The first height of `epoch`, if that epoch is known.
    pub fn first_height(&self, epoch: Epoch) -> Option<Height> {
        self.chain(epoch).map(|_| self.before(epoch).map_or(Height(1), |last| last.height + 1))
    }

    /// Verifies a hand-over, and says whether it is new. A bad one changes nothing.
    pub fn push(&mut self, hand_over: HandOver) -> Result<bool, ProofError> {
        let (header, decree) = (hand_over.header(), &hand_over.decree);
        let chain = self.chain(header.epoch).ok_or(ProofError::UnknownEpoch(header.epoch))?;
        let known = self.end_of(header.epoch);
        if known.is_some_and(|known| known.header() == header) {
            return Ok(false);
        }
        if header.decree != Some(decree.digest()) {
            return Err(ProofError::Mismatch("decree"));
        }
        let link = self.before(header.epoch).map_or(chain.id(), Header::digest);
        if (decree.chain, decree.hand_over) != (chain.id(), link) {
            return Err(ProofError::BadHandOver("does not follow the one before"));
        }
        self.check_start(header)?;
        if !decree.is_approved_by(chain.charter()) {
            return Err(ProofError::BadHandOver("is not signed by enough of the council"));
        }
        hand_over.certified.verify(chain)?;
        if known.is_some() {
            return Err(ProofError::RivalHandOver(header.epoch));
        }
        let next = chain.next(decree).ok().filter(|_| decree.changes_charter());
        self.chains.push(Arc::new(next.ok_or(ProofError::BadHandOver("gives no new charter"))?));
        self.hand_overs.push(hand_over);
        Ok(true)
    }

    /// [Pushes](Self::push) each in turn, and stops at the first that is false.
    pub fn extend(
        &mut self,
        hand_overs: impl IntoIterator<Item = HandOver>,
    ) -> Result<(), ProofError> {
        hand_overs.into_iter().try_for_each(|hand_over| self.push(hand_over).map(drop))
    }

    /// The keys that a venue had in earlier epochs, and has no longer.
    pub fn former_keys(&self, venue: VenueId) -> BTreeSet<&PublicKey> {
        let keys = self.chains.iter().filter_map(|chain| chain.venue_key(venue));
        keys.filter(|&key| Some(key) != self.latest().venue_key(venue)).collect()
    }

    /// Forgets the latest hand-over, and says whether there was one.
    pub fn pop(&mut self) -> bool {
        self.hand_overs.pop().and_then(|_| self.chains.pop()).is_some()
    }

    /// Checks that a header is certified by its own epoch, and lies inside that epoch.
    ///
    /// If that epoch has [ended](Self::end_of), this is only as good as its keys, of which some may
    /// be retired. A chain of headers up to the hand-over is what settles it.
    pub fn verify(&self, certified: &CertifiedHeader) -> Result<(), ProofError> {
        let chain = self.check_bounds(&certified.header)?;
        for descendant in &certified.certificate.descendants {
            self.check_bounds(descendant)?;
        }
        certified.verify(chain)
    }

    /// The part of [`Self::verify`] that needs no signature. It gives the header's chain.
    ///
    /// A header that was verified before its epoch was known to have ended may fail this later.
    pub fn check_bounds(&self, header: &Header) -> Result<&Arc<Chain>, ProofError> {
        let chain = self.chain(header.epoch).ok_or(ProofError::UnknownEpoch(header.epoch))?;
        self.check_start(header)?;
        let is_inside = self
            .end_of(header.epoch)
            .map(HandOver::header)
            .is_none_or(|last| header == last || header.decree.is_none() && precedes(header, last));
        is_inside.then_some(chain).ok_or(ProofError::OutsideEpoch(header.epoch))
    }

    fn check_start(&self, header: &Header) -> Result<(), ProofError> {
        let is_inside = self.before(header.epoch).is_none_or(|last| precedes(last, header));
        is_inside.then_some(()).ok_or(ProofError::OutsideEpoch(header.epoch))
    }

    /// The last header of the epoch before `epoch`.
    fn before(&self, epoch: Epoch) -> Option<&Header> {
        self.end_of(Epoch(epoch.0.checked_sub(1)?)).map(HandOver::header)
    }
}

/// Whether one chain of headers could hold `earlier` and then `later`.
fn precedes(earlier: &Header, later: &Header) -> bool {
    earlier.height < later.height
        && earlier.timestamp <= later.timestamp
        && earlier.next_position() <= later.first_position
        && (later.height != earlier.height + 1 || later.previous == earlier.digest())
}
