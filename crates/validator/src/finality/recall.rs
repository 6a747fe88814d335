//! Taking heights from this validator's own log.
//!
//! A start replays the log only up to its first gap, and a validator claims only what it has
//! executed. If every log has a gap somewhere, no peer claims the heights beyond the last gap,
//! though all hold them. So in a stall the log is asked for the next height, and then for each
//! later one as long as it has them.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::{Header, Height, HeightRecord};

use crate::Effect;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Recall {
    /// The log's last answer, until it is taken or passed.
    record: Option<Arc<HeightRecord>>,
    /// Whether a height has been taken since the log was last asked.
    is_fruitful: bool,
    /// When a stall next has it asked.
    due: Duration,
}

impl Recall {
    /// Asks the log for the `next` height, if it is time to.
    pub(super) fn ask(
        &mut self,
        next: Height,
        is_stalled: bool,
        pause: Duration,
        cx: &mut Context,
    ) {
        if std::mem::take(&mut self.is_fruitful) || is_stalled && cx.now >= self.due {
            self.due = cx.now + pause;
            cx.outbox.push(Effect::Recall(next));
        }
    }

    pub(super) fn receive(&mut self, record: Arc<HeightRecord>) {
        self.record = Some(record);
    }

    /// The log's height, if it follows `tip`. One beyond a gap may be of another history.
    pub(super) fn take_after(&mut self, tip: &Header) -> Option<Arc<HeightRecord>> {
        let record = self.record.take().filter(|it| it.header().previous == tip.digest())?;
        self.is_fruitful = true;
        Some(record)
    }
}
