//! The **panel**: the validators that a client stays connected to, checks, and sends parts to.
//!
//! It is a stratified sample of the committee. Validators are grouped by distance, and each group
//! has its share of the panel, drawn by lot. So the panel has as many near, far, dark and lying
//! members in proportion as the committee has, and routing treats it as the committee.
//!
//! A member that is down stays, since it must be shown a witness when it returns. It gets a
//! substitute from its group, as does a suspect. Only a cycle that needs more carriers, or an outage,
//! makes the panel wider. A committee of up to [`PANEL`] is its own panel.
//!
//! Invariant: lateness alone adds at most one validator in each [`SUBSTITUTION_S`].

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use tidewater_types::{Budget, ValidatorId, ValidatorSet};
use tokio::time::Instant;

use super::super::ranking::NEAR;
use super::super::route::WORTH_A_CARRIER_BYTES;
use super::Health;

/// The usual width. Among eight regions that is a carrier and two standbys in each.
pub const PANEL: usize = 24;
/// How many of a panel of that width are near, at least.
pub(crate) const NEAREST: usize = 3;
const WIDE_FOR: Duration = Duration::from_secs(300);
const SUBSTITUTION_S: usize = 2;
/// The first panel is drawn before any distance is known, so the nearest may have to be added.
const SUBSTITUTIONS_AT_ONCE: usize = 4;
const REVIEW_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Panel {
    pub members: ValidatorSet,
    /// It differs between clients, to spread them over the validators.
    seed: usize,
    width: usize,
    narrows_at: Instant,
    substitutions: Budget<Instant>,
    pub reviewed_at: Option<Instant>,
}

impl Panel {
    pub fn new(seed: usize, now: Instant) -> Self {
        Self {
            members: ValidatorSet::EMPTY,
            seed,
            width: PANEL,
            narrows_at: now,
            substitutions: Budget::full_at(now, 1, SUBSTITUTIONS_AT_ONCE * SUBSTITUTION_S),
            reviewed_at: None,
        }
    }

    fn lot(&self, id: ValidatorId) -> u64 {
        let mut hasher = DefaultHasher::new();
        (self.seed, id.0).hash(&mut hasher);
        hasher.finish()
    }
}

/// Equally distant validators in the order of their lots, and their share of the panel.
struct Group {
    ids: Vec<ValidatorId>,
    share: usize,
    is_measured: bool,
}

impl Health {
    /// The validators to stay connected to. Any other is only [knocked](Health::start_checks) at.
    pub fn panel(&self) -> ValidatorSet {
        self.panel.members
    }

    /// A cycle of this size is about to be cut into parts, so the panel must have its carriers.
    pub fn make_room_for(&mut self, cycle_bytes: usize, now: Instant) {
        let carriers = (cycle_bytes / WORTH_A_CARRIER_BYTES).min(self.members.len());
        self.widen(PANEL * carriers / NEAREST, now);
    }

    /// Has the panel be at least so wide for the next few minutes.
    pub(crate) fn widen(&mut self, width: usize, now: Instant) {
        let width = width.min(self.members.len());
        if 2 * width > self.panel.width {
            self.panel.narrows_at = now + WIDE_FOR;
        }
        if width > self.panel.width {
            self.panel.width = width;
            self.fill_panel();
        }
    }

    /// Has a validator give up its place, if another as near can take it.
    pub(in crate::routing) fn distrust(&mut self, id: ValidatorId, until: Option<Instant>) {
        self.peers[id.index()].distrusted_until = until;
    }

    /// Whether most of the panel is down, and the rest of the committee is not known to be. The chain
    /// has then stalled, or everything is slow, and further validators would be no better.
    fn is_ailing(&self) -> bool {
        3 * (self.down & self.panel()).len() > 2 * self.panel().len() && self.seem_most_in_reach()
    }

    /// False if a firewall, say, lets this client reach only a few, which may be outside the panel.
    pub(in crate::routing) fn seem_most_in_reach(&self) -> bool {
        3 * self.down.len() <= 2 * self.members.len()
    }

    /// Gives every group its share at once.
    pub(super) fn fill_panel(&mut self) {
        self.panel.members = self.panel() & self.members;
        if self.panel.width >= self.members.len() {
            return self.admit_all();
        }
        for group in self.groups() {
            while self.add_from(&group, None) {}
        }
    }

    /// Finds substitutes within their budget, nearest first, and lets go of those that are not needed.
    pub(super) fn review_panel(&mut self, now: Instant) {
        if self.panel.narrows_at <= now {
            self.panel.width = PANEL;
        }
        let is_recent = self.panel.reviewed_at.is_some_and(|at| now < at + REVIEW_EVERY);
        if is_recent || self.panel.width >= self.members.len() || self.is_ailing() {
            return;
        }
        self.panel.reviewed_at = Some(now);
        for group in self.groups().into_iter().filter(|group| group.is_measured) {
            while self.panel.substitutions.left(now) >= SUBSTITUTION_S
                && self.add_from(&group, Some(now))
            {
                self.panel.substitutions.spend(SUBSTITUTION_S, now);
            }
            let up = self.seated_of(&group).filter(|&id| !self.has_failed(id));
            let (good, suspects): (Vec<_>, Vec<_>) =
                up.partition(|&id| self.is_good(id, Some(now)));
            if good.len() >= group.share {
                // One to spare, or each validator that changed its group would cost a dial.
                let needless = good.into_iter().skip(group.share + 1).chain(suspects);
                needless.for_each(|id| self.panel.members.remove(id));
            }
        }
    }

    /// Adds one if the group is short of good members, and says whether it has.
    fn add_from(&mut self, group: &Group, now: Option<Instant>) -> bool {
        let good = self.seated_of(group).filter(|&id| self.is_good(id, now)).count();
        if good >= group.share || self.seated_of(group).count() > 2 * group.share {
            return false;
        }
        let is_free = |id: &&ValidatorId| !self.panel().contains(**id) && self.is_good(**id, now);
        let Some(&id) = group.ids.iter().find(is_free) else { return false };
        let is_doubted = self.seated_of(group).any(|id| self.has_failed(id));
        self.admit(id, is_doubted);
        true
    }

    fn admit_all(&mut self) {
        for group in self.groups() {
            let is_doubted = self.seated_of(&group).any(|id| self.has_failed(id));
            group.ids.into_iter().for_each(|id| self.admit(id, is_doubted));
        }
    }

    /// Neighbours fail together, so one that `is_doubted` for theirs counts as down until it answers.
    fn admit(&mut self, id: ValidatorId, is_doubted: bool) {
        if self.panel.members.insert(id) {
            self.wanted.insert(id);
            if is_doubted && self.down.insert(id) {
                self.peers[id.index()].is_only_late = true;
            }
        }
    }

    fn seated_of(&self, group: &Group) -> impl Iterator<Item = ValidatorId> {
        group.ids.iter().copied().filter(|&id| self.panel().contains(id))
    }

    fn has_failed(&self, id: ValidatorId) -> bool {
        self.down.contains(id) && !self.peers[id.index()].is_only_late
    }

    /// With no time given, suspicions do not count.
    fn is_good(&self, id: ValidatorId, now: Option<Instant>) -> bool {
        let until = self.peers[id.index()].distrusted_until;
        !self.has_failed(id) && now.is_none_or(|now| until <= Some(now))
    }

    /// Nearest first, and last those that have never answered.
    fn groups(&self) -> Vec<Group> {
        let step = |id: ValidatorId| {
            let least = self.peers[id.index()].least_ever;
            least.map_or(u128::MAX, |least| least.as_micros() / NEAR.as_micros())
        };
        let mut all = Vec::from_iter(self.ids().map(|id| (step(id), self.panel.lot(id), id)));
        all.sort_unstable();
        let share_of_first =
            |count: usize| (count * self.panel.width).div_ceil(all.len()).max(count.min(NEAREST));
        let mut nearer = 0;
        let group = |ones: &[(u128, u64, ValidatorId)]| {
            let share = share_of_first(nearer + ones.len()) - share_of_first(nearer);
            nearer += ones.len();
            let ids = ones.iter().map(|&(.., id)| id).collect();
            Group { ids, share, is_measured: ones[0].0 < u128::MAX }
        };
        all.chunk_by(|a, b| a.0 == b.0).map(group).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::super::Ranking;
    use super::super::super::fixture::{ms, round_trip, set};
    use super::*;

    /// A venue in Virginia, and what it has done.
    struct Venue {
        ranking: Ranking,
        now: Instant,
        dialled: ValidatorSet,
        checks: usize,
    }

    impl Venue {
        fn started(seed: u64) -> Self {
            let now = Instant::now();
            let ranking = Ranking::new(seed..seed + 150, now);
            let mut venue = Self { ranking, now, dialled: ValidatorSet::EMPTY, checks: 0 };
            venue.run(30, ValidatorSet::EMPTY);
            venue
        }

        fn run(&mut self, seconds: u64, dark: ValidatorSet) {
            let (health, end) = (&mut self.ranking.health, self.now + ms(1000 * seconds));
            while self.now < end {
                let checks = health.start_checks(self.now);
                self.dialled |= health.panel();
                self.checks += checks.len();
                (checks - dark).iter().for_each(|id| health.answered(id, round_trip(id), true));
                (checks & dark).iter().for_each(|id| health.unanswered(id));
                self.now = if checks.is_empty() { health.deadline() } else { self.now };
            }
        }

        fn usable(&self) -> Vec<ValidatorId> {
            let order = self.ranking.order(self.now);
            order.validators[..order.usable].to_vec()
        }
    }

    #[test]
    fn an_idle_venue_settles_on_few_validators_with_its_share_of_every_distance() {
        for seed in 0..20 {
            let mut venue = Venue::started(seed);
            let (dialled, checks) = (venue.dialled, venue.checks);
            venue.run(600, ValidatorSet::EMPTY);
            assert!(venue.dialled == dialled && dialled.len() < 40, "{:?}", venue.dialled);
            assert!(venue.checks - checks < 600, "{}", venue.checks - checks);
            let usable = venue.usable();
            assert!(usable[..NEAREST].iter().all(|&id| round_trip(id) == ms(1)), "{usable:?}");
            // The first far standby is beyond the nearest two regions.
            assert!(round_trip(usable[usable.len() * 2 / 5]) > ms(1), "{usable:?}");
            assert!(round_trip(usable[usable.len() * 3 / 5]) > ms(68), "{usable:?}");
        }
    }

    #[test]
    fn venues_spread_over_all_the_validators() {
        let all = (0..60).map(|seed| Venue::started(seed).ranking.health.panel());
        assert_eq!(all.fold(ValidatorSet::EMPTY, |a, b| a | b).len(), 150);
    }

    #[test]
    fn one_sweep_leaves_only_live_validators_that_are_already_connected() {
        let dark = set((0..150).filter(|id| id % 8 < 2 || id % 8 == 2 && *id < 88));
        for seed in 0..20 {
            let mut venue = Venue::started(seed);
            let (before, carrier) = (venue.ranking.health.panel(), venue.usable()[0]);
            venue.ranking.health.sending(carrier, 1000);
            venue.run(1, dark);
            let warm = venue.usable().into_iter().filter(|&id| before.contains(id));
            assert!(warm.count() >= 12 && venue.usable().iter().all(|&id| !dark.contains(id)));
            // Those that are down are kept, to be shown a witness when they return.
            venue.run(600, dark);
            assert_eq!(before & dark & venue.ranking.health.panel(), before & dark);
            assert!(venue.dialled.len() < 64, "{:?}", venue.dialled);
        }
    }

    #[test]
    fn a_working_venue_learns_within_a_second_that_its_own_region_is_dark() {
        for seed in 0..20 {
            let (mut venue, dark) = (Venue::started(seed), set((0..150).step_by(8)));
            venue.ranking.health.sending(venue.usable()[0], 1000);
            venue.run(5, ValidatorSet::EMPTY);
            venue.run(1, dark);
            assert!(venue.usable().iter().all(|&id| !dark.contains(id)));
        }
    }

    #[test]
    fn a_large_cycle_has_every_near_carrier_and_the_panel_narrows_again() {
        let mut venue = Venue::started(0);
        venue.ranking.health.make_room_for(550_000, venue.now);
        assert_eq!(venue.ranking.order(venue.now).carriers, 19);
        venue.run(400, ValidatorSet::EMPTY);
        assert!(venue.ranking.health.panel().len() < 36);
    }

    #[test]
    fn a_large_cycle_is_not_sent_to_the_neighbours_of_dark_validators() {
        let (mut venue, dark) = (Venue::started(0), set((0..150).step_by(8)));
        venue.run(20, dark);
        venue.ranking.health.make_room_for(550_000, venue.now);
        assert!(venue.usable().iter().all(|&id| !dark.contains(id)));
    }

    #[test]
    fn near_liars_are_replaced_by_their_neighbours() {
        let mut venue = Venue::started(0);
        let liars = ValidatorSet::from_iter(venue.usable().into_iter().take(NEAREST));
        let lie = tidewater_types::ProofError::BadSignature.into();
        liars.iter().for_each(|id| venue.ranking.failed(id, &lie, venue.now));
        venue.run(2, ValidatorSet::EMPTY);
        let near = &venue.usable()[..NEAREST];
        assert!(near.iter().all(|&id| round_trip(id) == ms(1) && !liars.contains(id)), "{near:?}");
    }
}
