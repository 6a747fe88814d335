//! What the ledger asks of an executor's threads when it hashes the state.

use std::sync::Mutex;

/// A way to do pieces of work side by side.
pub trait Threads {
    /// Calls `work` on each item and its index, and returns when every call has.
    fn each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync);
}

/// The caller's thread alone.
pub struct OneThread;

impl Threads for OneThread {
    fn each<T: Send>(&mut self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        items.iter_mut().enumerate().for_each(|(index, item)| work(index, item));
    }
}

/// Work that is done once, by whichever thread is told to.
pub(crate) struct Chore<F, T>(Mutex<(Option<F>, Option<T>)>);

impl<F: FnOnce() -> T, T> Chore<F, T> {
    pub fn new(work: F) -> Self {
        Self(Mutex::new((Some(work), None)))
    }

    /// Does it, unless it has been done.
    pub fn run(&self) {
        let (work, result) = &mut *self.0.lock().expect("a panic in a chore is passed on");
        if let Some(work) = work.take() {
            *result = Some(work());
        }
    }

    /// The same, and gives its result.
    pub fn finish(self) -> T {
        self.run();
        self.0.into_inner().ok().and_then(|(_, result)| result).expect("it has been done")
    }
}
