//! A venue's statement: every movement on the accounts that it keeps, whoever signed for it.
//!
//! It is worked out here from the whole verified log. A validator that filtered the log for us
//! could leave a credit out, and nothing would show.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Serialize;
use tidewater_types::{
    AccountId, AssetId, CertifiedHeader, Draw, HeightRecord, Nonce, Outcome, Position, Posting,
    Reference, Trade, Transaction, VenueId, amount,
};

use crate::keepers::Keepers;
use crate::{Client, Cursor, Error, Log, LogStart};

/// One change to one balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Movement {
    /// The position of its transaction.
    pub position: Position,
    /// The venue that signed the transaction.
    pub signer: VenueId,
    /// The signer's nonce.
    pub nonce: Nonce,
    /// Whose balance.
    pub account: AccountId,
    /// What the account holds.
    pub asset: AssetId,
    /// Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    pub delta: i128,
    /// What moved it.
    pub cause: Cause,
    /// What the signer called the trade, if it is of a `net` and has a name, or else the transaction.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
}

/// What moved a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

/// A transaction, or a trade of a `net`, that committed and failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Failed {
    /// The position of its transaction.
    pub position: Position,
    /// The venue that signed the transaction, or drafted it.
    pub signer: VenueId,
    /// The signer's nonce.
    pub nonce: Nonce,
    /// Its place in its `net`, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trade: Option<usize>,
    /// Why it failed.
    pub outcome: Outcome,
    /// What the signer called it.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
}

/// The movements of one height.
#[derive(Clone, Debug)]
pub struct Page {
    /// The header that they were verified against.
    pub certified: Arc<CertifiedHeader>,
    /// The movements, in order. There may be none.
    pub movements: Vec<Movement>,
    /// What the venue signed or co-signed that failed, and so moved nothing, in order.
    pub failures: Vec<Failed>,
    cursor: Cursor,
}

impl Page {
    /// Where to start a [`Statement`] that goes on after this page.
    pub fn cursor(&self) -> Cursor {
        self.cursor
    }
}

/// A page for each height, for ever, from whichever validator will serve it.
pub struct Statement {
    client: Client,
    venue: VenueId,
    log: Log,
    /// A height that has been taken from the log and not yet returned.
    current: Option<HeightRecord>,
    keepers: Keepers,
}

impl Client {
    /// The statement of `venue`, from a page's [cursor](Page::cursor) or a height on.
    pub fn statement(&self, venue: VenueId, start: impl Into<LogStart>) -> Statement {
        Statement {
            client: self.clone(),
            venue,
            log: self.log(start.into()),
            current: None,
            keepers: Keepers::new(self),
        }
    }
}

impl Statement {
    /// Goes on from `start`, and keeps what it has learnt of who keeps which account.
    pub fn seek(&mut self, start: impl Into<LogStart>) {
        (self.log, self.current) = (self.client.log(start.into()), None);
    }

    /// The next height's page. Nothing is lost if it fails, or if the future is dropped.
    pub async fn next(&mut self) -> Result<Page, Error> {
        let record = match &self.current {
            Some(record) => record,
            None => self.current.insert(self.log.next().await?),
        };
        let (certified, mut movements) = (record.certified.clone(), movements(record));
        let failures = failures(record, self.venue);
        self.keepers.learn(&self.client, movements.iter().map(|moved| moved.account)).await?;
        movements.retain_mut(|moved| {
            let keeper;
            (keeper, moved.asset) = self.keepers.get(moved.account).expect("it was learnt");
            keeper == self.venue
        });
        self.current = None;
        let cursor = self.log.cursor().expect("the log has returned a height");
        Ok(Page { certified, movements, failures, cursor })
    }
}

/// Every movement of a verified height, in order. The log does not tell their assets.
pub fn movements(record: &HeightRecord) -> Vec<Movement> {
    let batches: HashMap<_, _> = record.batches.iter().map(|one| (one.digest(), one)).collect();
    let mut all = Vec::new();
    for result in &record.results {
        let transactions =
            batches.get(&result.batch).into_iter().flat_map(|one| one.instructions());
        for (index, (one, outcome)) in (0..).zip(transactions.zip(result.outcomes.iter())) {
            let (position, nonce) = (result.first_position + index, result.first_nonce + index);
            let references = references_of_trades(&one.transaction);
            for_each_movement_by_trade(
                &one.transaction,
                &outcome,
                |trade, account, delta, cause| {
                    let own = trade.and_then(|trade| references[trade].as_ref());
                    let reference = own.or(one.reference.as_ref()).cloned();
                    let (signer, asset) = (result.venue, AssetId(0));
                    all.push(Movement {
                        position,
                        signer,
                        nonce,
                        account,
                        asset,
                        delta,
                        cause,
                        reference,
                    });
                },
            );
        }
    }
    all
}

fn failures(record: &HeightRecord, venue: VenueId) -> Vec<Failed> {
    let signed = record.batches.iter().filter(|batch| batch.signers().contains(venue));
    let signed: HashMap<_, _> = signed.map(|batch| (batch.digest(), batch)).collect();
    let mut all = Vec::new();
    for result in &record.results {
        let transactions = signed.get(&result.batch).into_iter().flat_map(|one| one.instructions());
        for (index, (one, outcome)) in (0..).zip(transactions.zip(result.outcomes.iter())) {
            let (position, nonce) = (result.first_position + index, result.first_nonce + index);
            let mut note = |trade, outcome, reference| {
                if matches!(outcome, Outcome::Failed(_)) {
                    let signer = result.venue;
                    all.push(Failed { position, signer, nonce, trade, outcome, reference });
                }
            };
            let Outcome::Netted(netted) = outcome else {
                note(None, outcome, one.reference);
                continue;
            };
            let trades = netted.trades.iter().zip(references_of_trades(&one.transaction));
            for (trade, (outcome, own)) in trades.enumerate() {
                note(Some(trade), outcome, own.or_else(|| one.reference.clone()));
            }
        }
    }
    all
}

fn references_of_trades(transaction: &Transaction) -> Vec<Option<Reference>> {
    let Transaction::Net(net) = transaction else { return Vec::new() };
    net.trades().map(Trade::to_reference).collect()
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
