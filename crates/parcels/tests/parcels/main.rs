//! The data plane's promises, without an ordering core or a ledger.

mod liars;
mod order;
mod relays;
mod sending;
mod starving;
mod validators;
mod world;
