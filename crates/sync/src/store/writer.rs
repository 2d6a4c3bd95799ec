//! Commits versions to the copy of a file in a store, and keeps its marker true at every instant.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use piecelog_client::{Client, ErrorKind, File, Snapshot, Transaction, TransactionMode, Version};
use tokio::sync::Mutex;

use super::content::select_version;
use super::marker::Marker;
use crate::content::{Content, Patch, Writer};
use crate::mirror::OVERWRITE_HINT;

pub struct FileCopy<'a> {
    pub client: &'a Client,
    pub file: File,
    /// Whether the file has only its temporary path, where no reader sees it.
    pub is_staged: bool,
    pub marker: RefCell<Marker>,
    pub saved_marker: RefCell<Option<Marker>>,
    /// The latest version at the target, and its size.
    pub head: Cell<(u64, u64)>,
}

impl FileCopy<'_> {
    pub fn get_head_version(&self) -> u64 {
        self.head.get().0
    }

    pub async fn save_marker(&self) -> Result<()> {
        let marker = self.marker.borrow().clone();
        if self.saved_marker.borrow().as_ref() != Some(&marker) {
            marker.save(self.client).await?;
            self.saved_marker.replace(Some(marker));
        }
        Ok(())
    }

    pub async fn pin_head(&self) -> Result<Snapshot> {
        Ok(self.file.pin(select_version(self.get_head_version())).await?)
    }

    /// Runs `commit`, and fails unless it creates the version after the head.
    pub async fn advance_head(
        &self,
        commit: impl Future<Output = piecelog_client::Result<Version>>,
    ) -> Result<Snapshot> {
        let head_version = self.get_head_version();
        let check_head = |version: u64| {
            ensure!(
                version == head_version,
                "another client has written version {version} of the target; {OVERWRITE_HINT}"
            );
            Ok(())
        };
        let earlier_max_version = self.marker.borrow().max_version;
        self.marker.borrow_mut().max_version = head_version + 1;
        if !self.is_staged {
            check_head(self.file.stat().await?.version.0)?;
            self.save_marker().await?;
        }
        let result = commit.await;
        let is_head_unclaimed = match &result {
            Ok(version) => version.0 != head_version + 1,
            Err(error) => error.kind != ErrorKind::OutcomeUnknown,
        };
        if is_head_unclaimed && !self.is_staged {
            // The version after the head belongs to whoever writes it.
            self.marker.borrow_mut().max_version = earlier_max_version;
            self.save_marker().await?;
        }
        let version = result?.0;
        check_head(version - 1)?;
        let snapshot = self.file.pin(select_version(version)).await?;
        self.head.set((version, snapshot.size()));
        Ok(snapshot)
    }
}

pub struct VersionWriter<'a> {
    copy: &'a FileCopy<'a>,
    source_version: u64,
    /// Whether the next commit discards the content of the head.
    is_replacement: Cell<bool>,
    transaction: Mutex<Option<Transaction>>,
    written_end: Cell<u64>,
}

impl<'a> VersionWriter<'a> {
    pub fn new(copy: &'a FileCopy<'a>, source_version: u64, has_base: bool) -> Self {
        let is_replacement = Cell::new(!has_base && copy.head.get().1 > 0);
        let (transaction, written_end) = Default::default();
        Self { copy, source_version, is_replacement, transaction, written_end }
    }

    fn begin_transaction(&self) -> Transaction {
        let (version, size) = self.copy.head.get();
        self.copy.file.begin_transaction(match self.is_replacement.get() || size == 0 {
            true => TransactionMode::Replace,
            false => TransactionMode::WriteIfUnchangedSince(Version(version)),
        })
    }
}

#[async_trait(?Send)]
impl Writer for VersionWriter<'_> {
    fn supports_checkpoints(&self) -> bool {
        self.copy.is_staged
    }

    async fn write_patch(&self, patch: Patch) -> Result<()> {
        let (offset, data) = patch.last().context("the patch is empty")?;
        self.written_end.set(self.written_end.get().max(offset + data.len() as u64));
        let mut transaction = self.transaction.lock().await;
        Ok(transaction.get_or_insert_with(|| self.begin_transaction()).writev(patch).await?)
    }

    async fn commit_patches(&self, size: u64) -> Result<Arc<dyn Content>> {
        let (transaction, head_size) =
            (self.transaction.lock().await.take(), self.copy.head.get().1);
        let is_replacement = self.is_replacement.get();
        if transaction.is_none() && !is_replacement && size == head_size {
            return Ok(Arc::new(self.copy.pin_head().await?));
        }
        let mut transaction = transaction.unwrap_or_else(|| self.begin_transaction());
        if is_replacement || head_size == 0 {
            transaction.extend_size(size)?;
        } else if size > head_size.max(self.written_end.get()) {
            // A truncation would be a second version.
            transaction.write(size - 1, Bytes::from_static(&[0])).await?;
        }
        self.is_replacement.set(false);
        let commit = async { Ok(transaction.commit().await?.version) };
        Ok(Arc::new(self.copy.advance_head(commit).await?))
    }

    async fn record_checkpoint(&self, size: u64) -> Result<()> {
        self.copy.marker.borrow_mut().checkpoint = Some((self.source_version, size));
        self.copy.save_marker().await
    }
}
