//! The ledger and the lines of `netting`.
//!
//! Each cycle has members of its own, whose accounts have never been used. So what a member holds
//! is what its cycle pays in, however long the trace is and whatever failed before.

use anyhow::{Result, ensure};
use rand::Rng;
use tidewater_types::{AccountId, AccountRange, AssetId, Instruction, LedgerFile, VenueId};
use tidewater_workload::netting::{self, ASSETS};

use super::books::{self, golden_stride};
use super::cycles::Cycle;

const TREASURY_BALANCE: u64 = 1 << 55;

/// Where each cycle's members are.
pub struct Members {
    books: Vec<Book>,
    /// For each cycle, its first member and how many it has.
    casts: Vec<(u64, usize)>,
}

/// One venue's accounts: a treasury of each asset, and then `places` accounts of each.
struct Book {
    first: u32,
    places: u64,
    stride: u64,
}

impl Members {
    /// Where `accounts` are too few, cycles have fewer members.
    pub fn lay_out(accounts: u32, venues: usize, cycles: &[Cycle]) -> Result<(Self, LedgerFile)> {
        let fewest = (ASSETS * (venues + 2 * cycles.len())) as u64;
        let spare = u64::from(accounts).checked_sub(fewest).map(|spare| spare / ASSETS as u64);
        ensure!(spare.is_some(), "--accounts must be {fewest} or more, to net for this long");
        let beyond_two = |cycle: &Cycle| netting::member_count(cycle.count) as u64 - 2;
        let (spare, wanted) = (spare.unwrap_or(0), cycles.iter().map(beyond_two).sum::<u64>());

        let mut used = vec![0; venues];
        let cast = |cycle: &Cycle| {
            let count = 2 + beyond_two(cycle) * spare.min(wanted) / wanted.max(1);
            used[cycle.venue.index()] += count;
            (used[cycle.venue.index()] - count, count as usize)
        };
        let casts = cycles.iter().map(cast).collect();
        // The idle accounts lie among the members', so that these are as scattered as in `standard`.
        let all_places = u64::from(accounts) / ASSETS as u64 - venues as u64;
        let all_used = used.iter().sum::<u64>().max(1);
        let (mut books, mut ranges, mut next) = (Vec::new(), Vec::new(), 0);
        for (used, venue) in used.into_iter().zip(0..=u16::MAX) {
            let places = used * all_places / all_used;
            books.push(Book { first: next, places, stride: golden_stride(places) });
            for (count, balance) in [(1, TREASURY_BALANCE), (places as u32, 0)] {
                ranges.extend((0..ASSETS).map(|asset| range(count, asset, venue, balance)));
                next += ASSETS as u32 * count;
            }
        }
        ranges.push(range(accounts - next, 0, 0, 0));
        ranges.retain(|range| range.count > 0);
        let assets = books::ASSETS[..ASSETS].iter().map(|&name| name.into()).collect();
        let ledger = LedgerFile { venues, assets, open_quota: None, accounts: ranges };
        Ok((Self { books, casts }, ledger))
    }

    /// The nets of the cycle at `number`, as a venue's library would cut them.
    pub fn draw(
        &self,
        number: usize,
        cycle: &Cycle,
        rng: &mut impl Rng,
    ) -> Result<Vec<Instruction>> {
        let (Book { first, places, stride }, (first_member, members)) =
            (&self.books[cycle.venue.index()], self.casts[number]);
        let account = |member: usize, asset: usize| {
            let place = (first_member + member as u64) * stride % places;
            AccountId(first + ASSETS as u32 + (asset as u64 * places + place) as u32)
        };
        let treasuries = std::array::from_fn(|asset| AccountId(first + asset as u32));
        let trades = netting::draw_cycle(cycle.count, members, account, treasuries, rng);
        Ok(tidewater_client::Cycle::netting(&trades)?.transactions)
    }
}

fn range(count: u32, asset: usize, venue: u16, balance: u64) -> AccountRange {
    let (asset, venue) = (AssetId(asset as u16), VenueId(venue));
    AccountRange { count, asset, venue, balance, mandates: None, funder: None }
}
