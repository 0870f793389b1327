//! What a start makes of files that are torn, damaged or not its own.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use baton_protocol::table::TableId;

use super::{Action, MemoryDisk, Replica, Settings};
use crate::disk::*;

/// Runs a lone replica for that many milliseconds, on a disk that takes no time.
fn run(replica: &mut Replica, time: u64, mut write: impl FnMut(&mut Replica, Duration, Write)) {
    for now in (0..time).map(Duration::from_millis) {
        for action in replica.poll_actions(now) {
            if let Action::Write(it) = action {
                write(replica, now, it);
            }
        }
    }
}

/// It has a snapshot, and several frames of entries.
fn used_disk() -> MemoryDisk {
    let mut disk = MemoryDisk::new(0);
    disk.sync_time = Duration::ZERO;
    let mut replica = disk.start(Settings::new(0, 1), 0).unwrap();
    replica.found(TableId(1));
    run(&mut replica, 400, |replica, now, write| {
        disk.submit(now, write);
        disk.poll(now, replica).unwrap();
    });
    assert!(last_entry(&disk) > Some(5) && disk.files.len() == 2);
    disk
}

/// None if the disk counts as empty.
fn last_entry(disk: &MemoryDisk) -> Option<u64> {
    Some(disk.read().unwrap().contents?.state.last.index)
}

fn is_proven(disk: &MemoryDisk) -> bool {
    disk.read().unwrap().contents.is_some_and(|it| it.is_proven)
}

fn log_of(disk: &MemoryDisk) -> (FileName, Vec<usize>) {
    let (&file, bytes) = disk.files.iter().find(|(file, _)| file.kind == Kind::Log).unwrap();
    (file, frame::all(file, bytes).unwrap().iter().map(|it| it.offset as usize).collect())
}

#[test]
fn any_flipped_bit_makes_a_disk_empty_unless_it_could_be_a_torn_write() {
    let whole = used_disk();
    let ((log, frames), last) = (log_of(&whole), last_entry(&whole).unwrap());
    assert!(is_proven(&whole));
    for (&file, bytes) in &whole.files {
        for bit in 0..8 * bytes.len() {
            let mut disk = whole.clone();
            disk.files.get_mut(&file).unwrap()[bit / 8] ^= 1 << (bit % 8);
            let is_in_last_frame = file == log && Some(&(bit / 8)) >= frames.last();
            assert_eq!(last_entry(&disk), is_in_last_frame.then_some(last - 1), "{file}, {bit}");
            assert_eq!(disk.read().unwrap().damage().is_none(), is_in_last_frame);
            assert!(!is_proven(&disk));
        }
    }
}

#[test]
fn a_log_that_is_cut_short_is_an_old_one_and_a_snapshot_that_is_makes_an_empty_disk() {
    let whole = used_disk();
    for (&file, bytes) in &whole.files {
        let mut last = None;
        for length in 0..bytes.len() {
            let mut disk = whole.clone();
            disk.files.get_mut(&file).unwrap().truncate(length);
            assert!(last_entry(&disk) >= last && !is_proven(&disk));
            last = last_entry(&disk);
        }
        assert_eq!(last, last_entry(&whole).map(|it| it - 1).filter(|_| file.kind == Kind::Log));
        let mut disk = whole.clone();
        disk.files.remove(&file);
        assert!(last_entry(&disk).is_none() && disk.read().unwrap().damage().is_some());
    }
}

#[test]
fn a_frame_whose_proof_was_never_kept_is_dropped_and_a_second_voids_the_proof() {
    let mut disk = used_disk();
    let ((log, _), last) = (log_of(&disk), last_entry(&disk).unwrap());
    let frames = frame::all(log, &disk.files[&log]).unwrap();
    let proofs = Vec::from_iter(frames.iter().rev().map(|it| Proof(it.checksum)));
    for (behind, expected) in [(0, (last, true)), (1, (last - 1, true)), (2, (last, false))] {
        disk.proof = Some(proofs[behind]);
        assert_eq!((last_entry(&disk).unwrap(), is_proven(&disk)), expected);
    }
}

#[test]
fn a_frame_that_another_machine_has_added_voids_the_proof() {
    let mut disk = used_disk();
    let proof = disk.proof.take();
    let mut replica = disk.start(Settings::new(0, 1), 1).unwrap();
    run(&mut replica, 1, |replica, now, write| {
        disk.submit(now, write);
        disk.poll(now, replica).unwrap();
    });
    disk.proof = proof;
    assert!(last_entry(&disk).is_some() && !is_proven(&disk));
}

#[test]
fn a_power_cut_that_spoils_the_sector_of_a_write_loses_no_earlier_frame() {
    for time in 300..400 {
        let mut disk = MemoryDisk::new(time);
        (disk.sync_time, disk.sector_bytes) = (Duration::ZERO, 512);
        let mut replica = disk.start(Settings::new(0, 1), 0).unwrap();
        replica.found(TableId(1));
        let mut acknowledged = None;
        run(&mut replica, 500, |replica, now, write| {
            if acknowledged.is_none() {
                disk.submit(now, write);
                match now < Duration::from_millis(time) {
                    true => disk.poll(now, replica).unwrap(),
                    false => acknowledged = last_entry(&disk),
                }
            }
        });
        disk.cut_power();
        assert!(acknowledged.is_some() && last_entry(&disk) >= acknowledged, "at {time} ms");
    }
}

#[test]
fn a_sector_that_cannot_be_read_makes_a_disk_empty() {
    let mut disk = used_disk();
    for file in Vec::from_iter(disk.files.keys().copied()) {
        disk.unreadable = Some(file);
        let damage = disk.read().unwrap().damage().unwrap();
        assert_eq!(
            (last_entry(&disk), damage),
            (None, format!("a sector of {file} cannot be read"))
        );
    }
}

#[test]
fn a_later_format_is_refused() {
    let mut disk = used_disk();
    let (log, frames) = log_of(&disk);
    let last = *frames.last().unwrap();
    frame::seal(&mut disk.files.get_mut(&log).unwrap()[last..], (log, last as u64), FORMAT + 1);
    let refusal = disk.read().err().unwrap().to_string();
    assert!(refusal.contains("format 2, and this release reads none after 1"), "{refusal}");
}

/// Runs a lone replica on real files, and says what it had found there.
fn run_in(root: &Path) -> Option<(u64, bool)> {
    let (directory, stored) = Directory::open(&root.join("a/table"), root).unwrap();
    let found = stored.contents.as_ref().map(|it| (it.state.last.index, it.is_proven));
    let mut replica = Replica::new(Settings::new(0, 1), 0, stored).unwrap();
    replica.found(TableId(1));
    run(&mut replica, 200, |it, now, write| {
        it.handle_written(now, directory.write(&write).unwrap())
    });
    found
}

fn files_in(directory: &Path) -> Vec<std::path::PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|it| it.unwrap().path());
    paths.filter(|it| it.is_file()).collect()
}

#[test]
fn real_files_outlast_their_process_and_their_proof_only_its_machines_memory() {
    let root = tempfile::tempdir().unwrap();
    assert_eq!(run_in(root.path()), None);
    fs::create_dir(root.path().join("a/table/lost+found")).unwrap();
    let (first, is_proven) = run_in(root.path()).unwrap();
    assert!(first > 1 && is_proven);
    files_in(root.path()).iter().for_each(|it| fs::remove_file(it).unwrap());
    let (second, is_proven) = run_in(root.path()).unwrap();
    assert!(second > first && !is_proven);
    let files = files_in(&root.path().join("a/table"));
    let log = files.iter().find(|it| it.to_string_lossy().contains("/log-")).unwrap();
    assert_eq!(fs::metadata(log).unwrap().len() % 4096, 0);
}

#[test]
fn only_the_replicas_user_can_read_its_files() {
    let root = tempfile::tempdir().unwrap();
    let table = root.path().join("a/table");
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    for _ in ["new", "restored with another mode"] {
        run_in(root.path());
        let files = [files_in(&table), files_in(root.path())].concat();
        assert_eq!((mode(&table), files.len()), (0o700, 4));
        for file in files {
            assert_eq!(mode(&file), 0o600, "{}", file.display());
            fs::set_permissions(file, Permissions::from_mode(0o664)).unwrap();
        }
    }
}

#[test]
fn a_directory_has_one_replica_at_a_time() {
    let root = tempfile::tempdir().unwrap();
    let open = || Directory::open(&root.path().join("table"), root.path());
    let first = open().unwrap();
    assert!(open().err().unwrap().to_string().contains("another replica is using it"));
    drop(first);
    open().unwrap();
}

#[test]
fn a_failed_write_voids_the_proof() {
    let root = tempfile::tempdir().unwrap();
    run_in(root.path());
    let (directory, _) = Directory::open(&root.path().join("a/table"), root.path()).unwrap();
    let file = FileName { number: 99, kind: Kind::Log };
    directory.write(&Write::Append { file, offset: 1, bytes: vec![0], proof: None }).unwrap_err();
    drop(directory);
    assert!(matches!(run_in(root.path()), Some((_, false))));
}
