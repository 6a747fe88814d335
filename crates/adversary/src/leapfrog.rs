//! `leapfrog`: makes the stall of `smuggle-twins` last for ever, by using each stall to prepare the next.
//!
//! No round is collected during a stall. So while everyone fetches from one mule at one peer's rate, all
//! the fronts load a second mule, each at that same rate. One front, the *head*, then offers the second
//! mule the vertex that it lacks for a quorum, with all that cargo beneath. If it cites that for want of
//! another, the next stall is longer than the last by a factor of nearly the number of fronts.

use std::time::Duration;

use tidewater_types::{Round, ValidatorSet};

use super::{Acks, Cargo, Hidden, Pen, Recipe};

const TICK: Duration = Duration::from_millis(50);
/// The pause after each level of a tree, in which its lost packets are sent again.
const BETWEEN_LEVELS: Duration = Duration::from_millis(300);
/// How much of a stall is used for loading the next mule.
const PERCENT_OF_THE_STALL: usize = 40;
/// How much of the mule's budget for twins is used meanwhile.
const PERCENT_OF_THE_RATE: u32 = 90;
/// What one front brings to one mule at most. The attack needs no such limit, but the lab's memory does.
const MAX_TWINS: usize = 20_000;

/// How far one mule's loading has come.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// Each front sends a tree of its own, which ends in one twin.
    Trees,
    /// The head sends a small tree that cites the tops of all those.
    Joints,
}

pub(super) struct Leap {
    /// The round in which the next mule is offered its quorum.
    round: Round,
    /// Which victim that mule is.
    turn: u64,
    signers: ValidatorSet,
    /// How many twins each front brings to it.
    count: usize,
    step: Step,
    cargo: Cargo,
    /// The rest of the level that is being sent.
    level: Vec<Hidden>,
    /// When the next twin may go.
    next: Duration,
}

impl Leap {
    /// The first leap, after the mule of `turn` was shown the fronts' vertices of round `strike`.
    pub fn after(pen: &mut Pen<'_>, strike: Round, turn: u64, signers: ValidatorSet) -> Self {
        // Some fronts will have come too late for the first mule.
        let count = pen.limits().twins_at_once * 2 / 3;
        let (step, cargo, level, next) = (Step::Trees, Cargo::default(), Vec::new(), pen.now());
        let mut leap = Self { round: strike, turn, signers, count, step, cargo, level, next };
        leap.begin_next(pen);
        leap
    }

    /// Says when to act again, unless the chain has got away.
    pub fn act(&mut self, pen: &mut Pen<'_>) -> Option<Duration> {
        let (now, mule) = (pen.now(), ValidatorSet::from_iter(pen.pact().victim(self.turn)));
        if pen.view().top() > self.round {
            return None;
        }
        let gap = Duration::from_secs(100) / PERCENT_OF_THE_RATE / pen.limits().twins_per_s as u32;
        while self.next <= now {
            if let Some(twin) = self.level.pop() {
                pen.relay(&[twin], mule);
                self.next =
                    if self.level.is_empty() { now + BETWEEN_LEVELS } else { self.next + gap };
            } else if let Some(level) = self.cargo.next_level() {
                self.level = level;
            } else {
                self.finish(pen, mule);
                break;
            }
        }
        Some(now + TICK)
    }

    fn fronts(&self, pen: &Pen<'_>) -> ValidatorSet {
        pen.pact().crew - self.signers
    }

    /// The round in which each front's tree ends. It leaves room above for the head to join them all.
    fn top_of_trees(&self, pen: &Pen<'_>) -> Round {
        let joints = (self.fronts(pen).len().max(2) - 1).ilog(self.signers.len().max(2));
        self.round - 2 - u64::from(joints)
    }

    fn begin_next(&mut self, pen: &mut Pen<'_>) {
        let fronts = self.fronts(pen);
        let to_fetch = (self.count * fronts.len()).saturating_sub(pen.limits().twins_at_once);
        self.count = (to_fetch * PERCENT_OF_THE_STALL / 100).clamp(1, MAX_TWINS);
        (self.round, self.turn) = (self.round + 1, self.turn + 1);
        (self.step, self.cargo, self.next) = (Step::Trees, Cargo::default(), pen.now());
        let Some(rank) = fronts.iter().position(|front| front == pen.me()) else { return };

        let (top, arity) = (self.top_of_trees(pen), self.signers.len());
        self.cargo = pen.tree_of_twins(top - 1, self.signers, self.count);
        pen.stack_twins(&mut self.cargo, top, self.signers.iter().nth(rank % arity), arity);
        pen.relay(self.cargo.unsent_top(), pen.pact().leader().into_iter().collect());
    }

    /// The head joins the trees and offers its vertex. All go on once the round before has a quorum.
    fn finish(&mut self, pen: &mut Pen<'_>, mule: ValidatorSet) {
        let is_signer = self.signers.contains(pen.me());
        let is_head = !is_signer && pen.pact().leader() == Some(pen.me());
        if is_head && self.step == Step::Trees {
            return self.join_trees(pen);
        }
        let parents = pen.view().authors(self.round - 1) & pen.pact().victims;
        if !pen.committee().is_quorum(parents) || is_signer && pen.view().top() < self.round {
            return;
        }
        if is_head {
            let (late, acks) = (ValidatorSet::default(), Acks::Nothing);
            let draft = Recipe { parents, late, acks, ..pen.draft(self.round) };
            let vertex = pen.sign_hidden(draft, self.cargo.top());
            pen.propose(&[vertex], mule | pen.pact().crew);
        }
        self.begin_next(pen);
    }

    fn join_trees(&mut self, pen: &mut Pen<'_>) {
        let (top, signers) = (self.top_of_trees(pen), Vec::from_iter(self.signers.iter()));
        let others = self.fronts(pen).iter().filter(|front| *front != pen.me());
        let tops = others.map_while(|front| pen.relayed_by(front, top));
        self.cargo = Cargo::sent(tops.chain(self.cargo.top().iter().copied()).collect());
        for round in (top.0 + 1..=(self.round - 2).0).map(Round) {
            let width = self.cargo.top().len().div_ceil(signers.len());
            let authors = signers.iter().copied().cycle().take(width);
            pen.stack_twins(&mut self.cargo, round, authors, signers.len());
        }
        (self.step, self.next) = (Step::Joints, pen.now() + BETWEEN_LEVELS);
    }
}
