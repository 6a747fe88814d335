//! The ledger's state at one height, for a drafter or a signer that has no folder to execute on.
//!
//! No header covers the slices that wait, so a snapshot has none. It stands at a height before any of
//! them was ordered, or at a checkpoint, and the certified heights since then give them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_ledger::Restore;
use tidewater_types::{Chain, Digest, Header};
use tidewater_validator::Execution;

use crate::Heights;

/// A checkpoint's manifest and pieces. Whoever uses it checks it against a certified header.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Snapshot {
    /// The digest of the header that it stands at.
    header: Digest,
    /// The manifest, and then each piece in order.
    #[serde(with = "crate::in_hex")]
    parts: Vec<Bytes>,
}

impl Snapshot {
    pub(crate) fn of(execution: Execution, header: &Header) -> Self {
        let mut state = execution.into_state();
        let manifest = state.begin_checkpoint(header);
        let mut pieces = Vec::from_iter(std::iter::from_fn(|| state.next_piece()));
        pieces.sort_by_key(|(index, _)| *index);
        let parts = [manifest].into_iter().chain(pieces.into_iter().map(|(_, bytes)| bytes));
        Self { header: header.digest(), parts: parts.collect() }
    }

    /// Its place among `heights`, if it has one.
    pub(crate) fn place_in(&self, heights: &Heights) -> Option<usize> {
        heights.all().iter().position(|it| it.header().digest() == self.header)
    }

    /// The ledger at the last of `heights`, unless this is false or is not of one of them.
    pub(crate) fn advance(&self, chain: &Chain, heights: &Heights) -> Option<Execution> {
        let (own, later) = heights.all()[self.place_in(heights)?..].split_first()?;
        let (manifest, pieces) = self.parts.split_first()?;
        let mut restore = Restore::of_checkpoint(chain, own.header(), manifest).ok()?;
        // Spare pieces would be carried by the plan, and checked by nobody.
        if pieces.len() != restore.piece_count() as usize {
            return None;
        }
        for (index, piece) in (0..).zip(pieces) {
            restore.add(index, piece).ok()?;
        }
        let state = restore.finish().ok()?;
        let mut execution = Execution::new(chain.latest().into(), 1, state, Some(own));
        for record in later {
            record.verify_unanchored(chain).ok()?;
            execution.replay(record).ok()?;
        }
        execution.settle().ok().map(|()| execution)
    }
}
