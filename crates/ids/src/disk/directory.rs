//! A replica's real files: its `--data-dir`, and the proof in its `--run-dir`.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use baton_transport::MappedFile;
use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use super::{FileName, Proof, Stored, Write, Written};

/// A killed process keeps its lock until the kernel has freed its table.
const LOCK_WAIT_MAX: Duration = Duration::from_secs(2);
const LOCK_RETRY: Duration = Duration::from_millis(10);

/// Two threads may use it at once, for the two [kinds](super::Kind) of writes.
pub struct Directory {
    path: PathBuf,
    /// The directory itself, to sync its names.
    handle: File,
    _lock: File,
    proof: Option<ProofFile>,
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
        let directory = Self { handle: File::open(&path)?, path, _lock, proof: proof.ok() };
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
        let files = maps.iter().map(|(&name, map)| (name, &map[..])).collect();
        Stored::read(&files, self.proof.as_ref().and_then(ProofFile::read))
            .map_err(|refusal| io::Error::new(io::ErrorKind::InvalidData, refusal))
    }

    /// Maps a file, so that a large snapshot is not in memory twice.
    fn map(&self, name: FileName) -> io::Result<MappedFile> {
        let file = open_private(&self.path.join(name.to_string()))?;
        // A process that died may have written what it never synced.
        file.sync_all()?;
        // The lock keeps other replicas out, and this one writes only after the map is gone.
        MappedFile::new(&file)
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
            free_bytes: space.f_bavail.saturating_mul(space.f_frsize),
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
