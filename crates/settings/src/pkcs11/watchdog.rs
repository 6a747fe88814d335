//! Gives up on a PKCS #11 module that does not return, as when its HSM is cut off.
//!
//! No call into a module can be cancelled, so each runs on a thread that can be left behind.

use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::TokenError;
use super::gate::{Abandoned, Pass};

const PATIENCE: Duration = Duration::from_secs(30);

/// Makes the calls to one token. Once one is overdue, the others fail at once for as long again, so
/// that a token which is cut off holds up few callers and threads.
pub struct Watchdog {
    started: Instant,
    /// Since `started`. It is no lock, which a fork might find held.
    rests_until_s: AtomicU64,
}

impl Default for Watchdog {
    fn default() -> Self {
        Self { started: Instant::now(), rests_until_s: AtomicU64::new(0) }
    }
}

impl Watchdog {
    pub fn call<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, TokenError> + Send + 'static,
    ) -> Result<T, TokenError> {
        if self.started.elapsed().as_secs() < self.rests_until_s.load(SeqCst) {
            return Err(TokenError::Hung);
        }
        let ((sender, answer), mark) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let kept_until_it_returns = mark.clone();
        let work = move || {
            let pass = Pass::take();
            (job(), pass.until_thread_ends())
        };
        // A thread can hang in the module as it ends, too, so another one waits for that.
        let wait = move || {
            let _mark = kept_until_it_returns;
            match spawn(work).map(JoinHandle::join) {
                Ok(Ok((result, _leaving))) => _ = sender.send(result),
                Ok(Err(_panic)) => {}
                Err(why) => _ = sender.send(Err(why.into())),
            }
        };
        spawn(wait)?;
        answer.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            self.rests_until_s.store((self.started.elapsed() + PATIENCE).as_secs(), SeqCst);
            _ = mark.set(Abandoned::count());
            Err(TokenError::Hung)
        })
    }
}

fn spawn<T: Send + 'static>(run: impl FnOnce() -> T + Send + 'static) -> io::Result<JoinHandle<T>> {
    thread::Builder::new().name("pkcs11".into()).spawn(run)
}
