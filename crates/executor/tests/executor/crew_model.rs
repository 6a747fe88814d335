//! The crew's fork and join under loom, which tries every interleaving and every weak-memory
//! behaviour up to a bound on preemptions.

use crate::crew;

pub mod sync {
    pub use loom::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};
    pub use loom::sync::{Arc, Condvar, Mutex};
    pub use loom::thread;

    /// One poll: a real wait may end after any number.
    pub fn linger(ready: impl Fn() -> bool) -> bool {
        ready() || {
            thread::yield_now();
            false
        }
    }

    pub fn keep_apart(_own: usize, _threads: usize) {}

    pub fn spin(ready: impl Fn() -> bool) -> bool {
        ready()
    }
}

use loom::cell::Cell;

/// Loom fails the model if two accesses to a `Cell` are not ordered, or if a thread is left
/// blocked.
fn check(threads: usize, steps: &'static [usize], preemptions: usize) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = Some(preemptions);
    model.check(move || {
        let mut crew = crew::Crew::new(threads);
        let mut counts: Vec<_> = (0..crew.size()).map(|_| Cell::new(0)).collect();
        for &tasks in steps {
            counts.iter().for_each(|count| count.set(0));
            crew.each(&mut counts[..tasks], |index, count| count.set(count.get() + index + 1));
            for (index, count) in counts.iter().enumerate() {
                assert_eq!(count.get(), if index < tasks { index + 1 } else { 0 });
            }
        }
    });
}

#[test]
fn each_task_runs_once_between_its_fork_and_its_join() {
    check(2, &[2], 5);
}

#[test]
fn a_worker_late_for_one_step_does_not_spoil_the_next() {
    check(2, &[2, 0, 2], 3);
}

#[test]
fn workers_may_wake_and_stand_in_for_one_another() {
    check(3, &[3], 1);
}
