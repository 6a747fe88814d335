//! A co-signed batch on its way round, with all that a cosigner needs to judge it offline.
//!
//! A draft may come from anyone, so nothing in it is believed until it has been verified against the
//! genesis, through the hand-overs that it carries. Only the batch is signed: the rest proves itself.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::api::{AccountRead, Answer, CouncilRead, NonceRead};
use tidewater_types::{
    Account, AccountId, Asset, Batch, BatchError, BatchTerms, Claim, DecodeError, Epochs,
    Generation, HandOver, Header, Kind, Nonce, ProofError, PublicKey, Reader, Signature, VenueId,
    Wire, wire,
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
    /// A hand-over that it carries is false, or what it says of the assets.
    #[error("what it says of the council's decisions is false: {0}")]
    FalseCouncil(ProofError),
    /// Its venue signed it with a key that has since been replaced or removed.
    #[error("venue {0} has since lost the key that signed it; ask it to draft the same id again")]
    Stale(VenueId),
    /// It does not name this venue as a cosigner.
    #[error("it does not ask for the signature of venue {0}")]
    NotAsked(VenueId),
    /// It names another generation for this venue than the journal's.
    #[error(
        "it names generation {named} of this venue, and this journal is of generation {ours}. If the \
         journal has been recovered since it was drafted, have the same id drafted again once it has \
         expired. If another has, use that one"
    )]
    Generation {
        /// What the draft names.
        named: Generation,
        /// The journal's.
        ours: Generation,
    },
    /// Its venue could hold it, and then commit or cancel it, for longer than [`Consent::longest`].
    #[error(
        "its venue could keep it as an option for {life:?}, and a cosigner cannot cancel; you \
         allow {longest:?}, so ask for a shorter one"
    )]
    TooLong {
        /// Its [`Draft::life`].
        life: Duration,
        /// What the cosigner allows.
        longest: Duration,
    },
    /// It has no certified time, so nothing shows how long it can be held.
    #[error("it does not prove the chain's time, so nothing shows how long it could be kept")]
    Undated,
    /// The certified time that it has is not proved.
    #[error("what it says of the chain's time is false: {0}")]
    FalseTime(ProofError),
    /// It has an `after`, and [`Consent::after`] is not set.
    #[error(
        "it waits until its venue chooses to use nonce {0}, and you have not allowed an `after`"
    )]
    Waits(Nonce),
    /// It replaces a draft that was signed and has expired, and [`Consent::renewal`] is not set.
    #[error(
        "it renews a draft that you signed and that expired, and you have not allowed a renewal; \
         allow it if you still want the trade at this price"
    )]
    Renewal,
    /// It is not the batch that the journal has under this id.
    #[error("it is not the batch that the journal has under this id")]
    AnotherBatch,
    /// It has been co-signed under this other id. One payment would be booked as two.
    #[error("it has been co-signed already, under the id {0:?}")]
    SignedBefore(String),
    /// One of its nonces is used, so it has committed before or never will.
    #[error("its nonces are used already, so it can pay nothing new; ask for a new draft")]
    Spent,
    /// It replaces an earlier draft that may yet commit, or may have.
    #[error("it does not prove that the draft which was signed under this id has expired")]
    NotExpired,
}

/// How much of an option a cosigner is willing to give the drafter.
///
/// A drafter can always delay a fully signed batch, for instance by filling its runs of nonces, and
/// then commit or cancel it as prices move. Only `valid_until` ends that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Consent {
    /// The longest [`Draft::life`] to sign. The default is 20 s.
    pub longest: Duration,
    /// Whether to sign a batch that has an `after`, which commits only when its venue chooses.
    pub after: bool,
    /// Whether to sign again a draft that was signed under this id and has expired. Each renewal is
    /// a new option at the old price, which starts when the drafter chooses.
    pub renewal: bool,
}

impl Consent {
    /// What a cosigner allows unless it says otherwise.
    pub const DEFAULT: Self =
        Self { longest: Duration::from_secs(20), after: false, renewal: false };

    pub(crate) fn check(&self, draft: &Draft, epochs: &Epochs) -> Result<(), DraftError> {
        if let Some(nonce) = draft.batch.terms().after.filter(|_| !self.after) {
            return Err(DraftError::Waits(nonce));
        }
        let (life, longest) = (draft.life(epochs)?.ok_or(DraftError::Undated)?, self.longest);
        if life > longest { Err(DraftError::TooLong { life, longest }) } else { Ok(()) }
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
    pub(crate) batch: Batch,
    /// Its venue's nonces at a certified height. That proves a time which the chain has reached, and
    /// that an earlier draft on the same nonces has expired, if one has.
    pub(crate) nonces: Option<NonceRead>,
    /// An [`AccountRead`] of each account that it names. They stay encoded until they are verified,
    /// one at a time, since each may decode to several times its size.
    pub(crate) accounts: Vec<(AccountId, Bytes)>,
    /// A [`CouncilRead`], if one of those accounts is of an asset that the genesis lacks.
    pub(crate) council: Option<Bytes>,
    /// Every one that its last signer knew.
    pub(crate) hand_overs: Vec<HandOver>,
}

/// A draft that proves nothing. It can carry signatures, but no cosigner will sign it.
impl From<Batch> for Draft {
    fn from(batch: Batch) -> Self {
        Self { batch, nonces: None, accounts: Vec::new(), council: None, hand_overs: Vec::new() }
    }
}

#[expect(
    clippy::disallowed_methods,
    reason = "`Client::verify_draft` gives epochs that are confirmed"
)]
impl Draft {
    /// A life for a draft that programs exchange. People need longer, and must both ask for it.
    pub const USUAL_LIFE: Duration = Duration::from_secs(10);

    /// A draft that describes no account. `nonces` is a read of its venue's nonces.
    pub fn dated(batch: Batch, nonces: NonceRead) -> Self {
        Self { nonces: Some(nonces), ..batch.into() }
    }

    /// The hand-overs that it carries, which are not yet verified. The [`Epochs`] that its other methods
    /// are given should have been [extended](Epochs::extend) with them.
    pub fn hand_overs(&self) -> &[HandOver] {
        &self.hand_overs
    }

    /// The most time that is left for it to commit in, or `None` if it proves no time.
    ///
    /// This is measured from the certified height that it carries, which is in the past. So it is
    /// a bound whatever this machine's clock says, and a drafter that picks an old height only makes
    /// its draft look longer.
    pub fn life(&self, epochs: &Epochs) -> Result<Option<Duration>, DraftError> {
        let (terms, Some(read)) = (self.batch.terms(), &self.nonces) else { return Ok(None) };
        let verified = epochs.verify(&read.certified).and_then(|()| read.verify_path(terms.venue));
        verified.map_err(DraftError::FalseTime)?;
        Ok(Some(Duration::from_millis(terms.valid_until.since(read.certified.header.timestamp))))
    }

    /// What is to be signed.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// The signers that have yet to sign.
    pub fn unsigned(&self) -> Vec<VenueId> {
        let signers = self.batch.signers();
        let signatures = signers.iter().zip(self.batch.signatures());
        signatures.filter(|(_, one)| *one == Signature::BLANK).map(|(venue, _)| venue).collect()
    }

    /// Checks that it is of this chain, that its venue has signed it with its present key, and that no
    /// cosignature is false. It gives the draft as [`Draft::in_latest`] does.
    ///
    /// Neither this nor any other method here can tell that the latest of `epochs` has ended, so retired keys
    /// could have forged its proofs. [`Client::verify_draft`](crate::Client::verify_draft) can.
    pub fn verify_offline(&self, epochs: &Epochs) -> Result<Self, DraftError> {
        let (draft, venue) = (self.in_latest(epochs)?, self.batch.terms().venue);
        if draft.unsigned().contains(&venue) { Err(DraftError::Stale(venue)) } else { Ok(draft) }
    }

    /// The same draft for the latest of `epochs`. A signature by a key that its signer no longer has is
    /// blank again, and any other that is not good is an error.
    pub fn in_latest(&self, epochs: &Epochs) -> Result<Self, DraftError> {
        let (chain, terms) = (epochs.latest(), self.batch.terms());
        if terms.chain != chain.id() {
            return Err(BatchError::WrongChain(terms.chain).into());
        }
        let mut batch = self.batch.clone();
        for (signer, signature) in self.batch.signers().iter().zip(self.batch.signatures()) {
            let is_by = |key: &PublicKey| {
                Claim::new(Kind::Batch, chain, self.batch.digest(), key, &signature).holds()
            };
            if signer.index() >= chain.venue_count() {
                return Err(BatchError::UnknownVenue(signer).into());
            }
            let is_blank = signature == Signature::BLANK && signer != terms.venue;
            if is_blank || chain.venue_key(signer).is_some_and(is_by) {
                continue;
            }
            if !epochs.former_keys(signer).into_iter().any(is_by) {
                return Err(BatchError::BadSignature(signer).into());
            }
            batch = batch.with_signature(signer, Signature::BLANK).expect("it is a signer");
        }
        Ok(Self { batch, hand_overs: epochs.hand_overs().to_vec(), ..self.clone() })
    }

    /// The accounts that it proves to exist.
    ///
    /// The proofs may be of any height in the latest epoch, so rely only on what never changes: an
    /// account's asset and keeper, and whether it is a meter. One that is left out may be anyone's. So is
    /// one whose proof is of an epoch that has ended, with whose retired keys a drafter could pass off the
    /// cosigner's account as its own.
    pub fn accounts(&self, epochs: &Epochs) -> Result<BTreeMap<AccountId, Account>, DraftError> {
        let (mut accounts, mut named) = (BTreeMap::new(), BTreeSet::new());
        for transaction in self.batch.transactions() {
            transaction.as_ref().for_each_account(|account| _ = named.insert(account));
        }
        for &(id, ref read) in &self.accounts {
            let verify = || {
                // One proof holds for sixteen accounts, so a damaged number would go unnoticed.
                named
                    .get(&id)
                    .ok_or(ProofError::Irrelevant("is not of an account in the batch"))?;
                let read = AccountRead::decode(read).or(Err(ProofError::Mismatch("encoding")))?;
                let account = epochs.verify(&read.certified).and_then(|()| read.verify_path(id))?;
                Ok(account.filter(|_| is_recent(epochs, &read.certified.header)))
            };
            let account = verify().map_err(|why| DraftError::FalseAccount(id, why))?;
            accounts.extend(account.map(|account| (id, account)));
        }
        Ok(accounts)
    }

    /// The assets that it proves, by number: those of the genesis, and perhaps some that were listed.
    pub fn assets(&self, epochs: &Epochs) -> Result<Vec<Asset>, DraftError> {
        let verify = |read: &Bytes| {
            let read = CouncilRead::decode(read).or(Err(ProofError::Mismatch("encoding")))?;
            let state = read.verify(epochs)?;
            Ok(is_recent(epochs, &read.certified.header).then(|| state.assets.clone()))
        };
        let proved =
            self.council.as_ref().map_or(Ok(None), verify).map_err(DraftError::FalseCouncil)?;
        Ok(proved.unwrap_or_else(|| epochs.latest().genesis().assets.clone()))
    }

    /// Takes the signatures that `other` has, which must be a draft of the very same batch.
    pub(crate) fn merge(&mut self, other: &Self, epochs: &Epochs) -> Result<(), DraftError> {
        if other.batch.digest() != self.batch.digest() {
            return Err(DraftError::AnotherBatch);
        }
        let other = other.in_latest(epochs)?;
        for (signer, signature) in other.batch.signers().iter().zip(other.batch.signatures()) {
            if signature != Signature::BLANK {
                self.batch = self.batch.with_signature(signer, signature).expect("it is a signer");
            }
        }
        Ok(())
    }

    /// Whether it is `earlier` but for its time and generations. With the same nonces, at most one of
    /// them commits.
    pub(crate) fn renews(&self, earlier: &Batch) -> bool {
        let valid_until = earlier.terms().valid_until;
        BatchTerms { valid_until, ..*self.batch.terms() } == *earlier.terms()
            && self.batch.signers() == earlier.signers()
            && self.batch.instructions().eq(earlier.instructions())
    }

    /// The header by which it proves that `earlier` never will commit, if it does.
    pub(crate) fn proof_of_expiry(&self, earlier: &Batch, epochs: &Epochs) -> Option<Header> {
        let proof = Answer::Expired(self.nonces.clone()?);
        epochs.verify(proof.certified()).and_then(|()| proof.verify_path(earlier)).ok()?;
        Some(proof.certified().header)
    }
}

/// Whether a verified header is the last hand-over's, or a later one.
fn is_recent(epochs: &Epochs, header: &Header) -> bool {
    epochs.hand_overs().last().is_none_or(|last| header.height >= last.header().height)
}

impl Wire for Draft {
    fn put(&self, out: &mut Vec<u8>) {
        MAGIC.put(out);
        self.hand_overs.put(out);
        self.batch.put(out);
        self.nonces.put(out);
        wire::put_list(&self.accounts, out);
        self.council.put(out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if reader.take() != Ok(MAGIC) {
            return Err(DecodeError::Invalid("start: it is no draft, or of another version"));
        }
        let (hand_overs, (batch, nonces)) = reader.take()?;
        let accounts = reader.list(MAX_DESCRIBED, "number of accounts")?;
        Ok(Self { batch, nonces, accounts, council: reader.take()?, hand_overs })
    }
}
