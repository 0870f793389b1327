//! A stream is touched once in a decode step, and by then nothing of it is in the processor's cache.
//! Asking for a batch's memory before using any of it lets the misses overlap.

const LINE_BYTES: usize = 64;

/// What is hot comes first in most things.
const BYTES_MAX: usize = 16 * LINE_BYTES;

/// Begins to load `value` for writing, and does not wait for it.
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value).min(BYTES_MAX));
}

pub fn prefetch_bytes(start: *const (), bytes: usize) {
    let end = start.addr() % LINE_BYTES + bytes;
    (0..end).step_by(LINE_BYTES).for_each(|offset| prefetch_line(start.wrapping_byte_add(offset)));
}

/// Any address will do, even one that is not mapped.
pub fn prefetch_line<T>(address: *const T) {
    branches::prefetch_write_data::<T, 0>(address);
}
