//! Passing open files to another process, over a Unix socket.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::net::{self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

const SPACE_BYTES: usize = rustix::cmsg_space!(ScmRights(8));

/// The kernel ends a read at a message that carries files, so the peer gets exactly these bytes.
pub(crate) fn send(socket: impl AsFd, bytes: &[u8], files: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(files)), "too many files");
    net::sendmsg(socket, &[IoSlice::new(bytes)], &mut control, SendFlags::empty())?;
    Ok(())
}

/// Returns how many bytes came, and fails unless exactly so many files came with them.
pub(crate) fn receive<const FILES: usize>(
    socket: impl AsFd,
    bytes: &mut [u8],
) -> io::Result<(usize, [OwnedFd; FILES])> {
    let mut space = [MaybeUninit::uninit(); SPACE_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let received =
        net::recvmsg(socket, &mut [IoSliceMut::new(bytes)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let files = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(files)) => Vec::from_iter(files),
        _ => Vec::new(),
    };
    let files = files
        .try_into()
        .map_err(|_| io::Error::other("files were lost on their way: raise `ulimit -n`"))?;
    Ok((received.bytes, files))
}
