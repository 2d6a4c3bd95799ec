//! The client of piecelog, on which the CLI, the mount and the language bindings are built.
//!
//! A [`Client`] opens a [`File`]. Each write uploads its data as pieces, commits a record and
//! returns a version. Each read returns exactly one version, and a [`Snapshot`] keeps one readable.
//! The [`blocking`] module offers the same operations without an asynchronous runtime.
//!
//! Any future may be dropped. A write whose future is dropped appears whole or not at all.

pub mod blocking;
mod client;
mod commit_recovery;
mod config;
mod file;
mod hedge;
mod holes;
mod lease;
mod locks;
mod namespace;
mod namespace_cache;
mod observations;
mod observed_versions;
mod options;
mod path_resolution;
mod path_versions;
mod peers;
mod placement;
mod publication;
mod quotas;
mod read;
mod session;
mod trash;
mod trash_restoration;
mod trees;
mod upload_window;
mod write;
mod write_back;

pub use bytes::{BufMut, Bytes};
pub use client::Client;
pub use commit_recovery::CommitId;
pub use config::{CONFIG_FILE_NAME, find_config_path, get_default_cluster_directory, load_config};
pub use file::File;
pub use holes::HoleFinder;
pub use lease::classify_failed_change;
pub use locks::{LockHolder, RangeRequest, RequiredLocks, SavedHolder};
pub use namespace::{DirectoryEntry, NamespaceWatch};
pub use namespace_cache::NamespaceCache;
pub use observations::Observations;
pub use options::{ClientOptions, MAX_TIMEOUT, describe_current_process, get_host_name};
pub use piecelog_proto::cluster::RetentionPolicy;
pub use piecelog_proto::directory_tags::{DirectoryTag, TaggedContent, TaggedEntry, TreeKey};
pub use piecelog_proto::log::locks::{Lock, LockKind, LockMode};
pub use piecelog_proto::log::{CommitResult, FileStatus, VersionSelector};
pub use piecelog_proto::namespace::{
    EntryKey, EntryKind, Inode, InodeChange, Location, NamespaceEvent, WatchResult,
};
pub use piecelog_proto::publication::{ChangeKind, NewTag, ReachedVersion, Tag, VersionSummary};
pub use piecelog_proto::quota::{QuotaLimits, QuotaStatus};
pub use piecelog_proto::selector::parse_selector;
pub use piecelog_proto::trash::{TrashEntry, TrashPolicy};
pub use piecelog_proto::{
    ByteRange, Error, ErrorKind, FileId, FileKey, GroupId, InodeId, Result, StridedRange, Version,
};
pub use piecelog_rpc::ClusterAccess;
pub use piecelog_runtime::Environment;
pub use publication::Watch;
pub use read::{ReadResult, Scan, Snapshot};
pub use trees::{DifferenceKind, TaggedTree, TreeDifference};
pub use write::{
    AppendResult, StagedData, Transaction, TransactionMode, WriteData, WriteRange, count_rows,
};
pub use write_back::{BufferedFile, MAX_BUFFERED_CALL_BYTES, WriteBackStatistics};
