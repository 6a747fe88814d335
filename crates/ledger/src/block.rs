//! A height's batches on the way in, their results on the way out, and which of them are dropped.

use tidewater_types::{
    Batch, BatchResult, Digest, DropReason, Outcome, Position, Timestamp, UsedNonces,
};

use crate::{Place, State};

/// What one height orders. Each batch's signature, chain and venue have been checked.
#[derive(Clone, Copy, Debug)]
pub struct Block<'a> {
    /// The height's committed time.
    pub timestamp: Timestamp,
    /// The position that the first transaction to commit takes.
    pub first_position: Position,
    /// The batches, in their committed order.
    pub batches: &'a [Batch],
}

/// What became of a block's batches, in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Executed {
    /// Those that committed.
    pub results: Vec<BatchResult>,
    /// Those that took no position.
    pub dropped: Vec<(Digest, DropReason)>,
}

impl Executed {
    /// The outcome of the transaction at `place`.
    #[inline]
    pub fn outcome_mut(&mut self, place: Place) -> &mut Outcome {
        &mut self.results[place.batch as usize].outcomes[place.index as usize]
    }
}

impl State {
    /// Drops each batch, or uses up its nonces and gives it positions. No transaction's outcome can
    /// change that, so it is settled before any runs.
    ///
    /// Returns the batches that commit, and their results with every outcome still `Ok`.
    pub fn admit<'a>(&mut self, block: Block<'a>) -> (Vec<&'a Batch>, Executed) {
        self.summary = None;
        let mut admitted = Vec::with_capacity(block.batches.len());
        let mut executed = Executed::default();
        executed.results.reserve(block.batches.len());
        let mut position = block.first_position;
        for batch in block.batches {
            let terms = batch.terms();
            let Some(venue) = self.venues.get_mut(terms.venue) else { continue };
            if let Err(reason) = use_nonces(&mut venue.used, batch, block.timestamp) {
                executed.dropped.push((batch.digest(), reason));
                continue;
            }
            admitted.push(batch);
            executed.results.push(BatchResult {
                batch: batch.digest(),
                venue: terms.venue,
                first_nonce: terms.first_nonce,
                first_position: position,
                outcomes: (0..batch.count()).map(|_| Outcome::Ok).collect(),
            });
            position = position + batch.count() as u64;
        }
        (admitted, executed)
    }
}

fn use_nonces(used: &mut UsedNonces, batch: &Batch, now: Timestamp) -> Result<(), DropReason> {
    let terms = batch.terms();
    if now > terms.valid_until {
        Err(DropReason::Expired)
    } else if used.overlaps(batch.nonces()) {
        Err(DropReason::NonceUsed)
    } else if terms.after.is_some_and(|after| !used.contains(after)) {
        Err(DropReason::AfterUnused)
    } else {
        used.insert(batch.nonces())
    }
}
