//! The event queue and the simulated clock. Events of one instant happen in the order in which they
//! were scheduled.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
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
    /// A host notices that a link is dead.
    Hangup {
        host: HostId,
        peer: ValidatorId,
        session: Session,
    },
    /// Hosts that can reach each other connect.
    Dial,
    /// The plan's incident of this number begins, or ends.
    Begin(usize),
    End(usize),
    /// A liar starts to lie.
    Defection(HostId),
    /// A venue of the steady load does or learns something.
    Venue(Turn),
}

/// The low bits of a key, which say where its event is kept.
const PLACE_BITS: u32 = 26;

#[derive(Default)]
pub(super) struct Agenda {
    now: Duration,
    /// From the high bits down: the nanosecond, the order of setting, and a place in `events`.
    /// Sorting whole events took a twentieth of a run.
    keys: BinaryHeap<Reverse<u128>>,
    events: Vec<Option<Event>>,
    vacant: Vec<usize>,
    set: u64,
}

impl Agenda {
    pub(super) fn now(&self) -> Duration {
        self.now
    }

    pub(super) fn at(&mut self, time: Duration, event: Event) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() - 1
        });
        self.events[place] = Some(event);
        self.set += 1;
        assert!(place >> PLACE_BITS == 0 && self.set >> (64 - PLACE_BITS) == 0, "too many events");
        let low = self.set << PLACE_BITS | place as u64;
        self.keys.push(Reverse(time.max(self.now).as_nanos() << 64 | u128::from(low)));
    }

    pub(super) fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event, or to `end` if there is none by then.
    pub(super) fn advance(&mut self, end: Duration) -> Option<Event> {
        let next = self.keys.peek_mut().filter(|next| next.0 >> 64 <= end.as_nanos());
        let Some(Reverse(key)) = next.map(PeekMut::pop) else {
            self.now = end;
            return None;
        };
        self.now = Duration::from_nanos((key >> 64) as u64);
        let place = key as usize % (1 << PLACE_BITS);
        self.vacant.push(place);
        self.events[place].take()
    }
}
