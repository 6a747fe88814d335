//! Asking for memory before it is needed. The state and the keys' tables are far larger than any
//! cache, and what will be read of them is known in advance. What another core has just written is
//! about as far away.
#![allow(unsafe_code)]

const LINE_BYTES: usize = 64;

/// Starts loading the cache line that `value` begins in.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can
    // see.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Like [`prefetch`], and takes the line from other cores too, so that a store need not wait.
#[inline(always)]
pub fn prefetch_to_write<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: as above. The x86-64 processors that lack this instruction take it for a no-op.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) value, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Items that lie no more than a cache line apart, from the first.
pub fn each_line<T>(items: &[T]) -> impl Iterator<Item = &T> {
    items.iter().step_by((LINE_BYTES / size_of::<T>()).max(1))
}
