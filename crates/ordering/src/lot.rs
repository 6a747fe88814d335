//! The lot (rule 16): of the validators that are known to be in a term, the lowest ticket leads.
//!
//! Invariant: each author's ticket is looked at once in a term, and checked only if it would win.

use tidewater_types::{Digest, Domain, Lot, Ticket, ValidatorId, ValidatorSet};

use crate::{Config, Epoch};

impl Epoch {
    /// The input of a term's tickets. The epoch's id covers the keys, so no key can suit a term.
    pub fn lot_of(&self, term: u64) -> Digest {
        Domain::new("tidewater/ordering-lot").hash_value(&(self.chain.epoch_id(), term))
    }
}

pub(crate) struct Draw {
    pub(crate) term: u64,
    pub(crate) own: Ticket,
    seen: ValidatorSet,
    pub(crate) lowest: (Lot, ValidatorId),
}

impl Draw {
    pub(crate) fn new(config: &Config, term: u64) -> Self {
        let own = Ticket::draw(&config.key, config.epoch.lot_of(term));
        let lowest = (own.lot().expect("our own ticket is true"), config.id);
        Self { term, own, seen: ValidatorSet::from_iter([config.id]), lowest }
    }

    /// Takes in the tickets that validators have shown for this term.
    pub(crate) fn gather(
        &mut self,
        config: &Config,
        tickets: impl Iterator<Item = (ValidatorId, Ticket)>,
    ) {
        for (author, ticket) in tickets {
            if self.seen.insert(author)
                && let Some(lot) = ticket.lot()
                && (lot, author) < self.lowest
                && let Some(key) = config.epoch.chain.validator_key(author)
                && ticket.is_of(key, config.epoch.lot_of(self.term))
            {
                self.lowest = (lot, author);
            }
        }
    }
}
