//! Which validators get a cycle, and when. Nothing here touches a socket or a clock, so the
//! simulator's venues run the same code as real ones.
//!
//! [`Health`] knows who answers, how far away they are, and which to stay connected to.
//! [`Ranking`] adds how each has behaved,
//! and puts them in an [`Order`]. A [`Route`] cuts a cycle into parts, and each part's
//! [`Recipients`] say whom to send it to until it is answered.
//!
//! None of it bears on safety. The same signed bytes may go to any validators any number of times.

mod health;
mod ranking;
mod recipients;
mod route;

pub(crate) use health::NEAREST;
pub use health::{CHECK_TIMEOUT, Health, PANEL, flights};
pub use ranking::{Order, Ranking};
pub use recipients::{Escape, Recipient, Recipients, Setback, Standbys};
pub use route::{Part, Route};

#[cfg(test)]
mod fixture {
    use std::time::Duration;

    use tidewater_types::{ValidatorId, ValidatorSet};
    use tokio::time::Instant;

    use super::Ranking;

    /// From Virginia. Validator `i` is in region `i % 8`.
    const ROUND_TRIPS_MS: [u64; 8] = [1, 65, 68, 110, 112, 201, 198, 146];

    pub const fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    pub fn round_trip(id: ValidatorId) -> Duration {
        ms(ROUND_TRIPS_MS[id.index() % 8])
    }

    pub fn set(ids: impl IntoIterator<Item = u16>) -> ValidatorSet {
        ids.into_iter().map(ValidatorId).collect()
    }

    /// A venue in Virginia whose panel is everyone, and that has just finished measuring them.
    pub fn virginia(validators: u16, now: Instant) -> Ranking {
        let mut ranking = Ranking::new(0..validators.into(), now);
        ranking.health.widen(validators.into(), now);
        while let checks = ranking.health.start_checks(now)
            && !checks.is_empty()
        {
            checks.iter().for_each(|id| ranking.health.answered(id, round_trip(id), true));
        }
        ranking
    }
}
