//! A validator as a process: the threads that join it to its disk, its peers and its API.
//!
//! [`Node::start`] reads a [`NodeConfig`], recovers the data folder and starts the threads. The
//! validator's logic is in `tidewater-validator`: this crate carries its inputs and its effects,
//! to and from `tidewater-store`, `tidewater-transport` and `tidewater-api`.

mod api_thread;
mod backend;
mod clock;
mod error;
mod heap;
mod linking;
mod logging;
mod metrics;
mod node;
mod opening;
mod participant;
mod port;
mod threads;

pub use clock::wall_clock;
pub use error::NodeError;
pub use logging::{last_line, start_logging, start_logging_to, with_queued_log};
pub use node::{FastSignatures, Node, store_options};
pub use participant::Participant;
pub use port::raise_file_limit;
pub use tidewater_api::Handle;
pub use tidewater_settings::*;
pub use tidewater_validator::Evidence;
