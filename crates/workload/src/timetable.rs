//! What a scenario's faults add up to: who is up, and who reaches whom, at each moment.

use serde::Serialize;
use tidewater_types::{Committee, ValidatorId, ValidatorSet};

use super::{Action, Fault, Scenario};
use crate::to_ms;

/// The state of the network between two faults.
#[derive(Clone, Debug, Default)]
pub struct Standing {
    /// Validators with no process.
    pub dead: ValidatorSet,
    /// Validators whose process is stopped.
    pub paused: ValidatorSet,
    /// Validators that reach nobody, and that nobody reaches.
    pub cut_off: ValidatorSet,
    /// The validators on one side of each partition in force.
    partitions: Vec<ValidatorSet>,
    /// The committee.
    seated: ValidatorSet,
}

impl Standing {
    fn apply(&mut self, fault: &Fault) {
        let named: ValidatorSet = fault.validators.iter().copied().collect();
        match fault.action {
            Action::Kill | Action::Wipe | Action::Rollback => {
                self.dead |= named;
                self.paused = self.paused - named;
            }
            Action::Restart | Action::Upgrade | Action::Downgrade => {
                self.dead = self.dead - named;
                self.paused = self.paused - named;
            }
            Action::Pause => self.paused |= named - self.dead,
            Action::Resume => self.paused = self.paused - named,
            Action::Partition => self.partitions.push(named),
            Action::Cut => self.cut_off |= named,
            Action::Heal => (self.partitions, self.cut_off) = Default::default(),
            Action::Snapshot | Action::Migrate => {}
        }
    }

    /// Whether a validator's process is there, is not stopped, and can be reached.
    pub fn is_running(&self, id: ValidatorId) -> bool {
        !(self.dead | self.paused | self.cut_off).contains(id)
    }

    /// The running validators that reach a quorum, liars included. Empty when there is none.
    pub fn with_quorum(&self) -> ValidatorSet {
        let committee = Committee::of(self.seated.len());
        let mut sides = vec![self.seated.iter().filter(|&id| self.is_running(id)).collect()];
        for &cut in &self.partitions {
            sides = (sides.into_iter().flat_map(|side: ValidatorSet| [side & cut, side - cut]))
                .filter(|&side| committee.is_quorum(side))
                .collect();
        }
        sides.into_iter().find(|&side| committee.is_quorum(side)).unwrap_or_default()
    }
}

/// A stretch of a scenario in which no quorum is connected, so nothing new may commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blackout {
    /// The index of the fault that began it.
    pub cause: usize,
    /// When the fault that ends it is due, if there is one.
    pub until_ms: Option<u64>,
}

/// A stretch of a scenario in which some validators are [cut](Action::Cut).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    /// When it begins.
    pub from_ms: u64,
    /// When it is healed, if it ever is.
    pub until_ms: Option<u64>,
    /// Who is cut.
    pub validators: Vec<ValidatorId>,
}

/// What a validator returns from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outage {
    /// It starts again on the disk that it had.
    Restart,
    /// It was stopped, and runs again.
    Pause,
    /// It was cut off.
    Cut,
    /// It starts again on an empty disk, or an old one.
    Wipe,
}

impl Fault {
    /// When it is due.
    pub fn at_ms(&self) -> u64 {
        to_ms(self.at_s)
    }
}

impl Scenario {
    /// The committee.
    pub fn committee(&self) -> Committee {
        Committee::of(self.validators)
    }

    /// When the last fault or decree is due, or the last liar or pest begins.
    pub fn last_event_ms(&self) -> u64 {
        let lies = self.liars.iter().map(|liars| to_ms(liars.at_s));
        let pests = self.pests.iter().map(|pest| to_ms(pest.at_s));
        self.faults
            .iter()
            .map(Fault::at_ms)
            .chain(lies)
            .chain(pests)
            .chain(self.decrees.iter().map(|it| to_ms(it.at_s)))
            .max()
            .unwrap_or(0)
    }

    /// The state of the network once every fault due by `at_ms` has happened.
    pub fn standing(&self, at_ms: u64) -> Standing {
        let mut standing = Standing { seated: self.seated(at_ms), ..Standing::default() };
        for fault in self.faults.iter().take_while(|fault| fault.at_ms() <= at_ms) {
            standing.apply(fault);
        }
        standing
    }

    /// Every stretch without a quorum.
    pub fn blackouts(&self) -> Vec<Blackout> {
        let (mut standing, mut blackouts) = (Standing::default(), Vec::<Blackout>::new());
        for (index, fault) in self.faults.iter().enumerate() {
            standing.apply(fault);
            standing.seated = self.seated(fault.at_ms());
            let dark = standing.with_quorum().is_empty();
            match blackouts.last_mut().filter(|last| last.until_ms.is_none()) {
                Some(open) if !dark => open.until_ms = Some(fault.at_ms()),
                None if dark => blackouts.push(Blackout { cause: index, until_ms: None }),
                _ => {}
            }
        }
        blackouts
    }

    /// Every cut, in order of time.
    pub fn cuts(&self) -> Vec<Cut> {
        let cut = |(index, fault): (usize, &Fault)| {
            let heal = self.faults[index..].iter().find(|later| later.action == Action::Heal);
            let validators = fault.validators.clone();
            Cut { from_ms: fault.at_ms(), until_ms: heal.map(Fault::at_ms), validators }
        };
        let faults = self.faults.iter().enumerate();
        faults.filter(|(_, fault)| fault.action == Action::Cut).map(cut).collect()
    }

    /// When one validator is restarted, resumed or healed from a cut, in order.
    pub fn returns(&self, id: ValidatorId) -> Vec<u64> {
        let started = (self.faults.iter())
            .filter(|fault| fault.action.restarts() || fault.action == Action::Resume)
            .filter(|fault| fault.validators.contains(&id))
            .map(Fault::at_ms);
        let cuts = self.cuts().into_iter().filter(|cut| cut.validators.contains(&id));
        let mut returns: Vec<_> = started.chain(cuts.filter_map(|cut| cut.until_ms)).collect();
        returns.sort_unstable();
        returns.dedup();
        returns
    }

    /// What one of a validator's [returns](Self::returns) is from.
    pub fn outage_before(&self, id: ValidatorId, returned_ms: u64) -> Outage {
        let own = (self.faults.iter())
            .filter(|fault| fault.at_ms() <= returned_ms && fault.validators.contains(&id));
        let mut latest_first = own.rev();
        match latest_first.next().filter(|fault| fault.at_ms() == returned_ms) {
            Some(fault) if fault.action == Action::Resume => Outage::Pause,
            Some(fault) if fault.action.restarts() => {
                let mut since_its_last_start = latest_first.take_while(|it| !it.action.restarts());
                let loses = |it: &Fault| matches!(it.action, Action::Wipe | Action::Rollback);
                if since_its_last_start.any(loses) { Outage::Wipe } else { Outage::Restart }
            }
            _ => Outage::Cut,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scenario(faults: &[(Action, &[u16])]) -> Scenario {
        let fault = |(&(action, validators), at_s): (&(Action, &[u16]), u32)| Fault {
            at_s: at_s.into(),
            action,
            validators: validators.iter().copied().map(ValidatorId).collect(),
            with_leader: false,
        };
        Scenario {
            faults: faults.iter().zip(1..).map(fault).collect(),
            ..Scenario::calm(7, "none", 0.0)
        }
    }

    #[test]
    fn faults_of_different_kinds_add_up_to_a_blackout() {
        let scenario = scenario(&[
            (Action::Kill, &[0]),
            (Action::Partition, &[0, 1]),
            (Action::Pause, &[2]),
            (Action::Restart, &[0]),
            (Action::Heal, &[]),
            (Action::Wipe, &[3, 4]),
        ]);
        let expected =
            [Blackout { cause: 2, until_ms: Some(5000) }, Blackout { cause: 5, until_ms: None }];
        assert_eq!(scenario.blackouts(), expected);
    }

    #[test]
    fn validators_that_are_cut_do_not_reach_each_other_and_return_at_the_heal() {
        let scenario = scenario(&[(Action::Cut, &[0, 1, 2, 3, 4]), (Action::Heal, &[])]);
        assert_eq!(scenario.blackouts(), [Blackout { cause: 0, until_ms: Some(2000) }]);
        assert_eq!([0, 5].map(|id| scenario.returns(ValidatorId(id))), [vec![2000], vec![]]);
    }

    #[test]
    fn each_return_is_put_down_to_the_outage_that_it_ends() {
        use Action::*;
        let actions = [Wipe, Restart, Kill, Restart, Pause, Resume, Cut, Heal];
        let scenario = scenario(&actions.map(|it| (it, if it == Heal { &[][..] } else { &[0] })));
        let returns = scenario.returns(ValidatorId(0)).into_iter();
        assert_eq!(
            Vec::from_iter(returns.map(|ms| scenario.outage_before(ValidatorId(0), ms))),
            [Outage::Wipe, Outage::Restart, Outage::Pause, Outage::Cut]
        );
    }

    #[test]
    fn the_side_that_is_named_may_be_the_quorum() {
        let scenario = scenario(&[(Action::Partition, &[0, 1, 2, 3, 4])]);
        assert_eq!(scenario.blackouts(), []);
        assert_eq!(scenario.standing(1000).with_quorum().len(), 5);
    }
}
