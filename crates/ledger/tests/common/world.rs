//! A seeded ledger in which a few accounts, with scarce or extreme funds, do all the business.

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_types::api::BatchJson;
use tidewater_types::protocol::CYCLE_NONCES;
use tidewater_types::{
    AccountId, AssetId, Batch, Digest, Genesis, Mandates, Net, Nonce, Part, Pledge, Posting,
    Restriction, RoomChange, Transaction, VenueId,
};

use super::{NOW, batch, cosigned, genesis, range, terms, with_part};

/// Enough for a keeper that does not sign, a batch's venue, and two cosigners.
const VENUES: u16 = 4;
const HUGE: i64 = i64::MAX;

pub struct World {
    pub genesis: Genesis,
    pub rng: ChaCha8Rng,
    /// The accounts that transactions name, by asset.
    cast: Vec<Vec<AccountId>>,
    next_nonces: [u64; VENUES as usize],
    /// One in this many choices is an odd one: a stranger, an extreme amount, an amendment.
    odd_one_in: u32,
    /// The meters that the first batches open, by keeper. One world in four has none to start with.
    meters: [Vec<AccountId>; VENUES as usize],
    /// Those batches, until they are given out.
    opening: Vec<Batch>,
    has_nets: bool,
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
        let (next_nonces, meters, opening) = Default::default();
        let mut world =
            Self { genesis, rng, cast, next_nonces, odd_one_in, meters, opening, has_nets: false };
        let capped_share = *[0.0, 0.1, 0.5, 0.9].choose(&mut world.rng).unwrap();
        world.open_meters(capped_share, scarce as i64);
        world
    }

    /// The same under protocol 9's rules.
    pub fn of_protocol_9(seed: u64, gap: u32) -> Self {
        let mut world = Self::new(seed, gap);
        world.genesis.protocol_version = 9;
        world
    }

    /// The same with all of protocol 10: nets, issues, redemptions and pledges.
    pub fn with_nets(seed: u64, gap: u32) -> Self {
        let mut world = Self::new(seed, gap);
        world.has_nets = true;
        for (asset, issuer) in world.genesis.assets.iter_mut().zip(0..VENUES) {
            asset.issuer = Some(VenueId(issuer));
        }
        world
    }

    /// Has each keeper cap that share of the other venues on its busy accounts, in one batch.
    fn open_meters(&mut self, share: f64, scarce: i64) {
        let mut meter = AccountId(self.genesis.account_count() as u32);
        let mut first = 0;
        let keepers = self.genesis.accounts.iter().map(|range| {
            first += range.count;
            (AccountId(first - range.count), range.venue)
        });
        let busy: Vec<_> = keepers.step_by(2).collect();
        for keeper in (0..VENUES).map(VenueId) {
            let mut transactions = vec![Transaction::Noop {}];
            for &(account, _) in busy.iter().filter(|(_, venue)| *venue == keeper) {
                for venue in (0..VENUES).map(VenueId).filter(|&venue| venue != keeper) {
                    if self.rng.random_bool(share) {
                        let room = RoomChange::set(meter, self.rng.random_range(0..4 * scarce));
                        transactions
                            .extend([Transaction::Cap { account, venue }, Transaction::Room(room)]);
                        self.meters[keeper.index()].push(meter);
                        meter.0 += 1;
                    }
                }
            }
            self.next_nonces[keeper.index()] = transactions.len() as u64;
            self.opening.push(batch(terms(keeper.0, 0), &transactions));
        }
        self.genesis.open_quota += self.meters.iter().map(Vec::len).max().unwrap() as u64;
    }

    /// Batches of `transactions` in all. Some are to be dropped.
    pub fn batches(&mut self, mut transactions: usize) -> Vec<Batch> {
        let longest = *[1, 10, 300, 1024].choose(&mut self.rng).unwrap();
        let mut batches = std::mem::take(&mut self.opening);
        while transactions > 0 {
            let count = self.rng.random_range(1..=transactions.min(longest));
            transactions -= count;
            let venue = self.rng.random_range(0..VENUES);
            let is_net = self.has_nets && self.rng.random_bool(0.5);
            let next = &mut self.next_nonces[usize::from(venue)];
            let nonces = if is_net { 1 } else { count as u64 };
            let mut terms = terms(venue, std::mem::replace(next, *next + nonces));
            match self.rng.random_range(0..60) {
                0 => terms.deadline = Some((NOW - 1).into()),
                1 => terms.first_nonce = Nonce(self.rng.random_range(0..*next + 5)),
                2 | 3 => terms.after = Some(Nonce(self.rng.random_range(0..*next + 5))),
                _ => {}
            }
            let share = *[0.0, 0.0, 0.5].choose(&mut self.rng).unwrap();
            let others = (0..VENUES).filter(|&other| other != venue && self.rng.random_bool(share));
            let cosigners: Vec<_> = others.collect();
            let transactions: Vec<_> = if is_net {
                vec![self.net(count).into()]
            } else {
                (0..count).map(|_| self.transaction(venue)).collect()
            };
            batches.push(cosigned(terms, &cosigners, &transactions));
            // Further slices, most of which join the one before.
            while is_net && self.rng.random_ratio(1, 3) {
                terms.after = Some(terms.first_nonce).filter(|_| self.rng.random_ratio(7, 8));
                let next = &mut self.next_nonces[usize::from(venue)];
                terms.first_nonce = Nonce(std::mem::replace(next, *next + 1));
                let cosigners = if self.rng.random_ratio(7, 8) { &cosigners[..] } else { &[] };
                batches.push(cosigned(terms, cosigners, &[self.net(count.min(20)).into()]));
            }
            if is_net && self.rng.random_ratio(1, 4) {
                batches.extend(self.slices(venue));
            }
        }
        batches
    }

    /// The slices of one net. Now and then one is missing, late, repeated or out of its place.
    fn slices(&mut self, venue: u16) -> Vec<Batch> {
        let (count, mut slices) = (self.rng.random_range(1..5), Vec::new());
        for index in 0..count {
            let next = &mut self.next_nonces[usize::from(venue)];
            let mut terms = terms(venue, std::mem::replace(next, *next + 1));
            terms.deadline = Some((NOW - u64::from(self.rng.random_ratio(1, 20))).into());
            let net = batch(terms, &[self.net(5).into()]);
            let slice = super::sliced(&net, index, count);
            match self.rng.random_range(0..20) {
                0 => {}
                1 => slices.push(net),
                2 => slices.extend([slice.clone(), slice]),
                3 => slices.insert(0, slice),
                _ => slices.push(slice),
            }
        }
        slices
    }

    /// Parts of cycles, trades and withdrawals, which fight over a few numbers from `first` on.
    pub fn numbered(&mut self, first: u64, count: usize) -> Vec<Batch> {
        let one = |_| {
            let (venue, numbers) = (self.rng.random_range(0..VENUES), first..first + 6);
            let (start, count) = (self.rng.random_range(0..3), self.rng.random_range(1..3));
            let rest = CYCLE_NONCES - start - count;
            let spares = [0, 0, 0, rest, rest, rest - 1, rest + 1, rest + CYCLE_NONCES];
            let share = *[0.0, 0.0, 0.5].choose(&mut self.rng).unwrap();
            let others = (0..VENUES).filter(|&other| other != venue && self.rng.random_bool(share));
            let cosigners: Vec<_> = others.collect();
            let part = Part {
                cycle: Digest([self.rng.random_range(0..2); 32]),
                spare: *spares.choose(&mut self.rng).unwrap(),
                numbers: cosigners.iter().map(|_| self.rng.random_range(numbers.clone())).collect(),
            };
            let part = self.rng.random_ratio(9, 10).then_some(part);
            let mut terms = terms(venue, self.rng.random_range(numbers) * CYCLE_NONCES + start);
            terms.after = self.rng.random_ratio(1, 10).then_some(terms.first_nonce - 1);
            let transactions: Vec<_> = (0..count).map(|_| self.transaction(venue)).collect();
            with_part(terms, part, &cosigners, &transactions)
        };
        (0..count).map(one).collect()
    }

    /// The same, mixed with withdrawals of those numbers and revocations of read keys.
    pub fn numbered_and_ended(&mut self, first: u64, count: usize) -> Vec<Batch> {
        let mut batches = self.numbered(first, count);
        for _ in 0..count {
            let (venue, id) =
                (self.rng.random_range(0..VENUES), first + self.rng.random_range(0..6));
            let batch = match self.rng.random_range(0..4) {
                3 => super::revocation(venue, id * CYCLE_NONCES, [self.rng.random_range(0..9); 32]),
                more => {
                    let mut json = BatchJson::from(&super::withdrawal(venue, id..=id + more));
                    // One that skips the first nonces can meet a number that is open.
                    if let Some(part) = json.part.as_mut().filter(|_| id % 3 == 1) {
                        (json.first_nonce, part.spare) = (json.first_nonce + 8, part.spare - 8);
                    }
                    // Under another `signing` it bars numbers all the same, but passes no bar.
                    let signing = Some(1).filter(|_| id % 3 == 0).or(json.signing);
                    BatchJson { signing, ..json }.try_into().unwrap()
                }
            };
            batches.insert(self.rng.random_range(0..=batches.len()), batch);
        }
        batches
    }

    /// So many trades. Some undo or repeat an earlier one, so that even extreme amounts net.
    pub fn net(&mut self, count: usize) -> Net {
        let mut net = Net::default();
        while net.trade_count() < count {
            let trade = if net.trade_count() > 0 && self.rng.random_ratio(1, 4) {
                let earlier = net.trade(self.rng.random_range(0..net.trade_count())).postings;
                let sign = if self.rng.random() { 1 } else { -1 };
                let again = |one: &Posting| Posting { delta: sign * one.delta, ..*one };
                Transaction::Settle(earlier.iter().map(again).collect())
            } else {
                self.settle()
            };
            // Postings that cancel leave a `noop`, which is no trade.
            net.push(&trade.into()).ok();
        }
        net
    }

    fn odd(&mut self) -> bool {
        self.rng.random_ratio(1, self.odd_one_in)
    }

    fn transaction(&mut self, signer: u16) -> Transaction {
        let asset = self.rng.random_range(0..self.cast.len());
        let [a, b] = self.pair(asset);
        // Rare in some worlds, so that most batches there still run in parallel.
        if self.has_nets && self.odd() && self.odd() {
            let amount = self.amount();
            return if self.rng.random() {
                Transaction::Issue { account: a, amount }
            } else {
                Transaction::Redeem { account: a, amount }
            };
        }
        if self.has_nets && self.odd() && self.rng.random_ratio(1, 20) {
            let venue = VenueId(self.rng.random_range(0..=VENUES));
            let until = NOW + self.rng.random_range(0..3) - 1;
            return Transaction::Restrict {
                account: a,
                to: Restriction::Pledged(Pledge::new(venue, until)),
            };
        }
        if self.odd() {
            let venue = VenueId(self.rng.random_range(0..=VENUES));
            return match self.rng.random_range(0..10) {
                0 => Transaction::Open { asset: AssetId(self.rng.random_range(0..3)) },
                1 | 2 => Transaction::Mandate { account: a, venue, allow: self.rng.random() },
                3 | 4 => Transaction::Funder { account: a, from: Some(b) },
                5 => Transaction::Funder { account: a, from: None },
                6 => Transaction::Cap { account: a, venue },
                7 => {
                    // Mostly lifted, or soon every account would be closed.
                    let to = match self.rng.random_range(0..16) {
                        0 => Restriction::All,
                        1 => Restriction::Debits,
                        _ => Restriction::None,
                    };
                    Transaction::Restrict { account: a, to }
                }
                8 => self.room(b),
                _ => Transaction::Noop {},
            };
        }
        if self.rng.random_ratio(1, 20)
            && let Some(&meter) = self.meters[usize::from(signer)].choose(&mut self.rng)
        {
            return self.room(meter);
        }
        if self.rng.random_ratio(1, 12) {
            return Transaction::Sweep { from: a, to: b, keep: self.amount() - 1 };
        }
        self.settle()
    }

    fn room(&mut self, meter: AccountId) -> Transaction {
        let amount = self.amount();
        Transaction::Room(match self.rng.random_range(0..8) {
            0 => RoomChange::set(meter, HUGE - amount),
            1 | 2 => RoomChange::set(meter, amount - 1),
            3 | 4 => RoomChange::add(meter, 1 - amount),
            _ => RoomChange::add(meter, amount),
        })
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
