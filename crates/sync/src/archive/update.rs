//! One pass that writes to an archive: it adds the missing versions, and then publishes the tree.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use async_trait::async_trait;
use futures::{StreamExt, stream};
use tokio::sync::Mutex;

use super::bucket::{Bucket, ManifestTag, ObjectName, ObjectReference};
use super::collection::{CollectionSchedule, Damage};
use super::content::ArchiveContent;
use super::manifest::{ContentRecord, Manifest, read_tree};
use super::merge::merge_trees;
use super::writer::ArchiveWriter;
use crate::content::{Content, Source, TargetUpdate, run_blocking};
use crate::lineage::{CopiedVersion, Formation};
use crate::pass::{MAX_CONCURRENT_INODES, Pass};
use crate::transfer::{Base, Plan, run_transfer};
use crate::tree::{FileState, Identity, Kind, Tree, is_backup_path, join_path};

/// The manifest is saved during a pass at most this often, and for at most a tenth of the time.
const MIN_SAVE_INTERVAL: Duration = Duration::from_secs(1);

pub struct ArchiveUpdate<'a> {
    pass: &'a Pass,
    pub(super) bucket: Arc<dyn Bucket>,
    /// Without this, the archive has only tagged versions.
    stores_latest_versions: bool,
    collection: &'a CollectionSchedule,
    manifest: RefCell<Manifest>,
    /// The pass copies these again, if the source has them.
    damage: RefCell<Damage>,
    /// Of the stored manifest.
    manifest_tag: Mutex<Option<ManifestTag>>,
    is_changed: Cell<bool>,
    object_count: Cell<u64>,
    next_save_time: Cell<Instant>,
}

impl<'a> ArchiveUpdate<'a> {
    pub async fn begin(
        pass: &'a Pass,
        bucket: Arc<dyn Bucket>,
        stores_latest_versions: bool,
        collection: &'a CollectionSchedule,
    ) -> Result<Self> {
        let (manifest, tag) = Manifest::load(&bucket).await?.unzip();
        let mut manifest = manifest.unwrap_or_default();
        ensure!(
            tag.is_none() || manifest.source == pass.source_name || pass.options.overwrite,
            "it is the copy of another source, {:?}; use --overwrite to continue it from this one",
            manifest.source
        );
        let is_changed = Cell::new(manifest.source != pass.source_name);
        manifest.generation =
            manifest.generation.checked_add(1).context("the generation overflows")?;
        (manifest.source, manifest.nonce) = (pass.source_name.clone(), pass.nonce);
        Ok(Self {
            damage: collection.find_damage(&bucket, &manifest).await?.into(),
            pass,
            bucket,
            stores_latest_versions,
            collection,
            manifest: manifest.into(),
            manifest_tag: tag.into(),
            is_changed,
            object_count: Cell::new(0),
            next_save_time: Instant::now().into(),
        })
    }

    /// Adds the versions and the tagged trees of `tree` that the archive lacks.
    pub async fn copy_contents(
        &self,
        source: &dyn Source,
        tree: &Tree,
        formation: Option<Formation>,
    ) {
        if std::mem::replace(&mut self.manifest.borrow_mut().formation, formation) != formation {
            self.is_changed.set(true);
        }
        let tags = tree.list_tagged_directories().flat_map(|(path, directory, tags)| {
            tags.iter().map(move |(name, tag)| (tag.version, directory, path, name))
        });
        for (version, directory, path, name) in BTreeSet::from_iter(tags) {
            if !self.has_tagged_tree(directory, version) || !self.damage.borrow().is_empty() {
                let result = self.copy_tagged_tree(source, path, directory, version).await;
                self.pass.check_result(
                    path,
                    result.with_context(|| format!("cannot copy tag {name:?}")),
                );
            }
        }
        self.copy_files(source, "", tree, |file| self.list_versions(file)).await;
        let version_count = self.damage.borrow().len();
        if version_count > 0 {
            tracing::warn!(
                version_count,
                "the archive lacks objects of versions that were not copied again"
            );
        }
    }

    async fn copy_tagged_tree(
        &self,
        source: &dyn Source,
        path: &str,
        directory: Identity,
        version: u64,
    ) -> Result<()> {
        let tree = source.load_tagged_tree(directory, version).await?;
        tree.validate()?;
        self.copy_files(source, path, &tree, FileState::list_versions).await;
        ensure!(
            tree.list_file_versions()
                .all(|(identity, version)| self.has_content(identity, version)),
            "one of its entries was not copied"
        );
        if self.has_tagged_tree(directory, version) {
            return Ok(());
        }
        let object =
            ObjectReference::write_json(&self.bucket, self.allocate_object_name(), &tree).await?;
        let mut manifest = self.manifest.borrow_mut();
        manifest.tagged_trees.entry(directory).or_default().insert(version, object);
        if !self.damage.borrow_mut().remove(&(directory, version)) {
            manifest.count_tree(&tree, 1);
        }
        self.is_changed.set(true);
        Ok(())
    }

    /// Adds the versions that `list_versions` selects of the files in `tree`, which lies at `path`.
    async fn copy_files(
        &self,
        source: &dyn Source,
        path: &str,
        tree: &Tree,
        list_versions: impl Fn(&FileState) -> BTreeSet<u64>,
    ) {
        let copy_file = async |(identity, paths): (Identity, Vec<&str>)| {
            let versions = tree.nodes[&identity].get_file().map(&list_versions);
            for version in versions.into_iter().flatten() {
                if !self.has_content(identity, version) {
                    let result = self.copy_content(source, identity, version).await;
                    self.pass.check_result(&join_path(path, paths[0]), result);
                }
            }
        };
        stream::iter(tree.group_paths())
            .for_each_concurrent(MAX_CONCURRENT_INODES, copy_file)
            .await;
    }

    /// Returns a source that reads from this archive the versions that it has.
    pub fn cache_source<'b>(&'b self, source: &'b dyn Source) -> impl Source + use<'a, 'b> {
        CachedSource { update: self, source }
    }

    /// Replaces the manifest's tree with as much of `tree` as was copied. The `failed` inodes keep
    /// their earlier state.
    pub async fn publish_tree(&self, tree: &Tree, failed: &BTreeSet<Identity>) -> Result<()> {
        let merged =
            merge_trees(self.pass, &self.manifest.borrow().tree, self.select_copied(tree, failed));
        merged.validate()?;
        self.remove_untagged_trees(&merged).await?;
        self.report_lost_trees(&merged);
        // What a failed pass has copied is the base of the next one.
        let is_complete = !self.pass.has_failures();
        {
            let mut manifest = self.manifest.borrow_mut();
            for (identity, versions) in &mut manifest.contents {
                let file = merged.nodes.get(identity).and_then(|node| node.get_file());
                let used = file.map(|file| self.list_versions(file)).unwrap_or_default();
                let is_pending = !is_complete && tree.nodes.contains_key(identity);
                let newest = versions.keys().next_back().copied().filter(|_| is_pending);
                let is_kept = |version: &u64, record: &ContentRecord| {
                    used.contains(version) || record.tree_count > 0 || Some(*version) == newest
                };
                if !versions.iter().all(|(version, record)| is_kept(version, record)) {
                    Arc::make_mut(versions).retain(|version, record| is_kept(version, record));
                    self.is_changed.set(true);
                }
            }
            manifest.contents.retain(|_, versions| !versions.is_empty());
            if !self.is_changed.get() && manifest.tree == merged {
                return Ok(());
            }
            let backups = merged.entries.iter().filter(|(path, identity)| {
                is_backup_path(path) && !tree.nodes.contains_key(identity)
            });
            manifest.replaced = Some(backups.map(|(_, &identity)| identity).collect());
            manifest.tree = merged;
        }
        self.save_manifest().await?;
        let manifest = self.manifest.take();
        self.collection.collect_garbage(&self.bucket, &manifest).await
    }

    pub(super) fn allocate_object_name(&self) -> ObjectName {
        let sequence = self.object_count.replace(self.object_count.get() + 1);
        ObjectName {
            generation: self.manifest.borrow().generation,
            nonce: self.pass.nonce,
            sequence,
        }
    }

    pub(super) fn is_save_due(&self) -> bool {
        Instant::now() >= self.next_save_time.get()
    }

    pub(super) async fn add_content(
        &self,
        identity: Identity,
        version: u64,
        mut record: ContentRecord,
    ) -> Result<()> {
        {
            let mut manifest = self.manifest.borrow_mut();
            let versions = Arc::make_mut(manifest.contents.entry(identity).or_default());
            if let Some(earlier) = versions.get(&version) {
                // A checkpoint must not replace a version to which a tree refers.
                if record.is_partial && !earlier.is_partial {
                    return Ok(());
                }
                record.tree_count = earlier.tree_count;
            }
            versions.insert(version, record);
        }
        self.damage.borrow_mut().remove(&(identity, version));
        self.is_changed.set(true);
        if self.is_save_due() { self.save_manifest().await } else { Ok(()) }
    }

    fn list_versions(&self, file: &FileState) -> BTreeSet<u64> {
        if self.stores_latest_versions { file.list_versions() } else { file.list_tagged_versions() }
    }

    fn has_content(&self, identity: Identity, version: u64) -> bool {
        self.manifest.borrow().get_content(identity, version).is_some()
            && !self.damage.borrow().contains(&(identity, version))
    }

    fn has_tagged_tree(&self, directory: Identity, version: u64) -> bool {
        self.manifest.borrow().get_tagged_tree(directory, version).is_some()
            && !self.damage.borrow().contains(&(directory, version))
    }

    /// Removes the tagged trees that no tag in `tree` names.
    async fn remove_untagged_trees(&self, tree: &Tree) -> Result<()> {
        let mut untagged = Vec::new();
        self.manifest.borrow_mut().tagged_trees.retain(|directory, objects| {
            let tags = tree.nodes.get(directory).and_then(|node| node.get_tags());
            let tagged =
                BTreeSet::from_iter(tags.into_iter().flatten().map(|(_, tag)| tag.version));
            let removed = objects.extract_if(.., |version, _| !tagged.contains(version));
            untagged.extend(removed.map(|(version, object)| ((*directory, version), object)));
            !objects.is_empty()
        });
        let mut has_lost_tree = false;
        for (key, object) in untagged {
            self.is_changed.set(true);
            if self.damage.borrow().contains(&key) {
                has_lost_tree = true;
            } else {
                let tree = read_tree(&self.bucket, object).await?;
                self.manifest.borrow_mut().count_tree(&tree, -1);
            }
        }
        if has_lost_tree { self.recount_trees().await } else { Ok(()) }
    }

    /// Computes each `tree_count` from the tagged trees. If one of them is lost, the counts stay.
    async fn recount_trees(&self) -> Result<()> {
        let mut objects = Vec::new();
        for (&directory, versions) in &self.manifest.borrow().tagged_trees {
            if !versions.keys().all(|&version| self.has_tagged_tree(directory, version)) {
                return Ok(());
            }
            objects.extend(versions.values().copied());
        }
        for versions in self.manifest.borrow_mut().contents.values_mut() {
            Arc::make_mut(versions).values_mut().for_each(|record| record.tree_count = 0);
        }
        for object in objects {
            let tree = read_tree(&self.bucket, object).await?;
            self.manifest.borrow_mut().count_tree(&tree, 1);
        }
        Ok(())
    }

    /// Records a failure for each directory tag in `tree` whose object is lost, since a restore into
    /// a store stops at that tag.
    fn report_lost_trees(&self, tree: &Tree) {
        for (path, directory, tags) in tree.list_tagged_directories() {
            for (name, tag) in tags {
                if self.damage.borrow().contains(&(directory, tag.version)) {
                    let error = anyhow!(
                        "the archive has lost the tree of tag {name:?}; --delete removes the tag \
                         if the source lacks it"
                    );
                    self.pass.record_failure(path, &error);
                }
            }
        }
    }

    async fn copy_content(
        &self,
        source: &dyn Source,
        identity: Identity,
        version: u64,
    ) -> Result<()> {
        let content = source.open_content(identity, version).await?;
        let versions = self.manifest.borrow().contents.get(&identity).cloned().unwrap_or_default();
        let nearest = versions.range(..=version).next_back().or(versions.first_key_value());
        let nearest =
            nearest.filter(|(base, _)| !self.damage.borrow().contains(&(identity, **base)));
        let (mut base, mut index) = (None, None);
        if let Some((&base_version, record)) = nearest {
            let content = ArchiveContent::open(&self.bucket, record, Default::default()).await?;
            index = Some(content.index.clone());
            base = Some(Base { content: Arc::new(content), version: Some(base_version) });
        }
        drop(versions);
        let (size, plan) = (content.get_size(), Plan::new(content, base).await?);
        let index =
            index.filter(|_| plan.base.is_some()).map_or_else(BTreeMap::new, Arc::unwrap_or_clone);
        let writer = ArchiveWriter::new(self, identity, version, index);
        run_transfer(self.pass, plan, &writer).await?;
        writer.record_content(size, false).await
    }

    /// Returns `tree` without the tags and files whose versions are missing.
    fn select_copied(&self, tree: &Tree, failed: &BTreeSet<Identity>) -> Tree {
        let (mut tree, manifest) = (tree.clone(), self.manifest.borrow());
        tree.nodes.retain(|&identity, node| {
            let file = match &mut node.kind {
                Kind::File(file) => file,
                Kind::Directory(tags) => {
                    tags.retain(|_, tag| self.has_tagged_tree(identity, tag.version));
                    return true;
                }
                _ => return !failed.contains(&identity),
            };
            file.tags.retain(|_, tag| self.has_content(identity, tag.version));
            if failed.contains(&identity)
                || self.stores_latest_versions && !self.has_content(identity, file.version)
            {
                let Some(earlier) = manifest.tree.nodes.get(&identity) else { return false };
                let Some(earlier_file) = earlier.get_file() else { return false };
                (file.version, file.size) = (earlier_file.version, earlier_file.size);
                node.attributes = earlier.attributes.clone();
            }
            true
        });
        tree.entries.retain(|_, identity| tree.nodes.contains_key(identity));
        tree
    }

    async fn save_manifest(&self) -> Result<()> {
        self.next_save_time.set(Instant::now() + MIN_SAVE_INTERVAL);
        let mut tag = self.manifest_tag.lock().await;
        let (start_time, content) = (Instant::now(), self.manifest.borrow().encode()?);
        let (bucket, expected, verifies) =
            (self.bucket.clone(), tag.clone(), self.pass.options.verify);
        let replace_manifest = move || {
            let tag = bucket.replace_manifest(&content, expected.as_deref())?;
            ensure!(
                !verifies || bucket.read_manifest()?.is_some_and(|(stored, _)| stored == content),
                "verification failed: the target returns another manifest than was written"
            );
            Ok(tag)
        };
        *tag = Some(run_blocking(replace_manifest).await.context("cannot write the manifest")?);
        self.next_save_time.set(Instant::now() + MIN_SAVE_INTERVAL.max(10 * start_time.elapsed()));
        Ok(())
    }
}

#[async_trait(?Send)]
impl TargetUpdate for ArchiveUpdate<'_> {
    fn get_formation(&self) -> Option<Formation> {
        self.manifest.borrow().formation
    }

    async fn list_copies(&self) -> Result<Vec<CopiedVersion>> {
        let manifest = self.manifest.borrow();
        let mut copies = Vec::from_iter(manifest.tree.entries.iter().map(|(path, &identity)| {
            let node = &manifest.tree.nodes[&identity];
            let version = node.get_file().map(|file| file.version);
            let modified_unix_ns = Some(node.attributes.modified_unix_ns);
            CopiedVersion { identity, path: path.clone(), version, modified_unix_ns }
        }));
        for (&identity, versions) in &manifest.contents {
            let file = manifest.tree.nodes.get(&identity).and_then(|node| node.get_file());
            let is_other = |version: &&u64| file.is_none_or(|file| file.version != **version);
            copies.extend(versions.keys().filter(is_other).map(|&version| CopiedVersion {
                identity,
                path: String::new(),
                version: Some(version),
                modified_unix_ns: None,
            }));
        }
        Ok(copies)
    }

    async fn open_copy(&self, copy: &CopiedVersion) -> Result<Option<Arc<dyn Content>>> {
        let versions = self.manifest.borrow().contents.get(&copy.identity).cloned();
        let record = versions.as_ref().and_then(|versions| versions.get(&copy.version?));
        let is_damaged = |version| self.damage.borrow().contains(&(copy.identity, version));
        let record = record.filter(|_| !copy.version.is_some_and(is_damaged));
        let Some(record) = record else { return Ok(None) };
        Ok(Some(Arc::new(ArchiveContent::open(&self.bucket, record, Default::default()).await?)))
    }

    async fn apply_tree(
        &self,
        source: &dyn Source,
        tree: &Tree,
        formation: Option<Formation>,
    ) -> Result<()> {
        self.copy_contents(source, tree, formation).await;
        self.publish_tree(tree, &BTreeSet::new()).await
    }
}

struct CachedSource<'a, 'b> {
    update: &'b ArchiveUpdate<'a>,
    source: &'b dyn Source,
}

#[async_trait(?Send)]
impl Source for CachedSource<'_, '_> {
    async fn check_top(&self) -> Result<()> {
        self.source.check_top().await
    }

    async fn scan_tree(&self, pass: &Pass) -> Result<Tree> {
        self.source.scan_tree(pass).await
    }

    async fn load_tagged_tree(&self, directory: Identity, version: u64) -> Result<Tree> {
        self.source.load_tagged_tree(directory, version).await
    }

    async fn open_content(&self, identity: Identity, version: u64) -> Result<Arc<dyn Content>> {
        let record = self.update.manifest.borrow().get_content(identity, version).cloned();
        let record = record.filter(|_| self.update.has_content(identity, version));
        let Some(record) = record else { return self.source.open_content(identity, version).await };
        let versions = self.update.manifest.borrow().contents[&identity].clone();
        Ok(Arc::new(ArchiveContent::open(&self.update.bucket, &record, versions).await?))
    }
}
