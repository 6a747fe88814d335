//! The executor's threads, and its only hand-written synchronisation: one fork and join.
//!
//! A step lasts tens of microseconds, about as long as waking a thread. So workers linger between
//! steps and sleep between blocks, and nobody waits for a sleeper: each task is offered at one
//! thread's seat, and whoever is free takes it. `tests/crew_model.rs` model-checks this file.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::{Arc, AtomicBool, AtomicUsize, Condvar, Mutex, MutexGuard, linger, thread};

/// Runs the task of a given number.
type Step<'a> = &'a (dyn Fn(usize) + Sync);

/// The calling thread, in seat 0, and a worker in each other seat.
pub(crate) struct Crew {
    table: Arc<Table>,
    workers: Vec<thread::JoinHandle<()>>,
}

struct Table {
    seats: Vec<Seat>,
    unfinished: AtomicUsize,
    dismissed: AtomicBool,
}

/// Aligned, so that a lingering worker polls a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct Seat {
    desk: Mutex<Desk>,
    /// Whether the desk has a task, for polling. Changed only under the desk's lock.
    offered: AtomicBool,
    bell: Condvar,
}

#[derive(Default)]
struct Desk {
    task: Option<Step<'static>>,
    asleep: bool,
}

impl Crew {
    /// A crew of `threads`, the caller's included.
    pub fn new(threads: usize) -> Self {
        let table = Arc::new(Table {
            seats: (0..threads.max(1)).map(|_| Seat::default()).collect(),
            unfinished: AtomicUsize::new(0),
            dismissed: AtomicBool::new(false),
        });
        let hire = |seat| {
            let table = Arc::clone(&table);
            (thread::Builder::new().name(format!("executor-{seat}")))
                .spawn(move || table.serve(seat))
                .expect("cannot start the executor's threads; configure fewer")
        };
        Self { workers: (1..threads).map(hire).collect(), table }
    }

    pub fn size(&self) -> usize {
        self.table.seats.len()
    }

    /// Calls `work` on each item and its index, side by side. There are at most [`Crew::size`].
    pub fn each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        if let [only] = items {
            return work(0, only);
        }
        let items: Vec<_> = items.iter_mut().map(std::sync::Mutex::new).collect();
        let step = |index: usize| work(index, &mut items[index].try_lock().expect("taken once"));
        self.fork_and_join(items.len(), &step);
    }

    #[allow(unsafe_code)]
    fn fork_and_join(&mut self, tasks: usize, step: Step<'_>) {
        let table = &*self.table;
        let seats = &table.seats[..tasks];
        let _abort = AbortOnPanic;
        // SAFETY: a copy of `step` is used only between being taken from a seat and being counted
        // off `unfinished`. This function neither returns nor unwinds until all have been counted
        // off.
        let step = unsafe { std::mem::transmute::<Step<'_>, Step<'static>>(step) };
        table.unfinished.store(tasks, Relaxed);
        let mut any_asleep = false;
        for seat in seats {
            let mut desk = seat.desk();
            desk.task = Some(step);
            seat.offered.store(true, Relaxed);
            any_asleep |= desk.asleep;
        }
        if any_asleep {
            table.wake_sleepers();
        }
        table.take_tasks(0);
        while !linger(|| table.unfinished.load(Acquire) == 0) {}
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.table.dismissed.store(true, Relaxed);
        self.table.seats.iter().for_each(Seat::wake);
        for worker in self.workers.drain(..) {
            // A worker that panics has aborted the process.
            let _ = worker.join();
        }
    }
}

impl Table {
    fn serve(&self, own: usize) {
        let _abort = AbortOnPanic;
        let seat = &self.seats[own];
        while !self.dismissed.load(Relaxed) {
            if linger(|| seat.offered.load(Relaxed)) {
                self.take_tasks(own);
            } else {
                self.sleep(seat);
                self.wake_sleepers();
            }
        }
    }

    fn sleep(&self, seat: &Seat) {
        let mut desk = seat.desk();
        desk.asleep = desk.task.is_none() && !self.dismissed.load(Relaxed);
        while desk.asleep {
            desk = seat.bell.wait(desk).expect(POISONED);
        }
    }

    /// Waking a thread costs the waker a system call, so those who wake join in.
    fn wake_sleepers(&self) {
        self.seats[1..].iter().filter(|seat| seat.offered.load(Relaxed)).for_each(Seat::wake);
    }

    /// Runs the task at seat `own`, whose data this core has cached, and then any that are left.
    fn take_tasks(&self, own: usize) {
        for index in (own..self.seats.len()).chain(0..own) {
            if let Some(step) = self.seats[index].take() {
                step(index);
                self.unfinished.fetch_sub(1, Release);
            }
        }
    }
}

impl Seat {
    fn desk(&self) -> MutexGuard<'_, Desk> {
        self.desk.lock().expect(POISONED)
    }

    fn wake(&self) {
        let was_asleep = std::mem::take(&mut self.desk().asleep);
        if was_asleep {
            self.bell.notify_one();
        }
    }

    fn take(&self) -> Option<Step<'static>> {
        if !self.offered.load(Relaxed) {
            return None;
        }
        let mut desk = self.desk();
        self.offered.store(false, Relaxed);
        desk.task.take()
    }
}

const POISONED: &str = "a panic in the crew aborts the process";

/// Unwinding would free what other threads have borrowed, or leave the caller waiting for ever.
struct AbortOnPanic;

impl Drop for AbortOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            std::process::abort();
        }
    }
}
