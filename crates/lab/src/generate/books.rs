//! The generated ledger: one market maker, and a book of accounts for each venue.
//!
//! Balances are chosen so that the share of failures does not drift, however long or fast the
//! trace: customers are too rich to run dry, and the failures come from accounts that are nearly
//! empty and are never paid.

use anyhow::{Result, ensure};
use rand::{Rng, RngExt};
use rand_distr::{Distribution, Zipf};
use tidewater_types::{AccountId, AccountRange, AssetId, LedgerFile, Mandates, VenueId};

use super::cycles::activity;

pub const ASSETS: [&str; 8] =
    ["USD", "GILT-2030", "UST-2034", "BUND-2031", "ACME", "GLOBEX", "INITECH", "UMBRA"];
pub const CASH: usize = 0;
/// The market maker's cash account, which every venue may debit.
pub const MAKER: AccountId = AccountId(0);

const ZIPF_EXPONENT: f64 = 0.9;
const MAKER_BALANCE: u64 = 5_000_000_000_000;
const SHORT_MAKER_BALANCE: u64 = 1_000;
const TREASURY_BALANCE: u64 = 100_000_000_000_000;
/// The busiest customer's balance wanders about 2 * 10^8 in 150 million transactions.
const CUSTOMER_BALANCE: u64 = 5_000_000_000;
const CREDIT_LINE_BALANCE: u64 = 1_000;
const THIN_BALANCE: u64 = 3;
/// A treasury, a credit line, a thin account, and a customer in each asset.
const SMALLEST_BOOK: u32 = 3 + ASSETS.len() as u32;

/// Consecutive accounts, of which a few are busy. The busy ones are spread over the whole range.
pub struct Pool {
    first: u32,
    count: u64,
    ranks: Zipf<f64>,
    stride: u64,
    offset: u64,
}

impl Pool {
    fn new(first: u32, count: u32, rng: &mut impl Rng) -> Self {
        let count = u64::from(count);
        Self {
            first,
            count,
            ranks: Zipf::new(count as f64, ZIPF_EXPONENT).expect("a pool is not empty"),
            stride: golden_stride(count),
            offset: rng.random_range(0..count),
        }
    }

    pub fn has_two(&self) -> bool {
        self.count > 1
    }

    pub fn draw(&self, rng: &mut impl Rng) -> AccountId {
        let rank = self.ranks.sample(rng) as u64;
        AccountId(self.first + ((rank * self.stride + self.offset) % self.count) as u32)
    }
}

/// A stride near the golden section keeps neighbouring ranks far apart, and one that shares no
/// factor with `count` reaches every account.
pub fn golden_stride(count: u64) -> u64 {
    let stride = ((count as f64 * 0.618) as u64..).find(|&stride| gcd(stride, count) == 1);
    stride.expect("some number is coprime to the count")
}

fn gcd(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { gcd(b, a % b) }
}

/// The accounts that one venue keeps.
pub struct Book {
    /// Funds the credit lines, and takes their sweeps.
    pub treasury: AccountId,
    /// Cash accounts that hold little and draw on the treasury.
    pub credit_lines: Pool,
    /// Cash accounts that hold next to nothing and have no funder.
    pub thin: Pool,
    /// Ordinary accounts, by asset.
    pub customers: Vec<Pool>,
}

/// Every venue's book, by venue.
pub struct Books(pub Vec<Book>);

impl Books {
    pub fn lay_out(
        accounts: u32,
        venues: usize,
        short_maker: bool,
        rng: &mut impl Rng,
    ) -> Result<(Self, LedgerFile)> {
        let fewest = 1 + venues as u32 * SMALLEST_BOOK;
        ensure!(accounts >= fewest, "--accounts must be {fewest} or more, for {venues} venues");
        let mut layout = Layout { ranges: Vec::new(), next: 0, venue: VenueId(0) };
        layout.add(1, CASH, if short_maker { SHORT_MAKER_BALANCE } else { MAKER_BALANCE }, None);
        layout.ranges[0].mandates = Some(Mandates::All);

        let mut parts_left: u64 = (0..venues).map(activity).sum();
        let book = |venue: usize| {
            layout.venue = VenueId(venue as u16);
            let spare = accounts - layout.next - (venues - venue) as u32 * SMALLEST_BOOK;
            let own = u64::from(spare) * activity(venue) / parts_left;
            parts_left -= activity(venue);
            layout.book(SMALLEST_BOOK + own as u32, rng)
        };
        let books = Self((0..venues).map(book).collect());
        let assets = ASSETS.map(Into::into).into();
        Ok((books, LedgerFile { venues, assets, open_quota: None, accounts: layout.ranges }))
    }
}

struct Layout {
    ranges: Vec<AccountRange>,
    next: u32,
    venue: VenueId,
}

impl Layout {
    fn add(&mut self, count: u32, asset: usize, balance: u64, funder: Option<AccountId>) -> u32 {
        let (asset, venue) = (AssetId(asset as u16), self.venue);
        self.ranges.push(AccountRange { count, asset, venue, balance, mandates: None, funder });
        self.next += count;
        self.next - count
    }

    fn book(&mut self, size: u32, rng: &mut impl Rng) -> Book {
        let percent = |share: u64| 1 + (u64::from(size - SMALLEST_BOOK) * share / 100) as u32;
        let (credit_lines, thin, each_security) = (percent(5), percent(1), percent(9));
        let cash = size - 1 - credit_lines - thin - each_security * (ASSETS.len() as u32 - 1);

        let treasury = AccountId(self.add(1, CASH, TREASURY_BALANCE, None));
        let mut pool = |count, asset, balance, funder| {
            Pool::new(self.add(count, asset, balance, funder), count, rng)
        };
        Book {
            treasury,
            credit_lines: pool(credit_lines, CASH, CREDIT_LINE_BALANCE, Some(treasury)),
            thin: pool(thin, CASH, THIN_BALANCE, None),
            customers: (0..ASSETS.len())
                .map(|asset| {
                    let count = if asset == CASH { cash } else { each_security };
                    pool(count, asset, CUSTOMER_BALANCE, None)
                })
                .collect(),
        }
    }
}
