//! `halt`, `resume` and `list`: what an issuer does to its assets as a whole.
//!
//! Invariant: these run after a height's transfers, with its decrees. So an executor sees one set
//! of assets and halts throughout a height.

use std::sync::Arc;

use tidewater_types::protocol::council::MAX_ASSETS;
use tidewater_types::state::{AssetState, CouncilState, Profile};
use tidewater_types::{
    AccountId, AssetId, Batch, Failure, Outcome, Outcomes, OwnAsset, Timestamp, Transaction,
    VenueId,
};

use crate::State;
use crate::rules::require;

impl State {
    /// Carries out those of `batch`, and gives its `outcomes` with theirs filled in. The caller
    /// [follows the council](Self::follow_council) once all of the height's have run.
    pub(crate) fn change_assets(
        &mut self,
        batch: &Batch,
        outcomes: &Outcomes,
        now: Timestamp,
    ) -> Outcomes {
        let sender = batch.terms().venue;
        let run = |(transaction, outcome): (Transaction, Outcome)| {
            let ruling = match transaction {
                Transaction::Halt { asset } => self.halt(sender, asset, Some(now)),
                Transaction::Resume { asset } => self.halt(sender, asset, None),
                Transaction::List(asset) => self.list(sender, &asset),
                _ => Ok(outcome),
            };
            ruling.unwrap_or_else(Outcome::Failed)
        };
        batch.transactions().zip(outcomes.iter()).map(run).collect()
    }

    fn halt(
        &mut self,
        sender: VenueId,
        id: AssetId,
        since: Option<Timestamp>,
    ) -> Result<Outcome, Failure> {
        let asset = self.council().and_then(|it| it.assets.get(id.index()));
        let asset = asset.ok_or(Failure::UnknownAsset)?;
        require(asset.issuer == Some(sender), Failure::NotIssuer)?;
        // A second halt keeps the time of the first, and so the pledges that it has kept in force.
        if asset.halted_since.is_some() != since.is_some() {
            self.council_mut().assets[id.index()].halted_since = since;
        }
        Ok(Outcome::Ok)
    }

    fn list(&mut self, sender: VenueId, asset: &OwnAsset) -> Result<Outcome, Failure> {
        let (council, asset) =
            (self.council().ok_or(Failure::NotAllowedToList)?, asset.issued_by(sender));
        let place = council.listers.binary_search_by_key(&sender, |it| it.venue).ok();
        let place = place.filter(|&at| asset.name.starts_with(&council.listers[at].prefix));
        let place = place.ok_or(Failure::NotAllowedToList)?;
        require(council.assets.iter().all(|it| it.name != asset.name), Failure::NameTaken)?;
        let (count, account) = (council.assets.len(), AccountId(self.account_count()));
        let quota = council.charter.quota(sender, council.open_quota);
        let has_quota = self.venues.get(sender).is_some_and(|it| it.opened < quota);
        require(count < MAX_ASSETS && has_quota, Failure::QuotaExceeded)?;

        let id = AssetId(count as u16);
        self.venues.get_mut(sender).expect("it has a quota").opened += 1;
        self.profiles.extend(1, &Profile::new(id, sender));
        self.balances.extend(1, 0);
        let council = self.council_mut();
        council.assets.push(AssetState::new(asset, 0));
        council.listers[place].count -= 1;
        council.listers.retain(|it| it.count > 0);
        Ok(Outcome::Listed { asset: id, account })
    }

    /// Changes it in place, since a batch may have 1,024 of these and a chain 65,536 assets.
    fn council_mut(&mut self) -> &mut CouncilState {
        let council = self.council.as_mut().expect("it has been read");
        (council.digest, self.summary) = (None, None);
        Arc::make_mut(&mut council.state)
    }
}
