//! Keeps `fork` and `exit` away from the threads that are inside a PKCS #11 module.
//!
//! A forked child would inherit the module's locks, or the loader's, held for ever. An exit would
//! run the module's destructors under a thread that is signing. A library cannot tell when its
//! program will do either, so both wait here.
//!
//! Invariant: while a thread forks, and once one exits, no other has a [`Pass`], unless it is
//! [`Abandoned`]. A child then closes no module, and an exit runs no more destructors. These are
//! counters and not a lock, since a child must reset them.

#![allow(unsafe_code, reason = "the standard library has no hooks for `fork` and `exit`")]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::sleep;
use std::time::Duration;

const PAUSE: Duration = Duration::from_millis(1);

static THREADS_INSIDE: AtomicUsize = AtomicUsize::new(0);
static CLOSINGS: AtomicUsize = AtomicUsize::new(0);
static ABANDONED: AtomicUsize = AtomicUsize::new(0);
static IS_SPOILT: AtomicBool = AtomicBool::new(false);
thread_local! {
    static OWN_PASSES: Cell<usize> = const { Cell::new(0) };
}

unsafe extern "C" {
    /// Unlike `atexit`, it tells the hook the exit's status.
    fn on_exit(hook: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Stands for a thread that hangs in a module, and that nobody waits for any more.
pub struct Abandoned(());

impl Abandoned {
    pub fn count() -> Self {
        ABANDONED.fetch_add(1, SeqCst);
        Self(())
    }
}

impl Drop for Abandoned {
    fn drop(&mut self) {
        ABANDONED.fetch_sub(1, SeqCst);
    }
}

/// Whether this process was forked while a thread hung in a module, and so may hold its locks.
pub fn is_spoilt() -> bool {
    IS_SPOILT.load(SeqCst)
}

/// Leave to load, call or unload a module. The thread that took it must drop it.
pub struct Pass(());

impl Pass {
    pub fn take() -> Self {
        static HOOKS: Once = Once::new();
        HOOKS.call_once(|| {
            // SAFETY: the hooks touch only counters, and never unwind.
            unsafe { libc::pthread_atfork(Some(close), Some(open), Some(reset)) };
        });
        if OWN_PASSES.replace(OWN_PASSES.get() + 1) == 0 {
            THREADS_INSIDE.fetch_add(1, SeqCst);
            while CLOSINGS.load(SeqCst) > 0 {
                THREADS_INSIDE.fetch_sub(1, SeqCst);
                sleep(PAUSE);
                THREADS_INSIDE.fetch_add(1, SeqCst);
            }
        }
        Self(())
    }

    /// Keeps this thread counted as inside until the result is dropped, which any thread may do.
    pub fn until_thread_ends(self) -> Leaving {
        THREADS_INSIDE.fetch_add(1, SeqCst);
        Leaving(())
    }

    /// Hooks run in the reverse of their order, so call this once a module has set its own.
    pub fn close_at_exit(&self) {
        // SAFETY: as above.
        unsafe { on_exit(close_for_good, null_mut()) };
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        if OWN_PASSES.replace(OWN_PASSES.get() - 1) == 1 {
            THREADS_INSIDE.fetch_sub(1, SeqCst);
        }
    }
}

/// Stands for a thread that has called a module and is ending. It still runs the module's
/// destructors of thread-local data, and OpenSSL's take a global lock.
pub struct Leaving(());

impl Drop for Leaving {
    fn drop(&mut self) {
        THREADS_INSIDE.fetch_sub(1, SeqCst);
    }
}

/// A module may itself fork or exit, and its thread must not then wait for itself.
fn own_share() -> usize {
    OWN_PASSES.get().min(1)
}

extern "C" fn close() {
    CLOSINGS.fetch_add(1, SeqCst);
    while THREADS_INSIDE.load(SeqCst) > own_share() + ABANDONED.load(SeqCst) {
        sleep(PAUSE);
    }
}

extern "C" fn close_for_good(status: c_int, _: *mut c_void) {
    close();
    if ABANDONED.load(SeqCst) > 0 || is_spoilt() {
        // SAFETY: a null stream means all streams, and the process is ending with this status.
        unsafe {
            libc::fflush(null_mut());
            libc::_exit(status)
        }
    }
}

extern "C" fn open() {
    CLOSINGS.fetch_sub(1, SeqCst);
}

extern "C" fn reset() {
    IS_SPOILT.fetch_or(ABANDONED.swap(0, SeqCst) > 0, SeqCst);
    THREADS_INSIDE.store(own_share(), SeqCst);
    CLOSINGS.store(0, SeqCst);
}
