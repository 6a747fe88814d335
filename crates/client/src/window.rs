//! A client's congestion window: how many bytes of batches it has under way.
//!
//! A part is **uploading** from when it is admitted until some validator begins to reply, and **out**
//! until it is answered. Each has a limit, and what does not fit waits here, where it costs nothing.
//!
//! | Limit on | Is | So that |
//! | --- | --- | --- |
//! | uploading | what the uplink lately carried in [`SPAN`], counting every copy | parts on a thin uplink do not all time out together |
//! | out | raised by prompt answers, lowered by late ones, and halved when a part finds no room at any validator | a large cycle waits here, where a small one can pass it, and overload does not feed itself |
//!
//! Small cycles have a lane of their own, with the same limits. Within a lane, cycles take turns.
//! `journal/decisions/086-a-window-for-the-venue.md` has the measurements.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// How long what is uploading should take. It is longer than any round trip on Earth.
pub(crate) const SPAN: Duration = Duration::from_millis(500);
/// The first limit on uploading, which is 170 Mbit/s. The largest part fits with all its copies. Below
/// this the uplink is **thin**.
const FIRST_UPLOAD_BYTES: usize = 10 << 20;
/// That is 2 Mbit/s. When no more than this is slow to upload, the validators are the likelier cause.
const LEAST_UPLOAD_BYTES: usize = 128 << 10;
/// A cycle of a million, with all its copies.
const MOST_UPLOAD_BYTES: usize = 128 << 20;
/// The first limit on what is out. It is a little more than validators carry at once for a venue that
/// is alone, so more would only wait in their queues. Late answers lower it no further.
const FIRST_OUT_BYTES: usize = 4 << 20;
/// An answer is late after this long, or half as long again as the quickest lately, if that is more.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// About the main job's largest cycle, so no refusal can make that wait for itself.
const LEAST_OUT_BYTES: usize = 512 << 10;
/// Refusals within this time of each other are about the same excess.
const HALVED_ONCE_IN: Duration = Duration::from_secs(1);
/// A cycle of up to this size takes the small lane.
const SMALL_CYCLE_BYTES: usize = 64 << 10;
/// The most parts that are out in one lane. Each is a request at several validators, however small.
const MOST_PARTS: usize = 1024;
/// The two lanes.
const LARGE: usize = 0;
const SMALL: usize = 1;

#[derive(Default)]
pub(crate) struct Window {
    /// In each lane, the part that is next holds this.
    lines: [tokio::sync::Mutex<()>; 2],
    freed: Notify,
    state: Mutex<State>,
}

struct State {
    /// By lane.
    uploading_bytes: [usize; 2],
    out_bytes: [usize; 2],
    out_parts: [usize; 2],
    upload_limit: usize,
    /// What the uplink last carried in a span, even if that is below the least limit.
    measured_bytes: usize,
    /// When a stuck part last lowered the limit.
    cut_at: Option<Instant>,
    /// All that has ever been uploaded.
    uploaded_bytes: u64,
    out_limit: usize,
    halved_at: Option<Instant>,
    /// The least wait for a large cycle's part. It creeps up, so that an old one is forgotten.
    least_wait: Duration,
}

/// Batches that are next in their cycle.
pub(crate) struct Offer<'a> {
    /// The size of each. There is one at least.
    pub sizes: &'a [usize],
    pub cycle_bytes: usize,
    /// How many validators they would go to, with standbys.
    pub copies: usize,
    /// Whether parts that are out get no answer until these have gone. They then wait only for the
    /// uplink, and behind no other cycle.
    pub is_awaited: bool,
}

/// Leave to send the first batches of an offer. Dropping it lets others go.
pub(crate) struct Pass<'a> {
    window: &'a Window,
    lane: usize,
    /// How many batches.
    pub count: usize,
    /// Whether they go without standbys, because the cycle's copies would crowd a thin uplink.
    pub goes_alone: bool,
    bytes: usize,
    /// Its bytes in all their copies.
    all_bytes: usize,
    is_uploading: bool,
    admitted_at: Instant,
}

/// The start of a request, from which the uplink's speed is measured.
#[derive(Clone, Copy)]
pub(crate) struct Mark {
    pub at: Instant,
    uploaded_bytes: u64,
}

impl Default for State {
    fn default() -> Self {
        Self {
            uploading_bytes: [0; 2],
            out_bytes: [0; 2],
            out_parts: [0; 2],
            upload_limit: FIRST_UPLOAD_BYTES,
            measured_bytes: 0,
            cut_at: None,
            uploaded_bytes: 0,
            out_limit: FIRST_OUT_BYTES,
            halved_at: None,
            least_wait: Duration::MAX,
        }
    }
}

impl Window {
    /// Waits for room, and admits as many batches as the uplink should carry in one span.
    pub async fn admit(&self, offer: Offer<'_>) -> Pass<'_> {
        let lane = if offer.cycle_bytes <= SMALL_CYCLE_BYTES { SMALL } else { LARGE };
        let _next = if offer.is_awaited { None } else { Some(self.lines[lane].lock().await) };
        loop {
            let freed = self.freed.notified();
            if !self.state().is_full(lane, offer.is_awaited) {
                break;
            }
            freed.await;
        }
        let mut state = self.state();
        let limit = state.upload_limit;
        let goes_alone = limit < FIRST_UPLOAD_BYTES && offer.cycle_bytes * offer.copies > limit;
        let copies = if goes_alone { 1 } else { offer.copies };
        let (mut count, mut bytes) = (1, offer.sizes[0]);
        while let Some(size) = offer.sizes.get(count).filter(|&it| (bytes + it) * copies <= limit) {
            (count, bytes) = (count + 1, bytes + size);
        }
        let (all_bytes, is_uploading, admitted_at) = (bytes * copies, true, Instant::now());
        state.uploading_bytes[lane] += all_bytes;
        state.out_bytes[lane] += bytes;
        state.out_parts[lane] += 1;
        Pass { window: self, lane, count, goes_alone, bytes, all_bytes, is_uploading, admitted_at }
    }

    /// Takes it that every validator that had a part has said to retry later. One validator's word
    /// is not enough, or any liar could hold the venue back.
    pub fn crowded_out(&self) {
        let (mut state, now) = (self.state(), Instant::now());
        if state.halved_at.is_none_or(|at| now >= at + HALVED_ONCE_IN) {
            let used = state.out_bytes[LARGE].max(state.out_bytes[SMALL]).min(state.out_limit);
            (state.out_limit, state.halved_at) = ((used / 2).max(LEAST_OUT_BYTES), Some(now));
        }
    }

    /// Whether the uplink is thin, or has carried too little to tell.
    pub fn may_be_thin(&self) -> bool {
        let state = self.state();
        state.upload_limit < FIRST_UPLOAD_BYTES || state.uploaded_bytes < FIRST_UPLOAD_BYTES as u64
    }

    fn wake(&self) {
        self.freed.notify_waiters();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no panic under the lock")
    }
}

impl State {
    fn is_full(&self, lane: usize, is_awaited: bool) -> bool {
        self.uploading_bytes[lane] >= self.upload_limit
            || !is_awaited
                && (self.out_bytes[lane] >= self.out_limit || self.out_parts[lane] >= MOST_PARTS)
    }

    fn set_upload_limit(&mut self, bytes: usize) {
        self.upload_limit = bytes.clamp(LEAST_UPLOAD_BYTES, MOST_UPLOAD_BYTES);
    }
}

impl Pass<'_> {
    pub fn mark(&self) -> Mark {
        Mark { at: Instant::now(), uploaded_bytes: self.window.state().uploaded_bytes }
    }

    /// Takes it that a validator has read the request that began at `mark`. The first one speaks for
    /// all the copies, since any other may be dark.
    pub fn uploaded(&mut self, mark: Mark) {
        if !std::mem::take(&mut self.is_uploading) {
            return;
        }
        let (mut state, took) = (self.window.state(), mark.at.elapsed());
        state.uploaded_bytes += self.all_bytes as u64;
        let carried = (state.uploaded_bytes - mark.uploaded_bytes) as f64;
        let in_a_span = (carried * SPAN.div_duration_f64(took)) as usize;
        // A quick upload shows only the least that the uplink carries.
        let was_full = took > SPAN && state.uploading_bytes[self.lane] > LEAST_UPLOAD_BYTES;
        if was_full || in_a_span > state.upload_limit {
            state.set_upload_limit(in_a_span);
            // A small part is read before its other copies have left, so it overstates the pace.
            if was_full || self.lane == LARGE {
                state.measured_bytes = in_a_span;
            }
        }
        state.uploading_bytes[self.lane] -= self.all_bytes;
        self.window.wake();
    }

    /// Takes it that every batch of the part has its answer.
    pub fn answered(&self) {
        let (mut state, wait) = (self.window.state(), self.admitted_at.elapsed());
        if self.lane == LARGE {
            state.least_wait = wait.min(state.least_wait.saturating_add(wait / 256));
        }
        let is_late = wait > LATE_AFTER.max(state.least_wait.saturating_add(state.least_wait / 2));
        state.out_limit = match state.out_limit {
            limit if limit < FIRST_OUT_BYTES => limit + self.bytes / 2,
            limit if is_late => (limit - self.bytes.min(limit)).max(FIRST_OUT_BYTES),
            // A limit that is far from reached has not been shown to be too low.
            limit if 2 * state.out_bytes[self.lane] > limit => limit + self.bytes,
            limit => limit,
        };
    }

    /// Whether the part could go again with fewer batches or copies, and is large enough to need that.
    pub fn can_shrink(&self) -> bool {
        (self.count > 1 || self.all_bytes > self.bytes) && self.all_bytes > LEAST_UPLOAD_BYTES
    }

    /// Whether other parts are uploading beside it, which the least limit would have kept waiting.
    pub fn is_crowded(&self) -> bool {
        let uploading = self.window.state().uploading_bytes[self.lane];
        self.is_uploading && self.bytes.min(uploading - self.all_bytes) > LEAST_UPLOAD_BYTES
    }

    /// Whether a second copy of the part would delay the first by much. One copy is more than the
    /// uplink carries in a span, or the uplink is not known to carry even the least limit.
    pub fn fills_the_uplink(&self) -> bool {
        let state = self.window.state();
        self.bytes > state.upload_limit
            || self.goes_alone && state.measured_bytes <= LEAST_UPLOAD_BYTES
    }

    /// How long a copy that began at `mark` should take, beside all that has shared the uplink with
    /// it. It is `None` unless the uplink has been measured since it was stuck.
    pub fn time_to_upload(&self, mark: Mark) -> Option<Duration> {
        let state = self.window.state();
        let own = if self.is_uploading { 0 } else { self.bytes };
        let passed = (state.uploaded_bytes - mark.uploaded_bytes) as usize;
        let bytes = own + passed + state.uploading_bytes[self.lane];
        let measured = state.measured_bytes;
        (measured > 0).then(|| SPAN.mul_f64(bytes as f64 / measured as f64))
    }

    /// When the part is stuck, if it is still uploading then.
    pub fn stuck_at(&self) -> Option<Instant> {
        (self.is_uploading && self.can_shrink()).then(|| self.admitted_at + 2 * SPAN)
    }

    /// Takes it that the part was stuck, and lowers the limit once for all that were admitted with it.
    pub fn stuck(&self) {
        let mut state = self.window.state();
        if state.cut_at.is_none_or(|at| at <= self.admitted_at) {
            // The uplink carries under half of this in a span, and the next upload will show how much.
            let uploading =
                state.uploading_bytes[self.lane].max(self.all_bytes).min(state.upload_limit);
            state.set_upload_limit(uploading / 16);
            (state.measured_bytes, state.cut_at) = (0, Some(Instant::now()));
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state();
        if self.is_uploading {
            state.uploading_bytes[self.lane] -= self.all_bytes;
        }
        state.out_bytes[self.lane] -= self.bytes;
        state.out_parts[self.lane] -= 1;
        self.window.wake();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::advance;

    use super::*;

    const PART: usize = LEAST_OUT_BYTES / 2;
    const HUGE: usize = 1 << 30;

    fn admit<'a>(window: &'a Window, sizes: &[usize], cycle_bytes: usize) -> Option<Pass<'a>> {
        window.admit(Offer { sizes, cycle_bytes, copies: 5, is_awaited: false }).now_or_never()
    }

    #[tokio::test(start_paused = true)]
    async fn slices_that_others_wait_for_pass_a_full_window_and_whoever_queues_at_it() {
        let window = Window::default();
        let _out = fill(&window);
        let offer = |is_awaited| Offer { sizes: &[PART], cycle_bytes: HUGE, copies: 5, is_awaited };
        let mut queued = Box::pin(window.admit(offer(false)));
        assert!((&mut queued).now_or_never().is_none());
        assert!(window.admit(offer(true)).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn tiny_cycles_wait_here_before_they_fill_a_validators_requests() {
        let window = Window::default();
        let offer = || Offer { sizes: &[150], cycle_bytes: 150, copies: 5, is_awaited: false };
        let admit = || tokio::task::unconstrained(window.admit(offer())).now_or_never();
        let out = Vec::from_iter(std::iter::from_fn(admit));
        assert!((500..4096).contains(&out.len()), "{}", out.len());
    }

    /// Admits parts that upload at once, and are not answered.
    fn fill(window: &Window) -> Vec<Pass<'_>> {
        let mut out = Vec::new();
        while out.len() < 64
            && let Some(mut pass) = admit(window, &[PART], HUGE)
        {
            pass.uploaded(pass.mark());
            out.push(pass);
        }
        out
    }

    /// Answers everything that fits after this long, and says how many parts that was.
    async fn round(window: &Window, wait: Duration) -> usize {
        let out = fill(window);
        advance(wait).await;
        out.into_iter().map(|pass| pass.answered()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_halves_once_for_each_excess_and_answers_open_it_again() {
        let window = Window::default();
        let out = fill(&window);
        window.crowded_out();
        window.crowded_out();
        let whole = out.len();
        drop(out);
        assert_eq!(round(&window, SPAN).await, whole / 2);
        assert_eq!(round(&window, SPAN).await, whole * 3 / 4);

        for _ in 0..10 {
            advance(HALVED_ONCE_IN).await;
            window.crowded_out();
        }
        let out = fill(&window);
        assert_eq!(out.len() * PART, LEAST_OUT_BYTES);
        assert!(admit(&window, &[9], 9).is_some(), "a small cycle passes");
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_chain_opens_the_window_and_a_growing_queue_closes_it() {
        let (window, usual) = (Window::default(), 2 * LATE_AFTER);
        let first = round(&window, usual).await;
        assert!(round(&window, usual).await > first);
        assert!(round(&window, 3 * usual).await > first);
        assert_eq!(round(&window, usual).await, first);
    }

    /// Uploads one part of a large cycle at this speed, and says how long it took and if it went alone.
    async fn upload(window: &Window, bytes_per_s: f64) -> (Duration, bool) {
        loop {
            let mut pass = admit(window, &[20_000; 100], HUGE).unwrap();
            let (mark, takes) = (pass.mark(), pass.all_bytes as f64 / bytes_per_s);
            let takes = Duration::from_secs_f64(takes);
            let is_stuck = pass.stuck_at().is_some_and(|at| at < Instant::now() + takes);
            advance(if is_stuck { 2 * SPAN } else { takes }).await;
            if !is_stuck {
                pass.uploaded(mark);
                return (takes, pass.goes_alone);
            }
            pass.stuck();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn parts_follow_the_uplink_down_and_up_again() {
        let window = Window::default();
        for (mbit, is_thin) in [(1000.0, false), (10.0, true), (3.0, true), (1000.0, false)] {
            for _ in 0..3 {
                upload(&window, mbit * 125_000.0).await;
            }
            let (took, went_alone) = upload(&window, mbit * 125_000.0).await;
            assert!(took <= SPAN && went_alone == is_thin, "{mbit} Mbit/s: {took:?}");
            assert!(!is_thin || took > SPAN * 3 / 4, "it leaves {mbit} Mbit/s idle: {took:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_part_that_validators_are_slow_to_take_does_not_cost_a_large_cycle_its_standbys()
     {
        let window = Window::default();
        let mut small = admit(&window, &[1000], 1000).unwrap();
        let mark = small.mark();
        advance(10 * SPAN).await;
        small.uploaded(mark);
        assert!(!admit(&window, &[PART], HUGE).unwrap().goes_alone);
    }
}
