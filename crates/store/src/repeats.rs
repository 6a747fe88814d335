//! A batch that waits for another is listed by the height that orders it, and again by the one that
//! runs it. A segment holds its bytes once.

use std::collections::{HashMap, HashSet};

use tidewater_types::{Batch, Digest, Domain, HeightRecord, Wire};

use crate::blocks::Span;
use crate::entry::Place;

const BYTES: Domain = Domain::new("tidewater/logged-batch");
/// A shorter batch is written again. So what is remembered is far smaller than the segment.
const LEAST_BYTES: usize = 512;

/// Where one segment has the batches that were listed, and may be again. With each goes a hash of all
/// its bytes, since its digest does not cover its signatures.
#[derive(Default)]
pub(crate) struct Repeats(HashMap<Digest, (Digest, Span)>);

impl Repeats {
    pub(crate) fn place(&self, batch: &Batch) -> Option<Place> {
        let (hash, span) = self.0.get(&batch.digest())?;
        (*hash == BYTES.hash(batch.bytes())).then_some(Place::Logged(*span))
    }

    /// Takes a height that has been written as `entry`, which ends with its batches' `places`.
    pub(crate) fn note(&mut self, record: &HeightRecord, places: &[Place], entry: Span) {
        record.results.iter().for_each(|result| _ = self.0.remove(&result.batch));
        if record.results.len() == record.batches.len() {
            return;
        }
        let committed: HashSet<_> = record.results.iter().map(|result| result.batch).collect();
        let mut end = entry.end();
        for (batch, place) in record.batches.iter().zip(places).rev() {
            let len = batch.bytes().len() as u64;
            let span = place.span().unwrap_or_else(|| Span { offset: end - len, len });
            end -= match place {
                Place::Logged(_) => place.encode().len() as u64,
                Place::Inline(_) => 1 + len.encode().len() as u64 + len,
            };
            let may_wait = batch.terms().after.is_some() || batch.slice().is_some();
            if may_wait && len >= LEAST_BYTES as u64 && !committed.contains(&batch.digest()) {
                self.0.insert(batch.digest(), (BYTES.hash(batch.bytes()), span));
            }
        }
    }
}
