//! `slow`: sends everything as late as it can without being timed out.
//!
//! It finds that limit as TCP finds a link's: it waits longer while its vertices are still being
//! cited, and backs off when they are not. As an anchor it also uses up most of the grace.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_types::{Round, ValidatorId};
use tidewater_validator::{Effect, Record};

use super::Lie;
use super::stage::{Speech, Stage};

const STEP: Duration = Duration::from_millis(10);
const LEAST_DELAY: Duration = Duration::from_millis(20);
const MOST_DELAY: Duration = Duration::from_secs(3);
/// A little under the grace that the pacemaker gives an anchor.
const ANCHOR_DELAY: Duration = Duration::from_millis(60);

pub(super) struct Slow {
    me: ValidatorId,
    delay: Duration,
    /// What it has yet to say, in order, and when.
    held: VecDeque<(Duration, Speech)>,
    /// For each recent round, how many vertices cited our previous one and how many did not.
    citations: BTreeMap<Round, (usize, usize)>,
}

impl Slow {
    pub fn new(me: ValidatorId) -> Self {
        Self { me, delay: LEAST_DELAY, held: VecDeque::new(), citations: BTreeMap::new() }
    }

    /// A proposal in `round` follows a quorum of the round before, so that round can be judged.
    fn adapt(&mut self, round: Round) {
        if let Some(&(cited, passed_over)) = self.citations.get(&(round - 1)) {
            let in_time = cited >= 2 * passed_over;
            let delay = if in_time { self.delay + STEP } else { self.delay * 3 / 4 };
            self.delay = delay.clamp(LEAST_DELAY, MOST_DELAY);
        }
        self.citations = self.citations.split_off(&round);
    }
}

impl Lie for Slow {
    fn say(&mut self, stage: &mut Stage, speech: Speech) {
        let mut due = stage.now.elapsed;
        if let Some(round) = speech.proposed().map(|hinted| hinted.vertex.round()) {
            self.adapt(round);
            due += if stage.is_anchor(round) { ANCHOR_DELAY } else { Duration::ZERO };
        }
        self.held.push_back((due + self.delay, speech));
    }

    fn observe(&mut self, effect: &Effect) {
        if let Effect::Append(Record::Accepted(hinted)) = effect {
            let (cited, passed_over) = self.citations.entry(hinted.vertex.round()).or_default();
            *if hinted.vertex.previous_round().contains(self.me) { cited } else { passed_over } +=
                1;
        }
    }

    fn act(&mut self, stage: &mut Stage) -> Option<Duration> {
        while let Some((_, speech)) = self.held.pop_front_if(|(due, _)| *due <= stage.now.elapsed) {
            stage.lie(speech);
        }
        self.held.front().map(|(due, _)| *due)
    }
}
