//! Recovering across a change of the venue's key.
//!
//! A label is encrypted under the key that first signed its batch, so a recovery needs the earlier keys
//! to read the earlier ids. But whoever stole a key can write labels with it too, and could name ids that
//! the venue has yet to use. Only the venue can say from which height that is to be feared.

use tidewater_types::{Height, SecretKey};

use super::history::Committed;
use crate::label::{Caption, LabelKey};
use crate::{Error, Venue};

/// What a recovery must be told of the keys that a venue had before its present one.
#[derive(Clone, Debug, Default)]
pub struct FormerKeys {
    /// They read the labels of the batches that the journal lacks. They sign nothing.
    pub keys: Vec<SecretKey>,
    /// From this height on, a batch that a former key signed and that the journal lacks is taken for a
    /// thief's, whatever its label says. With a journal that has lost nothing, 1 will do.
    pub disown_from: Option<Height>,
}

/// Reads the labels of one venue's committed batches.
pub(super) struct Labels<'a> {
    venue: &'a Venue,
    former: Vec<LabelKey>,
    disown_from: Option<Height>,
}

impl<'a> Labels<'a> {
    pub fn new(venue: &'a Venue, former: &FormerKeys) -> Result<Self, Error> {
        let epochs = venue.client().epochs();
        let label_key = |key: &SecretKey| {
            let was_ours = epochs.former_keys(venue.id()).contains(&key.public());
            was_ours
                .then(|| LabelKey::new(key, epochs.latest().id()))
                .ok_or(Error::WrongKey(venue.id()))
        };
        let keys = former.keys.iter().map(label_key).collect::<Result<_, _>>()?;
        Ok(Self { venue, former: keys, disown_from: former.disown_from })
    }

    pub fn disowns(&self, Committed { receipt, .. }: &Committed) -> bool {
        let (epochs, id) = (self.venue.client().epochs(), self.venue.id());
        let height = receipt.certified.header.height;
        self.disown_from.is_some_and(|from| height >= from)
            && epochs.chain_at(height).venue_key(id) != epochs.latest().venue_key(id)
    }

    /// `None` if it has no label. Every key is tried, since a batch that is signed again keeps its label.
    pub fn read(&self, Committed { batch, receipt }: &Committed) -> Result<Option<Caption>, Error> {
        let Some(label) = batch.label() else { return Ok(None) };
        let mut keys = [&self.venue.0.labels].into_iter().chain(&self.former);
        let (nonce, height) = (batch.terms().first_nonce, receipt.certified.header.height);
        match keys.find_map(|key| key.open(&label)) {
            Some(caption) => Ok(Some(caption)),
            None if self.venue.client().epochs().former_keys(self.venue.id()).is_empty() => {
                Err(Error::ForeignLabel(nonce))
            }
            None => Err(Error::FormerLabel(nonce, height)),
        }
    }
}
