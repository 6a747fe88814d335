//! A short way to write a plan by hand.

use std::time::Duration;

use tidewater_sim::{Count, Crash, Fault, Harm, Map, Moment, Plan, Tally, Traitor, simulate};
use tidewater_store::Retention;
use tidewater_types::{Protocol, ValidatorId};
use tidewater_workload::Behaviour;

/// Each scenario is played with this many different networks and loads.
const SEEDS: u64 = 3;

/// The first leaders of six to ten validators.
pub const LEADERS: [u16; 2] = [3, 5];

pub const KILL: Fault = Fault::Crash(Crash { moment: Moment::Now, power_cut: false, harm: None });

pub fn power_cut(moment: Moment) -> Fault {
    Fault::Crash(Crash { moment, power_cut: true, harm: None })
}

pub fn harm(harm: Harm) -> Fault {
    Fault::Crash(Crash { moment: Moment::Now, power_cut: false, harm: Some(harm) })
}

pub fn cut_from(others: impl IntoIterator<Item = u16>) -> Fault {
    Fault::Cut(others.into_iter().map(ValidatorId).collect())
}

pub fn storm(loss: f64, jitter_ms: u64) -> Fault {
    Fault::Storm { loss, jitter: Duration::from_millis(jitter_ms) }
}

pub fn liar(behaviour: Behaviour) -> Traitor {
    Traitor::Liar(behaviour, Duration::ZERO)
}

/// A committee with a collection depth of 6, rounds of about 60 ms, and as yet no faults.
pub fn validators(size: usize) -> Script {
    Script(Plan::quiet(size, 0))
}

pub struct Script(Plan);

impl Script {
    pub fn traitors(mut self, ids: impl IntoIterator<Item = u16>, traitor: Traitor) -> Self {
        self.0.traitors.extend(ids.into_iter().map(|id| (ValidatorId(id), traitor)));
        self
    }

    pub fn protocol(mut self, change: impl FnOnce(&mut Protocol)) -> Self {
        change(&mut self.0.protocol);
        self
    }

    pub fn with_decrees_and_nets(self) -> Self {
        Self(self.0.with_decrees_and_nets())
    }

    pub fn changing_epochs(self, spares: usize) -> Self {
        Self(self.0.changing_epochs(spares))
    }

    /// The chain for a new test. Whatever the script says of validator 0 befalls its heir.
    pub fn with_a_past(mut self) -> Self {
        self.0.has_past = true;
        self
    }

    pub fn with_nets(mut self) -> Self {
        self.0.awkward_nets = true;
        self
    }

    pub fn on_protocol(mut self, version: u32) -> Self {
        self.0.protocol_version = version;
        self
    }

    pub fn with_pledges(mut self) -> Self {
        self.0.pledges = true;
        self
    }

    pub fn with_slices(mut self) -> Self {
        self.0.sliced = true;
        self
    }

    pub fn without_witnesses(mut self) -> Self {
        self.0.shows_witness = false;
        self
    }

    pub fn in_one_room(mut self) -> Self {
        self.0.links.map = Map::Square(Duration::from_millis(2));
        self
    }

    pub fn pruning(mut self) -> Self {
        self.0.retention = Retention::Bytes(0);
        self
    }

    /// Adds an incident over a span of milliseconds.
    pub fn during(
        mut self,
        span_ms: std::ops::Range<u64>,
        victims: impl IntoIterator<Item = u16>,
        fault: Fault,
    ) -> Self {
        let [at, end] = [span_ms.start, span_ms.end].map(Duration::from_millis);
        self.0.add(at, end - at, victims.into_iter().map(ValidatorId).collect(), fault);
        self
    }

    pub fn load_until(mut self, end_ms: u64) -> Self {
        self.0.calm = self.0.calm.max(Duration::from_millis(end_ms));
        self
    }

    /// Plays it, and demands every promise and that each of these things did happen.
    #[track_caller]
    pub fn keeps_its_promises_through(self, expected: &[Count]) -> Vec<Tally> {
        self.keeps_its_promises_on(SEEDS, expected)
    }

    /// The same for a new chain, and for one that has yet to be raised.
    #[track_caller]
    pub fn keeps_its_promises_in_both_protocols(self, expected: &[Count]) {
        let newest = self.0.protocol_version;
        for version in [newest, newest - 1] {
            println!("in protocol {version}");
            Self(self.0.clone()).on_protocol(version).keeps_its_promises_through(expected);
        }
    }

    /// The same on `seeds` seeds, of which the `first` must show all that is expected by themselves.
    #[track_caller]
    pub fn keeps_its_promises_beyond(self, first: usize, seeds: u64, expected: &[Count]) {
        let tallies = &self.keeps_its_promises_on(seeds, expected)[..first];
        for &count in expected {
            assert!(tallies.iter().any(|tally| tally.of(count) > 0), "no {count:?} in {tallies:?}");
        }
    }

    /// The same on more seeds, for things that happen in only a few. Each must still happen in one seed of eight.
    #[track_caller]
    pub fn keeps_its_promises_on(self, seeds: u64, expected: &[Count]) -> Vec<Tally> {
        let mut tallies = Vec::new();
        for seed in 0..seeds {
            let plan = Plan { seed, ..self.0.clone() };
            // `.ci/past` gives one to every script.
            let has_past = plan.has_past || std::env::var_os("WITH_A_PAST").is_some();
            let outcome = simulate(&if has_past { plan.with_a_past() } else { plan });
            assert_eq!(outcome.violation, None, "with seed {seed}");
            tallies.push(outcome.tally);
        }
        for &count in expected {
            let with_it = tallies.iter().filter(|tally| tally.of(count) > 0).count() as u64;
            assert!(with_it >= seeds.div_ceil(8), "{with_it} seeds have {count:?} in {tallies:?}");
        }
        tallies
    }
}
