//! Huge pages for a worker's tables, which are tens of megabytes and are read at random. With small
//! pages nearly every read misses the TLB, and in a virtual machine that is two walks of page tables.
//!
//! The rest of the heap keeps small pages, so that [`crate::heap`] can give them back one by one.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

const HUGE_PAGE_BYTES: usize = 2 << 20;

thread_local! {
    static ARE_WANTED: Cell<bool> = const { Cell::new(false) };
}

/// Large blocks that `allocate` makes ask for huge pages, in a program that has chosen
/// [`HugePageAllocator`]. Whether that is heeded is the operator's choice, in
/// `transparent_hugepage/enabled`.
pub fn with_huge_pages(allocate: impl FnOnce()) {
    ARE_WANTED.set(true);
    allocate();
    ARE_WANTED.set(false);
}

/// The system's allocator, but for [`with_huge_pages`]. A program may install it; no library does.
pub struct HugePageAllocator;

// Not `#[inline]`: Rust 1.95 then crashes while it compiles the program that installs this.
// SAFETY: every block is `System`'s, with the size that was asked for and at least the alignment. On
// Linux it frees with `free` and resizes with `realloc`, which take a block however it was aligned.
unsafe impl GlobalAlloc for HugePageAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= HUGE_PAGE_BYTES
            && ARE_WANTED.get()
            && let Ok(aligned) = layout.align_to(HUGE_PAGE_BYTES)
        {
            // SAFETY: the size is not zero, and this advice changes no byte, nor harms a null block.
            return unsafe {
                let block = System.alloc(aligned);
                libc::madvise(block.cast(), layout.size(), libc::MADV_HUGEPAGE);
                block
            };
        }
        // SAFETY: here and below, the caller has promised all that `System` asks.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        unsafe { System.realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}
