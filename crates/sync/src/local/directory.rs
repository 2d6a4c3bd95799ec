//! Opens paths below a directory without following a symbolic link, so none can lead outside.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;

use crate::tree::split_path;

#[derive(Clone)]
pub struct Directory(pub Arc<File>);

impl Directory {
    pub fn open(path: &Path) -> Result<Self> {
        let descriptor = rustix::fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
        let descriptor = descriptor.map_err(io::Error::from);
        Ok(Self(Arc::new(
            descriptor.with_context(|| format!("cannot open directory {path:?}"))?.into(),
        )))
    }

    pub fn open_directory(&self, path: &str) -> io::Result<Self> {
        let mut names = path.split('/').filter(|name| !name.is_empty());
        names.try_fold(self.clone(), |parent, name| {
            Ok(Self(parent.open_name(name, OFlags::DIRECTORY)?.into()))
        })
    }

    /// Returns the directory that contains `path`, and the name in it.
    pub fn open_parent<'a>(&self, path: &'a str) -> io::Result<(Self, &'a str)> {
        let (parent, name) = split_path(path);
        Ok((self.open_directory(parent)?, if name.is_empty() { "." } else { name }))
    }

    pub fn open_file(&self, path: &str, flags: OFlags) -> io::Result<File> {
        let (parent, name) = self.open_parent(path)?;
        parent.open_name(name, flags)
    }

    /// Opens the directory `name`, which it creates with mode 0700 if necessary.
    pub fn create_private_directory(&self, name: &str) -> io::Result<Self> {
        match mkdirat(&*self.0, name, Mode::RWXU) {
            Ok(()) => self.0.sync_all()?,
            Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
        self.open_directory(name)
    }

    /// Returns the names of the entries, without `.` and `..`.
    pub fn list_names(&self) -> io::Result<Vec<Vec<u8>>> {
        Ok(self.list_inode_numbers()?.into_iter().map(|(name, ..)| name).collect())
    }

    /// Like [`Self::list_names`], with the inode number and the type that the directory has for each.
    pub fn list_inode_numbers(&self) -> io::Result<Vec<(Vec<u8>, u64, FileType)>> {
        let entries = Dir::read_from(&*self.0)?.map(|entry| {
            let entry = entry?;
            Ok((entry.file_name().to_bytes().to_vec(), entry.ino(), entry.file_type()))
        });
        entries
            .filter(|entry| !matches!(entry, Ok((name, ..)) if name == b"." || name == b".."))
            .collect()
    }

    /// Replaces the file `name` atomically and durably.
    pub fn replace_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let temporary_name = format!("{name}.tmp");
        self.remove_file(&temporary_name)?;
        self.create_file(&temporary_name, content)?;
        renameat(&*self.0, &temporary_name, &*self.0, name)?;
        self.0.sync_all()
    }

    /// Creates the file `name`. Its content is then durable, but not yet its entry.
    pub fn create_file(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let mut file = self.open_name(name, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        file.write_all(content)?;
        file.sync_data()
    }

    /// Succeeds if `path` does not exist.
    pub fn remove_file(&self, path: &str) -> io::Result<()> {
        let (parent, name) = self.open_parent(path)?;
        skip_missing(unlinkat(&*parent.0, name, AtFlags::empty()).map_err(io::Error::from))
            .map(drop)
    }

    fn open_name(&self, name: &str, flags: OFlags) -> io::Result<File> {
        assert!(name != ".." && !name.contains('/'), "name {name:?} leaves its directory");
        // Without `NONBLOCK`, opening a FIFO would wait for its writer.
        let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC | OFlags::NONBLOCK | OFlags::NOCTTY;
        Ok(openat(&*self.0, name, flags, Mode::RUSR | Mode::WUSR)?.into())
    }
}

pub fn skip_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
