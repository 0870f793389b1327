//! Settings that live in a file, and may change while a node runs.
//!
//! The start of a key would be a valid key, so a file is used only when it is whole. The kernel says
//! whether anybody is still writing it. A writer that has died or run out of disk leaves no such sign,
//! however the file got there. So a node takes a new line only if it has its end.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use baton_runtime::{Mutex, Secret, Trouble, single_threaded_runtime};
use rustix::fs::{StatVfsMountFlags, fstatfs, fstatvfs};
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;

/// A change must last from one read to the next. The text is compared, and not its time, because
/// Kubernetes swaps a link to a directory.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// For a node that is starting.
const WRITER_WAIT_MAX: Duration = Duration::from_secs(5);

/// A full disk ends a file with a block, and a dead writer with a buffer. Both are multiples of this.
const BLOCK_BYTES: u64 = 1024;

/// Whatever this many random characters were cut from, nobody can guess them.
const SECRET_BYTES_MIN: usize = 20;

/// As in Linux's `fcntl.h`. The `libc` crate lacks it.
pub(crate) const F_SETSIG: libc::c_int = 10;

const BEING_WRITTEN: &str = "it is still open for writing: close it";
const UNFINISHED: &str = "its last line may have been cut short: end it with a newline";

/// A file's path, and the text of it that the node is using.
pub type InUse = (PathBuf, String);

/// Whether any process has a file open for writing, if that can be known.
type HasWriter = fn(&File) -> Option<bool>;

/// What a file holds, which decides whether its last line needs a newline at a start.
#[derive(Clone, Copy, PartialEq)]
pub enum Contents {
    /// Half a line would be a key that nobody has given out, or would lack its tenant's limits.
    Keys,
    /// Most are saved with no newline, and the start of a long one only fails to link.
    Secret,
}

/// One read of a file.
struct Reading {
    file: File,
    text: String,
}

struct Follower {
    path: PathBuf,
    has_writer: HasWriter,
    previous: Option<Reading>,
    /// The last text that was whole.
    taken: String,
}

/// For a node that is starting. An error if the file may end in the middle of a line.
pub fn read(path: &Path, contents: Contents) -> Result<String, String> {
    let began = Instant::now();
    loop {
        match read_first(path, contents, has_writer) {
            Err(error)
                if [BEING_WRITTEN, UNFINISHED].contains(&&*error)
                    && began.elapsed() < WRITER_WAIT_MAX =>
            {
                thread::sleep(POLL_INTERVAL)
            }
            text => return text,
        }
    }
}

/// Whether a node that started now would refuse the file for its last line, which a running one may take.
pub fn lacks_its_end(path: &Path, contents: Contents) -> bool {
    read_first(path, contents, has_writer).is_err_and(|it| it == UNFINISHED)
}

fn read_first(path: &Path, contents: Contents, has_writer: HasWriter) -> Result<String, String> {
    let Reading { file, text } = Reading::of(path)?;
    if ends_a_line(&text, "") {
        return Ok(text);
    }
    let ends_a_block = file.metadata().is_ok_and(|it| it.len() % BLOCK_BYTES == 0);
    let is_long =
        text.split_whitespace().next_back().is_some_and(|it| it.len() >= SECRET_BYTES_MIN);
    match is_being_written(path, &text, has_writer(&file))? {
        Some(true) => Err(BEING_WRITTEN.into()),
        Some(false) if contents == Contents::Secret && is_long && !ends_a_block => Ok(text),
        _ if is_mounted_secret(&file, path) => Ok(text),
        _ => Err(UNFINISHED.into()),
    }
}

/// For whoever restarts nodes unasked. One that starts reads the file again, and could take half a secret.
#[derive(Clone)]
pub struct LastWhole {
    /// Nodes may have rejected every later text.
    first: InUse,
    last: Arc<Mutex<String>>,
}

impl LastWhole {
    /// Keeps up with the file as running nodes do.
    pub fn follow(file: InUse) -> io::Result<Self> {
        let last = Arc::new(Mutex::new(file.1.clone()));
        let kept = last.clone();
        follow(file.clone(), move |text| {
            text.clone_into(&mut kept.lock());
            Ok(())
        })?;
        Ok(Self { first: file, last })
    }

    /// An error, with the file's name, if its last line is new and has no end.
    pub fn check(&self) -> Result<(), String> {
        let (path, first) = &self.first;
        let known = format!("{first}\n{}", *self.last.lock());
        let check = |Reading { file, text }| {
            let is_whole = ends_a_line(&text, &known) || is_mounted_secret(&file, path);
            is_whole.then_some(()).ok_or_else(|| UNFINISHED.to_owned())
        };
        Reading::of(path).and_then(check).map_err(|error| format!("{}: {error}", path.display()))
    }
}

/// Gives `apply` the file's text at once, on SIGHUP, and whenever it has changed. If `apply` fails it must have
/// changed nothing, and its reason must not quote the text.
///
/// That happens on a thread of its own: no cancel waits for a large file, and no revocation for other work.
pub fn follow(
    file: InUse,
    mut apply: impl FnMut(&str) -> Result<(), String> + Send + 'static,
) -> io::Result<()> {
    follow_together([file], move |[text]| apply(text))
}

/// Likewise, for files that are of use only together. Each one's text is the last that was whole.
pub fn follow_together<const FILES: usize>(
    files: [InUse; FILES],
    mut apply: impl FnMut([&str; FILES]) -> Result<(), String> + Send + 'static,
) -> io::Result<()> {
    let runtime = single_threaded_runtime()?;
    let mut hang_up = {
        let _entered = runtime.enter();
        signal(SignalKind::hangup())?
    };
    let follow = async move {
        let (mut followers, mut applied) = (files.map(Follower::new), Ok(()));
        let (troubles, mut is_asked) = ([(); FILES].map(|()| Trouble::default()), true);
        loop {
            let polled = followers.each_mut().map(|it| it.poll(is_asked));
            if polled.contains(&Ok(true)) {
                applied = apply(followers.each_ref().map(|it| &*it.taken));
            }
            for ((follower, polled), trouble) in followers.iter().zip(polled).zip(&troubles) {
                let outcome = polled.and_then(|is_new| applied.clone().map(|()| is_new));
                report(&follower.path, outcome, is_asked, trouble);
            }
            is_asked = timeout(POLL_INTERVAL, hang_up.recv()).await.is_ok();
        }
    };
    thread::Builder::new().name("reload".into()).spawn(move || runtime.block_on(follow)).map(drop)
}

/// Keeps up with its file, if it came from one. Do this once in each process.
pub fn follow_secret(secret: Secret) -> io::Result<()> {
    secret.file().map_or(Ok(()), |file| follow(file, move |text| secret.replace(text)))
}

fn report(path: &Path, is_new: Result<bool, String>, is_asked: bool, trouble: &Trouble) {
    let path = path.display();
    match is_new {
        Ok(is_new) => {
            trouble.clear();
            if is_new {
                tracing::info!(%path, "read");
            }
        }
        Err(error) => {
            let text = format!("{path} is rejected, and its old settings still hold: {error}");
            if trouble.report(text) || is_asked {
                tracing::warn!(%path, error, "keeping the old settings");
            }
        }
    }
}

impl Follower {
    fn new((path, text): InUse) -> Self {
        Self { path, has_writer, previous: None, taken: text }
    }

    /// Takes the text if it is new or is asked for, and returns whether it did. Asking is the operator's
    /// word that the file is ready, but may be meant for another, and so never makes half a line count.
    fn poll(&mut self, is_asked: bool) -> Result<bool, String> {
        let reading = Reading::of(&self.path)?;
        let has_settled = self.previous.as_ref().is_some_and(|it| it.text == reading.text);
        let Reading { file, text } = self.previous.insert(reading);
        if !is_asked && (!has_settled || self.taken == *text) {
            return Ok(false);
        }
        if !is_asked && is_being_written(&self.path, text, (self.has_writer)(file))? == Some(true) {
            return Err(BEING_WRITTEN.into());
        }
        if !ends_a_line(text, &self.taken) {
            return Err(UNFINISHED.into());
        }
        self.taken.clone_from(text);
        Ok(true)
    }
}

impl Reading {
    fn of(path: &Path) -> Result<Self, String> {
        let read = |file| baton_text::read_from(&file).map(|text| Self { file, text });
        File::open(path).and_then(read).map_err(|error| error.to_string())
    }
}

/// A writer may have finished between the read of `text` and the look for one.
fn is_being_written(
    path: &Path,
    text: &str,
    has_writer: Option<bool>,
) -> Result<Option<bool>, String> {
    Ok(if Reading::of(path)?.text == text { has_writer } else { Some(true) })
}

/// A last line that is one of `known` adds nothing, and so needs no end.
fn ends_a_line(text: &str, known: &str) -> bool {
    let is_whole = |last| known.lines().any(|it| it == last) || ends_a_pem_block(last);
    text.ends_with('\n') || text.lines().next_back().is_none_or(is_whole)
}

/// Many tools write a certificate with no newline after it.
fn ends_a_pem_block(line: &str) -> bool {
    line.starts_with("-----END ") && line.ends_with("-----")
}

/// Linux refuses a read lease on a file that any process has open for writing. It tells only the file's
/// owner, or root, and only of local files. For others this is `None`.
#[allow(unsafe_code)]
fn has_writer(file: &File) -> Option<bool> {
    // SAFETY: the descriptor is open, and these commands take an integer and touch no memory of ours.
    let control =
        |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) };
    // A writer that came during the lease would send us SIGIO, which ends a process. This one is ignored.
    if control(F_SETSIG, libc::SIGURG) != 0 {
        return None;
    }
    if control(libc::F_SETLEASE, libc::F_RDLCK) != 0 {
        let is_refused = io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock;
        return (is_refused && is_local(file)).then_some(true);
    }
    control(libc::F_SETLEASE, libc::F_UNLCK);
    Some(false)
}

/// NFS and SMB refuse a lease in the same way whenever their server has not delegated the file.
fn is_local(file: &File) -> bool {
    const REMOTE: [u32; 3] = [0x6969, 0xff53_4d42, 0xfe53_4d42];
    fstatfs(file).is_ok_and(|it| !REMOTE.contains(&(it.f_type as u32)))
}

/// Kubernetes finishes a directory named `..TIME` before it links to it. Docker Swarm and systemd fill
/// a file system in memory before they mount it read-only, as Kubernetes does for a `subPath`.
fn is_mounted_secret(file: &File, path: &Path) -> bool {
    const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
    let is_read_only = fstatvfs(file).is_ok_and(|it| it.f_flag.contains(StatVfsMountFlags::RDONLY));
    let is_in_memory = fstatfs(file).is_ok_and(|it| IN_MEMORY.contains(&(it.f_type as u32)));
    let target = fs::canonicalize(path).unwrap_or_default();
    target.iter().any(|it| it.as_encoded_bytes().starts_with(b"..2"))
        || is_read_only && is_in_memory
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::symlink;
    use std::sync::mpsc::sync_channel;

    use tempfile::TempDir;

    use super::*;

    const OLD: &str = "alice key-a\nbob key-b";
    const NEW: &str = "# keys\nalice key-1\nbob key-2\n";

    fn following() -> (TempDir, PathBuf, Follower) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys");
        fs::write(&path, OLD).unwrap();
        let follower = Follower::new((path.clone(), OLD.into()));
        (directory, path, follower)
    }

    /// What it takes, however long it is left to.
    fn taken(follower: &mut Follower) -> Vec<String> {
        let poll = |_| follower.poll(false).ok()?.then(|| follower.taken.clone());
        (0..4).filter_map(poll).collect()
    }

    #[test]
    fn a_file_is_not_taken_while_it_is_being_written_however_slowly() {
        for is_in_place in [true, false] {
            let (_directory, path, mut follower) = following();
            if !is_in_place {
                fs::remove_file(&path).unwrap();
            }
            let mut file = File::create(&path).unwrap();
            for byte in NEW.bytes() {
                file.write_all(&[byte]).unwrap();
                assert_eq!(taken(&mut follower), [""; 0]);
                assert_eq!(read_first(&path, Contents::Secret, has_writer).is_ok(), byte == b'\n');
            }
            drop(file);
            assert_eq!(taken(&mut follower), [NEW]);
        }
    }

    #[test]
    fn half_a_line_is_never_taken_however_its_file_was_put_in_place() {
        for way in ["in place", "anew", "renamed", "linked", "mounted"] {
            for cut in (1..NEW.len()).map(|bytes| &NEW[..bytes]).filter(|it| !it.ends_with('\n')) {
                let (directory, path, mut follower) = following();
                let next = if way == "mounted" { "..2027_01_05" } else { "next" };
                let [next, link] = [next, "link"].map(|name| directory.path().join(name));
                fs::write(&next, cut).unwrap();
                let put = match way {
                    "in place" => fs::write(&path, cut),
                    "anew" => fs::remove_file(&path).and_then(|()| fs::write(&path, cut)),
                    "renamed" => fs::rename(next, &path),
                    _ => symlink(next, &link).and_then(|()| fs::rename(link, &path)),
                };
                put.unwrap();
                for has_writer in [has_writer, |_: &File| None] {
                    follower.has_writer = has_writer;
                    assert_eq!(taken(&mut follower), [""; 0], "{way}");
                    assert_eq!(follower.poll(true), Err(UNFINISHED.into()), "{way}");
                }
            }
        }
    }

    #[test]
    fn a_last_line_needs_no_end_if_it_is_unchanged() {
        let (_directory, path, mut follower) = following();
        fs::write(&path, "bob key-b").unwrap();
        assert_eq!(taken(&mut follower), ["bob key-b"]);
    }

    #[test]
    fn a_node_does_not_start_with_what_a_full_disk_has_left() {
        let (_directory, path, _) = following();
        fs::write(&path, "a".repeat(4096)).unwrap();
        assert_eq!(read_first(&path, Contents::Secret, |_| Some(false)), Err(UNFINISHED.into()));
    }

    #[test]
    fn a_node_starts_with_half_a_line_only_if_that_is_a_secret_which_nobody_can_guess() {
        let ((_directory, path, _), line) = (following(), format!("bank {}\n", "k".repeat(40)));
        for bytes in 1..=line.len() {
            fs::write(&path, &line[..bytes]).unwrap();
            let starts = |contents| read_first(&path, contents, |_| Some(false)).is_ok();
            assert_eq!(starts(Contents::Keys), bytes == line.len(), "half a key was taken");
            assert_eq!(starts(Contents::Secret), bytes >= "bank ".len() + SECRET_BYTES_MIN);
        }
    }

    /// As on NFS, or when the file is another user's.
    fn following_blindly() -> (TempDir, PathBuf, Follower) {
        let (directory, path, follower) = following();
        (directory, path, Follower { has_writer: |_| None, ..follower })
    }

    fn starting_blindly(path: &Path) -> Result<String, String> {
        read_first(path, Contents::Secret, |_| None)
    }

    #[test]
    fn half_a_line_whose_writer_cannot_be_seen_is_taken_neither_at_a_start_nor_on_request() {
        let (_directory, path, mut follower) = following_blindly();
        let mut file = File::create(&path).unwrap();
        for byte in NEW.bytes() {
            file.write_all(&[byte]).unwrap();
            assert_eq!(follower.poll(true).is_ok(), byte == b'\n');
            assert_eq!(starting_blindly(&path).is_ok(), byte == b'\n');
        }
    }

    #[test]
    fn a_renewed_certificate_needs_no_newline() {
        const PEM: &str = "-----BEGIN CERTIFICATE-----\nMIIB\n-----END CERTIFICATE-----";
        let (_directory, path, mut follower) = following_blindly();
        fs::write(&path, &PEM[..PEM.len() - 1]).unwrap();
        assert!(follower.poll(true).is_err());
        fs::write(&path, PEM).unwrap();
        assert_eq!(taken(&mut follower), [PEM]);
    }

    #[test]
    fn a_secret_that_kubernetes_has_mounted_needs_no_newline() {
        let directory = tempfile::tempdir().unwrap();
        let [version, data, path] =
            ["..2027_01_05_17_30_00.1", "..data", "keys"].map(|it| directory.path().join(it));
        fs::create_dir(&version).and_then(|()| fs::write(version.join("keys"), OLD)).unwrap();
        symlink(version, data).and_then(|()| symlink("..data/keys", &path)).unwrap();
        assert_eq!(starting_blindly(&path), Ok(OLD.into()));
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "part of a file was taken")]
        fn a_file_whose_writer_cannot_be_seen_is_not_taken_in_part() {
            let (_directory, path, mut follower) = following_blindly();
            let mut file = File::create(path).unwrap();
            file.write_all(b"alice key-1\n").unwrap();
            assert!(taken(&mut follower).is_empty(), "part of a file was taken");
        }
    }

    #[tokio::test]
    async fn a_file_is_applied_while_the_thread_that_follows_it_does_other_work() {
        let ((_directory, path, _), (sender, applied)) = (following(), sync_channel(1));
        fs::write(&path, NEW).unwrap();
        follow((path, OLD.into()), move |text| {
            sender.send(text.to_owned()).map_err(|it| it.to_string())
        })
        .unwrap();
        assert_eq!(applied.recv_timeout(Duration::from_secs(60)).unwrap(), NEW);
    }
}

#[cfg(test)]
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "a start refuses it")]
    fn a_gateway_can_start_with_any_file_of_keys_that_it_has_taken() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut follower = Follower::new((path.to_path_buf(), "ada sk-1\nbob sk-2\n".into()));
        fs::write(&path, "ada sk-1").unwrap();
        assert_eq!(follower.poll(true), Ok(true));
        assert!(!lacks_its_end(&path, Contents::Keys), "a start refuses it");
    }
}
