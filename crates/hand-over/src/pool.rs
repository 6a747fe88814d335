//! Every height that the reports hold, so that one report fills what another lacks or leaves out.
//!
//! Invariant: each record that comes out of it is certified.

use std::collections::BTreeMap;
use std::iter::successors;
use std::sync::Arc;

use tidewater_types::{
    CertifiedHeader, Chain, Digest, Header, HeightRecord, MAX_DESCENDANTS, ProofError, ValidatorId,
};

use crate::{Heights, Refusal};

#[derive(Default)]
pub(crate) struct Pool {
    /// Verified records, by their headers' digests.
    certified: BTreeMap<Digest, Arc<HeightRecord>>,
    /// The first of those that follows each header.
    children: BTreeMap<Digest, Arc<HeightRecord>>,
    /// Records with no certificate. One counts once a certified header names it as its parent.
    guesses: BTreeMap<Digest, Arc<HeightRecord>>,
}

impl Pool {
    /// Takes every certified height of a report.
    pub(crate) fn add_reported(
        &mut self,
        validator: ValidatorId,
        runs: [&Heights; 2],
        chain: &Chain,
    ) -> Result<(), Refusal> {
        for record in runs.into_iter().flat_map(Heights::all) {
            // A folder of an ended epoch may be of a side that was given up.
            if let Err(why) = self.add(record, chain)
                && !matches!(why, ProofError::GivenUp { .. })
            {
                let problem = format!("is false: {why}");
                return Err(Refusal::BadReport { validator, problem });
            }
        }
        Ok(())
    }

    /// Takes a record, unless it is false.
    fn add(&mut self, record: &Arc<HeightRecord>, chain: &Chain) -> Result<(), ProofError> {
        let digest = record.header().digest();
        if self.certified.contains_key(&digest) {
            return Ok(());
        }
        record.verify_unanchored(chain)?;
        self.certified.insert(digest, record.clone());
        self.children.entry(record.header().previous).or_insert_with(|| record.clone());
        Ok(())
    }

    pub(crate) fn add_guesses(&mut self, heights: &Heights) {
        let whole = heights.all().iter().filter(|record| record.verify_parts().is_ok());
        self.guesses.extend(whole.map(|record| (record.header().digest(), record.clone())));
    }

    /// The record of `last`, and then its ancestors as far as they are known.
    pub(crate) fn down_from(&self, last: &Header) -> impl Iterator<Item = Arc<HeightRecord>> {
        successors(self.certified.get(&last.digest()).cloned(), |child| self.parent_of(child))
    }

    /// How many heights lead from `lower` to `higher`, if all of them are known.
    pub(crate) fn distance(&self, lower: &Header, higher: &Header) -> Option<usize> {
        self.down_from(higher).position(|it| it.header() == lower)
    }

    /// Every record that came with a certificate, in no order.
    pub(crate) fn records(&self) -> impl Iterator<Item = &Arc<HeightRecord>> {
        self.certified.values()
    }

    /// The heights that follow `header`.
    pub(crate) fn after(&self, header: &Header) -> impl Iterator<Item = Arc<HeightRecord>> {
        let child = |parent: &Header| self.children.get(&parent.digest()).cloned();
        successors(child(header), move |parent| child(parent.header()))
    }

    fn parent_of(&self, child: &HeightRecord) -> Option<Arc<HeightRecord>> {
        let CertifiedHeader { header, certificate } = &*child.certified;
        self.certified.get(&header.previous).cloned().or_else(|| {
            let (guess, mut certificate) =
                (self.guesses.get(&header.previous)?, certificate.clone());
            certificate.descendants.insert(0, *header);
            let fits = certificate.descendants.len() <= MAX_DESCENDANTS
                && guess.header().epoch() == header.epoch();
            let certified = Arc::new(CertifiedHeader { header: *guess.header(), certificate });
            fits.then(|| Arc::new(HeightRecord { certified, ..HeightRecord::clone(guess) }))
        })
    }
}
