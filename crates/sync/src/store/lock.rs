//! Admits one pass from a source to a directory in a store.
//!
//! The lock is a file, which a later pass replaces, so that none waits for a killed one. Each change of
//! the namespace requires the file of its pass. [`super::claim`] stops the commits of an earlier pass.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use piecelog_client::{Client, ErrorKind, Inode, InodeId, Location};
use piecelog_proto::namespace::{
    AttributeChanges, ChangeOptions, ExpectedEntry, NamespaceChange, Precondition,
};
use piecelog_proto::path::{SYNC_NAME_PREFIX, format_temporary_name};
use tokio::time::{Instant, sleep};

use super::locate_entry;
use crate::content::TargetTaken;
use crate::pass::Pass;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub struct TargetLock<'a> {
    pub client: &'a Client,
    pub top: InodeId,
    location: Location,
    /// The file is removed under this name, which bypasses the trash.
    temporary_location: Location,
    file: InodeId,
}

pub fn format_lock_name(pass: &Pass) -> String {
    format!("{SYNC_NAME_PREFIX}{:016x}.lock", pass.hash_source_name())
}

impl<'a> TargetLock<'a> {
    /// Takes the lock from its holder, unless that releases it within `wait_timeout`.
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
            Self { client, top, location, temporary_location, file }
        };
        let deadline = Instant::now() + wait_timeout;
        for _ in 0..2 {
            while let Some(file) = find_file(client, &location).await? {
                if Instant::now() >= deadline {
                    attach_file(file).remove_file().await?;
                    break;
                }
                sleep(POLL_INTERVAL).await;
            }
            let change =
                NamespaceChange::CreateFile { location: location.clone(), exist_ok: false };
            let options = ChangeOptions { creation_mode: Some(0o600), ..Default::default() };
            match client.change_namespace_if(change, options).await {
                Err(error) if error.kind == ErrorKind::AlreadyExists => {}
                file => return Ok(attach_file(file?.id)),
            }
        }
        bail!(TargetTaken)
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
        ensure!(find_file(self.client, &self.location).await? == Some(self.file), TargetTaken);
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

async fn find_file(client: &Client, location: &Location) -> Result<Option<InodeId>> {
    match client.resolve_location(location, false).await {
        Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
        resolved => Ok(Some(resolved?.inode.id)),
    }
}
