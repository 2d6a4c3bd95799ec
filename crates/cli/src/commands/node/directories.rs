//! Keeps the location of a node's data independent of the working directory of its process.
//!
//! A node that finds an empty directory takes a new identity, and so loses its Raft logs.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

/// Returns the absolute form of a directory on the command line.
pub fn parse_directory(text: &str) -> Result<PathBuf> {
    ensure!(
        !text.starts_with(['~', '$']),
        "directory {text:?} begins with a ~ or a variable that no shell has expanded; give an \
         absolute path"
    );
    Ok(std::path::absolute(text)?)
}

/// Accepts a relative path in a node's file only where an earlier start has created the directory.
pub fn check_configured_directory(directory: &Path) -> Result<()> {
    ensure!(
        directory.is_absolute() || directory.is_dir(),
        "data directory {directory:?} is relative, and does not exist in the working directory \
         {:?}; give an absolute path in data_directories, where ~ and variables are not expanded",
        std::env::current_dir().unwrap_or_default()
    );
    Ok(())
}
