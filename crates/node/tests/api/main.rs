//! The HTTP API and the client library, against real validators in this process.

mod answers;
mod bad_input;
mod bounds;
mod journal;
mod network;
mod reads;
mod references;
mod venue;
