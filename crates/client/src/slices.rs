//! What the deliveries of one net's slices know of each other.
//!
//! No slice is answered until all have come. On a thin uplink, copies of the early ones would keep
//! the rest from ever leaving. So while any is on its way, the others only ask for their answers.
//! After that a slice is uploaded again only for a validator that says it has not been ordered, or
//! one lost slice would cost a lottery among all of them.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tidewater_types::Batch;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::delivery::WAIT;
use crate::{Fault, Remote, Replies};

/// A net is given this long to commit after the last of its slices has been uploaded.
const TIME_TO_COMMIT: Duration = Duration::from_secs(4);
/// Between two questions to one validator about one part.
const LEAST_GAP: Duration = Duration::from_millis(100);
/// Two, so that one validator that stalls holds up nothing.
const COPIES_AT_ONCE: usize = 2;

pub(crate) struct Slices {
    uploads: Mutex<Uploads>,
    /// Leave to upload a further copy over a thin uplink.
    copying: Semaphore,
}

/// When one part was last uploaded again. It is locked while a copy leaves.
pub(crate) type LastCopy = tokio::sync::Mutex<Option<Instant>>;

struct Uploads {
    /// How many slices no validator has read yet.
    unsent: usize,
    last_at: Option<Instant>,
}

impl Slices {
    pub fn new(count: usize) -> Self {
        let uploads = Mutex::new(Uploads { unsent: count, last_at: None });
        Self { uploads, copying: Semaphore::new(COPIES_AT_ONCE) }
    }

    /// Notes that so many slices have been read for the first time.
    pub fn uploaded(&self, count: usize) {
        let mut uploads = self.uploads();
        *uploads =
            Uploads { unsent: uploads.unsent.saturating_sub(count), last_at: Some(Instant::now()) };
    }

    /// Whether it is too early for any of them to have an answer.
    pub fn are_on_their_way(&self) -> bool {
        let Uploads { unsent, last_at } = *self.uploads();
        unsent > 0 || last_at.is_some_and(|at| at.elapsed() < TIME_TO_COMMIT)
    }

    /// Sends a part of slices again over a thin uplink, or only awaits its answers if it is not lost.
    pub async fn copy(
        &self,
        remote: &Remote,
        part: Vec<Batch>,
        last: &LastCopy,
        hold: Duration,
    ) -> Result<Replies, Fault> {
        let mut wait = Duration::ZERO;
        // Asked before any lock is taken, so that a silent validator holds up no other.
        while !remote.has_gathered(part.clone(), wait).await? {
            let mut last = last.lock().await;
            // The last copy may be lost too, and the ledger soon lets go of a net that gains nothing.
            wait = last.map_or(Duration::ZERO, |at| TIME_TO_COMMIT.saturating_sub(at.elapsed()));
            if wait.is_zero() {
                let _turn = self.copying.acquire().await;
                let replies = remote.submit(part, hold, WAIT).await?;
                *last = Some(Instant::now());
                return Ok(replies);
            }
            // A liar that replies before the wait is over must not be asked in a tight loop.
            drop(last);
            sleep(LEAST_GAP).await;
        }
        remote.listen(part, WAIT).await
    }

    fn uploads(&self) -> MutexGuard<'_, Uploads> {
        self.uploads.lock().expect("no panic under the lock")
    }
}
