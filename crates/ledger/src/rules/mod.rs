//! What each transaction does: `docs/reference/ledger.md`, as code.
//!
//! There are two kinds. A **transfer** (`settle`, `sweep`, `room`) reads profiles and balances, and
//! changes only balances. An **amendment** (`open`, `mandate`, `funder`, `cap`, `restrict`,
//! `freeze`, `unfreeze`) reads and changes only profiles. The parallel executor rests on two facts about them:
//!
//! 1. No amendment reads a balance. It is given a `Register`, which has none.
//! 2. Whatever the balances, a transfer names the same ones, so a first execution names all that a
//!    second can read. `tests/footprint.rs` holds every kind of transfer to that.
//!
//! A `net` is neither. It is a stretch by itself, and runs in place. A decree, `halt`, `resume` or
//! `list` runs after the rest of its height, and until then is a `noop`. An issuer's batch never
//! reaches an executor: [`crate::State::execute_with`] runs it in place.

mod amendment;
mod movement;
mod net;
mod settle;
mod standing;
mod supply;
mod transfer;

pub use amendment::amend;
pub use movement::{for_each_movement, spent_rooms};
pub(crate) use net::joined_nets;
pub use net::net;
pub use standing::{Powers, Standing};
pub(crate) use supply::change_supply;
pub use transfer::{Directory, View, decide};

use tidewater_types::Failure;

#[inline(always)]
pub(crate) fn require(holds: bool, otherwise: Failure) -> Result<(), Failure> {
    if holds { Ok(()) } else { Err(otherwise) }
}
