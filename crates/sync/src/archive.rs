//! An archive: one manifest, and the immutable objects to which it refers. `README.md` has the format.

mod bucket;
mod collection;
mod content;
mod directory_bucket;
mod manifest;
mod merge;
mod s3_bucket;
mod update;
mod writer;

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::{Context, Result};
use async_trait::async_trait;

use self::bucket::Bucket;
pub use self::bucket::MANIFEST_NAME;
pub use self::collection::CollectionSchedule;
use self::content::ArchiveContent;
pub use self::directory_bucket::DirectoryBucket;
use self::manifest::{Manifest, read_tree};
pub use self::s3_bucket::{S3Bucket, S3Options};
pub use self::update::ArchiveUpdate;
use crate::content::{Content, Source, Target, TargetUpdate};
use crate::pass::Pass;
use crate::tree::{Identity, Tree, is_backup_path};

/// The state of an archive at one instant.
#[derive(Clone)]
pub struct Archive {
    bucket: Arc<dyn Bucket>,
    manifest: Arc<Manifest>,
}

impl Archive {
    /// Returns `None` if no pass has published a tree.
    pub async fn load(bucket: Arc<dyn Bucket>) -> Result<Option<Self>> {
        let manifest =
            Manifest::load(&bucket).await?.filter(|(manifest, _)| manifest.is_published());
        Ok(manifest.map(|(manifest, _)| Self { bucket, manifest: manifest.into() }))
    }

    pub fn get_tree(&self) -> &Tree {
        &self.manifest.tree
    }

    /// Returns whether the archive keeps the entry `path` only because of the tags of a replaced inode.
    pub fn is_replaced(&self, path: &str, identity: Identity) -> bool {
        let replaced = self.manifest.replaced.as_ref();
        is_backup_path(path) && replaced.is_none_or(|replaced| replaced.contains(&identity))
    }

    pub fn has_content(&self, identity: Identity, version: u64) -> bool {
        self.manifest.get_content(identity, version).is_some()
    }

    pub fn get_content_size(&self, identity: Identity, version: u64) -> Option<u64> {
        self.manifest.get_content(identity, version).map(|record| record.size)
    }

    pub async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree> {
        let object = self.manifest.get_tagged_tree(directory, version);
        read_tree(&self.bucket, object.context("the archive lacks the tree of this tag")?).await
    }

    pub async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        let record = self.manifest.get_content(identity, version);
        let record = record.with_context(|| format!("the archive lacks version {version}"))?;
        let versions = self.manifest.contents[&identity].clone();
        Ok(Arc::new(ArchiveContent::open(&self.bucket, record, versions).await?))
    }
}

/// An archive that has every version itself, as a source or a target.
pub struct CompleteArchive {
    bucket: Arc<dyn Bucket>,
    scanned: RefCell<Option<Archive>>,
    collection: CollectionSchedule,
}

impl CompleteArchive {
    pub fn new(bucket: Arc<dyn Bucket>) -> Self {
        Self { bucket, scanned: RefCell::default(), collection: CollectionSchedule::default() }
    }

    async fn load_archive(&self) -> Result<Archive> {
        let archive = Archive::load(self.bucket.clone()).await?;
        archive.context("it has no archive that `piecelog sync` has completed")
    }

    fn get_scanned(&self) -> Result<Archive> {
        self.scanned.borrow().clone().context("the source has not been scanned")
    }
}

#[async_trait(?Send)]
impl Source for CompleteArchive {
    async fn check_top(&self) -> Result<()> {
        if self.scanned.borrow().is_none() {
            self.load_archive().await?;
        }
        Ok(())
    }

    async fn scan_tree(&self, _: &Pass) -> Result<Tree> {
        let archive = self.load_archive().await?;
        self.scanned.replace(Some(archive.clone()));
        Ok(archive.get_tree().clone())
    }

    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree> {
        self.get_scanned()?.load_tagged_tree(directory, version).await
    }

    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        self.get_scanned()?.open_content(identity, version).await
    }
}

#[async_trait(?Send)]
impl Target for CompleteArchive {
    async fn begin_update<'a>(&'a self, pass: &'a Pass) -> Result<Box<dyn TargetUpdate + 'a>> {
        Ok(Box::new(ArchiveUpdate::begin(pass, self.bucket.clone(), true, &self.collection).await?))
    }
}
