//! Lets one transfer of a height go on beyond its time limit, for as long as it makes progress.
//!
//! A narrow link cannot be told from a liar that drips. So the search moves on to other validators,
//! which bounds what a liar costs, and the slow transfer goes on beside it, so that any link will do.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_types::ValidatorId;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::sweep::Found;
use crate::{Fault, Heights};

/// A transfer makes progress if each time limit, of 7 s, brings this much. That is about 20 kbit/s.
pub(crate) const PROGRESS_BYTES: u64 = 16 << 10;
/// It has the link to itself for this long, since each further copy of the height slows it.
const HEAD_START: Duration = Duration::from_secs(35);

/// At most one transfer, which ends when this is dropped.
#[derive(Default)]
pub(super) struct Straggler {
    task: JoinSet<Option<Found>>,
    /// When it was asked for, and how much of it has come.
    progress: Option<(Instant, Arc<AtomicU64>)>,
}

impl Straggler {
    pub fn is_running(&self) -> bool {
        !self.task.is_empty()
    }

    /// The height, if all of it has come and is verified. It waits out the head start.
    pub async fn arrived(&mut self) -> Option<Found> {
        let deadline = self.progress.as_ref()?.0 + HEAD_START;
        timeout_at(deadline, self.task.join_next()).await.ok()??.ok()?
    }

    /// Takes a transfer that has run out of time, unless it has one that is at least half as fast.
    pub fn offer(&mut self, id: ValidatorId, mut heights: Heights, asked_at: Instant) {
        let rate = |(since, bytes): &(Instant, Arc<AtomicU64>)| {
            bytes.load(Relaxed) as f64 / since.elapsed().as_secs_f64()
        };
        let (received, offered) = (heights.received_bytes(), (asked_at, heights.received_bytes()));
        let running = self.progress.as_ref().filter(|_| self.is_running());
        if received.load(Relaxed) < PROGRESS_BYTES
            || running.is_some_and(|running| 2.0 * rate(running) >= rate(&offered))
        {
            return;
        }
        *self = Self { task: JoinSet::new(), progress: Some(offered) };
        self.task.spawn(async move {
            loop {
                let due = received.load(Relaxed) + PROGRESS_BYTES;
                match heights.next_seen().await {
                    Err(Fault::TimedOut) if received.load(Relaxed) >= due => {}
                    ending => return Some((id, ending.ok()??, heights)),
                }
            }
        });
    }
}
