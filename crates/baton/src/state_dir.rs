//! Where a running fleet describes itself: `members.json` for its gateways, and `fleet.json` for
//! everyone else. Its secret and its ID table stay there for the next run.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::{Role, Zone};
use rustix::process::geteuid;
use serde::Serialize;
use serde_json::json;

const FLEET: &str = "fleet.json";
const MEMBERS: &str = "members.json";
const SECRET: &str = "secret";
const TABLE: &str = "ids";

/// `baton status` takes the lock for an instant, to see whether the fleet has ended.
const LOCK_RETRY_AFTER: Duration = Duration::from_millis(100);

/// One node in `fleet.json`.
#[derive(Clone, Serialize)]
pub struct Entry {
    pub name: String,
    pub role: Role,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub zone: Option<Zone>,
    /// A worker's, if it names one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    pub pid: u32,
    /// Where other nodes reach it.
    pub address: String,
    pub admin: String,
    /// Where clients reach a gateway.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub url: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nic_pid: Option<u32>,
    /// Where prefill nodes reach a decode node's NIC.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nic_address: Option<String>,
}

pub fn default_path() -> PathBuf {
    env::temp_dir().join(format!("baton-{}", geteuid().as_raw()))
}

/// A directory that is this fleet's alone. Dropping it removes the lists of nodes.
pub struct StateDir {
    path: PathBuf,
    lock: File,
    /// Nothing in it is to outlast this fleet.
    is_temporary: bool,
    secret: Option<String>,
}

impl StateDir {
    pub fn claim(path: &Path, is_temporary: bool) -> Result<Self> {
        let directory =
            Self { path: path.into(), lock: Self::lock(path)?, is_temporary, secret: None };
        // A fleet that was killed leaves its files, and they must not pass for this one's.
        directory.clear();
        Ok(directory)
    }

    fn lock(path: &Path) -> Result<File> {
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let lock = File::open(path)?;
        // Anyone can make the default first, and its owner could point gateways at other nodes.
        let trusted = path != default_path() || lock.metadata()?.uid() == geteuid().as_raw();
        ensure!(trusted, "belongs to another user; choose another directory");
        let retry = |_| {
            thread::sleep(LOCK_RETRY_AFTER);
            lock.try_lock()
        };
        match lock.try_lock().or_else(retry) {
            Ok(()) => Ok(lock),
            Err(TryLockError::WouldBlock) => {
                bail!("another `baton up` is using it; stop that, or choose another directory")
            }
            Err(TryLockError::Error(error)) => bail!(error),
        }
    }

    /// False if it has been deleted, as cleaners of `/tmp` do. Another fleet may have the path since.
    fn is_locked(&self) -> bool {
        let identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        fs::metadata(&self.path).map(identity).ok() == self.lock.metadata().map(identity).ok()
    }

    pub fn members_path(&self) -> PathBuf {
        self.path.join(MEMBERS)
    }

    pub fn fleet_path(&self) -> PathBuf {
        self.path.join(FLEET)
    }

    pub fn table_path(&self) -> PathBuf {
        self.path.join(TABLE)
    }

    /// The secret that the first run made up. Tenants' IDs and event ids are derived from it, so the
    /// table is of no use without it.
    pub fn secret(&mut self) -> Result<String> {
        let path = self.path.join(SECRET);
        let secret = match fs::read_to_string(&path) {
            Ok(text) => text.trim().to_owned(),
            Err(error) if error.kind() == ErrorKind::NotFound => {
                let secret = format!("{:032x}", rand::random::<u128>());
                self.write_secret(&secret)?;
                secret
            }
            Err(error) => bail!("cannot read {}: {error}", path.display()),
        };
        ensure!(!secret.is_empty(), "{} is empty: put it back, or remove it", path.display());
        Ok(self.secret.insert(secret).clone())
    }

    /// Only its user can read it, and it is on the disk before any node has it.
    fn write_secret(&self, secret: &str) -> Result<()> {
        let path = self.path.join(SECRET);
        let draft = path.with_extension("new");
        let write = || -> io::Result<()> {
            _ = fs::remove_file(&draft);
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            file.write_all(format!("{secret}\n").as_bytes())?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            self.lock.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn write_members(&self, nodes: &[Entry]) -> Result<()> {
        let members =
            nodes.iter().map(|Entry { name, role, zone, model, address, nic_address, .. }| {
                json!({
                    "name": name,
                    "role": role,
                    "zone": zone,
                    "model": model,
                    "address": address,
                    "nic_address": nic_address,
                })
            });
        replace(&self.members_path(), &members.collect::<Vec<_>>())
    }

    /// Also puts back whatever has been deleted, since a gateway that restarts needs its list.
    pub fn write_fleet(&mut self, nodes: Vec<Entry>, live_url: &str) -> Result<()> {
        if !self.is_locked() {
            self.lock = Self::lock(&self.path).with_context(|| self.path.display().to_string())?;
        }
        if !self.members_path().exists() {
            self.write_members(&nodes)?;
        }
        if let Some(secret) = self.secret.as_ref().filter(|_| !self.path.join(SECRET).exists()) {
            self.write_secret(secret)?;
        }
        replace(&self.fleet_path(), &json!({ "nodes": nodes, "live_url": live_url }))
    }

    fn clear(&self) {
        for path in [self.fleet_path(), self.members_path()] {
            _ = fs::remove_file(path);
        }
    }
}

impl Drop for StateDir {
    fn drop(&mut self) {
        match (self.is_locked(), self.is_temporary) {
            (true, true) => _ = fs::remove_dir_all(&self.path),
            (true, false) => self.clear(),
            (false, _) => {}
        }
    }
}

/// Readers see the old file or the new one, never a part.
fn replace(path: &Path, value: &impl Serialize) -> Result<()> {
    let draft = path.with_extension("new");
    fs::write(&draft, serde_json::to_string_pretty(value)? + "\n")
        .and_then(|()| fs::rename(&draft, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
