//! What each transaction does: `docs/ledger.md`, as code.
//!
//! There are two kinds. A **transfer** (`settle`, `sweep`) reads profiles and balances, and changes
//! only balances. An **amendment** (`open`, `mandate`, `funder`) reads and changes only profiles.
//! So no amendment's outcome depends on any transfer.

mod amendment;
mod transfer;

pub use amendment::amend;
pub use transfer::{View, decide, for_each_movement};
