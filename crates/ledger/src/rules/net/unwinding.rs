//! Steps 2 and 3 of a `net`, known as unwinding: taking out trades until no account is short.
//!
//! One funder's balance can make thousands of accounts short, or cover them all again. So a
//! **source** (a funder, or a keeper's meter on one) keeps the sum of the needs that it would have
//! to cover, and offers only the lowest account that has one. A posting then costs `O(log p)`.
//!
//! Invariant: between trades, the lowest short account is among the `suspects`.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::mem::replace;

use tidewater_types::AccountId;

use super::Fate;
use super::cells::{CellId, Cells, Leg, MOST};

/// The index that no list has.
const NONE: u32 = u32::MAX;

/// Applies the trades that remain, and then takes out the last remaining debit of the lowest short
/// account, until none is short.
pub(super) fn take_out_until_covered(cells: &mut Cells, trades: &[&[Leg]], fates: &mut [Fate]) {
    let marks = vec![Mark::default(); cells.count()];
    let (sources, suspects, mut debits) = (Vec::new(), Queue::default(), Vec::new());
    let mut unwinding = Unwinding { cells, marks, sources, suspects };
    for (trade, legs) in trades.iter().enumerate() {
        for &leg in legs.iter().filter(|_| matches!(fates[trade], Fate::Remains)) {
            unwinding.cells.post(leg, 1);
            if leg.delta < 0 {
                let earlier =
                    replace(&mut unwinding.mark(leg.cell).last_debit, debits.len() as u32);
                debits.push(Debit { trade: trade as u32, earlier });
            }
        }
    }
    unwinding.cells.posted().for_each(|cell| unwinding.update_need(cell, 0));
    unwinding.cells.posted().for_each(|cell| unwinding.look_for_short(cell));

    while let Some(short) = unwinding.lowest_short() {
        let last_debit = &mut unwinding.mark(short).last_debit;
        let debit = debits.get(*last_debit as usize).expect("a short account has a debit left");
        *last_debit = debit.earlier;
        if matches!(replace(&mut fates[debit.trade as usize], Fate::TakenOut), Fate::Remains) {
            unwinding.undo(trades[debit.trade as usize]);
        }
    }
}

/// A link in the list of one account's debits, which runs from its last to its first.
struct Debit {
    trade: u32,
    earlier: u32,
}

/// Accounts, lowest first, each with its cell. One stays until it reaches the top and is found not
/// to belong.
#[derive(Default)]
struct Queue(BinaryHeap<Reverse<u64>>);

impl Queue {
    fn push(&mut self, account: AccountId, cell: CellId) {
        self.0.push(Reverse(u64::from(account.0) << 32 | u64::from(cell)));
    }

    fn lowest(&self) -> Option<CellId> {
        self.0.peek().map(|&Reverse(entry)| entry as CellId)
    }

    fn pop(&mut self) {
        self.0.pop();
    }
}

/// What the search notes of one cell.
#[derive(Clone, Copy)]
struct Mark {
    /// Its last debit that has not been tried.
    last_debit: u32,
    /// Its place among the sources, once any account would draw on it.
    source: u32,
    /// Whether it is in the `needy` of its funder, and of the meter on that.
    is_needy: [bool; 2],
    is_suspect: bool,
}

impl Default for Mark {
    fn default() -> Self {
        Self { last_debit: NONE, source: NONE, is_needy: [false; 2], is_suspect: false }
    }
}

/// What accounts would draw from one funder, or against one meter.
struct Source {
    needs: i128,
    /// Has every such account that has a need.
    needy: Queue,
    /// Its place in each such account's sources and `is_needy`.
    nth: usize,
}

struct Unwinding<'a> {
    cells: &'a mut Cells,
    /// One for each cell.
    marks: Vec<Mark>,
    sources: Vec<Source>,
    suspects: Queue,
}

impl Unwinding<'_> {
    #[inline]
    fn mark(&mut self, cell: CellId) -> &mut Mark {
        &mut self.marks[cell as usize]
    }

    fn undo(&mut self, legs: &[Leg]) {
        for &leg in legs {
            let before = self.cells[leg.cell].need();
            self.cells.post(leg, -1);
            self.update_need(leg.cell, before);
        }
        legs.iter().for_each(|leg| self.look_for_short(leg.cell));
    }

    /// Tells an account's sources of its need, which they had as `before`.
    #[inline]
    fn update_need(&mut self, cell: CellId, before: i128) {
        let need = self.cells[cell].need();
        for (nth, from) in self.cells[cell].sources().enumerate().filter(|_| need != before) {
            if self.mark(from).source == NONE {
                self.mark(from).source = self.sources.len() as u32;
                self.sources.push(Source { needs: 0, needy: Queue::default(), nth });
            }
            let source = &mut self.sources[self.marks[from as usize].source as usize];
            source.needs += need - before;
            if need > 0 && !replace(&mut self.marks[cell as usize].is_needy[nth], true) {
                source.needy.push(self.cells[cell].number, cell);
            }
        }
    }

    /// Suspects whichever accounts a change to this one may have made the lowest that is short.
    #[inline]
    fn look_for_short(&mut self, cell: CellId) {
        if self.is_short_by_itself(cell) {
            self.suspect(cell);
        }
        let (meter, sources) = (self.cells[cell].meter(), self.cells[cell].sources());
        self.look_at_source(cell);
        meter.into_iter().chain(sources).for_each(|from| self.look_at_source(from));
    }

    /// If `from` is overdrawn, suspects the lowest account that would draw on it.
    #[inline]
    fn look_at_source(&mut self, from: CellId) {
        if !self.is_overdrawn(from) {
            return;
        }
        let source = &mut self.sources[self.marks[from as usize].source as usize];
        while let Some(lowest) = source.needy.lowest() {
            if self.cells[lowest].need() > 0 {
                return self.suspect(lowest);
            }
            self.marks[lowest as usize].is_needy[source.nth] = false;
            source.needy.pop();
        }
    }

    #[inline]
    fn suspect(&mut self, cell: CellId) {
        if !replace(&mut self.mark(cell).is_suspect, true) {
            self.suspects.push(self.cells[cell].number, cell);
        }
    }

    fn lowest_short(&mut self) -> Option<CellId> {
        loop {
            let lowest = self.suspects.lowest()?;
            if self.is_short(lowest) {
                return Some(lowest);
            }
            self.mark(lowest).is_suspect = false;
            self.suspects.pop();
        }
    }

    /// Whether `from` is a source that cannot cover all the needs on it.
    #[inline]
    fn is_overdrawn(&self, from: CellId) -> bool {
        let source = self.sources.get(self.marks[from as usize].source as usize);
        source.is_some_and(|source| source.needs > self.cells[from].held)
    }

    /// Whether an account is short whatever its funder holds.
    #[inline]
    fn is_short_by_itself(&self, cell: CellId) -> bool {
        let cell = &self.cells[cell];
        let may_draw = if cell.sources().next().is_some() { MOST } else { 0 };
        cell.need() > may_draw || cell.meter().is_some_and(|meter| self.cells[meter].held < 0)
    }

    #[inline]
    fn is_short(&self, cell: CellId) -> bool {
        let (need, mut sources) = (self.cells[cell].need(), self.cells[cell].sources());
        self.is_short_by_itself(cell) || (need > 0 && sources.any(|from| self.is_overdrawn(from)))
    }
}
