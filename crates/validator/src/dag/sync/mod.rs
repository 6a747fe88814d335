//! The DAG synchroniser: taking in peers' vertices, fetching missing ones, and serving such fetches.

mod equivocations;
mod fetch;
mod holdings;
pub(crate) mod intake;
mod parking;
mod push;
mod serve;
mod spans;
#[cfg(test)]
mod tests;

pub use equivocations::{EquivocationCharge, cost_of_twin, twin_stock};
pub(crate) use equivocations::{EquivocationStocks, TWIN_QUESTIONS_PER_S};
pub(crate) use fetch::VertexFetcher;
pub use holdings::Holdings;
pub(crate) use intake::{HORIZON_ROUNDS, Intake, Via, is_in_reach};
pub(crate) use parking::{Parked, Parking};
pub(crate) use push::Pusher;
pub(crate) use serve::Server;
