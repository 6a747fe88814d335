//! The ledger's state as a venue sees it: accounts, used nonces, the council's part, and proofs.
//!
//! The hashing [`layout`] lives here, so that a venue verifies a read without the ledger's crate.
//! `docs/reference/formats.md` gives the bytes.

mod account;
mod barred;
mod ceiling;
mod council;
mod hold;
pub mod layout;
mod nonces;
mod orders;
mod pages;
mod proof;
mod stops;
mod superseded;
mod venue_set;

pub use account::{Account, Capped, Meter, Metering, Pledge, Profile, ProfileRun, Restriction};
pub use barred::Barred;
pub use ceiling::LAST_CEILING;
pub use council::{AssetState, CouncilProof, CouncilState, Pending};
pub use hold::{Hold, Reopening};
pub use nonces::{UsedNonces, VenueState};
pub use pages::{PageLeaves, PagesProof};
pub use proof::{AccountLeaves, AccountProof, NonceProof, ProfileProof, StateSummary};
pub use stops::{Collateral, PledgeState, Stops};
pub use superseded::{Decided, Superseded};
pub use venue_set::VenueSet;

pub use crate::protocol::MAX_NONCE_RUNS;
