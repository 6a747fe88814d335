//! The most that a draft can take from a signer, and give it, in each asset.
//!
//! The two are never set against each other, since what pays the signer can fail while the rest
//! settles. A debit counts unless the ledger cannot make it on the signer's authority.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::schema::Amount;
use tidewater_types::{
    Account, AccountId, AssetId, Batch, Posting, Rules, Signers, Transaction, VenueId, amount,
};

/// What a debit of one account is to the reader.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stake {
    /// It keeps the account.
    Own,
    /// The keeper does not sign, so any right of the reader's may be the one that is used.
    Lent,
    /// Another signer keeps it, and has pledged it to the reader, whose signature releases it.
    Pledged,
    /// The same if it is pledged to the reader, or administered by it, when the batch runs.
    IfPledged,
    /// Another signer keeps it, and no right of the reader's is used, whatever becomes of it.
    None,
}

impl Stake {
    /// Only the choice between `Pledged` and `IfPledged` rests on what may be out of date.
    pub fn of(reader: VenueId, account: &Account, signers: &Signers, rules: Rules) -> Self {
        if account.venue == reader {
            Self::Own
        } else if !signers.contains(account.venue) {
            Self::Lent
        } else if !signers.control(reader, account.venue, rules) {
            Self::None
        } else if is_pledged_to(reader, account) {
            Self::Pledged
        } else {
            Self::IfPledged
        }
    }
}

pub fn is_pledged_to(reader: VenueId, account: &Account) -> bool {
    account.restriction.pledge().is_some_and(|pledge| { pledge.venue } == reader)
}

#[derive(Default, Serialize, JsonSchema)]
pub struct Total {
    /// `None` for accounts that the draft does not prove, whose amounts may be of several assets.
    pub asset: Option<AssetId>,
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub pay: i128,
    /// Whether a sweep can take any amount beside that.
    pub swept: bool,
    /// What it can release beside that, if other signers' accounts are under its control by then.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub pay_if_pledged: i128,
    /// Whether a sweep can take any amount from those accounts.
    pub swept_if_pledged: bool,
    /// Without what sweeps bring in.
    #[serde(with = "amount")]
    #[schemars(with = "Amount")]
    pub get: i128,
}

/// `describe` gives the asset and the reader's stake in an account that is proved.
pub fn totals(
    batch: &Batch,
    describe: impl Fn(AccountId) -> Option<(AssetId, Stake)>,
) -> Vec<Total> {
    let mut totals = BTreeMap::new();
    // A sweep is a debit with no amount.
    let mut add = |account, delta: Option<i64>| {
        let (asset, stake) = describe(account).unzip();
        let counts = match delta {
            Some(1..) => stake == Some(Stake::Own),
            _ => stake != Some(Stake::None),
        };
        if counts {
            let total = totals.entry(asset).or_insert(Total { asset, ..Total::default() });
            let (pay, swept) = match stake {
                Some(Stake::IfPledged) => (&mut total.pay_if_pledged, &mut total.swept_if_pledged),
                _ => (&mut total.pay, &mut total.swept),
            };
            match delta.map(i128::from) {
                Some(credit @ 1..) => total.get += credit,
                Some(debit) => *pay -= debit,
                None => *swept = true,
            }
        }
    };
    for transaction in batch.transactions() {
        let post = |one: &Posting| add(one.account, Some(one.delta));
        match transaction {
            Transaction::Settle(postings) => postings.iter().for_each(post),
            Transaction::Net(net) => net.postings().iter().for_each(post),
            Transaction::Redeem { account, amount } => add(account, Some(-amount)),
            Transaction::Issue { account, amount } => add(account, Some(amount)),
            Transaction::Sweep { from, .. } => add(from, None),
            _ => {}
        }
    }
    totals.into_values().collect()
}

#[cfg(test)]
mod tests;
