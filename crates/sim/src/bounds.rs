//! The liveness and resource checks that hold while the liars go on lying: a bounded wait, bounded
//! memory and disk, and that honest validators answer each other.
//!
//! Recovery is not enough. A chain that takes ten seconds over every batch, for as long as its liars
//! like, has recovered.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::ValidatorId;
use tidewater_workload::Behaviour;

use super::footprint::{DiskBound, bytes_for_load};
use super::path::Links;
use super::plan::{Plan, Traitor};

/// The targets on `internet`, in which the longest wait is about 19 or 28 times the longest delay.
/// The second is for liars who split slots, sign twins or come mixed.
const TARGETS: (Duration, Duration) = (Duration::from_millis(3000), Duration::from_millis(4500));
/// The protocol's own timers do not shrink on a faster network.
const LEAST_DELAY: Duration = Duration::from_millis(100);
/// At 150 validators the target is 800 MB, of which the ledger and the process take some 440.
const MEMORY_BYTES: usize = 60 << 20;
const MEMORY_BYTES_FOR_A_PEER: usize = 2 << 20;
/// Time enough for a request to arrive and be answered, were it lost twice on the way.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);
/// One or two requests may well be dropped.
const REFUSALS_THAT_COUNT: u32 = 3;

/// The limits of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// In a calm, the longest from an honest validator taking a batch to its certifying the answer,
    /// and the longest that it may go on asking an honest peer in vain.
    pub wait: Duration,
    /// The most that an honest validator may ever hold.
    pub memory_bytes: usize,
    /// The most that its disk may hold.
    pub disk: DiskBound,
}

impl Bounds {
    /// What the project's targets come to on this plan's network, against its traitors.
    pub fn of(plan: &Plan) -> Self {
        let mut kinds = plan.traitors.values().copied().filter(|&kind| kind != Traitor::Mortal);
        let is_mild = match kinds.next() {
            None => true,
            Some(Traitor::Liar(Behaviour::Equivocate | Behaviour::Split, _)) => false,
            Some(Traitor::Twin | Traitor::Schemer(_)) => false,
            Some(_) if plan.liars_sit || !plan.snubbed.is_empty() => false,
            Some(first) => kinds.all(|kind| kind.is_like(first)),
        };
        let target = if is_mild { TARGETS.0 } else { TARGETS.1 };
        let delay = plan.links.longest_delay().max(LEAST_DELAY);
        let memory_bytes =
            MEMORY_BYTES + MEMORY_BYTES_FOR_A_PEER * plan.size + bytes_for_load(plan.rate) as usize;
        let sizes = (plan.size - plan.departed().len(), plan.traitors.len());
        Self {
            wait: target.mul_f64(delay.div_duration_f64(Links::INTERNET.longest_delay())),
            memory_bytes,
            disk: DiskBound::new(sizes, &plan.tuning, plan.retention, memory_bytes as u64),
        }
    }
}

/// A run of requests that have had no answer.
struct Unanswered {
    first: Duration,
    count: u32,
    /// When it was asked yet again, having waited too long already.
    last_straw: Option<Duration>,
}

/// Who keeps asking whom in vain, among honest validators. It goes by their messages alone.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<(ValidatorId, ValidatorId), Unanswered>);

impl Refusals {
    pub(super) fn asked(
        &mut self,
        pair: (ValidatorId, ValidatorId),
        limit: Duration,
        now: Duration,
    ) {
        let run =
            self.0.entry(pair).or_insert(Unanswered { first: now, count: 0, last_straw: None });
        run.count += 1;
        if run.count >= REFUSALS_THAT_COUNT && now > run.first + limit {
            run.last_straw.get_or_insert(now);
        }
    }

    pub(super) fn answered(&mut self, pair: (ValidatorId, ValidatorId)) {
        self.0.remove(&pair);
    }

    /// An asker, the peer that has refused it for too long, and how many times.
    pub(super) fn too_long(&self, now: Duration) -> Option<(ValidatorId, ValidatorId, u32)> {
        let is_over =
            |run: &Unanswered| run.last_straw.is_some_and(|at| now > at + ANSWERED_WITHIN);
        let (&(asker, asked), run) = self.0.iter().find(|(_, run)| is_over(run))?;
        Some((asker, asked, run.count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAIR: (ValidatorId, ValidatorId) = (ValidatorId(0), ValidatorId(1));

    fn is_refused(asked_s: &[u64], answered_s: u64) -> bool {
        let mut refusals = Refusals::default();
        (0..20).any(|second| {
            let now = Duration::from_secs(second);
            if asked_s.contains(&second) {
                refusals.asked(PAIR, Duration::from_secs(3), now);
            }
            if second == answered_s {
                refusals.answered(PAIR);
            }
            refusals.too_long(now).is_some()
        })
    }

    #[test]
    fn only_asking_again_and_again_for_long_with_no_answer_is_a_refusal() {
        assert!(is_refused(&[1, 3, 5], 19));
        assert!(!is_refused(&[1, 3, 5], 6), "the last was answered");
        assert!(!is_refused(&[1, 2, 3], 19), "it soon stopped asking");
        assert!(!is_refused(&[1, 9], 19), "two were dropped");
    }
}
