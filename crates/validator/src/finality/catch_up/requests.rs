//! The requests of state transfer that are in flight, at most one to each peer. So a peer that is slow
//! to answer is asked for nothing else meanwhile. Long answers come in slices, and are reassembled here.
//!
//! There is no fixed limit on the length of an answer, since a true height or manifest can be very
//! large. Instead, a second slice is asked for only if the genesis, or a certified header in the first
//! slice, allows the length that the peer claims.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Domain, Epochs, Height, MAX_VALIDATORS, ValidatorId, ValidatorSet, Wire};

use super::WINDOW_SLICES;
use super::timeouts::Timeouts;
use crate::finality::history::{SLICE_BYTES, longest_answer};
use crate::outbox::Outbox;
use crate::peers::Budget;
use crate::peers::{Peer, Peers};
use crate::{Message, Query, Request};

/// Shuffles the turns in which long answers are put together.
const TURN: Domain = Domain::new("tidewater/assembly-turn");

struct Flight {
    id: u64,
    query: Query,
    asked_at: Duration,
    received: Vec<u8>,
    /// The length of an answer of several slices, once the first has shown that it may be true.
    total: u64,
    /// Whether it has been given room for the other slices.
    has_room: bool,
    /// `None` while the next slice waits for the peer's budget, or for room.
    timeout: Option<Duration>,
}

struct Source {
    /// Mirrors what the peer will serve us, with room to spare.
    budget: Budget,
    /// Until then it is not asked for heights, since it lacked some. It is still asked for a
    /// checkpoint, which we need quickly if the heights have been pruned.
    lacks_heights_until: Duration,
}

/// How a request ended.
pub(super) enum Answer {
    Whole(Bytes),
    NotHeld,
    /// Its length is false.
    False,
}

pub(super) struct Requests {
    pub(super) epochs: Epochs,
    timeouts: Timeouts,
    flights: BTreeMap<ValidatorId, Flight>,
    sources: Vec<Source>,
    /// Every survey has this id, and no other request has.
    survey_id: u64,
    next_id: u64,
}

impl Requests {
    /// `first_id` should differ between starts, so that no old reply fits a new request.
    pub(super) fn new(epochs: Epochs, timeouts: Timeouts, first_id: u64) -> Self {
        let committee = epochs.latest().committee();
        let source = |_| Source {
            budget: Peers::history_budget(committee, 2),
            lacks_heights_until: Duration::ZERO,
        };
        let sources = (0..MAX_VALIDATORS).map(source).collect();
        Self {
            epochs,
            timeouts,
            flights: BTreeMap::new(),
            sources,
            survey_id: first_id,
            next_id: first_id,
        }
    }

    /// The queries that are not yet overdue.
    pub(super) fn under_way(&self, now: Duration) -> impl Iterator<Item = Query> {
        let prompt = self
            .flights
            .values()
            .filter(move |flight| now < flight.asked_at + self.timeouts.overdue);
        prompt.map(|flight| flight.query)
    }

    /// Asks the next idle peer that `suits`. Returns false if there is none.
    pub(super) fn ask(
        &mut self,
        query: Query,
        peers: &mut Peers,
        suits: impl Fn(ValidatorId, &Peer) -> bool,
        now: Duration,
    ) -> bool {
        self.ask_whom(query, peers, suits, now).is_some()
    }

    /// Like [`Requests::ask`], and says who was asked.
    pub(super) fn ask_whom(
        &mut self,
        query: Query,
        peers: &mut Peers,
        suits: impl Fn(ValidatorId, &Peer) -> bool,
        now: Duration,
    ) -> Option<ValidatorId> {
        let has_room = self.under_way(now).count() < WINDOW_SLICES;
        self.ask_beyond_limit(query, peers, |id, peer| has_room && suits(id, peer), now)
    }

    /// The same, however many requests are under way. A peer still has only one.
    pub(super) fn ask_beyond_limit(
        &mut self,
        query: Query,
        peers: &mut Peers,
        suits: impl Fn(ValidatorId, &Peer) -> bool,
        now: Duration,
    ) -> Option<ValidatorId> {
        let idle = |id: ValidatorId| {
            let source = &self.sources[id.index()];
            !self.flights.contains_key(&id)
                && (now >= source.lacks_heights_until || !query.reads_the_log())
                && source.budget.allows(now)
        };
        let peer = peers
            .choose(|id, peer| idle(id) && !peer.standing.is_ignored(now) && suits(id, peer))?;
        self.next_id = self.next_id.wrapping_add(1);
        let (id, received) = (self.next_id, Vec::new());
        let flight =
            Flight { id, query, asked_at: now, received, total: 0, has_room: false, timeout: None };
        self.flights.insert(peer, flight);
        Some(peer)
    }

    /// Asks all of `peers` for the height of their newest checkpoint, beside any other request.
    pub(super) fn survey(&mut self, peers: ValidatorSet, outbox: &mut Outbox, now: Duration) {
        let request = Request { id: self.survey_id, query: Query::Newest, offset: 0 };
        for peer in peers.iter() {
            self.sources[peer.index()].budget.spend(request.query.cost(), now);
            outbox.send(peer, &Message::Request(request));
        }
    }

    /// What a reply offers, if it answers a survey. Height 0 stands for nothing.
    pub(super) fn offer_in(&self, id: u64, bytes: &Bytes) -> Option<Height> {
        (id == self.survey_id).then(|| Height::decode(bytes).unwrap_or_default())
    }

    /// Gives up on the slow and the disconnected, and says who was slow with what.
    pub(super) fn expire(&mut self, peers: &Peers, now: Duration) -> Vec<(ValidatorId, Query)> {
        self.flights.retain(|peer, _| peers.connected().contains(*peer));
        let is_late = |_: &_, flight: &mut Flight| flight.timeout.is_some_and(|due| now >= due);
        self.flights.extract_if(.., is_late).map(|(peer, flight)| (peer, flight.query)).collect()
    }

    /// Sends the requests for slices that are due, where long answers may take `capacity` bytes. A peer has
    /// one timeout for a whole answer of the usual size, and only a full slice earns it another.
    pub(super) fn send(&mut self, capacity: usize, outbox: &mut Outbox, now: Duration) {
        self.share_out_room(capacity as u64);
        for (peer, flight) in &mut self.flights {
            let source = &mut self.sources[peer.index()];
            let may_go_on = flight.total == 0 || flight.has_room;
            if may_go_on && flight.timeout.is_none() && source.budget.allows(now) {
                source.budget.spend(flight.query.cost(), now);
                flight.timeout = Some(now + self.timeouts.given_up);
                let offset = flight.received.len() as u64;
                outbox.send(
                    *peer,
                    &Message::Request(Request { id: flight.id, query: flight.query, offset }),
                );
            }
        }
    }

    /// Takes one slice. Returns the query and its answer once nothing more is to come.
    pub(super) fn reply(
        &mut self,
        from: ValidatorId,
        (id, total, bytes): (u64, u64, Bytes),
        now: Duration,
    ) -> Option<(Query, Answer)> {
        let flight = self.flights.get_mut(&from).filter(|flight| flight.id == id)?;
        flight.timeout.take()?;
        let length = (flight.received.len() + bytes.len()) as u64;
        let continues = length < total && bytes.len() == SLICE_BYTES;
        if continues
            && flight.total == 0
            && longest_answer(flight.query, &bytes, &self.epochs) >= Some(total)
        {
            flight.total = total;
        }
        if continues && total == flight.total {
            flight.received.extend_from_slice(&bytes);
            return None;
        }

        let Flight { query, mut received, .. } = self.flights.remove(&from)?;
        let answer = if total == 0 {
            if query.reads_the_log() {
                let source = &mut self.sources[from.index()];
                source.lacks_heights_until = now + self.timeouts.rest_after_lacking;
            }
            Answer::NotHeld
        } else if length != total {
            Answer::False
        } else if received.is_empty() {
            Answer::Whole(bytes)
        } else {
            received.extend_from_slice(&bytes);
            Answer::Whole(received.into())
        };
        Some((query, answer))
    }

    /// Drops the long answers that are no longer `wanted`, to make room for the rest.
    pub(super) fn retain_long(&mut self, wanted: impl Fn(ValidatorId, Query) -> bool) {
        self.flights.retain(|peer, flight| flight.total == 0 || wanted(*peer, flight.query));
    }

    /// Gives room to as many long answers as fit, and always to one. The rest begin again in their turn.
    ///
    /// The order is shuffled. In the order that they came, `f` liars with neighbouring ids could each take
    /// their time before any honest peer had a turn.
    fn share_out_room(&mut self, capacity: u64) {
        let mut long: Vec<_> = self.flights.values_mut().filter(|one| one.total > 0).collect();
        long.sort_by_cached_key(|flight| (!flight.has_room, TURN.hash_value(&flight.id)));
        let mut taken = 0;
        for flight in long {
            flight.has_room |= taken == 0 || taken + flight.total <= capacity;
            taken += flight.total;
            if !flight.has_room {
                flight.received = Vec::new();
            }
        }
    }
}
