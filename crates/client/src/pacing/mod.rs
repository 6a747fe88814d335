//! When a cycle's batches leave. Nothing here touches a socket or a clock, so the simulator's venues
//! run the same code as real ones.
//!
//! A cycle's [`Schedule`] offers its next batches, and the client's [`Limits`] admit as many as fit.

mod limits;
mod schedule;

pub(crate) use limits::SPAN;
#[cfg(test)]
pub(crate) use limits::{HALVED_ONCE_IN, LATE_AFTER, LEAST_OUT_BYTES};
pub use limits::{Lease, Limits, Mark, Offer};
pub use schedule::{Load, Schedule};
