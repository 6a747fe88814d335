//! An operator's commands, in the order of `docs/operators/starting.md`: `keygen`, `genesis`,
//! `setup`, and later `history` and `audit`.

pub mod audit;
pub mod genesis;
pub mod history;
pub mod keygen;
pub mod setup;
pub mod ticket;
