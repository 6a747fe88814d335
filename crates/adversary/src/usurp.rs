//! `usurp`: every liar that ranks above a round's honest leaders leaves its slot undecided, be it a
//! primary, a backup, a leader of the rotation or the winner of a lot. It uses up every wait that it
//! can, however that has grown.
//!
//! The liars send their other vertices a round late. So they are always waited for, are never
//! suspects, and every honest vertex is needed. A leader's votes then come to a quorum too late.
//!
//! In `usurp-dangling` one more liar in each round sends a vertex whose parents do not exist, so
//! that something always seems to be on its way.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::protocol::SCHEDULED_ROUNDS;
use tidewater_types::{Round, ValidatorId, ValidatorSet};

use super::{Pen, Plot, Recipe};

/// A leader that nobody waits for shows its anchor at once to so many of its nearest.
const VOTERS: usize = 2;
/// One that is waited for aims this far inside each peer's wait.
const IN_TIME_BY: Duration = Duration::from_millis(25);
/// How long after a quorum to wait for one of honest validators alone.
const WAIT_FOR_THE_HONEST: Duration = Duration::from_millis(100);
/// For so many rounds after a failure a leader is not waited for.
const FAILED_ROUNDS: u64 = 2 * SCHEDULED_ROUNDS;

pub(super) struct Usurp {
    dangles: bool,
    /// The latest rounds in which each liar has led.
    led: BTreeMap<ValidatorId, Vec<Round>>,
}

impl Usurp {
    pub fn plain() -> Self {
        Self { dangles: false, led: BTreeMap::new() }
    }

    pub fn dangling() -> Self {
        Self { dangles: true, ..Self::plain() }
    }

    /// Those `among` some peers who are about to stop waiting for the anchor of `round`.
    fn due(pen: &Pen<'_>, round: Round, among: ValidatorSet) -> ValidatorSet {
        let is_due = |peer: &ValidatorId| {
            let left = pen.waits_at_most(round, *peer);
            left.is_some_and(|left| left <= pen.view().delay(*peer) + IN_TIME_BY)
        };
        among.iter().filter(is_due).collect()
    }

    /// The liars who rank above the first honest leader.
    fn usurpers(pen: &Pen<'_>, round: Round) -> Vec<ValidatorId> {
        let leaders = pen.leaders_of(round).into_iter();
        leaders.take_while(|id| !pen.pact().victims.contains(*id)).collect()
    }

    fn has_failed(&self, pen: &Pen<'_>, id: ValidatorId, round: Round) -> bool {
        let shows = |at: &Round| {
            let abstainers = pen.view().authors(*at + 1) - pen.view().voters(*at, id);
            *at + 2 <= round || *at < round && abstainers.len() > pen.committee().max_faulty()
        };
        let led = self.led.get(&id).into_iter().flatten().copied();
        led.filter(shows).any(|at| round < at + FAILED_ROUNDS)
    }

    /// The liar for whom the honest will wait in `round`.
    fn awaited(&self, pen: &Pen<'_>, round: Round) -> Option<ValidatorId> {
        Self::usurpers(pen, round).into_iter().find(|id| !self.has_failed(pen, *id, round))
    }

    fn note_leader(&mut self, pen: &Pen<'_>, round: Round) {
        if let Some(leader) = self.awaited(pen, round) {
            let led = self.led.entry(leader).or_default();
            led.retain(|at| round < *at + FAILED_ROUNDS);
            led.push(round);
        }
    }

    fn dangles_in(&self, pen: &Pen<'_>, round: Round) -> bool {
        let awaited = self.awaited(pen, round);
        let spare = Vec::from_iter(pen.pact().crew.iter().filter(|id| awaited != Some(*id)));
        self.dangles && spare.get(round.0 as usize % spare.len().max(1)) == Some(&pen.me())
    }
}

impl Plot for Usurp {
    fn play(&mut self, pen: &mut Pen<'_>, round: Round) -> Option<()> {
        if self.dangles_in(pen, round) {
            self.note_leader(pen, round);
            pen.send_dangling(round, pen.pact().victims);
            return Some(());
        }
        let held = pen.view().authors(round - 1);
        let honest = held & pen.pact().victims;
        let voted = ValidatorSet::from_iter(Self::usurpers(pen, round - 1)) & held;
        let parents = match pen.committee().is_quorum(honest) {
            true if Self::usurpers(pen, round).contains(&pen.me()) => honest,
            true => honest | voted,
            false if pen.since_quorum(round - 1)? >= WAIT_FOR_THE_HONEST => held,
            false => return None,
        };
        self.note_leader(pen, round);
        pen.write(Recipe {
            parents,
            late: ValidatorSet::EMPTY,
            carries: false,
            ..pen.draft(round)
        });
        Some(())
    }

    fn audience(&self, pen: &Pen<'_>, round: Round) -> ValidatorSet {
        if pen.view().top() > round + 1 {
            return pen.peers();
        }
        let too_late = pen.accomplices() | pen.view().authors(round + 1);
        if !Self::usurpers(pen, round).contains(&pen.me()) {
            return too_late;
        }
        let denied = pen.committee().max_faulty() / 4 + 2;
        too_late
            | match self.awaited(pen, round).filter(|_| !pen.is_in_lockstep(round + 1)) {
                Some(leader) if leader == pen.me() => {
                    let most = pen.pact().victims.len().saturating_sub(denied);
                    Self::due(pen, round, pen.nearest(most))
                }
                // Early votes would have the rest fetch it, while they wait for the other liar.
                Some(_) => Self::due(pen, round, pen.nearest(VOTERS)),
                None => pen.nearest(VOTERS),
            }
    }
}
