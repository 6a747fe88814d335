//! The ledger and the lines of `onward`: deliveries against payment, in which buyers sell on what
//! they bought earlier in the same cycle.

use anyhow::{Result, ensure};
use rand::{Rng, RngExt};
use tidewater_types::{
    AccountId, AccountRange, AssetId, Instruction, LedgerFile, Posting, Transaction, VenueId,
};

use super::books::ASSETS;
use super::cycles::Cycle;

/// The share of deliveries that only an earlier one covers.
const SOLD_ON: f64 = 0.2;
const PRICE: i64 = 98;
/// The asset and balance of each kind of account: cash, a dealer's stock and a trader's.
const KINDS: [(u16, u64); 3] = [(0, 10_000_000_000), (1, 1_000_000_000), (1, 0)];
const CASH: u32 = 0;
const DEALER: u32 = 1;
const TRADER: u32 = 2;

/// Each venue's members, who have one account of each kind.
pub struct Traders {
    members: u32,
}

impl Traders {
    pub fn lay_out(accounts: u32, venues: usize) -> Result<(Self, LedgerFile)> {
        let ranges = (venues * KINDS.len()) as u32;
        let members = accounts / ranges;
        ensure!(members >= 2, "--accounts must be {} or more", 2 * ranges);
        let range = |venue: usize, (asset, balance)| {
            let (asset, venue) = (AssetId(asset), VenueId(venue as u16));
            AccountRange { count: members, asset, venue, balance, mandates: None, funder: None }
        };
        let mut all: Vec<_> =
            (0..venues).flat_map(|venue| KINDS.map(|kind| range(venue, kind))).collect();
        all.last_mut().expect("there are venues").count += accounts % ranges;
        let assets = ASSETS[..2].iter().map(|&name| name.into()).collect();
        let ledger = LedgerFile { venues, assets, open_quota: None, accounts: all };
        Ok((Self { members }, ledger))
    }

    /// Members are drawn evenly, so nearly every dependency is one of selling on.
    pub fn draw(&self, cycle: &Cycle, rng: &mut impl Rng) -> Vec<Instruction> {
        let members = self.members;
        let first = cycle.venue.index() as u32 * KINDS.len() as u32 * members;
        let posting = |kind: u32, member: u32, delta| Posting {
            account: AccountId(first + kind * members + member),
            delta,
        };
        let mut bought = Vec::new();
        let trade = |_| {
            let (stock, seller, amount) = if !bought.is_empty() && rng.random_bool(SOLD_ON) {
                bought.swap_remove(rng.random_range(0..bought.len()))
            } else {
                (DEALER, rng.random_range(0..members), rng.random_range(1..10_000))
            };
            let buyer = (seller + rng.random_range(1..members)) % members;
            bought.push((TRADER, buyer, amount));
            let postings = vec![
                posting(stock, seller, -amount),
                posting(TRADER, buyer, amount),
                posting(CASH, buyer, -amount * PRICE),
                posting(CASH, seller, amount * PRICE),
            ];
            Instruction { transaction: Transaction::Settle(postings), reference: None }
        };
        (0..cycle.count).map(trade).collect()
    }
}
