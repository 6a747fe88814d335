//! Gives up on a PKCS #11 module that does not return, as when its HSM is cut off.
//!
//! No call into a module can be cancelled, so each runs on a thread that can be left behind.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use super::TokenError;
use super::gate::{self, Abandoned, Pass};

const PATIENCE: Duration = Duration::from_secs(30);

/// Makes the calls to one token. While one is overdue, the others fail at once.
#[derive(Default)]
pub struct Watchdog(Arc<AtomicUsize>);

/// Counts a call as overdue, until it has returned.
struct Overdue {
    count: Arc<AtomicUsize>,
    _at_the_gate: Abandoned,
}

impl Drop for Overdue {
    fn drop(&mut self) {
        self.count.fetch_sub(1, SeqCst);
    }
}

impl Watchdog {
    pub fn call<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> Result<T, TokenError> + Send + 'static,
    ) -> Result<T, TokenError> {
        if self.0.load(SeqCst) > 0 || gate::is_spoilt() {
            return Err(TokenError::Hung);
        }
        let ((sender, answer), mark) = (mpsc::channel(), Arc::new(OnceLock::new()));
        let kept_until_it_returns = mark.clone();
        let work = move || {
            let (_pass, _mark) = (Pass::take(), kept_until_it_returns);
            _ = sender.send(job());
        };
        thread::Builder::new().name("pkcs11".into()).spawn(work)?;
        answer.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            self.0.fetch_add(1, SeqCst);
            _ = mark.set(Overdue { count: self.0.clone(), _at_the_gate: Abandoned::count() });
            Err(TokenError::Hung)
        })
    }
}
