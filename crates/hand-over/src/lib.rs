//! The offline hand-over: stopped validators agree on one header, the **base**, from which a new
//! epoch goes on with an empty graph. `docs/operators/recovering.md` is the operator's guide.
//!
//! 1. Each validator makes a [`Report`] of its folder: [`Seat::report`].
//! 2. Anyone makes a [`Proposal`] from a quorum of those: [`Draft`].
//! 3. Each validator checks it against its own folder, seals that, and signs: [`Seat::sign`].
//! 4. With a quorum's signatures, each converts its folder: [`Seat::apply`].
//!
//! Nobody trusts a report or the drafter. Safety rests on step 3 alone.
//!
//! Invariant: a step that refuses has changed nothing. All I/O goes through a [`Disk`], so tests
//! can cut the power at any point.
//!
//! [`Disk`]: tidewater_store::Disk

mod draft;
mod heights;
mod proposal;
mod refusal;
mod seat;

pub use draft::{Draft, Report};
pub use heights::Heights;
pub use proposal::Proposal;
pub use refusal::Refusal;
pub use seat::{Applied, Consent, Seat};
