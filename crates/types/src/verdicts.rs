//! For sweeps of the simulator only: a cache of good signatures, and one of digests.
//!
//! There, all validators share one thread, and each checks the same signatures and hashes the same
//! bytes. A question is remembered whole and compared whole, and a signature only once it has been
//! checked or made with the secret key. So no answer changes, and a seed runs the same either way.
//! `tidewater` refuses to compile with it.

use std::cell::RefCell;
use std::hash::BuildHasher;

use foldhash::fast::FixedState;

use crate::Digest;

/// Whether this build has the feature `remember-verdicts`. Without it, none of this is compiled in.
pub const REMEMBERS_VERDICTS: bool = cfg!(feature = "remember-verdicts");
const RING_BYTES: usize = 4 << 20;
const BUCKETS: usize = 1 << 18;
/// Longer input is hashed with vector instructions, nearly as quickly as it could be looked up.
const LONGEST_QUESTION: usize = 16 << 10;

/// A claim's kind, key, statement and signature.
pub(crate) type Transcript = [u8; 169];

/// The latest questions and their answers. Its size is fixed, because the simulator would charge
/// any growth to the memory of whichever validator was running.
struct Cache {
    /// Entries, each of which is an answer, a key and a question.
    ring: Vec<u8>,
    /// How many bytes have gone into the ring, or been skipped at its end.
    written: usize,
    /// By a hash of the question: the value of `written` at which an entry begins, and its length.
    buckets: Vec<(usize, usize)>,
}

impl Cache {
    fn new() -> Self {
        Self { ring: vec![0; RING_BYTES], written: 0, buckets: vec![(0, 0); BUCKETS] }
    }

    fn bucket(question: &[u8]) -> usize {
        FixedState::default().hash_one(question) as usize % BUCKETS
    }

    fn get(&self, key: &[u8; 32], question: &[u8]) -> Option<Digest> {
        let (start, len) = self.buckets[Self::bucket(question)];
        let is_overwritten = start + RING_BYTES < self.written;
        let (answer, rest) = self.ring[start % RING_BYTES..][..len].split_first_chunk()?;
        let is_same = rest.split_first_chunk() == Some((key, question));
        (is_same && !is_overwritten).then_some(Digest(*answer))
    }

    fn insert(&mut self, key: &[u8; 32], question: &[u8], answer: Digest) {
        let len = answer.0.len() + key.len() + question.len();
        if self.written % RING_BYTES + len > RING_BYTES {
            self.written = self.written.next_multiple_of(RING_BYTES);
        }
        self.buckets[Self::bucket(question)] = (self.written, len);
        for part in [&answer.0, key, question] {
            self.ring[self.written % RING_BYTES..][..part.len()].copy_from_slice(part);
            self.written += part.len();
        }
    }
}

struct Caches {
    good: Cache,
    digests: Cache,
}

thread_local! {
    /// Both are made when a chain's genesis is hashed, which is before any validator runs.
    static CACHES: RefCell<Caches> =
        RefCell::new(Caches { good: Cache::new(), digests: Cache::new() });
}

pub(crate) fn is_known_good(claim: &Transcript) -> bool {
    CACHES.with_borrow(|caches| caches.good.get(&[0; 32], claim).is_some())
}

pub(crate) fn remember_good(claim: Transcript) {
    CACHES.with_borrow_mut(|caches| caches.good.insert(&[0; 32], &claim, Digest::default()));
}

/// What `hash` gives, which must depend only on `key` and `bytes`.
pub(crate) fn digest(key: &[u8; 32], bytes: &[u8], hash: impl FnOnce() -> Digest) -> Digest {
    if bytes.len() > LONGEST_QUESTION {
        return hash();
    }
    CACHES.with_borrow_mut(|Caches { digests, .. }| {
        digests.get(key, bytes).unwrap_or_else(|| {
            let digest = hash();
            digests.insert(key, bytes, digest);
            digest
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_key_and_question_get_an_answer() {
        let mut cache = Cache::new();
        assert_eq!(cache.get(&[0; 32], b""), None);
        cache.insert(&[1; 32], b"question", Digest([7; 32]));
        assert_eq!(cache.get(&[1; 32], b"question"), Some(Digest([7; 32])));
        assert_eq!(cache.get(&[2; 32], b"question"), None);
        assert_eq!(cache.get(&[1; 32], b"questioN"), None);
    }

    #[test]
    fn a_later_question_cannot_pose_as_the_entry_that_it_overwrites() {
        let mut cache = Cache::new();
        cache.insert(&[1; 32], b"", Digest([7; 32]));
        cache.insert(&[1; 32], b"question", Digest([7; 32]));
        cache.insert(&[1; 32], &vec![0; RING_BYTES - 210], Digest([7; 32]));
        let forgery = [&[8; 32], &[1; 32], &b"question"[..]].concat();
        cache.insert(&[1; 32], &forgery, Digest([9; 32]));
        assert_eq!(cache.ring[64..][..forgery.len()], forgery);
        assert_eq!(cache.get(&[1; 32], b"question"), None);
        assert_eq!(cache.get(&[1; 32], &forgery), Some(Digest([9; 32])));
    }
}
