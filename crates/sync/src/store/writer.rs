//! Commits versions to the copy of a file in a store, and keeps its marker true at every instant.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytes::Bytes;
use piecelog_client::{
    ErrorKind, File, Snapshot, Transaction, TransactionMode, Version, VersionSelector,
};
use piecelog_proto::publication::ChangeKind;
use tokio::sync::Mutex;
use twox_hash::XxHash3_64;

use super::claim::{Claim, MAX_SAMPLE_BYTES, is_modified, is_successor};
use super::content::select_version;
use super::lock::TargetLock;
use super::marker::Marker;
use crate::content::{Content, Patch, Writer};
use crate::mirror::OVERWRITE_HINT;

pub struct FileCopy<'a> {
    pub lock: &'a TargetLock<'a>,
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
            marker.save(self.lock).await?;
            self.saved_marker.replace(Some(marker));
        }
        Ok(())
    }

    pub async fn pin_head(&self) -> Result<Snapshot> {
        Ok(self.file.pin(select_version(self.get_head_version())).await?)
    }

    /// Fences the commit that an interrupted pass has claimed. Returns the former head if the new one
    /// has its content.
    pub async fn settle_claim(&self) -> Result<Option<u64>> {
        let head_version = self.get_head_version();
        let marker = {
            let marker = &mut *self.marker.borrow_mut();
            let Some(claim) = &mut marker.claim else { return Ok(None) };
            (claim.is_fencing, marker.max_version) = (true, head_version);
            marker.clone()
        };
        self.save_marker().await?;
        let version = self.file.restore(VersionSelector::Latest, true).await?.0;
        check_head(!is_modified(&self.file, &marker, version).await?)?;
        self.adopt_head(version).await?;
        Ok(is_successor(&self.file, head_version, version).await?.then_some(head_version))
    }

    /// Runs `commit`, which `claim` describes, and fails unless it creates the version after the head.
    pub async fn advance_head(
        &self,
        claim: Claim,
        commit: impl Future<Output = piecelog_client::Result<Version>>,
    ) -> Result<Snapshot> {
        let head_version = self.get_head_version();
        if !self.is_staged {
            check_head(self.file.stat().await?.version.0 == head_version)?;
            self.record_claim(head_version, Some(claim));
            self.save_marker().await?;
        }
        let result = commit.await;
        if !self.is_staged
            && result.as_ref().is_err_and(|error| error.kind != ErrorKind::OutcomeUnknown)
        {
            self.record_claim(head_version, None);
            self.save_marker().await?;
        }
        let version = result?.0;
        let is_own = is_successor(&self.file, head_version, version).await?;
        // A replacement has no condition, so only a restore can keep the other client's write.
        if !is_own && self.file.stat().await?.version.0 == version {
            for summary in self.file.list_versions(Some(Version(version)), 1).await? {
                self.file.restore(select_version(summary.version.0), false).await?;
            }
        }
        check_head(is_own)?;
        self.adopt_head(version).await
    }

    fn record_claim(&self, max_version: u64, claim: Option<Claim>) {
        let mut marker = self.marker.borrow_mut();
        (marker.max_version, marker.claim) = (max_version, claim);
    }

    async fn adopt_head(&self, version: u64) -> Result<Snapshot> {
        let snapshot = self.file.pin(select_version(version)).await?;
        self.record_claim(version, None);
        self.head.set((version, snapshot.size()));
        Ok(snapshot)
    }
}

fn check_head(is_own: bool) -> Result<()> {
    ensure!(is_own, "another client has written to the target during the copy; {OVERWRITE_HINT}");
    Ok(())
}

pub struct VersionWriter<'a> {
    copy: &'a FileCopy<'a>,
    source_version: u64,
    /// Whether the next commit discards the content of the head.
    is_replacement: Cell<bool>,
    transaction: Mutex<Option<Transaction>>,
    written_end: Cell<u64>,
    /// Describes the writes of `transaction`.
    claim: RefCell<Claim>,
}

impl<'a> VersionWriter<'a> {
    pub fn new(copy: &'a FileCopy<'a>, source_version: u64, has_base: bool) -> Self {
        let is_replacement = Cell::new(!has_base && copy.head.get().1 > 0);
        let (transaction, written_end) = Default::default();
        let claim = Claim::new(ChangeKind::Write, 0).into();
        Self { copy, source_version, is_replacement, transaction, written_end, claim }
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
        {
            let (mut claim, sample) =
                (self.claim.borrow_mut(), &data[..data.len().min(MAX_SAMPLE_BYTES)]);
            claim.written_bytes += patch.iter().map(|(_, data)| data.len() as u64).sum::<u64>();
            let range = *offset..offset + sample.len() as u64;
            claim.sample.get_or_insert_with(|| (range, XxHash3_64::oneshot(sample)));
        }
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
        let mut claim = Claim { size, ..self.claim.replace(Claim::new(ChangeKind::Write, 0)) };
        if is_replacement || head_size == 0 {
            claim.kind = ChangeKind::Replace;
            transaction.extend_size(size)?;
        } else if size > head_size.max(self.written_end.get()) {
            // A truncation would be a second version.
            transaction.write(size - 1, Bytes::from_static(&[0])).await?;
            claim.written_bytes += 1;
        }
        self.is_replacement.set(false);
        let commit = async { Ok(transaction.commit().await?.version) };
        Ok(Arc::new(self.copy.advance_head(claim, commit).await?))
    }

    async fn record_checkpoint(&self, size: u64) -> Result<()> {
        self.copy.marker.borrow_mut().checkpoint = Some((self.source_version, size));
        self.copy.save_marker().await
    }
}
