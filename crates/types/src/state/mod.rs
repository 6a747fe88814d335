//! The ledger's state as a venue sees it: accounts, used nonces, and proofs of both.
//!
//! The hashing [`layout`] lives here, so that a venue verifies a read without the ledger's crate.
//! `docs/state-tree.md` gives the bytes.

mod account;
mod council;
pub mod layout;
mod nonces;
mod proof;
mod venue_set;

pub use account::{Account, Capped, Meter, Metering, Profile, ProfileRun, Restriction};
pub use council::{CouncilProof, CouncilState, Pending};
pub use nonces::{Fence, UsedNonces, VenueState};
pub use proof::{AccountLeaves, AccountProof, NonceProof, StateSummary};
pub use venue_set::VenueSet;

pub use crate::protocol::{MAX_NONCE_RUNS, MAX_RAISED_NONCE_RUNS, RUNS_FOR_A_NEW_KEY};
