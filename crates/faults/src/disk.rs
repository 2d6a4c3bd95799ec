//! Faults of a node's data directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use rand::prelude::*;
use walkdir::WalkDir;

use crate::child_process::run_command;

/// Files are preallocated, so a flip tries this many offsets to find a byte that is not zero.
const MAX_FLIP_ATTEMPTS: usize = 1000;

pub fn copy_directory(source: &Path, target: &Path) -> anyhow::Result<()> {
    run_command(
        Command::new("cp")
            .args(["--archive", "--sparse=always", "--no-target-directory"])
            .args([source, target]),
    )
}

/// Flips one bit in each of `count` randomly chosen files, and returns their paths and offsets.
/// Each kind of file, by directory and extension, is equally likely.
pub fn flip_bits(
    directory: &Path,
    count: usize,
    rng: &mut impl Rng,
) -> anyhow::Result<Vec<(PathBuf, u64)>> {
    let mut files_by_kind = BTreeMap::<_, Vec<_>>::new();
    for entry in WalkDir::new(directory).sort_by_file_name() {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_file() && metadata.len() > 0 {
            let path = entry.into_path();
            let kind = (path.parent().map(Path::to_owned), path.extension().map(ToOwned::to_owned));
            files_by_kind.entry(kind).or_default().push((path, metadata.len()));
        }
    }
    let flip_bit = |_| {
        let file = files_by_kind.values().choose(rng).and_then(|files| files.choose(rng));
        let (path, length) = file.with_context(|| format!("{directory:?} has no data"))?;
        let file = File::options().read(true).write(true).open(path)?;
        let (mut byte, mut offset) = ([0], 0);
        for _ in 0..MAX_FLIP_ATTEMPTS {
            offset = rng.random_range(0..*length);
            file.read_exact_at(&mut byte, offset)?;
            if byte != [0] {
                break;
            }
        }
        file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
        Ok((path.strip_prefix(directory)?.to_owned(), offset))
    };
    (0..count).map(flip_bit).collect()
}

/// A tmpfs of limited size that holds one data directory. It is unmounted when dropped.
pub struct SmallDisk {
    mount_point: PathBuf,
}

impl SmallDisk {
    /// Makes `data_directory` a symbolic link into the new file system.
    pub fn mount(data_directory: &Path, size_bytes: u64) -> anyhow::Result<Self> {
        let mount_point = data_directory.with_extension("disk");
        std::fs::create_dir_all(&mount_point)?;
        let options = format!("size={size_bytes}");
        run_command(
            Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(&mount_point),
        )
        .context(
            "--disk-size needs a mount namespace; run under `unshare --map-root-user --mount`",
        )?;
        let disk = Self { mount_point };
        let target = disk.mount_point.join("data");
        std::fs::create_dir(&target)?;
        std::os::unix::fs::symlink(target, data_directory)?;
        Ok(disk)
    }

    fn get_filler_path(&self) -> PathBuf {
        self.mount_point.join("filler")
    }

    /// Takes all free space, as another program might.
    pub fn fill(&self) -> io::Result<()> {
        let mut file = File::options().create(true).append(true).open(self.get_filler_path())?;
        match io::copy(&mut io::repeat(1), &mut file) {
            Err(error) if error.kind() != ErrorKind::StorageFull => Err(error),
            _ => Ok(()),
        }
    }

    pub fn remove_filler(&self) -> io::Result<()> {
        std::fs::remove_file(self.get_filler_path())
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        if let Err(error) = run_command(Command::new("umount").arg("--lazy").arg(&self.mount_point))
        {
            eprintln!("{error:#}");
        }
    }
}
