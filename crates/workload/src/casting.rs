//! `with_leader` and `without_leader`: how a scenario names the leaders, who are known only once
//! its chain runs.
//!
//! Invariant: a cast only has validators swap places, so every list keeps its length.

use tidewater_types::{Flaw, ValidatorId, ValidatorSet};

use super::Scenario;
use crate::to_ms;

/// Who leads a running chain.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leaders {
    /// Those who have the first slots of alternate rounds.
    pub primaries: Vec<ValidatorId>,
    /// They and their backups.
    pub all: ValidatorSet,
}

impl Leaders {
    /// The swaps that put the primaries in the first places of `list`.
    pub fn first_in(&self, list: &[ValidatorId]) -> Swaps {
        let mut swaps = Swaps::default();
        for (primary, place) in self.primaries.iter().zip(list) {
            swaps.0.push([*primary, swaps.apply(*place)]);
        }
        swaps
    }

    /// The swaps that put the first of the `honest` in the places of those `liars` who lead. If
    /// there are too few, the primaries come first.
    pub fn out_of(&self, liars: ValidatorSet, honest: impl Iterator<Item = ValidatorId>) -> Swaps {
        let primaries = ValidatorSet::from_iter(self.primaries.iter().copied());
        let mut honest = Vec::from_iter(honest.filter(|id| !primaries.contains(*id)));
        honest.sort_by_key(|id| self.all.contains(*id));
        let leading = (liars & primaries).iter().chain((liars & (self.all - primaries)).iter());
        let gains = |[liar, relief]: &[ValidatorId; 2]| {
            primaries.contains(*liar) || !self.all.contains(*relief)
        };
        Swaps(leading.zip(honest).map(<[_; 2]>::from).filter(gains).collect())
    }
}

/// Pairs of validators who swap places, one pair after another.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Swaps(Vec<[ValidatorId; 2]>);

impl Swaps {
    /// Who takes the place of `id`.
    pub fn apply(&self, id: ValidatorId) -> ValidatorId {
        self.0.iter().fold(id, |id, &[one, other]| match id {
            _ if id == one => other,
            _ if id == other => one,
            _ => id,
        })
    }
}

/// What one entry asks of the leaders.
struct Casting<'a> {
    key: String,
    at_ms: u64,
    /// The list that the primaries head. With `None`, no liar leads.
    with: Option<&'a [ValidatorId]>,
}

impl Scenario {
    fn castings(&self) -> Vec<Casting<'_>> {
        let mut castings = Vec::new();
        let mut add = |key, at_s, with| castings.push(Casting { key, at_ms: to_ms(at_s), with });
        for (at, liars) in self.liars.iter().enumerate() {
            if liars.with_leader {
                add(format!("liars.{at}.with_leader"), liars.at_s, Some(&liars.validators[..]));
            }
            if liars.without_leader {
                add(format!("liars.{at}.without_leader"), liars.at_s, None);
            }
        }
        for (at, fault) in self.faults.iter().enumerate().filter(|(_, it)| it.with_leader) {
            add(format!("faults.{at}.with_leader"), fault.at_s, Some(&fault.validators[..]));
        }
        castings
    }

    pub(super) fn check_casting(&self) -> Result<(), Flaw> {
        let castings = self.castings();
        for (number, Casting { key, with, .. }) in castings.iter().enumerate() {
            let has_a_place = with.is_none_or(|list| !list.is_empty());
            Flaw::unless(has_a_place, key, "needs a validator whose place a primary can take")?;
            let agrees = number == 0 || with.is_none() && castings[0].with.is_none();
            Flaw::unless(agrees, key, "is the second that names the leaders; keep one")?;
        }
        Ok(())
    }

    /// When it asks something of the leaders, if it does.
    pub fn cast_at_ms(&self) -> Option<u64> {
        self.castings().iter().map(|it| it.at_ms).min()
    }

    /// Whether its liars are kept from leading.
    pub fn keeps_liars_from_leading(&self) -> bool {
        self.liars.iter().any(|it| it.without_leader)
    }

    /// The scenario that it asks for under these `leaders`. Validators swap places in every list,
    /// so that a later `restart` finds the one that was killed.
    pub fn cast(mut self, leaders: &Leaders) -> Self {
        let (liars, members) = (self.liars(), self.committee().members());
        let swaps = match self.castings().first() {
            None => Swaps::default(),
            Some(Casting { with: Some(list), .. }) => leaders.first_in(list),
            Some(_) => leaders.out_of(liars, members.filter(|id| !liars.contains(*id))),
        };
        let lies = self.liars.iter_mut().map(|liars| &mut liars.validators);
        for id in lies.chain(self.faults.iter_mut().map(|fault| &mut fault.validators)).flatten() {
            *id = swaps.apply(*id);
        }
        self
    }

    /// Whether a scenario that has been cast has what it asked for, under these `leaders`.
    pub fn is_cast(&self, leaders: &Leaders) -> bool {
        self.castings().first().is_none_or(|casting| match casting.with {
            Some(list) => {
                let mut places = list.iter().take(leaders.primaries.len());
                places.all(|id| leaders.primaries.contains(id))
            }
            None => leaders.primaries.iter().all(|id| !self.liars().contains(*id)),
        })
    }
}
