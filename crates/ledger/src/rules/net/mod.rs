//! `net`: multilateral netting, with trades taken out until every net position is covered.
//!
//! Which balances it reads depends on what they hold, so it cannot be guessed like a transfer. It
//! runs once, in place, against true balances.
//!
//! Invariant: no trade is taken out twice, so `p` postings take `O(p log p)`.

mod positions;

use tidewater_types::{AccountId, Failure, Net, Netted, Outcome, Posting, Signers, Transaction};

use self::positions::Positions;
use super::settle::settle;
use super::{View, transfer};
use crate::{Profiles, State};

/// Postings between a prefetch and its use.
const LOOKAHEAD: usize = 32;

/// Carries out `net`, of any size, in the five steps of `docs/ledger.md`.
pub fn net(state: &mut State, signers: &Signers, net: &Net) -> Outcome {
    state.summary = None;
    let refusals = refusals(state, signers, net);
    let trades = || net.trades().map(|trade| trade.postings).zip(&refusals);

    let admitted = trades().filter(|(_, refusal)| refusal.is_none()).map(|(postings, _)| postings);
    let mut positions = Positions::new(&state.profiles, &state.balances, signers, admitted);
    positions.take_out_until_covered();
    let draws = positions.draw();
    let mut taken_out = positions.commit(&mut state.balances).into_iter();

    let outcomes = trades().map(|(postings, refusal)| match refusal {
        Some(failure) => Outcome::Failed(failure.clone()),
        None if taken_out.next().expect("each admitted trade has a place") => {
            transfer(state, signers, Transaction::Settle(postings))
        }
        None => Outcome::Ok,
    });
    Outcome::Netted(Box::new(Netted { trades: outcomes.collect(), draws }))
}

/// For each trade, the failure that it would have as a `settle` whatever the balances were.
fn refusals(state: &State, signers: &Signers, net: &Net) -> Vec<Option<Failure>> {
    let mut ahead = net.postings().iter().skip(LOOKAHEAD);
    let refusal = |postings: &[Posting]| {
        ahead.by_ref().take(postings.len()).for_each(|one| state.profiles.prefetch(one.account));
        let failure = settle(&mut Boundless(state), signers, postings).err();
        failure.filter(|failure| !matches!(failure, Failure::OverLimit(_)))
    };
    net.trades().map(|trade| trade.postings).map(refusal).collect()
}

/// The true profiles, with balances that cover any debit. Its rooms are full, so a credit to one is
/// `over_limit`, which comes after every failure that reads no balance.
struct Boundless<'a>(&'a State);

impl<'a> View<'a> for Boundless<'a> {
    type Directory = &'a Profiles;

    #[inline]
    fn directory(&self) -> &'a Profiles {
        self.0.directory()
    }

    #[inline]
    fn balance(&mut self, _account: AccountId) -> u64 {
        u64::MAX
    }

    fn is_preview(&self) -> bool {
        true
    }
}
