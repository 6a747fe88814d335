//! A pledge is in force until the first header past its end, and never again.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::{Block, Listing, Restore, State, reference};
use tidewater_types::*;

use crate::common::council::{key, with_council};
use crate::common::{batch, genesis, range, terms};

const KEEPER: u16 = 0;
const PLEDGEE: u16 = 1;
/// The keeper's accounts fill three pages, and part of a fourth.
const ACCOUNTS: u32 = 3 * 1024 + 100;
/// Every debit goes to this account of the pledgee's.
const SINK: AccountId = AccountId(ACCOUNTS);

/// A ledger, beside all that the promise says of it.
struct Run {
    chain: Chain,
    state: State,
    last: Header,
    setbacks: u64,
    nonces: [u64; 2],
    /// The end of each pledge that no header has passed.
    in_force: BTreeMap<AccountId, Timestamp>,
}

impl Run {
    fn new(version: u32) -> Self {
        let accounts = vec![range(ACCOUNTS, 0, KEEPER, 1 << 20), range(1, 0, PLEDGEE, 0)];
        let genesis =
            Genesis { protocol_version: version, ..with_council(genesis(2, 1, 1000, accounts)) };
        let (state, none) = (State::genesis(&genesis), Digest::default());
        let last = Header {
            height: Height(1),
            previous: none,
            timestamp: Timestamp(1000),
            first_position: Position(0),
            transactions: 0,
            order: none,
            results: none,
            state: none,
            resume: none,
            extension: None,
        };
        let chain = Chain::new(genesis).unwrap();
        Self { chain, state, last, setbacks: 0, nonces: [0; 2], in_force: BTreeMap::new() }
    }

    /// Runs a height of one venue's transactions, and gives their outcomes.
    fn height(&mut self, ms: Timestamp, venue: u16, sent: &[Transaction]) -> Vec<&'static str> {
        self.setbacks += u64::from(ms < self.last.timestamp);
        let nonce = &mut self.nonces[usize::from(venue)];
        let batches = Vec::from_iter(sent.chunks(1024).map(|chunk| {
            let terms = BatchTerms { deadline: None, ..terms(venue, *nonce) };
            *nonce += chunk.len() as u64;
            batch(terms, chunk)
        }));
        let time = Time { setbacks: self.setbacks, ms };
        let block = Block { time, first_position: Position(0), batches: &batches };
        let root_before = self.state.root();
        let (executed, undo) = self.state.with_undo(|state| reference::execute(state, block));
        assert_eq!(self.state.before(&[&undo], |_| ()).0, root_before, "the height is undone");
        (self.last.timestamp, self.last.state) = (ms, self.state.root());
        self.in_force.retain(|_, until| ms <= *until);
        executed.results.iter().flat_map(|it| it.outcomes.iter()).map(|it| it.code()).collect()
    }

    fn pledge(&mut self, ms: Timestamp, accounts: &[AccountId], until: Timestamp) {
        let to = Restriction::Pledged(Pledge::new(VenueId(PLEDGEE), until));
        let pledges = accounts.iter().map(|&account| Transaction::Restrict { account, to });
        let open = Transaction::Open { asset: AssetId(0) };
        let outcomes = self.height(ms, KEEPER, &Vec::from_iter(pledges.chain([open])));
        for (account, outcome) in accounts.iter().zip(outcomes) {
            if self.in_force.contains_key(account) {
                assert_eq!(outcome, "not_authorised");
            } else if until < ms {
                assert_eq!(outcome, "pledge_lapsed");
            } else {
                assert_eq!(outcome, "ok");
                self.in_force.insert(*account, until);
            }
        }
    }

    /// Only the pledgee can debit an account whose pledge is in force, and only the keeper any other.
    fn debit(&mut self, ms: Timestamp, venue: u16, accounts: &[AccountId]) {
        let debits = Vec::from_iter(accounts.iter().copied().map(debit));
        for (account, outcome) in accounts.iter().zip(self.height(ms, venue, &debits)) {
            let may = self.in_force.contains_key(account) == (venue == PLEDGEE);
            assert_eq!(outcome, if may { "ok" } else { "not_authorised" }, "account {account}");
        }
    }

    /// Goes on from a checkpoint. It is still being written when the clock is set back to zero.
    fn restore(&mut self) {
        self.last.state = self.state.root();
        let manifest = self.state.begin_checkpoint(&self.last);
        let mut restore = Restore::of_checkpoint(&self.chain, &self.last, &manifest).unwrap();
        let time = Time { setbacks: self.setbacks + 1, ms: Timestamp(0) };
        let block = Block { time, first_position: Position(0), batches: &[] };
        reference::execute(&mut self.state, block);
        while let Some((index, piece)) = self.state.next_piece() {
            restore.add(index, &piece).unwrap();
        }
        self.state = restore.finish().unwrap();
    }

    /// Goes on as a successor chain, which knows no earlier header.
    fn export(&mut self) {
        self.state.clear_lapsed_pledges();
        let file = AccountsFile { digest: Digest::default(), count: self.state.account_count() };
        let old = self.chain.genesis().clone();
        let genesis = Genesis { accounts: Vec::new(), accounts_file: Some(file), ..old };
        let mut listing = Listing::new(&genesis);
        for id in (0..file.count).map(AccountId) {
            listing.push(self.state.profiles().get(id).unwrap(), self.state.balance(id)).unwrap();
        }
        (self.state, self.chain) = (listing.finish().unwrap(), Chain::new(genesis).unwrap());
    }

    fn migrate(&mut self) {
        let extension = self.chain.extension_after(None, &Frontier::default());
        let plan = Plan::after(&self.chain, Header { extension, ..self.last });
        let sign = |number: u8| plan.sign(&self.chain, key(number.into()));
        let validators = (0..4).map(|id| (ValidatorId(id.into()), sign(id))).collect();
        let councillors = (0..2).map(|at| (at, sign(4 + at))).collect();
        self.chain.follow(HandOver { plan, validators, councillors }.into()).unwrap();
        self.state.enter_epoch(&self.chain.latest());
    }
}

fn debit(account: AccountId) -> Transaction {
    Transaction::Settle(vec![Posting { account, delta: -1 }, Posting { account: SINK, delta: 1 }])
}

/// A few accounts, a stretch of them, or every other one of a stretch.
fn some_accounts(dice: &mut ChaCha8Rng) -> Vec<AccountId> {
    let first = dice.random_range(0..ACCOUNTS / 2);
    let step = [1, 2, 500][dice.random_range(0..3)];
    (first..dice.random_range(first..ACCOUNTS) + 1).step_by(step).map(AccountId).collect()
}

#[test]
fn whatever_the_clocks_and_checkpoints_no_pledge_acts_after_a_header_has_passed_it() {
    for seed in 0..30 {
        println!("seed {seed}");
        let (mut run, dice) = (Run::new(protocol::VERSION), &mut ChaCha8Rng::seed_from_u64(seed));
        for _ in 0..60 {
            let ms = Timestamp(dice.random_range(1000..1012));
            match dice.random_range(0..10) {
                0..3 => run.pledge(ms, &some_accounts(dice), ms + dice.random_range(0..8) - 1),
                3..6 => run.debit(ms, dice.random_range(0..2), &some_accounts(dice)),
                6 | 7 => _ = run.height(ms, KEEPER, &[]),
                8 => run.restore(),
                _ => run.export(),
            }
        }
    }
}

#[test]
fn a_pledge_that_has_lapsed_at_the_base_of_a_migration_stays_lapsed() {
    let (mut run, [lapsed, good]) = (Run::new(11), [0, 1].map(AccountId));
    run.pledge(Timestamp(1000), &[lapsed], Timestamp(1500));
    run.pledge(Timestamp(1000), &[good], Timestamp(2000));
    run.height(Timestamp(2000), KEEPER, &[]);
    run.restore();
    run.migrate();
    assert_eq!(
        run.height(Timestamp(1000), PLEDGEE, &[debit(lapsed), debit(good)]),
        ["not_authorised", "ok"]
    );
}

#[test]
fn the_heights_of_protocol_11_keep_their_lapsed_pledges() {
    let (mut run, account) = (Run::new(11), AccountId(0));
    let to = Restriction::Pledged(Pledge::new(VenueId(PLEDGEE), Timestamp(1500)));
    assert_eq!(
        run.height(Timestamp(2000), KEEPER, &[Transaction::Restrict { account, to }]),
        ["ok"]
    );
    assert_eq!(run.height(Timestamp(1000), PLEDGEE, &[debit(account)]), ["ok"]);
}
