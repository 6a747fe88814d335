//! Runs futures on Tokio's threads, and wakes an `asyncio` loop through a socket when they end.
//!
//! Invariant: no thread of ours ever touches the interpreter. A result stays a Rust value until the
//! caller's own thread asks for it. So nothing waits for the interpreter's lock, and the interpreter
//! may exit at any moment.
//!
//! Invariant: a forked child neither uses nor drops what its parent made. It has none of the
//! threads, any lock may be held for ever, and dropping a journal would unlock it for the parent.

use std::io::{Read, Write};
use std::mem::{forget, take};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{process, thread};

use futures_util::FutureExt;
use pyo3::panic::PanicException;
use pyo3::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::AbortHandle;

use crate::errors::Problem;
use crate::values::{ToPython, running_python};

/// One thread does what a command does. The others keep small calls quick beside a large one.
const MAX_THREADS: usize = 4;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// This process's runtime. The interpreter's lock keeps a fork from finding the mutex held.
pub fn runtime(_: Python<'_>) -> PyResult<&'static Runtime> {
    static RUNTIME: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);
    let mut known = lock(&RUNTIME);
    if let Some((_, runtime)) = known.filter(|&(owner, _)| owner == process::id()) {
        return Ok(runtime);
    }
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
    let mut builder = Builder::new_multi_thread();
    let runtime = builder.worker_threads(threads).thread_name("tidewater").enable_all().build()?;
    Ok(known.insert((process::id(), Box::leak(Box::new(runtime)))).1)
}

/// A value that only the process which made it can reach, or drops.
pub struct Unforked<T> {
    owner: u32,
    value: Option<T>,
}

impl<T> Unforked<T> {
    pub fn new(value: T) -> Self {
        Self { owner: process::id(), value: Some(value) }
    }

    pub fn get(&self) -> Result<&T, Problem> {
        self.value.as_ref().filter(|_| self.owner == process::id()).ok_or(Problem::Forked)
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.owner != process::id() {
            forget(self.value.take());
        }
    }
}

/// Something that calls are made on, until it is closed. Each running call has a receiver.
pub struct Scope<T>(Unforked<watch::Sender<Option<T>>>);

impl<T: Clone + Send + Sync + 'static> Scope<T> {
    pub fn new(value: T) -> Self {
        Self(Unforked::new(watch::Sender::new(Some(value))))
    }

    pub fn get(&self) -> Result<T, Problem> {
        self.0.get()?.borrow().clone().ok_or(Problem::Closed)
    }

    /// Starts a call, which ends with an error if the scope is closed first.
    pub fn call<F, R>(&self, py: Python<'_>, job: impl FnOnce(T) -> F) -> PyResult<Call>
    where
        F: Future<Output = Result<R, Problem>> + Send + 'static,
        R: ToPython + Send + 'static,
    {
        let mut closing = self.0.get()?.subscribe();
        let work = job(self.get()?);
        Call::start(py, async move {
            tokio::select! {
                biased;
                _ = closing.wait_for(Option::is_none) => Err(Problem::Closed),
                result = work => result,
            }
        })
    }

    /// Gives the value up, with a future that is ready once every call has been dropped. There is
    /// nothing to give if it was closed before, or belongs to a parent process.
    pub fn close(&self) -> Option<(T, impl Future<Output = ()> + Send)> {
        let sender = self.0.get().ok()?;
        Some((sender.send_replace(None)?, sender.closed()))
    }
}

/// Makes a call's result into a Python value, or raises its error.
type Finish = Box<dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send>;

#[derive(Default)]
struct Progress {
    finish: Option<Finish>,
    /// Whom to tell of the end, and under which token.
    listener: Option<(Arc<Ringer>, u64)>,
}

impl Progress {
    fn tell_if_finished(&mut self) {
        if let Some((ringer, token)) = self.listener.take_if(|_| self.finish.is_some()) {
            ringer.ring(token);
        }
    }
}

/// A running future. Dropping it cancels it.
#[pyclass(frozen, generic, module = "tidewater._native")]
pub struct Call(Unforked<(Arc<Mutex<Progress>>, AbortHandle)>);

impl Call {
    fn start<R: ToPython + Send + 'static>(
        py: Python<'_>,
        work: impl Future<Output = Result<R, Problem>> + Send + 'static,
    ) -> PyResult<Self> {
        let progress = Arc::new(Mutex::new(Progress::default()));
        let shared = progress.clone();
        let task = runtime(py)?.spawn(async move {
            let finish: Finish = match AssertUnwindSafe(work).catch_unwind().await {
                Ok(result) => Box::new(|py| Ok(result?.to_python(py)?.unbind())),
                Err(_) => Box::new(|_| Err(PanicException::new_err("a bug: see standard error"))),
            };
            let mut progress = lock(&shared);
            progress.finish = Some(finish);
            progress.tell_if_finished();
        });
        Ok(Self(Unforked::new((progress, task.abort_handle()))))
    }
}

#[pymethods]
impl Call {
    /// Has `bell` ring with `token` when the call has ended.
    fn notify(&self, bell: &Bell, token: u64) -> PyResult<()> {
        let mut progress = lock(&self.0.get()?.0);
        progress.listener = Some((bell.0.clone(), token));
        progress.tell_if_finished();
        Ok(())
    }

    fn cancel(&self) {
        if let Ok((_, task)) = self.0.get() {
            task.abort();
        }
    }

    /// The result of a call that has ended. It can be taken once.
    fn result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let finish = lock(&self.0.get()?.0).finish.take();
        running_python(|| finish.expect("its bell has rung")(py))
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.cancel();
    }
}

/// Both ends stay open together, so a late ring never meets a closed socket.
struct Ringer {
    tokens: Mutex<Vec<u64>>,
    writer: UnixStream,
    reader: UnixStream,
}

impl Ringer {
    fn ring(&self, token: u64) {
        lock(&self.tokens).push(token);
        // A full socket is readable already.
        _ = (&self.writer).write(&[0]);
    }
}

/// A descriptor that is readable when some call has ended. One serves all the calls of a loop.
#[pyclass(frozen, module = "tidewater._native")]
pub struct Bell(Arc<Ringer>);

#[pymethods]
impl Bell {
    #[new]
    fn new() -> PyResult<Self> {
        let (writer, reader) = UnixStream::pair()?;
        writer.set_nonblocking(true)?;
        reader.set_nonblocking(true)?;
        Ok(Self(Arc::new(Ringer { tokens: Mutex::default(), writer, reader })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// The tokens of the calls that have ended since this was last asked.
    fn rung(&self) -> Vec<u64> {
        // Reading first leaves a byte for any token that comes too late to be taken.
        _ = (&self.0.reader).read(&mut [0; 4096]);
        take(&mut lock(&self.0.tokens))
    }
}
