//! The most that a draft can take from a signer, and give it, in each asset.
//!
//! The two are never set against each other, since what pays the signer can fail while the rest
//! settles. A debit counts unless it is proved to be on another signer's account.

use std::collections::BTreeMap;

use serde::Serialize;
use tidewater_types::{AccountId, AssetId, Batch, Posting, Transaction, VenueId, amount};

#[derive(Default, Serialize)]
pub struct Total {
    /// `None` for accounts that the draft does not prove, whose amounts may be of several assets.
    pub asset: Option<AssetId>,
    #[serde(with = "amount")]
    pub pay: i128,
    /// Whether a sweep can take any amount beside that.
    pub swept: bool,
    /// Without what sweeps bring in.
    #[serde(with = "amount")]
    pub get: i128,
}

/// `describe` gives the asset and the keeper of an account that is proved.
pub fn totals(
    batch: &Batch,
    reader: VenueId,
    describe: impl Fn(AccountId) -> Option<(AssetId, VenueId)>,
) -> Vec<Total> {
    let (signers, mut totals) = (batch.signers(), BTreeMap::new());
    // A sweep is a debit with no amount.
    let mut add = |account, delta: Option<i64>| {
        let (asset, keeper) = describe(account).unzip();
        let counts = match delta {
            Some(1..) => keeper == Some(reader),
            _ => keeper.is_none_or(|keeper| keeper == reader || !signers.contains(keeper)),
        };
        if counts {
            let total = totals.entry(asset).or_insert(Total { asset, ..Total::default() });
            match delta.map(i128::from) {
                Some(credit @ 1..) => total.get += credit,
                Some(debit) => total.pay -= debit,
                None => total.swept = true,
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
