//! A venue's statement: every movement on the accounts that it keeps, whoever signed for it.
//!
//! It is worked out here from the whole verified log. A validator that filtered the log for us
//! could leave a credit out, and nothing would show.

use std::collections::HashMap;
use std::sync::Arc;

use serde::Serialize;
use tidewater_types::{
    AccountId, AssetId, CertifiedHeader, Height, HeightRecord, Nonce, Outcome, Position, Reference,
    Transaction, TransactionRef, VenueId, amount,
};

use crate::keepers::Keepers;
use crate::{Client, Error, Log, LogStart};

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
    /// What the signer called the transaction.
    #[serde(rename = "ref", skip_serializing_if = "Option::is_none")]
    pub reference: Option<Reference>,
}

/// What moved a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A posting of a `settle`.
    Posting,
    /// A funder covered a shortfall.
    Draw,
    /// A `sweep`.
    Sweep,
}

impl Cause {
    /// Its name, as in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Posting => "posting",
            Self::Draw => "draw",
            Self::Sweep => "sweep",
        }
    }
}

/// The movements of one height.
#[derive(Clone, Debug)]
pub struct Page {
    /// The header that they were verified against.
    pub certified: Arc<CertifiedHeader>,
    /// The movements, in order. There may be none.
    pub movements: Vec<Movement>,
}

impl Page {
    /// Where to start a [`Statement`] that goes on after this page.
    pub fn cursor(&self) -> Height {
        self.certified.header.height + 1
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
    /// The statement of `venue`, from the height `cursor` on.
    pub fn statement(&self, venue: VenueId, cursor: Height) -> Statement {
        Statement {
            client: self.clone(),
            venue,
            log: self.log(LogStart::Height(cursor)),
            current: None,
            keepers: Keepers::new(self),
        }
    }
}

impl Statement {
    /// The next height's page. Nothing is lost if it fails, or if the future is dropped.
    pub async fn next(&mut self) -> Result<Page, Error> {
        let record = match &self.current {
            Some(record) => record,
            None => self.current.insert(self.log.next().await?),
        };
        let (certified, mut movements) = (record.certified.clone(), movements(record));
        self.keepers.learn(&self.client, movements.iter().map(|moved| moved.account)).await?;
        movements.retain_mut(|moved| {
            let keeper;
            (keeper, moved.asset) = self.keepers.get(moved.account).expect("it was learnt");
            keeper == self.venue
        });
        self.current = None;
        Ok(Page { certified, movements })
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
            for_each_movement(one.transaction.as_ref(), &outcome, |account, delta, cause| {
                let (signer, asset, reference) = (result.venue, AssetId(0), one.reference.clone());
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
            });
        }
    }
    all
}

/// Calls `moved` with each change that a transaction made to a balance, in order.
pub fn for_each_movement(
    transaction: TransactionRef<'_>,
    outcome: &Outcome,
    mut moved: impl FnMut(AccountId, i128, Cause),
) {
    match (transaction, outcome) {
        (Transaction::Settle(postings), Outcome::Ok | Outcome::Drew(_)) => {
            for posting in postings {
                moved(posting.account, posting.delta.into(), Cause::Posting);
            }
            let Outcome::Drew(draws) = outcome else { return };
            for draw in draws {
                moved(draw.funder, -i128::from(draw.amount), Cause::Draw);
                moved(draw.account, draw.amount.into(), Cause::Draw);
            }
        }
        (Transaction::Sweep { from, to, .. }, &Outcome::Swept(amount @ 1..)) => {
            moved(from, -i128::from(amount), Cause::Sweep);
            moved(to, amount.into(), Cause::Sweep);
        }
        _ => {}
    }
}
