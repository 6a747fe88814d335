//! A seeded ledger in which a few accounts, with scarce or extreme funds, do all the business.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::{
    AccountId, AssetId, Batch, Genesis, Mandates, Nonce, Posting, Transaction, VenueId,
};

use super::{NOW, batch, genesis, range, terms};

const VENUES: u16 = 3;
const HUGE: i64 = i64::MAX;

pub struct World {
    pub genesis: Genesis,
    pub rng: ChaCha8Rng,
    /// The accounts that transactions name, by asset.
    cast: Vec<Vec<AccountId>>,
    next_nonces: [u64; VENUES as usize],
    /// One in this many choices is an odd one: a stranger, an extreme amount, an amendment.
    odd_one_in: u32,
}

impl World {
    /// Between the busy accounts lie up to `gap` idle ones, which spread them over the shards.
    pub fn new(seed: u64, gap: u32) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let assets = *[1, 2, 2, 3, 11].choose(&mut rng).unwrap();
        let busy = *[3, 6, 20, 60, 200].choose(&mut rng).unwrap();
        let scarce = *[2, 12, 40, 300].choose(&mut rng).unwrap();
        let (mut ranges, mut cast, mut next) = (Vec::new(), vec![Vec::new(); assets], 0);
        for index in 0..busy.max(2 * assets) {
            let asset = index % assets;
            // Each asset's first account may hold nearly all that an asset can have.
            let whale = index < assets && rng.random_bool(0.5);
            let balance = if whale { (1 << 63) - (1 << 32) } else { rng.random_range(0..scarce) };
            let mut account = range(1, asset as u16, rng.random_range(0..VENUES), balance);
            account.mandates = match rng.random_range(0..8) {
                0 => None,
                1 => Some(Mandates::Venues(vec![VenueId(rng.random_range(0..VENUES))])),
                _ => Some(Mandates::All),
            };
            account.funder = cast[asset].choose(&mut rng).copied().filter(|_| rng.random());
            cast[asset].push(AccountId(next));
            let idle = rng.random_range(0..=gap * 200 / busy as u32);
            ranges.extend([account, range(idle, 0, 0, rng.random_range(0..3))]);
            next += 1 + idle;
        }
        let genesis = genesis(VENUES.into(), assets, rng.random_range(0..60), ranges);
        let odd_one_in = *[4, 20, 200].choose(&mut rng).unwrap();
        Self { genesis, rng, cast, next_nonces: [0; _], odd_one_in }
    }

    /// Batches of `transactions` in all. Some are to be dropped.
    pub fn batches(&mut self, mut transactions: usize) -> Vec<Batch> {
        let longest = *[1, 10, 300, 1024].choose(&mut self.rng).unwrap();
        let mut batches = Vec::new();
        while transactions > 0 {
            let count = self.rng.random_range(1..=transactions.min(longest));
            transactions -= count;
            let venue = self.rng.random_range(0..VENUES);
            let next = &mut self.next_nonces[usize::from(venue)];
            let mut terms = terms(venue, std::mem::replace(next, *next + count as u64));
            match self.rng.random_range(0..60) {
                0 => terms.valid_until = NOW - 1,
                1 => terms.first_nonce = Nonce(self.rng.random_range(0..*next + 5)),
                2 | 3 => terms.after = Some(Nonce(self.rng.random_range(0..*next + 5))),
                _ => {}
            }
            batches.push(batch(terms, &(0..count).map(|_| self.transaction()).collect::<Vec<_>>()));
        }
        batches
    }

    fn odd(&mut self) -> bool {
        self.rng.random_ratio(1, self.odd_one_in)
    }

    fn transaction(&mut self) -> Transaction {
        let asset = self.rng.random_range(0..self.cast.len());
        let [a, b] = self.pair(asset);
        if self.odd() {
            let venue = VenueId(self.rng.random_range(0..=VENUES));
            return match self.rng.random_range(0..7) {
                0 => Transaction::Open { asset: AssetId(self.rng.random_range(0..3)) },
                1 | 2 => Transaction::Mandate { account: a, venue, allow: self.rng.random() },
                3 | 4 => Transaction::Funder { account: a, from: Some(b) },
                5 => Transaction::Funder { account: a, from: None },
                _ => Transaction::Noop {},
            };
        }
        if self.rng.random_ratio(1, 12) {
            return Transaction::Sweep { from: a, to: b, keep: self.amount() - 1 };
        }
        self.settle()
    }

    /// Transfers that are netted by account, so that it balances unless an odd choice spoils it.
    fn settle(&mut self) -> Transaction {
        let mut postings: Vec<Posting> = Vec::new();
        for _ in 0..*[1, 1, 1, 1, 1, 2, 2, 2, 3, 12].choose(&mut self.rng).unwrap() {
            let asset = self.rng.random_range(0..self.cast.len());
            let amount = self.amount();
            for (account, delta) in self.pair(asset).into_iter().zip([-amount, amount]) {
                match postings.iter_mut().find(|posting| posting.account == account) {
                    Some(posting) => posting.delta = posting.delta.saturating_add(delta).max(-HUGE),
                    None => postings.push(Posting { account, delta }),
                }
            }
        }
        postings.retain(|posting| posting.delta != 0);
        if self.rng.random() {
            postings.shuffle(&mut self.rng);
        }
        if postings.len() < 2 { Transaction::Noop {} } else { Transaction::Settle(postings) }
    }

    fn pair(&mut self, asset: usize) -> [AccountId; 2] {
        loop {
            let pair = [self.account(asset), self.account(asset)];
            if pair[0] != pair[1] {
                return pair;
            }
        }
    }

    fn account(&mut self, asset: usize) -> AccountId {
        if !self.odd() {
            return *self.cast[asset].choose(&mut self.rng).unwrap();
        }
        let first_opened = self.genesis.account_count() as u32;
        AccountId(match self.rng.random_range(0..8) {
            0 => u32::MAX,
            1 | 2 => self.rng.random_range(0..first_opened),
            _ => first_opened + self.rng.random_range(0..=self.genesis.open_quota as u32 * 3),
        })
    }

    fn amount(&mut self) -> i64 {
        if self.odd() {
            *[HUGE, HUGE - (1 << 33), HUGE / 2, HUGE / 3].choose(&mut self.rng).unwrap()
        } else {
            self.rng.random_range(1..8)
        }
    }
}
