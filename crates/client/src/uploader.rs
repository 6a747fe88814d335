//! Drives the venue's side of coded parcels, on a chain that previews them.
//!
//! A [delivery](crate::delivery) then only asks validators for answers, and hands its batches to
//! this. One task uploads their pieces for as long as the client lives.

use std::future::ready;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tidewater_parcels::{Sender, Shipment};
use tidewater_types::api::{Code, Signer};
use tidewater_types::{Batch, Chain, ValidatorId, VenueId};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, timeout};

use crate::client::Shared;
use crate::window::SPAN;
use crate::{Client, Fault};

/// This much may always be in flight. It is about the pieces of one stripe.
const LEAST_FLIGHT_BYTES: usize = 512 << 10;

pub(crate) struct Uploader {
    sender: Mutex<Sender>,
    started: Instant,
    news: Arc<Notify>,
}

impl Client {
    /// The venue that can code `batches`, if the chain takes coded parcels. They go whole if this
    /// client has not signed them all, or if its caller names their carriers.
    pub(crate) fn coder_of(&self, batches: &[Batch], via: &[ValidatorId]) -> Option<VenueId> {
        let Signer::Venue(venue) = *self.identity()?.signer() else { return None };
        let is_own = batches.iter().all(|batch| batch.signers().contains(venue));
        (self.chain().latest().protocol().preview.parcels && via.is_empty() && is_own)
            .then_some(venue)
    }

    /// A piece that was signed for an ended epoch is refused as false. Its carrier can then show the
    /// new epoch, long before the parcel would time out.
    async fn hand_piece(&self, carrier: ValidatorId, piece: Bytes) -> Result<(), Fault> {
        let remote = self.validator(carrier);
        let taken = remote.hand_piece(piece).await;
        if matches!(&taken, Err(Fault::Refused(why)) if why.code == Code::BadRequest)
            && remote.follow_epochs().await.is_ok()
            && let Some(uploader) = self.0.uploader.get()
        {
            uploader.submit(Vec::new(), carrier, self);
        }
        taken
    }

    /// The uploader of the venue that [`Client::coder_of`] gave.
    pub(crate) fn uploader(&self, venue: VenueId) -> &Uploader {
        let (chain, identity) = (self.chain().latest(), self.identity().expect("it is a venue's"));
        let mut is_new = false;
        let uploader = self.0.uploader.get_or_init(|| {
            is_new = true;
            let sender = Sender::new(chain.into(), venue, identity.key().clone(), rand::random());
            Uploader { sender: sender.into(), started: Instant::now(), news: Arc::default() }
        });
        if is_new {
            tokio::spawn(upload(Arc::downgrade(&self.0), uploader.news.clone()));
        }
        uploader
    }
}

impl Uploader {
    /// Sends those of `batches` that are not under way already.
    pub(crate) fn submit(&self, batches: Vec<Batch>, listener: ValidatorId, client: &Client) {
        let (order, latest) = (client.order(), client.chain().latest());
        let nearest = order.validators[..order.usable].iter().filter_map(|id| latest.seat_of(*id));
        let (mut sender, nearest) = (self.sender(), nearest.collect());
        let listener = latest.seat_of(listener).unwrap_or_default();
        if latest.epoch() != sender.epoch() {
            sender.enter_epoch(latest.into(), listener);
        }
        sender.prefer(nearest);
        sender.submit(batches, listener);
        self.news.notify_one();
    }

    /// See [`Sender::answered`].
    pub(crate) fn answered(&self, batch: &Batch) {
        self.sender().answered(batch.digest(), self.started.elapsed());
        self.news.notify_one();
    }

    /// See [`Sender::dropped`].
    pub(crate) fn dropped(&self, batch: &Batch) {
        self.sender().dropped(batch.digest());
    }

    /// The next shipment, with its carriers' numbers in place of their seats.
    fn poll(&self, chain: &Chain) -> Option<Shipment> {
        let mut sender = self.sender();
        let mut shipment = sender.poll(self.started.elapsed())?;
        let chain = chain.in_epoch(sender.epoch()).expect("it has been followed");
        shipment.pieces.iter_mut().for_each(|(seat, _)| *seat = chain.number_of(*seat));
        Some(shipment)
    }

    fn sender(&self) -> MutexGuard<'_, Sender> {
        self.sender.lock().expect("no panic under the lock")
    }
}

impl Drop for Uploader {
    fn drop(&mut self) {
        self.news.notify_one();
    }
}

/// The shipments that await their carriers' replies.
///
/// A socket does not say when its bytes have left, and nothing can pass those that it has taken. So
/// a shipment counts as sent once no more is in flight than the uplink has carried in a [`SPAN`].
struct Flight {
    /// Each gives its bytes, and how many a span would carry at the speed that it saw.
    landings: FuturesUnordered<oneshot::Receiver<(usize, usize)>>,
    bytes: usize,
    most_bytes: usize,
}

impl Flight {
    async fn send(&mut self, client: Client, shipment: Shipment) {
        while let Some(Some(Ok(landing))) = self.landings.next().now_or_never() {
            self.land(landing);
        }
        let bytes: usize = shipment.pieces.iter().map(|(_, piece)| piece.len()).sum();
        self.bytes += bytes;
        let ((landed, landing), ahead, began) = (oneshot::channel(), self.bytes, Instant::now());
        self.landings.push(landing);
        // A piece that fails is not sent again. The coding has some to spare, and a timeout.
        tokio::spawn(async move {
            let post = async |(carrier, piece)| client.hand_piece(carrier, piece).await;
            let mut posts = FuturesUnordered::from_iter(shipment.pieces.into_iter().map(post));
            // The rest may be dark, and must not hold up the next stripe.
            let enough = posts.len().div_ceil(3);
            posts.by_ref().filter(|taken| ready(taken.is_ok())).take(enough).count().await;
            _ = landed
                .send((bytes, (ahead as f64 * SPAN.div_duration_f64(began.elapsed())) as usize));
            posts.count().await;
        });
        while self.bytes > self.most_bytes
            && let Some(Ok(landing)) = self.landings.next().await
        {
            self.land(landing);
        }
    }

    /// A shipment that had the uplink to spare shows only the least that it carries.
    fn land(&mut self, (bytes, in_a_span): (usize, usize)) {
        if in_a_span < bytes || in_a_span > self.most_bytes {
            self.most_bytes = in_a_span.max(LEAST_FLIGHT_BYTES);
        }
        self.bytes -= bytes;
    }
}

async fn upload(client: Weak<Shared>, news: Arc<Notify>) {
    let mut flight =
        Flight { landings: FuturesUnordered::new(), bytes: 0, most_bytes: LEAST_FLIGHT_BYTES };
    while let Some(client) = client.upgrade().map(Client) {
        let uploader = client.0.uploader.get().expect("it is set before this task starts");
        if let Some(shipment) = uploader.poll(client.chain()) {
            flight.send(client.clone(), shipment).await;
            uploader.sender().sent(uploader.started.elapsed());
            // Its pieces start to leave while the next stripe is coded.
            tokio::task::yield_now().await;
            continue;
        }
        let deadline = uploader.sender().deadline().unwrap_or(Duration::MAX);
        let wait = deadline.saturating_sub(uploader.started.elapsed());
        drop(client);
        _ = timeout(wait, news.notified()).await;
    }
}
