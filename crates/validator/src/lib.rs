//! One validator's logic, free of I/O: recovery, catch-up and certification around consensus.

mod disk;
mod driver;
mod history;
mod message;
mod status;

pub use disk::{CheckpointWrite, Log, Memory, Record, Recovered, Synced, Unsent};
pub use driver::{Config, Effect, Halt, Now, QueueFull, Urgency};
pub use history::{History, Query, Request, serve};
pub use message::{HeaderSignature, Hinted, MAX_MESSAGE_BYTES, Message};
pub use status::{Evidence, Offence, PeerStatus, Phase, RoundStatus, Status};
