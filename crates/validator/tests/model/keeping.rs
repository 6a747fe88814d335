//! Keeping a parcel: through losses of power, pruning, checkpoints and lost disks, some honest
//! validator can always supply an ordered parcel, or a height or a checkpoint that covers it.
//!
//! There are four validators, one parcel and two heights. Either height may order the parcel, and
//! the second one's collection round reaches it. A liar acknowledges the parcel, signs every header
//! and serves anything, each only when that suits it. Only the number of acknowledgements comes from the real code.

use std::hash::{Hash, Hasher};

use stateright::{Model, Property};
use tidewater_types::{Committee, Protocol};

use crate::{breaks, holds};

const SIZE: usize = 4;
/// The height whose collection round reaches the parcel. It has a checkpoint.
const COLLECTING: u8 = 2;
const AVAILABLE: &str = "an ordered parcel can be had from an honest validator";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    FewAcks,
    AcksBeforeSyncing,
    AcksAFetchedParcel,
    DropsAHeightEarly,
    DropsBeforeCertified,
    PrunesBeforeSyncing,
    DropsWithoutEarlierHeights,
    LostDiskCountsUntilItSigns,
    LostDiskCountsUntilAnUnsyncedHeight,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Record {
    Parcel,
    Height(u8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Holding {
    #[default]
    Empty,
    /// Held in order to execute it, and not logged.
    Fetched,
    Checked,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    /// Whether the carrier sends it the parcel.
    is_addressee: bool,
    holding: Holding,
    executed: u8,
    certified: u8,
    /// The log: what is synced, as a set, and what is not, in order.
    synced: Vec<Record>,
    unsynced: Vec<Record>,
    has_checkpoint: bool,
    /// What it has told others, which outlives its disk.
    acknowledged: bool,
    signed: u8,
    /// It has lost its disk, and still counts among the `f`.
    is_faulty: bool,
}

impl Validator {
    fn append(&mut self, record: Record) {
        if !self.has_logged(record) {
            self.unsynced.push(record);
        }
    }

    fn has_logged(&self, record: Record) -> bool {
        self.synced.contains(&record) || self.unsynced.contains(&record)
    }

    fn sync(&mut self) {
        self.synced.append(&mut self.unsynced);
        self.synced.sort();
    }

    /// The height that it would start from after a loss of power.
    fn durable_height(&self) -> u8 {
        let logged = (1..=COLLECTING).take_while(|h| self.synced.contains(&Record::Height(*h)));
        if self.has_checkpoint { COLLECTING } else { logged.count() as u8 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct State {
    honest: Vec<Validator>,
    /// The height that orders the parcel.
    ordered_at: Option<u8>,
}

/// Validators are alike, so states that differ only in their order are explored once.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut honest: Vec<_> = self.honest.iter().collect();
        honest.sort();
        (honest, self.ordered_at).hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// The parcel comes from its carrier, and is checked and logged.
    Receive,
    Fetch,
    /// Syncs the log, and sends a vertex that acknowledges the parcel.
    Acknowledge,
    Sync,
    Execute,
    /// Logs the next height, computed here or taken from a peer.
    Certify,
    /// Goes on from a peer's checkpoint, which is not yet finished on this disk.
    Jump,
    /// Finishes the checkpoint, and prunes the whole log.
    FinishCheckpoint,
    /// This many unsynced records happen to survive.
    LosePower(usize),
    LoseDisk,
    StopCountingAsFaulty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The next height orders the parcel.
    Order,
    By(usize, Step),
}

/// With no liar, the one fault is spent on lost disks, any number of them one after another. To keep
/// that small, the parcel is sent to just enough validators, and the fourth is never heard from.
#[derive(Debug)]
struct Keeping {
    liars: usize,
    flaw: Option<Flaw>,
}

impl Keeping {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_order(&self, state: &State) -> bool {
        let committee = Committee::of(SIZE);
        let needed = match self.flaw {
            Some(Flaw::FewAcks) => committee.max_faulty(),
            // The fewest that any chain may ask for.
            _ => Protocol { extra_acks_percent: 0, ..Protocol::default() }.least_acks(committee),
        };
        let acks = state.honest.iter().filter(|one| one.acknowledged).count();
        state.ordered_at.is_none() && acks + self.liars >= needed
    }

    fn allows(&self, state: &State, me: &Validator, step: Step) -> bool {
        let committee = Committee::of(SIZE);
        let count = |is: &dyn Fn(&Validator) -> bool| state.honest.iter().filter(|v| is(v)).count();
        let is_served = |by: &dyn Fn(&Validator) -> bool| self.liars + count(by) > 0;
        let is_signed =
            |height| self.liars + count(&|v| v.signed >= height) > committee.max_faulty();
        let is_open = me.certified < COLLECTING;
        match step {
            // An acknowledgement after the order would only add a holder.
            Step::Receive => {
                me.is_addressee && me.holding != Holding::Checked && state.ordered_at.is_none()
            }
            Step::Fetch => {
                is_open
                    && me.holding == Holding::Empty
                    && is_served(&|v| v.holding != Holding::Empty)
            }
            Step::Acknowledge => {
                let is_fetched =
                    self.has(Flaw::AcksAFetchedParcel) && me.holding == Holding::Fetched;
                (me.holding == Holding::Checked || is_fetched) && state.ordered_at.is_none()
            }
            Step::Sync => !me.unsynced.is_empty(),
            Step::Execute => match (state.ordered_at, me.executed + 1) {
                (None, next) => next < COLLECTING,
                (Some(at), next) => {
                    next <= COLLECTING && (at != next || me.holding != Holding::Empty)
                }
            },
            Step::Certify => {
                let next = me.certified + 1;
                is_signed(next)
                    && (me.executed >= next || is_served(&|v| v.has_logged(Record::Height(next))))
            }
            Step::Jump => {
                me.executed < COLLECTING
                    && is_signed(COLLECTING)
                    && is_served(&|v| v.has_checkpoint)
            }
            Step::FinishCheckpoint => !is_open && !me.has_checkpoint,
            Step::LosePower(_) => true,
            Step::LoseDisk => {
                me.is_faulty || self.liars + count(&|v| v.is_faulty) < committee.max_faulty()
            }
            // Its first new vertex is later than the parcel, so the real wait is at least this.
            Step::StopCountingAsFaulty => match self.flaw {
                Some(Flaw::LostDiskCountsUntilItSigns) => true,
                Some(Flaw::LostDiskCountsUntilAnUnsyncedHeight) => !is_open,
                _ => !is_open && me.durable_height() == COLLECTING,
            },
        }
    }

    fn take(&self, me: &mut Validator, step: Step) {
        match step {
            Step::Receive => {
                me.append(Record::Parcel);
                me.holding = Holding::Checked;
            }
            Step::Fetch => me.holding = Holding::Fetched,
            Step::Acknowledge => {
                if !self.has(Flaw::AcksBeforeSyncing) {
                    me.sync();
                }
                me.acknowledged = true;
            }
            Step::Sync => me.sync(),
            Step::Execute => {
                me.executed += 1;
                me.signed = me.signed.max(me.executed);
                if me.executed == COLLECTING && self.has(Flaw::DropsBeforeCertified) {
                    me.holding = Holding::Empty;
                }
            }
            Step::Certify => self.certify(me, me.certified + 1),
            Step::Jump => self.certify(me, COLLECTING),
            Step::FinishCheckpoint => {
                (me.synced, me.unsynced, me.has_checkpoint) = (Vec::new(), Vec::new(), true);
            }
            Step::LosePower(surviving) => {
                me.unsynced.truncate(surviving);
                self.restart(me);
            }
            Step::LoseDisk => {
                let Validator { is_addressee, acknowledged, signed, .. } = *me;
                *me = Validator {
                    is_addressee,
                    acknowledged,
                    signed,
                    is_faulty: true,
                    ..Validator::default()
                };
            }
            Step::StopCountingAsFaulty => me.is_faulty = false,
        }
    }

    /// The parcel leaves memory as soon as the height has gone to the log, and stays on the disk.
    fn certify(&self, me: &mut Validator, height: u8) {
        me.append(Record::Height(height));
        (me.certified, me.executed) = (height, me.executed.max(height));
        if height == COLLECTING || self.has(Flaw::DropsAHeightEarly) {
            me.holding = Holding::Empty;
        }
        let is_in_order = height == COLLECTING && me.has_logged(Record::Height(1));
        if is_in_order && self.has(Flaw::PrunesBeforeSyncing) {
            me.synced.retain(|record| *record != Record::Parcel);
        }
    }

    fn restart(&self, me: &mut Validator) {
        me.sync();
        (me.certified, me.executed) = (me.durable_height(), me.durable_height());
        let is_released = match self.flaw {
            Some(Flaw::DropsWithoutEarlierHeights) => me.has_logged(Record::Height(COLLECTING)),
            _ => me.certified == COLLECTING,
        };
        let is_held = me.has_logged(Record::Parcel) && !is_released;
        me.holding = if is_held { Holding::Checked } else { Holding::Empty };
    }
}

impl Model for Keeping {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let validator =
            |id| Validator { is_addressee: id < 2 + self.liars, ..Validator::default() };
        vec![State { honest: (0..SIZE - 1).map(validator).collect(), ordered_at: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        actions.extend(self.may_order(state).then_some(Action::Order));
        for (id, me) in state.honest.iter().enumerate() {
            let working = [Receive, Fetch, Acknowledge, Sync, Execute, Certify, Jump];
            let steps = (working.into_iter())
                .chain([FinishCheckpoint, LoseDisk, StopCountingAsFaulty])
                .chain((0..=me.unsynced.len()).map(LosePower));
            let allowed = steps.filter(|step| self.allows(state, me, *step));
            actions.extend(allowed.map(|step| Action::By(id, step)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Order => next.ordered_at = state.honest.iter().map(|v| v.signed + 1).max(),
            Action::By(id, step) => self.take(&mut next.honest[id], step),
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // One that has jumped serves nothing for a moment. It then finishes its checkpoint or
            // loses power, and both are explored.
            Property::always(AVAILABLE, |_, State { honest, ordered_at }| {
                let has = |at, me: &Validator| me.holding != Holding::Empty || me.certified >= at;
                ordered_at.is_none_or(|at| honest.iter().any(|me| has(at, me)))
            }),
            Property::sometimes("everybody prunes the parcel", |_, state: &State| {
                state.honest.iter().all(|me| me.has_checkpoint)
            }),
        ]
    }
}

#[test]
fn a_parcel_outlasts_a_liar_and_any_losses_of_power() {
    holds(Keeping { liars: 1, flaw: None });
}

#[test]
fn a_parcel_outlasts_lost_disks_and_any_losses_of_power() {
    holds(Keeping { liars: 0, flaw: None });
}

#[test]
fn each_planted_error_loses_a_parcel() {
    use Flaw::*;
    for flaw in [
        FewAcks,
        AcksBeforeSyncing,
        AcksAFetchedParcel,
        DropsAHeightEarly,
        DropsBeforeCertified,
        PrunesBeforeSyncing,
        DropsWithoutEarlierHeights,
    ] {
        breaks(Keeping { liars: 1, flaw: Some(flaw) }, AVAILABLE);
    }
    for flaw in [LostDiskCountsUntilItSigns, LostDiskCountsUntilAnUnsyncedHeight] {
        breaks(Keeping { liars: 0, flaw: Some(flaw) }, AVAILABLE);
    }
}
