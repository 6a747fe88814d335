//! The changes that a transaction made to balances, given its outcome.

use std::fmt;

use schemars::JsonSchema;
use serde::Serialize;

use crate::{AccountId, Draw, Outcome, Position, Posting, Transaction};

/// The name of one movement, such as `p4711-a12-0`. It rests on nothing but its account's own
/// movements, so that every reader who is shown it gives it the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, JsonSchema)]
#[schemars(with = "String")]
pub struct MovementId {
    /// The position of its transaction.
    pub position: Position,
    /// Whose balance.
    pub account: AccountId,
    /// How many earlier movements of that transaction are on that account.
    pub nth: u32,
}

impl fmt::Display for MovementId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "p{}-a{}-{}", self.position, self.account, self.nth)
    }
}

impl Serialize for MovementId {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

/// What moved a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A posting of a `settle`, or of a trade in a `net`.
    Posting,
    /// A funder covered a shortfall.
    Draw,
    /// A `sweep`.
    Sweep,
    /// The council listed an asset, and this is its supply.
    Listing,
    /// An `issue`.
    Issue,
    /// A `redeem`.
    Redeem,
}

impl Cause {
    /// Every cause, in the order of the numbers that a view's lines give them.
    pub const ALL: &[Self] =
        &[Self::Posting, Self::Draw, Self::Sweep, Self::Listing, Self::Issue, Self::Redeem];

    /// Its name, as in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Posting => "posting",
            Self::Draw => "draw",
            Self::Sweep => "sweep",
            Self::Listing => "listing",
            Self::Issue => "issue",
            Self::Redeem => "redeem",
        }
    }
}

/// Calls `moved` with each change that a transaction made to a balance, in order.
pub fn for_each_movement(
    transaction: &Transaction,
    outcome: &Outcome,
    mut moved: impl FnMut(AccountId, i128, Cause),
) {
    for_each_movement_by_trade(transaction, outcome, |_, account, delta, cause| {
        moved(account, delta, cause);
    });
}

/// The same, and it first gives the index of the trade that made the change, if one did. A `net`
/// has those of each settled trade, and then the draws that covered its positions.
pub fn for_each_movement_by_trade(
    transaction: &Transaction,
    outcome: &Outcome,
    mut moved: impl FnMut(Option<usize>, AccountId, i128, Cause),
) {
    match (transaction, outcome) {
        (Transaction::Settle(postings), _) => visit_settle(None, postings, outcome, &mut moved),
        (Transaction::Net(net), Outcome::Netted(netted)) => {
            for (index, (trade, outcome)) in net.trades().zip(netted.trades.iter()).enumerate() {
                visit_settle(Some(index), trade.postings, &outcome, &mut moved);
            }
            visit_draws(None, &netted.draws, &mut moved);
        }
        (&Transaction::Sweep { from, to, .. }, &Outcome::Swept(amount @ 1..)) => {
            moved(None, from, -i128::from(amount), Cause::Sweep);
            moved(None, to, amount.into(), Cause::Sweep);
        }
        (&Transaction::Issue { account, amount }, Outcome::Ok) => {
            moved(None, account, amount.into(), Cause::Issue);
        }
        (&Transaction::Redeem { account, amount }, Outcome::Ok) => {
            moved(None, account, -i128::from(amount), Cause::Redeem);
        }
        (Transaction::Decree(decree), _) => {
            for (_, account, new) in decree.listings(outcome) {
                if new.supply > 0 {
                    moved(None, account, new.supply.into(), Cause::Listing);
                }
            }
        }
        _ => {}
    }
}

fn visit_settle(
    trade: Option<usize>,
    postings: &[Posting],
    outcome: &Outcome,
    moved: &mut impl FnMut(Option<usize>, AccountId, i128, Cause),
) {
    let draws = match outcome {
        Outcome::Ok => &[][..],
        Outcome::Drew(draws) => draws,
        _ => return,
    };
    postings.iter().for_each(|one| moved(trade, one.account, one.delta.into(), Cause::Posting));
    visit_draws(trade, draws, moved);
}

fn visit_draws(
    trade: Option<usize>,
    draws: &[Draw],
    moved: &mut impl FnMut(Option<usize>, AccountId, i128, Cause),
) {
    for draw in draws {
        moved(trade, draw.funder, -i128::from(draw.amount), Cause::Draw);
        moved(trade, draw.account, draw.amount.into(), Cause::Draw);
    }
}
