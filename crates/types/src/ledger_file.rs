//! `ledger.toml`: the part of a genesis that says who holds what, without any keys.

use serde::{Deserialize, Serialize};

use crate::genesis::check_ledger;
use crate::{AccountRange, Asset, Flaw, Genesis, PublicKey, ValidatorEntry};

/// The venues, assets and opening balances of a chain that has no members yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerFile {
    /// How many venues there are.
    pub venues: usize,
    /// The assets, numbered from 0.
    pub assets: Vec<Asset>,
    /// How many accounts each venue may open, if not the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_quota: Option<u64>,
    /// The accounts. Each entry takes the next `count` numbers, from 0.
    #[serde(default)]
    pub accounts: Vec<AccountRange>,
}

impl LedgerFile {
    /// How many accounts there are.
    pub fn account_count(&self) -> u64 {
        self.accounts.iter().map(|range| u64::from(range.count)).sum()
    }

    /// Checks all that can be checked before there are members.
    pub fn check(&self) -> Result<(), Flaw> {
        Asset::check_all(&self.assets)?;
        check_ledger(self.venues, self.assets.len(), self.open_quota.unwrap_or(0), &self.accounts)
    }

    /// The genesis of a test chain with this ledger and these members.
    pub fn test_genesis(
        &self,
        name: &str,
        venues: Vec<PublicKey>,
        validators: Vec<ValidatorEntry>,
    ) -> Genesis {
        // With thousands of venues, the default quota would run out of account numbers.
        let spare_numbers = u64::from(u32::MAX).saturating_sub(self.account_count());
        let fitting_quota = spare_numbers / self.venues.max(1) as u64;
        Genesis {
            name: name.into(),
            test: true,
            open_quota: self.open_quota.unwrap_or(Genesis::default_open_quota().min(fitting_quota)),
            assets: self.assets.clone(),
            venues,
            validators,
            accounts: self.accounts.clone(),
            ..Genesis::default()
        }
    }
}
