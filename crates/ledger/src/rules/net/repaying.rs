//! Step 6 of a `net`: undoing the draws that later trades of the same net made needless.
//!
//! Invariant: an account that still has a draw ends with nothing, unless funders form a ring. So
//! only its net shortfall is drawn. But one unit stays drawn from a third venue's hidden funder, or
//! the signers could measure that funder by draws of which its keeper saw nothing.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{AccountId, Draw, Outcome};

use super::cells::{CellId, Cells, MOST};

/// What one account has drawn in this net.
struct Debt {
    cell: CellId,
    funder: AccountId,
    drawn: i128,
    /// How many of the accounts that drew on this one have yet to repay.
    debtors: usize,
}

/// Has each account repay what it can, and takes that off its draws, the latest first.
pub(super) fn repay(cells: &mut Cells, covering: &mut [Vec<Draw>], outcomes: &mut [Outcome]) {
    let alone = outcomes.iter_mut().filter_map(|outcome| match outcome {
        Outcome::Drew(draws) => Some(draws),
        _ => None,
    });
    let lists = Vec::from_iter(covering.iter_mut().chain(alone));
    let debts = debts(cells, lists.iter().flat_map(|list| list.iter()));
    let mut repaid = repay_in_turn(cells, debts);
    for list in lists.into_iter().rev() {
        list.retain_mut(|draw| {
            let left = repaid.get_mut(&draw.account).expect("each debtor had its turn");
            let undone = (*left).min(draw.amount.into());
            *left -= undone;
            draw.amount -= undone as u64;
            draw.amount > 0
        });
    }
    for outcome in outcomes {
        if matches!(outcome, Outcome::Drew(draws) if draws.is_empty()) {
            *outcome = Outcome::Ok;
        }
    }
}

fn debts<'a>(cells: &Cells, draws: impl Iterator<Item = &'a Draw>) -> BTreeMap<AccountId, Debt> {
    let mut debts = BTreeMap::new();
    for &Draw { account, funder, amount } in draws {
        let debt = debts.entry(account).or_insert(Debt { cell: 0, funder, drawn: 0, debtors: 0 });
        debt.drawn += i128::from(amount);
    }
    for cell in cells.posted() {
        let Some(debt) = debts.get_mut(&cells[cell].number) else { continue };
        debt.cell = cell;
        let funder = debt.funder;
        debts.entry(funder).and_modify(|debt| debt.debtors += 1);
    }
    debts
}

/// Moves the money, and says how much each account repaid. A funder's turn comes after its debtors'.
fn repay_in_turn(
    cells: &mut Cells,
    mut debts: BTreeMap<AccountId, Debt>,
) -> BTreeMap<AccountId, i128> {
    let mut turns = BTreeSet::from_iter(debts.iter().map(|(&id, debt)| (debt.debtors > 0, id)));
    let mut repaid = BTreeMap::new();
    while let Some((_, account)) = turns.pop_first() {
        let Some(Debt { cell, funder, drawn, .. }) = debts.remove(&account) else { continue };
        let amount = (drawn - i128::from(cells[cell].has_outside_funder)).min(cells[cell].held);
        cells.lend(cell, -amount);
        cells[cell].sources().for_each(|from| cells[from].held = cells[from].held.min(MOST));
        repaid.insert(account, amount);
        if let Some(debt) = debts.get_mut(&funder) {
            debt.debtors -= 1;
            turns.insert((debt.debtors > 0, funder));
        }
    }
    repaid
}
