//! A first execution names all that a second can read. The parallel executor knows only the
//! balances that a transfer named when it first ran, so one more would stop every validator.

use std::collections::{BTreeMap, BTreeSet};

use crate::common::{World, block};
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidewater_ledger::rules::{self, View};
use tidewater_ledger::{Profiles, State, reference};
use tidewater_types::{AccountId, Outcome, Signers, TransactionRef};

/// Either side of every amount that a world's transactions have.
const BALANCES: [u64; 8] = [0, 1, 4, 9, 50, 1 << 62, (1 << 63) - 4, (1 << 63) - 1];
const IMAGININGS: usize = 12;

/// The true profiles, with balances that are made up as they are asked for.
struct Imagined<'a> {
    profiles: &'a Profiles,
    rng: &'a mut ChaCha8Rng,
    asked: BTreeMap<AccountId, u64>,
    named: BTreeSet<AccountId>,
    /// The questions that were answered yes, as the executor then publishes them: as debits.
    debits: Vec<(AccountId, i64)>,
}

impl<'a> View<'a> for Imagined<'a> {
    type Directory = &'a Profiles;

    fn directory(&self) -> &'a Profiles {
        self.profiles
    }

    fn balance(&mut self, account: AccountId) -> u64 {
        self.may_ask(account);
        *self.asked.entry(account).or_insert_with(|| *BALANCES.choose(self.rng).unwrap())
    }

    fn holds(&mut self, account: AccountId, amount: u64) -> bool {
        let holds = self.balance(account) >= amount;
        self.debits.extend(holds.then_some((account, (amount as i64).wrapping_neg())));
        holds
    }

    fn may_ask(&mut self, account: AccountId) {
        assert!(self.profiles.get(account).is_some(), "account {account} does not exist");
        self.named.insert(account);
    }
}

/// Decides a transfer on made-up balances, and gives its outcome and the balances that it named.
fn imagine(
    profiles: &Profiles,
    rng: &mut ChaCha8Rng,
    signers: &Signers,
    transfer: TransactionRef,
) -> (Outcome, BTreeSet<AccountId>) {
    let (asked, named, debits) = Default::default();
    let mut view = Imagined { profiles, rng, asked, named, debits };
    let outcome = rules::decide(&mut view, signers, transfer);
    rules::spent_rooms(&mut view, signers, transfer, &outcome);
    if outcome == Outcome::Ok {
        let mut debits = Vec::new();
        rules::for_each_movement(profiles, signers, transfer, &outcome, |account, delta| {
            debits.extend((delta < 0).then_some((account, delta)));
        });
        assert_eq!(view.debits, debits, "{transfer:?}");
    }
    (outcome, view.named)
}

#[test]
fn a_transfer_names_the_same_balances_whatever_they_hold() {
    let mut decided_by_balances = BTreeSet::new();
    for seed in 0..400 {
        let mut world = if seed < 200 { World::new(seed, 0) } else { World::with_nets(seed, 0) };
        world.genesis.private = seed >= 200 && seed % 2 == 1;
        let mut state = State::genesis(&world.genesis);
        reference::execute(&mut state, block(&world.batches(500)));
        for batch in world.batches(300).iter().map(|batch| batch.unpack()) {
            let is_transfer = |one: &TransactionRef| {
                !one.is_amendment() && !one.changes_supply() && batch.net().is_none()
            };
            for transfer in batch.transactions().filter(is_transfer) {
                let mut run =
                    || imagine(state.profiles(), &mut world.rng, batch.signers(), transfer);
                let (first_outcome, first_named) = run();
                for (outcome, named) in (1..IMAGININGS).map(|_| run()) {
                    assert_eq!(named, first_named, "seed {seed}: {transfer:?}");
                    if outcome.code() != first_outcome.code() {
                        decided_by_balances.insert(outcome.code());
                    }
                }
            }
        }
    }
    assert_eq!(decided_by_balances, ["declined", "insufficient_funds", "ok", "over_limit"].into());
}
