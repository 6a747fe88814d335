//! Fetching the digests of ended epochs' heights, for a verifier that will have no network.

use tidewater_types::api::MAX_ANCESTORS;
use tidewater_types::{Ancestry, Epoch, Height, ProofError, Wire};

use crate::link::MAX_SHORT_BYTES;
use crate::remote::EPOCHS;
use crate::{Client, Error, Fault, Remote};

impl Client {
    /// Gives `keep` the proofs of every ended epoch's heights, from the newest down to `lowest`.
    /// It is [`Error::NotHeld`] once no validator has the next.
    pub async fn ancestry(
        &self,
        lowest: Height,
        mut keep: impl FnMut(Ancestry),
    ) -> Result<(), Error> {
        for ending in self.chain().endings().iter().rev() {
            let (epoch, mut known) = (ending.plan.base.epoch(), ending.plan.base.height);
            let first = self.chain().in_epoch(epoch).expect("it has ended").base_height() + 1;
            // Only archives have pages, and protocol 9 has none.
            let mut by_pages = ending.plan.base.extension.is_some();
            while known > lowest.max(first) {
                let below = |it: Remote| async move { it.ancestry(epoch, known, by_pages).await };
                match self.ask(Height(0), below).await {
                    Ok((proof, reached)) => {
                        known = reached;
                        keep(proof);
                    }
                    Err(Error::NotHeld) if by_pages => by_pages = false,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }
}

impl Remote {
    /// A verified proof of some heights just below `known`, and the lowest of them.
    async fn ancestry(
        &self,
        epoch: Epoch,
        known: Height,
        by_pages: bool,
    ) -> Result<(Ancestry, Height), Fault> {
        let proof = if by_pages {
            let path = format!("{EPOCHS}/{epoch}/history/{}", known - 1);
            Ancestry::Page(
                epoch,
                known - 1,
                Wire::decode(&self.get(&path, MAX_SHORT_BYTES).await?)?,
            )
        } else {
            Ancestry::Headers(epoch, self.ancestors(known, (known.0 - 1).min(MAX_ANCESTORS)).await?)
        };
        let reached = self.client().chain().learn_ancestry(&proof)?;
        if reached >= known {
            return Err(ProofError::Irrelevant("has other headers than were asked for").into());
        }
        Ok((proof, reached))
    }
}
