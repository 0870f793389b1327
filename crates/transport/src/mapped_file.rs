//! A file's bytes, read without a copy.

use std::fs::File;
use std::io;

use memmap2::Mmap;

#[derive(derive_more::Deref)]
#[deref(forward)]
pub struct MappedFile(Mmap);

impl MappedFile {
    /// The caller must see to it that nothing writes to the file until this is dropped, as a lock does.
    #[allow(unsafe_code)]
    pub fn new(file: &File) -> io::Result<Self> {
        // SAFETY: The map is read-only, and the caller keeps writers out.
        unsafe { Mmap::map(file) }.map(Self)
    }
}
