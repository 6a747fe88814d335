//! An issuer's controls. The model's clock stands still, so no halt lasts long enough to move a pledge.

use tidewater_types::state::AssetState;

use super::*;

impl Model {
    /// What runs after the height's other transactions. Anything else keeps its `outcome`.
    pub(super) fn decide(
        &mut self,
        sender: VenueId,
        transaction: Transaction,
        outcome: Outcome,
    ) -> Result<Outcome, Failure> {
        match transaction {
            Transaction::Decree(decree) => self.decree(&decree),
            Transaction::List(asset) => self.list(sender, asset.issued_by(sender)),
            Transaction::Halt { asset } | Transaction::Resume { asset } => {
                let assets = &mut self.council.as_mut().unwrap().assets;
                let asset = assets.get_mut(asset.index()).ok_or(UnknownAsset)?;
                require(asset.issuer == Some(sender), NotIssuer)?;
                asset.halted_since = matches!(transaction, Transaction::Halt { .. }).then_some(NOW);
                Ok(Outcome::Ok)
            }
            _ => Ok(outcome),
        }
    }

    fn list(&mut self, sender: VenueId, new: Asset) -> Result<Outcome, Failure> {
        let mut state = self.council.clone().unwrap();
        let fits = |it: &&mut Lister| it.venue == sender && new.name.starts_with(&it.prefix);
        state.listers.iter_mut().find(fits).ok_or(NotAllowedToList)?.count -= 1;
        state.listers.retain(|it| it.count > 0);
        require(state.assets.iter().all(|other| other.name != new.name), NameTaken)?;
        let asset = AssetId(state.assets.len() as u16);
        let account = self.open(empty(asset, sender))?;
        state.assets.push(AssetState::new(new, 0));
        self.council = Some(state);
        Ok(Outcome::Listed { asset, account })
    }

    fn asset_of(&self, id: AccountId) -> Option<&AssetState> {
        Some(&self.council.as_ref()?.assets[self.accounts[id.index()].asset.index()])
    }

    pub(super) fn allow_by_issuer(&self, debited: &[AccountId]) -> Result<(), Failure> {
        debited
            .iter()
            .try_for_each(|&id| require(!self.accounts[id.index()].frozen, Frozen(id)))?;
        let moves = |id| self.asset_of(id).is_none_or(|asset| asset.halted_since.is_none());
        debited.iter().try_for_each(|&id| require(moves(id), Halted(id)))
    }

    pub(super) fn freeze(
        &mut self,
        sender: VenueId,
        id: AccountId,
        to: bool,
    ) -> Result<(), Failure> {
        let was = self.get(id)?.frozen;
        require(self.asset_of(id).unwrap().issuer == Some(sender), NotAuthorised(id))?;
        let account = &mut self.accounts[id.index()];
        if let Restriction::Pledged(pledge) = &mut account.restriction {
            if was && !to {
                pledge.until = { pledge.until }.max(NOW + 86_400_000);
            } else if to && !was && NOW > { pledge.until } {
                account.restriction = Restriction::None;
            }
        }
        account.frozen = to;
        Ok(())
    }
}
