//! The account numbers that a plan retires.
//!
//! A batch names accounts by number alone, and stays valid in the new epoch. So a number that a
//! discarded height gave out must never be given out again.

use serde::{Deserialize, Serialize};
use tidewater_types::{Chain, Header, Parcel, Transaction, Wire};
use tidewater_validator::{Execution, Remains};

use crate::pool::Pool;

/// How many account numbers one folder's history has given out. A liar can only make a plan retire
/// more of them, up to the venues' quotas.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Numbers {
    /// The highest height that it can replay, whichever height the report was asked for.
    pub top: Header,
    /// The count of accounts there.
    pub given: u32,
    /// How many more its parcels ask for. Heights that are in no log may have given those.
    pub asked: u32,
}

impl Numbers {
    pub(crate) fn of(top: Header, execution: &Execution, remains: &Remains) -> Self {
        let parcels = remains.parcels.iter().filter_map(|bytes| Parcel::decode(bytes).ok()?.open());
        let mut asked = 0u32;
        for batch in parcels.flat_map(|parcel| parcel.batches) {
            for transaction in batch.transactions() {
                asked = asked.saturating_add(match transaction {
                    Transaction::Open { .. } | Transaction::Cap { .. } => 1,
                    Transaction::Decree(decree) => decree.listed().count() as u32,
                    _ => 0,
                });
            }
        }
        Self { top, given: execution.state().account_count(), asked }
    }

    /// Whether this history has every transaction up to `header`, as far as `pool` shows.
    fn covers(&self, header: &Header, pool: &Pool) -> bool {
        let own = pool.down_from(&self.top).find(|it| it.height() == header.height);
        header.next_position() <= self.top.next_position()
            && own.is_none_or(|own| own.header() == header)
    }

    /// The most numbers that a history which a plan leaves out can have given. `cut` are of the
    /// folders that lose heights, and `left_out` are the certified headers that are lost.
    pub(crate) fn most(cut: &[Self], left_out: &[Header], pool: &Pool, chain: &Chain) -> u64 {
        let given = cut.iter().map(|it| u64::from(it.given)).max().unwrap_or_default();
        // No folder need hold every parcel, so each one's are counted.
        let asked: u64 = cut.iter().map(|it| u64::from(it.asked)).sum();
        let lost = Vec::from_iter(cut.iter().filter(|it| left_out.contains(&it.top)));
        // Any transaction of a history that no folder holds may have opened an account.
        let unread = left_out.iter().filter(|it| !lost.iter().any(|of| of.covers(it, pool)));
        unread.map(|it| chain.most_accounts(it.next_position())).fold(given + asked, u64::max)
    }
}
