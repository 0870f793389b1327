//! How much memory this machine and its container have, and whether a pool fits in it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

/// The control group with the lowest limit of those that hold this process.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Container {
    /// The same for all of its processes, and for no other's.
    pub id: u64,
    pub limit_bytes: u64,
}

/// Memory is handed out lazily, so a pool that is too large would work until the kernel killed it
/// under load. This says so at the start instead.
pub fn check_memory(pages: u32, page_bytes: usize) -> io::Result<()> {
    let needed = u64::from(pages) * page_bytes as u64;
    match within_container(meminfo("MemAvailable:")) {
        Some(available) if needed > available => Err(io::Error::other(format!(
            "the pool needs {} MiB of memory, and {} MiB is available: lower --pages or --page-bytes, or --host-pages if it is set",
            needed >> 20,
            available >> 20
        ))),
        _ => Ok(()),
    }
}

/// This machine's memory in bytes, or its container's limit if that is lower.
pub fn total_memory() -> Option<u64> {
    within_container(machine_memory())
}

pub fn machine_memory() -> Option<u64> {
    meminfo("MemTotal:")
}

impl Container {
    pub fn of_this_process() -> Option<Self> {
        Self::among(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
    }

    /// A limit may be on any ancestor. A container may also have its own group mounted as the root.
    fn among(groups: &str, root: &Path) -> Option<Self> {
        let limits = groups.lines().filter_map(|line| {
            let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
            let (mount, file) = match controllers {
                "" => ("", "memory.max"),
                "memory" => ("memory", "memory.limit_in_bytes"),
                _ => return None,
            };
            let ancestors = Path::new(group.trim_start_matches('/')).ancestors();
            Some(ancestors.filter_map(move |it| Self::at(&root.join(mount).join(it), file)))
        });
        limits.flatten().min_by_key(|it| it.limit_bytes)
    }

    fn at(directory: &Path, file: &str) -> Option<Self> {
        let limit_bytes = number_after("", &directory.join(file))?;
        Some(Self { id: directory.metadata().ok()?.ino(), limit_bytes })
    }
}

fn within_container(bytes: Option<u64>) -> Option<u64> {
    bytes.into_iter().chain(Container::of_this_process().map(|it| it.limit_bytes)).min()
}

fn meminfo(field: &str) -> Option<u64> {
    number_after(field, Path::new("/proc/meminfo")).map(|kib| kib << 10)
}

fn number_after(prefix: &str, path: &Path) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let line = text.lines().find_map(|line| line.strip_prefix(prefix))?;
    line.split_whitespace().next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_is_found_in_either_version_of_cgroups_and_on_any_ancestor() {
        let (old, new) = ("3:cpu:/\n4:memory:/pod/app\n0::/\n", "0::/pod/app\n");
        for (groups, files, limit) in [
            (new, &[("memory.max", "7")][..], Some(7)),
            (new, &[("pod/app/memory.max", "max"), ("pod/memory.max", "7")], Some(7)),
            (new, &[("pod/app/memory.max", "7"), ("pod/memory.max", "9")], Some(7)),
            (new, &[("pod/app/memory.max", "max"), ("other/memory.max", "7")], None),
            (old, &[("memory/memory.limit_in_bytes", "7")], Some(7)),
            (old, &[("memory/pod/app/memory.limit_in_bytes", "7")], Some(7)),
        ] {
            let root = tempfile::tempdir().unwrap();
            for (path, text) in files.iter().map(|(name, text)| (root.path().join(name), text)) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, text).unwrap();
            }
            let found = Container::among(groups, root.path());
            assert_eq!(found.map(|it| it.limit_bytes), limit, "{files:?}");
        }
    }
}
