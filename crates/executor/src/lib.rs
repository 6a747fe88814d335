//! Optimistic parallel execution.
