//! What faults do to a validator's data folder.
//!
//! Copying and deleting take time, so they run beside the scenario, and only the next thing that
//! needs the same folder waits for them.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};

/// One validator's data folder, and the copy that a `snapshot` keeps beside it.
pub struct Disk {
    data: PathBuf,
    copy: PathBuf,
    chore: Option<JoinHandle<io::Result<()>>>,
}

impl Disk {
    pub fn new(data: PathBuf) -> Self {
        Self { copy: data.with_extension("snapshot"), data, chore: None }
    }

    /// Takes a copy. The validator must hold still during this call only: the files are opened and
    /// measured now, and what it appends or deletes afterwards does not reach the copy.
    pub fn snapshot(&mut self) -> Result<()> {
        self.finish()?;
        let (files, copy) = (open_all(&self.data)?, self.copy.clone());
        self.then(move || copy_into(files, &copy));
        Ok(())
    }

    /// Empties the folder of a dead validator.
    pub fn wipe(&mut self) {
        let data = self.data.clone();
        self.then(move || empty(&data));
    }

    /// Puts the copy back for a dead validator, as an image of its disk would, so that only its peers can
    /// tell it. With no copy, that leaves it an empty folder.
    pub fn roll_back(&mut self) {
        let (data, copy) = (self.data.clone(), self.copy.clone());
        self.then(move || copy_into(open_all(&copy)?, &data).and_then(|()| hide_birth(&data)));
    }

    /// Waits until the folder is as the faults so far have left it.
    pub fn finish(&mut self) -> Result<()> {
        join(self.chore.take()).with_context(|| format!("changing {}", self.data.display()))
    }

    fn then(&mut self, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
        let earlier = self.chore.take();
        self.chore = Some(thread::spawn(move || join(earlier).and_then(|()| work())));
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.finish().ok();
    }
}

fn join(chore: Option<JoinHandle<io::Result<()>>>) -> io::Result<()> {
    chore.map_or(Ok(()), |chore| chore.join().expect("a chore does not panic"))
}

/// A path within a folder, with the contents if it is a file.
type Entry = (PathBuf, Option<Box<dyn Read + Send>>);

/// A large file only grows, so its length now says what it holds now. A small one, such as the
/// watermark, may be rewritten in place, and is read at once.
fn freeze(mut file: File, length: u64) -> io::Result<Box<dyn Read + Send>> {
    const SMALL_BYTES: u64 = 64 << 10;
    if length > SMALL_BYTES {
        return Ok(Box::new(file.take(length)));
    }
    let mut contents = Vec::new();
    file.read_to_end(&mut contents)?;
    Ok(Box::new(io::Cursor::new(contents)))
}

fn open_all(root: &Path) -> io::Result<Vec<Entry>> {
    let (mut entries, mut folders) = (Vec::new(), vec![PathBuf::new()]);
    while let Some(folder) = folders.pop().filter(|_| root.exists()) {
        for entry in fs::read_dir(root.join(&folder))? {
            let path = folder.join(entry?.file_name());
            let file = match File::open(root.join(&path)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?,
            };
            let metadata = file.metadata()?;
            folders.extend(metadata.is_dir().then(|| path.clone()));
            let contents = metadata.is_file().then(|| freeze(file, metadata.len()));
            entries.push((path, contents.transpose()?));
        }
    }
    Ok(entries)
}

fn copy_into(entries: Vec<Entry>, root: &Path) -> io::Result<()> {
    empty(root)?;
    entries.into_iter().try_for_each(|(path, contents)| match contents {
        Some(mut contents) => {
            io::copy(&mut contents, &mut File::create(root.join(path))?).map(drop)
        }
        None => fs::create_dir(root.join(path)),
    })
}

/// The watermark ends with its time of birth, which shows that it is a copy, and which an image would keep true.
fn hide_birth(data: &Path) -> io::Result<()> {
    const BIRTH_AT: u64 = 24;
    match File::options().write(true).open(data.join("watermark")) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        file => file?.set_len(BIRTH_AT),
    }
}

fn empty(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir(folder)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollback_brings_back_the_folder_as_it_was_at_the_snapshot() {
        let home = tempfile::tempdir().unwrap();
        let data = home.path().join("data");
        fs::create_dir_all(data.join("log")).unwrap();
        fs::write(data.join("log/0"), "old").unwrap();

        let mut disk = Disk::new(data.clone());
        disk.snapshot().unwrap();
        fs::remove_file(data.join("log/0")).unwrap();
        fs::write(data.join("log/1"), "new").unwrap();
        disk.roll_back();
        disk.finish().unwrap();
        assert_eq!(fs::read_to_string(data.join("log/0")).unwrap(), "old");
        assert!(!data.join("log/1").exists());

        disk.wipe();
        disk.finish().unwrap();
        assert_eq!(fs::read_dir(&data).unwrap().count(), 0);
    }
}
