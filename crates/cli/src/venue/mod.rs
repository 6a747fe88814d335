//! A venue's commands. Each believes only what it has verified against the genesis file.

pub mod access;
pub mod accounts;
mod assets;
pub mod cosign;
pub mod cycle_file;
pub mod desk;
pub mod directory;
pub mod ids;
pub mod mandate;
pub mod paid;
pub mod proof;
#[deny(clippy::disallowed_methods)]
pub mod proxy;
pub mod read;
pub mod receipt;
pub mod reopen;
pub mod statement;
pub mod submit;
pub mod verify;
pub mod withdraw;
mod words;
