//! Stops handshakes when the process exits.
//!
//! AWS-LC tears its random generator down in a destructor, and aborts if another thread first uses
//! it afterwards. A program that embeds this library, as Python does, may exit in the midst of a dial.
//!
//! Invariant: once the exit hook has returned, no handshake is being polled, and none will be.

#![allow(unsafe_code, reason = "the standard library has no hook for `exit`")]

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::Poll;
use std::time::{Duration, Instant};

/// A forked child may count a thread that it does not have, so the hook waits no longer than this.
const LONGEST_STEP: Duration = Duration::from_secs(2);

static POLLING: AtomicUsize = AtomicUsize::new(0);
static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// Runs a handshake, which never ends if the process begins to exit.
pub(super) async fn unless_exiting<T>(handshake: impl Future<Output = T>) -> T {
    // A `Once` that a fork found running would never end in the child.
    static HAS_HOOK: AtomicBool = AtomicBool::new(false);
    if !HAS_HOOK.swap(true, SeqCst) {
        // SAFETY: the hook touches only atomics and the clock, and never unwinds.
        unsafe { libc::atexit(stop_handshakes) };
    }
    let mut handshake = pin!(handshake);
    poll_fn(|context| {
        POLLING.fetch_add(1, SeqCst);
        let is_exiting = IS_EXITING.load(SeqCst);
        let polled = if is_exiting { Poll::Pending } else { handshake.as_mut().poll(context) };
        POLLING.fetch_sub(1, SeqCst);
        polled
    })
    .await
}

#[expect(clippy::disallowed_methods, reason = "the process is exiting")]
extern "C" fn stop_handshakes() {
    IS_EXITING.store(true, SeqCst);
    let began = Instant::now();
    while POLLING.load(SeqCst) > 0 && began.elapsed() < LONGEST_STEP {
        std::thread::sleep(Duration::from_millis(1));
    }
}
