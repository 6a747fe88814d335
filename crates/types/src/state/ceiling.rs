//! A venue's ceiling, which keeps some ids out of any one key's reach.
//!
//! A thief can use up every id that the stolen key can reach, and the ledger never forgets one.
//! So it drops a batch that takes an id at or above the ceiling, and each new key raises that.
//!
//! Invariants: every used id is below the ceiling. Neither the ceiling nor the used nonces ever
//! shrink, but for protocols 10 and 11, which have no ceiling and could free ids.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use super::{Reopening, VenueState};
use crate::protocol::CYCLE_NONCES;
use crate::protocol::ceilings::{FIRST_CEILING, FORGOTTEN_FROM, IDS_FOR_A_KEY, MOST_RESTORED_RUNS};
use crate::{Charter, Nonce, VenueId};

/// No ceiling is higher, since no nonce belongs to this id.
pub const LAST_CEILING: u64 = u64::MAX / CYCLE_NONCES + 1;

/// The ceiling that leaves a new key its ids from `first` on.
fn ceiling_above(first: u64) -> u64 {
    (first + IDS_FOR_A_KEY).clamp(FIRST_CEILING, LAST_CEILING)
}

impl VenueState {
    /// Whether the ceiling allows `id`.
    pub fn reaches(&self, id: u64) -> bool {
        self.ceiling.is_none_or(|ceiling| id < ceiling)
    }

    /// The id after the highest that has a used nonce, or 0.
    pub fn first_fresh_id(&self) -> u64 {
        self.used.runs().next_back().map_or(0, |run| run.end().cycle() + 1)
    }

    /// Gives a new key its ids, above all that are used.
    pub fn raise_ceiling(&mut self) {
        self.ceiling = self.ceiling.max(Some(ceiling_above(self.first_fresh_id())));
    }

    /// Raises the ceiling as far as `count` new keys could have, in heights that are lost. The venue
    /// may have sent ids up to there, and must reopen above them.
    pub fn allow_for_lost_raises(&mut self, count: u64) {
        let lost = count.saturating_mul(IDS_FOR_A_KEY);
        self.ceiling = self.ceiling.map(|ceiling| ceiling.saturating_add(lost).min(LAST_CEILING));
    }

    /// Gives a leaf that has no ceiling its first. Before that, it uses up every id that may have
    /// been used and then freed, as `charter` lists. If some are too high for that, the venue must
    /// reopen, since only it knows whether any of those were its own.
    pub fn set_first_ceiling(&mut self, venue: VenueId, charter: &Charter) {
        assert!(self.ceiling.is_none(), "the leaf is of protocol 12 already");
        let (erased, mut freed) = (std::mem::take(&mut self.erased), Vec::new());
        for (place, series) in (0..).zip(&charter.series).filter(|(_, it)| it.venue == venue) {
            match erased.iter().find(|it| it.0 == place) {
                Some((_, nonces)) => {
                    freed.extend(nonces.runs().map(|run| run.start().cycle()..=run.end().cycle()));
                }
                // Protocol 10 kept no record, and 11 only the latest, so any of them may be paid.
                None => freed.push(series.from..=LAST_CEILING - 1),
            }
        }
        // A thief may have taken the very last ids, and to restore those would leave none.
        self.ceiling = Some(FORGOTTEN_FROM.max(ceiling_above(self.first_fresh_id())));
        if freed.iter().any(|ids| !self.reaches(*ids.end())) {
            self.reopening = Some(Reopening::Due);
        }
        self.use_up(freed);
        self.ceiling = None;
        self.raise_ceiling();
    }

    /// Uses all the nonces of those `ids` that are below the ceiling. If that takes too many runs,
    /// it closes the shortest gaps too.
    pub fn use_up(&mut self, ids: impl IntoIterator<Item = RangeInclusive<u64>>) {
        let last_id = self.ceiling.unwrap_or(LAST_CEILING) - 1;
        let reached = ids.into_iter().filter(|ids| *ids.start() <= last_id);
        let whole = reached.map(|ids| {
            (*Nonce::all_of(*ids.start()).start(), *Nonce::all_of(last_id.min(*ids.end())).end())
        });
        let own = self.used.runs().map(RangeInclusive::into_inner);
        let most = MOST_RESTORED_RUNS.max(own.len());
        let mut runs = joined(own.chain(whole).collect());

        let mut gaps = Vec::from_iter(runs.windows(2).map(|two| (two[0].1 + 1, two[1].0 - 1)));
        // Of equal gaps the higher go first, since a venue's own next ids are likelier to be low.
        gaps.sort_by_key(|&(first, last)| (last.since(first), Reverse(first)));
        gaps.truncate(runs.len().saturating_sub(most));
        runs.extend(gaps);
        self.used = joined(runs).try_into().expect("they are joined, and few enough");
        self.open.retain(|&(id, _)| !self.used.contains_all(Nonce::all_of(id)));
    }
}

/// Sorts runs, and joins those that touch or overlap.
fn joined(mut runs: Vec<(Nonce, Nonce)>) -> Vec<(Nonce, Nonce)> {
    runs.sort_unstable();
    runs.dedup_by(|above, below| {
        let touches = above.0.since(below.1) <= 1;
        if touches {
            below.1 = below.1.max(above.1);
        }
        touches
    });
    runs
}
