//! How much memory a node may use: its share of the host's or the cgroup's, and no more than its process's limits.

pub mod malloc_trim;
pub mod shares;
pub mod thread_cache;
pub mod transit;
pub mod warming;

use std::{fs, path::Path};

use nix::{
    libc::{_SC_PAGESIZE, _SC_PHYS_PAGES, sysconf},
    sys::resource::{Resource, getrlimit},
};

/// In bytes, for one of so many nodes on this host.
pub fn share(nodes: usize) -> usize {
    // SAFETY: it only reads two figures.
    let physical = unsafe { sysconf(_SC_PHYS_PAGES).max(1) as u64 * sysconf(_SC_PAGESIZE).max(1) as u64 };
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let shared = limit_of_cgroups(&groups, Path::new("/sys/fs/cgroup")).map_or(physical, |limit| limit.min(physical));
    let own = [Resource::RLIMIT_DATA, Resource::RLIMIT_AS].into_iter().filter_map(|it| Some(getrlimit(it).ok()?.0));
    own.fold(shared / nodes as u64, u64::min).try_into().unwrap_or(usize::MAX)
}

/// The least of any group that the process is in, or that is above one. In a container only the root may be visible.
fn limit_of_cgroups(groups: &str, mount: &Path) -> Option<u64> {
    let limits = groups.lines().filter_map(|line| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, files) = match controllers {
            "" => (mount.to_owned(), &["memory.max", "memory.high"][..]),
            "memory" => (mount.join("memory"), &["memory.limit_in_bytes"][..]),
            _ => return None,
        };
        let folders = Path::new(group.trim_start_matches('/')).ancestors().map(|group| root.join(group));
        let paths = folders.flat_map(|folder| files.iter().map(move |file| folder.join(file)));
        paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
    });
    limits.min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_limit_above_the_process_holds_in_either_version_of_cgroups() {
        let mount = tempfile::tempdir().unwrap();
        let files = [("a/memory.max", "500\n"), ("a/b/memory.max", "max\n"), ("memory/memory.limit_in_bytes", "700\n")];
        for (file, limit) in files {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, limit)).unwrap();
        }
        assert_eq!(limit_of_cgroups("0::/a/b\n", mount.path()), Some(500));
        assert_eq!(limit_of_cgroups("5:cpu:/a\n4:memory:/outside/the/container\n0::/\n", mount.path()), Some(700));
        assert_eq!(limit_of_cgroups("0::/other\n", mount.path()), None);
    }
}
