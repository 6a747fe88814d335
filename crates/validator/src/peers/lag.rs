//! The committee's **lag**: how long its work waits in queues, for want of CPU or of a quick disk.
//!
//! Whatever is late may be lost or withheld, and the remedy is to send it again. But if it is late
//! because every validator is busy, the remedy makes them busier. So such waits grow with the lag.
//!
//! It is measured like queueing delay in LEDBAT (RFC 6817): a peer's vertex comes some time after its
//! stamp, and the lag is what that exceeds the shortest such time by. That leaves out distance, the
//! offset between the two clocks, and whatever the peer waited for before it signed. So liars that
//! make rounds slow make no lag.
//!
//! Invariant: the lag is no more than an honest peer's.
//! See `journal/decisions/320-standbys-wait-for-a-busy-committee.md`.

use std::time::Duration;

use tidewater_types::{Committee, Timestamp, ValidatorId};

/// Jitter and a sync make this much lag on a chain with spare CPU.
pub(crate) const USUAL_LAG: Duration = Duration::from_millis(10);
/// What is late has passed through about this many queues.
const QUEUES: u32 = 8;
/// Beyond this excess, messages wait for processors far more than for lost packets.
const HEAVY_EXCESS: Duration = Duration::from_millis(30);
const MOST_ALLOWED: Duration = Duration::from_secs(2);
/// The lag is worked out this often, from the vertices that came no longer ago than it can allow for.
const REVIEWED_EVERY: Duration = Duration::from_millis(50);
/// The committee lags only if, beside `f` that may be lying, one validator in this many does.
/// Otherwise one lost packet, or one sick machine, would do the liars' work.
const LAGGING_ONE_IN: usize = 15;
/// A peer's shortest time is remembered for this long at least, and twice as long at most. Routes
/// change, and clocks drift.
const MEMORY: Duration = Duration::from_secs(30);

/// How long after their stamps one peer's vertices come, in ms, with the offset between the clocks.
#[derive(Clone, Copy)]
struct Transit {
    stamp: Timestamp,
    heard_at: Duration,
    latest: i128,
    /// The shortest since `began`, and in the span before that.
    shortest: [i128; 2],
    began: Duration,
}

impl Transit {
    fn lag_ms(&self) -> u64 {
        u64::try_from(self.latest - self.shortest[0].min(self.shortest[1])).unwrap_or(u64::MAX)
    }
}

pub(crate) struct Lag {
    transits: Vec<Option<Transit>>,
    /// How many peers may lag while the committee does not.
    excused: usize,
    review_at: Duration,
    excess: Duration,
}

impl Lag {
    pub(crate) fn new(committee: Committee) -> Self {
        Self {
            transits: vec![None; committee.size()],
            excused: committee.max_faulty() + committee.size() / LAGGING_ONE_IN,
            review_at: Duration::ZERO,
            excess: Duration::ZERO,
        }
    }

    /// By how much it exceeds the usual.
    pub(crate) fn excess(&self) -> Duration {
        self.excess
    }

    /// Whether sending a message in several copies would lose more time than it saves.
    /// See `journal/decisions/520-fewer-packets.md`.
    pub(crate) fn is_heavy(&self) -> bool {
        self.excess > HEAVY_EXCESS
    }

    /// How much longer than usual something that is late is given to come by itself.
    pub(crate) fn allowance(&self) -> Duration {
        MOST_ALLOWED.min(self.excess.saturating_mul(QUEUES))
    }

    /// Takes the stamp of a peer's own vertex as it arrives. One that is sent again says nothing.
    pub(crate) fn hear_stamp(&mut self, from: ValidatorId, stamp: Timestamp, now: Duration) {
        let latest = now.as_millis() as i128 - i128::from(stamp.0);
        let first = Transit { stamp, heard_at: now, latest, shortest: [latest; 2], began: now };
        let transit = self.transits[from.index()].get_or_insert(first);
        if transit.stamp == stamp {
            return;
        }
        if now >= transit.began + MEMORY {
            (transit.shortest, transit.began) = ([latest, transit.shortest[0]], now);
        }
        (transit.stamp, transit.heard_at, transit.latest) = (stamp, now, latest);
        transit.shortest[0] = transit.shortest[0].min(latest);
    }

    /// Works the lag out again, if that is due. In a stall no vertex comes, and it falls to nothing.
    pub(crate) fn review(&mut self, now: Duration) {
        if now < self.review_at {
            return;
        }
        let recent = self.transits.iter().flatten().filter(|it| now < it.heard_at + MOST_ALLOWED);
        let mut lags = Vec::from_iter(recent.map(Transit::lag_ms));
        lags.sort_unstable_by(|one, other| other.cmp(one));
        let lag = Duration::from_millis(lags.get(self.excused).copied().unwrap_or(0));
        (self.excess, self.review_at) = (lag.saturating_sub(USUAL_LAG), now + REVIEWED_EVERY);
    }
}
