//! Cutting a block into windows, and taking each through speculation, validation and repair.
//!
//! Between windows the balances are true. A short window guesses better and stays in the cache; a
//! long one makes the threads meet less often.

use tidewater_ledger::{Balances, Cursor, Executed, Partitioning};
use tidewater_types::AccountId;

use crate::amendments::ProfileVersions;
use crate::crew::Crew;
use crate::repair::{Repair, Repaired, Window};
use crate::speculation::Run;
use crate::{Stats, serial, validation};

/// The most transactions that one thread speculates on in one window.
const LONGEST_RUN: usize = 768;
/// The fewest that are worth a thread. A window of no more is one run and one partition.
const SHORTEST_RUN: usize = 128;

/// The buffers that every window uses.
pub(crate) struct Windows {
    runs: Vec<Run>,
    /// For each partition, the accounts of its reads that did not hold.
    doubted: Vec<Vec<AccountId>>,
    repair: Repair,
    /// Repair gave up on the last window, so the next is a short one, to see if that has passed.
    wary: bool,
}

impl Windows {
    pub fn new(threads: usize) -> Self {
        Self {
            runs: (0..threads).map(|_| Run::new(threads)).collect(),
            doubted: vec![Vec::new(); threads],
            repair: Repair::default(),
            wary: false,
        }
    }

    /// Runs every transfer among `rest`.
    pub fn run(
        &mut self,
        crew: &mut Crew,
        mut rest: Cursor<'_>,
        balances: &mut Balances,
        profiles: ProfileVersions<'_>,
        executed: &mut Executed,
        stats: &mut Stats,
    ) {
        while rest.len() > 0 {
            let even = rest.len().div_ceil(rest.len().div_ceil(LONGEST_RUN * crew.size()));
            let mut window = rest.split_off_front(if self.wary { SHORTEST_RUN } else { even });
            let Repaired { settled, ran_again } =
                self.run_one(crew, window.clone(), balances, profiles, executed);
            stats.count_serial(ran_again, ran_again);

            window.split_off_front(settled);
            self.wary = window.len() > 0;
            if self.wary {
                let again = serial::retract(window.clone(), balances, executed);
                serial::finish(window, balances, profiles, executed);
                let unguessed = serial::finish(rest, balances, profiles, executed);
                return stats.count_serial(again + unguessed, again);
            }
        }
    }

    fn run_one(
        &mut self,
        crew: &mut Crew,
        transactions: Cursor<'_>,
        balances: &mut Balances,
        profiles: ProfileVersions<'_>,
        executed: &mut Executed,
    ) -> Repaired {
        let width = transactions.len().div_ceil(SHORTEST_RUN).min(crew.size());
        let partitioning = Partitioning::new(width);
        let runs = &mut self.runs[..width];

        let run_length = transactions.len().div_ceil(width);
        crew.each(runs, |index, run| {
            let mut own = transactions.clone();
            own.split_off_front(index * run_length);
            run.speculate(own.split_off_front(run_length), balances, profiles, partitioning);
        });

        let mut partitions: Vec<_> =
            balances.partitions(partitioning).into_iter().zip(&mut self.doubted).collect();
        crew.each(&mut partitions, |index, (partition, doubted)| {
            runs.iter().for_each(|run| validation::validate(&run.lanes[index], partition, doubted));
        });

        for (place, outcome) in runs.iter_mut().flat_map(|run| run.outcomes.drain(..)) {
            *executed.outcome_mut(place) = outcome;
        }
        if self.doubted.iter().all(Vec::is_empty) {
            return Repaired { settled: transactions.len(), ran_again: 0 };
        }
        for account in self.doubted.iter_mut().flat_map(|doubted| doubted.drain(..)) {
            self.repair.doubt(account);
        }
        let window = Window { transactions, runs, profiles, partitioning };
        self.repair.run(&window, balances, executed)
    }
}
