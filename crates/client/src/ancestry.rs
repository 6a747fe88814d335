//! Fetching the digests of ended epochs' heights, for a verifier that will have no network.

use std::ops::Range;

use tidewater_types::api::{Code, MAX_ANCESTORS};
use tidewater_types::{Ancestry, Epoch, Header, Height, ProofError, Wire};

use crate::link::MAX_SHORT_BYTES;
use crate::remote::EPOCHS;
use crate::{Client, Error, Fault, Remote};

impl Client {
    /// Has the chain [learn](tidewater_types::Chain::ancestry) the digest of every ended epoch's
    /// height, from the newest down to `lowest`. It is [`Error::NotHeld`] once no validator has
    /// the next.
    pub async fn fetch_ancestry(&self, lowest: Height) -> Result<(), Error> {
        let chain = self.chain();
        for base in chain.endings().iter().rev().map(|ending| &ending.plan.base) {
            let (epoch, mut known) = (base.epoch(), base.height);
            let lowest = lowest.max(chain.in_epoch(epoch).expect("it has ended").base_height() + 1);
            // Only archives have pages, and protocol 9 has none.
            let mut by_pages = base.extension.is_some();
            while known > lowest {
                if chain.ancestor_of(base, known - 1).is_some() {
                    known = known - 1;
                    continue;
                }
                let below =
                    |it: Remote| async move { it.ancestry(epoch, lowest..known, by_pages).await };
                match self.ask(Height(0), below).await {
                    Ok(()) => {}
                    Err(Error::NotHeld) if by_pages => by_pages = false,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

impl Remote {
    /// Has the chain learn the digests of one or more of the highest `wanted` heights.
    async fn ancestry(
        &self,
        epoch: Epoch,
        wanted: Range<Height>,
        by_pages: bool,
    ) -> Result<(), Fault> {
        let (chain, next) = (self.client().chain(), wanted.end - 1);
        let proof = if by_pages {
            let path = format!("{EPOCHS}/{epoch}/history/{next}");
            Ancestry::Page(epoch, next, Wire::decode(&self.get(&path, MAX_SHORT_BYTES).await?)?)
        } else {
            let most = wanted.end.since(wanted.start).min(MAX_ANCESTORS);
            Ancestry::Headers(epoch, self.held_ancestors(wanted.end, most).await?)
        };
        chain.learn_ancestry(&proof)?;
        match chain.end_of(epoch).and_then(|base| chain.ancestor_of(&base, next)) {
            Some(_) => Ok(()),
            None => Err(ProofError::Irrelevant("has other headers than were asked for").into()),
        }
    }

    /// Up to `count` headers from `top` down. A validator refuses them all if it lacks one.
    async fn held_ancestors(&self, top: Height, mut count: u64) -> Result<Vec<Header>, Fault> {
        loop {
            match self.ancestors(top, count).await {
                Err(fault) if fault.code() == Some(Code::NotHeld) && count > 1 => count /= 2,
                answer => return answer,
            }
        }
    }
}
