//! The mempool: batches that venues have handed to this validator, until they are ordered.
//!
//! The [`Queue`] holds them and chooses what goes into the next parcel, within the venues'
//! [rate limits](rate_limiter). The carrier's [`window`] says how large that parcel may be.

pub(crate) mod queue;
pub(crate) mod rate_limiter;
pub(crate) mod window;

pub(crate) use queue::{Elsewhere, LEAST_STANDBY_HOLD, Queue};
