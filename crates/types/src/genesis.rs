//! The genesis file: validators, venues, assets and opening balances.
//!
//! The chain id covers all of it but the validators' addresses, so an operator can move.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AssetId, Digest, Domain, MAX_VALIDATORS, PublicKey, VenueId, Wire, wire_struct,
};

const CHAIN_ID: Domain = Domain::new("tidewater/chain");

/// What a chain starts from. [`crate::Chain::new`] checks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// A name for people. It also tells apart two chains that are otherwise alike.
    pub name: String,
    /// Whether this is a test chain, the only kind on which test keys work.
    #[serde(default)]
    pub test: bool,
    /// How many accounts each venue may open.
    #[serde(default = "Genesis::default_open_quota")]
    pub open_quota: u64,
    /// The assets' names, numbered from 0.
    pub assets: Vec<String>,
    /// The venues' keys, numbered from 0.
    pub venues: Vec<PublicKey>,
    /// Parameters on which all validators must agree.
    #[serde(default)]
    pub protocol: Protocol,
    /// The validators, numbered from 0.
    pub validators: Vec<ValidatorEntry>,
    /// The accounts. Each entry takes the next `count` numbers, from 0.
    pub accounts: Vec<AccountRange>,
}

/// One operator's contribution to the genesis.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// Signs vertices and headers, and authenticates links.
    pub key: PublicKey,
    /// Where other validators connect, as `host:port`.
    pub address: String,
    /// The URL of the HTTP API.
    pub api: String,
}

/// Consecutive accounts that start alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountRange {
    /// How many accounts.
    pub count: u32,
    /// What they hold.
    pub asset: AssetId,
    /// Who keeps them.
    pub venue: VenueId,
    /// What each starts with.
    pub balance: u64,
    /// Which other venues may debit them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mandates: Option<Mandates>,
    /// The account that covers their shortfalls.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub funder: Option<AccountId>,
}
wire_struct!(AccountRange { count, asset, venue, balance, mandates, funder });

/// The venues that hold a mandate at genesis: `"all"`, or a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mandates {
    /// Every venue.
    All,
    /// These venues.
    #[serde(untagged)]
    Venues(Vec<VenueId>),
}
crate::wire_enum!(Mandates { 0 => All, 1 => Venues(venues) });

/// Parameters that the committed order depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Protocol {
    /// How many rounds below the last anchor a vertex can still be ordered.
    pub collection_depth: u64,
    /// How many anchors a round has while the chain is committing.
    pub anchors_per_round: usize,
    /// The share of validators, best reputation first, from which anchors are drawn.
    pub anchor_pool_percent: usize,
    /// Validators write a checkpoint at every multiple of this height...
    pub checkpoint_heights: u64,
    /// ...and whenever the position passes a multiple of this.
    pub checkpoint_transactions: u64,
}
wire_struct!(Protocol {
    collection_depth,
    anchors_per_round,
    anchor_pool_percent,
    checkpoint_heights,
    checkpoint_transactions,
});

impl Default for Protocol {
    fn default() -> Self {
        Self {
            collection_depth: 32,
            anchors_per_round: 4,
            anchor_pool_percent: 34,
            checkpoint_heights: 4096,
            checkpoint_transactions: 8_000_000,
        }
    }
}

/// What is wrong with a genesis.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the genesis is invalid: {0}")]
pub struct GenesisError(pub String);

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), GenesisError> {
    if holds { Ok(()) } else { Err(GenesisError(otherwise())) }
}

impl Genesis {
    /// The `open_quota` of a genesis that names none.
    pub fn default_open_quota() -> u64 {
        1_000_000
    }

    /// How many accounts there are at genesis.
    pub fn account_count(&self) -> u64 {
        self.accounts.iter().map(|range| u64::from(range.count)).sum()
    }

    pub(crate) fn chain_id(&self) -> Digest {
        let mut out = Vec::new();
        self.name.put(&mut out);
        self.test.put(&mut out);
        self.open_quota.put(&mut out);
        self.assets.put(&mut out);
        self.venues.put(&mut out);
        self.protocol.put(&mut out);
        self.validators.iter().map(|entry| entry.key.clone()).collect::<Vec<_>>().put(&mut out);
        self.accounts.put(&mut out);
        CHAIN_ID.hash(&out)
    }

    pub(crate) fn check(&self) -> Result<(), GenesisError> {
        for (what, count, max) in [
            ("validators", self.validators.len(), MAX_VALIDATORS),
            ("venues", self.venues.len(), 1 << 16),
            ("assets", self.assets.len(), 1 << 16),
            ("anchors_per_round", self.protocol.anchors_per_round, MAX_VALIDATORS),
            ("anchor_pool_percent", self.protocol.anchor_pool_percent, 100),
        ] {
            require((1..=max).contains(&count), || format!("{what}: {count} is not 1 to {max}"))?;
        }
        require((4..=1024).contains(&self.protocol.collection_depth), || {
            "collection_depth must be 4 to 1024".into()
        })?;
        require(
            self.protocol.checkpoint_heights.min(self.protocol.checkpoint_transactions) > 0,
            || "checkpoint intervals must be above zero".into(),
        )?;
        let keys: BTreeSet<_> = self.validators.iter().map(|entry| entry.key.to_bytes()).collect();
        require(keys.len() == self.validators.len(), || "two validators share a key".into())?;

        let openable = u128::from(self.open_quota) * self.venues.len() as u128;
        require(u128::from(self.account_count()) + openable <= u128::from(u32::MAX), || {
            "the accounts and every venue's open_quota must fit in 32 bits; lower open_quota".into()
        })?;
        self.check_accounts()
    }

    fn check_accounts(&self) -> Result<(), GenesisError> {
        let ends: Vec<u32> = (self.accounts.iter())
            .scan(0, |end, range| {
                *end += range.count;
                Some(*end)
            })
            .collect();
        let mut supplies = vec![0u128; self.assets.len()];
        for (entry, range) in self.accounts.iter().enumerate() {
            let problem = |what: &str| format!("accounts entry {entry} {what}");
            let holders = match &range.mandates {
                Some(Mandates::Venues(venues)) => venues.as_slice(),
                _ => &[],
            };
            require(range.asset.index() < self.assets.len(), || problem("names an unknown asset"))?;
            require(
                holders.iter().chain([&range.venue]).all(|venue| venue.index() < self.venues.len()),
                || problem("names an unknown venue"),
            )?;
            if let Some(funder) = range.funder {
                let home = ends.partition_point(|&end| end <= funder.0);
                require(home < ends.len(), || problem("names an unknown funder"))?;
                require(home != entry, || problem("makes an account its own funder"))?;
                require(self.accounts[home].asset == range.asset, || {
                    problem("has a funder of another asset")
                })?;
            }
            let supply = &mut supplies[range.asset.index()];
            *supply += u128::from(range.count) * u128::from(range.balance);
            require(*supply < 1 << 63, || problem("takes its asset's supply to 2^63 or more"))?;
        }
        Ok(())
    }
}
