//! Where parts wait for room within the client's [`Limits`]. Within a lane, cycles take turns.
//!
//! The ledger remembers only [`MAX_OPEN_CYCLES`] partly paid cycles of a venue, and drops the parts
//! of any more. So only some cycles of several batches take turns, and the rest wait unsent.

use std::ops::Deref;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tidewater_types::protocol::MAX_OPEN_CYCLES;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::pacing::{Lease, Limits, Mark, Offer};

/// Both lanes together leave half to the venue's other clients, and to cycles that were abandoned.
const OPEN_IN_A_LANE: usize = MAX_OPEN_CYCLES / 4;

pub(crate) struct SendWindow {
    /// In each lane, a permit for each cycle that may be partly paid.
    open: [Semaphore; 2],
    /// In each lane, the part that is next holds this.
    lines: [tokio::sync::Mutex<()>; 2],
    freed: Notify,
    limits: Mutex<Limits>,
}

/// A [`Lease`] that is released when it is dropped.
pub(crate) struct Pass<'a> {
    window: &'a SendWindow,
    lease: Lease,
}

impl Default for SendWindow {
    fn default() -> Self {
        Self {
            open: [OPEN_IN_A_LANE; 2].map(Semaphore::new),
            lines: Default::default(),
            freed: Notify::new(),
            limits: Mutex::default(),
        }
    }
}

impl SendWindow {
    /// Waits until one more cycle of `lane` may be partly paid.
    pub async fn open(&self, lane: usize) -> SemaphorePermit<'_> {
        self.open[lane].acquire().await.expect("it is never closed")
    }

    /// Waits until the limits admit some of an offer.
    pub async fn admit(&self, offer: Offer<'_>) -> Pass<'_> {
        let line = &self.lines[offer.lane()];
        let _next = if offer.is_awaited { None } else { Some(line.lock().await) };
        loop {
            let freed = self.freed.notified();
            if let Some(lease) = self.limits().admit(offer, Instant::now()) {
                return Pass { window: self, lease };
            }
            freed.await;
        }
    }

    pub fn crowded_out(&self) {
        self.limits().crowded_out(Instant::now());
    }

    pub fn may_be_thin(&self) -> bool {
        self.limits().may_be_thin()
    }

    fn limits(&self) -> MutexGuard<'_, Limits> {
        self.limits.lock().expect("no panic under the lock")
    }
}

impl Pass<'_> {
    pub fn mark(&self) -> Mark {
        self.window.limits().mark(Instant::now())
    }

    pub fn uploaded(&mut self, mark: Mark) {
        if self.lease.is_uploading() {
            self.window.limits().uploaded(&mut self.lease, mark, Instant::now());
            self.window.freed.notify_waiters();
        }
    }

    pub fn answered(&self) {
        self.window.limits().answered(self, Instant::now());
    }

    pub fn is_crowded(&self) -> bool {
        self.window.limits().is_crowded(self)
    }

    pub fn fills_the_uplink(&self) -> bool {
        self.window.limits().is_filled_by(self)
    }

    pub fn time_to_upload(&self, mark: Mark) -> Option<Duration> {
        self.window.limits().time_to_upload(self, mark)
    }

    pub fn stuck_at(&self) -> Option<Instant> {
        self.window.limits().stuck_at(self)
    }

    pub fn stuck(&self) {
        self.window.limits().stuck(self, Instant::now());
    }
}

impl Deref for Pass<'_> {
    type Target = Lease;

    fn deref(&self) -> &Lease {
        &self.lease
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        self.window.limits().release(&self.lease);
        self.window.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::time::advance;

    use super::*;
    use crate::pacing::{HALVED_ONCE_IN, LATE_AFTER, LEAST_OUT_BYTES, SPAN};

    const PART: usize = LEAST_OUT_BYTES / 2;
    const HUGE: usize = 1 << 30;

    fn steady() -> SendWindow {
        SendWindow { limits: Limits::steady().into(), ..SendWindow::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cycle_of_a_million_goes_at_once_after_a_quiet_time_and_not_after_a_refusal() {
        const MILLION: usize = 23 << 20;
        let window = SendWindow::default();
        let fits = || {
            let admit = || tokio::task::unconstrained(async { admit(&window, &[PART], HUGE) });
            let out = std::iter::from_fn(|| {
                let mut pass = admit().now_or_never()??;
                pass.uploaded(pass.mark());
                Some(pass)
            });
            Vec::from_iter(out).len() * PART
        };
        assert!(fits() > MILLION && fits() < MILLION / 4);
        advance(Duration::from_secs(60)).await;
        assert!(fits() > MILLION);
        advance(Duration::from_secs(60)).await;
        window.crowded_out();
        assert!(fits() < MILLION / 4);
    }

    fn admit<'a>(window: &'a SendWindow, sizes: &[usize], cycle_bytes: usize) -> Option<Pass<'a>> {
        window
            .admit(Offer {
                sizes,
                cycle_bytes,
                copies: 5,
                may_be_watched: false,
                is_awaited: false,
            })
            .now_or_never()
    }

    #[tokio::test(start_paused = true)]
    async fn slices_that_others_wait_for_pass_a_full_window_and_whoever_queues_at_it() {
        let window = steady();
        let _out = fill(&window);
        let offer = |is_awaited| Offer {
            sizes: &[PART],
            cycle_bytes: HUGE,
            copies: 5,
            may_be_watched: false,
            is_awaited,
        };
        let mut queued = Box::pin(window.admit(offer(false)));
        assert!((&mut queued).now_or_never().is_none());
        assert!(window.admit(offer(true)).now_or_never().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn tiny_cycles_wait_here_before_they_fill_a_validators_requests() {
        let window = SendWindow::default();
        let offer = || Offer {
            sizes: &[150],
            cycle_bytes: 150,
            copies: 5,
            may_be_watched: false,
            is_awaited: false,
        };
        let admit = || tokio::task::unconstrained(window.admit(offer())).now_or_never();
        let out = Vec::from_iter(std::iter::from_fn(admit));
        assert!((500..4096).contains(&out.len()), "{}", out.len());
    }

    /// Admits parts that upload at once, and are not answered.
    fn fill(window: &SendWindow) -> Vec<Pass<'_>> {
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
    async fn round(window: &SendWindow, wait: Duration) -> usize {
        let out = fill(window);
        advance(wait).await;
        out.into_iter().map(|pass| pass.answered()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_halves_once_for_each_excess_and_answers_open_it_again() {
        let window = steady();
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
        let (window, usual) = (steady(), 2 * LATE_AFTER);
        let first = round(&window, usual).await;
        assert!(round(&window, usual).await > first);
        assert!(round(&window, 3 * usual).await > first);
        assert_eq!(round(&window, usual).await, first);
    }

    /// Uploads one part of a large cycle at this speed, and says how long it took and if it went alone.
    async fn upload(window: &SendWindow, bytes_per_s: f64) -> (Duration, bool) {
        loop {
            let mut pass = admit(window, &[20_000; 100], HUGE).unwrap();
            let (mark, takes) = (pass.mark(), pass.all_bytes() as f64 / bytes_per_s);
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
        let window = SendWindow::default();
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
        let window = SendWindow::default();
        let mut small = admit(&window, &[1000], 1000).unwrap();
        let mark = small.mark();
        advance(10 * SPAN).await;
        small.uploaded(mark);
        assert!(!admit(&window, &[PART], HUGE).unwrap().goes_alone);
    }
}
