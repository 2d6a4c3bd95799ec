//! A local cluster that ends with its owner.

use std::ops::{Deref, DerefMut};
use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::{ClusterOptions, LocalCluster};

/// The number of lines of each node's log that a failing test prints.
const LOG_TAIL_LINE_COUNT: usize = 40;

/// Kills its nodes and deletes its directory when it is dropped.
#[derive(Debug)]
pub struct TemporaryCluster {
    cluster: LocalCluster,
    _directory: TempDir,
}

impl TemporaryCluster {
    /// Creates a cluster in a new temporary directory, and starts nothing.
    pub fn create(binary: &Path, options: &ClusterOptions) -> Result<Self> {
        let directory =
            TempDir::with_prefix("piecelog-").context("cannot create a temporary directory")?;
        let mut cluster = LocalCluster::create(binary, directory.path(), options)?;
        cluster.is_detached = false;
        Ok(Self { cluster, _directory: directory })
    }

    /// Creates a cluster, starts it and waits until writes are possible.
    pub fn start(binary: &Path, options: &ClusterOptions) -> Result<Self> {
        let mut temporary = Self::create(binary, options)?;
        temporary.cluster.start()?;
        Ok(temporary)
    }
}

impl Deref for TemporaryCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TemporaryCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        if let Err(error) = self.kill() {
            eprintln!("cannot kill the nodes in {:?}: {error:#}", self.directory());
        }
        if std::thread::panicking() {
            for node in self.nodes() {
                eprintln!("log of {}:\n{}", node.name, node.read_log_tail(LOG_TAIL_LINE_COUNT));
            }
        }
    }
}
