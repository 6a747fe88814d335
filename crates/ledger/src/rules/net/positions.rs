//! The tentative balances and rooms of one `net`, and the search for its lowest short account.
//!
//! One funder's balance can make thousands of accounts short, or cover them all again. So a
//! **source** (a funder, or a keeper's meter on one) keeps the sum of the needs that it would have
//! to cover, and offers only the lowest account that has one. A posting then costs `O(log p)`.
//!
//! Invariant: between trades, the lowest short account is among the `suspects`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashMapExt};
use tidewater_types::{AccountId, Draw, Posting, Signers};

use super::LOOKAHEAD;
use crate::Balances;
use crate::rules::Directory;
use crate::rules::settle::{CreditLine, credit_line};
use crate::rules::transfer::actors_meter;

/// The most that a balance, a room or a draw can be.
const MOST: i128 = i64::MAX as i128;

/// An index into one of the lists of [`Positions`], or [`NONE`].
type Index = u32;
const NONE: Index = Index::MAX;

/// Accounts, lowest first, each with its cell. One stays until it reaches the top and is found not
/// to belong.
#[derive(Default)]
struct Queue(BinaryHeap<Reverse<u64>>);

impl Queue {
    fn push(&mut self, account: AccountId, cell: Index) {
        self.0.push(Reverse(u64::from(account.0) << 32 | u64::from(cell)));
    }

    fn lowest(&self) -> Option<Index> {
        self.0.peek().map(|&Reverse(entry)| entry as Index)
    }

    fn pop(&mut self) {
        self.0.pop();
    }
}

/// One account or meter that the net may move.
struct Cell {
    /// Its tentative balance or room. No sum of fewer than 2^64 postings overflows it.
    held: i128,
    number: AccountId,
    /// The cell of the meter that a debit of it moves, and whether a credit moves that too.
    meter: Index,
    meters_credits: bool,
    /// The cells of its funder and of its keeper's meter on that, if it can draw.
    line: [Index; 2],
    /// Whether it is in the `needy` of each of those.
    is_listed: [bool; 2],
    /// Whether it is in the `suspects`.
    is_suspect: bool,
    /// Its place among the sources, if any account can draw on it.
    source: Index,
    /// Its last debit that has not been tried.
    last_debit: Index,
}

impl Cell {
    fn need(&self) -> i128 {
        (-self.held).max(0)
    }
}

/// What accounts would draw from one funder, or against one meter.
#[derive(Default)]
struct Source {
    needs: i128,
    /// Has every such account that has a need.
    needy: Queue,
}

/// A posting of an admitted trade.
#[derive(Clone, Copy)]
struct Leg {
    delta: i64,
    cell: Index,
    trade: Index,
    /// For a debit, the one before it of the same account.
    earlier_debit: Index,
}

pub(super) struct Positions {
    cells: Vec<Cell>,
    sources: Vec<Source>,
    legs: Vec<Leg>,
    /// Where each trade's legs start, and then where the last one's end.
    starts: Vec<Index>,
    taken_out: Vec<bool>,
    suspects: Queue,
}

impl Positions {
    /// Applies `trades`, all of whose accounts exist.
    pub fn new<'a, 'b>(
        directory: impl Directory<'a>,
        balances: &Balances,
        signers: &Signers,
        trades: impl Iterator<Item = &'b [Posting]>,
    ) -> Self {
        let trades = Vec::from_iter(trades);
        let postings = trades.iter().map(|postings| postings.len()).sum();
        let mut cells = Cells { list: Vec::new(), by_number: HashMap::with_capacity(postings) };
        let mut legs = Vec::with_capacity(postings);
        let mut starts = Vec::with_capacity(trades.len() + 1);
        for (postings, trade) in trades.iter().zip(0..) {
            starts.push(legs.len() as Index);
            for &Posting { account, delta } in *postings {
                let index = cells.index(account);
                let cell = &mut cells.list[index as usize];
                let earlier_debit = cell.last_debit;
                if delta < 0 {
                    cell.last_debit = legs.len() as Index;
                }
                legs.push(Leg { delta, cell: index, trade, earlier_debit });
            }
        }
        starts.push(legs.len() as Index);
        let posted = cells.list.len() as Index;
        let sources = cells.link(directory, signers);
        let (cells, taken_out) = (cells.list, vec![false; trades.len()]);
        let mut positions =
            Self { cells, sources, legs, starts, taken_out, suspects: Queue::default() };
        positions.apply_all(balances, posted);
        positions
    }

    /// The first `posted` cells are the accounts that have postings.
    fn apply_all(&mut self, balances: &Balances, posted: Index) {
        for index in 0..self.cells.len() {
            if let Some(ahead) = self.cells.get(index + LOOKAHEAD) {
                balances.prefetch(ahead.number);
            }
            self.cells[index].held = balances.get(self.cells[index].number).into();
        }
        for index in 0..self.legs.len() {
            let Leg { cell, delta, .. } = self.legs[index];
            self.post(cell, delta, 1);
        }
        (0..posted).for_each(|cell| self.update_need(cell, 0));
        (0..posted).for_each(|cell| self.look_for_short(cell));
    }

    fn cell(&self, index: Index) -> &Cell {
        &self.cells[index as usize]
    }

    /// Applies a posting if `sign` is 1, and undoes it if that is -1.
    #[inline]
    fn post(&mut self, index: Index, delta: i64, sign: i64) {
        let cell = &mut self.cells[index as usize];
        let change = i128::from(delta * sign);
        cell.held += change;
        let meter = cell.meter;
        if meter != NONE && (delta < 0 || cell.meters_credits) {
            self.cells[meter as usize].held += change;
        }
    }

    /// Tells an account's sources of its need, which they had as `before`.
    #[inline]
    fn update_need(&mut self, index: Index, before: i128) {
        let (need, &Cell { number, line, .. }) = (self.cell(index).need(), self.cell(index));
        for (nth, from) in line.into_iter().enumerate() {
            if from == NONE || need == before {
                return;
            }
            let source = &mut self.sources[self.cells[from as usize].source as usize];
            source.needs += need - before;
            if need > 0 && !std::mem::replace(&mut self.cells[index as usize].is_listed[nth], true)
            {
                source.needy.push(number, index);
            }
        }
    }

    /// Suspects whichever accounts a change to this one may have made the lowest that is short.
    #[inline]
    fn look_for_short(&mut self, index: Index) {
        if self.is_short_by_itself(index) {
            self.suspect(index);
        }
        let &Cell { meter, line: [funder, funders_meter], .. } = self.cell(index);
        for (from, nth) in [(index, 0), (funder, 0), (meter, 1), (funders_meter, 1)] {
            if self.is_overdrawn(from) {
                self.suspect_lowest_needy(from, nth);
            }
        }
    }

    /// `nth` is the place that `from` has in the `line` of each account that draws on it.
    fn suspect_lowest_needy(&mut self, from: Index, nth: usize) {
        let needy = &mut self.sources[self.cells[from as usize].source as usize].needy;
        while let Some(lowest) = needy.lowest() {
            let cell = &mut self.cells[lowest as usize];
            if cell.held < 0 {
                return self.suspect(lowest);
            }
            cell.is_listed[nth] = false;
            needy.pop();
        }
    }

    #[inline]
    fn suspect(&mut self, index: Index) {
        let cell = &mut self.cells[index as usize];
        if !std::mem::replace(&mut cell.is_suspect, true) {
            self.suspects.push(cell.number, index);
        }
    }

    /// Whether `from` is a source that cannot cover all the needs on it.
    #[inline]
    fn is_overdrawn(&self, from: Index) -> bool {
        self.cells.get(from as usize).is_some_and(|cell| {
            self.sources.get(cell.source as usize).is_some_and(|source| source.needs > cell.held)
        })
    }

    /// Whether an account is short whatever its funder holds.
    #[inline]
    fn is_short_by_itself(&self, index: Index) -> bool {
        let cell = self.cell(index);
        let may_draw = if cell.line[0] == NONE { 0 } else { MOST };
        cell.held < -may_draw || (cell.meter != NONE && self.cell(cell.meter).held < 0)
    }

    fn is_short(&self, index: Index) -> bool {
        let cell = self.cell(index);
        self.is_short_by_itself(index)
            || (cell.held < 0 && cell.line.into_iter().any(|from| self.is_overdrawn(from)))
    }

    /// Takes out the last remaining debit of the lowest short account, until none is short.
    pub fn take_out_until_covered(&mut self) {
        while let Some(index) = self.suspects.lowest() {
            if !self.is_short(index) {
                self.cells[index as usize].is_suspect = false;
                self.suspects.pop();
                continue;
            }
            let last_debit = self.legs.get(self.cell(index).last_debit as usize);
            let &Leg { trade, earlier_debit, .. } =
                last_debit.expect("a short account has a debit");
            self.cells[index as usize].last_debit = earlier_debit;
            if !std::mem::replace(&mut self.taken_out[trade as usize], true) {
                self.undo(trade as usize);
            }
        }
    }

    fn undo(&mut self, trade: usize) {
        let legs = self.starts[trade] as usize..self.starts[trade + 1] as usize;
        for leg in legs.clone() {
            let Leg { cell, delta, .. } = self.legs[leg];
            let before = self.cell(cell).need();
            self.post(cell, delta, -1);
            self.update_need(cell, before);
        }
        legs.for_each(|leg| self.look_for_short(self.legs[leg].cell));
    }

    /// Covers every need, once no account is short.
    pub fn draw(&mut self) -> Vec<Draw> {
        let mut draws = Vec::new();
        for index in 0..self.cells.len() {
            let (need, &Cell { number, line, .. }) = (self.cells[index].need(), &self.cells[index]);
            if need == 0 {
                continue;
            }
            let amount = i64::try_from(need).expect("a larger need is short") as u64;
            draws.push(Draw { account: number, funder: self.cell(line[0]).number, amount });
            for from in line.into_iter().filter(|&from| from != NONE) {
                self.cells[from as usize].held -= need;
                assert!(self.cell(from).held >= 0, "a draw never overdraws its source");
            }
            self.cells[index].held = 0;
        }
        draws.sort_unstable_by_key(|draw| draw.account);
        draws
    }

    /// Makes the tentative balances true, and says of each trade whether it was taken out.
    pub fn commit(self, balances: &mut Balances) -> Vec<bool> {
        for Cell { held, number, .. } in self.cells {
            assert!(held >= 0, "no balance or room ends below zero");
            // Only a room can be over: an asset's balances sum to less.
            let change = held.min(MOST) as i64 - balances.get(number) as i64;
            if change != 0 {
                balances.add(number, change);
            }
        }
        self.taken_out
    }
}

/// The cells while they are being found.
struct Cells {
    list: Vec<Cell>,
    by_number: HashMap<AccountId, Index>,
}

impl Cells {
    #[inline]
    fn index(&mut self, number: AccountId) -> Index {
        *self.by_number.entry(number).or_insert_with(|| {
            self.list.push(Cell {
                held: 0,
                number,
                meter: NONE,
                meters_credits: false,
                line: [NONE; 2],
                is_listed: [false; 2],
                is_suspect: false,
                source: NONE,
                last_debit: NONE,
            });
            self.list.len() as Index - 1
        })
    }

    /// Gives each account that has a posting its meter and its credit line, and returns the sources.
    fn link<'a>(&mut self, directory: impl Directory<'a>, signers: &Signers) -> Vec<Source> {
        let mut sources = Vec::new();
        for index in 0..self.list.len() {
            let profile = directory.profile(self.list[index].number).expect("the account exists");
            if let Some(meter) = actors_meter(profile, signers, -1) {
                self.list[index].meter = self.index(meter);
                self.list[index].meters_credits = actors_meter(profile, signers, 1).is_some();
            }
            let is_debited = self.list[index].last_debit != NONE;
            let Some(CreditLine { funder, meter }) =
                is_debited.then(|| credit_line(directory, profile)).flatten()
            else {
                continue;
            };
            for (nth, number) in [funder].into_iter().chain(meter).enumerate() {
                let from = self.index(number);
                self.list[index].line[nth] = from;
                let source = &mut self.list[from as usize].source;
                if *source == NONE {
                    *source = sources.len() as Index;
                    sources.push(Source::default());
                }
            }
        }
        sources
    }
}
