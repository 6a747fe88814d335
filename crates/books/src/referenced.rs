//! A transaction or a trade, as it is read back from the table `transactions`.

use serde::Serialize;
use tidewater_client::Cause;
use tidewater_types::{
    AccountId, AssetId, CycleLine, Height, Nonce, Outcome, Position, Timestamp, Transaction,
    VenueId, amount,
};

use crate::database::{Database, Value, row};
use crate::{Error, Time};

/// A transaction, or one trade of a `net`, that was looked up.
#[derive(Clone, Debug, Serialize)]
pub struct Referenced {
    /// Its place in the log.
    pub position: Position,
    /// Its height.
    pub height: Height,
    /// That height's time.
    pub time: Time,
    /// Whose batch it was in. Anyone can give a transaction any reference.
    pub venue: VenueId,
    /// That venue's nonce, by which its receipt can be fetched, unless it is withheld.
    pub nonce: Option<Nonce>,
    /// The id and the line that it has in that venue's cycle, unless they are withheld.
    #[serde(flatten)]
    pub cycle: Option<CycleLine>,
    /// A trade's own reference, or else the transaction's.
    #[serde(skip)]
    pub reference: Option<String>,
    /// The other venues that signed the batch.
    pub cosigners: Vec<VenueId>,
    /// Its place in its `net`, from 0, if it is a trade. It is then shown as a `settle`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trade: Option<usize>,
    /// What was asked. A private chain withholds this, the nonce and the cosigners from a venue that
    /// did not sign.
    pub transaction: Option<Transaction>,
    /// What became of it.
    pub outcome: Outcome,
    /// What it moved, which is nothing if it failed. One venue's books of a private chain show only
    /// its own accounts.
    pub movements: Vec<Movement>,
}

impl Referenced {
    /// A row of `transactions`, without its movements.
    pub(crate) fn decode(row: &[Value]) -> Result<Self, Error> {
        let position = Position(row[0].unsigned());
        let damaged = |error| Error::Damaged(format!("at position {position}, {error}"));
        let transaction: Option<Transaction> =
            serde_json::from_str(row[5].text()).map_err(damaged)?;
        let effects = row[6].present().map(|effects| serde_json::from_str(effects.text()));
        let outcome = effects.transpose().map_err(damaged)?.unwrap_or(Outcome::Ok);
        let cosigners = row[7].present().map_or("[]", Value::text);
        let cosigners = serde_json::from_str(cosigners).map_err(damaged)?;
        let nonce = transaction.is_some().then(|| Nonce(row[4].unsigned()));
        let place = |nonce| match outcome {
            Outcome::Netted(_) => CycleLine::in_net(nonce, None, None),
            _ => CycleLine::of(nonce),
        };
        Ok(Self {
            position,
            height: Height(row[1].unsigned()),
            time: Time(Timestamp(row[2].unsigned())),
            venue: VenueId(row[3].unsigned() as u16),
            nonce,
            cycle: nonce.map(place),
            reference: row.get(8).and_then(Value::present).map(|it| it.text().into()),
            cosigners,
            trade: None,
            transaction,
            outcome,
            movements: Vec::new(),
        })
    }

    /// The trades at `indices`, if this is a `net` that has them.
    fn trades(&self, indices: impl Iterator<Item = usize>) -> Option<Vec<Self>> {
        if self.transaction.is_none() {
            return Some(
                indices.map(|index| Self { trade: Some(index), ..self.clone() }).collect(),
            );
        }
        let (Some(Transaction::Net(net)), Outcome::Netted(netted)) =
            (&self.transaction, &self.outcome)
        else {
            return None;
        };
        let all = Vec::from_iter(net.trades().zip(netted.trades.iter()));
        let one = |index: usize| {
            let (trade, outcome) = all.get(index)?.clone();
            let (cosigners, movements) = (self.cosigners.clone(), Vec::new());
            let transaction = Some(trade.to_instruction().transaction);
            let reference = trade.reference.map(String::from).or_else(|| self.reference.clone());
            Some(Self {
                reference,
                cosigners,
                trade: Some(index),
                transaction,
                outcome,
                movements,
                ..*self
            })
        };
        indices.map(one).collect()
    }
}

/// One change that a transaction made to one balance.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Movement {
    /// Whose balance.
    pub account: AccountId,
    /// What the account holds.
    pub asset: AssetId,
    /// Negative for a debit.
    #[serde(serialize_with = "amount::serialize")]
    pub amount: i128,
    /// What moved it.
    pub cause: Cause,
}

/// A transaction or a trade, in the log's order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key {
    pub position: Position,
    trade: Option<u64>,
}

impl Key {
    pub fn read(row: &[Value]) -> Self {
        Self { position: Position(row[0].unsigned()), trade: row[1].signed().try_into().ok() }
    }
}

/// What these keys of one position stand for, without their movements, and the bytes that it took.
pub(crate) fn read_found(
    database: &mut dyn Database,
    keys: &[Key],
) -> Result<(Vec<Referenced>, usize), Error> {
    const ONE: &str =
        "SELECT position, height, timestamp, venue, nonce, body, effects, cosigners, reference
        FROM transactions WHERE position = $1";
    let position = keys[0].position;
    let damaged = || Error::Damaged(format!("position {position} lacks a transaction or a trade"));
    let row = database.one(ONE, &row![position.0])?.ok_or_else(damaged)?;
    let whole = Referenced::decode(&row)?;
    let mut trades = keys.iter().filter_map(|key| Some(key.trade? as usize)).peekable();
    let mut found = match trades.peek() {
        Some(_) => whole.trades(trades).ok_or_else(damaged)?,
        None => Vec::new(),
    };
    if keys[0].trade.is_none() {
        found.insert(0, whole);
    }
    Ok((found, row[5].text().len()))
}
