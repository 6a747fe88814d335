//! What remains of the released protocols, 9 to 11. No validator runs them, and no client pays on
//! them. Their proofs still verify, their heights still audit, and their chains migrate.
//!
//! [`Rules`] lists how they differ from today's protocol. Other code asks it for a rule by name,
//! and compares no versions. Protocol 9 also has formats of its own, which [`Proof`] keeps apart.
//! How each ordered its heights is in `tidewater_consensus::legacy`.

mod formats;
mod preview;
mod rules;

pub use formats::Proof;
pub use preview::Preview;
pub use rules::Rules;
