//! The lot: who leads a round that is far past the last anchor.
//!
//! Each validator puts a [`Ticket`] for the round in its vertex, and slots rank by what they draw.
//! Nobody knows an honest validator's lot until its anchor is on its way, and nobody can choose
//! their own. So liars win a round no more often than their share, whomever they corrupt.
//!
//! Invariant: graphs that rank a round differently still decide it alike. A graph decides nothing
//! without a quorum of the next round. That quorum cites no vertex which the graph lacks, so no
//! graph ever commits one.

use std::sync::OnceLock;

use tidewater_types::{Chain, Digest, Domain, Lot, PublicKey, Round, Ticket, ValidatorId};

use crate::{Graph, Vertex};

/// What the tickets of `round` are drawn for. The epoch's id covers the keys, so no key can suit
/// it.
pub fn lot_input(chain: &Chain, round: Round) -> Digest {
    Domain::new("tidewater/leader-lot").hash_value(&(chain.epoch_id(), round))
}

/// A vertex's ticket. It is checked only if it comes to matter, which few of a round's do.
#[derive(Debug)]
pub(crate) struct Entry {
    ticket: Ticket,
    key: PublicKey,
    input: Digest,
    lot: OnceLock<Option<Lot>>,
    is_true: OnceLock<bool>,
}

impl Entry {
    pub(crate) fn of(vertex: &Vertex, chain: &Chain) -> Option<Self> {
        Some(Self {
            ticket: **vertex.draft().ticket.as_ref()?,
            key: chain.validator_key(vertex.author())?.clone(),
            input: lot_input(chain, vertex.round()),
            lot: OnceLock::new(),
            is_true: OnceLock::new(),
        })
    }

    pub(crate) fn is_true(&self) -> bool {
        *self.is_true.get_or_init(|| self.ticket.is_of(&self.key, self.input))
    }
}

/// Those who show a true ticket in `round` of `graph`, the lowest lot first.
pub(crate) fn by_lot(graph: &Graph, round: Round) -> impl Iterator<Item = ValidatorId> {
    let nodes = graph.row(round).into_iter().flat_map(|row| row.nodes());
    let mut entries = Vec::from_iter(nodes.filter_map(|(_, node)| {
        let entry = node.valid.entry()?;
        let lot = entry.lot.get_or_init(|| entry.ticket.lot()).as_ref()?;
        Some((lot, node.vertex().author(), entry))
    }));
    entries.sort_by_key(|&(lot, author, _)| (lot, author));
    // A liar's twins may show the same ticket twice, or a false one. An author has only one true
    // lot, so its repeats are neighbours here. The proof is checked last, since that is slow and
    // most callers stop at the first winner.
    let mut last = None;
    let is_new = move |&(_, author, entry): &(_, ValidatorId, &Entry)| {
        let counts = last != Some(author) && entry.is_true();
        last = if counts { Some(author) } else { last };
        counts
    };
    entries.into_iter().filter(is_new).map(|(_, author, _)| author)
}
