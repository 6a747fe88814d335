//! The allowance for bursts: what a venue that has been quiet may have carried beyond its limit.
//!
//! It is a token bucket that refills only while its venue keeps within half of its limit. So a steady
//! flood can use it once at most, and a venue that rests between bursts gets less than a flood does.
//! What it has paid for does not count against the venue's next cycles.
//!
//! See `journal/decisions/331-an-allowance-for-bursts.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::VenueId;

use super::RateLimiter;
use crate::Config;

/// How long an empty allowance takes to refill.
const REFILLS_IN: Duration = Duration::from_secs(60);
/// A large committee does not share a burst evenly, so each carrier may have one part in this many.
const MOST_SPREAD: usize = 48;

pub(super) struct Bursts {
    whole: usize,
    /// The most of a burst that one carrier should have.
    our_part: usize,
    /// Of each venue whose allowance is not whole.
    uses: BTreeMap<VenueId, Use>,
}

#[derive(Clone, Copy, Default)]
struct Use {
    spent: usize,
    /// How much of what was lately certified for the venue it has paid for.
    lately: usize,
}

impl Bursts {
    pub fn new(config: &Config) -> Self {
        let whole = config.tuning.burst_windows * config.tuning.venue_window;
        let our_part = whole / config.chain.committee().size().min(MOST_SPREAD);
        Self { whole, our_part, uses: BTreeMap::new() }
    }

    /// Takes over what was spent in the `last` epoch.
    pub fn succeed(&mut self, last: Self) {
        self.uses = last.uses;
    }

    /// What it adds to the limit of a venue that has this `backlog` here, and how much of the venue's
    /// past it has paid for. If every carrier may have as much, and the whole allowance would not clear
    /// that, it is a flood and gets nothing.
    pub fn grant(&self, venue: VenueId, backlog: usize) -> (usize, usize) {
        let Use { spent, lately } = self.uses.get(&venue).copied().unwrap_or_default();
        if backlog <= self.our_part { (self.whole - spent, lately) } else { (0, 0) }
    }

    /// Pays what it can for `weight` that has been certified for a venue that is busy.
    pub fn spend(&mut self, venue: VenueId, weight: usize) {
        let Use { spent, lately } = self.uses.entry(venue).or_default();
        let paid = weight.min(self.whole - *spent);
        (*spent, *lately) = (*spent + paid, *lately + paid);
    }

    /// Lets so much `time` pass, in which a recent weight does `fade`.
    pub fn pass(
        &mut self,
        time: Duration,
        fade: impl Fn(&mut usize),
        is_busy: impl Fn(VenueId) -> bool,
    ) {
        let earned = (self.whole as f64 * time.div_duration_f64(REFILLS_IN)) as usize;
        self.uses.retain(|&venue, Use { spent, lately }| {
            fade(lately);
            *spent = spent.saturating_sub(if is_busy(venue) { 0 } else { earned });
            *spent > 0
        });
    }
}

impl RateLimiter {
    /// The venues that have used over half of their limits.
    pub(super) fn busy_venues(&self) -> BTreeSet<VenueId> {
        let counted = |venue| self.usage(venue).lately.all.min(self.window / 2 * self.share(venue));
        let all: usize = self.venues.keys().copied().map(counted).sum();
        let is_busy = |&venue: &VenueId| {
            2 * self.carried(venue) / self.share(venue) > self.window + all - counted(venue)
        };
        self.venues.keys().copied().filter(is_busy).collect()
    }
}
