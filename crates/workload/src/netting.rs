//! The trades of the workload `netting`, and the share of any workload's trades that settle.

use std::collections::{BTreeMap, HashMap};

use rand::{Rng, RngExt};
use rand_distr::{Distribution, LogNormal, Zipf};
use serde::{Deserialize, Serialize};
use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Profiles, State};
use tidewater_types::{
    AccountId, Batch, BatchResult, Instruction, Outcome, Posting, Transaction, TransactionRef,
};

/// Cash, and then three bonds.
pub const ASSETS: usize = 4;
/// A cycle has one member for this many trades, up to [`MOST_MEMBERS`].
const TRADES_A_MEMBER: usize = 4;
const MOST_MEMBERS: usize = 2000;
/// The share of members who bring no cash.
const SHORT_SHARE: f64 = 0.02;

/// How many members a cycle of `count` trades has, where there are accounts for them.
pub fn member_count(count: usize) -> usize {
    (count / TRADES_A_MEMBER).clamp(2, MOST_MEMBERS)
}

/// One cycle of `count` trades, or of two if that is fewer, among `members` whose accounts are
/// empty. `account` gives a member's account of an asset, and `treasuries` has the venue's own.
///
/// The first trade is the pay-in, which gives each member exactly its net debit in each asset, but
/// no cash to those who are short. The rest deliver a bond against cash. Members and bonds are
/// both Zipf-skewed.
pub fn draw_cycle(
    count: usize,
    members: usize,
    account: impl Fn(usize, usize) -> AccountId,
    treasuries: [AccountId; ASSETS],
    rng: &mut impl Rng,
) -> Vec<Instruction> {
    const VALID: &str = "the parameters are in range";
    let ranks = Zipf::new(members as f64, 1.0).expect(VALID);
    let bonds = Zipf::new((ASSETS - 1) as f64, 1.0).expect(VALID);
    let sizes = LogNormal::new(4.0, 1.0).expect(VALID);
    let (mut trades, mut positions) = (vec![Vec::new()], vec![[0; ASSETS]; members]);
    while trades.len() < count.max(2) {
        let [buyer, seller] = [(); 2].map(|()| ranks.sample(rng) as usize - 1);
        let (bond, units) = (bonds.sample(rng) as usize, sizes.sample(rng) as i64 + 1);
        let cash = units * rng.random_range(95..=105);
        if buyer != seller {
            let legs = [
                (buyer, 0, -cash),
                (seller, 0, cash),
                (seller, bond, -units),
                (buyer, bond, units),
            ];
            legs.iter().for_each(|&(member, asset, delta)| positions[member][asset] += delta);
            let posting =
                |(member, asset, delta)| Posting { account: account(member, asset), delta };
            trades.push(legs.map(posting).into());
        }
    }
    let mut paid_in = BTreeMap::new();
    for (member, position) in positions.into_iter().enumerate() {
        let is_short = rng.random_bool(SHORT_SHARE);
        for asset in (usize::from(is_short)..ASSETS).filter(|&asset| position[asset] < 0) {
            *paid_in.entry(account(member, asset)).or_default() -= position[asset];
            *paid_in.entry(treasuries[asset]).or_default() += position[asset];
        }
    }
    trades[0].extend(paid_in.into_iter().map(|(account, delta)| Posting { account, delta }));
    trades.retain(|postings| !postings.is_empty());
    trades.into_iter().map(|postings| Transaction::Settle(postings).into()).collect()
}

/// How the trades of every `net` fared, beside how they would have fared one at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Netting {
    /// The trades that committed.
    pub trades: u64,
    /// Those that settled.
    pub settled: u64,
    /// Those that would have settled as plain `settle`s.
    pub settled_gross: u64,
}

/// Shares of trades, from 0 to 1. Both are null where nothing was netted.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Shares {
    /// Those that settled.
    pub settled_share: Option<f64>,
    /// Those that would have settled as plain `settle`s.
    pub gross_settled_share: Option<f64>,
}

impl Netting {
    /// Counts one height, given the state before it. Gross settlement starts from that state too,
    /// runs the height's transfers in their order, and passes over its amendments.
    pub fn add(&mut self, before: &State, batches: &[Batch], results: &[BatchResult]) {
        if !batches.iter().any(Batch::is_net) {
            return;
        }
        let (mut gross, mut batches) = (Gross { before, moved: HashMap::new() }, batches.iter());
        for result in results {
            let Some(batch) = batches.find(|batch| batch.digest() == result.batch) else { return };
            let batch = batch.unpack();
            let mut settles = |transaction: TransactionRef| {
                let outcome = rules::decide(&mut gross, batch.signers(), transaction);
                let (profiles, signers) = (before.profiles(), batch.signers());
                rules::for_each_movement(
                    profiles,
                    signers,
                    transaction,
                    &outcome,
                    |account, delta| {
                        let moved = gross.moved.entry(account).or_default();
                        *moved = moved.wrapping_add(delta);
                    },
                );
                !matches!(outcome, Outcome::Failed(_))
            };
            let Some(net) = batch.net() else {
                batch.transactions().for_each(|transaction| _ = settles(transaction));
                continue;
            };
            let trades = net.trades().map(|trade| Transaction::Settle(trade.postings));
            self.settled_gross += trades.filter(|&trade| settles(trade)).count() as u64;
            self.trades += net.trade_count() as u64;
            self.settled += (net.trade_count() - result.outcomes.items().failed_count()) as u64;
        }
    }

    /// The shares of the `submitted` trades, or of those that committed if they are more.
    pub fn shares(&self, submitted: u64) -> Shares {
        let all = self.trades.max(submitted);
        let share = |count| (all > 0).then(|| (count as f64 / all as f64 * 1e4).round() / 1e4);
        Shares {
            settled_share: share(self.settled),
            gross_settled_share: share(self.settled_gross),
        }
    }
}

/// A state, with what gross settlement has moved since.
struct Gross<'a> {
    before: &'a State,
    moved: HashMap<AccountId, i64>,
}

impl<'a> View<'a> for Gross<'a> {
    type Directory = &'a Profiles;

    fn directory(&self) -> &'a Profiles {
        self.before.profiles()
    }

    fn balance(&mut self, account: AccountId) -> u64 {
        let moved = self.moved.get(&account).copied().unwrap_or_default();
        self.before.balance(account).wrapping_add_signed(moved)
    }
}
