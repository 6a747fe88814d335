//! Has a validator of the panel canvass the committee, so that the client need not reach all of it.
//!
//! The client checks the quorum's signatures itself, so a lying canvasser can only fail. One is
//! asked at first, and twice as many each time that those fail or take too long. While all
//! answers are late they get longer, since more requests would only add to that.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tidewater_types::{Chain, Digest, ValidatorId};
use tokio::time::{Instant, sleep_until, timeout};

use crate::Client;
use crate::routing::{Order, PANEL};

/// A canvasser may wait a second for more patient callers, and then needs one long round trip.
const PATIENT_TIME: Duration = Duration::from_millis(1500);
const URGENT_TIME: Duration = Duration::from_millis(750);
const DOUBLE_EVERY: Duration = Duration::from_millis(500);
/// How long a new client waits to learn of a near validator.
const FIND_NEAREST_WITHIN: Duration = Duration::from_millis(250);

/// Whether to use canvassers. A small committee is all in the panel, and a client that awaits a
/// trusted hand-over must hear every validator.
pub(crate) fn can_canvass(chain: &Chain) -> bool {
    chain.rules().validators_canvass()
        && chain.committee().size() > PANEL
        && chain.awaited().is_none()
}

impl Client {
    /// Whether a canvasser has shown that a quorum confirms the epoch of `chain`. It stops early if
    /// that epoch is shown to have ended.
    pub(crate) async fn ask_canvassers(&self, chain: &Chain, is_patient: bool) -> bool {
        let (challenge, mut unasked) =
            (Digest(rand::random()), self.canvassers().await.into_iter());
        let delay = || 2 * self.ranking().health.delay();
        let ask = |id| async move {
            (id, self.validator(id).canvass(chain, challenge, is_patient).await)
        };
        let mut asked = FuturesUnordered::from_iter(unasked.next().map(ask));
        let mut more_at =
            Instant::now() + delay() + if is_patient { PATIENT_TIME } else { URGENT_TIME };
        while chain.end_of(chain.epoch()).is_none() && !asked.is_empty() {
            let more = tokio::select! {
                Some((id, answer)) = asked.next() => match answer {
                    Ok(()) => {
                        *self.following().canvasser() = Some(id);
                        return true;
                    }
                    Err(_) => 2,
                },
                () = sleep_until(more_at) => {
                    more_at = Instant::now() + delay() + DOUBLE_EVERY;
                    asked.len()
                }
            };
            asked.extend(unasked.by_ref().take(more).map(ask));
        }
        false
    }

    /// The one that last served, or else the best. The rest are by lot, since the near may all lie.
    async fn canvassers(&self) -> Vec<ValidatorId> {
        let mut news = self.0.health_news.subscribe();
        let nearest = async {
            while { self.ranking().health.census().0 } == 0 && news.changed().await.is_ok() {}
        };
        let last = *self.following().canvasser();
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
