//! A co-signed batch on its way round, with all that a cosigner needs to judge it offline.
//!
//! A draft may come from anyone, so nothing in it is believed until it has been verified against the
//! genesis. Only the batch is signed: the rest proves itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidewater_types::api::{AccountRead, Answer, NonceRead};
use tidewater_types::{
    Account, AccountId, Batch, BatchError, BatchTerms, Chain, Claim, DecodeError, ProofError,
    Reader, Signature, VenueId, Wire, wire,
};

/// How a draft's file begins. The digit is the format's version.
const MAGIC: [u8; 18] = *b"tidewater draft 1\n";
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
    /// It does not name this venue as a cosigner.
    #[error("it does not ask for the signature of venue {0}")]
    NotAsked(VenueId),
    /// Its venue could hold it, and then commit or cancel it, for too long.
    #[error("it is valid for {0} s more, and a cosigner cannot cancel; ask for a shorter one")]
    TooLong(u64),
    /// It is not the batch that the journal has under this id.
    #[error("it is not the batch that the journal has under this id")]
    AnotherBatch,
    /// It has been co-signed under this other id. One payment would be booked as two.
    #[error("it has been co-signed already, under the id {0:?}")]
    SignedBefore(String),
    /// It replaces an earlier draft that may yet commit, or may have.
    #[error("it does not prove that the draft which was signed under this id has expired")]
    NotExpired,
}

/// A batch that its venue has signed, and that its cosigners may not have yet.
///
/// [`Wire`] gives the file that goes from one venue to another, by any way at all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Draft {
    pub(crate) batch: Batch,
    /// Its venue's nonces, if it may replace an earlier draft: the proof that this has expired.
    pub(crate) nonces: Option<NonceRead>,
    /// An [`AccountRead`] of each account that it names. They stay encoded until they are verified,
    /// one at a time, since each may decode to several times its size.
    pub(crate) accounts: Vec<(AccountId, Bytes)>,
}

/// A draft that describes no account, and replaces no other.
impl From<Batch> for Draft {
    fn from(batch: Batch) -> Self {
        Self { batch, nonces: None, accounts: Vec::new() }
    }
}

impl Draft {
    /// What is to be signed.
    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    /// The cosigners that have yet to sign.
    pub fn unsigned(&self) -> Vec<VenueId> {
        let signers = self.batch.signers();
        let cosignatures = signers.iter().zip(self.batch.signatures()).skip(1);
        cosignatures.filter(|(_, one)| *one == Signature::BLANK).map(|(venue, _)| venue).collect()
    }

    /// Checks that it is of this chain, that its venue has signed it, and that no cosignature is
    /// false.
    pub fn verify(&self, chain: &Chain) -> Result<(), DraftError> {
        let (mut claims, unsigned) = (Vec::new(), self.unsigned());
        self.batch.add_claims(chain, &mut claims)?;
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
        let mut accounts = BTreeMap::new();
        for &(id, ref read) in &self.accounts {
            let read = AccountRead::decode(read).map_err(|_| ProofError::Mismatch("encoding"));
            let account = read.and_then(|read| read.verify(chain, id));
            let account = account.map_err(|why| DraftError::FalseAccount(id, why))?;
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

    /// Whether it is `earlier` but for its time. With the same nonces, at most one of them commits.
    pub(crate) fn renews(&self, earlier: &Batch) -> bool {
        let valid_until = earlier.terms().valid_until;
        BatchTerms { valid_until, ..*self.batch.terms() } == *earlier.terms()
            && self.batch.signers() == earlier.signers()
            && self.batch.instructions().eq(earlier.instructions())
    }

    /// Whether it proves that `earlier` never will commit.
    pub(crate) fn proves_expired(&self, earlier: &Batch, chain: &Chain) -> bool {
        let proof = self.nonces.clone().map(Answer::Expired);
        proof.is_some_and(|proof| proof.verify(chain, earlier).is_ok())
    }
}

impl Wire for Draft {
    fn put(&self, out: &mut Vec<u8>) {
        MAGIC.put(out);
        self.batch.put(out);
        self.nonces.put(out);
        wire::put_list(&self.accounts, out);
    }

    fn take(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        if reader.take() != Ok(MAGIC) {
            return Err(DecodeError::Invalid("start: it is no draft, or of another version"));
        }
        let (batch, nonces) = reader.take()?;
        Ok(Self { batch, nonces, accounts: reader.list(MAX_DESCRIBED, "number of accounts")? })
    }
}
