//! A co-signed batch on its way round, with all that a cosigner needs to judge it offline.
//!
//! A draft may come from anyone, so nothing in it is believed until it has been verified against the
//! genesis. Only the batch is signed: the rest proves itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::api::{AccountRead, NonceRead};
use tidewater_types::state::Restriction;
use tidewater_types::{
    Account, AccountId, Answered, Asked, Batch, BatchError, Chain, Claim, DecodeError, HandOver,
    Instruction, Nonce, ProofError, Reader, Seen, Signature, Time, Transaction, VenueId, Wire,
    wire,
};

/// How a draft's file begins. The digit is the format's version.
const MAGIC: [u8; 18] = *b"tidewater draft 2\n";
/// The most accounts that one draft describes, at about 6 KB each on a chain of 150 validators.
pub(crate) const MAX_DESCRIBED: usize = 256;

/// Why a draft is refused. Nothing was signed.
#[derive(Debug, thiserror::Error)]
pub enum DraftError {
    /// It is of another chain, or a signature that it has is false.
    #[error(transparent)]
    BadBatch(#[from] BatchError),
    /// What it says of an account is not proved.
    #[error("what it says of account {0} is false: {1}")]
    FalseAccount(AccountId, ProofError),
    /// A hand-over that it carries is false, or has a rival.
    #[error("what it says of the chain's epochs will not do: {0}")]
    FalseEpochs(ProofError),
    /// It does not name this venue as a cosigner.
    #[error("it does not ask for the signature of venue {0}")]
    NotAsked(VenueId),
    /// It does not use up the id under which it was to be signed or settled.
    #[error(
        "it does not use up your id {0}, so nothing would stop it being paid twice; tell its venue \
         that id, and ask for a draft that names it"
    )]
    OtherId(u64),
    /// Its venue could hold it, and then commit or cancel it, for longer than [`Consent::longest`].
    #[error(
        "its venue could keep it as an option for {life:?}; you allow {longest:?}, so ask for a \
         shorter one"
    )]
    TooLong {
        /// Its [`Draft::life`].
        life: Duration,
        /// What the cosigner allows.
        longest: Duration,
    },
    /// Its deadline is too distant by this machine's clock, though not by the chain's time.
    #[error(
        "by this machine's clock it could be kept as an option for {} s, and you allow {longest:?}. \
         Either the chain's time is ahead, and you should sign nothing until it is set back, or \
         this clock is slow. If it is, put it right or pass --trust-chain-time",
        life.as_secs()
    )]
    TooLongByOwnClock {
        /// How far away the deadline is by that clock.
        life: Duration,
        /// What the signer allows.
        longest: Duration,
    },
    /// It has no certified time, so nothing shows how long it can be held.
    #[error("it does not prove the chain's time, so nothing shows how long it could be kept")]
    Undated,
    /// Its deadline has other setbacks than the certified time that it has. With more, it would
    /// outlast the time that it shows.
    #[error(
        "its deadline and the time that it proves have a setback of the chain's clock between them, \
         so it would not expire when it says; ask for a new draft"
    )]
    OtherSetbacks,
    /// It was drafted before the chain was migrated.
    #[error(
        "it was drafted under protocol 9, and can no longer commit; it must be drafted again, \
         under the same ids"
    )]
    Protocol9,
    /// A hand-over has set the chain's time back since it was drafted, which ended it.
    #[error(
        "it was drafted before a hand-over, and can no longer commit; it must be drafted again, \
         under the same ids"
    )]
    BeforeHandOver,
    /// The certified time that it has is not proved.
    #[error("what it says of the chain's time is false: {0}")]
    FalseTime(ProofError),
    /// It has an `after`, and [`Consent::after`] is not set.
    #[error(
        "it waits until its venue chooses to use nonce {0}, and you have not allowed an `after`"
    )]
    Waits(Nonce),
    /// It replaces a draft that was signed under this id, and [`Consent::renewal`] is not set.
    #[error(
        "it renews a draft that you have signed, and you have not allowed a renewal; allow \
         it if you still want the trade at this price"
    )]
    Renewal,
    /// It is not the batch that the journal has under this id.
    #[error("it is not the batch that the journal has under this id")]
    AnotherBatch,
    /// The id has been paid or withdrawn, so no new draft of it can commit.
    #[error("the id {0} has ended already; settle it to see how")]
    Ended(u64),
}

/// How much of an option a cosigner is willing to give the drafter.
///
/// A drafter can always delay a fully signed batch, for instance by filling its runs of nonces, and
/// then commit or cancel it as prices move. That ends at its deadline, or when a signer withdraws.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Consent {
    /// The longest [`Draft::life`] to sign. The default is 20 s.
    pub longest: Duration,
    /// Whether to sign a batch that has an `after`, which commits only when its venue chooses.
    pub after: bool,
    /// Whether to sign another draft of a trade that was signed under this id. Each renewal is a new
    /// option at the old price. Only the journal knows of the first, so a lost one does not ask.
    pub renewal: bool,
}

impl Consent {
    /// What a cosigner allows unless it says otherwise.
    pub const DEFAULT: Self =
        Self { longest: Duration::from_secs(20), after: false, renewal: false };

    pub(crate) fn check(&self, draft: &Draft, chain: &Chain) -> Result<(), DraftError> {
        if draft.batch.is_protocol_9() {
            return Err(DraftError::Protocol9);
        }
        if let Some(nonce) = draft.batch.terms().after.filter(|_| !self.after) {
            return Err(DraftError::Waits(nonce));
        }
        let (life, longest) = (draft.life(chain)?.ok_or(DraftError::Undated)?, self.longest);
        // With fewer setbacks it has expired already, whatever time it shows.
        let proved = draft.nonces.as_ref().map(|read| read.certified.header.time().setbacks);
        if Some(draft.batch.terms().expires_after().setbacks) < proved {
            return Err(DraftError::OtherSetbacks);
        }
        if draft.batch.terms().expires_after().setbacks < chain.latest().first_setbacks() {
            return Err(DraftError::BeforeHandOver);
        }
        if life > longest {
            return Err(DraftError::TooLong { life, longest });
        }
        Ok(())
    }
}

impl Default for Consent {
    fn default() -> Self {
        Self::DEFAULT
    }
}

/// A batch that its venue has signed, and that its cosigners may not have yet.
///
/// [`Wire`] gives the file that goes from one venue to another, by any way at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    /// What is to be signed.
    pub batch: Batch,
    /// Its venue's nonces at a certified height. That proves a time which the chain has reached.
    /// On a private chain they are [withheld](NonceRead::withheld).
    pub nonces: Option<NonceRead>,
    /// An [`AccountRead`] of each account that it names. They stay encoded until they are verified,
    /// one at a time, since each may decode to several times its size. On a private chain it has only
    /// the labels of the drafter's own accounts, each an [`Answered`].
    pub accounts: Vec<(AccountId, Bytes)>,
    /// The chain's hand-overs, without which no proof of a later epoch could be verified offline.
    pub hand_overs: Vec<Arc<HandOver>>,
}

/// A draft that proves nothing. It can carry signatures, but no cosigner will sign it.
impl From<Batch> for Draft {
    fn from(batch: Batch) -> Self {
        Self { batch, nonces: None, accounts: Vec::new(), hand_overs: Vec::new() }
    }
}

impl Draft {
    /// A life for a draft that programs exchange. People need longer, and must both ask for it.
    pub const USUAL_LIFE: Duration = Duration::from_secs(10);

    /// A draft that describes no account. `nonces` is a read of its venue's nonces.
    pub fn dated(batch: Batch, nonces: NonceRead) -> Self {
        Self { nonces: Some(nonces), ..batch.into() }
    }

    /// The most time that is left for it to commit in, or `None` if it proves no time.
    ///
    /// This is measured from the certified height that it carries, which is in the past. So it is
    /// a bound whatever this machine's clock says, and a drafter that picks an old height only makes
    /// its draft look longer.
    pub fn life(&self, chain: &Chain) -> Result<Option<Duration>, DraftError> {
        let (terms, Some(read)) = (self.batch.terms(), &self.nonces) else { return Ok(None) };
        let verified = match chain.is_private() {
            true => read.certified.verify(chain),
            false => read.verify(chain, terms.venue).map(drop),
        };
        let (proved, deadline) = (read.certified.header.time(), terms.expires_after());
        match verified {
            // The header may be false, but the chain has certainly reached the newest epoch.
            Err(ProofError::Unanchored(_)) => {
                Self::life_from(chain.latest().first_time(), deadline)
            }
            Err(why) => Err(DraftError::FalseTime(why)),
            Ok(()) => Self::life_from(proved, deadline),
        }
    }

    fn life_from(proved: Time, deadline: Time) -> Result<Option<Duration>, DraftError> {
        let life_ms = if deadline < proved { 0 } else { deadline.ms.since(proved.ms) };
        if deadline.setbacks > proved.setbacks {
            return Err(DraftError::OtherSetbacks);
        }
        Ok(Some(Duration::from_millis(life_ms)))
    }

    /// What is to be signed.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// The id of `signer` that it uses up wholly, if it does.
    pub fn id_of(&self, signer: VenueId) -> Option<u64> {
        let own = self.batch.terms().first_nonce.cycle();
        if signer == self.batch.terms().venue {
            return Some(own).filter(|&id| self.batch.nonces() == Nonce::all_of(id));
        }
        self.batch.numbers().into_iter().find(|named| named.0 == signer).map(|(_, id)| id)
    }

    /// The cosigners that have yet to sign.
    pub fn unsigned(&self) -> Vec<VenueId> {
        let signers = self.batch.signers();
        let cosignatures = signers.iter().zip(self.batch.signatures()).skip(1);
        cosignatures.filter(|(_, one)| *one == Signature::BLANK).map(|(venue, _)| venue).collect()
    }

    /// Checks that it is of this chain, that its venue has signed it, and that no cosignature is
    /// false. `chain` follows its hand-overs, so this comes before any of its proofs is asked for.
    pub fn verify(&self, chain: &Chain) -> Result<(), DraftError> {
        chain.follow_all(&self.hand_overs).map_err(DraftError::FalseEpochs)?;
        self.verify_in(&chain.latest())
    }

    /// The same, by the keys of the epoch of `chain`.
    pub fn verify_in(&self, chain: &Chain) -> Result<(), DraftError> {
        let (mut claims, unsigned) = (Vec::new(), self.unsigned());
        self.batch.add_claims_in_any_history(chain, &mut claims)?;
        let is_false =
            |(signer, claim): &(VenueId, Claim)| !unsigned.contains(signer) && !claim.holds();
        match self.batch.signers().iter().zip(claims).find(is_false) {
            Some((signer, _)) => Err(BatchError::BadSignature(signer).into()),
            None => Ok(()),
        }
    }

    /// The accounts that it proves to exist.
    ///
    /// The proofs may be of any age, so rely only on what never changes: an account's asset and
    /// keeper, and whether it is a meter. One that is left out may be anyone's.
    pub fn accounts(&self, chain: &Chain) -> Result<BTreeMap<AccountId, Account>, DraftError> {
        let (mut accounts, mut named) = (BTreeMap::new(), named(self.batch.instructions()));
        named.extend(self.batch.instructions().filter_map(|line| pledged_by(&line)));
        for &(id, ref read) in &self.accounts {
            // One read proves a whole leaf, so a damaged number would pass for a neighbour's.
            if !named.remove(&id) {
                let why =
                    ProofError::Irrelevant("is of an account that is not named, or is repeated");
                return Err(DraftError::FalseAccount(id, why));
            }
            let account = match verify_account(read, chain, id) {
                // On the lost side of a fork, the same number may have been another's account.
                Err(ProofError::Unanchored(_)) => None,
                account => account.map_err(|why| DraftError::FalseAccount(id, why))?,
            };
            accounts.extend(account.map(|account| (id, account)));
        }
        Ok(accounts)
    }

    /// Takes the cosignatures that `other` has, which must be a draft of the very same batch.
    pub(crate) fn merge(&mut self, other: &Self, chain: &Chain) -> Result<(), DraftError> {
        if other.batch.digest() != self.batch.digest() {
            return Err(DraftError::AnotherBatch);
        }
        other.verify(chain)?;
        for (signer, signature) in other.batch.signers().iter().zip(other.batch.signatures()) {
            if signature != Signature::BLANK {
                self.batch = self.batch.with_signature(signer, signature).expect("it is a signer");
            }
        }
        Ok(())
    }
}

fn verify_account(
    read: &Bytes,
    chain: &Chain,
    id: AccountId,
) -> Result<Option<Account>, ProofError> {
    match Seen::<AccountRead, Answered>::decode(read).or(Err(ProofError::Mismatch("encoding")))? {
        Seen::Whole(read) => read.verify(chain, id),
        Seen::Part(label) => {
            label.certified.verify(chain)?;
            Ok(label.verify_path(label.question.venue, id, Asked::Label)?.account())
        }
    }
}

/// The account that a line pledges, if it is a pledge.
pub(crate) fn pledged_by(line: &Instruction) -> Option<AccountId> {
    match line.transaction {
        Transaction::Restrict { account, to: Restriction::Pledged(_) } => Some(account),
        _ => None,
    }
}

/// The accounts whose balances a trade names.
pub(crate) fn named(trade: impl IntoIterator<Item = Instruction>) -> BTreeSet<AccountId> {
    let mut named = BTreeSet::new();
    for one in trade {
        one.transaction.as_ref().for_each_account(|account| _ = named.insert(account));
    }
    named
}

impl Wire for Draft {
    fn put(&self, out: &mut Vec<u8>) {
        MAGIC.put(out);
        self.batch.put(out);
        self.nonces.put(out);
        wire::put_list(&self.accounts, out);
        if !self.hand_overs.is_empty() {
            wire::put_list(&self.hand_overs, out);
        }
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if reader.take() != Ok(MAGIC) {
            return Err(DecodeError::Invalid("start: it is no draft, or of another version"));
        }
        let (batch, nonces) = reader.take()?;
        let accounts = reader.list(MAX_DESCRIBED, "number of accounts")?;
        Ok(Self { batch, nonces, accounts, hand_overs: HandOver::take_any_left(reader)? })
    }
}
