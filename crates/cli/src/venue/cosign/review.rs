//! A draft in plain words, for the venue that is asked to sign it.
//!
//! Its drafter may be hostile. So every word comes from the signed bytes, the genesis or a proof,
//! and a debit is shown as somebody else's only if it is proved to be on another signer's account.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::{Draft, DraftError};
use tidewater_types::api::BatchJson;
use tidewater_types::{
    AccountId, AssetId, Chain, Digest, Instruction, Posting, Signers, Transaction, VenueId,
};

#[derive(Serialize)]
pub struct Review {
    digest: Digest,
    batch: BatchJson,
    unsigned: Vec<VenueId>,
    /// Those that the draft proves to be accounts.
    accounts: BTreeMap<AccountId, Described>,
    #[serde(skip)]
    signers: Signers,
    #[serde(skip)]
    reader: VenueId,
    #[serde(skip)]
    chain: Arc<Chain>,
}

/// What never changes about an account. A proof of anything else may be out of date.
#[derive(Clone, Copy, Serialize)]
struct Described {
    asset: AssetId,
    venue: VenueId,
}

impl Review {
    pub fn new(draft: &Draft, chain: Arc<Chain>, reader: VenueId) -> Result<Self, DraftError> {
        draft.verify(&chain)?;
        let signers = draft.batch().signers();
        if !signers.contains(reader) {
            return Err(DraftError::NotAsked(reader));
        }
        let accounts =
            draft.accounts(&chain)?.into_iter().filter(|(_, one)| one.meter_of.is_none());
        let accounts =
            accounts.map(|(id, one)| (id, Described { asset: one.asset, venue: one.venue }));
        Ok(Self {
            digest: draft.batch().digest(),
            batch: draft.batch().into(),
            unsigned: draft.unsigned(),
            accounts: accounts.collect(),
            signers,
            reader,
            chain,
        })
    }

    fn transaction(&self, f: &mut fmt::Formatter<'_>, transaction: &Transaction) -> fmt::Result {
        match *transaction {
            Transaction::Settle(ref postings) => {
                postings.iter().try_for_each(|&Posting { account, delta }| {
                    let amount = self.amount(account, delta.abs());
                    if delta < 0 {
                        self.debit(f, account, &amount)
                    } else {
                        self.credit(f, account, &amount)
                    }
                })
            }
            Transaction::Sweep { from, to, keep } => {
                self.debit(f, from, &format!("EVERYTHING above {}", self.amount(from, keep)))?;
                self.credit(f, to, "all that")
            }
            ref other => {
                let json = serde_json::to_string(other).map_err(|_| fmt::Error)?;
                writeln!(f, "   with the rights of venue {} alone: {json}", self.signers.venue)
            }
        }
    }

    fn amount(&self, account: AccountId, amount: i64) -> String {
        match self.accounts.get(&account) {
            Some(known) => {
                self.chain.genesis().assets[known.asset.index()].display(amount).to_string()
            }
            None => format!("{amount} of some asset's smallest unit"),
        }
    }

    fn debit(&self, f: &mut fmt::Formatter<'_>, account: AccountId, amount: &str) -> fmt::Result {
        let source = format!("{amount} from account {account}");
        match self.accounts.get(&account).map(|known| known.venue) {
            Some(keeper) if keeper == self.reader => writeln!(f, "   YOU PAY {source}"),
            Some(keeper) if self.signers.contains(keeper) => {
                writeln!(f, "   venue {keeper} pays {source}")
            }
            Some(keeper) => writeln!(
                f,
                "   YOU MAY PAY {source}, by your mandate on it: its keeper, venue {keeper}, does not sign"
            ),
            None => writeln!(f, "   YOU MAY PAY {source}: the draft does not prove whose that is"),
        }
    }

    fn credit(&self, f: &mut fmt::Formatter<'_>, account: AccountId, amount: &str) -> fmt::Result {
        let target = format!("{amount} in account {account}");
        match self.accounts.get(&account).map(|known| known.venue) {
            Some(keeper) if keeper == self.reader => writeln!(f, "   you get {target}"),
            Some(keeper) => writeln!(f, "   venue {keeper} gets {target}"),
            None => writeln!(f, "   someone gets {target}: the draft does not prove whose that is"),
        }
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let BatchJson { venue, valid_until, after, ref cosigners, ref txs, .. } = self.batch;
        writeln!(
            f,
            "Venue {venue} asks {} to co-sign. You are venue {}.",
            venues(cosigners),
            self.reader
        )?;
        for (number, Instruction { transaction, reference }) in (1..).zip(txs) {
            let name = reference.as_ref().map(|name| format!(" {:?}", name.as_str()));
            writeln!(f, "\n{number}. Transaction{}, all or nothing:", name.unwrap_or_default())?;
            self.transaction(f, transaction)?;
        }
        writeln!(f)?;
        if txs.len() > 1 {
            writeln!(
                f,
                "Each transaction STANDS ALONE: one in which you pay can succeed while another fails."
            )?;
        }
        writeln!(f, "An account that is short draws on its funder, if it has one.")?;
        if let Some(nonce) = after {
            writeln!(f, "It waits until venue {venue} chooses to use its nonce {nonce}.")?;
        }
        let left_s = valid_until.since(Time::now().0) / 1000;
        writeln!(
            f,
            "It can commit for {left_s} s more by this clock, and only venue {venue} can cancel it."
        )?;
        if !self.unsigned.is_empty() {
            writeln!(f, "Still to sign: {}.", venues(&self.unsigned))?;
        }
        write!(f, "Digest: {}", self.digest)
    }
}

/// `venue 3`, or `venues 3, 7`.
pub fn venues(venues: &[VenueId]) -> String {
    let numbers: Vec<_> = venues.iter().map(ToString::to_string).collect();
    format!("venue{} {}", if venues.len() == 1 { "" } else { "s" }, numbers.join(", "))
}
