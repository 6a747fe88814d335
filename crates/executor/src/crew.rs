//! The executor's threads. All synchronisation is rayon's fork and join.

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Threads of its own, or else just its caller's.
pub(crate) struct Crew(Option<ThreadPool>);

impl Crew {
    pub fn new(threads: usize) -> Self {
        let pool = ThreadPoolBuilder::new().thread_name(|index| format!("executor-{index}"));
        let pool = (threads > 1).then(|| pool.num_threads(threads).build());
        Self(pool.transpose().expect("cannot start the executor's threads; configure fewer"))
    }

    pub fn size(&self) -> usize {
        self.0.as_ref().map_or(1, ThreadPool::current_num_threads)
    }

    pub fn lead<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(pool) => pool.install(work),
            None => work(),
        }
    }

    pub fn each<T: Send>(&self, items: &mut [T], work: impl Fn(usize, &mut T) + Sync) {
        let work = |(index, item)| work(index, item);
        match self.0 {
            Some(_) => items.par_iter_mut().enumerate().for_each(work),
            None => items.iter_mut().enumerate().for_each(work),
        }
    }
}
