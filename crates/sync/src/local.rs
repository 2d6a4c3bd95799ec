//! A local directory, as a source and as a target.
//!
//! The latest versions are ordinary files. The archive in the directory has the tagged versions,
//! and the attributes that the files cannot or must not have.

mod attributes;
mod backup;
mod content;
mod directory;
mod journal;
mod mounts;
mod scan;
mod source;
mod target;
mod writer;

pub use self::directory::{Directory, skip_missing};
pub use self::mounts::{
    find_mounted_ancestor, is_within_local_directory, list_mounted_directories,
};
pub use self::source::LocalSource;
pub use self::target::LocalTarget;
