//! A pledge ends for good at the first header whose timestamp is past its `until`.
//!
//! While the time rises, a lapsed pledge can stay recorded, since it counts as none. So only a
//! height that sets the time back has anything to clear, and no other pays for the search.
//!
//! Invariant: from protocol 12, each recorded pledge that any header has passed is also past the
//! timestamp of the header at which the state stands.

use std::cmp::Ordering;

use tidewater_types::Timestamp;
use tidewater_types::state::{PledgeState, Restriction, Stops};

use crate::State;

impl State {
    /// Moves on to a height with this time.
    pub(crate) fn set_time(&mut self, now: Timestamp) {
        let standing = &self.profiles.standing;
        if now < standing.now && standing.rules.lapses_are_final() {
            self.clear_lapsed_pledges();
        }
        self.profiles.standing.now = now;
        self.date_stops(now);
        self.bound_notice(now);
    }

    /// A decree that passed while the clocks were a year ahead would otherwise wait that year.
    fn bound_notice(&mut self, now: Timestamp) {
        let Some(council) = self.council().filter(|_| self.rules().bounds_notices()) else {
            return;
        };
        let latest = now + 1000 * council.charter.notice_s();
        if council.pending.as_ref().is_some_and(|pending| pending.due > latest) {
            self.change_council(|it| it.pending.iter_mut().for_each(|it| it.due = latest));
        }
    }

    /// Brings the time of each hold and halt down to `now`.
    fn date_stops(&mut self, now: Timestamp) {
        let Some(council) = self.council().cloned() else { return };
        if council.holds.iter().any(|hold| hold.since.is_none()) {
            self.dispute_pledges_that_end_before(now);
        }
        if council.holds.iter().any(|hold| hold.since.is_none_or(|since| since > now))
            || self.profiles.standing.stops.has_halt_after(now)
        {
            self.change_council(|council| {
                council.holds.iter_mut().for_each(|it| it.since = Some(it.pledge_time(now)));
                let halts = council.assets.iter_mut().filter_map(|it| it.halted_since.as_mut());
                halts.for_each(|since| *since = now.min(*since));
            });
        }
    }

    /// Gives time to the pledgees whom a stop kept waiting `before` this height, and no longer does.
    pub(crate) fn extend_pledges(&mut self, before: &Stops, now: Timestamp) {
        let after = self.profiles.standing.stops.clone();
        // An issuer may end a halt in every other height, but holds change only after a restart.
        let pages = match before.has_holds_of(&after) {
            true => self.profiles.pages_with_pledges_of(before.assets_changed_by(&after)),
            false => self.profiles.all_pages().collect(),
        };
        if pages.is_empty() {
            return;
        }
        let gives_a_day = self.rules().gives_a_day_after_halts();
        self.profiles.rewrite_pledges_in(pages, |profile, pledge| {
            let [since, next] = [before, &after]
                .map(|stops| stops.pledge_time(profile.venue, profile.asset, pledge, now));
            match next.cmp(&since) {
                Ordering::Greater
                    if gives_a_day && before.halted_since(profile.asset).is_some() =>
                {
                    Restriction::Pledged(pledge.after_halt(since, now))
                }
                Ordering::Greater => Restriction::Pledged(pledge.after_stop(since, now)),
                // The council has named an issuer that is held, which must revive nothing.
                Ordering::Less if !profile.frozen && pledge.has_lapsed_at(since) => {
                    Restriction::None
                }
                _ => Restriction::Pledged(pledge),
            }
        });
    }

    /// Clears each pledge that has lapsed at the header at which the state stands. Besides a
    /// setback, an export needs this, since its successor's clocks may be behind.
    pub fn clear_lapsed_pledges(&mut self) {
        let standing = self.profiles.standing.clone();
        self.profiles.rewrite_pledges(|profile, pledge| match standing.pledge_state(profile) {
            PledgeState::Lapsed(_) => Restriction::None,
            _ => Restriction::Pledged(pledge),
        });
        self.summary = None;
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::state::layout::PAGE_ACCOUNTS;
    use tidewater_types::state::{Pledge, Profile};
    use tidewater_types::{AccountId, AssetId, VenueId};

    use super::*;
    use crate::profiles::Profiles;

    fn pledged(asset: u16) -> Profile {
        let restriction = Restriction::Pledged(Pledge::new(VenueId(1), Timestamp(9)));
        Profile { restriction, ..Profile::new(AssetId(asset), VenueId(0)) }
    }

    #[test]
    fn the_end_of_a_halt_looks_only_at_pages_with_a_pledge_of_its_asset() {
        let (mut profiles, free) = (Profiles::none(), Profile::new(AssetId(1), VenueId(0)));
        let in_page = |page: usize| AccountId((page * PAGE_ACCOUNTS + 7) as u32);
        let pages = |profiles: &mut Profiles, asset| {
            Vec::from_iter(profiles.pages_with_pledges_of([AssetId(asset)]))
        };
        profiles.extend(4 * PAGE_ACCOUNTS, &pledged(0));
        profiles.extend(4 * PAGE_ACCOUNTS, &free);
        // The second and third share a common profile.
        [2, 4, 5].into_iter().for_each(|page| profiles.set(in_page(page), pledged(1)));
        assert_eq!(pages(&mut profiles, 0), [0, 1, 2, 3]);
        assert_eq!(pages(&mut profiles, 1), [2, 4, 5]);

        profiles.set(in_page(4), free);
        profiles.set(in_page(7), pledged(1));
        profiles.extend(PAGE_ACCOUNTS + 1, &pledged(2));
        assert_eq!(pages(&mut profiles, 1), [2, 5, 7]);
        assert_eq!(pages(&mut profiles, 2), [8, 9]);
        assert_eq!(pages(&mut profiles, 3), [0; 0]);
    }
}
