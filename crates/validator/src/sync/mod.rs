//! The DAG synchroniser: taking in peers' vertices, fetching missing ones, and serving such fetches.

mod fetch;
mod holdings;
pub(crate) mod intake;
mod parking;
mod push;
mod serve;
#[cfg(test)]
mod tests;
mod twins;

pub(crate) use fetch::Fetcher;
pub use holdings::Holdings;
pub(crate) use intake::{HORIZON_ROUNDS, Intake, Via, is_in_reach};
pub(crate) use parking::{Parked, Parking};
pub(crate) use push::Pusher;
pub(crate) use serve::Server;
pub(crate) use twins::{TWIN_QUESTIONS_PER_S, TwinStocks};
pub use twins::{TwinCharge, cost_of_twin, twin_stock};
