//! Proving which used nonces a freeing of ids has erased.
//!
//! The venue's leaf keeps them. It has none for a freeing under protocol 10, or for one that later
//! ones have pushed out. Those are read from the verified log, once for each journal.
//!
//! Invariant: no validator's word shows a freed id to have been unused.

use std::ops::RangeInclusive;

use tidewater_types::{Epoch, Header, Height, Nonce, Series, UsedNonces};

use super::Venue;
use super::takers::runs_of;
use crate::{Cursor, Error};

/// What the leaf shows each freeing to have erased, by its place among the charter's series.
#[derive(Default)]
pub(super) struct Erased {
    /// The newest epoch when this was read. A later hand-over may go back behind a freeing.
    epoch: Epoch,
    in_leaf: Vec<(u16, UsedNonces)>,
}

impl Venue {
    /// The nonces of `id` that the freeing at `place` erased.
    pub(super) async fn erased_of(
        &self,
        id: u64,
        place: u16,
    ) -> Result<Vec<RangeInclusive<Nonce>>, Error> {
        // Held throughout, so that many calls make one read.
        let mut known = self.0.erased.lock().await;
        let chain = self.client().chain().latest();
        if known.epoch != chain.epoch() {
            let read =
                self.client().at_least(chain.base_height() + 1).nonce_read(self.id()).await?;
            self.0.burnt.lock().expect("no panic under the lock").clear();
            *known = Erased { epoch: chain.epoch(), in_leaf: read.proof.leaf.erased };
        }
        if let Some((_, nonces)) = known.in_leaf.iter().find(|it| it.0 == place) {
            return Ok(runs_of(nonces, id));
        }
        let series = &chain.charter().series[..=place.into()];
        let (freeing, before) = series.split_last().expect("the range includes `place`");
        let base = chain.end_of(freeing.epoch - 1).expect("a hand-over began the freeing's epoch");
        let digest = base.digest();
        let nonces = match self.on_disk(move |it| it.erased(place, digest)).await? {
            Some(nonces) => nonces,
            None => {
                let nonces = Box::pin(self.erased_in_log(freeing, before, &base)).await?;
                let copy = nonces.clone();
                self.on_disk(move |it| it.set_erased(place, digest, copy)).await?;
                nonces
            }
        };
        // A file of accounts may have carried the id over from an earlier chain, which no log shows.
        let is_first = !before.iter().any(|it| it.venue == self.id() && it.from <= id);
        let runs = runs_of(&nonces, id);
        if runs.is_empty() && is_first && chain.genesis().accounts_file.is_some() {
            return Err(Error::NotHeld);
        }
        Ok(runs)
    }

    /// Reads the log up to `base`, the last height before `freeing`, which followed those `before`.
    async fn erased_in_log(
        &self,
        freeing: &Series,
        before: &[Series],
        base: &Header,
    ) -> Result<UsedNonces, Error> {
        let (chain, venue) = (self.client().chain(), self.id());
        let before = || before.iter().filter(|it| it.venue == venue);
        let first_of = |series: &Series| *Nonce::all_of(series.from).start();
        let wider = before().rfind(|it| it.from <= freeing.from);
        let start = wider.and_then(|it| chain.end_of(it.epoch - 1));
        let mut height = start.map_or(Height(0), |it| it.height);
        let mut log = self.client().views(venue, Cursor::at(chain, height + 1).into());
        let mut erased = UsedNonces::default();
        while height < base.height {
            let seen = log.next().await?;
            height = seen.height();
            self.note_progress_of_all();
            let end = before().filter(|it| it.epoch > seen.header().epoch()).map(first_of).min();
            let spent = seen.results().iter().flat_map(|result| result.spent());
            for (_, nonces) in spent.filter(|(signer, _)| *signer == venue) {
                let first = first_of(freeing).max(*nonces.start());
                let last = end.map_or(*nonces.end(), |end| (end - 1).min(*nonces.end()));
                if first <= last {
                    erased.insert(first..=last).or(Err(Error::NotHeld))?;
                }
            }
        }
        Ok(erased)
    }
}
