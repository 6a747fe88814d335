//! How a command ends on SIGTERM or SIGINT.

use std::process;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_shutdown;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::Mutex;

use crate::output::Failure;

/// True until the command listens for the signals itself.
static ENDS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The kernel ends any process on these but a container's first, which must do that itself.
pub fn end_by_default() {
    for number in [SIGTERM, SIGINT].into_iter().filter(|_| process::id() == 1) {
        register_conditional_shutdown(number, 128 + number, ENDS_AT_ONCE.clone())
            .expect("both may be caught");
    }
}

/// Waits for SIGTERM or SIGINT. The listeners outlive a call, so one between two calls is not lost.
pub async fn signalled() -> Result<(), Failure> {
    static LISTENERS: Mutex<Option<[Signal; 2]>> = Mutex::const_new(None);
    let listen = |kind| signal(kind).map_err(|error| Failure::new("system", error));
    let mut listeners = LISTENERS.lock().await;
    let [terminate, interrupt] = match &mut *listeners {
        Some(both) => both,
        none => none.insert([listen(SignalKind::terminate())?, listen(SignalKind::interrupt())?]),
    };
    ENDS_AT_ONCE.store(false, Ordering::SeqCst);
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        _ = interrupt.recv() => Ok(()),
    }
}
