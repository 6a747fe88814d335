//! Counting the memory of each simulated validator, at the allocator.
//!
//! A validator's own figures would leave out whatever its author forgot, and that is where a liar
//! puts things. So every thread counts what it allocates and frees, and a [`Meter`] takes the
//! count over a validator's turns. That is sound while nothing which one of them allocates is freed
//! by another, so messages are copied at each host's edge, and its disk is counted apart.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io;

use tidewater_store::{Disk, File};

use super::recycler::Recycler;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

thread_local! {
    static CURRENT: Cell<Meter> = const { Cell::new(Meter { held_bytes: 0, peak_bytes: 0 }) };
}

/// What has been allocated and not freed in one owner's turns.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Meter {
    held_bytes: isize,
    peak_bytes: isize,
}

impl Meter {
    /// Does `work` as one of this owner's turns.
    pub(super) fn count<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let outer = CURRENT.replace(*self);
        let result = work();
        *self = CURRENT.replace(outer);
        result
    }

    pub(super) fn peak_bytes(self) -> usize {
        self.peak_bytes as usize
    }

    fn add(bytes: isize) {
        let Self { held_bytes, peak_bytes } = CURRENT.get();
        let held_bytes = held_bytes.wrapping_add(bytes);
        CURRENT.set(Self { held_bytes, peak_bytes: peak_bytes.max(held_bytes) });
    }
}

struct Counting;

#[allow(unsafe_code)]
// SAFETY: each call goes to the recycler as it came. Counting neither allocates nor unwinds: the cell
// is initialised by a constant, and has no destructor.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        Meter::add(layout.size() as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { Recycler.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        Meter::add(layout.size() as isize);
        // SAFETY: as above.
        unsafe { Recycler.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        Meter::add(size as isize - layout.size() as isize);
        // SAFETY: as above.
        unsafe { Recycler.realloc(block, layout, size) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        Meter::add(-(layout.size() as isize));
        // SAFETY: as above.
        unsafe { Recycler.dealloc(block, layout) }
    }
}

/// A disk whose contents are nobody's memory.
pub(super) struct Uncounted<D>(pub D);

fn uncounted<T>(work: impl FnOnce() -> T) -> T {
    Meter::default().count(work)
}

impl<D: Disk> Disk for Uncounted<D> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(UncountedFile(Some(uncounted(|| self.0.create(name))?))))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(UncountedFile(Some(uncounted(|| self.0.open(name))?))))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        uncounted(|| self.0.rename(from, to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        uncounted(|| self.0.remove(name))
    }

    fn sync(&self) -> io::Result<()> {
        uncounted(|| self.0.sync())
    }
}

/// Closing a file that has been removed frees its contents, so that too must go uncounted.
struct UncountedFile(Option<Box<dyn File>>);

impl UncountedFile {
    fn with<T>(&self, work: impl FnOnce(&dyn File) -> T) -> T {
        uncounted(|| work(self.0.as_deref().expect("it is taken only when dropped")))
    }
}

impl Drop for UncountedFile {
    fn drop(&mut self) {
        uncounted(|| self.0 = None);
    }
}

impl File for UncountedFile {
    fn size(&self) -> io::Result<u64> {
        self.with(|file| file.size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.with(|file| file.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.with(|file| file.write_at(offset, bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.with(|file| file.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.with(|file| file.sync())
    }
}

#[cfg(test)]
mod tests {
    use tidewater_store::SimulatedDisk;

    use super::*;

    #[test]
    fn a_meter_counts_what_its_own_turns_hold_and_their_peak() {
        let (mut ours, mut theirs) = (Meter::default(), Meter::default());
        let mut held = ours.count(|| vec![0u8; 1000]);
        let _other = ours.count(|| theirs.count(|| vec![1u8; 5000]));
        ours.count(|| held.reserve_exact(2000));
        assert_eq!((ours.held_bytes, theirs.held_bytes), (3000, 5000));
        ours.count(|| drop(held));
        assert_eq!((ours.held_bytes, ours.peak_bytes()), (0, 3000));
    }

    #[test]
    fn what_is_on_a_disk_is_not_memory() {
        let (mut meter, disk) = (Meter::default(), Uncounted(SimulatedDisk::default()));
        let page = [1; 4096];
        meter.count(|| {
            let file = disk.create("log").unwrap();
            file.write_at(0, &page).unwrap();
            disk.remove("log").and_then(|()| disk.sync()).unwrap();
        });
        assert!(meter.held_bytes == 0 && meter.peak_bytes() < 100, "{meter:?}");
    }
}
