//! How much a venue has out at once, so that overload does not feed itself.
//!
//! There is no limit until some part finds no room at any validator, or is very late. Then, as in TCP, the whole
//! venue's window halves, and grows again with each answer. What does not fit waits here, in order,
//! where it costs the validators nothing.
//!
//! A part that has had to wait goes to no standbys until it is overdue. They would save it a fraction of
//! that wait, and reading five copies of everything took half of an overloaded validator's processor.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// About the main job's largest cycle, so no refusal can make that wait for itself.
const LEAST_WINDOW_BYTES: usize = 512 << 10;
/// Refusals within this time of each other are about the same excess.
const HALVED_ONCE_IN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Backoff {
    /// The part that is next holds this.
    line: tokio::sync::Mutex<()>,
    freed: Notify,
    window: Mutex<Window>,
}

#[derive(Default)]
struct Window {
    out_bytes: usize,
    /// How many bytes may be out, and when that was last halved.
    limit: Option<(usize, Instant)>,
}

/// A part that is out. Dropping this lets others go.
pub(crate) struct Out<'a> {
    backoff: &'a Backoff,
    bytes: usize,
    /// Whether the window was full when it came.
    pub has_waited: bool,
}

impl Backoff {
    /// Waits until a part of this size may be sent.
    pub async fn admit(&self, bytes: usize) -> Out<'_> {
        let has_waited = self.line.try_lock().is_err() || self.window().is_full();
        let _next = self.line.lock().await;
        while self.window().is_full() {
            self.freed.notified().await;
        }
        self.window().out_bytes += bytes;
        Out { backoff: self, bytes, has_waited }
    }

    /// Takes it that every validator that had a part has said to retry later, or that a part is very
    /// late. One validator's word is not enough, or any liar could hold the venue back.
    pub fn crowded_out(&self) {
        let (mut window, now) = (self.window(), Instant::now());
        if window.limit.is_none_or(|(_, halved_at)| now >= halved_at + HALVED_ONCE_IN) {
            let used = window.limit.map_or(usize::MAX, |(bytes, _)| bytes).min(window.out_bytes);
            window.limit = Some(((used / 2).max(LEAST_WINDOW_BYTES), now));
        }
    }

    fn window(&self) -> MutexGuard<'_, Window> {
        self.window.lock().expect("no panic under the lock")
    }
}

impl Window {
    fn is_full(&self) -> bool {
        self.limit.is_some_and(|(bytes, _)| self.out_bytes >= bytes)
    }
}

impl Drop for Out<'_> {
    fn drop(&mut self) {
        let mut window = self.backoff.window();
        window.out_bytes -= self.bytes;
        if let Some((limit, _)) = &mut window.limit {
            *limit = limit.saturating_add(self.bytes / 2);
        }
        self.backoff.freed.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    const PART: usize = LEAST_WINDOW_BYTES / 2;

    fn fill(backoff: &Backoff) -> Vec<Out<'_>> {
        std::iter::from_fn(|| backoff.admit(PART).now_or_never()).take(64).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_halves_once_for_each_excess_and_answers_open_it_again() {
        let backoff = Backoff::default();
        let mut out = fill(&backoff);
        assert_eq!(out.len(), 64);
        backoff.crowded_out();
        backoff.crowded_out();
        out.truncate(44);
        assert!(fill(&backoff).is_empty(), "32, and 10 for the 20 answers");
        out.truncate(40);
        assert_eq!(fill(&backoff).len(), 4);

        for _ in 0..10 {
            tokio::time::advance(HALVED_ONCE_IN).await;
            backoff.crowded_out();
        }
        assert_eq!(backoff.window().limit.unwrap().0, LEAST_WINDOW_BYTES);
    }

    #[tokio::test]
    async fn only_a_part_that_found_the_window_full_has_waited() {
        let backoff = Backoff::default();
        backoff.crowded_out();
        let out = fill(&backoff);
        assert!(out.len() == 2 && out.iter().all(|part| !part.has_waited));
        let mut next = std::pin::pin!(backoff.admit(PART));
        assert!(next.as_mut().now_or_never().is_none());
        drop(out);
        assert!(next.await.has_waited);
    }
}
