//! `ledger.toml`: the part of a genesis that says who holds what, without any keys.

use serde::{Deserialize, Serialize};

use crate::genesis::check_ledger;
use crate::{AccountRange, Asset, Flaw, Genesis, Protocol, PublicKey, ValidatorEntry};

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

    /// The largest `open_quota` with which the venues cannot run out of account numbers.
    pub fn fitting_quota(&self) -> u64 {
        u64::from(u32::MAX).saturating_sub(self.account_count()) / self.venues.max(1) as u64
    }

    /// Checks all that can be checked before there are members.
    pub fn check(&self) -> Result<(), Flaw> {
        Asset::check_all(&self.assets, self.venues)?;
        check_ledger(self.venues, self.assets.len(), self.open_quota.unwrap_or(0), &self.accounts)
    }

    /// The genesis of a test chain with this ledger and these members.
    pub fn test_genesis(
        &self,
        name: &str,
        venues: Vec<PublicKey>,
        validators: Vec<ValidatorEntry>,
    ) -> Genesis {
        let default_quota = Genesis::default_open_quota().min(self.fitting_quota());
        Genesis {
            name: name.into(),
            test: true,
            open_quota: self.open_quota.unwrap_or(default_quota),
            assets: self.assets.clone(),
            venues,
            protocol: Protocol::default(),
            validators,
            accounts: self.accounts.clone(),
            ..Genesis::default()
        }
    }
}
