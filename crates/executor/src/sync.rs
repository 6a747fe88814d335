//! What the crew takes from the system. `tests/crew_model.rs` gives it a model checker's instead.

pub(crate) use std::sync::atomic::{AtomicBool, AtomicUsize};
pub(crate) use std::sync::{Arc, Condvar, Mutex, MutexGuard};
pub(crate) use std::thread;
use std::time::{Duration, Instant};

/// How long a worker stays awake with nothing to do. It outlasts the serial steps within a block,
/// after which waking the crew again would cost as much as the next step.
const LINGER: Duration = Duration::from_micros(400);
/// Polls between offers of the core to another thread, which matter when threads outnumber cores.
const POLLS: usize = 256;

/// Polls `ready` for a short while. Returns whether it came true.
pub(crate) fn linger(ready: impl Fn() -> bool) -> bool {
    let start = Instant::now();
    while start.elapsed() < LINGER {
        for _ in 0..POLLS {
            if ready() {
                return true;
            }
            std::hint::spin_loop();
        }
        thread::yield_now();
    }
    false
}
