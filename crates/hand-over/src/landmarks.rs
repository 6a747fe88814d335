//! Some certified headers far below a base, by which a folder finds where its fork began.
//!
//! A certificate does not say which side its header is of, and a liar can leave any out. So they count
//! only for a folder that is shown to be of a fork, and only if they close in on its beginning.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewater_store::Stopped;
use tidewater_types::{CertifiedHeader, Chain, Digest, Header, Height};

/// Neighbours are no further apart than their distance from the last height, divided by this.
const DENSITY: u64 = 32;

/// Certified headers, lowest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Landmarks(Vec<Arc<CertifiedHeader>>);

impl Landmarks {
    /// No folder gives more: their spacing doubles after every [`DENSITY`] of them.
    pub(crate) const MOST: usize = (DENSITY * u64::BITS as u64) as usize;

    /// From the folder's lowest height up to `last`. They are at round heights, so that most reports
    /// have the same ones.
    pub(crate) fn of(folder: &Stopped, last: Height) -> Self {
        let records = places(folder.retained_from(), last).filter_map(|at| folder.height(at));
        Self(records.map(|record| record.certified.clone()).collect())
    }

    /// Whether a folder whose heights end at `last` could have given these. A liar could otherwise
    /// have a plan carry every header of the chain.
    pub(crate) fn are_spaced_for(&self, last: Option<&Header>) -> bool {
        let Some(first) = self.0.first() else { return true };
        let mut due = places(first.header.height, last.map(|it| it.height).unwrap_or_default());
        self.0.iter().all(|it| due.any(|height| height == it.header.height))
    }

    /// Adds those of `others` that are new and truly certified.
    pub(crate) fn merge(&mut self, others: &Self, chain: &Chain) {
        for other in &others.0 {
            if !self.at(other.header.height).any(|own| *own == other.header)
                && other.verify_unanchored(chain).is_ok()
            {
                let place = self.0.partition_point(|it| it.header.height < other.header.height);
                self.0.insert(place, other.clone());
            }
        }
    }

    pub(crate) fn all(&self) -> &[Arc<CertifiedHeader>] {
        &self.0
    }

    pub(crate) fn filtered(&self, keeps: impl Fn(&Header) -> bool) -> Self {
        Self(self.0.iter().filter(|it| keeps(&it.header)).cloned().collect())
    }

    pub(crate) fn digests(&self) -> impl Iterator<Item = (Height, Digest)> {
        self.0.iter().map(|it| (it.header.height, it.header.digest()))
    }

    /// Whether they have its height, and only with other headers.
    pub(crate) fn contradict(&self, header: &Header) -> bool {
        self.at(header.height).next().is_some() && self.at(header.height).all(|own| own != header)
    }

    /// The last height that the folder shares with them, given that it shares `start` and not
    /// `parted`. `None` if they leave more heights in doubt than true ones could.
    pub(crate) fn last_shared(
        &self,
        folder: &Stopped,
        [start, parted, base]: [Height; 3],
    ) -> Option<Height> {
        let (mut shared, mut first_other) = (start, parted);
        let between = self.0.iter().map(|it| &it.header).filter(|it| it.height > start);
        for header in between.take_while(|it| it.height <= parted) {
            let Some(own) = folder.height(header.height) else { continue };
            if own.header() == header {
                shared = header.height;
                continue;
            }
            first_other = header.height;
            if own.header().previous == header.previous {
                shared = header.height - 1;
            }
            break;
        }
        // A report may end 256 heights above a chosen base.
        let widest = (base.since(shared) + 256) / DENSITY;
        (shared < first_other && first_other.since(shared) <= widest).then_some(shared)
    }

    fn at(&self, height: Height) -> impl Iterator<Item = &Header> {
        let from = self.0.partition_point(|it| it.header.height < height);
        self.0[from..].iter().map(|it| &it.header).take_while(move |it| it.height == height)
    }
}

/// The heights of the landmarks from `first` up to `last`.
fn places(first: Height, last: Height) -> impl Iterator<Item = Height> {
    let next = move |at: &u64| {
        let spacing = 1 << (last.0.saturating_sub(*at) / DENSITY).max(1).ilog2();
        at.checked_add(1)?.checked_next_multiple_of(spacing)
    };
    std::iter::successors(Some(first.0), next).take_while(move |at| *at <= last.0).map(Height)
}
