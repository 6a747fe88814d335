//! Which asset an account holds, so that an amount can be shown as `-12.50 USD` in every command.
//!
//! A transaction names accounts and no assets. An account's asset never changes, so the genesis, its
//! file of opening accounts or a proof from any height can tell it. Nothing else is believed.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tidewater_client::{Client, Draft, DraftError, Labelled, Reads, pages_of};
use tidewater_node::Accounts;
use tidewater_settings::Opening;
use tidewater_types::{AccountId, Asset, AssetId, Chain, Height, Posting};

use crate::output::Failure;

/// Assets are asked for after a payment is final, and a chain that cannot be read must not hide that.
const ASK_FOR: Duration = Duration::from_secs(2);
/// On a private chain each page is a question, and these share the wait for one commit.
const QUESTIONS_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Assets {
    chain: Arc<Chain>,
    /// Those that the council has listed, as far as they have been proved.
    listed: Vec<Asset>,
    /// Of accounts beyond the genesis's ranges.
    proved: BTreeMap<AccountId, AssetId>,
}

impl Assets {
    /// What the genesis alone tells.
    pub fn new(chain: &Arc<Chain>) -> Self {
        Self { chain: chain.clone(), listed: Vec::new(), proved: BTreeMap::new() }
    }

    pub fn all(&self) -> impl Iterator<Item = &Asset> {
        self.chain.genesis().assets.iter().chain(&self.listed)
    }

    pub fn get(&self, asset: AssetId) -> Option<&Asset> {
        self.all().nth(asset.index())
    }

    /// The asset of every account in the epochs that are known, if there can be only one. That is
    /// enough for a receipt, but a later hand-over may have founded a council that has listed more.
    pub fn only(&self) -> Option<&Asset> {
        let [only] = &self.chain.genesis().assets[..] else { return None };
        (!self.chain.has_council()).then_some(only)
    }

    pub fn of(&self, account: AccountId) -> Option<&Asset> {
        self.get(self.number_of(account)?)
    }

    fn number_of(&self, account: AccountId) -> Option<AssetId> {
        let range = self.chain.genesis().range_of(account);
        let known = range.map(|range| range.asset).or_else(|| self.proved.get(&account).copied());
        let genesis = self.chain.genesis();
        let is_sole = genesis.assets.len() == 1 && u64::from(account.0) < genesis.account_count();
        known.or(is_sole.then_some(AssetId(0)))
    }

    /// Takes in an account's asset, which has been verified.
    pub fn learn(&mut self, account: AccountId, asset: AssetId) {
        self.proved.insert(account, asset);
    }

    /// Takes in what a label has proved.
    pub fn learn_from_label(&mut self, labelled: Labelled) {
        match labelled {
            Labelled::Account(account, asset) => self.learn(account, asset),
            Labelled::Assets(all) => {
                self.listed = all.into_iter().skip(self.chain.genesis().assets.len()).collect();
            }
        }
    }

    /// Takes in what follows from the success of these postings, since each asset's then sum to
    /// zero. On a private chain, nothing else shows the asset of another venue's account.
    pub fn learn_from_balance(&mut self, postings: &[Posting]) {
        let (mut owed, mut unknown) = (BTreeMap::<_, i128>::new(), BTreeMap::<_, i128>::new());
        for &Posting { account, delta } in postings {
            match self.number_of(account) {
                Some(asset) => *owed.entry(asset).or_default() -= i128::from(delta),
                None => *unknown.entry(account).or_default() += i128::from(delta),
            }
        }
        owed.retain(|_, sum| *sum != 0);
        unknown.retain(|_, sum| *sum != 0);
        // Accounts that all move one way cannot hide another asset, which would sum to zero.
        let is_one_way = unknown.values().all(|&it| it > 0) || unknown.values().all(|&it| it < 0);
        for (&account, delta) in &unknown {
            let fits = |(_, sum): &(&AssetId, &i128)| {
                is_one_way && owed.len() == 1 || owed.len() == unknown.len() && *sum == delta
            };
            if let [(&asset, _)] = Vec::from_iter(owed.iter().filter(fits))[..] {
                self.learn(account, asset);
            }
        }
    }

    /// Takes in the accounts that a draft proves.
    pub fn learn_from_draft(&mut self, draft: &Draft) -> Result<(), DraftError> {
        let accounts = draft.accounts(&self.chain)?;
        self.proved.extend(accounts.into_iter().map(|(id, account)| (id, account.asset)));
        Ok(())
    }

    /// Looks for `wanted` in the opening accounts. It fails unless the genesis names that file.
    pub fn learn_from_file(
        &mut self,
        path: &Path,
        wanted: &BTreeSet<AccountId>,
    ) -> Result<(), Failure> {
        let Some(expected) = self.chain.genesis().accounts_file else {
            let message = "the genesis names no file of accounts; leave out --accounts";
            return Err(Failure::new("bad_accounts_file", message));
        };
        if let Some(own) = Opening::load(path, self.chain.genesis())? {
            let asset = |&id| Some((id, own.accounts.get(&id)?.0.asset));
            self.proved.extend(wanted.iter().filter_map(asset));
            return Ok(());
        }
        // Whether it is the right file is known only at its end.
        let mut found = Vec::new();
        for (id, account) in (0..).map(AccountId).zip(Accounts::open(path, Some(expected))?) {
            let (profile, _) = account?;
            found.extend(wanted.contains(&id).then_some((id, profile.asset)));
        }
        self.proved.extend(found);
        Ok(())
    }

    /// Proves the assets of all of `wanted` that have been opened by now, and of those of `also`
    /// that a recent height has. It learns which assets are listed, too.
    pub async fn learn_all(
        &mut self,
        client: &Client,
        wanted: &BTreeSet<AccountId>,
        also: &BTreeSet<AccountId>,
    ) -> Result<(), Failure> {
        let unknown =
            BTreeSet::from_iter(wanted.union(also).copied().filter(|&id| self.of(id).is_none()));
        if !unknown.is_empty() {
            // An account's asset never changes, so only one that seems unopened needs the present.
            let recent = client.header_of_an_honest_validator().await?.header.height;
            self.learn_pages(client, client.at_least(recent), &unknown).await?;
        }
        let unopened =
            BTreeSet::from_iter(wanted.iter().copied().filter(|id| !self.proved.contains_key(id)));
        if !unopened.is_empty() {
            self.learn_pages(client, client.now().await?, &unopened).await?;
        }
        self.listed = client.assets().await?.split_off(self.chain.genesis().assets.len());
        Ok(())
    }

    async fn learn_pages(
        &mut self,
        client: &Client,
        from: Reads<'_>,
        wanted: &BTreeSet<AccountId>,
    ) -> Result<(), Failure> {
        let in_one_read = client.pages_at_once();
        for pages in pages_of(wanted).chunks(in_one_read.max(QUESTIONS_AT_ONCE)) {
            let reads = try_join_all(pages.chunks(in_one_read).map(|it| from.pages(it))).await?;
            let accounts = reads.into_iter().flat_map(|read| read.value);
            self.proved.extend(accounts.map(|(id, account)| (id, account.asset)));
        }
        Ok(())
    }

    /// Asks the validators about `wanted`, for a short while.
    pub async fn learn_from_chain(&mut self, client: &Client, wanted: &[AccountId]) {
        let ask = async {
            for &id in wanted {
                if self.of(id).is_none() && !self.proved.contains_key(&id) {
                    let read = client.at_least(Height(0)).account(id).await.ok()?;
                    self.proved.extend(read.value.map(|account| (id, account.asset)));
                }
            }
            if self.proved.values().any(|&asset| self.get(asset).is_none()) {
                let founded = self.chain.genesis().assets.len();
                self.listed = client.assets().await.ok()?.split_off(founded);
            }
            Some(())
        };
        _ = tokio::time::timeout(ASK_FOR, ask).await;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{LedgerFile, SecretKey, ValidatorEntry};

    use super::*;

    /// The assets of accounts 8 and 9, if 0 holds dollars and 1 bonds.
    fn inferred(postings: &[(u32, i64)]) -> String {
        let ledger: LedgerFile = toml::from_str("venues = 1\nassets = ['USD', 'BOND']").unwrap();
        let key = |seed| SecretKey::from_seed([seed; 32]).public();
        let entry = ValidatorEntry { key: key(1), address: "".into(), api: "".into() };
        let chain = Chain::new(ledger.test_genesis("ours", vec![key(0)], vec![entry])).unwrap();
        let mut assets = Assets::new(&Arc::new(chain));
        (0..2).for_each(|number| assets.learn(AccountId(number), AssetId(number as u16)));
        let posting = |&(account, delta)| Posting { account: AccountId(account), delta };
        assets.learn_from_balance(&Vec::from_iter(postings.iter().map(posting)));
        [8, 9].map(|it| assets.of(AccountId(it)).map_or("?", |asset| &asset.name)).join(" ")
    }

    #[test]
    fn a_payees_asset_is_named_only_if_no_other_would_balance() {
        assert_eq!(inferred(&[(0, -5), (8, 2), (9, 3)]), "USD USD");
        assert_eq!(inferred(&[(0, -500), (8, 500), (1, 5), (9, -5)]), "USD BOND");
        assert_eq!(inferred(&[(0, -5), (8, 5), (1, -5), (9, 5)]), "? ?");
        assert_eq!(inferred(&[(0, -5), (8, 5), (9, 5), (7, -5)]), "? ?");
        assert_eq!(inferred(&[(8, -5), (9, 5)]), "? ?");
    }
}
