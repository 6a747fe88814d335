//! The true digests of heights whose certificates no longer prove them.
//!
//! A validator that has left may lose its key, and that key with `f` liars can certify any header
//! of its epochs. Once `f` has grown, the liars can alone. So such a height is believed only if
//! hashes join it to its epoch's last header, which the hand-over names. Headers are fetched
//! downwards from there, and each names its parent. Those in the validator's own log were proved
//! when they were logged.
//!
//! Invariant: every digest here is of the chain's history. Far above the wanted height only one in
//! [`RUN`] is kept, and the run below it is fetched again when its turn comes.

use std::collections::BTreeMap;

use tidewater_types::{Chain, Digest, Header, Height, Wire};

use super::{Falsehood, ensure};
use crate::finality::history::{Answer, Chunk, Item, MAX_CHUNKS};

/// The headers in one request.
const RUN: u64 = MAX_CHUNKS as u64;
/// Every digest is kept for this many heights above the wanted one.
const KEPT_WHOLE: u64 = 4 * RUN;

/// What shows that a header is the chain's.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Proof {
    /// Its certificate, since that is not forgeable.
    Certificate,
    /// Its having this digest.
    Digest(Digest),
    /// Nothing yet.
    Awaited,
}

#[derive(Default)]
pub(super) struct Lineage(BTreeMap<Height, Digest>);

impl Lineage {
    pub(super) fn proof(&self, height: Height, chain: &Chain) -> Proof {
        let Some(base) = retired_base(height, chain) else { return Proof::Certificate };
        let known = self.0.get(&height).copied().or_else(|| chain.ancestor_of(&base, height));
        known.map_or(Proof::Awaited, Proof::Digest)
    }

    /// The next header on the way down to `height`, if its proof is awaited.
    pub(super) fn awaited(&self, height: Height, chain: &Chain) -> Option<Height> {
        let below_base = retired_base(height, chain)?.height - 1;
        (self.proof(height, chain) == Proof::Awaited)
            .then(|| self.0.range(height..below_base).next().map_or(below_base, |(top, _)| *top))
    }

    /// The run of headers that begins with that one.
    pub(super) fn wanted(&mut self, height: Height, chain: &Chain) -> Vec<(Chunk, usize)> {
        let Some(top) = self.awaited(height, chain) else { return Vec::new() };
        if top.0.is_multiple_of(RUN) && top > height + KEPT_WHOLE {
            (1..RUN).for_each(|above| _ = self.0.remove(&(top + above)));
        }
        let lowest = height.0.max((top.0 - 1) / RUN * RUN) + 1;
        let chunk = |height| (Chunk::Item(Item::Header(Height(height))), size_of::<Header>());
        (lowest..=top.0).rev().map(chunk).collect()
    }

    /// Takes the header of `height`. One whose child has not come cannot be checked, and is
    /// dropped.
    pub(super) fn receive(
        &mut self,
        height: Height,
        answer: &Answer,
        chain: &Chain,
    ) -> Result<(), Falsehood> {
        let Answer::Whole(bytes) = answer else { return Err(Falsehood) };
        if let Proof::Digest(_) = self.proof(height, chain) {
            let header = Header::decode(bytes).map_err(|_| Falsehood)?;
            ensure(header.height == height && self.add(&header, chain))?;
        }
        Ok(())
    }

    /// Learns the parent of `header`, if that has the digest which is known for its height.
    pub(super) fn add(&mut self, header: &Header, chain: &Chain) -> bool {
        let is_true = self.proof(header.height, chain) == Proof::Digest(header.digest());
        if is_true {
            self.0.insert(header.height - 1, header.previous);
        }
        is_true
    }

    /// Learns the parent of a `header` from this validator's own log.
    pub(super) fn add_logged(&mut self, header: &Header) {
        self.0.insert(header.height - 1, header.previous);
    }

    pub(super) fn forget_below(&mut self, height: Height) {
        self.0 = self.0.split_off(&height);
    }
}

/// The last header of the epoch of `height`, if its certificates are forgeable.
fn retired_base(height: Height, chain: &Chain) -> Option<Header> {
    let epoch = chain.epoch_at(height);
    chain.is_forgeable(epoch).then(|| chain.end_of(epoch))?
}
