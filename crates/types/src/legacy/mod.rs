//! What remains of the released protocols, 9 to 11. No validator runs them, and no client pays on
//! them. Their proofs still verify, their heights still audit, and their chains migrate.
//!
//! [`Rules`] lists every way in which they differ from today's protocol, except in the order of
//! heights, which is in `tidewater_consensus::legacy`. Other code asks it for a rule by name, and
//! compares no versions.

mod formats;
mod preview;
mod rules;

pub use formats::Proof;
pub use preview::Preview;
pub use rules::Rules;
