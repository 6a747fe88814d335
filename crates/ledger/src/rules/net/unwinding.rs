//! Steps 2 and 3 of a `net`, known as unwinding: taking out trades until no account is short.
//!
//! Thousands of accounts may share a **source**: a funder, or their keeper's meter on one. When it
//! cannot cover them all, only the one with the largest need is short, so that one member's huge
//! trade does not unwind the others'. Each source keeps the sum of its needs and a heap of them, so
//! a posting costs `O(log p)`.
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
/// account, until none is short. It never looks at a hidden funder, which it takes to give each of
/// its accounts up to `hidden_credit`.
pub(super) fn take_out_until_covered(
    cells: &mut Cells,
    trades: &[&[Leg]],
    fates: &mut [Fate],
    hidden_credit: i128,
) {
    let marks = vec![Mark::default(); cells.count()];
    let (sources, suspects, mut debits) = (Vec::new(), BinaryHeap::new(), Vec::new());
    let mut unwinding = Unwinding { cells, hidden_credit, marks, sources, suspects };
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

/// What the search notes of one cell.
#[derive(Clone, Copy)]
struct Mark {
    /// Its last debit that has not been tried.
    last_debit: u32,
    /// Its place among the sources, once any account would draw on it.
    source: u32,
    is_suspect: bool,
}

impl Default for Mark {
    fn default() -> Self {
        Self { last_debit: NONE, source: NONE, is_suspect: false }
    }
}

/// What accounts would draw from one funder, or against one meter.
#[derive(Default)]
struct Source {
    needs: i128,
    /// Each need, with its account, largest first. One that has since changed stays until it
    /// reaches the top.
    needy: BinaryHeap<(i128, Reverse<AccountId>, CellId)>,
}

struct Unwinding<'a> {
    cells: &'a mut Cells,
    hidden_credit: i128,
    /// One for each cell.
    marks: Vec<Mark>,
    sources: Vec<Source>,
    /// Each an account's number above its cell, lowest first. One that is not short stays until it
    /// reaches the top.
    suspects: BinaryHeap<Reverse<u64>>,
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
        let counts = need != before && !self.cells[cell].has_hidden_funder;
        for from in self.cells[cell].sources().filter(|_| counts) {
            if self.mark(from).source == NONE {
                self.mark(from).source = self.sources.len() as u32;
                self.sources.push(Source::default());
            }
            let source = &mut self.sources[self.marks[from as usize].source as usize];
            source.needs += need - before;
            if need > 0 {
                source.needy.push((need, Reverse(self.cells[cell].number), cell));
            }
        }
    }

    /// Suspects whichever accounts a change to this one may have made short.
    #[inline]
    fn look_for_short(&mut self, cell: CellId) {
        if self.is_short_by_itself(cell) {
            self.suspect(cell);
        }
        let (meter, sources) = (self.cells[cell].meter(), self.cells[cell].sources());
        self.look_at_source(cell);
        meter.into_iter().chain(sources).for_each(|from| self.look_at_source(from));
    }

    #[inline]
    fn look_at_source(&mut self, from: CellId) {
        if let Some(neediest) = self.overdrawer(from) {
            self.suspect(neediest);
        }
    }

    #[inline]
    fn suspect(&mut self, cell: CellId) {
        if !replace(&mut self.mark(cell).is_suspect, true) {
            self.suspects
                .push(Reverse(u64::from(self.cells[cell].number.0) << 32 | u64::from(cell)));
        }
    }

    fn lowest_short(&mut self) -> Option<CellId> {
        loop {
            let lowest = self.suspects.peek()?.0 as CellId;
            if self.is_short(lowest) {
                return Some(lowest);
            }
            self.mark(lowest).is_suspect = false;
            self.suspects.pop();
        }
    }

    /// The account with the largest need on `from`, if that is a source which cannot cover them all.
    #[inline]
    fn overdrawer(&mut self, from: CellId) -> Option<CellId> {
        let source = self.sources.get_mut(self.marks[from as usize].source as usize);
        let needy = &mut source.filter(|source| source.needs > self.cells[from].held)?.needy;
        loop {
            let &(need, _, cell) = needy.peek()?;
            if self.cells[cell].need() == need {
                return Some(cell);
            }
            needy.pop();
        }
    }

    /// Whether an account is short whatever its funder holds.
    #[inline]
    fn is_short_by_itself(&self, cell: CellId) -> bool {
        let cell = &self.cells[cell];
        let may_draw = match cell.sources().next() {
            _ if cell.has_hidden_funder => self.hidden_credit,
            Some(_) => MOST,
            None => 0,
        };
        cell.need() > may_draw || cell.meter().is_some_and(|meter| self.cells[meter].held < 0)
    }

    #[inline]
    fn is_short(&mut self, cell: CellId) -> bool {
        self.is_short_by_itself(cell)
            || self.cells[cell].sources().any(|from| self.overdrawer(from) == Some(cell))
    }
}
