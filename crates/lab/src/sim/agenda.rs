//! Simulated time, and what is due when. Events of one instant happen in the order they were set.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tidewater_types::ValidatorId;

use super::network::{HostId, Session};
use super::process::Thread;
use crate::workload::Behaviour;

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
    Defection(HostId, Behaviour),
    /// The venues act, and progress is looked at.
    Tick,
}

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
        self.set += 1;
        self.events.insert((time.max(self.now).as_nanos() as u64, self.set), event);
    }

    pub(super) fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event.
    pub(super) fn advance(&mut self) -> Event {
        let ((nanos, _), event) = self.events.pop_first().expect("a tick is always due");
        self.now = Duration::from_nanos(nanos);
        event
    }
}
