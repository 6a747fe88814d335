//! Structured logs, on standard error.
//!
//! A validator never waits for whoever reads its log, except briefly as it ends.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write, stderr};
use std::panic::{self, PanicHookInfo};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{env, mem, thread};

use serde_json::json;
use tracing::{Dispatch, Level, dispatcher};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::prelude::*;

use crate::NodeError;

const MOST_QUEUED_BYTES: usize = 1 << 20;
/// An ending waits this long for the whole queue, and as long again for its [`LAST_BYTES`].
const PATIENCE: Duration = Duration::from_secs(2);
const LAST_BYTES: usize = 4 << 10;

/// Logs as `TIDEWATER_LOG` says, such as `debug` or `info,tidewater_node=debug`, or else at `info`.
///
/// With `TIDEWATER_LOG_FORMAT=json`, each line is a JSON object.
pub fn start_logging() {
    start_logging_to(stderr);
}

/// The same, through something that wraps standard error.
pub fn start_logging_to<W: Write + 'static>(writer: fn() -> W) {
    start(log_to(writer));
}

/// The line with which a program that has failed ends its log, in the log's format.
pub fn last_line(code: &str, message: &str) -> String {
    if !is_json() {
        return format!("error[{code}]: {message}\n");
    }
    let mut timestamp = String::new();
    SystemTime.format_time(&mut Writer::new(&mut timestamp)).expect("a string takes any text");
    let line =
        json!({ "timestamp": timestamp, "level": "ERROR", "code": code, "message": message });
    format!("{line}\n")
}

/// Runs a validator with such a log, but drops the oldest lines when the reader is far behind.
/// If `run` fails, its error is the last line. The process must then exit.
pub fn with_queued_log(run: impl FnOnce() -> Result<(), NodeError>) -> Result<(), NodeError> {
    static QUEUE: Queue = Queue::new();
    let last_line = |error: &NodeError| last_line(error.code(), &error.to_string());
    let write = || dispatcher::with_default(&log_to(stderr), || QUEUE.write_to(stderr()));
    if let Err(error) = thread::Builder::new().name("stderr".into()).spawn(write) {
        let error = NodeError::System(error);
        let _ = stderr().write_all(last_line(&error).as_bytes());
        return Err(error);
    }
    start(log_to(|| &QUEUE));
    // The usual hook would wait for the reader, and so keep a broken validator from ending.
    panic::set_hook(Box::new(|panic| {
        QUEUE.push_and_drain(describe(panic).into());
        // The ending has been told, and the process is about to exit. This must not abort it first.
        while QUEUE.lock().is_closed {
            thread::park();
        }
    }));
    let ending = run();
    QUEUE.close(ending.as_ref().err().map(last_line));
    QUEUE.drain();
    ending
}

fn start(log: Dispatch) {
    log.init();
    for part in chosen_filter().1 {
        tracing::warn!(
            "TIDEWATER_LOG's {part:?} is neither a level nor TARGET=LEVEL, and is ignored"
        );
    }
}

fn is_json() -> bool {
    env::var("TIDEWATER_LOG_FORMAT").is_ok_and(|format| format.trim().eq_ignore_ascii_case("json"))
}

fn chosen_filter() -> (Targets, Vec<String>) {
    parse_filter(&env::var("TIDEWATER_LOG").unwrap_or_default())
}

/// Also gives the parts that mean nothing. The library would take a misspelt level for a target,
/// and silence everything else.
fn parse_filter(text: &str) -> (Targets, Vec<String>) {
    let (mut filter, mut ignored) = (Targets::new().with_default(Level::INFO), Vec::new());
    for part in text.split(',').map(str::trim).filter(|part| !part.is_empty()) {
        let (target, level) = part.split_once('=').unwrap_or(("", part));
        let level = level.trim().to_lowercase().replace("warning", "warn");
        match (target.trim(), level.parse::<LevelFilter>().ok().filter(|_| !level.is_empty())) {
            ("", Some(level)) => filter = filter.with_default(level),
            (target, Some(level)) => filter = filter.with_target(target, level),
            (_, None) => ignored.push(part.into()),
        }
    }
    (filter, ignored)
}

fn log_to(writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) -> Dispatch {
    let filter = without_callers_lines(chosen_filter().0);
    // The library would report a failed write on standard error, and panic when that failed too.
    let lines = tracing_subscriber::fmt::layer().log_internal_errors(false).with_writer(writer);
    let lines = if is_json() {
        lines.json().flatten_event(true).boxed()
    } else {
        lines.with_ansi(stderr().is_terminal()).boxed()
    };
    tracing_subscriber::registry().with(lines).with(filter).into()
}

/// The libraries that speak to callers log what those do wrong, so a stranger could fill the log.
/// They are heard only if the filter names them.
fn without_callers_lines(chosen: Targets) -> Targets {
    let quiet = ["h2", "hyper", "rustls"].map(|library| (library, LevelFilter::OFF));
    let others = chosen.default_level().unwrap_or(LevelFilter::OFF);
    Targets::from_iter(quiet).with_default(others).with_targets(chosen)
}

fn describe(panic: &PanicHookInfo) -> String {
    let (thread, trace) = (thread::current(), Backtrace::capture());
    let what = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
    let what =
        if trace.status() == BacktraceStatus::Captured { format!("{what}{trace}") } else { what };
    if is_json() { last_line("panic", what.trim_end()) } else { what }
}

/// Lines on their way to the one thread that writes them. The lock is never held across a write.
struct Queue {
    lines: Mutex<Lines>,
    changed: Condvar,
    /// Held by whoever adds a line, and by a panic until its own is written.
    door: Mutex<()>,
}

struct Lines {
    waiting: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many came just before the first that waits, and are gone.
    dropped: u64,
    /// How many were ever queued, and how many of those are written or told of as dropped.
    queued: u64,
    done: u64,
    is_closed: bool,
}

impl Lines {
    fn push(&mut self, line: Vec<u8>) {
        if !self.is_closed {
            self.bytes += line.len();
            self.queued += 1;
            self.waiting.push_back(line);
            self.keep(MOST_QUEUED_BYTES);
        }
    }

    fn pop(&mut self) -> Vec<u8> {
        let line = self.waiting.pop_front().unwrap_or_default();
        self.bytes -= line.len();
        line
    }

    /// The newest line stays, however long it is.
    fn keep(&mut self, bytes: usize) {
        while self.bytes > bytes && self.waiting.len() > 1 {
            self.pop();
            self.dropped += 1;
        }
    }
}

const POISONED: &str = "nothing panics while it holds the log's lock";

impl Queue {
    const fn new() -> Self {
        let waiting = VecDeque::new();
        let lines = Lines { waiting, bytes: 0, dropped: 0, queued: 0, done: 0, is_closed: false };
        Self { lines: Mutex::new(lines), changed: Condvar::new(), door: Mutex::new(()) }
    }

    fn lock(&self) -> MutexGuard<'_, Lines> {
        self.lines.lock().expect(POISONED)
    }

    fn push(&self, line: Vec<u8>) {
        let _door = self.door.lock().expect(POISONED);
        self.lock().push(line);
        self.changed.notify_all();
    }

    /// Other threads' lines wait meanwhile, or they would push this one out of the queue.
    fn push_and_drain(&self, line: Vec<u8>) {
        let _door = self.door.lock().expect(POISONED);
        self.lock().push(line);
        self.changed.notify_all();
        self.drain();
    }

    /// Takes no line after this one, since other threads may still be running.
    fn close(&self, last: Option<String>) {
        let _door = self.door.lock().expect(POISONED);
        let mut lines = self.lock();
        if let Some(last) = last {
            lines.push(last.into());
        }
        lines.is_closed = true;
        self.changed.notify_all();
    }

    /// Waits a while for the lines so far to be written.
    fn drain(&self) {
        let mut lines = self.lock();
        let queued = lines.queued;
        for bytes in [MOST_QUEUED_BYTES, LAST_BYTES] {
            lines.keep(bytes);
            let wait = self.changed.wait_timeout_while(lines, PATIENCE, |now| now.done < queued);
            lines = wait.expect(POISONED).0;
        }
    }

    /// This thread's own log must go straight to `out`, so that it tells of a gap where that is.
    fn write_to(&self, mut out: impl Write) {
        loop {
            let wait = self.changed.wait_while(self.lock(), |lines| lines.waiting.is_empty());
            let mut lines = wait.expect(POISONED);
            let (dropped, line) = (mem::take(&mut lines.dropped), lines.pop());
            drop(lines);
            if dropped > 0 {
                tracing::warn!(dropped, "dropped lines of the log, which was not read in time");
            }
            let _ = out.write_all(&line);
            self.lock().done += dropped + 1;
            self.changed.notify_all();
        }
    }
}

/// The formatter writes each event whole, in one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_slip_in_a_filter_silences_warnings() {
        for text in ["", "warning", "INFO ", "info, store=debug", "store=debug", "verbose", "a="] {
            assert!(parse_filter(text).0.would_enable("node", &Level::WARN), "{text:?}");
        }
        let (filter, ignored) = parse_filter("error, store = debug, verbose, api=loud");
        assert!(filter.would_enable("store", &Level::DEBUG));
        assert!(!filter.would_enable("node", &Level::WARN));
        assert_eq!(ignored, ["verbose", "api=loud"]);
    }
}
