//! The data plane: venues' batches, on their way to every validator apart from the graph.
//!
//! [`mempool`] queues the batches that venues hand to this validator, and [`parcels`] spreads them.

pub(crate) mod mempool;
pub(crate) mod parcels;
