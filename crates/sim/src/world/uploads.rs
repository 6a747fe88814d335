//! The venues of a chain that previews coded parcels. Each drives the product's own [`Sender`].
//!
//! A venue's pieces leave one after another, at the speed of its uplink. It learns what became of a
//! batch from the first honest validator to know, among those that it sent a piece or listens at.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_client::routing;
use tidewater_parcels::{Refusal, Sender, Shipment};
use tidewater_types::{
    Batch, Chain, Digest, Height, HeightRecord, SecretKey, ValidatorId, ValidatorSet, VenueId,
};

use super::World;
use crate::agenda::Event;
use crate::network::{HostId, Network};
use crate::plan::Plan;
use crate::venues::{self, venue_key};

/// What it takes a venue to sign, code and upload a byte of pieces, if its uplink is ample. For a
/// large cycle that comes to the price of a byte of whole batches.
const NS_FOR_A_BYTE: u64 = 12;
/// A venue gives up on a carrier that has not taken its piece by then.
const TAKEN_WITHIN: Duration = Duration::from_secs(5);
const IDLE_AFTER: Duration = Duration::from_millis(300);

/// Something that a venue's sender does or learns.
pub(crate) enum Upload {
    Poll,
    /// The last byte of a shipment has left.
    Sent,
    Reaches(ValidatorId, Bytes),
    /// The venue learns what this height did with its batches.
    Answers(Height),
    /// The venue learns of a new epoch.
    Epoch,
}

struct Venue {
    sender: Sender,
    delays: Vec<Duration>,
    connections: Vec<Connection>,
    polls_at: Option<Duration>,
    /// The batches that no height has answered, each with the validators that would tell.
    open: BTreeMap<Digest, (Batch, ValidatorSet)>,
}

/// A connection in TCP's slow start, which begins again once it has been idle.
#[derive(Clone, Copy, Default)]
struct Connection {
    began: Duration,
    bytes: usize,
    last_arrival: Duration,
}

impl Connection {
    /// When so many bytes arrive, if the venue is `way` from the validator.
    fn send(&mut self, bytes: usize, leaves: Duration, way: Duration) -> Duration {
        if leaves > self.last_arrival + IDLE_AFTER {
            (self.began, self.bytes) = (leaves, 0);
        }
        self.bytes += bytes;
        self.last_arrival =
            leaves.max(self.began + 2 * (routing::flights(self.bytes) - 1) * way) + way;
        self.last_arrival
    }
}

/// What one height has to tell one venue.
#[derive(Default)]
struct News {
    batches: Vec<Batch>,
    tellers: ValidatorSet,
}

pub(super) struct Uploads {
    venues: Vec<Venue>,
    news: BTreeMap<(Height, VenueId), News>,
}

impl Uploads {
    /// Without the preview there are no senders.
    pub(super) fn new(chain: &Arc<Chain>, plan: &Plan, network: &Network) -> Self {
        let venue = |id: u16| {
            let mut seed = *venues::key(2, id).expose_seed();
            seed[24..].copy_from_slice(&plan.seed.to_le_bytes());
            let place = id.checked_sub(venues::VENUES).unwrap_or(id);
            Venue {
                sender: Sender::new(chain.clone(), VenueId(id), venue_key(VenueId(id)), seed),
                delays: network.delays_from_venue(place.into(), plan.size),
                connections: vec![Connection::default(); plan.size],
                polls_at: None,
                open: BTreeMap::new(),
            }
        };
        let count = if plan.protocol.preview.parcels { chain.genesis().venues.len() } else { 0 };
        Self { venues: (0..count as u16).map(venue).collect(), news: BTreeMap::new() }
    }

    pub(super) fn rekey(&mut self, id: VenueId, key: SecretKey, chain: &Arc<Chain>) {
        if let Some(venue) = self.venues.get_mut(id.index()) {
            let seed = *key.expose_seed();
            venue.sender = Sender::new(chain.latest().into(), id, key, seed);
            venue.open.clear();
        }
    }

    /// See [`Sender::prefer`]. This takes validators' numbers, and not their seats.
    pub(super) fn prefer(&mut self, venue: VenueId, nearest: &[ValidatorId], chain: &Chain) {
        let sender = &mut self.venues[venue.index()].sender;
        let chain = chain.in_epoch(sender.epoch()).expect("it has begun");
        sender.prefer(nearest.iter().filter_map(|id| chain.seat_of(*id)).collect());
    }
}

impl World<'_> {
    /// Hands one venue's cycle to its sender.
    pub(super) fn upload(&mut self, batches: Vec<Batch>, listener: ValidatorId) {
        let id = batches[0].terms().venue;
        let venue = &mut self.uploads.venues[id.index()];
        for batch in &batches {
            self.judge.venue_sent(batch, self.agenda.now());
            let open = venue.open.entry(batch.digest());
            open.or_insert((batch.clone(), ValidatorSet::EMPTY)).1.insert(listener);
        }
        let chain = self.chain.in_epoch(venue.sender.epoch()).expect("it has begun");
        venue.sender.submit(batches, chain.seat_of(listener).unwrap_or_default());
        self.take_upload(id, Upload::Poll);
    }

    /// Has each venue learn of the new epoch, a round trip after its furthest validator could tell it.
    pub(super) fn upload_again(&mut self) {
        for (id, venue) in (0..).map(VenueId).zip(&self.uploads.venues) {
            let way = venue.delays.iter().max().copied().unwrap_or_default();
            self.agenda.after(3 * way, Event::Upload(id, Upload::Epoch));
        }
    }

    pub(super) fn take_upload(&mut self, id: VenueId, upload: Upload) {
        let now = self.agenda.now();
        match upload {
            Upload::Poll => {}
            Upload::Sent => self.uploads.venues[id.index()].sender.sent(now),
            Upload::Reaches(to, piece) => return self.hand_piece(id, to, piece),
            Upload::Answers(height) => self.learn(id, height),
            Upload::Epoch => {
                let sender = &mut self.uploads.venues[id.index()].sender;
                sender.enter_epoch(self.chain.latest().into(), ValidatorId(0));
            }
        }
        if let Some(shipment) = self.uploads.venues[id.index()].sender.poll(now) {
            self.ship(id, shipment);
        }
        let venue = &mut self.uploads.venues[id.index()];
        if let Some(due) = venue.sender.deadline()
            && venue.polls_at.replace(due) != Some(due)
        {
            self.agenda.at(due, Event::Upload(id, Upload::Poll));
        }
    }

    fn ship(&mut self, id: VenueId, Shipment { mut pieces, batches, .. }: Shipment) {
        let (venue, mut leaves) = (&mut self.uploads.venues[id.index()], self.agenda.now());
        let chain = self.chain.in_epoch(venue.sender.epoch()).expect("it has begun");
        pieces.iter_mut().for_each(|(seat, _)| *seat = chain.number_of(*seat));
        let carriers = pieces.iter().map(|(carrier, _)| *carrier).collect();
        for batch in batches {
            venue.open.entry(batch).and_modify(|(_, tellers)| *tellers |= carriers);
        }
        // A carrier also answers for what has committed already.
        let news = self.uploads.news.iter_mut().filter(|((_, venue), _)| *venue == id);
        news.for_each(|(_, news)| news.tellers |= carriers);
        for (to, piece) in pieces {
            let ample = Duration::from_nanos(NS_FOR_A_BYTE * piece.len() as u64);
            leaves += ample.max(self.plan.time_to_upload(piece.len()));
            self.cycles.uploaded_bytes += piece.len() as u64;
            let way = venue.delays[to.index()];
            let cold = venue.connections[to.index()].send(piece.len(), leaves, way);
            let arrives = if self.plan.warm_uploads { leaves + way } else { cold };
            self.agenda.at(arrives, Event::Upload(id, Upload::Reaches(to, piece)));
        }
        self.agenda.at(leaves, Event::Upload(id, Upload::Sent));
    }

    pub(super) fn hand_piece(&mut self, id: VenueId, to: ValidatorId, piece: Bytes) {
        let (heard_from, now) = (self.heard_from(to.index()), self.agenda.now());
        if heard_from <= now {
            let taken = self.tell(to.index(), |it| it.carry(id, &Bytes::copy_from_slice(&piece)));
            // A piece is signed for one epoch.
            assert!(
                matches!(taken, None | Some(Ok(()) | Err(Refusal::Full)))
                    || self.plan.changes_epochs,
                "{taken:?}"
            );
        } else if heard_from <= now + TAKEN_WITHIN {
            self.agenda.at(heard_from, Event::Upload(id, Upload::Reaches(to, piece)));
        }
    }

    /// Takes a new height of the one log. It answers the batches that it orders or makes needless.
    pub(super) fn answer_uploads(&mut self, record: &HeightRecord) {
        let Uploads { venues, news } = &mut self.uploads;
        let mut answered = Vec::new();
        for batch in &record.batches {
            let venue = venues.get_mut(batch.terms().venue.index());
            answered.extend(venue.and_then(|venue| venue.open.remove(&batch.digest())));
        }
        for venue in venues.iter_mut().take(venues::VENUES.into()) {
            let settled = venue.open.extract_if(.., |_, (batch, _)| self.judge.is_settled(batch));
            answered.extend(settled.map(|(_, open)| open));
        }
        for (batch, tellers) in answered {
            let news = news.entry((record.height(), batch.terms().venue)).or_default();
            news.batches.push(batch);
            news.tellers |= tellers;
        }
    }

    /// A host holds every height up to `certified`, and tells the venues that wait for it.
    pub(super) fn tell_venues(&mut self, host: HostId, certified: Height) {
        let (by, leaves) =
            (self.hosts[host].id, self.agenda.now().max(self.network.dark_until(host)));
        for (&(height, id), news) in self.uploads.news.range_mut(..(certified + 1, VenueId(0))) {
            if news.tellers.contains(by) && !self.hosts[host].has_defected {
                news.tellers.remove(by);
                let way = self.uploads.venues[id.index()].delays[by.index()];
                self.agenda.at(leaves + way, Event::Upload(id, Upload::Answers(height)));
            }
        }
    }

    /// A batch that was dropped is sent again if it is of the steady load, or if its venue has
    /// submitted it anew since.
    fn learn(&mut self, id: VenueId, height: Height) {
        let Some(News { mut batches, tellers }) = self.uploads.news.remove(&(height, id)) else {
            return;
        };
        let venue = &mut self.uploads.venues[id.index()];
        batches.iter().for_each(|batch| venue.sender.answered(batch.digest(), self.agenda.now()));
        batches.retain(|batch| {
            venue.open.contains_key(&batch.digest())
                || id.0 >= venues::VENUES && !self.judge.is_settled(batch)
        });
        if !batches.is_empty() {
            self.upload(batches, tellers.iter().next().unwrap_or_default());
        }
    }
}
