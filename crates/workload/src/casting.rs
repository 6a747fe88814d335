//! `with_leader` and `without_leader`: a scenario's way to name whoever leads the next core, which
//! a lot decides only once the chain runs.

use tidewater_types::{Flaw, ValidatorId};

use super::Scenario;
use crate::to_ms;

/// What a scenario asks of the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Casting {
    /// When it must hold.
    pub at_ms: u64,
    /// The validator whose place the leader takes. With `None`, the leader must be no liar.
    pub in_place_of: Option<ValidatorId>,
}

impl Scenario {
    /// Each entry that asks something of the leader, by the key that asks it.
    fn castings(&self) -> Vec<(String, Casting, bool)> {
        let mut castings = Vec::new();
        let mut add = |key: String, at_s: f64, with: Option<&[ValidatorId]>| {
            let in_place_of = with.and_then(|list| list.first().copied());
            let is_empty = with.is_some_and(<[_]>::is_empty);
            castings.push((key, Casting { at_ms: to_ms(at_s), in_place_of }, is_empty));
        };
        for (at, liars) in self.liars.iter().enumerate() {
            if liars.with_leader {
                add(format!("liars.{at}.with_leader"), liars.at_s, Some(&liars.validators));
            }
            if liars.without_leader {
                add(format!("liars.{at}.without_leader"), liars.at_s, None);
            }
        }
        for (at, fault) in self.faults.iter().enumerate().filter(|(_, it)| it.with_leader) {
            add(format!("faults.{at}.with_leader"), fault.at_s, Some(&fault.validators));
        }
        castings
    }

    pub(super) fn check_casting(&self) -> Result<(), Flaw> {
        for (number, (key, _, is_empty)) in self.castings().into_iter().enumerate() {
            let needs = "needs preview = [\"core\"], since only the next core has one leader";
            Flaw::unless(self.preview.core, &key, needs)?;
            Flaw::unless(!is_empty, &key, "needs a validator whose place the leader can take")?;
            Flaw::unless(number == 0, &key, "is the second that names the leader; keep one")?;
        }
        Ok(())
    }

    /// What it asks of the leader, if anything.
    pub fn casting(&self) -> Option<Casting> {
        self.castings().first().map(|(_, casting, _)| *casting)
    }

    /// The two validators who must swap places if `leader` leads. They may be the same.
    pub fn swap_for(&self, casting: Casting, leader: ValidatorId) -> [ValidatorId; 2] {
        let liars = self.liars();
        let honest = self.committee().members().find(|id| !liars.contains(*id));
        let relief = honest.filter(|_| liars.contains(leader));
        [leader, casting.in_place_of.or(relief).unwrap_or(leader)]
    }

    /// The same scenario with two validators swapped in every list, so that a later `restart` of
    /// one finds the validator that was killed in its place.
    pub fn swapped(mut self, [one, other]: [ValidatorId; 2]) -> Self {
        let lies = self.liars.iter_mut().map(|liars| &mut liars.validators);
        for id in lies.chain(self.faults.iter_mut().map(|fault| &mut fault.validators)).flatten() {
            if *id == one {
                *id = other;
            } else if *id == other {
                *id = one;
            }
        }
        self
    }

    /// Whether a scenario that has been swapped has what it asked for, if `leader` leads.
    pub fn is_cast(&self, leader: ValidatorId) -> bool {
        self.casting().is_none_or(|casting| self.swap_for(casting, leader)[1] == leader)
    }
}
