//! A validator's sockets, threads, clocks and HTTP API.
//!
//! [`Node::start`] reads a [`NodeConfig`], recovers the data folder and starts the threads. The
//! validator's logic is in `tidewater-validator`: this crate carries its inputs and its effects.

pub mod api;
mod clock;
mod error;
mod front;
mod greeting;
mod handle;
mod heap;
mod logging;
mod metrics;
mod node;
mod page;
mod participant;
mod port;
mod recent;
mod settings;
mod threads;
pub mod transport;

pub use clock::wall_clock;
pub use error::NodeError;
pub use greeting::Greeter;
pub use handle::{Handle, Stopped};
pub use logging::start_logging;
pub use node::Node;
pub use participant::Participant;
pub use recent::{Certified, Recent};
pub use settings::{
    Accounts, DelayProfile, Emulation, FileError, FileKind, KeyFile, KeyUse, NodeConfig, Partition,
    Partitions, Share, load_chain, load_ledger, opening_state, save_accounts, save_genesis,
    survey_accounts,
};
