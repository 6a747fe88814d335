//! A venue's cycles on their way through its window: what the client library's `course` and `window`
//! do, without a runtime.

use std::time::Duration;

use tidewater_client::pacing::Schedule;
use tidewater_client::routing::Recipients;
use tidewater_types::{Batch, ValidatorSet};

use super::{Cycle, Cycles, Part, Request, Turn, end_of, request_bytes};
use crate::agenda::{Agenda, Event};
use crate::journey::Journey;

/// What it takes a venue to sign and upload a byte.
const NS_FOR_A_BYTE: u64 = 28;

/// A cycle that lacks an answer.
pub(super) struct Outgoing {
    cycle: usize,
    schedule: Schedule,
    /// The bytes that have left it.
    sent_bytes: usize,
    /// When it was last due to have more signed.
    wakes_at: Duration,
}

impl Cycles {
    /// A venue gives its client a cycle.
    pub(super) fn hand_in(
        &mut self,
        number: usize,
        batches: &[Batch],
        is_burst: bool,
        agenda: &mut Agenda,
    ) {
        let (venue, due) = (&mut self.venues[number], agenda.now());
        let bytes = batches.iter().map(|batch| batch.bytes().len()).sum();
        venue.ranking.health.make_room_for(bytes, self.origin + due);
        let order = venue.ranking.order(self.origin + due);
        let schedule = Schedule::new(batches, &order, &[], self.escape.standbys, true);
        let cycle = self.cycles.len();
        venue.outbox.push_back(Outgoing { cycle, schedule, sent_bytes: 0, wakes_at: due });
        self.cycles.push(Cycle { venue: number, is_burst, due, carried: None, answered: None });
        self.admit(number, agenda);
    }

    /// Sends all that a venue has signed and has room for. Its cycles take turns.
    pub(super) fn admit(&mut self, number: usize, agenda: &mut Agenda) {
        let mut place = 0;
        while place < self.venues[number].outbox.len() {
            if self.admit_one(number, place, agenda) {
                let outbox = &mut self.venues[number].outbox;
                let served = outbox.remove(place);
                outbox.extend(served);
            } else {
                place += 1;
            }
        }
    }

    /// Says whether the cycle at this `place` in the venue's outbox has sent a part.
    fn admit_one(&mut self, number: usize, place: usize, agenda: &mut Agenda) -> bool {
        let (venue, now) = (&mut self.venues[number], agenda.now());
        let outgoing = &mut venue.outbox[place];
        let Some(offer) = outgoing.schedule.offer() else { return false };
        let bytes = outgoing.sent_bytes + offer.sizes.iter().sum::<usize>();
        let signed_at =
            self.cycles[outgoing.cycle].due + Duration::from_nanos(NS_FOR_A_BYTE * bytes as u64);
        if signed_at > now {
            if std::mem::replace(&mut outgoing.wakes_at, signed_at) != signed_at {
                agenda.at(signed_at, Event::Venue(Turn::Signed(number)));
            }
            return false;
        }
        let Some(lease) = venue.limits.admit(offer, self.origin + now) else { return false };
        let (load, batches) = outgoing.schedule.take(lease.count);
        let (part, bytes) = (self.parts.len(), request_bytes(&batches));
        outgoing.sent_bytes += bytes;

        self.part_of.extend(batches.iter().map(|batch| (batch.digest(), part)));
        self.uncarried.extend(batches.iter().map(|batch| (end_of(batch.bytes()), part)));
        let (escape, order) =
            (lease.escape(self.escape, &batches), venue.ranking.order(self.origin + now));
        let recipients =
            Recipients::sized(load.part, bytes, escape, lease.standbys, &order, self.origin + now);
        if let Some(after) = lease.watched_after() {
            venue.ranking.health.uplink_is_full_until(self.origin + now + after);
        }
        let first = recipients.first().to_vec();
        self.parts.push(Part {
            venue: number,
            cycle: outgoing.cycle,
            uncommitted: batches.len(),
            batches,
            recipients,
            lease,
            polls_at: None,
            requests: Vec::new(),
            height: None,
            journey: Journey::default(),
            listening: ValidatorSet::default(),
        });
        venue.open.push(part);
        first.into_iter().for_each(|recipient| self.send(part, recipient, now, agenda));
        true
    }

    /// A venue learns that a validator has read its request.
    pub(super) fn read(&mut self, request: Request, agenda: &mut Agenda) {
        let part = &mut self.parts[request.part];
        if !part.batches.is_empty() && request.watch.is_none() {
            let (venue, now) = (part.venue, self.origin + agenda.now());
            part.recipients.read(now);
            self.venues[venue].limits.uploaded(&mut part.lease, request.mark, now);
            self.poll(request.part, agenda);
            self.admit(venue, agenda);
        }
    }

    /// A part has all its answers, and makes room for others.
    pub(super) fn release(&mut self, number: usize, agenda: &mut Agenda) {
        let Part { venue: owner, cycle, ref lease, .. } = self.parts[number];
        let venue = &mut self.venues[owner];
        venue.limits.answered(lease, self.origin + agenda.now());
        venue.limits.release(lease);
        let place =
            venue.outbox.iter().position(|it| it.cycle == cycle).expect("it had a part out");
        venue.outbox[place].schedule.answered();
        if venue.outbox[place].schedule.is_done() {
            venue.outbox.remove(place);
            self.cycles[cycle].answered = Some(agenda.now());
        }
        self.admit(owner, agenda);
    }
}
