//! What the ledger keeps of the genesis: its limits, and the opening balances.

use std::ops::Range;

use tidewater_types::Genesis;

#[derive(Clone)]
pub(crate) struct Opening {
    pub assets: usize,
    pub venues: usize,
    pub open_quota: u64,
    /// For each range of accounts, its end and the balance that they start with. Those of a file
    /// count as starting empty, so that a snapshot can be read without the file.
    ranges: Vec<(usize, u64)>,
}

impl Opening {
    pub fn new(genesis: &Genesis) -> Self {
        let ranges = genesis.accounts.iter().scan(0, |end, range| {
            *end += range.count as usize;
            Some((*end, range.balance))
        });
        let listed = genesis.accounts_file.map(|file| (file.count as usize, 0));
        Self {
            assets: genesis.assets.len(),
            venues: genesis.venues.len(),
            open_quota: genesis.open_quota,
            ranges: ranges.chain(listed).collect(),
        }
    }

    /// How many accounts there are at genesis.
    pub fn accounts(&self) -> usize {
        self.ranges.last().map_or(0, |&(end, _)| end)
    }

    /// How many accounts there can be, until a decree allows more.
    pub fn capacity(&self) -> usize {
        self.accounts() + self.venues * self.open_quota as usize
    }

    /// Fills `out` with what `accounts` started with. Those opened later started with nothing.
    pub fn balances(&self, accounts: Range<usize>, out: &mut Vec<u64>) {
        out.clear();
        let first = self.ranges.partition_point(|&(end, _)| end <= accounts.start);
        for &(end, balance) in &self.ranges[first..] {
            out.resize(end.min(accounts.end) - accounts.start, balance);
            if end >= accounts.end {
                break;
            }
        }
        out.resize(accounts.len(), 0);
    }
}
