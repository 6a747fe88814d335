//! The transactions of a netting cycle. A venue debits only its own accounts, its cosigner's and the
//! maker's.

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, RngExt};
use rand_distr::Distribution;
use tidewater_types::{AccountId, Posting, Transaction};

use super::books::{ASSETS, Book, Books, CASH, MAKER, Pool};
use super::cycles::{Cycle, weight};

/// Amounts are 1 to 10^6, evenly over the orders of magnitude.
const AMOUNT_DIGITS: f64 = 6.0;
/// A short maker takes in only small amounts, so that its balance stays near the median debit.
const SHORT_MAKER_CREDIT_DIGITS: f64 = 2.8;
/// The share of sweeps that read a short maker.
const MAKER_SWEEPS: f64 = 0.1;

/// Draws transactions for any venue.
pub struct Mix {
    books: Vec<Book>,
    venues: WeightedIndex<f64>,
    short_maker: bool,
}

impl Mix {
    pub fn new(Books(books): Books, short_maker: bool) -> Self {
        let venues =
            WeightedIndex::new((0..books.len()).map(weight)).expect("weights are positive");
        Self { books, venues, short_maker }
    }

    pub fn draw(&self, cycle: &Cycle, rng: &mut impl Rng) -> Transaction {
        let book = &self.books[cycle.venue.index()];
        let seller = cycle.cosigner.map_or(book, |cosigner| &self.books[cosigner.index()]);
        Transaction::Settle(match rng.random_range(0..100) {
            0..40 => self.cash_leg(book, self.any_book(rng), rng).into(),
            40..90 => self.delivery_against_payment(book, seller, rng),
            90..96 => self.between(book, self.any_book(rng), |book| &book.credit_lines, rng).into(),
            96..99 => return self.sweep(book, rng),
            _ => self.net(book, rng),
        })
    }

    /// Payments and deliveries are 90 of every 100 transactions. Of those 90, 30 touch the maker
    /// and 1 is paid from an account that can seldom afford it.
    fn cash_leg(&self, own: &Book, payee: &Book, rng: &mut impl Rng) -> [Posting; 2] {
        let customer = |book: &Book, rng: &mut _| book.customers[CASH].draw(rng);
        match rng.random_range(0..90) {
            0..15 => transfer(MAKER, customer(own, rng), amount(AMOUNT_DIGITS, rng)),
            15..30 => {
                let digits =
                    if self.short_maker { SHORT_MAKER_CREDIT_DIGITS } else { AMOUNT_DIGITS };
                transfer(customer(own, rng), MAKER, amount(digits, rng))
            }
            30 => transfer(own.thin.draw(rng), customer(payee, rng), amount(AMOUNT_DIGITS, rng)),
            _ => self.between(own, payee, |book| &book.customers[CASH], rng),
        }
    }

    fn delivery_against_payment(
        &self,
        buyer: &Book,
        seller: &Book,
        rng: &mut impl Rng,
    ) -> Vec<Posting> {
        let security = rng.random_range(CASH + 1..ASSETS.len());
        let delivery = self.between(seller, buyer, |book| &book.customers[security], rng);
        [self.cash_leg(buyer, seller, rng), delivery].concat()
    }

    fn sweep(&self, book: &Book, rng: &mut impl Rng) -> Transaction {
        let reads_maker = self.short_maker && rng.random_bool(MAKER_SWEEPS);
        let from = if reads_maker { MAKER } else { book.credit_lines.draw(rng) };
        Transaction::Sweep { from, to: book.treasury, keep: amount(AMOUNT_DIGITS, rng) }
    }

    /// Sixteen postings: a debit and a credit in each asset.
    fn net(&self, book: &Book, rng: &mut impl Rng) -> Vec<Posting> {
        let leg =
            |asset| self.between(book, self.any_book(rng), |book| &book.customers[asset], rng);
        (0..ASSETS.len()).flat_map(leg).collect()
    }

    /// A transfer from one of `own`'s accounts to a different account of the same kind.
    fn between<'a>(
        &'a self,
        own: &'a Book,
        mut payee: &'a Book,
        pool: impl Fn(&Book) -> &Pool,
        rng: &mut impl Rng,
    ) -> [Posting; 2] {
        let from = pool(own).draw(rng);
        loop {
            let to = pool(payee).draw(rng);
            if to != from {
                return transfer(from, to, amount(AMOUNT_DIGITS, rng));
            }
            if !pool(payee).has_two() {
                payee = self.any_book(rng);
            }
        }
    }

    /// Venues are paid in proportion to what they pay, so none is drained.
    fn any_book(&self, rng: &mut impl Rng) -> &Book {
        &self.books[self.venues.sample(rng)]
    }
}

fn amount(digits: f64, rng: &mut impl Rng) -> i64 {
    10f64.powf(rng.random_range(0.0..digits)) as i64
}

fn transfer(from: AccountId, to: AccountId, amount: i64) -> [Posting; 2] {
    [Posting { account: from, delta: -amount }, Posting { account: to, delta: amount }]
}
