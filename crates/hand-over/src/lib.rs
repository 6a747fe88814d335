//! The offline hand-over: stopped validators agree on one header, the **base**, from which a new
//! epoch goes on with an empty graph. The operator's guides are `upgrading.md` and `restarting.md`,
//! in `docs/operators`.
//!
//! 1. Each validator makes a [`Report`] of its folder: [`StoppedValidator::report`].
//! 2. Anyone makes a [`Proposal`] from a quorum of those: [`Planner`].
//! 3. The council, if there is one, calls on the validators to sign it: [`Proposal::approve`].
//! 4. Each validator checks it against its own folder, seals that, and signs: [`StoppedValidator::sign`].
//! 5. Once a quorum has, the council signs: [`Proposal::approve`] again.
//! 6. Each validator converts its folder: [`StoppedValidator::apply`].
//!
//! `stopped_validator/stage.rs` draws the stages through which these steps take a folder.
//!
//! The newest heights are in no log, so step 2 makes them again from the reports' graphs, and
//! step 4 certifies them: see [`Rebuilt`].
//!
//! Nobody trusts a report or the drafter. That a receipt is kept rests on step 4, and so on its being
//! held by an honest signer, or shown by a report that it has at [`FirstHand`]. That only one plan
//! ends an epoch rests on step 5: see [`Notes`]. With no council, each validator signs only one.
//!
//! Invariant: a step that refuses has changed nothing. All I/O goes through a [`Disk`], so tests
//! can cut the power at any point.
//!
//! [`Disk`]: tidewater_store::Disk

mod council;
mod ending;
mod equivocations;
mod first_hand;
mod fork;
mod heights;
mod in_hex;
mod landmarks;
mod notes;
mod offices;
mod orders;
mod planner;
mod pool;
mod proposal;
mod rebuilt;
mod refusal;
mod report;
mod room;
mod snapshot;
mod stopped_validator;
mod suspensions;
mod testimony;

pub use council::Approval;
pub use first_hand::{Attempt, FirstHand};
pub use heights::Heights;
pub use landmarks::Landmarks;
pub use notes::Notes;
pub use orders::Orders;
pub use planner::Planner;
pub use proposal::Proposal;
pub use rebuilt::Rebuilt;
pub use refusal::Refusal;
pub use report::Report;
pub use room::Room;
pub use snapshot::Snapshot;
pub use stopped_validator::{Applied, Consent, Progress, Reporting, StoppedValidator};
pub use testimony::Testimony;
