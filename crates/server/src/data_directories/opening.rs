//! Opens the data directories concurrently, and lets a node start without those that hang.
//!
//! The node waits for every directory until one has an identity. Taking a new identity instead would
//! declare all data of the old one lost, although its disk may only be late.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use piecelog_rpc::ClusterRouter;
use piecelog_runtime::{Environment, Task};
use piecelog_storage::{is_disk_failure, report_slow_opening};
use piecelog_storage_service::StoreDirectory;
use tokio::time::timeout;

use super::{DataDirectories, IDENTITY_FILE, LockedDirectory, check_label, lock_directory};
use crate::{NodeConfig, NodeError};

const OPENING_TIMEOUT: Duration = Duration::from_secs(15);

type Opening = Task<Result<LockedDirectory, NodeError>>;

/// A directory that the node starts without.
pub(super) struct UnopenedDirectory {
    pub(super) path: PathBuf,
    /// The error of a disk that has failed, or the opening that continues on a disk that hangs.
    pub(super) opening: io::Result<Opening>,
}

/// Returns at least one open directory. The open directories have the order of `config`.
pub(super) async fn open_directories(
    environment: &Environment,
    config: &NodeConfig,
) -> Result<(Vec<LockedDirectory>, Vec<UnopenedDirectory>), NodeError> {
    let paths = &config.data_directories;
    let mut tasks = Vec::from_iter(paths.iter().map(|path| {
        let (inner_environment, path, config) = (environment.clone(), path.clone(), config.clone());
        environment.spawn(async move {
            report_slow_opening(&path, open_directory(&inner_environment, &path, &config)).await
        })
    }));
    let mut results = Vec::from_iter(paths.iter().map(|_| None));
    let mut openings = FuturesUnordered::from_iter(
        tasks.iter_mut().enumerate().map(|(index, task)| task.map(move |result| (index, result))),
    );
    let (mut has_identity, mut failure_count) = (false, 0);
    loop {
        let (index, result) = match timeout(OPENING_TIMEOUT, openings.next()).await {
            Ok(Some(opened)) => opened,
            Err(_) if !has_identity => continue,
            Ok(None) | Err(_) => break,
        };
        failure_count += usize::from(result.is_err());
        has_identity |= result.as_ref().is_ok_and(|directory| directory.has_identity);
        results[index] = Some(match result {
            Err(NodeError::Disk(error))
                if failure_count < paths.len() && is_disk_failure(&error) =>
            {
                Err(error)
            }
            result => Ok(result?),
        });
    }
    drop(openings);
    let (mut directories, mut unopened_directories) = (Vec::new(), Vec::new());
    for ((path, task), result) in paths.iter().cloned().zip(tasks).zip(results) {
        match result {
            Some(Ok(directory)) => directories.push(directory),
            Some(Err(error)) => {
                unopened_directories.push(UnopenedDirectory { path, opening: Err(error) })
            }
            None => unopened_directories.push(UnopenedDirectory { path, opening: Ok(task) }),
        }
    }
    Ok((directories, unopened_directories))
}

async fn open_directory(
    environment: &Environment,
    path: &Path,
    config: &NodeConfig,
) -> Result<LockedDirectory, NodeError> {
    let file_system = environment.file_system();
    let lock = lock_directory(file_system, path).await?;
    let label = check_label(file_system, path, config).await?;
    let has_identity = file_system.list_directory(path).await?.contains(&IDENTITY_FILE.into());
    Ok(LockedDirectory { path: path.into(), label, has_identity, _lock: lock })
}

impl DataDirectories {
    /// Passes the unopened directories to the piece store, which uses one once it works and belongs
    /// to the cluster of `router`.
    pub(crate) fn take_unopened_directories(
        self: &Arc<Self>,
        router: &ClusterRouter,
    ) -> Vec<StoreDirectory> {
        let convert_directory = |UnopenedDirectory { path, opening }| {
            let (directories, router) = (self.clone(), router.clone());
            let preparation = async move {
                let result = directories.finish_opening(opening?, router).await;
                result.map_err(io::Error::other)
            };
            StoreDirectory { path, preparation: preparation.boxed() }
        };
        self.unopened_directories.lock().drain(..).map(convert_directory).collect()
    }

    async fn finish_opening(
        &self,
        opening: Opening,
        router: ClusterRouter,
    ) -> Result<(), NodeError> {
        let directory = opening.await?;
        router.subscribe_map().wait_for(|map| map.version > 0).await.map(drop).ok();
        self.claim_directory(&directory, router.get_map().formation_id).await?;
        self.late_directories.lock().push(directory);
        Ok(())
    }
}
