//! A disk in memory that does the worst that [`Disk`] allows, and can be broken on purpose.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, RngExt};

use super::PAGE_BYTES;
use crate::{Disk, File};

/// A disk for tests and the simulator. Clones are the same disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<Platter>>);

type Inode = Arc<Mutex<Contents>>;
/// Names that change together: to a file, or to nothing.
type Renaming = Vec<(String, Option<Inode>)>;

#[derive(Default)]
struct Platter {
    names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    unsynced_renamings: Vec<Renaming>,
    capacity_bytes: Option<u64>,
    /// How many more changes and syncs succeed.
    operations_left: Option<u64>,
    /// The time of birth of the next file, if files have one.
    next_birth: Option<u64>,
    fails_reads: bool,
}

#[derive(Default)]
struct Contents {
    bytes: Vec<u8>,
    born: Option<u64>,
    is_birth_garbled: bool,
    synced_size: usize,
    /// A page that can never be read.
    bad_sector: Option<u64>,
    /// What each page that has changed since the last sync held then.
    old_pages: BTreeMap<usize, Vec<u8>>,
}

impl SimulatedDisk {
    /// Loses, tears or keeps each thing that was not synced.
    pub fn cut_power(&self, rng: &mut impl Rng) {
        let platter = &mut *self.0.lock();
        let survival = [0.0, 0.5, 0.9][rng.random_range(0..3)];
        for renaming in platter.unsynced_renamings.drain(..) {
            if rng.random_bool(survival) {
                apply(&mut platter.synced_names, &renaming);
            }
        }
        platter.names = platter.synced_names.clone();
        platter.names.values().for_each(|inode| inode.lock().cut_power(survival, rng));
    }

    /// Gives the files that are made from now on times of birth, which begin at `nanos`.
    pub fn keep_births(&self, nanos: u64) {
        self.0.lock().next_birth = Some(nanos);
    }

    /// Gives every file this time of birth, as a power cut on Btrfs may.
    pub fn garble_births(&self, nanos: u64) {
        for mut contents in self.0.lock().names.values().map(|inode| inode.lock()) {
            (contents.born, contents.is_birth_garbled) = (Some(nanos), true);
        }
    }

    /// Makes every change and sync fail, once this many more have succeeded.
    pub fn fail_after(&self, operations: u64) {
        self.0.lock().operations_left = Some(operations);
    }

    /// Makes every read fail, or work again.
    pub fn fail_reads(&self, fails: bool) {
        self.0.lock().fails_reads = fails;
    }

    /// Makes every read of one page of a file fail, for good.
    pub fn spoil_sector(&self, name: &str, page: u64) -> io::Result<()> {
        self.0.lock().inode(name)?.lock().bad_sector = Some(page);
        Ok(())
    }

    /// Leaves room for only this many more bytes.
    pub fn fill(&self, room_bytes: u64) {
        self.0.lock().capacity_bytes = Some(self.used_bytes() + room_bytes);
    }

    /// Undoes [`SimulatedDisk::fail_after`] and [`SimulatedDisk::fill`].
    pub fn repair(&self) {
        let mut platter = self.0.lock();
        (platter.operations_left, platter.capacity_bytes) = (None, None);
    }

    /// Flips a bit, blanks a page, cuts a file short or removes one. Returns the file's name.
    pub fn damage(&self, rng: &mut impl Rng) -> Option<String> {
        let mut platter = self.0.lock();
        let chosen = rng.random_range(0..platter.names.len().max(1));
        let (name, inode) = platter.names.iter().nth(chosen)?;
        let (name, inode) = (name.clone(), inode.clone());
        let mut contents = inode.lock();
        let size = contents.bytes.len();
        let at = rng.random_range(0..size.max(1));
        let page = at - at % PAGE_BYTES;
        match rng.random_range(0..8) {
            0..4 if size > 0 => contents.bytes[at] ^= 1 << rng.random_range(0..8),
            4..6 => contents.bytes[page..size.min(page + PAGE_BYTES)].fill(0),
            6 => contents.bytes.truncate(at),
            _ => {
                platter.names.remove(&name);
                platter.synced_names.remove(&name);
            }
        }
        contents.sync();
        Some(name)
    }

    /// Another disk, with a copy of what this one holds now.
    pub fn copy(&self) -> Self {
        let copy = |(name, inode): (&String, &Inode)| {
            let mut contents =
                Contents { bytes: inode.lock().bytes.clone(), ..Contents::default() };
            contents.sync();
            (name.clone(), Arc::new(Mutex::new(contents)))
        };
        let names: BTreeMap<_, _> = self.0.lock().names.iter().map(copy).collect();
        let platter = Platter { synced_names: names.clone(), names, ..Platter::default() };
        Self(Arc::new(Mutex::new(platter)))
    }

    /// The size of all its files.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Takes the disk for one change or sync, unless it has failed.
    fn operate(&self) -> io::Result<MutexGuard<'_, Platter>> {
        let mut platter = self.0.lock();
        if let Some(left) = &mut platter.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated failure"))?;
        }
        Ok(platter)
    }
}

impl Platter {
    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }

    fn inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn rename(&mut self, renaming: Renaming) {
        apply(&mut self.names, &renaming);
        self.unsynced_renamings.push(renaming);
    }
}

fn apply(names: &mut BTreeMap<String, Inode>, renaming: &Renaming) {
    for (name, inode) in renaming {
        match inode {
            Some(inode) => names.insert(name.clone(), inode.clone()),
            None => names.remove(name),
        };
    }
}

impl Contents {
    fn remember(&mut self, from: usize, to: usize) {
        for page in from / PAGE_BYTES..to.div_ceil(PAGE_BYTES) {
            let old = self.bytes.chunks(PAGE_BYTES).nth(page).unwrap_or_default();
            self.old_pages.entry(page).or_insert_with(|| old.to_vec());
        }
    }

    fn sync(&mut self) {
        self.old_pages.clear();
        self.synced_size = self.bytes.len();
    }

    fn cut_power(&mut self, survival: f64, rng: &mut impl Rng) {
        let new_size = self.bytes.len();
        let size = if rng.random_bool(survival) { new_size } else { self.synced_size };
        self.bytes.resize(size, 0);
        for (page, mut old) in std::mem::take(&mut self.old_pages) {
            let Some(new) = self.bytes.chunks_mut(PAGE_BYTES).nth(page) else { continue };
            if page * PAGE_BYTES < new_size && rng.random_bool(survival) {
                continue;
            }
            old.resize(new.len(), 0);
            let tear = if rng.random_ratio(1, 4) { rng.random_range(0..new.len()) } else { 0 };
            new[tear..].copy_from_slice(&old[tear..]);
        }
        self.sync();
    }
}

impl Disk for SimulatedDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        let (mut platter, inode) = (self.operate()?, Inode::default());
        inode.lock().born = platter.next_birth;
        platter.next_birth = platter.next_birth.map(|nanos| nanos + 1);
        platter.rename(vec![(name.into(), Some(inode.clone()))]);
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SimulatedFile { disk: self.clone(), inode: self.0.lock().inode(name)? }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut platter = self.operate()?;
        let inode = platter.inode(from)?;
        platter.rename(vec![(from.into(), None), (to.into(), Some(inode))]);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut platter = self.operate()?;
        platter.inode(name)?;
        platter.rename(vec![(name.into(), None)]);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut platter = self.operate()?;
        platter.synced_names = platter.names.clone();
        platter.unsynced_renamings.clear();
        Ok(())
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
}

impl File for SimulatedFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let page_bytes = PAGE_BYTES as u64;
        let pages = offset / page_bytes..(offset + buffer.len() as u64).div_ceil(page_bytes);
        let is_spoilt = self.inode.lock().bad_sector.is_some_and(|page| pages.contains(&page));
        if is_spoilt || self.disk.0.lock().fails_reads {
            return Err(io::Error::other("the disk cannot be read"));
        }
        let contents = self.inode.lock();
        let found = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(found.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let platter = self.disk.operate()?;
        let room = platter.capacity_bytes.map(|all| all.saturating_sub(platter.used_bytes()));
        let mut contents = self.inode.lock();
        let limit = room.map_or(usize::MAX, |room| contents.bytes.len() + room as usize);
        let start = offset as usize;
        let end = (start + bytes.len()).min(limit).max(start);
        contents.remember(start, end);
        if contents.bytes.len() < end {
            contents.bytes.resize(end, 0);
        }
        contents.bytes[start..end].copy_from_slice(&bytes[..end - start]);
        if end - start < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let _platter = self.disk.operate()?;
        let mut contents = self.inode.lock();
        let old_size = contents.bytes.len();
        if (size as usize) < old_size {
            contents.remember(size as usize, old_size);
        }
        contents.bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let _platter = self.disk.operate()?;
        self.inode.lock().sync();
        Ok(())
    }

    fn born(&self) -> io::Result<Option<u64>> {
        Ok(self.inode.lock().born)
    }

    fn may_lose_birth(&self) -> io::Result<bool> {
        Ok(self.inode.lock().is_birth_garbled)
    }
}
