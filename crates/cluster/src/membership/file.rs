//! Members listed in a file.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use baton_protocol::Member;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{FIRST_LIST_INTERVAL, STALE_AFTER, disk};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

const LOCK_WAIT_MAX: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// It compares the text, since a file can change, or become readable, with the same inode and time.
pub(super) async fn watch(path: &Path, mut changed: impl FnMut(Vec<Member>)) {
    let mut seen = None;
    loop {
        let file = path.to_owned();
        let text = disk::run(|| fs::read(file)).await.map_err(|error| error.kind());
        if text != Err(io::ErrorKind::NotFound) && seen.as_ref() != Some(&text) {
            match seen.insert(text).as_deref().map_err(|&kind| kind.into()).and_then(parse) {
                Ok(members) => changed(members),
                Err(error) => {
                    tracing::warn!(path = %path.display(), %error, "keeping the last list of members");
                }
            }
        }
        sleep(if seen.is_some() { POLL_INTERVAL } else { FIRST_LIST_INTERVAL }).await;
    }
}

pub(super) fn read(path: &Path) -> io::Result<Vec<Member>> {
    parse(&fs::read(path)?)
}

/// Puts `member` in place of its name's entry. Readers see the old file or the new one.
/// False, and nothing is written, if it was ready to write only after [`STALE_AFTER`].
pub(super) fn replace(path: &Path, member: &Member) -> io::Result<bool> {
    let began = Instant::now();
    let path = fs::canonicalize(path)?;
    // The folder's, since the file is replaced. Or two writers could each drop the other's entry.
    let folder = File::open(path.parent().expect("a file is in a folder"))?;
    lock(&folder)?;
    let mut entries: Vec<Value> = serde_json::from_slice(&fs::read(&path)?)?;
    entries.retain(|entry| entry["name"] != *member.name);
    entries.push(json!(member));
    let (old, draft) = (fs::metadata(&path)?, path.with_added_extension("new"));
    // Root may be doing this in a folder of another user's, who could have left a link there.
    _ = fs::remove_file(&draft);
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    writeln!(file, "{}", serde_json::to_string_pretty(&entries)?)?;
    fchown(&file, Some(old.uid()), Some(old.gid())).inspect_err(|_| _ = fs::remove_file(&draft))?;
    file.set_permissions(old.permissions())?;
    drop(file);
    if began.elapsed() > STALE_AFTER {
        return fs::remove_file(draft).map(|()| false);
    }
    fs::rename(draft, path).map(|()| true)
}

/// Anyone who can read the folder can hold its lock.
fn lock(folder: &File) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_WAIT_MAX => {
                thread::sleep(LOCK_POLL_INTERVAL)
            }
            Err(TryLockError::WouldBlock) => {
                return Err(io::Error::other(
                    "another process has locked its folder: see `lslocks`",
                ));
            }
            result => return Ok(result?),
        }
    }
}

fn parse(text: &[u8]) -> io::Result<Vec<Member>> {
    Ok(serde_json::from_slice(text)?)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{chown, symlink};

    use tokio::sync::mpsc;
    use tokio::time::timeout;

    use super::*;

    fn retired(name: &str) -> Member {
        let entry = json!({"name": name, "role": "gateway", "address": "retired"});
        serde_json::from_value(entry).unwrap()
    }

    #[test]
    fn a_rewritten_file_keeps_its_owner_and_follows_no_link() {
        let [file, other] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        symlink(&other, file.path().with_added_extension("new")).unwrap();
        fs::write(&file, "[]").unwrap();
        _ = chown(&file, Some(4242), Some(4243));
        let owner = || fs::metadata(file.path()).map(|it| (it.uid(), it.gid())).unwrap();
        let before = owner();
        replace(file.path(), &retired("g")).unwrap();
        assert_eq!((owner(), fs::read(other).unwrap()), (before, Vec::new()));
    }

    #[test]
    fn writers_at_once_lose_none_of_each_others_entries() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("members");
        fs::write(path, "[]").unwrap();
        thread::scope(|scope| {
            for writer in 0..4 {
                let retire =
                    move |it| while !replace(path, &retired(&format!("{writer}-{it}"))).unwrap() {};
                scope.spawn(move || (0..25).for_each(retire));
            }
        });
        assert_eq!(read(path).unwrap().len(), 100);
    }

    #[test]
    fn nothing_is_written_after_a_wait_for_the_file_system() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("members");
        assert!(std::process::Command::new("mkfifo").arg(path).status().unwrap().success());
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut pipe = File::options().write(true).open(path).unwrap();
                thread::sleep(STALE_AFTER * 3 / 2);
                pipe.write_all(b"[]").unwrap();
            });
            assert!(!replace(path, &retired("g")).unwrap());
        });
        assert!(!path.is_file() && fs::read_dir(&folder).unwrap().count() == 1);
    }

    #[test]
    fn a_lock_that_is_never_let_go_gives_an_error() {
        let folder = tempfile::tempdir().unwrap();
        let (path, theirs) = (folder.path().join("members"), File::open(&folder).unwrap());
        fs::write(&path, "[]").unwrap();
        theirs.lock_shared().unwrap();
        let (report, result) = std::sync::mpsc::channel();
        thread::spawn(move || report.send(replace(&path, &retired("g"))));
        let result = result.recv_timeout(LOCK_WAIT_MAX * 6).expect("it still waits");
        assert!(result.unwrap_err().to_string().contains("another process"));
    }

    #[tokio::test]
    async fn a_file_is_read_again_though_its_inode_and_time_stay_the_same() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let time = file.as_file().metadata().unwrap().modified().unwrap();
        let write = |text: &str| {
            fs::write(&file, text).unwrap();
            file.as_file().set_modified(time).unwrap();
        };
        write("[]");
        let (path, (sender, mut lists)) = (file.path().to_owned(), mpsc::channel(2));
        tokio::spawn(async move { watch(&path, |it| sender.try_send(it).unwrap()).await });
        assert_eq!(lists.recv().await, Some(Vec::new()));

        write(r#"[{"name": "d", "role": "decode", "address": "here:1"}]"#);
        let list = timeout(Duration::from_secs(60), lists.recv()).await;
        assert_eq!(list.unwrap().unwrap().len(), 1);
    }
}
