//! The checksummed frames of which every file is made.
//!
//! ```text
//! "bton" │ format: u32 │ length: u64 │ payload's checksum: u64 │ header's checksum: u64 │ payload
//! ```
//!
//! Numbers are little-endian. The header never changes, so that any release can tell a later format
//! from damage. Its checksum covers the frame's place, so a frame that is anywhere else is no frame.

use twox_hash::XxHash3_64;

use super::{FORMAT, FileName, Refusal};

const MAGIC: &[u8; 4] = b"bton";
const HEADER_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Frame<'a> {
    pub offset: u64,
    pub payload: &'a [u8],
    pub checksum: u64,
}

impl Frame<'_> {
    pub fn end(&self) -> u64 {
        self.offset + (HEADER_BYTES + self.payload.len()) as u64
    }
}

/// Adds a frame, which will lie at that offset of that file, and returns its checksum.
pub(crate) fn push(
    bytes: &mut Vec<u8>,
    (file, offset): (FileName, u64),
    add_payload: impl FnOnce(&mut Vec<u8>),
) -> u64 {
    let start = bytes.len();
    bytes.resize(start + HEADER_BYTES, 0);
    add_payload(bytes);
    seal(&mut bytes[start..], (file, offset), FORMAT)
}

/// Fills in a frame's header.
pub(crate) fn seal(frame: &mut [u8], (file, offset): (FileName, u64), format: u32) -> u64 {
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(MAGIC);
    header[4..8].copy_from_slice(&format.to_le_bytes());
    header[8..16].copy_from_slice(&(payload.len() as u64).to_le_bytes());
    header[16..24].copy_from_slice(&XxHash3_64::oneshot(payload).to_le_bytes());
    let checksum = checksum_of(header, file, offset);
    header[24..].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

fn checksum_of(header: &[u8], file: FileName, offset: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(file.number.rotate_left(40) ^ offset, &header[..24])
}

/// The file's frames, up to the first that is not whole.
pub(crate) fn all(file: FileName, bytes: &[u8]) -> Result<Vec<Frame<'_>>, Refusal> {
    let mut frames = Vec::new();
    while let Some(frame) = at(file, bytes, frames.last().map_or(0, Frame::end))? {
        frames.push(frame);
    }
    Ok(frames)
}

/// Whether a whole frame lies anywhere after that offset. What is before it was then synced, and not torn.
pub(crate) fn is_any_after(file: FileName, bytes: &[u8], offset: u64) -> bool {
    let mut starts = memchr::memmem::find_iter(&bytes[offset as usize..], MAGIC);
    starts.any(|start| !matches!(at(file, bytes, offset + start as u64), Ok(None)))
}

pub(crate) fn at(file: FileName, bytes: &[u8], offset: u64) -> Result<Option<Frame<'_>>, Refusal> {
    let Some((header, rest)) = bytes[offset as usize..].split_at_checked(HEADER_BYTES) else {
        return Ok(None);
    };
    let word = |at: usize| u64::from_le_bytes(*header[at..].first_chunk().expect("it is within"));
    let (format, length, checksum) = ((word(0) >> 32) as u32, word(8), word(24));
    if checksum != checksum_of(header, file, offset) {
        return Ok(None);
    }
    if format > FORMAT {
        return Err(Refusal::LaterFormat(format));
    }
    let payload = rest.get(..length as usize).filter(|it| XxHash3_64::oneshot(it) == word(16));
    Ok(payload.map(|payload| Frame { offset, payload, checksum }))
}
