//! The last certified heights, as a report or a proposal carries them.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater_types::{Chain, Header, Height, HeightRecord, ProofError, Wire};

use crate::Rebuilt;

/// Validators that were running together stop within 64 heights of each other.
const MAX_HEIGHTS: usize = 256;
/// An idle chain's heights take a few KB each. This bounds those of one that was stopped under load.
const ENOUGH_BYTES: usize = 64 << 20;

/// Heights, lowest first. They let a folder that stopped a little early reach the base.
///
/// In JSON each is its record's bytes in hexadecimal.
#[derive(Clone, Debug, Default)]
pub struct Heights(Vec<Arc<HeightRecord>>);

impl Heights {
    /// `last`, and as many of its ancestors as `find` has and a file may hold.
    pub(crate) fn up_to(
        last: Option<Arc<HeightRecord>>,
        find: impl Fn(Height) -> Option<Arc<HeightRecord>>,
    ) -> Self {
        let mut bytes = 0;
        let parent = |child: &Arc<HeightRecord>| {
            bytes += child.encode().len();
            let found = (bytes < ENOUGH_BYTES).then(|| find(child.height() - 1))?;
            found.filter(|parent| parent.header().digest() == child.header().previous)
        };
        let mut heights = Vec::from_iter(std::iter::successors(last, parent).take(MAX_HEIGHTS));
        heights.reverse();
        Self(heights)
    }

    /// The first of `records` that a file may hold.
    pub(crate) fn first_of(records: impl Iterator<Item = Arc<HeightRecord>>) -> Self {
        let mut bytes = 0;
        let fits = |record: &Arc<HeightRecord>| {
            bytes += record.encode().len();
            bytes < 4 * ENOUGH_BYTES
        };
        records.take_while(fits).collect()
    }

    /// The highest one's header.
    pub fn last(&self) -> Option<&Header> {
        self.0.last().map(|record| record.header())
    }

    /// All of them, lowest first.
    pub fn all(&self) -> &[Arc<HeightRecord>] {
        &self.0
    }

    pub(crate) fn get(&self, height: Height) -> Option<Arc<HeightRecord>> {
        let at = self.0.binary_search_by_key(&height, |record| record.height()).ok()?;
        Some(self.0[at].clone())
    }

    /// These, and then the rebuilt ones without their certificates.
    pub(crate) fn followed_by(&self, rebuilt: Option<&Rebuilt>) -> Self {
        self.0.iter().chain(rebuilt.into_iter().flat_map(|it| &it.heights.0)).cloned().collect()
    }

    /// The longest run of true heights that these and `other` give, up to the higher one's last.
    /// Both are of one history. A record that they have alike is left for its user to verify.
    pub(crate) fn joined_with(&self, other: &Self, chain: &Chain) -> Self {
        let find = |height| match [self, other].map(|it| it.get(height)) {
            [ours, theirs] if ours == theirs => ours,
            both => both.into_iter().flatten().find(|it| it.verify_unanchored(chain).is_ok()),
        };
        let last = [self, other].into_iter().filter_map(Self::last).map(|it| it.height).max();
        let downwards = std::iter::successors(last.and_then(find), |it| find(it.height() - 1));
        Vec::from_iter(downwards).into_iter().rev().collect()
    }

    /// Whether one of these is another header of the same height.
    pub(crate) fn contradict(&self, header: &Header) -> bool {
        self.get(header.height).is_some_and(|own| own.header() != header)
    }

    /// Whether the history of `header` may have payments that the history of these lacks.
    pub(crate) fn leave_out_payments_of(&self, header: &Header) -> bool {
        // A later header that begins at an earlier position is of a fork.
        let adds_or_parts = |last: &Header| {
            header.next_position() > last.next_position()
                || header.height > last.height && header.first_position < last.next_position()
        };
        self.contradict(header) || self.last().is_some_and(adds_or_parts)
    }

    /// Checks that these follow `last`, and fit their headers. No certificate is checked.
    pub(crate) fn check_after(&self, last: &Header) -> Result<(), ProofError> {
        let follow = |previous, record: &Arc<HeightRecord>| {
            if record.header().previous != previous {
                return Err(ProofError::Mismatch("chain of headers"));
            }
            record.verify_parts().map(|()| record.header().digest())
        };
        self.0.iter().try_fold(last.digest(), follow).map(drop)
    }

    /// Drops the last height up to `held` that has batches, and all before it. The highest stays.
    pub(crate) fn drop_batches_up_to(&mut self, held: Height) {
        let lower = &self.0[..self.0.len().saturating_sub(1)];
        let last = lower.iter().rposition(|it| it.height() <= held && !it.batches.is_empty());
        self.0.drain(..last.map_or(0, |last| last + 1));
    }

    /// Checks that the highest is certified, and that the other headers are its ancestors. Whoever
    /// takes more of a lower one than its header must verify that record.
    pub(crate) fn verify(&self, chain: &Chain) -> Result<(), ProofError> {
        let follows = |parent: &Arc<HeightRecord>, child: &Arc<HeightRecord>| {
            parent.header().digest() == child.header().previous
        };
        if !self.0.is_sorted_by(follows) {
            return Err(ProofError::Mismatch("chain of headers"));
        }
        self.0.last().map_or(Ok(()), |record| record.verify_unanchored(chain))
    }
}

impl FromIterator<Arc<HeightRecord>> for Heights {
    fn from_iter<I: IntoIterator<Item = Arc<HeightRecord>>>(records: I) -> Self {
        Self(records.into_iter().collect())
    }
}

impl Serialize for Heights {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|record| hex::encode(record.encode())))
    }
}

impl<'de> Deserialize<'de> for Heights {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let decode = |text: String| {
            let bytes = hex::decode(text).map_err(de::Error::custom)?;
            Wire::decode(&bytes.into()).map_err(de::Error::custom)
        };
        Vec::deserialize(deserializer)?.into_iter().map(decode).collect::<Result<_, _>>().map(Self)
    }
}
