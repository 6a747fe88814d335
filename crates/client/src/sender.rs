//! Signs cycles and sees each batch through to a final answer. It remembers nothing.
//!
//! A call signs each batch once. See `journal/decisions/098-batches-without-deadlines.md`.

mod by_hand;
mod course;
mod obstacle;
mod signatory;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tidewater_types::api::Identity;
use tidewater_types::{
    Batch, BatchTerms, Digest, Nonce, SecretKey, Signers, Time, Timestamp, VenueId,
};

pub(crate) use self::course::Course;
pub(crate) use self::obstacle::{LeafWatch, is_due, missing};
pub(crate) use self::signatory::Signatory;
use crate::{Client, Cycle, DraftError, Error, Observation, Options, Settled};

/// How many batches one thread signs. A cycle of no more is signed where it is awaited.
const SIGNED_TOGETHER: usize = 64;
/// How far the chain's time may be ahead of a signer's clock.
const CLOCK_SLACK: Duration = Duration::from_secs(2);

/// A venue's key and a counter of nonces, with no journal: for tests and generated load.
///
/// **Every call is a new payment**, and after a crash nothing says which were made. Settle real
/// money through a [`Venue`](crate::Venue), and never give the two one key: nonce 0 is id 0's.
/// Clones share the counter.
#[derive(Clone)]
pub struct Sender {
    shared: Arc<Shared>,
    valid_for: Option<Duration>,
    trusts_chain_time: bool,
    /// The [`Batch::signing`] of what it signs.
    signing: u32,
}

struct Shared {
    client: Client,
    id: VenueId,
    key: SecretKey,
    cosigners: Mutex<BTreeMap<VenueId, SecretKey>>,
    next_nonce: Mutex<Nonce>,
    /// Held by the one job that is using the key's device.
    device: Arc<tokio::sync::Mutex<()>>,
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
        if client.chain().latest().venue_key(id) != Some(&key.public()) {
            return Err(Error::WrongKey(id));
        }
        client.adopt(Identity::venue(client.chain(), key.clone()).ok_or(Error::WrongKey(id))?);
        if client.confined_to().is_some_and(|reader| reader != id) {
            return Err(Error::BadCycle("on a private chain each venue needs a client of its own"));
        }
        client.check_hands_in_for(&key.public())?;
        let (cosigners, next_nonce) = (Mutex::default(), Mutex::new(next_nonce));
        let Options { valid_for, trust_chain_time: trusts_chain_time, .. } = *client.options();
        let device = Arc::default();
        let shared = Arc::new(Shared { client, id, key, cosigners, next_nonce, device });
        Ok(Self { shared, valid_for, trusts_chain_time, signing: 0 })
    }

    /// Takes another venue's key, so that cycles may name it among their [`Cycle::cosigners`].
    pub fn add_cosigner(&self, id: VenueId, key: SecretKey) -> Result<(), Error> {
        if self.client().chain().latest().venue_key(id) != Some(&key.public()) {
            return Err(Error::WrongKey(id));
        }
        self.shared.cosigners.lock().expect("no panic under the lock").insert(id, key);
        Ok(())
    }

    /// Its client.
    pub fn client(&self) -> &Client {
        &self.shared.client
    }

    /// The venue that it signs for.
    pub fn id(&self) -> VenueId {
        self.shared.id
    }

    pub(crate) fn key(&self) -> &SecretKey {
        &self.shared.key
    }

    /// Gives a cycle the next nonces, now. Cycles may be awaited together, in any order.
    pub fn settle(&self, cycle: Cycle) -> Result<Settlement, Error> {
        let cuts = cycle.cut()?;
        self.check_via(&cycle)?;
        self.check_cosigners(&cycle)?;
        let first_nonce = self.take_nonces(&cycle)?;
        Ok(self.sign_and_send(cycle, cuts, first_nonce, None))
    }

    /// Sends a cycle as a [`Venue`](crate::Venue) first sends it, in parts that use up `id`. The
    /// counter must never reach that id's nonces.
    pub fn settle_as(&self, id: u64, mut cycle: Cycle) -> Result<Settlement, Error> {
        let (cuts, digest) = cycle.cut_for_id()?;
        self.check_via(&cycle)?;
        self.check_cosigners(&cycle)?;
        Ok(self.sign_and_send(cycle, cuts, *Nonce::all_of(id).start(), Some(digest)))
    }

    fn sign_and_send(
        &self,
        cycle: Cycle,
        cuts: Vec<Range<usize>>,
        first_nonce: Nonce,
        digest: Option<Digest>,
    ) -> Settlement {
        let sender = self.clone();
        let settlement = async move {
            let cycle = Arc::new(cycle.whole_if_it_fits());
            let batches = sender.sign_all(cycle.clone(), cuts, first_nonce, digest).await?;
            let course = Course { via: &cycle.via, news: Arc::default() };
            sender.client().deliver_unless_blocked(&batches, &course).await
        };
        settlement.boxed()
    }

    pub(crate) fn check_via(&self, cycle: &Cycle) -> Result<(), Error> {
        if cycle.via.iter().all(|&id| self.client().chain().last_entry(id).is_some()) {
            Ok(())
        } else {
            Err(Error::NotYet("via names a validator that the chain has never had"))
        }
    }

    fn check_cosigners(&self, cycle: &Cycle) -> Result<(), Error> {
        let has_keys = cycle.cosigners.iter().all(|&id| self.cosigners_key(id).is_some());
        if has_keys && Signers::are_well_formed(self.shared.id, &cycle.cosigners) {
            Ok(())
        } else {
            Err(Error::BadCycle("cosigners must be up to 15 others, in rising order, with keys"))
        }
    }

    fn cosigners_key(&self, id: VenueId) -> Option<SecretKey> {
        self.shared.cosigners.lock().expect("no panic under the lock").get(&id).cloned()
    }

    fn take_nonces(&self, cycle: &Cycle) -> Result<Nonce, Error> {
        let mut next_nonce = self.shared.next_nonce.lock().expect("no panic under the lock");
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

    pub(crate) fn terms(&self, first_nonce: Nonce, deadline: Option<Time>) -> BatchTerms {
        let (chain, venue) = (self.client().chain().latest().history(), self.shared.id);
        BatchTerms { chain, venue, first_nonce, deadline, after: None }
    }

    pub(crate) fn wants_deadline(&self, not_after: Option<Timestamp>) -> bool {
        not_after.is_some() || self.valid_for.is_some()
    }

    /// The deadline of a batch that is signed now, if the venue has asked for one.
    pub(crate) async fn deadline(
        &self,
        not_after: Option<Timestamp>,
    ) -> Result<Option<Time>, Error> {
        if !self.wants_deadline(not_after) {
            return Ok(None);
        }
        let latest = self.client().header_of_an_honest_validator().await?;
        Ok(self.deadline_at(latest.header.time(), not_after))
    }

    fn deadline_at(&self, now: Time, not_after: Option<Timestamp>) -> Option<Time> {
        let end_of_life = self.valid_for.map(|life| later_by(now, life));
        end_of_life.into_iter().chain(not_after.map(|ms| Time { ms, ..now })).min()
    }

    /// Refuses a draft's deadline that is more than `longest` away by this machine's clock.
    ///
    /// If most validators' clocks are fast and are put right in a stall, a short life by the chain's
    /// time is a long one in truth.
    pub(crate) fn check_own_clock(
        &self,
        deadline: Time,
        longest: Duration,
    ) -> Result<(), DraftError> {
        let life = Duration::from_millis(deadline.ms.since(self.client().clock()));
        if life > longest.saturating_add(CLOCK_SLACK) && !self.trusts_chain_time {
            return Err(DraftError::TooLongByOwnClock { life, longest });
        }
        Ok(())
    }

    /// Signs every cut of a cycle. With a `digest`, they are its parts, and use up its whole id.
    pub(crate) async fn sign_all(
        &self,
        cycle: Arc<Cycle>,
        cuts: Vec<Range<usize>>,
        first_nonce: Nonce,
        digest: Option<Digest>,
    ) -> Result<Vec<Batch>, Error> {
        cycle.check_whole()?;
        let terms = self.terms(first_nonce, self.deadline(cycle.not_after).await?);
        // An id may be signed on several machines, and each must see whether its own signing paid.
        let signing = digest.map_or(0, |_| new_signing());
        let share = |cuts: &[Range<usize>]| {
            let (cycle, cuts) = (cycle.clone(), cuts.to_vec());
            move |signatory: &Signatory| {
                let sign = |cut| signatory.sign(&cycle, terms, digest, cut);
                cuts.into_iter().map(sign).collect::<Result<Vec<_>, _>>()
            }
        };
        let shares = cuts.chunks(SIGNED_TOGETHER).map(share).collect();
        let batches = Self { signing, ..self.clone() }.all_in_turn(shares).await?.concat();
        self.client().observe(Observation::Signed(&batches));
        Ok(batches)
    }

    /// The batches of an earlier call, as this call would have signed them.
    pub(crate) async fn renew_all(
        &self,
        old: &[Batch],
        not_after: Option<Timestamp>,
    ) -> Result<Vec<Batch>, Error> {
        let deadline = self.deadline(not_after).await?;
        let sender = Self { signing: new_signing(), ..self.clone() };
        let old = old.to_vec();
        let renew = move |signatory: &Signatory| {
            old.iter().map(|batch| signatory.with_deadline(batch, deadline)).collect()
        };
        let batches: Vec<_> = sender.in_turn(renew).await?;
        self.client().observe(Observation::Signed(&batches));
        Ok(batches)
    }
}

/// A cycle's [`Batch::signing`]. Zero is left to withdrawals, which are told apart by it.
fn new_signing() -> u32 {
    rand::random::<u32>().max(1)
}

/// The time by this machine's clock.
pub(crate) fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

pub(crate) fn later_by(time: Time, life: Duration) -> Time {
    time + life.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Whether these batches of one cycle must commit in their order.
pub(crate) fn is_chained(batches: &[Batch]) -> bool {
    batches.iter().any(|batch| batch.terms().after.is_some())
}
