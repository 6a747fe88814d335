//! Lets a test see every sync, or fail one. Killing a process loses no write, so no other test can
//! miss one.
//!
//! In this crate's unit tests, these two functions take the place of the C library's. So the code
//! under test is the code that ships, and nothing really reaches the disk.

// SAFETY: both have the C library's signatures, and only the standard library calls them.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{OsString, c_int};
use std::fs;

/// What was synced, as it then was.
#[derive(Debug, PartialEq, Eq)]
pub enum Synced {
    File(Vec<u8>),
    Folder(Vec<OsString>),
}

thread_local!(static SEEN: RefCell<Option<Vec<Synced>>> = const { RefCell::new(None) });
thread_local!(static LEFT: Cell<usize> = const { Cell::new(usize::MAX) });

/// Does `work`, and lists its syncs.
pub fn during<T>(work: impl FnOnce() -> T) -> (T, Vec<Synced>) {
    SEEN.set(Some(Vec::new()));
    (work(), SEEN.take().unwrap())
}

/// Does `work`, and fails each of its syncs after the first `good`.
pub fn failing_after<T>(good: usize, work: impl FnOnce() -> T) -> T {
    LEFT.set(good);
    let done = work();
    LEFT.set(usize::MAX);
    done
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    let Some(left) = LEFT.get().checked_sub(1) else { return -1 };
    LEFT.set(left);
    let path = format!("/proc/self/fd/{descriptor}");
    let now = || match fs::read_dir(&path) {
        Ok(names) => Synced::Folder(names.map(|name| name.unwrap().file_name()).collect()),
        Err(_) => Synced::File(fs::read(&path).unwrap()),
    };
    SEEN.with_borrow_mut(|seen| seen.iter_mut().for_each(|seen| seen.push(now())));
    0
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    fsync(descriptor)
}
