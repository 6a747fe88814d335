//! Walking through the transactions of a stretch of a block, in order.

use tidewater_types::{AccountId, Signers, Transaction, TransactionRef, Unpacked};

/// Where a transaction is in its stretch. Places compare in the committed order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    /// Which of its batches.
    pub batch: u32,
    /// Which transaction of that batch.
    pub index: u32,
}

/// Consecutive transactions, each with its place and its signers.
#[derive(Clone)]
pub struct Cursor<'a> {
    batches: &'a [Unpacked],
    next: Place,
    left: usize,
}

impl<'a> Cursor<'a> {
    /// Every transaction of `batches`.
    pub fn new(batches: &'a [Unpacked]) -> Self {
        let left = batches.iter().map(Unpacked::count).sum();
        Self { batches, next: Place::default(), left }
    }

    /// Takes off the first `count` transactions, or all that are left.
    pub fn split_off_front(&mut self, count: usize) -> Self {
        let front = Self { left: count.min(self.left), ..*self };
        let mut index = self.next.index as usize + front.left;
        while let Some(batch) = self.batches.get(self.next.batch as usize)
            && index >= batch.count()
        {
            index -= batch.count();
            self.next.batch += 1;
        }
        self.next.index = index as u32;
        self.left -= front.left;
        front
    }

    /// The signers and the transaction at any place in the stretch.
    #[inline(always)]
    pub fn at(&self, place: Place) -> (&'a Signers, TransactionRef<'a>) {
        let batch = &self.batches[place.batch as usize];
        (batch.signers(), batch.transaction(place.index as usize))
    }

    /// Starts loading what [`Self::at`] reads.
    #[inline]
    pub fn prefetch(&self, place: Place) {
        self.batches[place.batch as usize].prefetch_one(place.index as usize);
    }

    /// Starts loading its transactions, which were decoded long ago and on another core.
    pub fn prefetch_all(&self) {
        let (mut start, mut left) = (self.next.index as usize, self.left);
        for batch in &self.batches[self.next.batch as usize..] {
            let count = left.min(batch.count() - start);
            if count == 0 {
                return;
            }
            batch.prefetch(start..start + count);
            (start, left) = (0, left - count);
        }
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = (Place, &'a Signers, TransactionRef<'a>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        let place = self.next;
        let (signers, transaction) = self.at(place);
        self.next.index += 1;
        if self.next.index as usize == self.batches[place.batch as usize].count() {
            self.next = Place { batch: place.batch + 1, index: 0 };
        }
        Some((place, signers, transaction))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Cursor<'_> {}

/// Names the accounts of transactions a little before they run, so that they can be prefetched.
pub struct Lookahead<'a> {
    ahead: Cursor<'a>,
    owed: usize,
}

impl<'a> Lookahead<'a> {
    /// Transactions between a prefetch and its use: they take longer than one trip to memory.
    const DISTANCE: usize = 12;

    /// Looks ahead of `transactions`.
    pub fn new(transactions: Cursor<'a>) -> Self {
        Self { ahead: transactions, owed: Self::DISTANCE }
    }

    /// Calls `warm` with the accounts that come into view. To be called before each transaction.
    #[inline(always)]
    pub fn advance(&mut self, warm: impl Fn(AccountId)) {
        self.advance_by_use(|account, _| warm(account));
    }

    /// The same, and it also says whether the account's balance is likely to be read.
    #[inline(always)]
    pub fn advance_by_use(&mut self, warm: impl Fn(AccountId, bool)) {
        for _ in 0..std::mem::replace(&mut self.owed, 1) {
            match self.ahead.next() {
                Some((_, _, Transaction::Settle(postings))) => {
                    postings.iter().for_each(|posting| warm(posting.account, posting.delta < 0));
                }
                Some((_, _, other)) => other.for_each_account(|account| warm(account, true)),
                None => {}
            }
        }
    }
}
