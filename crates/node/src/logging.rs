//! Structured logs, on standard error.

use std::io::{IsTerminal, stderr};

use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Logs as `TIDEWATER_LOG` says, such as `debug` or `info,tidewater_node=debug`, or else at `info`.
///
/// With `TIDEWATER_LOG_FORMAT=json`, each line is a JSON object.
pub fn start_logging() {
    let chosen = std::env::var("TIDEWATER_LOG").ok().and_then(|filter| filter.parse().ok());
    let filter: Targets = chosen.unwrap_or_else(|| Targets::new().with_default(Level::INFO));
    let lines = tracing_subscriber::fmt::layer().with_writer(stderr);
    let lines = if std::env::var("TIDEWATER_LOG_FORMAT").is_ok_and(|format| format == "json") {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_ansi(stderr().is_terminal()).boxed()
    };
    tracing_subscriber::registry().with(lines).with(filter).init();
}
