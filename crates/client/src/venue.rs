//! A venue: a key, a counter of nonces, and cycles on their way to a final answer.
//!
//! A transaction keeps its nonce for ever, however often it is sent or signed, and each nonce
//! commits at most once. That is why nothing is paid twice.

use std::ops::Range;
use std::path::Path;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::SystemTime;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, try_join_all};
use tidewater_types::api::Answer;
use tidewater_types::{Batch, BatchTerms, Nonce, SecretKey, Timestamp, VenueId};

use crate::delivery::Delivery;
use crate::journal::{Begun, Book, Journal, Synced};
use crate::route::{Parcel, Route};
use crate::{Client, Cycle, Error, Observation, Settled};

/// How many batches one thread signs. A cycle of no more is signed where it is awaited.
const SIGNED_TOGETHER: usize = 512;

/// One venue's way of settling cycles. Clones share it. Only one may exist for a key at a time.
#[derive(Clone)]
pub struct Venue(Arc<Shared>);

struct Shared {
    client: Client,
    id: VenueId,
    key: SecretKey,
    journal: Option<Journal>,
    book: Mutex<Book>,
}

/// A cycle that has its nonces. Await it to send it, and to get each batch's answer in order.
#[must_use = "a cycle is not sent until it is awaited"]
pub struct Settlement {
    number: u64,
    first_nonce: Nonce,
    answers: BoxFuture<'static, Result<Vec<Settled>, Error>>,
}

impl Settlement {
    /// How many cycles the venue had begun before this one.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// The nonce of its first transaction.
    pub fn first_nonce(&self) -> Nonce {
        self.first_nonce
    }
}

impl Future for Settlement {
    type Output = Result<Vec<Settled>, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.answers.poll_unpin(context)
    }
}

impl Venue {
    /// A venue that numbers its nonces from `next_nonce`, and remembers nothing if it crashes.
    pub fn new(
        client: Client,
        id: VenueId,
        key: SecretKey,
        next_nonce: Nonce,
    ) -> Result<Self, Error> {
        check_key(&client, id, &key)?;
        let book = Mutex::new(Book { next_nonce, ..Book::default() });
        Ok(Self(Arc::new(Shared { client, id, key, journal: None, book })))
    }

    /// A venue that syncs each cycle to the file at `path` before sending it. After a crash it
    /// carries on from there: see [`Venue::resume`] and [`Venue::cycles_begun`].
    pub fn with_journal(
        client: Client,
        id: VenueId,
        key: SecretKey,
        path: &Path,
    ) -> Result<Self, Error> {
        check_key(&client, id, &key)?;
        let (journal, book) = Journal::open(path, client.chain().id(), id)?;
        let (journal, book) = (Some(journal), Mutex::new(book));
        Ok(Self(Arc::new(Shared { client, id, key, journal, book })))
    }

    /// Moves the counter past every nonce that the chain has seen this venue use. For a venue that
    /// has settled before without this journal, and has nothing on its way.
    pub async fn skip_used_nonces(&self) -> Result<(), Error> {
        let used = self.client().used_nonces(self.0.id).await?.value;
        if let Some(last) = used.runs().last() {
            let mut book = self.book();
            book.next_nonce = book.next_nonce.max(*last.end() + 1);
        }
        Ok(())
    }

    /// Its client.
    pub fn client(&self) -> &Client {
        &self.0.client
    }

    /// How many cycles it has ever begun. A program that hands in a fixed sequence of cycles goes
    /// on from this one after a crash: the earlier ones are finished, or in [`Venue::resume`].
    pub fn cycles_begun(&self) -> u64 {
        self.book().cycles_begun
    }

    /// The cycles that the journal does not know to have finished. Each is returned once.
    pub fn resume(&self) -> Vec<Settlement> {
        let unfinished = std::mem::take(&mut self.book().unfinished);
        let resume = |begun: Arc<Begun>| {
            let (venue, number, first_nonce) = (self.clone(), begun.number, begun.first_nonce);
            let answers = async move { venue.finish(begun.cycle.cut()?, begun, None).await };
            Settlement { number, first_nonce, answers: answers.boxed() }
        };
        unfinished.into_values().map(resume).collect()
    }

    /// Gives a cycle the next nonces, now. Cycles may be awaited together, in any order.
    pub fn settle(&self, cycle: Cycle) -> Result<Settlement, Error> {
        let cuts = cycle.cut()?;
        if !cycle.via.iter().all(|&id| self.client().chain().committee().contains(id)) {
            return Err(Error::BadCycle("via names a validator that is not in the genesis"));
        }
        let mut book = self.book();
        let first_nonce = cycle.first_nonce.unwrap_or(book.next_nonce);
        if first_nonce.0.checked_add((cycle.transactions.len() as u64).saturating_sub(1)).is_none()
        {
            return Err(Error::BadCycle("its nonces would pass 64 bits"));
        }
        let (number, valid_until) = (book.cycles_begun, self.valid_until(Timestamp(0)));
        let begun =
            Arc::new(Begun { number, first_nonce, valid_until, renewed: Vec::new(), cycle });
        book.count(&begun);
        // Queued under the lock, so that the journal has every earlier cycle if it has this one.
        let synced = self.0.journal.as_ref().map(|journal| journal.begin(begun.clone()));
        Ok(Settlement {
            number,
            first_nonce,
            answers: self.clone().finish(cuts, begun, synced).boxed(),
        })
    }

    async fn finish(
        self,
        cuts: Vec<Range<usize>>,
        begun: Arc<Begun>,
        synced: Option<Synced>,
    ) -> Result<Vec<Settled>, Error> {
        let batches = self.sign_all(cuts, &begun).await?;
        if let Some(synced) = synced {
            synced.await?;
        }
        let parcels = self.route(&begun.cycle, &batches).into_iter().map(|parcel| {
            let batches = batches[parcel.batches.clone()].to_vec();
            (batches, parcel)
        });
        let mut settled = Vec::with_capacity(batches.len());
        if begun.cycle.ordered {
            for (batches, parcel) in parcels {
                let stranded = settled.iter().any(|earlier: &Settled| earlier.receipt().is_none());
                settled.extend(self.deliver(&begun, batches, parcel, stranded).await?);
            }
        } else {
            let all = parcels.map(|(batches, parcel)| self.deliver(&begun, batches, parcel, false));
            settled.extend(try_join_all(all).await?.into_iter().flatten());
        }
        if let Some(journal) = &self.0.journal {
            journal.finish(begun.number);
        }
        Ok(settled)
    }

    /// Delivers a parcel, signing again whatever is proved expired. A batch is `stranded`, and is
    /// not signed again, once it is chained after one that will never commit.
    async fn deliver(
        &self,
        begun: &Begun,
        batches: Vec<Batch>,
        mut parcel: Parcel,
        stranded: bool,
    ) -> Result<Vec<Settled>, Error> {
        let delivery = |batches| Delivery::new(self.client().clone(), batches);
        let mut delivered = delivery(batches).run(&parcel.recipients).await?;
        let mut settled = std::mem::take(&mut delivered.settled);
        loop {
            let hopeless = stranded || delivered.too_many_runs && begun.cycle.first_nonce.is_some();
            let superseded = |one: &Settled| matches!(one.answer, Answer::Superseded(_));
            let mut expired: Vec<_> = (settled.iter_mut())
                .take_while(|one| !(hopeless || begun.cycle.ordered && superseded(one)))
                .filter(|one| matches!(one.answer, Answer::Expired(_)))
                .collect();
            if expired.is_empty() {
                return Ok(settled);
            }
            let batches = self.sign_again(begun.number, &expired).await?;
            parcel = self.route(&begun.cycle, &batches[..1]).swap_remove(0);
            delivered = delivery(batches).run(&parcel.recipients).await?;
            for (old, new) in expired.iter_mut().zip(delivered.settled) {
                **old = new;
            }
        }
    }

    async fn sign_all(
        &self,
        cuts: Vec<Range<usize>>,
        begun: &Arc<Begun>,
    ) -> Result<Vec<Batch>, Error> {
        let signer = |cuts: &[Range<usize>]| {
            let (venue, begun, cuts) = (self.clone(), begun.clone(), cuts.to_vec());
            move || {
                cuts.into_iter().map(|cut| venue.sign(&begun, cut)).collect::<Result<Vec<_>, _>>()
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

    fn sign(&self, begun: &Begun, cut: Range<usize>) -> Result<Batch, Error> {
        let first_nonce = begun.first_nonce + cut.start as u64;
        let terms = BatchTerms {
            chain: self.client().chain().id(),
            venue: self.0.id,
            first_nonce,
            valid_until: begun.valid_until(first_nonce),
            after: (begun.cycle.ordered && cut.start > 0).then(|| first_nonce - 1),
        };
        Ok(Batch::sign(self.client().chain(), &self.0.key, terms, &begun.cycle.transactions[cut])?)
    }

    async fn sign_again(&self, cycle: u64, expired: &[&mut Settled]) -> Result<Vec<Batch>, Error> {
        let chain_time = expired.iter().map(|one| one.answer.certified().header.timestamp).max();
        let valid_until = self.valid_until(chain_time.unwrap_or_default());
        let sign = |one: &&mut Settled| {
            let transactions: Vec<_> = one.batch.transactions().map(|tx| tx.into_owned()).collect();
            let terms = BatchTerms { valid_until, ..*one.batch.terms() };
            Batch::sign(self.client().chain(), &self.0.key, terms, &transactions)
        };
        let batches = expired.iter().map(sign).collect::<Result<Vec<_>, _>>()?;
        self.client().observe(Observation::Signed(&batches));
        if let Some(journal) = &self.0.journal {
            // Or after a crash the venue would take its own receipt for another batch's.
            let renewed = batches.iter().map(|batch| (batch.terms().first_nonce, valid_until));
            journal.renew(cycle, renewed.collect()).await?;
        }
        Ok(batches)
    }

    fn route(&self, cycle: &Cycle, batches: &[Batch]) -> Vec<Parcel> {
        let route = Route {
            order: self.client().order(),
            standby_holds: self.client().options().escape.standby_holds(),
            via: &cycle.via,
            chained: cycle.ordered,
        };
        route.parcels(&batches.iter().map(|batch| batch.bytes().len()).collect::<Vec<_>>())
    }

    /// Counts from the chain's time if that is ahead, so that a slow clock cannot expire every try.
    fn valid_until(&self, chain_time: Timestamp) -> Timestamp {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        chain_time.max(Timestamp(now)) + self.client().options().valid_for.as_millis() as u64
    }

    fn book(&self) -> std::sync::MutexGuard<'_, Book> {
        self.0.book.lock().expect("no panic under the lock")
    }
}

fn check_key(client: &Client, id: VenueId, key: &SecretKey) -> Result<(), Error> {
    if client.chain().venue_key(id) == Some(&key.public()) {
        Ok(())
    } else {
        Err(Error::WrongKey(id))
    }
}
