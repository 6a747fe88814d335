//! Ordering: the graph of vertices, and this validator's part in it. Nothing here sees a batch, and
//! nothing outside reads the graph.
//!
//! - [`proposer`] signs this validator's vertices, which acknowledge parcels.
//! - [`sync`] takes in its peers' vertices, and fetches those that are missing.
//! - [`bounded`] limits the history that a vertex may rest on.
//! - [`ordering`] connects those three to the commit rule, which is in `tidewater-consensus`.

pub(crate) mod bounded;
pub(crate) mod ordering;
pub(crate) mod proposer;
pub(crate) mod sync;
