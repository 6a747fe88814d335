//! Checking a header of an epoch that has ended by its hash chain, and not by its signatures, which
//! retired keys could have made.
//!
//! The hand-over names the header before it, and so on. The client walks back along bare headers and
//! keeps one digest in 256, so a reader that then goes forwards fetches each header once more. That is
//! about 440 bytes a height on the wire, and 5 MB of memory for a year of heights.

use std::collections::BTreeMap;

use tidewater_types::api::MAX_ANCESTORS;
use tidewater_types::{Digest, Header, Height, ProofError};

use crate::{Client, Error, Fault, Remote};

/// Enough for several readers of one client, each in a page of its own.
const MOST_RECENT: usize = 16 * MAX_ANCESTORS as usize;

/// The digests of headers that are known to chain to a hand-over.
#[derive(Default)]
pub(crate) struct Ancestry {
    /// One for each page that has been walked.
    marks: BTreeMap<Height, Digest>,
    /// All those of the last few pages that were wanted.
    recent: BTreeMap<Height, Digest>,
}

impl Ancestry {
    /// How many pages have been walked. A liar can raise this only by giving true ones.
    pub fn pages(&self) -> usize {
        self.marks.len()
    }

    /// The nearest that is known at or above `height`, in the epoch that `last` ends.
    fn above(&self, height: Height, last: &Header) -> (Height, Digest) {
        let recent = self.recent.get_key_value(&height);
        let known = recent.or_else(|| self.marks.range(height..=last.height).next());
        known.map_or_else(|| (last.height, last.digest()), |(&height, &digest)| (height, digest))
    }

    /// Takes `page`, which must be the header with the digest `top` and then its ancestors.
    fn add(&mut self, top: Digest, page: &[Header], wanted: Height) -> Result<(), ProofError> {
        let mut digests = Vec::with_capacity(page.len());
        let below = page.iter().try_fold(top, |expected, header| {
            digests.push((header.height, expected));
            (header.digest() == expected).then_some(header.previous).ok_or(NO_ANCESTOR)
        })?;
        let lowest = page.last().ok_or(NO_ANCESTOR)?.height;
        if lowest > wanted {
            self.marks.insert(lowest - 1, below);
            return Ok(());
        }
        if self.recent.len() >= MOST_RECENT {
            self.recent.clear();
        }
        self.recent.extend(digests);
        Ok(())
    }
}

pub(crate) const NO_ANCESTOR: ProofError =
    ProofError::Irrelevant("does not chain to its epoch's hand-over");

impl Client {
    /// The digest of the header at `height`, by the chain of headers from its epoch's hand-over, or
    /// `None` if that epoch is not known to have ended. It takes a request for every 256 heights between.
    pub async fn ancestor(&self, height: Height) -> Result<Option<Digest>, Error> {
        loop {
            match self.known_above(height) {
                Some((top, _)) if top > height => {
                    self.ask(Height(0), |remote| async move { remote.step_back(height).await })
                        .await?
                }
                known => return Ok(known.map(|(_, digest)| digest)),
            }
        }
    }

    fn known_above(&self, height: Height) -> Option<(Height, Digest)> {
        let epochs = self.epochs();
        let last = epochs.end_of(epochs.chain_at(height).epoch())?;
        Some(self.ancestry().above(height, last.header()))
    }
}

impl Remote {
    /// Refuses a header of an epoch that has ended, unless it chains to that epoch's hand-over.
    pub(crate) async fn check_ancestor(&self, header: &Header) -> Result<(), Fault> {
        loop {
            match self.client().known_above(header.height) {
                Some((top, _)) if top > header.height => self.step_back(header.height).await?,
                Some((_, digest)) if digest != header.digest() => return Err(NO_ANCESTOR.into()),
                _ => return Ok(()),
            }
        }
    }

    /// Walks one page towards `height`. A short page is refused, or a liar could give one header a turn.
    async fn step_back(&self, height: Height) -> Result<(), Fault> {
        let Some((top, digest)) = self.client().known_above(height) else { return Ok(()) };
        let count = MAX_ANCESTORS.min(top.since(height) + 1);
        let page = self.ancestors(top, count).await?;
        if page.len() as u64 != count {
            return Err(NO_ANCESTOR.into());
        }
        Ok(self.client().ancestry().add(digest, &page, height)?)
    }
}
