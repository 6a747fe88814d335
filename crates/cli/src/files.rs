//! Writing a command's files so that none is torn or replaced by mistake, and the failures of that.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::{fmt, fs, io};

use tidewater_settings::sync_name;

use crate::output::Failure;

pub fn write_new(path: &Path, text: &str) -> Result<(), Failure> {
    let written = File::create_new(path).and_then(|mut file| {
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_name(path)
    });
    written.map_err(|error| cannot_write(path, error))
}

/// Unlike [`Path::exists`], this does not take a failed call for a no.
pub fn is_there(path: &Path) -> Result<bool, Failure> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true).map_err(|error| cannot_write(path, error)),
    }
}

pub fn refuse_to_replace(path: &Path) -> Result<(), Failure> {
    if is_there(path)? {
        return Err(cannot_write(path, io::ErrorKind::AlreadyExists.into()));
    }
    Ok(())
}

pub fn cannot_write(path: &Path, error: io::Error) -> Failure {
    let path = path.display();
    if error.kind() == io::ErrorKind::AlreadyExists {
        Failure::new("file_exists", format!("{path} exists; move it away, or choose another name"))
    } else {
        Failure::new("cannot_write", format!("cannot write {path}: {error}"))
    }
}

/// A command that is repeated replaces its own file, which begins with `start`, but never a key or a
/// journal. A loss of power may have left its own cut short, or as zeros.
pub fn replace_only(what: &str, start: &[u8], path: &Path) -> Result<(), Failure> {
    let mut found = Vec::new();
    let read = path.metadata().and_then(|metadata| match metadata.is_file() {
        true => fs::File::open(path)?.take(start.len() as u64).read_to_end(&mut found),
        false => Ok(0), // Reading a pipe would hang.
    });
    match read {
        Err(why) if why.kind() != io::ErrorKind::NotFound => Err(unwritable(path, why)),
        _ if start.starts_with(&found) || found.iter().all(|&byte| byte == 0) => Ok(()),
        _ => {
            let why = format!("it exists and is not {what}; name another file");
            Err(unwritable(path, io::Error::other(why)))
        }
    }
}

/// Nobody reads a part of the file, though this run is killed, or another writes it at the same time.
pub fn write_whole(
    path: &Path,
    bytes: &[u8],
    rename: fn(&Path, &Path) -> io::Result<()>,
) -> Result<(), Failure> {
    let fresh = path.with_file_name(format!(".{:016x}.new", rand::random::<u64>()));
    let written = fs::write(&fresh, bytes).and_then(|()| rename(&fresh, path));
    written.inspect_err(|_| _ = fs::remove_file(&fresh)).map_err(|why| unwritable(path, why))
}

pub fn unreadable(path: &Path, why: impl fmt::Display) -> Failure {
    Failure::new("unreadable_file", format!("cannot read {}: {why}", path.display()))
}

pub fn unwritable(path: &Path, why: io::Error) -> Failure {
    Failure::new("unwritable_file", format!("cannot write {}: {why}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_machines_that_save_one_receipt_in_one_folder_both_leave_it_whole() {
        let folder = tempfile::tempdir().unwrap();
        let (path, copies) = (&folder.path().join("0-0.json"), &[vec![1; 9000], vec![2; 8000]]);
        std::thread::scope(|threads| {
            for copy in copies {
                threads.spawn(move || {
                    for _ in 0..500 {
                        assert!(write_whole(path, copy, |from, to| fs::rename(from, to)).is_ok());
                        assert!(copies.contains(&fs::read(path).unwrap()), "it is torn");
                    }
                });
            }
        });
    }
}
