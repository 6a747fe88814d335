//! Data availability: which parcels of transactions a height orders.
//!
//! Parcels travel apart from the graph, and vertices only acknowledge them. A parcel is ordered
//! once enough validators have acknowledged it that an honest one is sure to have it on disk.

mod acks;
mod readiness;
mod resume;
mod round_robin;

pub use acks::Acknowledgements;
pub(crate) use readiness::Readiness;
pub use resume::{Load, Resume};
pub(crate) use round_robin::RoundRobin;
