//! Verified reads of the state: as it is now, or as it was at some height above a floor.

use std::mem::take;
use std::pin::pin;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::api::{Lookup, NonceRead};
use tidewater_types::{
    Account, AccountId, Asked, Batch, Chain, Epoch, Height, Nonce, Receipt, Seen, UsedNonces,
    VenueId, Wire,
};
use tokio::time::timeout;

use crate::keepers::Kept;
use crate::log::straggler::PROGRESS_BYTES;
use crate::{Client, Cursor, Error, Fault, LogStart, Proved, Remote, Views};

/// Time to ask every validator for a height, and to learn that it is pruned. A longer
/// [`read_timeout`](crate::Options::read_timeout) must not put off fetching a large one alone.
const FETCH_TOGETHER_FOR: Duration = Duration::from_secs(12);

/// Reads that may be of any height from a floor upwards. See [`Client::at_least`].
#[derive(Clone, Copy)]
pub struct Reads<'a> {
    pub(crate) client: &'a Client,
    pub(crate) floor: Height,
}

impl Client {
    /// An account as it is now, or `None` if it has not been opened.
    ///
    /// On a private chain a venue also gets `None` unless it keeps the account or has a right over
    /// it. Each read then takes a commit, so a stalled chain gives none.
    ///
    /// This waits for [`Client::latest_header`]. To read many accounts, use [`Client::now`].
    pub async fn account(&self, id: AccountId) -> Result<Proved<Option<Account>>, Error> {
        self.now().await?.account(id).await
    }

    /// The nonces that a venue has used by now. This waits for [`Client::latest_header`].
    pub async fn used_nonces(&self, venue: VenueId) -> Result<Proved<UsedNonces>, Error> {
        self.now().await?.used_nonces(venue).await
    }

    /// The receipt of the batch that used a nonce, or proof that none has by now. A receipt is true
    /// for ever, so only the second waits for [`Client::latest_header`].
    pub async fn lookup(&self, venue: VenueId, nonce: Nonce) -> Result<Lookup, Error> {
        match self.at_least(Height(0)).lookup(venue, nonce).await? {
            Lookup::Unused(_) => self.now().await?.lookup(venue, nonce).await,
            committed => Ok(committed),
        }
    }

    /// The batch that a receipt is for, from the verified log. Together they show anyone what was paid.
    pub async fn batch_of(&self, receipt: &Receipt) -> Result<Batch, Error> {
        self.batch_in(self.venue().unwrap_or(receipt.result.venue), receipt).await
    }

    /// The same for a batch that `signer` signed, which may be a venue that the caller administers.
    pub async fn batch_in(&self, signer: VenueId, receipt: &Receipt) -> Result<Batch, Error> {
        let received = || self.0.log_bytes.load(Relaxed);
        let (mut record, mut noted) =
            (pin!(self.record(signer, receipt.certified.header.height)), received());
        // A large height may take any time while it arrives, but validators may also have stopped.
        let record = loop {
            match timeout(FETCH_TOGETHER_FOR + self.options().read_timeout, &mut record).await {
                Ok(record) => break record?,
                Err(_) if received() >= noted + PROGRESS_BYTES => noted = received(),
                Err(_) => {
                    let validator = self.order().validators[0];
                    return Err(Error::Unanswered { validator, fault: Fault::TimedOut });
                }
            }
        };
        let batch = record.batches().iter().find(|it| it.digest() == receipt.result.batch);
        batch.cloned().ok_or(Error::NotHeld)
    }

    /// Reads that reflect everything that was final when this was called.
    pub async fn now(&self) -> Result<Reads<'_>, Error> {
        Ok(self.at_least(self.latest_header().await?.header.height))
    }

    /// Reads of `floor` or a later height, such as that of a receipt. Each takes one round trip, and
    /// works on a stalled chain. The validator that answers chooses how far above `floor` it is.
    pub fn at_least(&self, floor: Height) -> Reads<'_> {
        Reads { client: self, floor }
    }

    /// Who keeps each account of the page that `id` is in, or at least each that `venue` keeps.
    /// Empty if `id` has not been opened.
    pub(crate) async fn keepers(&self, id: AccountId, venue: VenueId) -> Result<Vec<Kept>, Error> {
        let read = |remote: Remote| async move { remote.covering(Some(venue)).keepers(id).await };
        self.ask(Height(0), read).await
    }

    /// One verified height of the log, which is known to be final, however long that takes. A venue
    /// of a private chain gets the view of `venue`.
    ///
    /// Asking many at once gets past liars soonest. But on a narrow link their copies of a large
    /// height slow each other so that none arrives, and then only one at a time will do.
    pub(crate) async fn record(&self, venue: VenueId, height: Height) -> Result<Seen, Error> {
        let (venue, start) = (self.confined_to().map(|_| venue), LogStart::Height(height));
        let senders = &Mutex::new(Vec::new());
        let fetch = |remote: Remote, is_alone| async move {
            let mut heights = remote.heights(venue, start, Some(1), Duration::from_secs(1)).await?;
            senders.lock().expect("no panic under the lock").push(remote);
            let next = match is_alone {
                true => heights.next_while_arriving().await,
                false => heights.next_seen().await,
            };
            next?.ok_or(Fault::TimedOut)
        };
        match timeout(FETCH_TOGETHER_FOR, self.ask(Height(0), |remote| fetch(remote, false))).await
        {
            Err(_) | Ok(Err(Error::Unanswered { .. })) => {
                Views::new(self.clone(), venue, Cursor::at(self.chain(), height).into())
                    .next()
                    .await
            }
            // One that had begun to send it may be an archive. Only one is tried, since liars can stall.
            Ok(Err(Error::NotHeld)) => {
                let senders = take(&mut *senders.lock().expect("no panic under the lock"));
                let drawn = senders.into_iter().min_by_key(|_| rand::random::<u64>());
                fetch(drawn.ok_or(Error::NotHeld)?, true).await.map_err(|_| Error::NotHeld)
            }
            Ok(answer) => answer,
        }
    }

    /// A verified read of a venue's whole leaf.
    pub(crate) async fn nonce_read(&self, venue: VenueId) -> Result<NonceRead, Error> {
        self.at_least(self.rekeyed_at(venue)).nonce_read(venue).await
    }

    /// The first height of a venue's present key, or 0 if that is its first. An older leaf may show ids
    /// as used or barred that no longer are.
    pub(crate) fn rekeyed_at(&self, venue: VenueId) -> Height {
        let chain = self.chain().latest();
        let key_in = |epoch: &Chain| Some(epoch.charter().venues.get(venue.index())?.key.clone());
        let mut earlier = (0..chain.epoch().0).rev().filter_map(|it| chain.in_epoch(Epoch(it)));
        let last = earlier.find(|it| key_in(it).is_some_and(|old| Some(old) != key_in(&chain)));
        last.and_then(|it| chain.end_of(it.epoch())).map_or(Height(0), |base| base.height + 1)
    }

    /// The encoded proof of an account's asset and keeper, to be shown to another venue. A private
    /// chain gives one only to that keeper, and it shows no more.
    pub(crate) async fn label(&self, id: AccountId) -> Result<Option<Bytes>, Error> {
        let read = self
            .ask(Height(0), |remote| async move { remote.read_account(id, Asked::Label).await });
        let (read, account) = read.await?;
        let may_show = match &read {
            Seen::Whole(_) => !self.chain().is_private(),
            Seen::Part(_) => account.is_some(),
        };
        Ok(may_show.then(|| read.encode()))
    }
}

impl Reads<'_> {
    /// An account, or `None` if it had not been opened.
    pub async fn account(self, id: AccountId) -> Result<Proved<Option<Account>>, Error> {
        self.client.ask(self.floor, |remote| async move { remote.account(id).await }).await
    }

    /// The nonces that a venue had used.
    pub async fn used_nonces(self, venue: VenueId) -> Result<Proved<UsedNonces>, Error> {
        self.client.ask(self.floor, |remote| async move { remote.used_nonces(venue).await }).await
    }

    /// A venue's whole leaf, with its proof.
    pub async fn nonce_read(self, venue: VenueId) -> Result<NonceRead, Error> {
        let read = |remote: Remote| async move { Ok(remote.read_nonces(venue).await?.0) };
        self.client.ask(self.floor, read).await
    }

    /// The receipt of the batch that used a nonce, or proof that none had.
    pub async fn lookup(self, venue: VenueId, nonce: Nonce) -> Result<Lookup, Error> {
        self.client.ask(self.floor, |remote| async move { remote.lookup(venue, nonce).await }).await
    }
}
