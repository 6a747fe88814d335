//! How far a long command has come, as one line on standard error.
//!
//! Nothing is drawn unless that is a terminal. The line is wiped when its bar is dropped, so a
//! command drops it before it prints its report.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::time::Duration;

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use tidewater_types::Height;

/// How often the line is drawn again.
pub const TICK: Duration = Duration::from_millis(100);

static SCREEN: LazyLock<MultiProgress> = LazyLock::new(MultiProgress::new);

/// Does work whose size is not known, and meanwhile shows what it is and how long it has taken.
pub fn during<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let _line = show(ProgressBar::no_length().with_message(what.to_owned()), "{msg}");
    work()
}

/// Counts the heights from `first` to `last`, if the last is known.
pub fn heights(first: Height, last: Option<Height>) -> ProgressBar {
    match last {
        Some(last) => counting((last.0.saturating_add(1)).saturating_sub(first.0), "heights"),
        None => show(ProgressBar::no_length(), "{human_pos} heights"),
    }
}

/// Gives an end to a bar of [`heights`] that had none: `count` in all.
pub fn end_after(bar: &ProgressBar, count: u64) {
    bar.set_length(count);
    bar.set_message("heights");
    bar.set_style(style(COUNTING));
}

/// Counts up to `total` of these things.
pub fn counting(total: u64, things: &'static str) -> ProgressBar {
    show(ProgressBar::new(total).with_message(things), COUNTING)
}

const COUNTING: &str = "{wide_bar} {human_pos} of {human_len} {msg}";

fn show(bar: ProgressBar, template: &str) -> ProgressBar {
    let bar = SCREEN.add(bar.with_style(style(template)));
    bar.tick();
    bar.enable_steady_tick(TICK);
    bar
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(&format!("{{spinner}} {template}, {{elapsed}}"))
        .expect("the template is valid")
}

/// Starts a log whose lines go above the line of progress.
pub fn start_logging() {
    tidewater_node::start_logging_to(|| Above);
}

struct Above;

impl Write for Above {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        SCREEN.suspend(|| io::stderr().write_all(line)).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
