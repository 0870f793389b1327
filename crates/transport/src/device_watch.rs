//! Tells a NIC's owner when the kernel has destroyed a dead NIC's queue pairs.
//!
//! The kernel does that when the device's file is closed for the last time, which is usually before
//! the NIC can be reaped. But the NIC has mapped that file, so whoever is reading about it in `/proc`
//! keeps the file open, and writes go on landing.
//!
//! So the NIC gives its owner its completion channel, before it opens any lane. That is another file,
//! which keeps nothing of the device's alive. The kernel destroys it after every queue pair, since it
//! is older than they are, and reads from it fail from then on.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;

use rustix::io::Errno;

use crate::files;

/// The owner's end, for one NIC.
pub(crate) struct DeviceWatch(UnixDatagram);

impl DeviceWatch {
    /// Also returns the NIC's end.
    pub(crate) fn new() -> io::Result<(Self, OwnedFd)> {
        UnixDatagram::pair().map(|(ours, nics)| (Self(ours), nics.into()))
    }

    /// Call this once the NIC has been reaped. It returns at once if that one had no device.
    pub(crate) async fn until_closed(self) -> io::Result<()> {
        self.0.set_nonblocking(true)?;
        let (_, [channel]) = match files::receive(&self.0, &mut [0]) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
            received => received?,
        };
        let read_to_the_end = move || loop {
            match rustix::io::read(&channel, &mut [0; 64]) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(Errno::IO) => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        };
        tokio::task::spawn_blocking(read_to_the_end).await?
    }
}

/// The NIC's part.
pub(crate) fn hand_over(socket: OwnedFd, channel: BorrowedFd<'_>) -> io::Result<()> {
    files::send(socket, &[0], &[channel])
}
