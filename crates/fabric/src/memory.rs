//! The pool's bytes. But for one call in [`crate::heap`], this is the only `unsafe` code in Baton.

#![allow(unsafe_code)]

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::{io, ptr};

use baton_pool::Page;
use memmap2::MmapRaw;
use rustix::fs::{self, MemfdFlags, SealFlags};

/// Equal pages that another party may change at any moment, and that can therefore only be copied.
///
/// Real memory ignores a page's generation. The simulator's checks it on every write.
pub trait Memory {
    fn pages(&self) -> usize;

    fn page_bytes(&self) -> usize;

    /// Copies the start of a page into `bytes`.
    fn read(&self, page: Page, bytes: &mut [u8]);

    fn write(&mut self, page: Page, offset: usize, bytes: &[u8]);

    /// A hint that the page is about to be used.
    fn prefetch(&self, _page: Page) {}
}

/// Memory shared by a decode process and its NIC. It has no name, so no earlier NIC can have mapped
/// it, and the kernel takes it back when both are gone, however they went.
pub struct SharedMemory {
    file: File,
    map: MmapRaw,
    page_bytes: usize,
}

impl SharedMemory {
    pub fn create(pages: u32, page_bytes: usize) -> io::Result<Self> {
        baton_runtime::check_memory(pages, page_bytes)?;
        let file = fs::memfd_create("baton-pool", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        fs::ftruncate(&file, u64::from(pages) * page_bytes as u64)?;
        // Nobody can cut the mapping from under us.
        fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Self::map(file, page_bytes)
    }

    pub(crate) fn map(file: OwnedFd, page_bytes: usize) -> io::Result<Self> {
        let file = File::from(file);
        Ok(Self { map: MmapRaw::map_raw(&file)?, file, page_bytes })
    }

    fn address(&self, page: Page, offset: usize, length: usize) -> *mut u8 {
        let start = page.id.0 as usize * self.page_bytes;
        assert!(start + self.page_bytes <= self.map.len(), "no such page");
        assert!(offset <= self.page_bytes && length <= self.page_bytes - offset, "past the page");
        self.map.as_mut_ptr().wrapping_add(start + offset)
    }
}

impl Memory for SharedMemory {
    fn pages(&self) -> usize {
        self.map.len() / self.page_bytes
    }

    fn page_bytes(&self) -> usize {
        self.page_bytes
    }

    fn read(&self, page: Page, bytes: &mut [u8]) {
        let source = self.address(page, 0, bytes.len());
        // SAFETY: `address` checked the range, the file cannot shrink, and no reference into the
        // mapping exists for `bytes` to overlap. The fence keeps the NIC off pages that are read.
        // If some other process writes anyway, the copy is torn, and fails its seal.
        unsafe { ptr::copy_nonoverlapping(source, bytes.as_mut_ptr(), bytes.len()) }
    }

    fn write(&mut self, page: Page, offset: usize, bytes: &[u8]) {
        let target = self.address(page, offset, bytes.len());
        // SAFETY: as in `read`.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), target, bytes.len()) }
    }

    #[cfg(target_arch = "x86_64")]
    fn prefetch(&self, page: Page) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

        // The processor follows a longer read by itself.
        let start = self.address(page, 0, 0);
        for offset in (0..self.page_bytes.min(320)).step_by(64) {
            // SAFETY: a prefetch never faults, and every x86-64 processor has the instruction.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset).cast()) }
        }
    }
}

impl AsFd for SharedMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}
