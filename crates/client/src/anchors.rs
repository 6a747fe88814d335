//! Which headers are ancestors of a hand-over's base.
//!
//! An epoch that gave heights up may have forked below its base, and certified both sides. So its
//! headers count only if the chain of `previous` leads to them from the base. The walk goes down
//! once, a page at a time, and leaves marks from which any page can be fetched again.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tidewater_types::api::MAX_ANCESTORS;
use tidewater_types::{Anchor, Digest, Epoch, Header, Height, ProofError};

/// After this many digests have been added, all but the marks are forgotten.
const THINNED_AFTER: usize = 1 << 16;
/// This many headers below each base are kept whole, for saved receipts. They take 0.7 MB as JSON.
const LONGEST_ANCHOR: u64 = 1024;

#[derive(Default)]
pub(crate) struct Anchors(Mutex<Ancestors>);

#[derive(Default)]
struct Ancestors {
    digests: BTreeMap<(Epoch, Height), Digest>,
    added: usize,
    pages: u64,
    headers: BTreeMap<(Epoch, Height), Header>,
}

/// A header that is known to be a base, or an ancestor of one.
#[derive(Clone, Copy)]
pub(crate) struct Ancestor {
    epoch: Epoch,
    base: Height,
    pub height: Height,
    pub digest: Digest,
}

impl Anchors {
    /// The lowest known ancestor of `base` that is at `height` or above.
    pub fn nearest(&self, base: &Header, height: Height) -> Ancestor {
        let (epoch, ancestors) = (base.epoch(), self.lock());
        match ancestors.digests.range((epoch, height)..(epoch + 1, Height(0))).next() {
            Some((&(_, height), &digest)) => Ancestor { epoch, base: base.height, height, digest },
            None => {
                Ancestor { epoch, base: base.height, height: base.height, digest: base.digest() }
            }
        }
    }

    /// Takes a page that is said to be `top` and the headers before it, going down.
    pub fn descend(&self, top: Ancestor, page: &[Header]) -> Result<(), ProofError> {
        let (mut ancestors, mut expected) = (self.lock(), top.digest);
        if ancestors.added > THINNED_AFTER {
            ancestors.digests.retain(|(_, height), _| height.0.is_multiple_of(MAX_ANCESTORS));
            ancestors.added = 0;
        }
        for header in page {
            if header.digest() != expected {
                return Err(ProofError::Mismatch("chain of headers"));
            }
            expected = header.previous;
            ancestors.digests.insert((top.epoch, header.height - 1), expected);
            ancestors.added += 1;
            if top.base.since(header.height) <= LONGEST_ANCHOR {
                ancestors.headers.insert((top.epoch, header.height), *header);
            }
        }
        ancestors.pages += 1;
        Ok(())
    }

    /// How many true pages it has taken.
    pub fn pages(&self) -> u64 {
        self.lock().pages
    }

    /// The headers between `header` and `base`, if they have been walked and kept.
    pub fn between(&self, header: &Header, base: &Header) -> Option<Anchor> {
        let ancestors = self.lock();
        let kept = |height| ancestors.headers.get(&(base.epoch(), Height(height))).copied();
        (header.height.0 + 1..base.height.0).map(kept).collect::<Option<_>>().map(Anchor::Between)
    }

    fn lock(&self) -> MutexGuard<'_, Ancestors> {
        self.0.lock().expect("no panic under the lock")
    }
}
