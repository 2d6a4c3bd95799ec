//! Stores an archive in a local directory. A lock admits one writer.

use std::fs::{File, TryLockError};
use std::io::Read;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rustix::fs::OFlags;

use super::bucket::{
    Bucket, MANIFEST_NAME, MAX_OBJECT_BYTES, ManifestTag, OBJECT_DIRECTORY_NAME, ObjectName,
};
use crate::local::{Directory, skip_missing};
use crate::tree::RESERVED_NAME;

/// The time for which a pass waits until the threads of the previous one have ended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct DirectoryBucket {
    directory: Directory,
    _lock: Option<File>,
}

impl DirectoryBucket {
    pub fn open_for_reading(top: &Directory) -> Result<Option<Self>> {
        let directory = skip_missing(top.open_directory(RESERVED_NAME));
        let directory = directory.with_context(|| format!("cannot open {RESERVED_NAME}"))?;
        Ok(directory.map(|directory| Self { directory, _lock: None }))
    }

    pub fn open_for_writing(top: &Directory) -> Result<Self> {
        let directory = top.create_private_directory(RESERVED_NAME);
        let directory = directory.with_context(|| format!("cannot create {RESERVED_NAME}"))?;
        let lock = directory.open_file("lock", OFlags::RDWR | OFlags::CREATE)?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match lock.try_lock() {
                Ok(()) => break,
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_POLL_INTERVAL)
                }
                Err(TryLockError::WouldBlock) => bail!("another process is writing to this target"),
                Err(TryLockError::Error(error)) => {
                    return Err(error).context("cannot lock the target");
                }
            }
        }
        directory.create_private_directory(OBJECT_DIRECTORY_NAME)?;
        Ok(Self { directory, _lock: Some(lock) })
    }

    fn open_objects(&self) -> Result<Directory> {
        Ok(self.directory.open_directory(OBJECT_DIRECTORY_NAME)?)
    }

    fn read_file(&self, path: &str) -> Result<Option<Bytes>> {
        let Some(file) = skip_missing(self.directory.open_file(path, OFlags::RDONLY))? else {
            return Ok(None);
        };
        let size = file.metadata()?.len();
        ensure!(size <= MAX_OBJECT_BYTES, "size {size} exceeds the limit of {MAX_OBJECT_BYTES}");
        let mut content = Vec::with_capacity(size as usize);
        file.take(size).read_to_end(&mut content)?;
        Ok(Some(content.into()))
    }
}

impl Bucket for DirectoryBucket {
    fn read_manifest(&self) -> Result<Option<(Bytes, ManifestTag)>> {
        Ok(self.read_file(MANIFEST_NAME)?.map(|content| (content, ManifestTag::new())))
    }

    fn replace_manifest(&self, content: &[u8], _: Option<&str>) -> Result<ManifestTag> {
        self.open_objects()?.0.sync_all()?;
        self.directory.replace_file(MANIFEST_NAME, content)?;
        Ok(ManifestTag::new())
    }

    fn read_object(&self, name: ObjectName) -> Result<Option<Bytes>> {
        self.read_file(&format!("{OBJECT_DIRECTORY_NAME}/{name}"))
    }

    fn write_object(&self, name: ObjectName, content: &[u8]) -> Result<()> {
        Ok(self.open_objects()?.create_file(&name.to_string(), content)?)
    }

    fn list_objects(&self) -> Result<Vec<ObjectName>> {
        let names = self.open_objects()?.list_names()?.into_iter();
        Ok(names.filter_map(|name| String::from_utf8(name).ok()?.try_into().ok()).collect())
    }

    fn delete_object(&self, name: ObjectName) -> Result<()> {
        Ok(self.open_objects()?.remove_file(&name.to_string())?)
    }
}
