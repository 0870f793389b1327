//! Huge pages for a worker's tables, which are tens of megabytes and are read at random. With small
//! pages nearly every read misses the TLB, and in a virtual machine that is two walks of page tables.
//!
//! The rest of the heap keeps small pages, so that [`crate::heap`] can give them back one by one. But the heap
//! of a replica of the ID table is nearly all one such table.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A heap of huge pages grows by this much at a time. It is also the largest block that glibc will keep there.
const HEAP_STEP_BYTES: usize = 32 << 20;

/// A block of this size is a reason to look whether the heap has grown.
const NOTABLE_BYTES: usize = 1024;

/// Where the heap's huge pages begin, if it has any, and where it ended when it last asked for them.
static HEAP_START: AtomicUsize = AtomicUsize::new(0);
static HEAP_END: AtomicUsize = AtomicUsize::new(0);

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

/// From now on the main thread's heap asks for huge pages, once it has grown by a step. So a small one stays small.
pub fn grow_heap_by_huge_pages() {
    // SAFETY: these only set how glibc grows its heap, and read where that ends.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TOP_PAD, HEAP_STEP_BYTES as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, HEAP_STEP_BYTES as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 * HEAP_STEP_BYTES as i32);
        let start = libc::sbrk(0).addr() + HEAP_STEP_BYTES;
        HEAP_START.store(start.next_multiple_of(HUGE_PAGE_BYTES), Relaxed);
    }
}

fn advise_new_heap() {
    let start = HEAP_START.load(Relaxed);
    if start == 0 {
        return;
    }
    // SAFETY: `sbrk(0)` only reads, and this advice changes no byte, even of memory that has gone since.
    unsafe {
        let end = libc::sbrk(0);
        if HEAP_END.swap(end.addr(), Relaxed) != end.addr() && end.addr() > start {
            libc::madvise(end.with_addr(start), end.addr() - start, libc::MADV_HUGEPAGE);
        }
    }
}

/// The system's allocator, but for those two. A program may install it; no library does.
pub struct HugePageAllocator;

// Not `#[inline]`: Rust 1.95 then crashes while it compiles the program that installs this.
// SAFETY: every block is `System`'s, with the size that was asked for and at least the alignment. On
// Linux it frees with `free` and resizes with `realloc`, which take a block however it was aligned.
unsafe impl GlobalAlloc for HugePageAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= NOTABLE_BYTES {
            advise_new_heap();
        }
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
