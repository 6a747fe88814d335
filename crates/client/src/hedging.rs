//! Questions that any one member of the panel can answer with a proof, so that a liar can only fail.
//!
//! One is asked at first, and twice as many each time that those fail or take too long. While all
//! answers are late they get longer, since more requests would only add to that.
//!
//! Invariant: no more than a usual panel is asked, so a stall causes no dials.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewater_types::ValidatorId;
use tokio::time::{Instant, sleep_until, timeout};

use crate::routing::{Order, PANEL};
use crate::{Client, Fault, Remote};

const DOUBLE_EVERY: Duration = Duration::from_millis(500);
/// How long a new client waits to learn of a near validator.
const FIND_NEAREST_WITHIN: Duration = Duration::from_millis(250);

impl Client {
    /// The first good answer, or `None` once all have failed. The first validator has `patience`.
    pub(crate) async fn ask_panel<T, F: Future<Output = Result<T, Fault>>>(
        &self,
        patience: Duration,
        question: impl Fn(Remote) -> F,
    ) -> Option<T> {
        let mut unasked = self.panel_in_turn().await.into_iter();
        let delay = || 2 * self.ranking().health.delay();
        let ask = |id| {
            let answer = question(self.validator(id));
            async move { (id, answer.await) }
        };
        let mut asked = FuturesUnordered::from_iter(unasked.next().map(&ask));
        let mut more_at = Instant::now() + delay() + patience;
        while !asked.is_empty() {
            let more = tokio::select! {
                Some((id, answer)) = asked.next() => match answer {
                    Ok(answer) => {
                        *self.0.last_to_serve.lock().expect("no panic under the lock") = Some(id);
                        return Some(answer);
                    }
                    Err(_) => 2,
                },
                () = sleep_until(more_at) => {
                    more_at = Instant::now() + delay() + DOUBLE_EVERY;
                    asked.len()
                }
            };
            asked.extend(unasked.by_ref().take(more).map(&ask));
        }
        None
    }

    /// The one that last served, or else the best. The rest are by lot, since the near may all lie.
    async fn panel_in_turn(&self) -> Vec<ValidatorId> {
        let mut news = self.0.health_news.subscribe();
        let nearest = async {
            while { self.ranking().health.census().0 } == 0 && news.changed().await.is_ok() {}
        };
        let last = *self.0.last_to_serve.lock().expect("no panic under the lock");
        if last.is_none() && self.following().canvasses() {
            _ = timeout(FIND_NEAREST_WITHIN, nearest).await;
        }
        let Order { mut validators, usable, .. } = self.order();
        let first = validators[..usable].iter().position(|&id| Some(id) == last);
        validators.swap(0, first.unwrap_or(0));
        validators[1..usable.max(1)].shuffle(&mut rand::rng());
        validators.truncate(PANEL);
        validators
    }
}
