//! Signs cycles and sees each batch through to a final answer. It remembers nothing.
//!
//! A transaction keeps its nonce for ever, however often it is sent or signed, and it is signed
//! again only after a proof that its last batch has expired.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::thread::available_parallelism;
use std::time::SystemTime;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, ok, try_join_all};
use tidewater_types::api::{Answer, Identity, NonceRead};
use tidewater_types::{
    Batch, BatchTerms, Chain, FencingToken, Generation, Height, Instruction, Label, Nonce,
    SecretKey, Session, Signers, Timestamp, ValidatorId, VenueId,
};

use crate::delivery::{admit, deliver};
use crate::routing::{Part, Route};
use crate::{Client, Cycle, Error, Observation, Settled};

/// The fewest batches that are worth a thread. Signing them takes about 8 ms if they are full.
/// A cycle of no more is signed where it is awaited.
const SIGNED_TOGETHER: usize = 48;
static CORES: LazyLock<usize> = LazyLock::new(|| available_parallelism().map_or(1, usize::from));

/// How many fences are signed before giving up. One is lost to each other program that races, and perhaps one
/// each to an old read and to a slow clock.
const MAX_FENCES: usize = 8;

/// What a fence ends.
#[derive(Clone, Copy)]
pub(crate) enum Ends {
    /// Whichever generation the venue is in.
    Generation,
    /// Its session, but only in the sender's own generation.
    Session,
}

/// A venue's key and a counter of nonces, with no journal: for tests and generated load.
///
/// **Every call is a new payment**, and after a crash nothing says which were made. Settle real
/// money through a [`Venue`](crate::Venue). Clones share the counter.
#[derive(Clone)]
pub struct Sender(Arc<Shared>);

struct Shared {
    client: Client,
    id: VenueId,
    key: SecretKey,
    cosigners: Mutex<BTreeMap<VenueId, SecretKey>>,
    next_nonce: Mutex<Nonce>,
    /// What it names for each signer. Any other is in generation 0.
    generations: Mutex<BTreeMap<VenueId, Generation>>,
    /// The session that it has begun, which each batch names that it signs alone.
    session: OnceLock<Session>,
    /// Set once its venue is proved to have reached a later generation or session, with the proof's height.
    fenced: OnceLock<(FencingToken, Height)>,
}

/// A cycle that has its nonces. Await it to send it, and to get each batch's answer in order.
pub type Settlement = BoxFuture<'static, Result<Vec<Settled>, Error>>;

/// How one cycle's batches are to be delivered.
pub(crate) struct Course<'a> {
    /// See [`Cycle::via`].
    pub via: &'a [ValidatorId],
    /// Whether the caller chose the nonces.
    pub forced: bool,
    /// Is given batches that have been signed again. They are sent once it has succeeded.
    pub renewed: &'a (dyn Fn(Vec<Batch>) -> BoxFuture<'a, Result<(), Error>> + Sync),
}

impl Sender {
    /// A sender that numbers its nonces from `next_nonce`. A client that has no identity gets this
    /// venue's.
    pub fn new(
        client: Client,
        id: VenueId,
        key: SecretKey,
        next_nonce: Nonce,
    ) -> Result<Self, Error> {
        let chain = check_key(&client, id, &key)?;
        client.adopt(Identity::venue(&chain, key.clone()).ok_or(Error::WrongKey(id))?);
        let (cosigners, next_nonce) = (Mutex::default(), Mutex::new(next_nonce));
        let (generations, session, fenced) = Default::default();
        Ok(Self(Arc::new(Shared {
            client,
            id,
            key,
            cosigners,
            next_nonce,
            generations,
            session,
            fenced,
        })))
    }

    /// Names this generation for a signer from now on, unless it names a later one already. A venue that
    /// has never recovered a journal is in generation 0, and needs no such call.
    pub fn set_generation(&self, signer: VenueId, generation: Generation) {
        let mut generations = self.0.generations.lock().expect("no panic under the lock");
        let named = generations.entry(signer).or_default();
        *named = generation.max(*named);
    }

    /// The generation that it names for a signer.
    pub(crate) fn generation(&self, signer: VenueId) -> Generation {
        let generations = self.0.generations.lock().expect("no panic under the lock");
        generations.get(&signer).copied().unwrap_or_default()
    }

    /// Signs in the session that a fence of its own has begun. It has only one in its life, since what it
    /// knew before another program's session may no longer be true.
    pub(crate) fn enter(&self, token: FencingToken) {
        self.set_generation(self.0.id, token.generation);
        self.0.session.set(token.session).expect("a sender has one session");
    }

    /// Fails, now and for ever, if a verified read of its venue shows that its generation or its session
    /// has ended.
    pub(crate) fn check_generation(&self, read: &NonceRead) -> Result<(), Error> {
        let session = self.0.session.get().copied().unwrap_or(Session(u64::MAX));
        if read.token() > (FencingToken { generation: self.generation(self.0.id), session }) {
            _ = self.0.fenced.set((read.token(), read.certified.header.height));
        }
        self.chain().map(drop)
    }

    /// Takes another venue's key, so that cycles may name it among their [`Cycle::cosigners`].
    pub fn add_cosigner(&self, id: VenueId, key: SecretKey) -> Result<(), Error> {
        check_key(self.client(), id, &key)?;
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
        // The room for a label, which it never writes, holds any generations.
        let is_plain = self.0.generations.lock().expect("no panic under the lock").is_empty();
        let cuts = match is_plain {
            true => cycle.cut()?,
            false => cycle.cut_part(0..cycle.transactions.len(), Label::MAX_ENCODED_BYTES)?,
        };
        self.check_via(&cycle)?;
        self.check_cosigners(&cycle)?;
        let (first_nonce, sender) = (self.take_nonces(&cycle)?, self.clone());
        let settlement = async move {
            sender.confirm().await?;
            let cycle = Arc::new(cycle);
            let terms = sender.terms(first_nonce);
            let batches = sender.sign_all(cycle.clone(), cuts, terms, None).await?;
            let forced = cycle.first_nonce.is_some();
            let course = Course { via: &cycle.via, forced, renewed: &|_| ok(()).boxed() };
            sender.deliver_all(&batches, &course).await
        };
        Ok(settlement.boxed())
    }

    /// The latest epoch, once it is confirmed and has this key. Nothing new is signed without it.
    pub(crate) async fn confirm(&self) -> Result<Arc<Chain>, Error> {
        self.client().confirm_epoch().await?;
        self.chain()
    }

    /// The latest epoch, unless it has another key for this venue, or this sender has been fenced.
    pub(crate) fn chain(&self) -> Result<Arc<Chain>, Error> {
        if let Some(&(FencingToken { generation, .. }, height)) = self.0.fenced.get() {
            let is_recovered = generation > self.generation(self.0.id);
            return Err(if is_recovered {
                Error::Fenced(generation, height)
            } else {
                Error::SessionEnded(height)
            });
        }
        check_key(self.client(), self.0.id, &self.0.key)
    }

    pub(crate) fn check_via(&self, cycle: &Cycle) -> Result<(), Error> {
        if cycle.via.iter().all(|&id| self.client().chain().committee().contains(id)) {
            Ok(())
        } else {
            Err(Error::BadCycle("via names a validator that does not sit"))
        }
    }

    fn check_cosigners(&self, cycle: &Cycle) -> Result<(), Error> {
        let is_good = |id, key: SecretKey| check_key(self.client(), id, &key).is_ok();
        let has_key = |&id: &VenueId| self.cosigners_key(id).is_some_and(|key| is_good(id, key));
        let has_keys = cycle.cosigners.iter().all(has_key);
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
        let chained = is_chained(batches);
        let parts = self.route(course.via, chained, batches).into_iter().map(|part| {
            let batches = batches[part.batches.clone()].to_vec();
            (batches, part)
        });
        let mut settled = Vec::with_capacity(batches.len());
        if chained {
            for (batches, part) in parts {
                let stranded = settled.iter().any(|earlier: &Settled| earlier.receipt().is_none());
                settled.extend(self.deliver(course, batches, part, stranded).await?);
            }
        } else {
            let all = parts.map(|(batches, part)| self.deliver(course, batches, part, false));
            settled.extend(try_join_all(all).await?.into_iter().flatten());
        }
        Ok(settled)
    }

    /// Gets the final answer of a batch that cannot be signed again here.
    pub(crate) async fn deliver_as_signed(
        &self,
        signed_under: Arc<Chain>,
        batch: Batch,
    ) -> Result<Settled, Error> {
        let batches = vec![batch];
        let part = self.route(&[], false, &batches).swap_remove(0);
        let out = admit(self.client(), &batches).await;
        let mut delivered = deliver(self.client(), signed_under, batches, part, &out).await?;
        Ok(delivered.settled.swap_remove(0))
    }

    /// Delivers a part, signing again whatever is proved expired. A batch is `stranded`, and is
    /// not signed again, once it is chained after one that will never commit.
    async fn deliver(
        &self,
        course: &Course<'_>,
        batches: Vec<Batch>,
        mut part: Part,
        stranded: bool,
    ) -> Result<Vec<Settled>, Error> {
        let chained = is_chained(&batches);
        let signed_under = self.chain()?;
        // What is signed again keeps this place. At the back of a long line it would expire again.
        let out = admit(self.client(), &batches).await;
        let mut delivered =
            deliver(self.client(), signed_under.clone(), batches, part, &out).await?;
        let mut settled = std::mem::take(&mut delivered.settled);
        loop {
            for one in &settled {
                if let Answer::Expired(read) = &one.answer {
                    self.check_generation(read)?;
                }
            }
            let hopeless = stranded || delivered.too_many_runs && course.forced;
            let superseded = |one: &Settled| matches!(one.answer, Answer::Superseded(_));
            let mut expired: Vec<_> = (settled.iter_mut())
                .take_while(|one| !(hopeless || chained && superseded(one)))
                .filter(|one| matches!(one.answer, Answer::Expired(_)))
                .collect();
            if expired.is_empty() {
                return Ok(settled);
            }
            let batches = self.sign_again(&expired)?;
            (course.renewed)(batches.clone()).await?;
            part = self.route(course.via, chained, &batches[..1]).swap_remove(0);
            delivered = deliver(self.client(), signed_under.clone(), batches, part, &out).await?;
            for (old, new) in expired.iter_mut().zip(delivered.settled) {
                **old = new;
            }
        }
    }

    /// The terms of a batch that is signed now.
    pub(crate) fn terms(&self, first_nonce: Nonce) -> BatchTerms {
        let (chain, venue) = (self.client().chain().id(), self.0.id);
        let valid_until = self.valid_until(Timestamp(0));
        BatchTerms { chain, venue, first_nonce, valid_until, after: None }
    }

    /// Counts from the chain's time if that is ahead, so that a slow clock cannot expire every try.
    fn valid_until(&self, chain_time: Timestamp) -> Timestamp {
        let valid_for = self.client().options().valid_for;
        chain_time.max(now()) + valid_for.as_millis().try_into().unwrap_or(u64::MAX)
    }

    /// Signs some cuts of a cycle whose first batch has `terms`.
    pub(crate) async fn sign_all(
        &self,
        cycle: Arc<Cycle>,
        cuts: Vec<Range<usize>>,
        terms: BatchTerms,
        label: Option<Label>,
    ) -> Result<Vec<Batch>, Error> {
        let signer = |cuts: &[Range<usize>]| {
            let (sender, cycle, cuts) = (self.clone(), cycle.clone(), cuts.to_vec());
            let label = label.clone();
            move || {
                let sign = |cut| sender.sign(&cycle, terms, label.as_ref(), cut);
                cuts.into_iter().map(sign).collect::<Result<Vec<_>, _>>()
            }
        };
        let mut shares = cuts.chunks(SIGNED_TOGETHER.max(cuts.len().div_ceil(*CORES))).map(signer);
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
        label: Option<&Label>,
        cut: Range<usize>,
    ) -> Result<Batch, Error> {
        let first_nonce = first.first_nonce + cut.start as u64;
        let after = (cycle.ordered && cut.start > 0).then(|| first_nonce - 1);
        let terms = BatchTerms { first_nonce, after, ..first };
        self.sign_batch(terms, label, &cycle.cosigners, &cycle.transactions[cut])
    }

    /// Signs for this venue, and for each cosigner whose key it holds.
    pub(crate) fn sign_batch(
        &self,
        terms: BatchTerms,
        label: Option<&Label>,
        cosigners: &[VenueId],
        transactions: &[Instruction],
    ) -> Result<Batch, Error> {
        let chain = &self.client().chain();
        if let (Some(&session), []) = (self.0.session.get(), cosigners) {
            let token = FencingToken { generation: self.generation(self.0.id), session };
            return Ok(Batch::in_session(chain, &self.0.key, terms, token, label, transactions)?);
        }
        let signers = [&self.0.id].into_iter().chain(cosigners);
        let (key, named) = (&self.0.key, signers.map(|&id| self.generation(id)).collect());
        let draft =
            Batch::in_generations(chain, key, terms, named, label, cosigners, transactions)?;
        Ok(cosigners.iter().fold(draft, |batch, &id| {
            self.cosigners_key(id).and_then(|key| batch.cosigned(chain, id, &key)).unwrap_or(batch)
        }))
    }

    /// Begins a session or a generation that is this call's alone, and gives the venue's state as it then is.
    /// The client's later reads are of that height or above. `read` may be of any age.
    pub(crate) async fn fence(&self, mut read: NonceRead, ends: Ends) -> Result<NonceRead, Error> {
        for _ in 0..MAX_FENCES {
            let signed_under = self.confirm().await?;
            // The random nonce makes it like no other fence.
            let valid_until = self.valid_until(read.certified.header.timestamp);
            let terms = BatchTerms { valid_until, ..self.terms(Nonce(rand::random())) };
            let first =
                FencingToken { generation: self.generation(self.0.id), session: Session(0) };
            let (chain, ending) = (&*signed_under, read.token().max(first));
            let fence = match ends {
                Ends::Generation => Batch::fence(chain, &self.0.key, terms, ending.generation)?,
                Ends::Session => {
                    self.check_generation(&read)?;
                    Batch::session_fence(chain, &self.0.key, terms, ending)?
                }
            };
            if let Answer::Expired(after) =
                self.deliver_as_signed(signed_under, fence.clone()).await?.answer
            {
                read = after;
                if read.proof.leaf.fence.is_some_and(|last| last.batch == fence.digest()) {
                    return Ok(read);
                }
            }
        }
        Err(Error::Contested)
    }

    fn sign_again(&self, expired: &[&mut Settled]) -> Result<Vec<Batch>, Error> {
        let chain_time = expired.iter().map(|one| one.answer.certified().header.timestamp).max();
        let valid_until = self.valid_until(chain_time.unwrap_or_default());
        let sign = |one: &&mut Settled| self.sign_anew(&one.batch, valid_until);
        let batches = expired.iter().map(sign).collect::<Result<Vec<_>, _>>()?;
        self.client().observe(Observation::Signed(&batches));
        Ok(batches)
    }

    /// The same batch with another time and the present generations and session. It must be proved expired.
    pub(crate) fn sign_anew(
        &self,
        expired: &Batch,
        valid_until: Timestamp,
    ) -> Result<Batch, Error> {
        let terms = BatchTerms { valid_until, ..*expired.terms() };
        self.sign_batch(
            terms,
            expired.label().as_ref(),
            &expired.signers().cosigners,
            &Vec::from_iter(expired.instructions()),
        )
    }

    /// Another venue's batch with our signature, if it names us as a cosigner.
    pub(crate) fn cosign(&self, batch: &Batch) -> Option<Batch> {
        let theirs = Some(batch).filter(|batch| batch.terms().venue != self.0.id)?;
        theirs.cosigned(&self.client().chain(), self.0.id, &self.0.key)
    }

    /// A batch from the journal, with a signature by the present key. That may be another key than signed
    /// it first, but a digest covers no signature, so it is the same batch.
    pub(crate) fn resigned(&self, batch: Batch) -> Batch {
        batch.cosigned(&self.client().chain(), self.0.id, &self.0.key).unwrap_or(batch)
    }

    fn route(&self, via: &[ValidatorId], chained: bool, batches: &[Batch]) -> Vec<Part> {
        let route = Route { order: &self.client().order(), via, chained };
        route.parts(&batches.iter().map(|batch| batch.bytes().len()).collect::<Vec<_>>())
    }
}

/// The latest epoch, if `key` is the venue's in it.
fn check_key(client: &Client, id: VenueId, key: &SecretKey) -> Result<Arc<Chain>, Error> {
    let (epochs, key) = (client.epochs(), key.public());
    if epochs.latest().venue_key(id) == Some(&key) {
        Ok(epochs.latest().clone())
    } else if epochs.former_keys(id).contains(&key) {
        Err(Error::Rekeyed(id))
    } else {
        Err(Error::WrongKey(id))
    }
}

/// The time by this machine's clock.
pub(crate) fn now() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
}

/// Whether these batches of one cycle must commit in their order.
pub(crate) fn is_chained(batches: &[Batch]) -> bool {
    batches.iter().any(|batch| batch.terms().after.is_some())
}
