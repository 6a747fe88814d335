//! Real validators in this process.

mod api;
mod logging;
mod versions;
