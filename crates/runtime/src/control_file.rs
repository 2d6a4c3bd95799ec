//! Small files that hold one value and are replaced atomically.
//!
//! Layout: an 8-byte magic number, the format version (u32), the tagged encoding of the value,
//! and the CRC32C (u32) of everything before it. Integers are little-endian.

use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::path::Path;

use piecelog_proto::checksum::compute_checksum;
use piecelog_proto::codec::{self, DecodeError};
use piecelog_proto::{FORMAT_VERSION, MIN_FORMAT_VERSION};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{FileSystem, OpenMode};

/// A value that is stored in a control file.
pub trait ControlValue: Serialize + DeserializeOwned {
    const MAGIC: [u8; 8];

    /// Removes a value of format 1 to 3 from the start of `body`, and returns its tagged encoding.
    fn convert_legacy_value(_body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        Err(DecodeError::new("the file did not exist before format version 4"))
    }
}

/// Durably replaces the file at `path`. Calls for one path must not overlap.
pub async fn write_control_file<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
    value: &T,
) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let file = file_system.open_file(&temporary_path, OpenMode::Create).await?;
    file.set_length(0).await?;
    file.write_and_sync_at(0, vec![encode_content(value).into()]).await?;
    file_system.rename_file(&temporary_path, path).await?;
    file_system.sync_directory(path.parent().expect("a control file is in a directory")).await
}

/// Replaces the existing file at `path`, unless it has that content. On a full disk it overwrites
/// the file in place, which works within its last block, but a power loss may then damage it.
pub async fn overwrite_control_file<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
    value: &T,
) -> io::Result<()> {
    let (file, content) =
        (file_system.open_file(path, OpenMode::Existing).await?, encode_content(value));
    if file.read_at(0, file.get_metadata().await?.length as usize).await? == content {
        return Ok(());
    }
    match write_control_file(file_system, path, value).await {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
            file.set_length(content.len() as u64).await?;
            file.write_and_sync_at(0, vec![content.into()]).await
        }
        result => result,
    }
}

/// Returns `None` if the file does not exist. Damage gives `InvalidData`, and a later format
/// version gives `Unsupported`.
pub async fn read_control_file<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<Option<T>> {
    read_with_mode(file_system, path, OpenMode::Existing).await
}

/// Like [`read_control_file`], but reads the device instead of the page cache.
pub async fn read_uncached_control_file<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<Option<T>> {
    read_with_mode(file_system, path, OpenMode::Uncached).await
}

async fn read_with_mode<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
    mode: OpenMode,
) -> io::Result<Option<T>> {
    let file = match file_system.open_file(path, mode).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    let content = file.read_at(0, file.get_metadata().await?.length as usize).await?;
    decode_content(&content)
        .map(Some)
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

fn encode_content<T: ControlValue>(value: &T) -> Vec<u8> {
    let mut content = T::MAGIC.to_vec();
    content.extend(MIN_FORMAT_VERSION.to_le_bytes());
    codec::encode_into(value, &mut content);
    content.extend(compute_checksum(&content).to_le_bytes());
    content
}

fn decode_content<T: ControlValue>(content: &[u8]) -> io::Result<T> {
    let (version, mut body) = content
        .split_last_chunk()
        .filter(|(covered, checksum)| compute_checksum(covered) == u32::from_le_bytes(**checksum))
        .and_then(|(covered, _)| covered.strip_prefix(&T::MAGIC)?.split_first_chunk())
        .ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "checksum or magic number mismatch")
        })?;
    let version = u32::from_le_bytes(*version);
    if version > FORMAT_VERSION {
        let message = format!("format version {version} exceeds the supported {FORMAT_VERSION}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    let result = match version {
        MIN_FORMAT_VERSION.. => codec::decode(body),
        _ => T::convert_legacy_value(&mut body).and_then(|converted| codec::decode(&converted)),
    };
    result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    #[derive(Debug, PartialEq, Serialize, serde::Deserialize)]
    struct Name(String);

    impl ControlValue for Name {
        const MAGIC: [u8; 8] = *b"TESTNAME";
    }

    #[tokio::test]
    async fn the_last_written_value_is_read() {
        let environment = Environment::from_current_runtime();
        let file_system = environment.file_system();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("name");
        assert_eq!(read_control_file::<Name>(file_system, &path).await.unwrap(), None);
        for value in [Name("a long first value".into()), Name("short".into())] {
            write_control_file(file_system, &path, &value).await.unwrap();
            assert_eq!(read_control_file(file_system, &path).await.unwrap(), Some(value));
        }
    }

    #[test]
    fn every_bit_flip_and_truncation_is_detected() {
        let content = encode_content(&Name("value".into()));
        for index in 0..content.len() {
            let mut damaged = content.clone();
            damaged[index] ^= 1;
            for input in [&damaged[..], &content[..index]] {
                let error = decode_content::<Name>(input).unwrap_err();
                assert_eq!(error.kind(), io::ErrorKind::InvalidData);
            }
        }
    }
}
