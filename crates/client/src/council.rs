//! What the council has decided, as a venue needs it: the assets, and whose key is suspended.

use std::sync::Arc;

use tidewater_types::api::CouncilRead;
use tidewater_types::state::{AssetState, CouncilState, Hold, Stops};
use tidewater_types::{Asset, AssetId, Batch, Height, Nonce, VenueId};

use crate::{Client, Error, Proved, Reads, Remote};

impl Reads<'_> {
    /// The council's state. It is [`Error::NoCouncil`] on a chain that has none.
    pub async fn council(self) -> Result<Proved<Arc<CouncilState>>, Error> {
        let CouncilRead { certified, proof } = self.council_read().await?;
        Ok(Proved { value: proof.state, certified })
    }

    /// The same with its proof, to be shown to someone else.
    pub async fn council_read(self) -> Result<CouncilRead, Error> {
        if !self.client.chain().has_council() {
            // A hand-over may have founded one.
            _ = self.client.ask_for_hand_overs().await;
        }
        if !self.client.chain().has_council() {
            return Err(Error::NoCouncil);
        }
        self.read_council().await
    }

    /// An asset's kind, issuer and amount outstanding, or `None` if it had not been listed.
    pub async fn asset(self, id: AssetId) -> Result<Proved<Option<AssetState>>, Error> {
        let CouncilRead { certified, proof } = self.read_council().await?;
        Ok(Proved { value: proof.state.assets.get(id.index()).cloned(), certified })
    }

    /// The same of every asset, by number.
    pub async fn assets(self) -> Result<Proved<Vec<AssetState>>, Error> {
        let CouncilRead { certified, proof } = self.read_council().await?;
        Ok(Proved { value: proof.state.assets.clone(), certified })
    }

    /// The holds of the venues that have not reopened since a restart, in rising order of venue.
    pub async fn holds(self) -> Result<Vec<Hold>, Error> {
        if !self.client.chain().latest().may_have_held() {
            return Ok(Vec::new());
        }
        Ok(self.read_council().await?.proof.state.holds.clone())
    }

    /// The holds and halts, by which a pledge is judged.
    pub async fn stops(self) -> Result<Stops, Error> {
        let chain = self.client.chain().latest();
        let may_have_issuers =
            chain.has_council() || chain.genesis().assets.iter().any(|it| it.issuer.is_some());
        if !(chain.may_have_held() || may_have_issuers && chain.rules().empowers_issuers()) {
            return Ok(Stops::default());
        }
        Ok(Stops::of(&self.read_council().await?.proof.state))
    }

    async fn read_council(self) -> Result<CouncilRead, Error> {
        self.client
            .ask(self.floor, |remote: Remote| async move { remote.read_council().await })
            .await
    }
}

impl Client {
    /// The assets by number, with every one that was listed by a height that this client has
    /// verified. An asset's name and decimals never change.
    pub async fn assets(&self) -> Result<Vec<Asset>, Error> {
        if !self.chain().has_council() {
            return Ok(self.chain().genesis().assets.clone());
        }
        let council = self.at_least(Height(0)).council().await?.value;
        Ok(council.assets.iter().map(AssetState::asset).collect())
    }

    /// Whether the key of [its venue](Client::venue) is suspended, at a height that some honest
    /// validator has as its latest.
    pub async fn is_suspended(&self) -> Result<bool, Error> {
        let Some(venue) = self.venue().filter(|_| self.chain().has_council()) else {
            return Ok(false);
        };
        let height = self.header_of_an_honest_validator().await?.header.height;
        Ok(self.at_least(height).council().await?.value.suspended_keys.contains(venue))
    }

    /// A signer whose key is proved to be suspended now, if `batch` is also proved to be unpaid.
    /// One validator's word is not enough, or a liar could make a venue give up on any cycle.
    pub(crate) async fn suspended_signer(self, batch: Batch) -> Option<VenueId> {
        // This first read spares the wait for the present whenever the word was false.
        let find = async |reads: Reads<'_>| {
            let council = reads.council().await.ok()?.value;
            batch.signers().iter().find(|&signer| council.suspended_keys.contains(signer))
        };
        find(self.at_least(Height(0))).await?;
        let now = self.now().await.ok()?;
        let signer = find(now).await?;
        // A batch takes every signer's nonces at once, and a private chain shows only the reader's.
        let own = batch.numbers().into_iter().find(|it| Some(it.0) == self.confined_to());
        let drafters = (batch.terms().venue, batch.nonces());
        let (venue, nonces) = own.map_or(drafters, |(venue, id)| (venue, Nonce::all_of(id)));
        let used = now.used_nonces(venue).await.ok()?.value;
        (!used.overlaps(nonces)).then_some(signer)
    }
}
