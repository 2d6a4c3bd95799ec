//! Finds the memory that the process may use.

use std::fs;
use std::path::Path;

/// Returns the least of the machine's memory and the limits of the process's cgroup and its ancestors.
/// `root` contains `proc` and `sys`.
pub fn read_memory_limit(root: &Path) -> Option<u64> {
    let read_text = |path: &Path| fs::read_to_string(root.join(path)).unwrap_or_default();
    let mut limits = Vec::from_iter(read_text("proc/meminfo".as_ref()).lines().find_map(|line| {
        let kib_count = line.strip_prefix("MemTotal:")?.strip_suffix("kB")?;
        Some(kib_count.trim().parse::<u64>().ok()? << 10)
    }));
    for line in read_text("proc/self/cgroup".as_ref()).lines() {
        let (mount_point, file_name, cgroup) = match Vec::from_iter(line.splitn(3, ':'))[..] {
            [_, "", cgroup] => ("sys/fs/cgroup", "memory.max", cgroup),
            [_, "memory", cgroup] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", cgroup),
            _ => continue,
        };
        for cgroup in Path::new(cgroup.trim_start_matches('/')).ancestors() {
            let text = read_text(&Path::new(mount_point).join(cgroup).join(file_name));
            limits.extend(text.trim().parse::<u64>().ok());
        }
    }
    limits.into_iter().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_of_the_machine_and_of_all_ancestors_applies() {
        let root = tempfile::tempdir().unwrap();
        assert_eq!(read_memory_limit(root.path()), None);
        for (path, text, expected) in [
            ("proc/meminfo", "MemTotal:       8 kB\nMemFree:        1 kB\n", 8192),
            ("proc/self/cgroup", "4:memory:/job\n3:cpu:/other\n0::/system/node\n", 8192),
            ("sys/fs/cgroup/system/node/memory.max", "max\n", 8192),
            ("sys/fs/cgroup/other/memory.max", "1\n", 8192),
            ("sys/fs/cgroup/system/memory.max", "5000\n", 5000),
            ("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "4000\n", 4000),
            // A container mounts its own cgroup as the root.
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n", 3000),
        ] {
            let path = root.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(&path, text).unwrap();
            assert_eq!(read_memory_limit(root.path()), Some(expected), "{path:?}");
        }
    }
}
