//! Forecasting the balances of the few accounts that keep spoiling guesses.
//!
//! A busy account that is often short decides many outcomes, and each failure shows its exact balance.
//! But that balance mostly follows from its own postings alone. So each run first lists its **steps**
//! on such accounts. A run that adds up those of all earlier runs then knows where it starts.
//!
//! A forecast is only a guess: validation checks it like any other.

use tidewater_ledger::{Balances, Cursor, Profiles, each_line, prefetch};
use tidewater_types::{AccountId, Transaction};

/// The most accounts that are followed. A set of them is one word.
const SLOTS: usize = u64::BITS as usize;
/// An account is followed once it has spoiled so many guesses in one window.
const FOLLOWED_AFTER: usize = 16;

/// The accounts that are followed, in a direct-mapped table.
pub(crate) struct Followed {
    accounts: [AccountId; SLOTS],
    /// The slots that are in use, and those whose accounts have funders.
    used: u64,
    funded: u64,
}

impl Followed {
    pub const NONE: Self = Self { accounts: [AccountId(0); SLOTS], used: 0, funded: 0 };

    /// Takes the `steps` of one window, and the account that spoiled each of its guesses. Following
    /// costs every posting a look, so an account is dropped after a window in which it had no step.
    pub fn learn(&mut self, steps: &[Steps], spoilers: &mut Vec<AccountId>) {
        self.used &= steps.iter().fold(0, |slots, run| slots | run.slots);
        spoilers.sort_unstable();
        for often in spoilers.chunk_by(AccountId::eq).filter(|it| it.len() >= FOLLOWED_AFTER) {
            self.accounts[slot_for(often[0])] = often[0];
            self.used |= 1 << slot_for(often[0]);
        }
        spoilers.clear();
    }

    /// Looks the accounts up, before a window.
    pub fn refresh(&mut self, profiles: &Profiles) {
        self.funded = 0;
        for slot in slots_in(self.used) {
            match profiles.get(self.accounts[slot]) {
                Some(profile) => self.funded |= u64::from(profile.funder.is_some()) << slot,
                None => self.used &= !(1 << slot),
            }
        }
    }

    #[inline(always)]
    fn slot_of(&self, account: AccountId) -> Option<usize> {
        let slot = slot_for(account);
        (self.used >> slot & 1 == 1 && self.accounts[slot] == account).then_some(slot)
    }
}

#[inline(always)]
fn slot_for(account: AccountId) -> usize {
    const GOLDEN_RATIO: u32 = 0x9e37_79b9;
    (account.0.wrapping_mul(GOLDEN_RATIO) >> (u32::BITS - SLOTS.ilog2())) as usize
}

fn slots_in(set: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS - set.leading_zeros()).filter(move |at| set >> at & 1 == 1).map(|at| at as usize)
}

/// What one transaction asks of one account that is followed.
#[derive(Clone, Copy)]
struct Step {
    slot: u8,
    /// Whether it sweeps out all but `amount`. Otherwise it adds that.
    is_sweep: bool,
    /// Whether the next step is of the same transaction.
    has_more: bool,
    amount: i64,
}

/// The steps of one run. Aligned, so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Steps {
    list: Vec<Step>,
    /// The slots that have any.
    slots: u64,
}

impl Steps {
    pub fn capacity(&self) -> usize {
        self.list.capacity()
    }

    /// Forgets the last window, and lists the steps of `transactions`.
    pub fn note(&mut self, transactions: Cursor<'_>, followed: &Followed) {
        self.list.clear();
        self.slots = 0;
        if followed.used == 0 {
            return;
        }
        for (_, _, transaction) in transactions {
            let first = self.list.len();
            let mut step = |account, is_sweep, amount| {
                if let Some(slot) = followed.slot_of(account) {
                    self.slots |= 1 << slot;
                    self.list.push(Step { slot: slot as u8, is_sweep, has_more: true, amount });
                }
            };
            match transaction {
                Transaction::Settle(all) => {
                    all.iter().for_each(|it| step(it.account, false, it.delta))
                }
                Transaction::Sweep { from, keep, .. } => step(from, true, keep),
                _ => {}
            }
            if let Some(last) = self.list[first..].last_mut() {
                last.has_more = false;
            }
        }
    }
}

/// What the accounts that are followed should hold at one point of a window.
pub(crate) struct Forecast<'a> {
    followed: &'a Followed,
    balances: [i64; SLOTS],
}

impl<'a> Forecast<'a> {
    /// That after the `earlier` runs, if nothing but these accounts' own lack of funds fails them.
    pub fn after(earlier: &[Steps], followed: &'a Followed, before: &Balances) -> Self {
        let mut balances = [0; SLOTS];
        for slot in slots_in(followed.used) {
            balances[slot] = before.get(followed.accounts[slot]) as i64;
        }
        let runs = earlier.iter().map(|steps| &steps.list);
        runs.clone().flat_map(|steps| each_line(steps)).for_each(prefetch);
        for steps in runs.flat_map(|steps| steps.split_inclusive(|step| !step.has_more)) {
            let after = |balances: &[i64; SLOTS], step: &Step| {
                let held = balances[usize::from(step.slot) % SLOTS];
                let least = if followed.funded >> step.slot & 1 == 1 { 0 } else { i64::MIN };
                if step.is_sweep {
                    held.min(step.amount)
                } else {
                    held.saturating_add(step.amount).max(least)
                }
            };
            let settles = steps.iter().fold(true, |all, step| all & (after(&balances, step) >= 0));
            for step in steps {
                let (slot, after) = (usize::from(step.slot) % SLOTS, after(&balances, step));
                balances[slot] =
                    std::hint::select_unpredictable(settles, after.max(0), balances[slot]);
            }
        }
        Self { followed, balances }
    }

    /// The balance of `account`, if it is followed.
    #[inline(always)]
    pub fn balance(&self, account: AccountId) -> Option<u64> {
        self.followed.slot_of(account).map(|slot| self.balances[slot].max(0) as u64)
    }

    /// Takes one of the movements that the run has guessed.
    #[inline(always)]
    pub fn add(&mut self, account: AccountId, delta: i64) {
        if let Some(slot) = self.followed.slot_of(account) {
            self.balances[slot] = self.balances[slot].wrapping_add(delta);
        }
    }
}
