//! Signs cycles and sees each batch through to a final answer. It remembers nothing.
//!
//! A transaction keeps its nonce for ever, however often it is sent or signed, and it is signed
//! again only before it is sent, or after a proof that its last batch has expired.

mod by_hand;
mod course;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewater_types::api::Identity;
use tidewater_types::{
    Batch, BatchTerms, Digest, Instruction, Nonce, Part, SecretKey, Signers, Timestamp, VenueId,
};

pub(crate) use self::course::Course;
use crate::{Client, Cycle, Error, Observation, Settled};

/// How many batches one thread signs. A cycle of no more is signed where it is awaited.
const SIGNED_TOGETHER: usize = 512;

/// A venue's key and a counter of nonces, with no journal: for tests and generated load.
///
/// **Every call is a new payment**, and after a crash nothing says which were made. Settle real
/// money through a [`Venue`](crate::Venue), and never give the two one key: nonce 0 is id 0's.
/// Clones share the counter.
#[derive(Clone)]
pub struct Sender(
    Arc<Shared>,
    /// How long its batches stay valid.
    Duration,
);

struct Shared {
    client: Client,
    id: VenueId,
    key: SecretKey,
    cosigners: Mutex<BTreeMap<VenueId, SecretKey>>,
    next_nonce: Mutex<Nonce>,
}

/// A cycle that has its nonces. Await it to send it, and to get each batch's answer in order.
pub type Settlement = BoxFuture<'static, Result<Vec<Settled>, Error>>;

impl Sender {
    /// A sender that numbers its nonces from `next_nonce`. A client that has no identity gets this
    /// venue's.
    pub fn new(
        client: Client,
        id: VenueId,
        key: SecretKey,
        next_nonce: Nonce,
    ) -> Result<Self, Error> {
        if client.chain().venue_key(id) != Some(&key.public()) {
            return Err(Error::WrongKey(id));
        }
        client.adopt(Identity::venue(client.chain(), key.clone()).ok_or(Error::WrongKey(id))?);
        let (cosigners, next_nonce) = (Mutex::default(), Mutex::new(next_nonce));
        let life = client.options().valid_for;
        Ok(Self(Arc::new(Shared { client, id, key, cosigners, next_nonce }), life))
    }

    /// Takes another venue's key, so that cycles may name it among their [`Cycle::cosigners`].
    pub fn add_cosigner(&self, id: VenueId, key: SecretKey) -> Result<(), Error> {
        if self.client().chain().venue_key(id) != Some(&key.public()) {
            return Err(Error::WrongKey(id));
        }
        self.0.cosigners.lock().expect("no panic under the lock").insert(id, key);
        Ok(())
    }

    /// Its client.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// The venue that it signs for.
    pub fn id(&self) -> VenueId {
        self.0.id
    }

    /// Gives a cycle the next nonces, now. Cycles may be awaited together, in any order.
    pub fn settle(&self, cycle: Cycle) -> Result<Settlement, Error> {
        let cuts = cycle.cut()?;
        self.check_via(&cycle)?;
        cycle.check_kinds(self.client().chain())?;
        self.check_cosigners(&cycle)?;
        let (first_nonce, sender) = (self.take_nonces(&cycle)?, self.clone());
        let settlement = async move {
            let cycle = Arc::new(cycle);
            let batches = sender.sign_all(cycle.clone(), cuts, first_nonce, None).await?;
            let forced = cycle.first_nonce.is_some();
            let course = Course { via: &cycle.via, forced, news: Arc::default() };
            sender.deliver_all(&batches, &course).await
        };
        Ok(settlement.boxed())
    }

    pub(crate) fn check_via(&self, cycle: &Cycle) -> Result<(), Error> {
        if cycle.via.iter().all(|&id| self.client().chain().committee().contains(id)) {
            Ok(())
        } else {
            Err(Error::BadCycle("via names a validator that is not in the genesis"))
        }
    }

    fn check_cosigners(&self, cycle: &Cycle) -> Result<(), Error> {
        let has_keys = cycle.cosigners.iter().all(|&id| self.cosigners_key(id).is_some());
        if has_keys && Signers::are_well_formed(self.0.id, &cycle.cosigners) {
            Ok(())
        } else {
            Err(Error::BadCycle("cosigners must be up to 15 others, in rising order, with keys"))
        }
    }

    fn cosigners_key(&self, id: VenueId) -> Option<SecretKey> {
        self.0.cosigners.lock().expect("no panic under the lock").get(&id).cloned()
    }

    fn take_nonces(&self, cycle: &Cycle) -> Result<Nonce, Error> {
        let mut next_nonce = self.0.next_nonce.lock().expect("no panic under the lock");
        let first_nonce = cycle.first_nonce.unwrap_or(*next_nonce);
        let count = cycle.transactions.len() as u64;
        if first_nonce.0.checked_add(count.saturating_sub(1)).is_none() {
            return Err(Error::BadCycle("its nonces would pass 64 bits"));
        }
        if cycle.first_nonce.is_none() {
            *next_nonce = first_nonce + count;
        }
        Ok(first_nonce)
    }

    /// Gets the final answer of every batch of one cycle.
    pub(crate) async fn deliver_all(
        &self,
        batches: &[Batch],
        course: &Course<'_>,
    ) -> Result<Vec<Settled>, Error> {
        course::deliver_all(self.client(), Some(self), batches, course).await
    }

    /// Gets the final answer of a batch that cannot be signed again here.
    pub(crate) async fn deliver_as_signed(&self, batch: Batch) -> Result<Settled, Error> {
        let settled = course::deliver_all(self.client(), None, &[batch], &Course::default()).await;
        Ok(settled?.swap_remove(0))
    }

    pub(crate) fn terms(&self, first_nonce: Nonce, valid_until: Timestamp) -> BatchTerms {
        let (chain, venue) = (self.client().chain().id(), self.0.id);
        BatchTerms { chain, venue, first_nonce, valid_until, after: None }
    }

    /// Counts from the chain's time if that is ahead, so that a slow clock cannot expire every try.
    fn valid_until(&self, chain_time: Timestamp) -> Timestamp {
        later_by(chain_time.max(self.clock()), self.1)
    }

    fn clock(&self) -> Timestamp {
        Timestamp(now().0.saturating_sub(self.client().options().clock_lag.as_millis() as u64))
    }

    /// Signs every cut of a cycle. With a `digest`, they are its parts, and use up its whole id.
    pub(crate) async fn sign_all(
        &self,
        cycle: Arc<Cycle>,
        cuts: Vec<Range<usize>>,
        first_nonce: Nonce,
        digest: Option<Digest>,
    ) -> Result<Vec<Batch>, Error> {
        let terms = self.terms(first_nonce, self.valid_until(Timestamp(0)));
        let signer = |cuts: &[Range<usize>]| {
            let (sender, cycle, cuts) = (self.clone(), cycle.clone(), cuts.to_vec());
            move || {
                let sign = |cut| sender.sign(&cycle, terms, digest, cut);
                cuts.into_iter().map(sign).collect::<Result<Vec<_>, _>>()
            }
        };
        let mut shares = cuts.chunks(SIGNED_TOGETHER).map(signer);
        let ours = shares.next();
        let others: Vec<_> = shares.map(tokio::task::spawn_blocking).collect();
        let mut batches = ours.map_or(Ok(Vec::new()), |sign| sign())?;
        for other in others {
            batches.extend(other.await.map_err(|_| Error::BadCycle("the runtime is stopping"))??);
        }
        self.client().observe(Observation::Signed(&batches));
        Ok(batches)
    }

    /// Signs one cut of a cycle whose first batch has the terms `first`.
    fn sign(
        &self,
        cycle: &Cycle,
        first: BatchTerms,
        digest: Option<Digest>,
        cut: Range<usize>,
    ) -> Result<Batch, Error> {
        let first_nonce = first.first_nonce + cut.start as u64;
        let after = (cycle.ordered && cut.start > 0).then(|| first_nonce - 1);
        let terms = BatchTerms { first_nonce, after, ..first };
        let part = digest.map(|digest| cycle.part(digest, &cut));
        self.sign_batch(terms, part, &cycle.cosigners, &cycle.transactions[cut])
    }

    /// Signs for this venue, and for each cosigner whose key it holds.
    pub(crate) fn sign_batch(
        &self,
        terms: BatchTerms,
        part: Option<Part>,
        cosigners: &[VenueId],
        transactions: &[Instruction],
    ) -> Result<Batch, Error> {
        let chain = self.client().chain();
        let draft = Batch::of_cycle(chain, &self.0.key, terms, part, cosigners, transactions)?;
        Ok(cosigners.iter().fold(draft, |batch, &id| {
            self.cosigners_key(id).and_then(|key| batch.cosigned(chain, id, &key)).unwrap_or(batch)
        }))
    }

    /// The same batches with a new life. `chain_time` is the latest at which one was proved expired.
    async fn sign_again(
        &self,
        old: &[Batch],
        mut chain_time: Timestamp,
    ) -> Result<Vec<Batch>, Error> {
        // Our clock is slow. A liar could give the oldest proof each time, and have every try expire.
        if chain_time > self.clock()
            && let Ok(latest) = self.client().header_of_an_honest_validator().await
        {
            chain_time = latest.header.timestamp;
        }
        let (valid_until, now) = (self.valid_until(chain_time), chain_time.max(self.clock()));
        let sign = |batch: &Batch| {
            // A co-signed batch is dated by its end. With a shorter life it would pass for older than it is,
            // and the standstill that may have ended the last would end this one too.
            let is_cosigned = batch.signature_count() > 1;
            let life = if is_cosigned { batch.terms().valid_until.since(batch.date()) } else { 0 };
            self.sign_anew(batch, valid_until.max(now + life))
        };
        let batches = old.iter().map(sign).collect::<Result<Vec<_>, _>>()?;
        self.client().observe(Observation::Signed(&batches));
        Ok(batches)
    }

    /// The same batch with another time, which may be signed only if it is unsent or proved expired.
    fn sign_anew(&self, expired: &Batch, valid_until: Timestamp) -> Result<Batch, Error> {
        let terms = BatchTerms { valid_until, ..*expired.terms() };
        self.sign_batch(
            terms,
            expired.part(),
            &expired.signers().cosigners,
            &Vec::from_iter(expired.instructions()),
        )
    }

    /// Another venue's batch with our signature, if it names us as a cosigner.
    pub(crate) fn cosign(&self, batch: &Batch) -> Option<Batch> {
        let theirs = Some(batch).filter(|batch| batch.terms().venue != self.0.id)?;
        theirs.cosigned(self.client().chain(), self.0.id, &self.0.key)
    }
}

/// The time by this machine's clock.
pub(crate) fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

pub(crate) fn later_by(time: Timestamp, life: Duration) -> Timestamp {
    time + life.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Whether these batches of one cycle must commit in their order.
pub(crate) fn is_chained(batches: &[Batch]) -> bool {
    batches.iter().any(|batch| batch.terms().after.is_some())
}
