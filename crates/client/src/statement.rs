//! A venue's statement: every movement on the accounts that it keeps, whoever signed for it.
//!
//! On an open chain it is worked out here from the whole verified log. On a private one it comes
//! from the venue's views, each of which proves that nothing is left out.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_types::schema::Amount;
use tidewater_types::{
    AccountId, AssetId, BatchResult, Cause, CertifiedHeader, CycleLine, Fate, HeightRecord, Line,
    MovementId, Nonce, Outcome, Position, Reference, Seen, Trade, Transaction, VenueId, View,
    amount, for_each_movement_by_trade,
};

use crate::keepers::Keepers;
use crate::{Client, Cursor, Error, LogStart, Views};

/// One change to one balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Movement {
    /// The position of its transaction.
    pub position: Position,
    /// What names it for ever, in events, statements and anyone's books.
    pub movement_id: MovementId,
    /// Its place among that transaction's movements, from 0. On a private chain, only the venue's
    /// own are counted.
    pub line: u32,
    /// The venue that signed the transaction.
    pub signer: VenueId,
    /// The signer's nonce. A private chain shows it only to those who signed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Nonce>,
    /// Its line in the signer's cycle, from 1, if that is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cycle_line: Option<u64>,
    /// Whose balance.
    pub account: AccountId,
    /// What the account holds.
    pub asset: AssetId,
    /// Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    #[schemars(with = "Amount")]
    pub delta: i128,
    /// What moved it.
    pub cause: Cause,
    /// What the signer called the trade, if it is of a `net` and has a name, or else the transaction.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
}

/// A transaction, or a trade of a `net`, that committed and failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Failed {
    /// The position of its transaction.
    pub position: Position,
    /// The venue that signed the transaction, or drafted it.
    pub signer: VenueId,
    /// The signer's nonce.
    pub nonce: Nonce,
    /// Its line in the signer's cycle, from 1, if that is known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cycle_line: Option<u64>,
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
    log: Views,
    /// A height that has been taken from the log and not yet returned.
    current: Option<Seen>,
    keepers: Keepers,
}

impl Client {
    /// The statement of `venue`, from a page's [cursor](Page::cursor) or a height on.
    pub fn statement(&self, venue: VenueId, start: impl Into<LogStart>) -> Statement {
        Statement {
            client: self.clone(),
            venue,
            log: self.views(venue, start.into()),
            current: None,
            keepers: Keepers::new(self),
        }
    }
}

impl Statement {
    /// Goes on from `start`, and keeps what it has learnt of who keeps which account.
    pub fn seek(&mut self, start: impl Into<LogStart>) {
        (self.log, self.current) = (self.client.views(self.venue, start.into()), None);
    }

    /// The next height's page. Nothing is lost if it fails, or if the future is dropped.
    pub async fn next(&mut self) -> Result<Page, Error> {
        let record = match &self.current {
            Some(record) => record,
            None => self.current.insert(self.log.next().await?),
        };
        let cursor = self.log.cursor().expect("the log has returned a height");
        let (certified, failures) = (record.certified().clone(), failures(record, self.venue));
        let movements = match record {
            Seen::Part(view) => movements_in(view),
            Seen::Whole(record) => {
                let mut movements = movements(record);
                let accounts = movements.iter().map(|it| it.account);
                self.keepers.learn(&self.client, self.venue, accounts).await?;
                // Reads after a hand-over that gave this height up tell nothing of its accounts.
                let fate = self.client.chain().fate(record.header().into());
                if matches!(fate, Fate::GivenUp | Fate::Forked)
                    || movements.iter().any(|it| self.keepers.get(it.account).is_none())
                {
                    self.client.carry_over(cursor).await?;
                    return Err(Error::OtherHistory(record.height()));
                }
                movements.retain_mut(|moved| {
                    let kept = self.keepers.get(moved.account).expect("it was learnt");
                    let ours = kept.filter(|&(keeper, _)| keeper == self.venue);
                    ours.inspect(|kept| moved.asset = kept.1).is_some()
                });
                movements
            }
        };
        self.current = None;
        Ok(Page { certified, movements, failures, cursor })
    }
}

/// Tells the lines of one batch's transactions or trades.
#[derive(Clone, Copy)]
enum Numbering {
    Transactions,
    /// A net, after this many trades of its cycle.
    Trades(Option<u64>),
}

impl Numbering {
    /// One for each of a height's results.
    fn of(results: &[BatchResult]) -> Vec<Self> {
        let number = |(result, before): (&BatchResult, _)| match result.trade_count() {
            Some(_) => Self::Trades(before),
            None => Self::Transactions,
        };
        results.iter().zip(CycleLine::trades_before(results)).map(number).collect()
    }

    fn line(self, nonce: Nonce, trade: Option<usize>) -> Option<u64> {
        match self {
            Self::Transactions => CycleLine::of(nonce).line,
            Self::Trades(before) => {
                CycleLine::in_net(nonce, trade.map(|it| it as u64), before).line
            }
        }
    }
}

/// Every movement of a verified height, in order. The log does not tell their assets.
pub fn movements(record: &HeightRecord) -> Vec<Movement> {
    let batches: HashMap<_, _> = record.batches.iter().map(|one| (one.digest(), one)).collect();
    let mut all = Vec::new();
    for (result, numbering) in record.results.iter().zip(Numbering::of(&record.results)) {
        let transactions =
            batches.get(&result.batch).into_iter().flat_map(|one| one.instructions());
        for (index, (one, outcome)) in (0..).zip(transactions.zip(result.outcomes.iter())) {
            let (position, nonce) = (result.first_position + index, result.first_nonce + index);
            let (references, first) = (references_of_trades(&one.transaction), all.len());
            for_each_movement_by_trade(
                &one.transaction,
                &outcome,
                |trade, account, delta, cause| {
                    let own = trade.and_then(|trade| references[trade].as_ref());
                    let reference = own.or(one.reference.as_ref()).cloned();
                    let (signer, asset) = (result.venue, AssetId(0));
                    all.push(Movement {
                        position,
                        movement_id: MovementId { position, account, nth: 0 },
                        line: (all.len() - first) as u32,
                        signer,
                        nonce: Some(nonce),
                        cycle_line: numbering.line(nonce, trade),
                        account,
                        asset,
                        delta,
                        cause,
                        reference,
                    });
                },
            );
            count_repeats(&mut all[first..]);
        }
    }
    all
}

fn movements_in(view: &View) -> Vec<Movement> {
    let numberings = Numbering::of(&view.results);
    let nonce_at = |position: Position| {
        let begun = view.results.partition_point(|result| result.first_position <= position);
        let (result, numbering) = (&view.results[begun.checked_sub(1)?], numberings[begun - 1]);
        let index = position.since(result.first_position);
        (index < result.outcomes.len() as u64).then(|| (result.first_nonce + index, numbering))
    };
    let movement =
        |Line { position, signer, account, asset, delta, cause, reference, trade, .. }| {
            let (signed, delta) = (nonce_at(position), delta.into());
            let (nonce, trade) = (signed.map(|it| it.0), trade.map(|it| it as usize));
            let cycle_line = signed.and_then(|(nonce, numbering)| numbering.line(nonce, trade));
            Movement {
                position,
                movement_id: MovementId { position, account, nth: 0 },
                line: 0,
                signer,
                nonce,
                cycle_line,
                account,
                asset,
                delta,
                cause,
                reference,
            }
        };
    let mut all = Vec::from_iter(view.lines().map(movement));
    for of_one in all.chunk_by_mut(|one, next| one.position == next.position) {
        count_repeats(of_one);
        (0..).zip(of_one).for_each(|(line, moved)| moved.line = line);
    }
    all
}

/// Tells apart the ids of one transaction's movements that are on the same account.
fn count_repeats(of_one: &mut [Movement]) {
    // Most transactions are such, and there are millions.
    if matches!(of_one, [one, other] if one.account != other.account) {
        return;
    }
    let mut counts = BTreeMap::<AccountId, u32>::new();
    for moved in of_one {
        let count = counts.entry(moved.account).or_default();
        moved.movement_id.nth = std::mem::replace(count, *count + 1);
    }
}

fn failures(record: &Seen, venue: VenueId) -> Vec<Failed> {
    let signed = record.batches().iter().filter(|batch| batch.signers().contains(venue));
    let signed: HashMap<_, _> = signed.map(|batch| (batch.digest(), batch)).collect();
    let mut all = Vec::new();
    for (result, numbering) in record.results().iter().zip(Numbering::of(record.results())) {
        let transactions = signed.get(&result.batch).into_iter().flat_map(|one| one.instructions());
        for (index, (one, outcome)) in (0..).zip(transactions.zip(result.outcomes.iter())) {
            let (position, nonce) = (result.first_position + index, result.first_nonce + index);
            let mut note = |trade, outcome, reference| {
                if matches!(outcome, Outcome::Failed(_)) {
                    let (signer, cycle_line) = (result.venue, numbering.line(nonce, trade));
                    all.push(Failed {
                        position,
                        signer,
                        nonce,
                        cycle_line,
                        trade,
                        outcome,
                        reference,
                    });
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
