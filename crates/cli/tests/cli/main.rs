//! The `tidewater` program, as operators and venues run it.

#![allow(clippy::disallowed_methods, reason = "a test may block")]

mod accounts_file;
mod books;
mod ceremony;
mod chains;
mod cosigning_kills;
mod files;
mod following;
mod history;
mod hsm;
mod kills;
mod local_network;
mod moving;
mod netting;
mod node;
mod old_images;
mod past;
mod pruning;
mod review;
mod syncs;
mod venue;
mod written_files;
