//! A small copy of the ledger: every account and meter that one `net` may move, read once.
//!
//! Invariant: the cells of the accounts that have postings come first, in order of appearance.

use std::ops::{Index, IndexMut, Range};

use foldhash::{HashMap, HashMapExt};
use tidewater_types::{AccountId, AssetId, Draw, Net, Posting, Signers};

use crate::rules::Directory;
use crate::rules::movement::meter_spent_by;
use crate::rules::settle::{find_credit_line, has_hidden_funder};
use crate::rules::standing::Bar;
use crate::{State, prefetch};

/// The most that a balance, a room or a draw can be.
pub(super) const MOST: i128 = i64::MAX as i128;
/// How many accounts are fetched from memory side by side.
const TOGETHER: usize = 32;

/// A place among the [`Cells`].
pub(super) type CellId = u32;
const NONE: CellId = CellId::MAX;

/// One account or meter. Only an account that has a posting has more than its number and `held`.
pub(super) struct Cell {
    /// Its tentative balance or room. No sum of fewer than 2^64 postings overflows it.
    pub held: i128,
    pub number: AccountId,
    pub asset: AssetId,
    pub bar_to_debit: Option<Bar>,
    pub bar_to_credit: Option<Bar>,
    /// Whether the signers may not read it.
    pub is_hidden: bool,
    /// Whether it refuses credits, which the signers may not read.
    pub declines: bool,
    pub has_hidden_funder: bool,
    /// Whether a third venue keeps that, which sees nothing of a net but its draws.
    pub has_outside_funder: bool,
    /// The funder that it could draw on, if that funder's keeper were not suspended.
    pub suspended_funder: Option<AccountId>,
    /// The meter that a debit of it moves, and the one that a credit moves.
    meters: [CellId; 2],
    /// Its funder and its keeper's meter on that, if it can draw.
    line: [CellId; 2],
    /// The meter whose room a draw for it spends.
    spent: CellId,
}

impl Cell {
    /// How far its tentative balance is below zero.
    #[inline]
    pub fn need(&self) -> i128 {
        (-self.held).max(0)
    }

    /// Its actor's meter on it.
    #[inline]
    pub fn meter(&self) -> Option<CellId> {
        present(self.meters[0])
    }

    /// What a draw for it takes from: nothing if it cannot draw, or else its funder and any meter.
    #[inline]
    pub fn sources(&self) -> impl Iterator<Item = CellId> + Clone + use<> {
        self.line.into_iter().take_while(|&from| from != NONE)
    }
}

#[inline]
fn present(cell: CellId) -> Option<CellId> {
    (cell != NONE).then_some(cell)
}

/// A posting, by its account's cell.
#[derive(Clone, Copy)]
pub(super) struct Leg {
    pub delta: i64,
    pub cell: CellId,
}

pub(super) struct Cells {
    list: Vec<Cell>,
    /// For each net, how many accounts have a posting in it or in an earlier one.
    posted: Vec<CellId>,
}

impl Cells {
    /// The cells that `nets` can reach, and a leg for each posting.
    pub fn read(state: &State, signers: &Signers, nets: &[&Net]) -> (Self, Vec<Leg>) {
        let (list, by_number) = (Vec::new(), HashMap::with_capacity(nets[0].postings().len()));
        let mut found = Found { list, by_number };
        let mut legs = Vec::with_capacity(nets.iter().map(|net| net.postings().len()).sum());
        let ends = Vec::from_iter(nets.iter().map(|net| {
            let leg = |one: &Posting| Leg { delta: one.delta, cell: found.cell(one.account) };
            legs.extend(net.postings().iter().map(leg));
            found.list.len() as CellId
        }));
        let posted = found.list.len();
        for start in (0..posted).step_by(TOGETHER) {
            let some = start..posted.min(start + TOGETHER);
            prefetch_profiles(&state.profiles, &found.list[some.clone()]);
            some.for_each(|index| found.describe(index, &state.profiles, signers));
        }
        for some in found.list.chunks_mut(TOGETHER) {
            some.iter().for_each(|cell| state.balances.prefetch(cell.number));
            for cell in some.iter_mut().filter(|cell| cell.number.0 < state.account_count()) {
                cell.held = state.balances.get(cell.number).into();
            }
        }
        (Self { list: found.list, posted: ends }, legs)
    }

    /// Makes the tentative balances and rooms the true ones.
    pub fn write(mut self, state: &mut State) {
        self.list.retain(|cell| cell.number.0 < state.account_count());
        let (balances, _) = state.accounts_mut();
        for some in self.list.chunks(TOGETHER) {
            some.iter().for_each(|cell| balances.prefetch(cell.number));
            for &Cell { held, number, .. } in some {
                assert!((0..=MOST).contains(&held), "every balance and room ends in range");
                let change = held as i64 - balances.get(number) as i64;
                if change != 0 {
                    balances.add(number, change);
                }
            }
        }
    }

    pub fn count(&self) -> usize {
        self.list.len()
    }

    /// The cells of the accounts that have postings.
    pub fn posted(&self) -> Range<CellId> {
        0..self.posted[self.posted.len() - 1]
    }

    /// Whether anything that is hidden from the signers could stop a trade.
    pub fn has_secrets(&self) -> bool {
        self.list.iter().any(|cell| cell.declines || cell.has_hidden_funder)
    }

    /// Whether every account that has a hidden funder can draw its need.
    pub fn do_hidden_funders_cover(&self) -> bool {
        let mut needs = vec![0; self.count()];
        let mut needy = self.list.iter().filter(|cell| cell.has_hidden_funder && cell.need() > 0);
        needy.all(|cell| {
            let covers = |from: CellId| {
                needs[from as usize] += cell.need();
                needs[from as usize] <= self[from].held
            };
            cell.sources().next().is_some() && cell.sources().all(covers)
        })
    }

    #[inline]
    pub fn has_declined_credit(&self, legs: &[Leg]) -> bool {
        legs.iter().any(|leg| leg.delta > 0 && self[leg.cell].declines)
    }

    /// The cells of the accounts that have postings, by the first net in which each has one.
    pub fn posted_by_net(&self) -> Vec<Range<CellId>> {
        self.posted.iter().scan(0, |start, &end| Some(std::mem::replace(start, end)..end)).collect()
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Cell> {
        self.list.iter_mut()
    }

    #[inline]
    pub fn meter_moved_by(&self, leg: Leg) -> Option<CellId> {
        present(self[leg.cell].meters[usize::from(leg.delta > 0)])
    }

    /// Applies a posting if `sign` is 1, and undoes it if that is -1.
    #[inline]
    pub fn post(&mut self, leg: Leg, sign: i64) {
        let change = i128::from(leg.delta * sign);
        self[leg.cell].held += change;
        if let Some(meter) = self.meter_moved_by(leg) {
            self[meter].held += change;
        }
    }

    /// Draws an account's need, which is in range, if it can draw and its sources hold that much.
    #[inline]
    pub fn draw(&mut self, cell: CellId) -> Option<Draw> {
        let (need, mut sources) = (self[cell].need(), self[cell].sources());
        assert!(need <= MOST, "a larger need is short");
        let funder = self[sources.clone().next()?].number;
        sources.all(|from| self[from].held >= need).then(|| {
            self.lend(cell, need);
            Draw { account: self[cell].number, funder, amount: need as u64 }
        })
    }

    /// Takes what an account has drawn off its actor's room on the funder, as far as there is any.
    #[inline]
    pub fn spend_room(&mut self, cell: CellId, drawn: u64) {
        if let Some(meter) = present(self[cell].spent) {
            self[meter].held = (self[meter].held - i128::from(drawn)).max(0);
        }
    }

    /// Moves `amount` to an account from its funder, and takes it from any meter on that.
    #[inline]
    pub fn lend(&mut self, cell: CellId, amount: i128) {
        self[cell].held += amount;
        self[cell].sources().for_each(|from| self[from].held -= amount);
    }
}

impl Index<CellId> for Cells {
    type Output = Cell;

    #[inline]
    fn index(&self, cell: CellId) -> &Cell {
        &self.list[cell as usize]
    }
}

impl IndexMut<CellId> for Cells {
    #[inline]
    fn index_mut(&mut self, cell: CellId) -> &mut Cell {
        &mut self.list[cell as usize]
    }
}

/// The cells while they are being found.
struct Found {
    list: Vec<Cell>,
    by_number: HashMap<AccountId, CellId>,
}

impl Found {
    #[inline]
    fn cell(&mut self, number: AccountId) -> CellId {
        *self.by_number.entry(number).or_insert_with(|| {
            self.list.push(Cell {
                held: 0,
                number,
                asset: AssetId(0),
                bar_to_debit: Some(Bar::Unknown),
                bar_to_credit: Some(Bar::Unknown),
                is_hidden: false,
                declines: false,
                has_hidden_funder: false,
                has_outside_funder: false,
                suspended_funder: None,
                meters: [NONE; 2],
                line: [NONE; 2],
                spent: NONE,
            });
            self.list.len() as CellId - 1
        })
    }

    /// Fills in the cell of an account that has a posting, and finds the others that it reaches.
    #[inline]
    fn describe<'a>(&mut self, index: usize, directory: impl Directory<'a>, signers: &Signers) {
        let Cell { held, number, .. } = self.list[index];
        let Ok(profile) = directory.account(number) else { return };
        let standing = directory.standing();
        let [bar_to_debit, bar_to_credit] =
            [-1, 1].map(|delta| standing.bar(profile, signers, delta));
        let mut cell = |number: Option<AccountId>| number.map_or(NONE, |number| self.cell(number));
        let meters = [-1, 1].map(|delta| cell(standing.meter(profile, signers, delta)));
        let (line, suspended_funder) = match find_credit_line(directory, profile) {
            Ok(Some(line)) => ([cell(Some(line.funder)), cell(line.meter)], None),
            Ok(None) => ([NONE; 2], None),
            Err(suspended) => ([NONE; 2], suspended.account()),
        };
        let may_spend = line[0] != NONE && directory.may_have_meters();
        let spent = cell(may_spend.then(|| meter_spent_by(directory, signers, number)).flatten());
        let (asset, has_hidden_funder) =
            (profile.asset, has_hidden_funder(directory, profile, signers));
        let is_outside = |id| directory.profile(id).is_some_and(|it| it.venue != profile.venue);
        self.list[index] = Cell {
            held,
            number,
            asset,
            bar_to_debit,
            bar_to_credit,
            is_hidden: standing.hides(profile, signers),
            declines: standing.declines(profile, signers),
            has_hidden_funder,
            has_outside_funder: has_hidden_funder && profile.funder.is_some_and(is_outside),
            suspended_funder,
            meters,
            line,
            spent,
        };
    }
}

/// Loads the profiles of some accounts and of their funders. Each pass needs only what the last
/// has asked for, so its trips to memory overlap.
fn prefetch_profiles(profiles: &crate::Profiles, cells: &[Cell]) {
    let mut numbers = [None; TOGETHER];
    numbers.iter_mut().zip(cells).for_each(|(number, cell)| *number = Some(cell.number));
    for _ in ["accounts", "funders"] {
        numbers.iter().flatten().for_each(|&number| profiles.prefetch(number));
        let found = numbers.map(|number| profiles.get(number?));
        let found_ones = || found.iter().flatten();
        found_ones().for_each(|&profile| prefetch(profile));
        found_ones().filter_map(|profile| profile.metering.as_deref()).for_each(prefetch);
        found_ones().filter_map(|profile| profile.meters().first()).for_each(prefetch);
        numbers = found.map(|profile| profile?.funder);
    }
}
