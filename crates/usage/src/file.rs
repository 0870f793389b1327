//! The log's file. Several gateways may append to it, and it may be renamed or removed at any time.

use std::fs::{self, File, TryLockError};
use std::io::{self, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use memchr::{memchr, memrchr};

/// The lock only keeps a file tidy, and its holder may be paused. So it is waited for no longer.
const LOCK_WAIT_MAX: Duration = Duration::from_millis(100);

/// A pipe mixes no other writer's bytes into a write of up to this size.
const PIPE_BUF: usize = 4096;

pub(crate) struct LogFile {
    path: PathBuf,
    file: File,
    /// Whole lines.
    unstored: Vec<u8>,
    /// Where a failed write stopped, if that was inside the first of those.
    torn: Option<Torn>,
}

struct Torn {
    line_bytes: usize,
    file_bytes: u64,
}

impl LogFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), file: open(path)?, unstored: Vec::new(), torn: None })
    }

    /// Takes whole lines, for the next [`LogFile::store`].
    pub fn unstored(&mut self) -> &mut Vec<u8> {
        &mut self.unstored
    }

    /// Appends the lines, and syncs them. After an error, it keeps those that may not be on disk.
    pub fn store(&mut self) -> io::Result<()> {
        self.store_by(|mut file, bytes| file.write(bytes))
    }

    fn store_by(
        &mut self,
        mut write: impl FnMut(&File, &[u8]) -> io::Result<usize>,
    ) -> io::Result<()> {
        self.follow_rotation()?;
        let is_regular = self.file.metadata()?.is_file();
        let lock = Lock::take(&self.file);
        let mut written = if is_regular { self.mend_last_line()? } else { 0 };
        let mut result = Ok(());
        while written < self.unstored.len() && result.is_ok() {
            let rest = &self.unstored[written..];
            match write(&self.file, if is_regular { rest } else { first_lines(rest) }) {
                Ok(0) => result = Err(io::ErrorKind::WriteZero.into()),
                Ok(bytes) => written += bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => result = Err(error),
            }
        }
        drop(lock);

        let whole = memrchr(b'\n', &self.unstored[..written]).map_or(0, |it| it + 1);
        if is_regular {
            // After a failed sync the kernel may have dropped the pages, so all is written again.
            let earlier = self.torn.take().filter(|it| it.line_bytes == written);
            self.file.sync_data()?;
            if self.file.metadata()?.nlink() == 0 {
                return Err(io::Error::other("the file was removed"));
            }
            let (line_bytes, file_bytes) = (written - whole, self.file.stream_position()?);
            self.torn = earlier.or((line_bytes > 0).then_some(Torn { line_bytes, file_bytes }));
        }
        self.unstored.drain(..whole);
        result
    }

    /// Lets go of a file that has been removed, since its disk gets no room back while it is open.
    pub fn close_if_removed(&mut self) {
        if self.file.metadata().is_ok_and(|it| it.is_file() && it.nlink() == 0) {
            // The next line meets the same error, and reports it.
            _ = self.follow_rotation();
        }
    }

    /// Opens the path again, if it no longer names the open file.
    fn follow_rotation(&mut self) -> io::Result<()> {
        if fs::metadata(&self.path).map(identity).ok() != Some(identity(self.file.metadata()?)) {
            self.file = open(&self.path)?;
            self.unstored.drain(..self.readable_torn_bytes());
            self.torn = None;
        }
        Ok(())
    }

    /// Ends a last line that another process has left unfinished. If it is this one's own, it is to be
    /// finished instead, and this returns how much of it is there.
    fn mend_last_line(&self) -> io::Result<usize> {
        let file_bytes = self.file.metadata()?.len();
        if let Some(torn) = self.torn.as_ref().filter(|it| it.file_bytes == file_bytes) {
            return Ok(torn.line_bytes);
        }
        let mut last = *b"\n";
        self.file.read_at(&mut last, file_bytes.saturating_sub(1))?;
        if last != *b"\n" {
            (&self.file).write_all(b"\n")?;
        }
        Ok(self.readable_torn_bytes())
    }

    /// A torn line's length, if it lacks only its line feed. It can be read, so it is not written again.
    fn readable_torn_bytes(&self) -> usize {
        let torn = self.torn.as_ref().filter(|it| self.unstored[it.line_bytes] == b'\n');
        torn.map_or(0, |it| it.line_bytes + 1)
    }
}

/// As many as a pipe keeps together, and at least one.
fn first_lines(lines: &[u8]) -> &[u8] {
    let end = memrchr(b'\n', &lines[..lines.len().min(PIPE_BUF)]).or_else(|| memchr(b'\n', lines));
    end.map_or(lines, |it| &lines[..=it])
}

/// The standard stream that the path names, if that is a socket. No path can open one.
pub fn standard_socket(path: &Path) -> Option<File> {
    let socket = fs::metadata(path).ok().filter(|it| it.file_type().is_socket()).map(identity)?;
    let (input, output, error) = (io::stdin(), io::stdout(), io::stderr());
    let streams = [input.as_fd(), output.as_fd(), error.as_fd()].map(|it| it.try_clone_to_owned());
    streams
        .into_iter()
        .flatten()
        .map(File::from)
        .find(|it| it.metadata().is_ok_and(|it| identity(it) == socket))
}

fn identity(file: fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

fn open(path: &Path) -> io::Result<File> {
    if let Some(socket) = standard_socket(path) {
        return Ok(socket);
    }
    let file = File::options().read(true).append(true).create(true).mode(0o640).open(path)?;
    if file.metadata()?.file_type().is_fifo() {
        // As its own reader, it would not be told that nobody takes its lines.
        return File::options().write(true).open(path);
    }
    // A new file outlives a loss of power only if its directory is synced too. Not all can be.
    if let Some(directory) = path.canonicalize().ok().as_deref().and_then(Path::parent) {
        _ = File::open(directory).and_then(|it| it.sync_all());
    }
    Ok(file)
}

/// Keeps another gateway's write, while it is under way, from being taken for an unfinished line.
struct Lock<'a>(&'a File);

impl<'a> Lock<'a> {
    fn take(file: &'a File) -> Self {
        let began = Instant::now();
        while matches!(file.try_lock(), Err(TryLockError::WouldBlock))
            && began.elapsed() < LOCK_WAIT_MAX
        {
            thread::sleep(Duration::from_millis(1));
        }
        Self(file)
    }
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn file_with(text: &str) -> (TempDir, LogFile) {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("usage");
        fs::write(&path, text).unwrap();
        (directory, LogFile::open(&path).unwrap())
    }

    /// Stores on a disk that has room for so many more bytes.
    fn store(file: &mut LogFile, lines: &str, mut room: usize) -> bool {
        file.unstored().extend(lines.bytes());
        let write = |mut file: &File, bytes: &[u8]| match bytes.len().min(room) {
            0 => Err(io::ErrorKind::StorageFull.into()),
            fitting => file.write(&bytes[..fitting]).inspect(|written| room -= written),
        };
        file.store_by(write).is_ok()
    }

    fn text(file: &LogFile) -> String {
        fs::read_to_string(&file.path).unwrap()
    }

    #[test]
    fn a_line_that_a_kill_has_torn_does_not_spoil_the_next() {
        let (_directory, mut file) = file_with("one\ntw");
        assert!(store(&mut file, "three\n", usize::MAX));
        assert_eq!(text(&file), "one\ntw\nthree\n");
    }

    #[test]
    fn wherever_a_disk_fills_up_each_line_is_stored_once_and_whole() {
        for room in 0..14 {
            let (_directory, mut file) = file_with("");
            assert!(!store(&mut file, "one\ntwo\nthree\n", room));
            assert!(!store(&mut file, "", 0));
            while !store(&mut file, "", 1) {}
            assert_eq!(text(&file), "one\ntwo\nthree\n");
        }
    }

    #[test]
    fn a_torn_line_is_written_afresh_once_another_gateway_has_appended() {
        let (_directory, mut file) = file_with("");
        assert!(!store(&mut file, "one\ntwo\n", 6));
        assert!(store(&mut LogFile::open(&file.path).unwrap(), "other\n", usize::MAX));
        assert!(store(&mut file, "", usize::MAX));
        assert_eq!(text(&file), "one\ntw\nother\ntwo\n");
    }

    #[test]
    fn a_line_that_lacks_only_its_line_feed_is_not_written_twice() {
        let (_directory, mut file) = file_with("");
        assert!(!store(&mut file, "one\ntwo\n", 3));
        assert!(store(&mut LogFile::open(&file.path).unwrap(), "other\n", usize::MAX));
        assert!(store(&mut file, "", usize::MAX));
        assert_eq!(text(&file), "one\nother\ntwo\n");
    }

    #[test]
    fn a_pipe_gets_writes_that_it_keeps_together_and_none_once_its_reader_has_gone() {
        let (reader, writer) = io::pipe().unwrap();
        let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&writer));
        let mut file = LogFile::open(path.as_ref()).unwrap();
        file.unstored().extend("a line\n".repeat(2000).bytes());
        let write = |_: &File, bytes: &[u8]| {
            assert!(bytes.len() <= 4096 && bytes.ends_with(b"\n"));
            Ok(bytes.len())
        };
        file.store_by(write).unwrap();
        drop(reader);
        assert!(!store(&mut file, "unread\n", usize::MAX));
    }

    #[test]
    fn after_a_rotation_the_new_file_begins_with_a_whole_line() {
        let (directory, mut file) = file_with("");
        assert!(!store(&mut file, "one\ntwo\n", 6));
        fs::rename(&file.path, directory.path().join("old")).unwrap();
        assert!(store(&mut file, "", usize::MAX));
        assert_eq!(text(&file), "two\n");
    }

    #[test]
    fn a_paused_gateway_that_holds_the_lock_stops_no_other() {
        let (_directory, mut file) = file_with("");
        let paused = File::open(&file.path).unwrap();
        paused.lock().unwrap();
        assert!(store(&mut file, "one\n", usize::MAX));
        assert_eq!(text(&file), "one\n");
    }
}
