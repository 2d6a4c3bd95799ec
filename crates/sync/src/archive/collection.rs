//! Deletes the objects that a manifest no longer needs, and finds those that an archive has lost.
//!
//! A pass refers only to objects of the manifest that it has loaded, and to its own, whose generation
//! is higher. It can publish only if that manifest is still the stored one. So once a manifest is
//! stored, no later one needs an object of its generation or below to which it does not refer.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};

use super::bucket::Bucket;
use super::manifest::{ContentRecord, IndexLocation, Manifest};
use crate::content::run_blocking;
use crate::pass::MAX_CONCURRENT_INODES;
use crate::tree::Identity;

/// A process runs each of the two at most this often, and for at most a tenth of the time.
const MIN_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct CollectionSchedule {
    next_time: Cell<Option<Instant>>,
    next_check_time: Cell<Option<Instant>>,
}

/// The versions of files, and the tagged trees of directories, that refer to a missing object.
pub type Damage = BTreeSet<(Identity, u64)>;

impl CollectionSchedule {
    /// The pass has just stored `manifest`, and writes no further object.
    pub(super) async fn collect_garbage(
        &self,
        bucket: &Arc<dyn Bucket>,
        manifest: &Manifest,
    ) -> Result<()> {
        let result = run_if_due(&self.next_time, delete_unused_objects(bucket, manifest)).await;
        result.context("cannot delete the unused objects")
    }

    pub(super) async fn find_damage(
        &self,
        bucket: &Arc<dyn Bucket>,
        manifest: &Manifest,
    ) -> Result<Damage> {
        let result = run_if_due(&self.next_check_time, list_damage(bucket, manifest)).await;
        if result.as_ref().is_ok_and(|damage| !damage.is_empty()) {
            // No later pass may take a damaged version as its base.
            self.next_check_time.set(None);
        }
        result.context("cannot check the objects")
    }
}

async fn run_if_due<T: Default>(
    next_time: &Cell<Option<Instant>>,
    task: impl Future<Output = Result<T>>,
) -> Result<T> {
    let start_time = Instant::now();
    if next_time.get().is_some_and(|time| start_time < time) {
        return Ok(T::default());
    }
    let output = task.await?;
    next_time.set(Some(Instant::now() + MIN_INTERVAL.max(10 * start_time.elapsed())));
    Ok(output)
}

async fn list_damage(bucket: &Arc<dyn Bucket>, manifest: &Manifest) -> Result<Damage> {
    let listed_bucket = bucket.clone();
    let names = BTreeSet::from_iter(run_blocking(move || listed_bucket.list_objects()).await?);
    let check_record = async |(key, record): ((Identity, u64), &ContentRecord)| {
        let is_intact = record.load_index(bucket).await.is_ok_and(|index| {
            index.values().flatten().all(|layer| names.contains(&layer.object.name))
        });
        (!is_intact).then_some(key)
    };
    let records = manifest.contents.iter().flat_map(|(&identity, versions)| {
        versions.iter().map(move |(&version, record)| ((identity, version), record))
    });
    let results = stream::iter(records).map(check_record).buffer_unordered(MAX_CONCURRENT_INODES);
    let mut damage: Damage = results.filter_map(std::future::ready).collect().await;
    for (&directory, objects) in &manifest.tagged_trees {
        let missing = objects.iter().filter(|(_, object)| !names.contains(&object.name));
        damage.extend(missing.map(|(&version, _)| (directory, version)));
    }
    Ok(damage)
}

async fn delete_unused_objects(bucket: &Arc<dyn Bucket>, manifest: &Manifest) -> Result<()> {
    let listed_bucket = bucket.clone();
    let names = run_blocking(move || listed_bucket.list_objects()).await?;
    let names = BTreeSet::from_iter(names);
    let mut unused = names.clone();
    unused.retain(|name| name.generation <= manifest.generation);
    for object in manifest.tagged_trees.values().flat_map(BTreeMap::values) {
        unused.remove(&object.name);
    }
    let records = Vec::from_iter(manifest.contents.values().flat_map(|versions| versions.values()));
    for record in &records {
        if let IndexLocation::Object(object) = record.index {
            unused.remove(&object.name);
        }
    }
    // The layers of a lost index are unreachable.
    let records = records.into_iter().filter(|record| match &record.index {
        IndexLocation::Object(object) => names.contains(&object.name),
        IndexLocation::Inline(_) => true,
    });
    let indexes = stream::iter(records).map(|record| record.load_index(bucket));
    let mut indexes = indexes.buffer_unordered(MAX_CONCURRENT_INODES);
    while let Some(index) = indexes.try_next().await? {
        index.values().flatten().for_each(|layer| _ = unused.remove(&layer.object.name));
    }
    let delete_object = |name| {
        let bucket = bucket.clone();
        run_blocking(move || bucket.delete_object(name))
    };
    stream::iter(unused).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_INODES, delete_object).await
}
