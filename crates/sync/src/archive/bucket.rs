//! The storage of an archive, and the checked references to its objects.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::content::{SourceChanged, run_blocking};

pub const MANIFEST_NAME: &str = "manifest";
pub const OBJECT_DIRECTORY_NAME: &str = "objects";
/// The limit of a manifest or an object.
pub const MAX_OBJECT_BYTES: u64 = 2 << 30;

/// Identifies one state of the manifest, like an ETag.
pub type ManifestTag = String;

/// Every method blocks.
pub trait Bucket: Send + Sync {
    fn read_manifest(&self) -> Result<Option<(Bytes, ManifestTag)>>;

    /// Fails if another process has written a manifest since `expected`. Every earlier object is then durable.
    fn replace_manifest(&self, content: &[u8], expected: Option<&str>) -> Result<ManifestTag>;

    fn read_object(&self, name: ObjectName) -> Result<Option<Bytes>>;

    fn write_object(&self, name: ObjectName, content: &[u8]) -> Result<()>;

    /// Omits the names that no pass can have written.
    fn list_objects(&self) -> Result<Vec<ObjectName>>;

    fn delete_object(&self, name: ObjectName) -> Result<()>;
}

/// Consists of numbers, so that a manifest cannot name anything but an object. None is reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ObjectName {
    pub generation: u64,
    pub nonce: u64,
    pub sequence: u64,
}

impl fmt::Display for ObjectName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:x}-{:016x}-{:x}", self.generation, self.nonce, self.sequence)
    }
}

impl From<ObjectName> for String {
    fn from(name: ObjectName) -> Self {
        name.to_string()
    }
}

impl TryFrom<String> for ObjectName {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let numbers = text.split('-').map(|number| u64::from_str_radix(number, 16).ok());
        let name = match numbers.collect::<Option<Vec<_>>>().as_deref() {
            Some(&[generation, nonce, sequence]) => Some(Self { generation, nonce, sequence }),
            _ => None,
        };
        name.filter(|name| name.to_string() == text)
            .with_context(|| format!("{text:?} is no object name"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectReference {
    pub name: ObjectName,
    /// XXH3 of the content.
    pub hash: u64,
}

impl ObjectReference {
    /// Stores the concatenation of `parts`.
    pub async fn write(
        bucket: &Arc<dyn Bucket>,
        name: ObjectName,
        mut parts: Vec<Bytes>,
    ) -> Result<Self> {
        let bucket = bucket.clone();
        run_blocking(move || {
            let content = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
            bucket
                .write_object(name, &content)
                .with_context(|| format!("cannot write object {name}"))?;
            Ok(Self { name, hash: XxHash3_64::oneshot(&content) })
        })
        .await
    }

    /// Stores `value`, and reads it back.
    pub async fn write_json(
        bucket: &Arc<dyn Bucket>,
        name: ObjectName,
        value: &impl Serialize,
    ) -> Result<Self> {
        let reference = Self::write(bucket, name, vec![serde_json::to_vec(value)?.into()]).await?;
        reference.read(bucket).await.map(|_| reference)
    }

    pub async fn read(self, bucket: &Arc<dyn Bucket>) -> Result<Bytes> {
        let (bucket, Self { name, hash }) = (bucket.clone(), self);
        run_blocking(move || {
            let content =
                bucket.read_object(name).with_context(|| format!("cannot read object {name}"))?;
            // A pass that writes to the archive deletes the objects of the earlier manifests.
            let content =
                content.with_context(|| SourceChanged(format!("object {name} is missing")))?;
            ensure!(
                XxHash3_64::oneshot(&content) == hash,
                "object {name} is corrupt: its checksum differs"
            );
            Ok(content)
        })
        .await
    }

    pub async fn read_json<T: DeserializeOwned>(self, bucket: &Arc<dyn Bucket>) -> Result<T> {
        let content = self.read(bucket).await?;
        serde_json::from_slice(&content).with_context(|| format!("object {} is invalid", self.name))
    }
}
