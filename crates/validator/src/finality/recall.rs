//! Taking heights from this validator's own log.
//!
//! A start replays the log only up to its first gap, and a validator claims only what it has
//! executed. If every log has a gap somewhere, no peer claims the heights beyond the last gap,
//! though all hold them. So in a stall the log is asked for the next height, and then for each
//! later one as long as it has them. It may also be the only holder of a header that joins the
//! next height to a hand-over, so such headers have every second turn.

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
    /// Whether the log is being asked for headers, and not for the next height.
    is_headers_turn: bool,
    /// When a stall next has it asked.
    due: Duration,
}

impl Recall {
    /// Asks the log for the `next` height or an awaited `header`, if it is time to.
    pub(super) fn ask(
        &mut self,
        (next, header): (Height, Option<Height>),
        is_stalled: bool,
        pause: Duration,
        cx: &mut Context,
    ) {
        let is_fruitful = std::mem::take(&mut self.is_fruitful);
        if is_fruitful || is_stalled && cx.now >= self.due {
            self.due = cx.now + pause;
            self.is_headers_turn ^= !is_fruitful;
            self.is_headers_turn &= header.is_some();
            cx.outbox.push(Effect::Recall(header.filter(|_| self.is_headers_turn).unwrap_or(next)));
        }
    }

    /// The log had the header that was awaited.
    pub(super) fn took_header(&mut self) {
        self.is_fruitful = true;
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
