//! Admits one pass from a source to a directory in a store.
//!
//! The lock is a file, whose access time is the heartbeat of its holder. A later pass replaces a file
//! without heartbeats, so that none waits long for a killed holder. Each change of
//! the namespace requires the file of its pass. [`super::claim`] stops the commits of an earlier pass.

use std::time::Duration;

use anyhow::{Result, ensure};
use piecelog_client::{Client, ErrorKind, Inode, InodeId, Location};
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, NamespaceChange, Precondition,
};
use piecelog_proto::path::{SYNC_NAME_PREFIX, format_temporary_name};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::locate_entry;
use crate::content::TargetTaken;
use crate::pass::Pass;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

pub struct TargetLock<'a> {
    pub client: &'a Client,
    pub top: InodeId,
    location: Location,
    /// The file is removed under this name, which bypasses the trash.
    temporary_location: Location,
    file: InodeId,
    /// Dropping it stops the heartbeats.
    heartbeat_task: JoinSet<()>,
}

pub fn format_lock_name(pass: &Pass) -> String {
    format!("{SYNC_NAME_PREFIX}{:016x}.lock", pass.hash_source_name())
}

impl<'a> TargetLock<'a> {
    /// Waits for the release of the lock. Takes it from a holder that sends no heartbeat for
    /// `HEARTBEAT_TIMEOUT`, or that has sent none at all after `wait_timeout`.
    pub async fn acquire(
        pass: &Pass,
        client: &'a Client,
        top: InodeId,
        wait_timeout: Duration,
    ) -> Result<Self> {
        let location = locate_entry(top, &format_lock_name(pass))?;
        let temporary_name = format_temporary_name(u128::from(pass.hash_source_name()) << 64);
        let temporary_location = locate_entry(top, &temporary_name)?;
        let attach_file = |file| {
            let (location, temporary_location) = (location.clone(), temporary_location.clone());
            Self { client, top, location, temporary_location, file, heartbeat_task: JoinSet::new() }
        };
        let (mut wait_timeout, mut last_state, mut last_change_time) =
            (wait_timeout, None, Instant::now());
        loop {
            while let Some(file) = find_file(client, &location).await? {
                let state = Some((file.id, file.accessed_unix_ns));
                if state != last_state {
                    (last_state, last_change_time) = (state, Instant::now());
                }
                if file.accessed_unix_ns.is_some() {
                    wait_timeout = HEARTBEAT_TIMEOUT;
                }
                if last_change_time.elapsed() >= wait_timeout {
                    attach_file(file.id).remove_file().await?;
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
            let change =
                NamespaceChange::CreateFile { location: location.clone(), exist_ok: false };
            let options = ChangeOptions { creation_mode: Some(0o600), ..Default::default() };
            match client.change_namespace_if(change, options).await {
                Err(error) if error.kind == ErrorKind::AlreadyExists => {
                    wait_timeout = HEARTBEAT_TIMEOUT;
                }
                file => {
                    let mut lock = attach_file(file?.id);
                    lock.heartbeat_task.spawn(send_heartbeats(client.clone(), lock.file));
                    return Ok(lock);
                }
            }
        }
    }

    /// Fails with [`TargetTaken`] if another pass has taken the lock.
    pub async fn release(&self) -> Result<()> {
        let modified = self.client.resolve_location(&self.top.into(), false).await?.inode.modified;
        ensure!(self.remove_file().await?, TargetTaken);
        let changes = AttributeChanges { modified: Some(modified), ..Default::default() };
        let change = NamespaceChange::SetAttributes { location: self.top.into(), changes };
        Ok(self.client.change_namespace(change).await.map(drop)?)
    }

    /// Precedes a request that can have no precondition.
    pub async fn confirm_held(&self) -> Result<()> {
        let file = find_file(self.client, &self.location).await?;
        ensure!(file.is_some_and(|file| file.id == self.file), TargetTaken);
        Ok(())
    }

    pub async fn change_namespace(
        &self,
        change: NamespaceChange,
    ) -> piecelog_client::Result<Inode> {
        self.change_namespace_if(change, ChangeOptions::default()).await
    }

    pub async fn change_namespace_if(
        &self,
        change: NamespaceChange,
        mut options: ChangeOptions,
    ) -> piecelog_client::Result<Inode> {
        let (location, expected) = (self.location.clone(), ExpectedEntry::Inode(self.file));
        options.preconditions.insert(0, Precondition { location, expected });
        self.client.change_namespace_if(change, options).await
    }

    /// Returns false if the lock has another file or none.
    async fn remove_file(&self) -> Result<bool> {
        let location = self.temporary_location.clone();
        let (source, target) = (self.location.clone(), location.clone());
        match self.change_namespace(NamespaceChange::Rename { source, target, replace: true }).await
        {
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound) => {
                return Ok(false);
            }
            result => result?,
        };
        match self.client.change_namespace(NamespaceChange::Remove { location }).await {
            Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(true),
        }
    }
}

async fn send_heartbeats(client: Client, file: InodeId) {
    for heartbeat_count in 1.. {
        sleep(HEARTBEAT_INTERVAL).await;
        let changes =
            AttributeChanges { accessed_unix_ns: Some(heartbeat_count), ..Default::default() };
        let change = NamespaceChange::SetAttributes { location: file.into(), changes };
        // After a failure, another pass may take the lock, which the preconditions detect.
        let _ = client.change_namespace(change).await;
    }
}

async fn find_file(client: &Client, location: &Location) -> Result<Option<Inode>> {
    match client.resolve_location(location, false).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        resolved => Ok(Some(resolved?.inode)),
    }
}
