//! The digests of the headers below a base, for a verifier that can ask nobody.
//!
//! An epoch may have forked unnoticed, and a certificate is as true on one side as on the other.
//!
//! Invariant: each digest that is kept is joined to a known base by hashes alone.

use std::collections::BTreeMap;
use std::sync::RwLock;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::Chain;
use crate::api::MAX_ANCESTORS;
use crate::{Digest, Epoch, Header, Height, HistoryPage, Paging, ProofError, Wire, wire_enum};

/// Runs of digests, by the digest of their base and their first height.
pub(super) type Ancestors = RwLock<BTreeMap<(Digest, Height), Vec<Digest>>>;

const UNPOISONED: &str = "nothing panics while it adds ancestors";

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
    /// Verifies `ancestry`, and keeps it for [`Chain::fate`]. It gives the lowest height shown.
    pub fn learn_ancestry(&self, ancestry: &Ancestry) -> Result<Height, ProofError> {
        let (Ancestry::Page(epoch, ..) | Ancestry::Headers(epoch, _)) = *ancestry;
        let base = self.end_of(epoch).ok_or(ProofError::UnknownEpoch(epoch + 1))?;
        let mismatch = ProofError::Mismatch("ancestry");
        let (first, digests) = match ancestry {
            Ancestry::Page(_, height, page) => {
                let paging = Paging::of(self, &base).ok_or(mismatch)?;
                let number = paging.page_of(*height).ok_or(mismatch)?;
                paging.verify(number, page)?;
                (Height(paging.heights(number).start), page.digests.clone())
            }
            Ancestry::Headers(_, headers) => {
                let (top, lowest) = headers.first().zip(headers.last()).ok_or(mismatch)?;
                let is_joined = self.ancestor_of(&base, top.height) == Some(top.digest())
                    && headers.is_sorted_by(|child, parent| child.previous == parent.digest());
                is_joined.then_some(()).ok_or(mismatch)?;
                (lowest.height - 1, headers.iter().rev().map(|it| it.previous).collect())
            }
        };
        self.ancestors.write().expect(UNPOISONED).insert((base.digest(), first), digests);
        Ok(first)
    }

    /// The digest of the header at `height` that leads to `base`, if that is known.
    pub(super) fn ancestor_of(&self, base: &Header, height: Height) -> Option<Digest> {
        let (of, ancestors) = (base.digest(), self.ancestors.read().expect(UNPOISONED));
        let mut runs = ancestors.range((of, height - MAX_ANCESTORS)..=(of, height));
        let known = runs.find_map(|((_, first), run)| run.get(height.since(*first) as usize));
        known.copied().or((height == base.height).then_some(of))
    }
}
