//! The mempool: batches that venues have handed to this validator, until they are ordered.
//!
//! The [`Queue`] holds them and chooses what goes into the next parcel, within the venues'
//! [rate limits](rate_limiter). The [`CarrierWindow`] and the [`Uplink`] say how large that parcel may be.

mod chains;
mod kinds;
pub(crate) mod queue;
pub(crate) mod rate_limiter;
mod uplink;
mod window;

pub(crate) use kinds::Kind;
pub(crate) use queue::{Capacity, Elsewhere, Queue};
pub(crate) use uplink::Uplink;
pub(crate) use window::{CarrierWindow, MAX_LEAD, NARROWEST};
