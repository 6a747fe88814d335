//! Long computations, away from the threads that poll sockets and timers.

use std::panic::resume_unwind;

use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};

/// More would fill the pool that the journal and the HSM need, and starve the runtime of the CPU.
/// Fewer would have small jobs wait for a few large ones.
static ROOM: Semaphore = Semaphore::const_new(16);

/// Runs a job that takes only CPU time. It must wait for nothing else.
pub async fn compute<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> T {
    let place = ROOM.acquire().await.expect("it is never closed");
    joined(spawn_blocking(move || (job(), place).0).await).await
}

/// What a task gave. Only a runtime that is stopping cancels one, and it then drops the caller too.
pub async fn joined<T>(ending: Result<T, JoinError>) -> T {
    match ending.map_err(JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => resume_unwind(panic),
        Err(Err(_)) => std::future::pending().await,
    }
}
