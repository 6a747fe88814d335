//! The balances of the accounts that the books keep, in memory, and how to get them as of a cut.
//!
//! No table holds present balances, since that would mean rewriting rows all over it. They are the
//! last that were brought forward, and then each account's last entry since.

use tidewater_types::{AccountId, VenueId};

use crate::database::{Database, Value, row};
use crate::{Cut, Error};

const PAGE_ACCOUNTS: usize = 1024;
/// No balance reaches 2^63 between transactions.
const NOT_KEPT: u64 = 1 << 63;

/// Eight bytes an account, for each page of numbers in which any is kept.
#[derive(Default)]
pub(crate) struct Balances {
    pages: Vec<Option<Box<[u64; PAGE_ACCOUNTS]>>>,
    count: u64,
    /// By account. It is empty if they all have the same.
    keepers: Vec<VenueId>,
}

impl Balances {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn keep(&mut self, account: AccountId, balance: u64) {
        let page = account.index() / PAGE_ACCOUNTS;
        self.pages.resize(self.pages.len().max(page + 1), None);
        let page = self.pages[page].get_or_insert_with(|| Box::new([NOT_KEPT; PAGE_ACCOUNTS]));
        page[account.index() % PAGE_ACCOUNTS] = balance;
        self.count += 1;
    }

    /// Keeps an empty account, and notes its keeper unless all have the same.
    pub fn keep_for(&mut self, account: AccountId, keeper: Option<VenueId>) {
        self.keep(account, 0);
        if let Some(keeper) = keeper {
            self.keepers.resize(self.keepers.len().max(account.index() + 1), keeper);
            self.keepers[account.index()] = keeper;
        }
    }

    pub fn keeper(&self, account: AccountId) -> Option<VenueId> {
        self.keepers.get(account.index()).copied()
    }

    pub fn get(&self, account: AccountId) -> Option<u64> {
        let page = self.pages.get(account.index() / PAGE_ACCOUNTS)?.as_ref()?;
        Some(page[account.index() % PAGE_ACCOUNTS]).filter(|&balance| balance != NOT_KEPT)
    }

    /// Adds to an account that is kept, modulo 2^64.
    pub fn add(&mut self, account: AccountId, amount: i64) {
        let balance = self.slot(account).expect("it is kept");
        *balance = balance.wrapping_add_signed(amount);
    }

    fn slot(&mut self, account: AccountId) -> Option<&mut u64> {
        let page = self.pages.get_mut(account.index() / PAGE_ACCOUNTS)?.as_mut()?;
        Some(&mut page[account.index() % PAGE_ACCOUNTS])
    }

    pub fn iter(&self) -> impl Iterator<Item = (AccountId, u64)> {
        let pages =
            self.pages.iter().enumerate().filter_map(|(at, page)| Some((at, page.as_ref()?)));
        pages
            .flat_map(|(at, page)| (at * PAGE_ACCOUNTS..).zip(page.iter().copied()))
            .filter(|&(_, balance)| balance != NOT_KEPT)
            .map(|(account, balance)| (AccountId(account as u32), balance))
    }

    /// Gives every account, which must be kept at zero, its balance at `cut`.
    pub fn load(&mut self, database: &mut dyn Database, cut: Cut) -> Result<(), Error> {
        const BROUGHT: &str = "SELECT account, balance FROM brought_forward
            WHERE period = $1 AND account >= $2 AND account < $3";
        const ENTERED: &str = "SELECT account, balance FROM entries
            WHERE period = $1 AND account >= $2 AND account < $3 AND position < $4
            ORDER BY account, position";
        let first = last_brought_forward(database, cut.period)?;
        for (start, end) in self.spans() {
            let mut set = |row: &[Value]| {
                let slot = self.slot(AccountId(row[0].unsigned() as u32));
                if let Some(balance) = slot.filter(|balance| **balance != NOT_KEPT) {
                    *balance = row[1].unsigned();
                }
                Ok(())
            };
            database.each(BROUGHT, &row![first, start, end], &mut set)?;
            for period in first..=cut.period {
                database.each(ENTERED, &row![period, start, end, cut.position.0], &mut set)?;
            }
        }
        Ok(())
    }

    /// Ranges of numbers that cover every account that is kept.
    fn spans(&self) -> Vec<(u64, u64)> {
        let (mut spans, mut start) = (Vec::new(), 0);
        for pages in self.pages.chunk_by(|one, next| one.is_some() == next.is_some()) {
            let end = start + (pages.len() * PAGE_ACCOUNTS) as u64;
            spans.extend(pages[0].is_some().then_some((start, end)));
            start = end;
        }
        spans
    }
}

/// The last period, up to `period`, into which balances were brought forward.
pub(crate) fn last_brought_forward(database: &mut dyn Database, period: u64) -> Result<u64, Error> {
    let sql = "SELECT period FROM brought_forward WHERE period <= $1 ORDER BY period DESC LIMIT 1";
    Ok(database.one(sql, &row![period])?.map_or(0, |row| row[0].unsigned()))
}

/// One account's balance at `cut`. Unlike [`Balances::load`], it reads one entry at most.
pub(crate) fn balance_at(
    database: &mut dyn Database,
    account: AccountId,
    cut: Cut,
) -> Result<u64, Error> {
    const LAST_ENTRY: &str = "SELECT balance FROM entries
        WHERE period = $1 AND account = $2 AND position < $3 ORDER BY position DESC LIMIT 1";
    const BROUGHT: &str = "SELECT balance FROM brought_forward WHERE period = $1 AND account = $2";
    let first = last_brought_forward(database, cut.period)?;
    for period in (first..=cut.period).rev() {
        if let Some(row) = database.one(LAST_ENTRY, &row![period, account.0, cut.position.0])? {
            return Ok(row[0].unsigned());
        }
    }
    Ok(database.one(BROUGHT, &row![first, account.0])?.map_or(0, |row| row[0].unsigned()))
}
