//! The faults of the workload `churn`: rolling restarts, pauses, regions that are cut off, lost
//! disks and liars, all interleaved.
//!
//! At most `f` validators are ever away or lying, counting each for [`GRACE_MS`] after its return.
//! So a chain whose validators return within that time always has a quorum.

use std::collections::VecDeque;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use tidewater_node::DelayProfile;
use tidewater_types::{Committee, ValidatorId, ValidatorSet};

use super::{Behaviour, Outage};

/// How long after its return a validator still counts as away.
const GRACE_MS: u64 = 3000;
/// The whole mix takes at least this long. A shorter run has its beginning, at the same pace,
/// since a faster one would keep `f` validators away throughout.
const SHORTEST_MIX_MS: u64 = 150_000;
const ROLLING_RESTARTS: usize = 2;
/// How many waves make one rolling restart, and how many of pauses and of lost disks there are.
const RESTART_WAVES: usize = 12;
const PAUSE_WAVES: usize = 16;
const WIPE_WAVES: usize = 6;
/// One validator in so many loses its disk.
const WIPED_ONE_IN: usize = 25;

/// Some validators go away together, and come back together.
#[derive(Clone, Debug)]
pub struct Absence {
    /// How they go.
    pub outage: Outage,
    /// From when they go until they are back.
    pub away_ms: Range<u64>,
    /// Who.
    pub validators: ValidatorSet,
}

/// Who lies and who is away.
#[derive(Clone, Debug)]
pub struct Churn {
    /// Each liar, when it begins, and what it does.
    pub liars: Vec<(ValidatorId, u64, Behaviour)>,
    /// In order of time.
    pub absences: Vec<Absence>,
    committee: Committee,
    end_ms: u64,
}

impl Churn {
    /// Draws faults that begin and end within `timed_ms`.
    pub fn draw(committee: Committee, timed_ms: Range<u64>, rng: &mut impl Rng) -> Self {
        let (start_ms, length_ms) = (timed_ms.start, timed_ms.end.saturating_sub(timed_ms.start));
        let mut everyone = Vec::from_iter(committee.members());
        everyone.shuffle(rng);
        let (liars, honest) = everyone.split_at(committee.max_faulty() / 3);
        let begins_ms = |turn: u64| start_ms + length_ms * 2 / 3 * turn / liars.len() as u64;
        let liars = (liars.iter().zip(0..).zip(Behaviour::TAMPERERS.into_iter().cycle()))
            .map(|((&id, turn), behaviour)| (id, begins_ms(turn), behaviour))
            .collect();
        let mut churn = Self { liars, absences: Vec::new(), committee, end_ms: timed_ms.end };

        // Each kind begins at another point of its period, so that all their overlaps occur.
        let times = |count: usize, tenths: u64| {
            let period_ms = length_ms.max(SHORTEST_MIX_MS) / count as u64;
            (0..count as u64).map(move |turn| start_ms + period_ms * (10 * turn + tenths) / 10)
        };
        let mut regions = Vec::from_iter(0..DelayProfile::world().regions());
        regions.shuffle(rng);
        for (at_ms, region) in times(regions.len(), 3).zip(&regions) {
            let there = everyone.iter().filter(|id| id.index() % regions.len() == *region);
            churn.send_away(Outage::Cut, at_ms, usize::MAX, &mut there.copied().collect());
        }
        let mut in_turn = |outage, times: Vec<u64>, count: usize| {
            let mut order = honest.to_vec();
            order.shuffle(rng);
            let mut queue = order.into_iter().cycle().take(count).collect();
            // Those that do not fit in their own wave make the next ones a little larger.
            let wave = count.div_ceil(times.len());
            for (turn, &at_ms) in times.iter().enumerate() {
                let even = VecDeque::len(&queue).div_ceil(times.len() - turn);
                churn.send_away(outage, at_ms, even.clamp(wave, 2 * wave), &mut queue);
            }
        };
        let wiped = committee.size().div_ceil(WIPED_ONE_IN);
        in_turn(Outage::Wipe, times(WIPE_WAVES, 5).collect(), wiped);
        let restarts = times(ROLLING_RESTARTS * RESTART_WAVES, 1).collect();
        in_turn(Outage::Restart, restarts, ROLLING_RESTARTS * honest.len());
        in_turn(Outage::Pause, times(PAUSE_WAVES, 4).collect(), honest.len());
        churn.absences.sort_by_key(|absence| absence.away_ms.start);
        churn
    }

    /// Takes up to `most` from `queue`: the first that are not away already, and keep within `f`.
    fn send_away(
        &mut self,
        outage: Outage,
        at_ms: u64,
        most: usize,
        queue: &mut VecDeque<ValidatorId>,
    ) {
        let away_ms = at_ms..at_ms + away_for_ms(outage);
        let counted_ms = at_ms..away_ms.end + GRACE_MS;
        if counted_ms.end > self.end_ms {
            return;
        }
        let begins = self.absences.iter().map(|absence| absence.away_ms.start);
        let rises = begins.chain(self.liars.iter().map(|liar| liar.1)).chain([at_ms]);
        let faulty =
            Vec::from_iter(rises.filter(|ms| counted_ms.contains(ms)).map(|ms| self.faulty_at(ms)));
        let fullest = faulty.iter().map(|set| set.len()).max().unwrap_or(0);
        let room = most.min(self.committee.max_faulty().saturating_sub(fullest));
        let mut validators = ValidatorSet::EMPTY;
        queue.retain(|&id| {
            let is_free = faulty.iter().all(|set| !set.contains(id));
            !(is_free && validators.len() < room && validators.insert(id))
        });
        if !validators.is_empty() {
            self.absences.push(Absence { outage, away_ms, validators });
        }
    }

    fn faulty_at(&self, at_ms: u64) -> ValidatorSet {
        let lying = self.liars.iter().filter(|liar| liar.1 <= at_ms).map(|liar| liar.0);
        (self.absences.iter())
            .filter(|it| (it.away_ms.start..it.away_ms.end + GRACE_MS).contains(&at_ms))
            .fold(lying.collect(), |all: ValidatorSet, absence| all | absence.validators)
    }
}

/// Pauses and cuts outlast a link's patience, so that the links must be made again.
fn away_for_ms(outage: Outage) -> u64 {
    match outage {
        Outage::Restart | Outage::Wipe => 2000,
        Outage::Pause => 5000,
        Outage::Cut => 6000,
    }
}
