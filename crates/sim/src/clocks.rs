//! The judge of the chain's time. It knows the true time, and from the plan how many clocks go wrong.

use std::collections::BTreeMap;

use tidewater_types::{HeightRecord, Round, Timestamp, ValidatorSet};

use crate::judge::{Promise, Verdict, tolerated};
use crate::plan::{Crash, Fault, Incident, Moment, Plan};

/// How late an honest validator may first have held a batch that commits.
const GRACE_MS: u64 = 2000;
/// How far from the truth a right clock is, or a wrong one that most others have overruled.
const ERROR_MS: u64 = 500;
/// In a calm, a height is certified within this long of its time.
const CALM_LAG_MS: u64 = 15_000;

/// Whether a height that is certified `now` has a time that right clocks leave as it is.
pub(super) fn is_healed(time: Timestamp, now: Timestamp) -> bool {
    (now - CALM_LAG_MS..=now + GRACE_MS + ERROR_MS).contains(&time)
}

pub(super) struct Timekeeper {
    /// True if the plan has so few wrong clocks and traitors that the time must never go wrong.
    stays_right: bool,
    /// True if no honest clock is ever slow. Nothing may then commit late, however many are fast.
    none_is_slow: bool,
    /// True if a majority are honest and never have a wrong clock, whether or not they are heard.
    most_are_right: bool,
    /// When an honest validator first signed each round, or a later one.
    begun: BTreeMap<Round, Timestamp>,
}

impl Timekeeper {
    pub(super) fn new(plan: &Plan) -> Self {
        let skewed = |by: fn(i64) -> bool| {
            let skews =
                plan.incidents.iter().filter(|it| matches!(it.fault, Fault::Skew(ms) if by(ms)));
            skews.fold(ValidatorSet::EMPTY, |all, incident| all | incident.victims)
        };
        let traitors: ValidatorSet = plan.traitors.keys().copied().collect();
        let untrue = (skewed(|_| true) | traitors).len();
        // A wrong clock is overruled only while it hears the right ones.
        let parts_nobody = |incident: &Incident| match incident.fault {
            Fault::Skew(_) => true,
            Fault::Crash(Crash { moment: Moment::Now, harm: None, .. }) => {
                incident.victims.len() == plan.size - plan.departed().len()
            }
            _ => false,
        };
        let are_overruled = 2 * untrue < plan.founders() && plan.incidents.iter().all(parts_nobody);
        Self {
            stays_right: untrue <= tolerated(plan.founders()) || are_overruled,
            none_is_slow: (skewed(|ms| ms < 0) - traitors).is_empty(),
            most_are_right: 2 * untrue < plan.founders(),
            begun: BTreeMap::new(),
        }
    }

    /// An honest validator has signed a vertex.
    pub(super) fn signed(&mut self, round: Round, now: Timestamp) {
        if self.begun.last_key_value().is_none_or(|(last, _)| *last < round) {
            self.begun.insert(round, now);
        }
    }

    /// A height has been certified for the first time. In a calm, all clocks have long been right.
    pub(super) fn height(&self, record: &HeightRecord, now: Timestamp, is_calm: bool) -> Verdict {
        let time = record.header().time();
        let is_right = time.setbacks == 0 && time.ms <= now + ERROR_MS;
        let is_healed = is_healed(time.ms, now);
        Promise::RightTime
            .holds_if((is_right || !self.stays_right) && (is_healed || !is_calm), || {
                format!("at {now}, height {} has the time {time:?}", record.height())
            })
    }

    /// A pledge that was to last `until` has been paid, and its pledgee had `sent` for it then.
    pub(super) fn paid_a_pledgee(&self, until: Timestamp, sent: Timestamp) -> Verdict {
        let is_timely = sent.since(until) <= GRACE_MS + ERROR_MS;
        Promise::Pledges.holds_if(is_timely || !self.most_are_right, || {
            format!("a pledgee that came at {sent} is paid, and its pledge ended at {until}")
        })
    }

    /// An anchor whose parents are of `round` has committed a batch with this `deadline`, which left
    /// its venue at `sent`.
    pub(super) fn committed(&self, round: Round, deadline: Timestamp, sent: Timestamp) -> Verdict {
        let (_, begun) = self.begun.range(round..).next().expect("an anchor has honest parents");
        let is_timely =
            sent.since(deadline) <= GRACE_MS + ERROR_MS && begun.since(deadline) <= ERROR_MS;
        Promise::Deadlines.holds_if(is_timely || !(self.stays_right || self.none_is_slow), || {
            format!(
                "round {round}, begun at {begun}, commits a batch sent at {sent}, due by {deadline}"
            )
        })
    }
}
