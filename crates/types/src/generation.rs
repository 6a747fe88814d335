//! A fencing token for each venue, in two parts that both start at 0.
//!
//! A batch names a **generation** for each of its signers, and commits only while all are current. One that
//! has a single signer may also name a **session** of that generation. A **fence** is a batch that ends its
//! venue's session or, if it names none, its generation, and with it every signature that names what has ended.
//!
//! A venue ends a generation when it recovers its journal. It ends a session whenever a program begins to
//! use that journal, which leaves its co-signed trades alive.

use std::collections::BTreeMap;

use crate::protocol::MAX_COSIGNERS;
use crate::{Batch, DecodeError, Generation, HeightRecord, Reader, Session, VenueId, Wire, wire};

/// Comes before a batch's generations. It would begin a label of no bytes, which no batch has. So a
/// batch that is no fence, and whose signers are all in generation 0, spends no byte on saying so.
const MARK: [u8; 3] = [0, 0, 0];
const WHAT: &str = "list of generations: it must have one for each signer, and not only zeros";

/// The bits of the byte that follows the mark.
const IS_FENCE: u8 = 1;
const NAMES_SESSION: u8 = 2;

/// A venue's generation, and its session in that. It only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FencingToken {
    /// The generation.
    pub generation: Generation,
    /// The session.
    pub session: Session,
}

/// What a batch says of its signers' generations, and of its venue's session.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Fencing {
    pub is_fence: bool,
    /// One for each signer, in their order. Empty stands for zeros.
    pub generations: Vec<Generation>,
    pub session: Option<Session>,
}

impl Fencing {
    fn is_implied(&self) -> bool {
        !self.is_fence
            && self.session.is_none()
            && self.generations.iter().all(|&one| one == Generation(0))
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        if !self.is_implied() {
            out.extend(MARK);
            out.push(
                IS_FENCE * u8::from(self.is_fence) + self.session.map_or(0, |_| NAMES_SESSION),
            );
            wire::put_list(&self.generations, out);
            self.session.iter().for_each(|session| session.put(out));
        }
    }

    /// Reads what follows the terms of `batch`, if it has any generations. `reader` reads `batch`.
    #[inline]
    pub fn take(batch: &[u8], reader: &mut Reader<'_>) -> Result<Option<Self>, DecodeError> {
        if !batch[reader.offset()..].starts_with(&MARK) {
            return Ok(None);
        }
        reader.slice(MARK.len())?;
        let flags = reader.slice(1)?[0];
        if flags > IS_FENCE | NAMES_SESSION {
            return Err(DecodeError::Invalid("flags of a batch's generations"));
        }
        let generations = reader.list(1 + MAX_COSIGNERS, WHAT)?;
        let session = (flags & NAMES_SESSION != 0).then(|| reader.take()).transpose()?;
        let fencing = Self { is_fence: flags & IS_FENCE != 0, generations, session };
        if fencing.is_implied() { Err(DecodeError::Invalid(WHAT)) } else { Ok(Some(fencing)) }
    }

    /// Checks it against the rest of a batch of so many signers.
    pub fn check(&self, signers: usize, is_one_noop: bool) -> Result<(), DecodeError> {
        if self.generations.len() != signers {
            Err(DecodeError::Invalid(WHAT))
        } else if self.is_fence && (signers > 1 || !is_one_noop) {
            Err(DecodeError::Invalid("fence: it must be one `noop`, with no cosigner or `after`"))
        } else if self.session.is_some() && signers > 1 {
            Err(DecodeError::Invalid("session: a batch that has cosigners names none"))
        } else {
            Ok(())
        }
    }
}

/// A lower bound on each venue's fencing token, learnt from any certified heights, with no ledger.
#[derive(Clone, Debug, Default)]
pub struct KnownGenerations(BTreeMap<VenueId, FencingToken>);

impl KnownGenerations {
    /// Takes in a height above all that it has had.
    pub fn learn(&mut self, record: &HeightRecord) {
        let in_time = |batch: &&Batch| record.header().timestamp <= batch.terms().valid_until;
        for fence in record.batches.iter().filter(|batch| batch.is_fence()).filter(in_time) {
            // Either it has ended what it names, or an earlier fence had. One that names something
            // later may have done nothing, and a thief could sign it to have the venue ignored.
            let venue = fence.terms().venue;
            if let Some(next) = fence.begins(self.of(venue)) {
                self.0.insert(venue, next);
            }
        }
        // After the fences, since of two copies of a batch it may be the second that committed.
        let mut results = record.results.iter().peekable();
        for batch in &record.batches {
            let has_committed = results.next_if(|result| result.batch == batch.digest()).is_some();
            if has_committed && batch.names_generations() {
                for (signer, generation) in batch.generations() {
                    let named =
                        FencingToken { generation, session: batch.session().unwrap_or_default() };
                    self.0.insert(signer, named.max(self.of(signer)));
                }
            }
        }
    }

    /// The venue has reached this token.
    pub fn of(&self, venue: VenueId) -> FencingToken {
        self.0.get(&venue).copied().unwrap_or_default()
    }

    /// Whether a generation or a session that the batch names is known to have ended.
    pub fn has_fenced(&self, batch: &Batch) -> bool {
        !self.0.is_empty()
            && (batch.last_token() < self.of(batch.terms().venue)
                || batch.generations().any(|(signer, named)| named < self.of(signer).generation))
    }
}
