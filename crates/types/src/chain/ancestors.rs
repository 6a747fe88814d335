//! The digests of the headers below a base, for a verifier that can ask nobody.
//!
//! An epoch may have forked unnoticed, and a certificate is as true on one side as on the other.
//!
//! Invariant: each digest that is kept is joined to a known base by hashes alone.

use std::collections::BTreeMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Chain;
use crate::api::MAX_ANCESTORS;
use crate::{Digest, Epoch, Header, Height, HistoryPage, Paging, ProofError, Wire, wire_enum};

/// It has no lock, which a forked child might find held.
pub(super) type Ancestors = ArcSwap<Proved>;

#[derive(Clone, Debug, Default)]
pub(super) struct Proved {
    /// In the order in which they were verified, since one may rest on another.
    proofs: Vec<Arc<Ancestry>>,
    /// By the digest of the base that they lead to.
    lines: BTreeMap<Digest, Line>,
}

/// Runs of digests of one history, by their first heights.
#[derive(Clone, Debug, Default)]
struct Line(BTreeMap<Height, Arc<[Digest]>>);

impl Line {
    fn at(&self, height: Height) -> Option<Digest> {
        let mut runs = self.0.range(height - MAX_ANCESTORS..=height);
        runs.find_map(|(first, run)| run.get(height.since(*first) as usize)).copied()
    }
}

/// Proof of the digests of some consecutive heights below the end of an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ancestry {
    /// The page of the base's `history` that has this height.
    Page(Epoch, Height, HistoryPage),
    /// The base or one of its known ancestors, and the headers before that, going down.
    Headers(Epoch, Vec<Header>),
}
wire_enum!(Ancestry {
    0 => Page(epoch, height, page),
    1 => Headers(epoch, headers[MAX_ANCESTORS as usize]),
});

impl Serialize for Ancestry {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&hex::encode(self.encode()))
    }
}

impl<'de> Deserialize<'de> for Ancestry {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(String::deserialize(from)?).map_err(de::Error::custom)?;
        Self::decode(&bytes.into()).map_err(de::Error::custom)
    }
}

impl Chain {
    /// Verifies `ancestry`, and keeps it for [`Chain::leads_on`].
    pub fn learn_ancestry(&self, ancestry: &Ancestry) -> Result<(), ProofError> {
        let (Ancestry::Page(epoch, ..) | Ancestry::Headers(epoch, _)) = *ancestry;
        let end = self.end_of(epoch).ok_or(ProofError::UnknownEpoch(epoch + 1))?;
        // It may have been fetched before a hand-over went back below the epoch's first base.
        let bases = self.hand_overs().into_iter().map(|it| it.plan.base);
        let (base, (first, digests)) = std::iter::once(end)
            .chain(bases.filter(|base| base.epoch() == epoch))
            .find_map(|base| Some((base, self.shown_by(ancestry, &base)?)))
            .ok_or(ProofError::Mismatch("ancestry"))?;
        let (digests, proof) = (Arc::<[Digest]>::from(digests), Arc::new(ancestry.clone()));
        self.ancestors.rcu(|proved| {
            let mut proved = Proved::clone(proved);
            let run = proved.lines.entry(base.digest()).or_default().0.entry(first).or_default();
            if run.len() < digests.len() {
                *run = digests.clone();
                proved.proofs.push(proof.clone());
            }
            proved
        });
        Ok(())
    }

    /// The proofs that it has learnt, in an order in which another verifier can learn them.
    pub fn ancestry(&self) -> Vec<Ancestry> {
        self.ancestors.load().proofs.iter().map(|it| Ancestry::clone(it)).collect()
    }

    /// The first height and the digests that `ancestry` joins to `base`, if it does.
    fn shown_by(&self, ancestry: &Ancestry, base: &Header) -> Option<(Height, Vec<Digest>)> {
        match ancestry {
            Ancestry::Page(_, height, page) => {
                let paging = Paging::of(self, base)?;
                let number = paging.page_of(*height)?;
                paging.verify(number, page).ok()?;
                Some((Height(paging.heights(number).start), page.digests.clone()))
            }
            Ancestry::Headers(_, headers) => {
                let (top, lowest) = headers.first().zip(headers.last())?;
                let is_joined = self.ancestor_of(base, top.height) == Some(top.digest())
                    && headers.is_sorted_by(|child, parent| child.previous == parent.digest());
                let digests = headers.iter().rev().map(|it| it.previous);
                is_joined.then(|| (lowest.height - 1, digests.collect()))
            }
        }
    }

    /// The digest of the header at `height` that is `base` or leads to it, if that is known.
    pub fn ancestor_of(&self, base: &Header, height: Height) -> Option<Digest> {
        match base.height.0.checked_sub(height.0)? {
            0 => Some(base.digest()),
            1 => Some(base.previous),
            _ => {
                let (own, proved) = (base.digest(), self.ancestors.load());
                let lines = proved.lines.iter();
                lines
                    .filter(|&(&top, line)| top == own || line.at(base.height) == Some(own))
                    .find_map(|(_, line)| line.at(height))
            }
        }
    }
}
