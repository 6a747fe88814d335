//! A draft in plain words, for the venue that is asked to sign it.
//!
//! Its drafter may be hostile. So every word comes from the signed bytes, the genesis or a proof,
//! and a debit is shown as somebody else's only if the ledger cannot make it by the reader's right.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use schemars::JsonSchema;
use serde::Serialize;
use tidewater_books::Time;
use tidewater_client::{Draft, DraftError};
use tidewater_types::api::BatchJson;
use tidewater_types::state::Profile;
use tidewater_types::{
    Account, AccountId, AssetId, Batch, Chain, Digest, Instruction, Posting, Rules, Signers, Trade,
    Transaction, VenueId,
};

use super::totals::{Stake, Total, is_pledged_to, totals};
use crate::venue::assets::Assets;
use crate::venue::words;

#[derive(Serialize, JsonSchema)]
pub struct Review {
    digest: Digest,
    /// The reader's id that the batch uses up.
    id: Option<String>,
    batch: BatchJson,
    /// The venues that have yet to sign.
    unsigned: Vec<VenueId>,
    #[serde(flatten)]
    deadline: Deadline,
    /// Those that the draft proves to be accounts.
    accounts: BTreeMap<AccountId, Described>,
    totals: Vec<Total>,
    #[serde(skip)]
    signed: Batch,
    #[serde(skip)]
    signers: Signers,
    #[serde(skip)]
    reader: VenueId,
    /// The protocol's, which can only rise before the batch runs.
    #[serde(skip)]
    rules: Rules,
    #[serde(skip)]
    assets: Assets,
}

#[derive(Clone, Copy, Serialize, JsonSchema)]
#[schemars(rename = "Kept")]
struct Described {
    asset: AssetId,
    venue: VenueId,
    #[serde(skip)]
    stake: Stake,
    /// This may be out of date.
    #[serde(skip)]
    is_pledged_to_reader: bool,
}

/// When a batch can no longer commit. Nothing in it comes from this machine's clock.
#[derive(Serialize, JsonSchema)]
pub struct Deadline {
    /// Its deadline, by the chain's clock.
    #[schemars(with = "String")]
    expires_at: Time,
    /// The most time that can be left until then, if the draft proves that.
    life_ms: Option<u64>,
    /// Whether it was drafted before the chain was migrated, which has ended it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    protocol_9: bool,
}

impl Deadline {
    pub fn of(draft: &Draft, chain: &Chain) -> Result<Self, DraftError> {
        let life_ms = draft.life(chain)?.map(|life| life.as_millis() as u64);
        let expires_at = Time(draft.batch().terms().expires_after().ms);
        Ok(Self { expires_at, life_ms, protocol_9: draft.batch().is_protocol_9() })
    }
}

impl fmt::Display for Deadline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.life_ms {
            Some(life_ms) => write!(f, "for at most {} s", life_ms.div_ceil(1000))?,
            None => write!(f, "for a time that the draft DOES NOT PROVE")?,
        }
        write!(f, ", until {} by the chain's clock", self.expires_at)?;
        write!(f, ", or to the end of a stall that has begun by then")
    }
}

impl Review {
    pub fn new(draft: &Draft, chain: Arc<Chain>, reader: VenueId) -> Result<Self, DraftError> {
        draft.verify(&chain)?;
        let signers = draft.batch().signers();
        if !signers.contains(reader) {
            return Err(DraftError::NotAsked(reader));
        }
        let mut review = Self {
            digest: draft.batch().digest(),
            id: draft.id_of(reader).map(|id| id.to_string()),
            batch: draft.batch().into(),
            unsigned: draft.unsigned(),
            deadline: Deadline::of(draft, &chain)?,
            totals: Vec::new(),
            accounts: BTreeMap::new(),
            signed: draft.batch().clone(),
            signers,
            reader,
            rules: chain.latest().rules(),
            assets: Assets::new(&chain),
        };
        review.describe(draft.accounts(&chain)?);
        // A private chain's draft labels only its drafter's accounts, but a genesis's ranges are public.
        let ranged = |id| {
            let range = chain.genesis().range_of(id).filter(|_| chain.is_private())?;
            Some((id, Profile::new(range.asset, range.venue).with_balance(0)))
        };
        review.describe(review.undescribed().into_iter().filter_map(ranged));
        Ok(review)
    }

    /// The accounts that the draft names, and whose keepers are not known.
    pub fn undescribed(&self) -> BTreeSet<AccountId> {
        let mut named = BTreeSet::new();
        for one in &self.batch.txs {
            one.transaction.as_ref().for_each_account(|account| _ = named.insert(account));
        }
        named.retain(|id| !self.accounts.contains_key(id));
        named
    }

    /// Takes in accounts that have been verified.
    pub fn describe(&mut self, accounts: impl IntoIterator<Item = (AccountId, Account)>) {
        for (id, account) in accounts {
            let described = Described {
                asset: account.asset,
                venue: account.venue,
                stake: Stake::of(self.reader, &account, &self.signers, self.rules),
                is_pledged_to_reader: is_pledged_to(self.reader, &account),
            };
            self.accounts.extend(account.meter_of.is_none().then_some((id, described)));
            self.assets.learn(id, account.asset);
        }
        let describe = |id| self.accounts.get(&id).map(|one| (one.asset, one.stake));
        self.totals = totals(&self.signed, describe);
    }

    /// Who can sit on the signed batch, and for how long.
    fn option(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (drafter, deadline) = (self.batch.venue, &self.deadline);
        if deadline.protocol_9 {
            return writeln!(f, "DO NOT SIGN: {}.", DraftError::Protocol9);
        }
        if self.reader == drafter {
            writeln!(f, "The last cosigner can KEEP THIS AS AN OPTION {deadline}.")?;
            return writeln!(f, "You can withdraw it, unless it commits first.");
        }
        writeln!(f, "Venue {drafter} can KEEP THIS AS AN OPTION {deadline}.")?;
        writeln!(
            f,
            "Even if you send it at once, venue {drafter} can delay it, and then commit or cancel \
             it. You can withdraw, unless it commits first."
        )?;
        if self.batch.cosigners.len() > 1 {
            writeln!(f, "A cosigner that signs after you can keep it for as long.")?;
        }
        if let Some(nonce) = self.batch.after {
            writeln!(
                f,
                "It WAITS until venue {drafter} chooses to use its nonce {nonce} ({}).",
                tidewater_types::CycleLine::of(nonce)
            )?;
        }
        Ok(())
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
            Transaction::Redeem { account, amount } => {
                self.debit(f, account, &self.amount(account, amount))?;
                writeln!(f, "   it is redeemed by venue {}, and NOBODY gets it", self.signers.venue)
            }
            ref other => {
                let asked = words::transaction(&self.assets, other).concat();
                writeln!(f, "   with the rights of venue {} alone: {asked}", self.signers.venue)
            }
        }
    }

    fn total(&self, f: &mut fmt::Formatter<'_>, total: &Total) -> fmt::Result {
        let Some(number) = total.asset else {
            return writeln!(
                f,
                "YOU MAY PAY MORE than any total, from accounts that are not proved."
            );
        };
        let [pay, get, released] =
            [total.pay, total.get, total.pay_if_pledged].map(|sum| match self.assets.get(number) {
                Some(asset) => asset.display(sum).to_string(),
                None => format!("{sum} of the smallest unit of asset {number}"),
            });
        let [more, more_released] = [total.swept, total.swept_if_pledged]
            .map(|is_swept| if is_swept { " AND ALL THAT IS SWEPT" } else { "" });
        writeln!(f, "In all YOU CAN PAY {pay}{more}, and get {get} if everything settles.")?;
        if total.pay_if_pledged > 0 || total.swept_if_pledged {
            writeln!(
                f,
                "YOU ALSO RELEASE up to {released}{more_released}, if the other signers' accounts are \
                 by then pledged to you or administered by you."
            )?;
        }
        Ok(())
    }

    fn amount(&self, account: AccountId, amount: i64) -> String {
        words::amount(self.assets.of(account), amount)
    }

    fn debit(&self, f: &mut fmt::Formatter<'_>, account: AccountId, amount: &str) -> fmt::Result {
        let source = format!("{amount} from account {account}");
        let Some(&Described { venue: keeper, stake, is_pledged_to_reader, .. }) =
            self.accounts.get(&account)
        else {
            return writeln!(f, "   YOU MAY PAY {source}: the draft does not prove whose that is");
        };
        match stake {
            Stake::Own => writeln!(f, "   YOU PAY {source}"),
            Stake::Pledged => {
                writeln!(f, "   YOU PAY {source}, which venue {keeper} has pledged to you")
            }
            Stake::None if is_pledged_to_reader => writeln!(
                f,
                "   venue {keeper} pays {source}, which FAILS while that is pledged to you"
            ),
            Stake::None | Stake::IfPledged => writeln!(f, "   venue {keeper} pays {source}"),
            Stake::Lent => writeln!(
                f,
                "   YOU MAY PAY {source}, by your mandate on it: its keeper, venue {keeper}, does not sign"
            ),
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
        let BatchJson { venue, ref cosigners, ref txs, .. } = self.batch;
        writeln!(
            f,
            "Venue {venue} asks {} to co-sign. You are venue {}.",
            venues(cosigners),
            self.reader
        )?;
        // A net's positions are never shown, since they are not the most that a signer can pay.
        let trades = match &txs[0].transaction {
            Transaction::Net(net) => Some(Vec::from_iter(net.trades().map(Trade::to_instruction))),
            _ => None,
        };
        let (kind, txs) = trades.as_ref().map_or(("Transaction", txs), |trades| ("Trade", trades));
        for (number, Instruction { transaction, reference }) in (1..).zip(txs) {
            let name = reference.as_ref().map(|name| format!(" {:?}", name.as_str()));
            writeln!(f, "\n{number}. {kind}{}, all or nothing:", name.unwrap_or_default())?;
            self.transaction(f, transaction)?;
        }
        writeln!(f)?;
        self.totals.iter().try_for_each(|total| self.total(f, total))?;
        if trades.is_some() {
            writeln!(
                f,
                "The trades are netted, but each STANDS ALONE: those in which you are paid can be \
                 taken out while those in which you pay settle. You can pay MORE THAN YOUR NET."
            )?;
        } else if txs.len() > 1 {
            writeln!(
                f,
                "Each transaction STANDS ALONE: one in which you pay can succeed while another fails."
            )?;
        }
        writeln!(f, "An account that is short draws on its funder, if it has one.")?;
        match &self.id {
            Some(id) => writeln!(f, "It uses up your id {id}."),
            None => writeln!(f, "It names NO ID of yours, so it cannot be signed."),
        }?;
        self.option(f)?;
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
