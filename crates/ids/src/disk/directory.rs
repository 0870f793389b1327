//! A replica's real files: its `--data-dir`, and the proof in its `--run-dir`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use baton_transport::MappedFile;
use rustix::fs::OFlags;
use rustix::io::Errno;
use twox_hash::XxHash3_64;

use super::{FileName, Kind, Proof, Stored, Write, Written};

/// A killed process keeps its lock until the kernel has freed its table.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(2);
const LOCK_RETRY: Duration = Duration::from_millis(10);

/// The kernel writes whole pages, and no disk's sector is larger.
const SECTOR_BYTES: u64 = 4096;

/// A file counts as damaged once so many reads of it have failed, this far apart. A volume on a network
/// may fail only for a moment, and at every replica.
const READ_TRIES: u32 = 3;
const READ_RETRY: Duration = Duration::from_secs(1);

/// Two threads may use it at once, for the two [kinds](super::Kind) of writes.
pub struct Directory {
    path: PathBuf,
    /// The directory itself, to sync its names.
    handle: File,
    _lock: File,
    proof: Option<ProofFile>,
    /// How many replicas, with this one, share its volume's free room.
    sharers: AtomicU64,
}

/// A file in memory, which a reboot takes. It names the boot, in case it is on a disk after all.
struct ProofFile {
    file: File,
    boot: u64,
}

impl Directory {
    /// Makes the directory if need be, locks it and reads it.
    pub fn open(path: &Path, run_dir: &Path) -> io::Result<(Self, Stored)> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let path = path.canonicalize()?;
        // Its own name must outlast a power cut too.
        for parent in path.ancestors().skip(1) {
            _ = File::open(parent).and_then(|it| it.sync_all());
        }
        let _lock = lock(&path)?;
        let proof = ProofFile::open(&path, run_dir).inspect_err(|error| {
            let run_dir = run_dir.display();
            tracing::warn!("--run-dir {run_dir}: {error}: each restart will wait for its peers");
        });
        let (handle, sharers) = (File::open(&path)?, count_sharers(&path).into());
        let directory = Self { handle, path, _lock, proof: proof.ok(), sharers };
        let stored = directory.read()?;
        Ok((directory, stored))
    }

    fn read(&self) -> io::Result<Stored> {
        let mut maps = BTreeMap::new();
        for entry in fs::read_dir(&self.path)? {
            if let Some(name) = entry?.file_name().to_str().and_then(FileName::parse) {
                maps.insert(name, self.map(name).map_err(|error| about(name, error))?);
            }
        }
        self.handle.sync_all()?;
        let files = maps.iter().map(|(&name, map)| (name, map.as_deref())).collect();
        Stored::read(&files, SECTOR_BYTES, self.proof.as_ref().and_then(ProofFile::read))
            .map_err(|refusal| io::Error::new(io::ErrorKind::InvalidData, refusal))
    }

    /// Maps a file, so that a large snapshot is not in memory twice. None if a sector cannot be read.
    fn map(&self, name: FileName) -> io::Result<Option<MappedFile>> {
        let file = open_private(&self.path.join(name.to_string()))?;
        // A process that died may have written what it never synced.
        file.sync_all()?;
        if !is_readable(&file)? {
            return Ok(None);
        }
        // The lock keeps other replicas out, and this one writes only after the map is gone.
        MappedFile::new(&file).map(Some)
    }

    /// If this fails, nobody knows what the disk has. The proof is then void, and the process must end.
    pub fn write(&self, write: &Write) -> io::Result<Written> {
        let written = self.try_write(write);
        if let (Err(_), Some(proof)) = (&written, &self.proof) {
            _ = proof.file.set_len(0);
        }
        written
    }

    fn try_write(&self, write: &Write) -> io::Result<Written> {
        match write {
            Write::Append { file, offset, bytes, proof } => {
                self.append(*file, *offset, bytes).map_err(|error| about(*file, error))?;
                // A growing table takes snapshots long before its disk is full, and no commit waits for one.
                if (file.kind, *offset) == (Kind::Snapshot, 0) {
                    self.sharers.store(count_sharers(&self.path), Relaxed);
                }
                if let Some((proof, place)) = proof.zip(self.proof.as_ref()) {
                    place.write(proof)?;
                }
            }
            Write::Remove(files) => {
                for &file in files {
                    match fs::remove_file(self.path.join(file.to_string())) {
                        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                        removed => removed.map_err(|error| about(file, error))?,
                    }
                }
                self.handle.sync_all()?;
            }
        }
        let space = rustix::fs::fstatvfs(&self.handle)?;
        Ok(Written {
            kind: write.kind(),
            free_bytes: space.f_bavail.saturating_mul(space.f_frsize) / self.sharers.load(Relaxed),
        })
    }

    /// It opens the file each time, and so notices if that has been removed or cut short.
    fn append(&self, name: FileName, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut options = private_options();
        let file = options.create(offset == 0).open(self.path.join(name.to_string()))?;
        match file.metadata()?.len() {
            length if length < offset => return Err(io::Error::other("it has been cut short")),
            // A whole frame after a torn one would look like damage.
            length if length > offset => file.set_len(offset).and_then(|()| file.sync_all())?,
            _ => {}
        }
        file.write_all_at(bytes, offset)?;
        file.sync_data()?;
        if offset == 0 { self.handle.sync_all() } else { Ok(()) }
    }
}

impl ProofFile {
    fn open(data_dir: &Path, run_dir: &Path) -> io::Result<Self> {
        let boot = fs::read("/proc/sys/kernel/random/boot_id")?;
        if boot.is_empty() {
            return Err(io::Error::other("the kernel's boot_id is hidden"));
        }
        let user = rustix::process::geteuid().as_raw();
        let name = XxHash3_64::oneshot(data_dir.as_os_str().as_bytes());
        // `baton up` gives each replica a file with no name, in place of a directory.
        let file = match fs::metadata(run_dir).is_ok_and(|it| it.is_file() && it.nlink() == 0) {
            true => OpenOptions::new().read(true).write(true).open(run_dir)?,
            false => open_private(&run_dir.join(format!("baton-ids-{user}-{name:016x}")))?,
        };
        if file.metadata()?.uid() != user {
            return Err(io::Error::other("this replica's file there is another user's"));
        }
        // A write must not fail later for want of room.
        rustix::fs::fallocate(&file, rustix::fs::FallocateFlags::empty(), 0, 16)?;
        Ok(Self { file, boot: XxHash3_64::oneshot(&boot) })
    }

    fn read(&self) -> Option<Proof> {
        let mut words = [[0; 8]; 2];
        self.file.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [boot, proof] = words.map(u64::from_le_bytes);
        (boot == self.boot).then_some(Proof(proof))
    }

    fn write(&self, Proof(proof): Proof) -> io::Result<()> {
        self.file.write_all_at([self.boot, proof].map(u64::to_le_bytes).as_flattened(), 0)
    }
}

/// How many replicas run in that directory, and in those beside it that are on its volume.
fn count_sharers(directory: &Path) -> u64 {
    let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
    let has_a_table = |path: &Path| {
        let mut files = fs::read_dir(path).into_iter().flatten().flatten();
        files.any(|it| it.file_name().to_str().and_then(FileName::parse).is_some())
    };
    let is_in_use = |path: &Path| {
        let lock = private_options().open(path.join("lock"));
        lock.is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
    };
    let beside = directory.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
    let others = beside.map(|it| it.path()).filter(|it| it != directory);
    let others = others.filter(|it| device(it) == device(directory) && has_a_table(it));
    1 + others.filter(|it| is_in_use(it)).count() as u64
}

/// Reads the file through, since a bad sector under a map would end the process with SIGBUS.
fn is_readable(file: &File) -> io::Result<bool> {
    let (mut buffer, mut offset, mut failures) = (vec![0; 1 << 20], 0, 0);
    while failures < READ_TRIES {
        match file.read_at(&mut buffer, offset) {
            Ok(0) => return Ok(true),
            Ok(count) => offset += count as u64,
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                failures += 1;
                thread::sleep(READ_RETRY);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(false)
}

fn lock(directory: &Path) -> io::Result<File> {
    let (file, began) = (open_private(&directory.join("lock"))?, Instant::now());
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if began.elapsed() > LOCK_WAIT_MAX => {
                return Err(io::Error::other("another replica is using it: give each its own"));
            }
            Err(TryLockError::WouldBlock) => thread::sleep(LOCK_RETRY),
        }
    }
}

fn private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32);
    options
}

/// A restore, or the mounting of a volume, may have opened the file to others.
fn open_private(path: &Path) -> io::Result<File> {
    let file = private_options().create(true).open(path)?;
    if file.metadata()?.mode() & 0o077 != 0 {
        file.set_permissions(Permissions::from_mode(0o600))?;
    }
    Ok(file)
}

fn about(file: FileName, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{file}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_whose_reads_fail_as_a_bad_sectors_do_is_unreadable() {
        // Nothing is mapped at its start, so a read there fails with EIO.
        assert!(!is_readable(&File::open("/proc/self/mem").unwrap()).unwrap());
        assert!(is_readable(&File::open("Cargo.toml").unwrap()).unwrap());
    }

    /// Opens a directory at each path, and returns among how many the first shares the free room.
    fn sharers_of_first<const N: usize>(paths: [&str; N]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        let directories =
            paths.map(|it| Directory::open(&root.path().join(it), root.path()).unwrap().0);
        let file = FileName { number: 1, kind: Kind::Snapshot };
        let write = Write::Append { file, offset: 0, bytes: vec![0], proof: None };
        directories.iter().rev().for_each(|it| _ = it.write(&write).unwrap());
        directories[0].sharers.load(Relaxed)
    }

    #[test]
    fn replicas_side_by_side_on_one_volume_share_its_free_room() {
        assert_eq!((sharers_of_first(["a"]), sharers_of_first(["a", "b", "c"])), (1, 3));
    }

    mod known_issues {
        #[test]
        #[should_panic(expected = "each counts all the free room")]
        fn replicas_that_lie_apart_on_one_volume_share_its_free_room() {
            let sharers = super::sharers_of_first(["a/table", "b/table"]);
            assert_eq!(sharers, 2, "each counts all the free room");
        }
    }
}
