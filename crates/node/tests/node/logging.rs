//! A validator's log, with readers that are quick, slow, stuck and gone.
//!
//! The log is the whole process's, so each test runs this program again, as [`the_child`].

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, process, thread};

use tidewater_node::{NodeError, with_queued_log};

/// Several times what the queue and a pipe hold.
const FLOOD: u64 = 50_000;
const FAILED: i32 = 3;
const ABORTED: i32 = 4;

#[test]
fn the_child() {
    let Ok(script) = env::var("CHILD_SCRIPT") else { return };
    let (lines, ending) = script.split_once(' ').unwrap();
    let _ = with_queued_log(|| {
        (0..lines.parse().unwrap()).for_each(|number: u64| tracing::info!(number));
        println!("\nlogged");
        if ending == "panic among others" {
            thread::spawn(|| {
                loop {
                    tracing::info!("another thread goes on");
                    thread::sleep(Duration::from_millis(1));
                }
            });
        }
        match ending {
            "panic" | "panic among others" => {
                let _ = thread::Builder::new()
                    .name("one".into())
                    .spawn(|| panic!("why"))
                    .unwrap()
                    .join();
                // As a release build does, this ends with nothing but the hook.
                process::exit(ABORTED)
            }
            "error" | "error and a late panic" => Err(NodeError::ThreadDied("one")),
            _ => Ok(()),
        }
    });
    tracing::info!("too late");
    if ending == "error and a late panic" {
        thread::spawn(|| {
            let _ = thread::spawn(|| panic!("why")).join();
            process::exit(ABORTED)
        });
    }
    thread::sleep(Duration::from_millis(50));
    process::exit(FAILED)
}

/// Returns once the child has logged its lines, of which none has been read.
fn child(lines: u64, ending: &str) -> Child {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "logging::the_child", "--nocapture"]);
    command.env("CHILD_SCRIPT", format!("{lines} {ending}")).env("TIDEWATER_LOG_FORMAT", "json");
    command.env_remove("TIDEWATER_LOG").env("RUST_LIB_BACKTRACE", "0");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(child.stdout.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap() == "logged"));
    child
}

/// Checks that each of the lines is there, in order, or is counted where it is missing. Returns how
/// many are missing, and what follows them all.
fn account_for(lines: u64, log: &str) -> (u64, Vec<String>) {
    let (mut log, mut next, mut missing) = (log.lines(), 0, 0);
    while next < lines {
        let line: serde_json::Value = serde_json::from_str(log.next().unwrap()).unwrap();
        let dropped = line["dropped"].as_u64();
        assert!(dropped.is_some() || line["number"] == next, "{line} in place of {next}");
        next += dropped.unwrap_or(1);
        missing += dropped.unwrap_or(0);
    }
    assert_eq!(next, lines);
    let tell = |line| {
        let line: serde_json::Value = serde_json::from_str(line).unwrap();
        format!("error[{}]: {}", line["code"].as_str().unwrap(), line["message"].as_str().unwrap())
    };
    (missing, log.map(tell).collect())
}

fn log_of(child: Child) -> String {
    String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap()
}

fn last_line() -> String {
    let error = NodeError::ThreadDied("one");
    format!("error[{}]: {error}", error.code())
}

fn status_of(mut child: Child) -> Option<i32> {
    let asked = Instant::now();
    while child.try_wait().unwrap().is_none() && asked.elapsed() < Duration::from_secs(60) {
        thread::sleep(Duration::from_millis(10));
    }
    let _ = child.kill();
    child.wait().unwrap().code()
}

#[test]
fn a_reader_gets_every_line_in_order_and_then_the_ending() {
    assert_eq!(account_for(300, &log_of(child(300, "stop"))), (0, vec![]));
    assert_eq!(account_for(300, &log_of(child(300, "error"))), (0, vec![last_line()]));

    let log = log_of(child(300, "panic"));
    let (0, rest) = account_for(300, &log) else { panic!("{log}") };
    let [told] = &rest[..] else { panic!("{rest:?}") };
    assert!(told.starts_with("error[panic]: thread 'one' panicked at") && told.ends_with("\nwhy"));
}

#[test]
fn a_reader_that_comes_back_is_told_what_it_missed() {
    let log = log_of(child(FLOOD, "error"));
    let (missing, rest) = account_for(FLOOD, &log);
    assert!(missing > 0 && log.len() < 3 << 20);
    assert_eq!(rest, [last_line()]);
}

#[test]
fn a_reader_that_is_too_slow_for_the_queue_still_gets_the_error() {
    let (mut child, mut log) = (child(FLOOD, "error"), String::new());
    while child.stderr.as_mut().unwrap().take(16 << 10).read_to_string(&mut log).unwrap() > 0 {
        thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(account_for(FLOOD, &log).1, [last_line()]);
    assert_eq!(status_of(child), Some(FAILED));
}

#[test]
fn it_also_gets_the_panic_though_other_threads_go_on_logging() {
    let (mut child, mut log) = (child(FLOOD, "panic among others"), String::new());
    while child.stderr.as_mut().unwrap().take(16 << 10).read_to_string(&mut log).unwrap() > 0 {
        thread::sleep(Duration::from_millis(100));
    }
    assert!(log.contains("thread 'one' panicked at") && log.contains(r#"\nwhy""#));
    assert_eq!(status_of(child), Some(ABORTED));
}

#[test]
fn no_ending_waits_for_a_reader_that_is_stuck_or_gone() {
    let (stuck, panicked, mut gone) =
        (child(FLOOD, "error"), child(FLOOD, "panic"), child(FLOOD, "error"));
    gone.stderr = None;
    assert_eq!([stuck, panicked, gone].map(status_of), [FAILED, ABORTED, FAILED].map(Some));
}

#[test]
fn a_panic_after_the_last_line_does_not_change_the_status() {
    assert_eq!(status_of(child(0, "error and a late panic")), Some(FAILED));
}
