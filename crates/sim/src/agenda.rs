//! The event queue and the simulated clock. Events of one instant happen in the order in which they
//! were scheduled.

use std::collections::BTreeMap;
use std::collections::btree_map::OccupiedEntry;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::ValidatorId;

use super::cycles::Turn;
use super::network::{HostId, Session};
use super::process::Thread;

pub(super) enum Event {
    /// One of a host's threads has work.
    Work(HostId, Thread),
    /// A message reaches a host.
    Arrival {
        to: HostId,
        from: ValidatorId,
        session: Session,
        message: Bytes,
    },
    /// A liar sends a peer what it has held back.
    Release(HostId, ValidatorId, Bytes),
    /// A host notices that a link is dead.
    Hangup {
        host: HostId,
        peer: ValidatorId,
        session: Session,
    },
    /// Hosts that can reach each other connect.
    Dial,
    /// The handshake of a link that starts cold is over.
    Handshake(HostId, HostId),
    /// The plan's incident of this number begins, or ends.
    Begin(usize),
    End(usize),
    /// A liar starts to lie.
    Defection(HostId),
    /// A venue of the steady load does or learns something.
    Venue(Turn),
}

/// An event's place in the agenda.
#[derive(Clone, Copy)]
pub(super) struct Appointment((u64, u64));

#[derive(Default)]
pub(super) struct Agenda {
    now: Duration,
    /// By nanosecond, and then by order of setting.
    events: BTreeMap<(u64, u64), Event>,
    set: u64,
}

impl Agenda {
    pub(super) fn now(&self) -> Duration {
        self.now
    }

    pub(super) fn at(&mut self, time: Duration, event: Event) {
        self.book(time, event);
    }

    /// The same for an event that may be cancelled.
    pub(super) fn book(&mut self, time: Duration, event: Event) -> Appointment {
        self.set += 1;
        let place = (time.max(self.now).as_nanos() as u64, self.set);
        self.events.insert(place, event);
        Appointment(place)
    }

    pub(super) fn cancel(&mut self, appointment: Appointment) {
        self.events.remove(&appointment.0);
    }

    pub(super) fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event, or to `end` if there is none by then.
    pub(super) fn advance(&mut self, end: Duration) -> Option<Event> {
        let next = self.events.first_entry().filter(|next| next.key().0 <= end.as_nanos() as u64);
        let next = next.map(OccupiedEntry::remove_entry);
        self.now = next.as_ref().map_or(end, |((nanos, _), _)| Duration::from_nanos(*nanos));
        next.map(|(_, event)| event)
    }
}
