//! The serial reference: one transaction at a time, in place. It defines the right answer.

use tidewater_types::state::Profile;
use tidewater_types::{AccountId, Batch, Outcome, Signers, TransactionRef};

use crate::rules::{self, Directory, Standing, View};
use crate::{Block, Cursor, Executed, Lookahead, Profiles, Recorder, State};

/// Runs `block` on `state`.
pub fn execute(state: &mut State, block: Block<'_>) -> Executed {
    state.execute_with(block, run_stretch)
}

/// Runs some batches that have been given their positions.
pub(crate) fn run_stretch(state: &mut State, stretch: &[&Batch], outcomes: &mut Recorder<'_>) {
    let batches: Vec<_> = stretch.iter().map(|batch| batch.unpack()).collect();
    if let Some(nets) = batches.iter().map(|batch| batch.net()).collect::<Option<Vec<_>>>() {
        let netted = rules::joined_nets(state, batches[0].signers(), &nets);
        return netted.into_iter().for_each(|outcome| outcomes.record(outcome));
    }
    let transactions = Cursor::new(&batches);
    let mut lookahead = Lookahead::new(transactions.clone());
    for (_, signers, transaction) in transactions {
        lookahead.advance(|account| {
            state.balances.prefetch(account);
            state.profiles.prefetch(account);
        });
        outcomes.record(run(state, signers, transaction));
    }
}

#[inline(always)]
fn run(state: &mut State, signers: &Signers, transaction: TransactionRef) -> Outcome {
    if let Some(outcome) = rules::change_supply(state, signers, transaction) {
        return outcome;
    }
    rules::amend(state, signers.venue, transaction).unwrap_or_else(|| {
        let outcome = rules::decide(&mut &*state, signers, transaction);
        let spent = rules::spent_rooms(&mut &*state, signers, transaction, &outcome);
        let State { profiles, balances, .. } = state;
        spent.into_iter().for_each(|(meter, delta)| _ = balances.add(meter, delta));
        rules::for_each_movement(&*profiles, signers, transaction, &outcome, |account, delta| {
            balances.add(account, delta);
        });
        outcome
    })
}

impl<'a> Directory<'a> for &'a Profiles {
    #[inline]
    fn profile(&self, number: AccountId) -> Option<&'a Profile> {
        self.get(number)
    }

    #[inline]
    fn may_have_meters(&self) -> bool {
        self.has_meters()
    }

    #[inline]
    fn standing(&self) -> &'a Standing {
        Profiles::standing(self)
    }
}

impl<'a> View<'a> for &'a State {
    type Directory = &'a Profiles;

    #[inline]
    fn directory(&self) -> &'a Profiles {
        &self.profiles
    }

    #[inline]
    fn balance(&mut self, account: AccountId) -> u64 {
        self.balances.get(account)
    }
}
