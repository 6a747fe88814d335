//! The requests of state transfer that are in flight, at most one to each peer. Long answers come in
//! slices, and are reassembled here.
//!
//! There is no fixed limit on the length of an answer, since a true height or manifest can be very
//! large. Instead, a second slice is asked for only if the genesis, or a certified header in the first
//! slice, allows the length that the peer claims.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::{Chain, Domain, Height, ValidatorId, ValidatorSet, Wire};

use super::timeouts::Timeouts;
use crate::Budget;
use crate::finality::history::{SLICE_BYTES, longest_answer};
use crate::outbox::Outbox;
use crate::peers::{Peer, Peers};
use crate::{Message, Query, Request};

/// For heights, and as many again for a checkpoint. If the two shared these, liars could keep one from being asked for by sitting on the other.
const MAX_UNDER_WAY: usize = 16;
/// Long answers take turns to be put together, as many as fit in this, and one more that is needed now.
const ASSEMBLY_BYTES: u64 = 256 << 20;
/// Shuffles those turns.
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
    resting_until: Duration,
    /// Until then it is not asked for heights, since it lacked some. It is still asked for a
    /// checkpoint, which we need quickly if the heights have been pruned.
    lacks_heights_until: Duration,
    /// Grows with each timeout, so that a slow link is used in the end if there is no other.
    timeout: Duration,
    /// The last request that was given up. A whole answer to it is still taken, or a validator that is short
    /// of bandwidth or of CPU would throw away all that it has asked for.
    given_up: Option<(u64, Query)>,
}

/// How a request ended.
pub(super) enum Answer {
    Whole(Bytes),
    NotHeld,
    /// Its length is false.
    False,
}

pub(super) struct Requests {
    chain: Arc<Chain>,
    timeouts: Timeouts,
    flights: BTreeMap<ValidatorId, Flight>,
    sources: Vec<Source>,
    /// The peers that have been asked nothing since they said that they lack some heights.
    pub(super) just_lacked: ValidatorSet,
    /// Every survey has this id, and no other request has.
    survey_id: u64,
    next_id: u64,
    /// Since when long answers have been short of room with no progress, and how long that may last.
    crowded_since: Option<Duration>,
    turn: Duration,
    /// Rises with each turn that runs out.
    turns: u64,
}

impl Requests {
    /// `first_id` should differ between starts, so that no old reply fits a new request.
    pub(super) fn new(chain: Arc<Chain>, timeouts: Timeouts, first_id: u64) -> Self {
        let committee = chain.committee();
        let source = |_| Source {
            budget: Peers::history_budget(committee, 2),
            resting_until: Duration::ZERO,
            lacks_heights_until: Duration::ZERO,
            timeout: timeouts.first,
            given_up: None,
        };
        let sources = committee.members().map(source).collect();
        Self {
            chain,
            timeouts,
            flights: BTreeMap::new(),
            sources,
            just_lacked: ValidatorSet::default(),
            survey_id: first_id,
            next_id: first_id,
            crowded_since: None,
            turn: timeouts.turn_at_room,
            turns: first_id,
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
        let is_for_heights = |query| matches!(query, Query::Heights { .. });
        let is_alike = |other: &Query| is_for_heights(*other) == is_for_heights(query);
        let has_room = self.under_way(now).filter(is_alike).count() < MAX_UNDER_WAY;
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
                && now >= source.resting_until
                && (now >= source.lacks_heights_until || !matches!(query, Query::Heights { .. }))
                && source.budget.allows(now)
        };
        let peer = peers.choose(|id, peer| idle(id) && suits(id, peer))?;
        self.next_id = self.next_id.wrapping_add(1);
        let (id, received) = (self.next_id, Vec::new());
        let flight =
            Flight { id, query, asked_at: now, received, total: 0, has_room: false, timeout: None };
        self.flights.insert(peer, flight);
        self.just_lacked.remove(peer);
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

    /// Gives up on the disconnected, and says who they are.
    pub(super) fn drop_unlinked(&mut self, connected: ValidatorSet) -> ValidatorSet {
        self.flights.extract_if(.., |id, _| !connected.contains(*id)).map(|(id, _)| id).collect()
    }

    /// Gives up on the slow, and says who was slow with what.
    pub(super) fn expire(&mut self, now: Duration) -> Vec<(ValidatorId, Query)> {
        let is_late = |_: &_, flight: &mut Flight| flight.timeout.is_some_and(|due| now >= due);
        let give_up = |(peer, flight): (ValidatorId, Flight)| {
            let source = &mut self.sources[peer.index()];
            source.resting_until = now + self.timeouts.rest_after_failing;
            source.timeout = self.timeouts.longest.min(source.timeout * 2);
            source.given_up = Some((flight.id, flight.query));
            (peer, flight.query)
        };
        self.flights.extract_if(.., is_late).map(give_up).collect()
    }

    /// Sends the requests for slices that are due. A peer has one timeout for a whole answer of
    /// the usual size, and only a full slice earns it another.
    pub(super) fn send(&mut self, outbox: &mut Outbox, now: Duration) {
        for (peer, flight) in &mut self.flights {
            let source = &mut self.sources[peer.index()];
            let may_go_on = flight.total == 0 || flight.has_room;
            if may_go_on && flight.timeout.is_none() && source.budget.allows(now) {
                source.budget.spend(flight.query.cost(), now);
                flight.timeout = Some(now + source.timeout);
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
        if let Some((_, query)) = self.sources[from.index()].given_up.take_if(|late| late.0 == id) {
            return (total > 0 && total == bytes.len() as u64)
                .then_some((query, Answer::Whole(bytes)));
        }
        let flight = self.flights.get_mut(&from).filter(|flight| flight.id == id)?;
        flight.timeout.take()?;
        let length = (flight.received.len() + bytes.len()) as u64;
        let continues = length < total && bytes.len() == SLICE_BYTES;
        if continues
            && flight.received.is_empty()
            && longest_answer(flight.query, &bytes, &self.chain) >= Some(total)
        {
            flight.total = total;
        }
        if continues && total == flight.total {
            flight.received.extend_from_slice(&bytes);
            return None;
        }

        let Flight { query, mut received, .. } = self.flights.remove(&from)?;
        let answer = if total == 0 {
            let source = &mut self.sources[from.index()];
            match query {
                Query::Heights { .. } => {
                    source.lacks_heights_until = now + self.timeouts.rest_after_lacking;
                    self.just_lacked.insert(from);
                }
                _ => source.resting_until = now + self.timeouts.rest_after_lacking,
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

    /// Gives long answers room, in a shuffled order. In the order that they came, `f` liars with
    /// neighbouring ids could each take their time before any honest peer had a turn.
    ///
    /// Liars can hold room for as long as their timeouts let them. So if some answer waits and there is no progress for
    /// a whole turn, those with room are dropped and the next turn is twice as long, which a slow link needs. The rest stay
    /// in line, or the room would go back to whoever answers first. Nor can a peer get another place by being asked again.
    pub(super) fn share_out_room(&mut self, next: Height, now: Duration) {
        let is_later = |query| matches!(query, Query::Heights { from, .. } if from > next);
        let mut long: Vec<_> = self.flights.iter_mut().filter(|(_, one)| one.total > 0).collect();
        long.sort_by_cached_key(|(peer, one)| {
            (!one.has_room, is_later(one.query), TURN.hash_value(&(self.turns, **peer)))
        });
        let (mut taken, mut is_needed_served, mut is_crowded) = (0, false, false);
        for (_, flight) in long {
            let is_owed = !is_later(flight.query) && !is_needed_served && taken <= ASSEMBLY_BYTES;
            flight.has_room |= taken == 0 || is_owed || taken + flight.total <= ASSEMBLY_BYTES;
            is_needed_served |= !is_later(flight.query);
            is_crowded |= !flight.has_room;
            taken += flight.total;
        }
        self.crowded_since = is_crowded.then(|| self.crowded_since.unwrap_or(now));
        if self.crowded_since.take_if(|since| now >= *since + self.turn).is_some() {
            self.flights.retain(|_, flight| !flight.has_room);
            (self.turn, self.turns) = (self.turn * 2, self.turns.wrapping_add(1));
        }
    }

    /// Notes that a height or a piece has come that was needed.
    pub(super) fn note_progress(&mut self) {
        (self.crowded_since, self.turn) = (None, self.timeouts.turn_at_room);
    }

    /// Leaves alone for a while a peer whose answer was false.
    pub(super) fn distrust(&mut self, peer: ValidatorId, now: Duration) {
        tracing::debug!(%peer, "a peer served false history");
        self.sources[peer.index()].resting_until = now + self.timeouts.rest_after_failing * 2;
    }
}
