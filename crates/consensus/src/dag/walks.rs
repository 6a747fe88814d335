//! A count of the vertices that walks of the graph visit, by which the cost of making heights can
//! be judged without a clock.

use std::cell::Cell;

thread_local! {
    static VISITED: Cell<u64> = const { Cell::new(0) };
}

/// Does `work`, and counts the vertices that it visits on this thread.
pub fn count<T>(work: impl FnOnce() -> T) -> (T, u64) {
    let (before, result) = (VISITED.get(), work());
    (result, VISITED.get() - before)
}

pub(super) fn add(vertices: usize) {
    VISITED.set(VISITED.get() + vertices as u64);
}
