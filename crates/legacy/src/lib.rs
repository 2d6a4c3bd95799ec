//! Converts the stored values of formats 1 to 3 to format 4.
//!
//! Those formats are positional. This crate decodes a value into a frozen copy of its type, and
//! encodes that with tagged fields, which the current type then decodes by name.
//!
//! The order and the types of the fields and variants here must never change. Their `Serialize`
//! side may: it must produce what the current type accepts.

mod common;
mod control_files;
mod index_block;
mod layout;
mod log_command;
mod log_snapshot;
mod map;
mod namespace;
mod root;

use piecelog_proto::codec::{self, DecodeError, compact};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A kind of stored value. The control files are named after their values.
#[derive(Clone, Copy, Debug)]
pub enum ValueKind {
    LogCommand,
    LogSnapshotItem,
    RootCommand,
    RootSnapshotChunk,
    Label,
    Identity,
    CachedMap,
    AddressRecord,
    ConflictRecord,
    GenerationFile,
}

impl ValueKind {
    /// Removes a value of format 1 to 3 from the start of `bytes`, and returns its tagged encoding.
    pub fn convert_value(self, bytes: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        match self {
            Self::LogCommand => convert::<log_command::Command>(bytes),
            Self::LogSnapshotItem => convert::<log_snapshot::Item>(bytes),
            Self::RootCommand => convert::<root::RootCommand>(bytes),
            Self::RootSnapshotChunk => convert::<root::SnapshotChunk>(bytes),
            Self::Label => convert::<control_files::Label>(bytes),
            Self::Identity => convert::<control_files::Identity>(bytes),
            Self::CachedMap => convert::<control_files::CachedMap>(bytes),
            Self::AddressRecord => convert::<control_files::AddressRecord>(bytes),
            Self::ConflictRecord => convert::<control_files::ConflictRecord>(bytes),
            Self::GenerationFile => convert::<control_files::GenerationFile>(bytes),
        }
    }

    /// Removes a command or a snapshot record of any format from the start of `bytes`.
    pub fn take_record<T: DeserializeOwned>(self, bytes: &mut &[u8]) -> Result<T, DecodeError> {
        if is_legacy_record(bytes) {
            codec::decode(&self.convert_value(bytes)?)
        } else {
            codec::take(bytes)
        }
    }
}

/// Returns whether `bytes` start with a command or a snapshot record of format 1 to 3.
///
/// All of these are enums. The positional encoding starts with a variant index below 32, and the
/// tagged one with the header of a CBOR text string or map, which is at least 0x60.
pub fn is_legacy_record(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|&byte| byte < 0x60)
}

fn convert<T: Serialize + DeserializeOwned>(bytes: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
    compact::take::<T>(bytes).map(|value| codec::encode(&value))
}
