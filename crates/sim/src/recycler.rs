//! A thread cache in front of mimalloc: a small block that is freed is the next to be handed out.
//!
//! mimalloc reuses a freed block only when its page has no others. With the heaps of a whole committee
//! on one thread, that block has by then left the processor's cache, and waiting for it took 6 to 8%
//! of a run.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Small blocks are aligned to this, and their sizes are rounded up to a multiple of it.
const GRAIN: usize = 16;
const CLASSES: usize = 128;
const BLOCKS_OF_A_CLASS: usize = 32;

/// Free blocks of one size. Each begins with a pointer to the next.
struct Stack {
    top: Cell<*mut u8>,
    len: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(ptr::null_mut()), len: Cell::new(0) } }; CLASSES] };
    static CAPACITY: Cell<usize> = const { Cell::new(0) };
}

/// Lets this thread keep blocks. They are lost when it ends, and are 4 MB at most.
pub(super) fn begin() {
    CAPACITY.set(BLOCKS_OF_A_CLASS);
}

/// The class of a small block, and the layout that all blocks of that class really have.
fn class_of(layout: Layout) -> Option<(usize, Layout)> {
    let class = layout.size().wrapping_sub(1) / GRAIN;
    if class >= CLASSES || layout.align() > GRAIN {
        return None;
    }
    Some((class, Layout::from_size_align((class + 1) * GRAIN, GRAIN).ok()?))
}

pub(super) struct Recycler;

// SAFETY: mimalloc sees every block of a class with that class's one layout, which is at least as
// large and as aligned as what was asked for. A block on a stack belongs to nobody else. The
// thread's cells are initialised by constants and have no destructors, so nothing here unwinds.
unsafe impl GlobalAlloc for Recycler {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: a block on a stack holds the pointer that `dealloc` wrote, and no size is zero.
        unsafe {
            let Some((class, whole)) = class_of(layout) else { return MiMalloc.alloc(layout) };
            STACKS.with(|stacks| {
                let Stack { top, len } = &stacks[class];
                let Some(fewer) = len.get().checked_sub(1) else { return MiMalloc.alloc(whole) };
                len.set(fewer);
                top.replace(top.get().cast::<*mut u8>().read())
            })
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, |(_, whole)| whole)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `size` is valid for this alignment, and that `block` has
        // `layout`. The new block is another, and both hold the bytes that are copied.
        unsafe {
            let wanted = Layout::from_size_align_unchecked(size, layout.align());
            if class_of(layout).is_none() && class_of(wanted).is_none() {
                return MiMalloc.realloc(block, layout, size);
            }
            let moved = self.alloc(wanted);
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                self.dealloc(block, layout);
            }
            moved
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the block is ours again, and one of any class has room and alignment for a pointer.
        unsafe {
            let Some((class, whole)) = class_of(layout) else {
                return MiMalloc.dealloc(block, layout);
            };
            STACKS.with(|stacks| {
                let Stack { top, len } = &stacks[class];
                if len.get() >= CAPACITY.get() {
                    return MiMalloc.dealloc(block, whole);
                }
                len.set(len.get() + 1);
                block.cast::<*mut u8>().write(top.replace(block));
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_block_to_be_freed_is_the_next_to_be_used() {
        begin();
        let first = vec![1u8; 1000];
        let address = first.as_ptr();
        drop(first);
        let second = vec![2u8; 999];
        assert_eq!(second.as_ptr(), address);
    }

    #[test]
    fn contents_outlast_growing_and_shrinking_through_every_class() {
        begin();
        let (mut bytes, largest) = (Vec::new(), (CLASSES + 2) * GRAIN);
        for len in (1..largest).chain((0..largest).rev()) {
            bytes.reserve_exact(len.saturating_sub(bytes.len()));
            bytes.resize(len, len as u8);
            bytes.shrink_to_fit();
            assert!(bytes.iter().zip(1..).all(|(&byte, at)| byte == at as u8));
            assert!(vec![0u8; len].iter().all(|&byte| byte == 0));
        }
    }
}
