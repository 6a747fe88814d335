//! Which headers are ancestors of a hand-over's base.
//!
//! An ended epoch may have certified both sides of a fork, and its retired keys can sign more. So
//! its headers count only if hashes lead to them from the base. An archive gives a path to the
//! base's `history`. Without one, and in protocol 9, the client walks down the chain of `previous`.
//! It does so once, a page at a time, and leaves marks from which any page can be fetched again.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tidewater_types::api::MAX_ANCESTORS;
use tidewater_types::{AncestryProof, Digest, Epoch, Header, Height, HistoryPage, ProofError};
use tokio::time::Instant;

/// After this many digests have been added, all but the marks are forgotten.
const THINNED_AFTER: usize = 1 << 16;
/// Those this near to the last that was added are kept too, since a reader has yet to ask of them.
const KEPT_NEARBY: u64 = 1 << 14;
/// After an anchor that is not required could not be had, nobody is asked for it for this long.
const SOUGHT_AGAIN_AFTER: Duration = Duration::from_secs(30);
/// This many headers below each base are kept whole, for saved receipts. They take 0.7 MB as JSON.
const LONGEST_ANCHOR: u64 = 1024;

/// Names the base that a header leads to. An epoch gets a lower one if a hand-over goes back into it.
type Base = (Epoch, Height);

fn name(base: &Header) -> Base {
    (base.epoch(), base.height)
}

#[derive(Default)]
pub(crate) struct Ancestries(Mutex<Ancestors>);

#[derive(Default)]
struct Ancestors {
    digests: BTreeMap<(Base, Height), Digest>,
    added: usize,
    pages: u64,
    headers: BTreeMap<(Base, Height), Header>,
    /// By their first heights.
    history: BTreeMap<(Base, Height), HistoryPage>,
    /// The highest height whose anchor could lately not be had, and when.
    missed: BTreeMap<Base, (Height, Instant)>,
}

impl Ancestors {
    fn thin(&mut self, around: Height) {
        if self.added > THINNED_AFTER {
            let is_near = |height: &Height| height.0.abs_diff(around.0) < KEPT_NEARBY;
            self.digests.retain(|(_, it), _| is_near(it) || it.0.is_multiple_of(MAX_ANCESTORS));
            self.history.retain(|(_, first), _| is_near(first));
            self.added = 0;
        }
    }
}

/// A header that is known to be a base, or an ancestor of one.
#[derive(Clone, Copy)]
pub(crate) struct Ancestor {
    base: Base,
    pub height: Height,
    pub digest: Digest,
}

impl Ancestries {
    /// The lowest known ancestor of `base` that is at `height` or above.
    pub fn nearest(&self, base: &Header, height: Height) -> Ancestor {
        let (of, ancestors) = (name(base), self.lock());
        match ancestors.digests.range((of, height)..=(of, Height(u64::MAX))).next() {
            Some((&(base, height), &digest)) => Ancestor { base, height, digest },
            None => Ancestor { base: of, height: base.height, digest: base.digest() },
        }
    }

    /// Takes a page that is said to be `top` and the headers before it, going down.
    pub fn descend(&self, top: Ancestor, page: &[Header]) -> Result<(), ProofError> {
        let (mut ancestors, mut expected) = (self.lock(), top.digest);
        ancestors.thin(top.height);
        for header in page {
            if header.digest() != expected {
                return Err(ProofError::Mismatch("chain of headers"));
            }
            expected = header.previous;
            ancestors.digests.insert((top.base, header.height - 1), expected);
            ancestors.added += 1;
            if top.base.1.since(header.height) <= LONGEST_ANCHOR {
                ancestors.headers.insert((top.base, header.height), *header);
            }
        }
        ancestors.pages += 1;
        Ok(())
    }

    /// Takes a verified page of the `history` of `base`, which begins at `first`.
    pub fn add_page(&self, base: &Header, first: Height, page: HistoryPage) {
        let mut ancestors = self.lock();
        ancestors.thin(first);
        let places = (0..).map(|index| (name(base), first + index));
        ancestors.digests.extend(places.zip(page.digests.iter().copied()));
        ancestors.added += page.digests.len();
        ancestors.history.insert((name(base), first), page);
    }

    /// Notes that no anchor is to be had now for the heights up to this one.
    pub fn note_missed(&self, base: &Header, height: Height) {
        self.lock().missed.insert(name(base), (height, Instant::now()));
    }

    /// Whether that has lately been noted of this height.
    pub fn is_missed(&self, base: &Header, height: Height) -> bool {
        let missed = self.lock().missed.get(&name(base)).copied();
        missed.is_some_and(|(highest, at)| height <= highest && at.elapsed() < SOUGHT_AGAIN_AFTER)
    }

    /// How many true pages it has taken.
    pub fn pages(&self) -> u64 {
        self.lock().pages
    }

    /// What joins `header` to `base`: its path, or the headers between if they have been kept.
    pub fn anchor(&self, header: &Header, base: &Header) -> Option<AncestryProof> {
        let (of, ancestors) = (name(base), self.lock());
        let mut below = ancestors.history.range((of, Height(0))..=(of, header.height));
        if let Some((&(_, first), page)) = below.next_back()
            && header.height.since(first) < page.digests.len() as u64
        {
            return Some(AncestryProof::Path(page.path_of(header.height.since(first) as usize)));
        }
        let kept = |height| ancestors.headers.get(&(of, Height(height))).copied();
        (header.height.0 + 1..base.height.0)
            .map(kept)
            .collect::<Option<_>>()
            .map(AncestryProof::Between)
    }

    fn lock(&self) -> MutexGuard<'_, Ancestors> {
        self.0.lock().expect("no panic under the lock")
    }
}
