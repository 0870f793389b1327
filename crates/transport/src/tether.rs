//! A process group that the kernel kills when its parent ends, even by SIGKILL.
//!
//! A parent-death signal reaches only one child. But a pipe can signal a whole group when its last
//! writer closes.

use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::io::fcntl_dupfd_cloexec;

use crate::reload::F_SETSIG;

/// A wrapper in shell would close one of 3 to 9 without knowing, to use its number.
const READER_MIN: RawFd = 100;

/// Starts a group that lives no longer than the writer. One of its processes must keep the reader
/// that it inherits. No other thread may be starting a process.
#[allow(unsafe_code)]
pub fn spawn(command: &mut Command) -> io::Result<(Child, PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    let reader = fcntl_dupfd_cloexec(reader, READER_MIN)?;
    let control = |command, value: libc::c_int| {
        // SAFETY: the descriptor is open, and these commands take an integer and touch no memory of ours.
        let result = unsafe { libc::fcntl(reader.as_raw_fd(), command, value) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    control(libc::F_SETFD, 0)?;
    control(F_SETSIG, libc::SIGKILL)?;
    control(libc::F_SETFL, libc::O_ASYNC)?;
    let child = command.process_group(0).spawn()?;
    // A negative owner is a group. This one exists, since its leader has not been waited for.
    control(libc::F_SETOWN, -child.id().cast_signed())?;
    Ok((child, writer))
}
