//! Deletes the objects that a manifest no longer needs.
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
use super::manifest::{IndexLocation, Manifest};
use crate::content::run_blocking;
use crate::pass::MAX_CONCURRENT_INODES;

/// A process collects at most this often, and for at most a tenth of the time.
const MIN_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct CollectionSchedule {
    next_time: Cell<Option<Instant>>,
}

impl CollectionSchedule {
    /// The pass has just stored `manifest`, and writes no further object.
    pub(super) async fn collect_garbage(
        &self,
        bucket: &Arc<dyn Bucket>,
        manifest: &Manifest,
    ) -> Result<()> {
        let start_time = Instant::now();
        if self.next_time.get().is_none_or(|time| start_time >= time) {
            delete_unused_objects(bucket, manifest)
                .await
                .context("cannot delete the unused objects")?;
            self.next_time.set(Some(Instant::now() + MIN_INTERVAL.max(10 * start_time.elapsed())));
        }
        Ok(())
    }
}

async fn delete_unused_objects(bucket: &Arc<dyn Bucket>, manifest: &Manifest) -> Result<()> {
    let listed_bucket = bucket.clone();
    let names = run_blocking(move || listed_bucket.list_objects()).await?.into_iter();
    let mut unused =
        BTreeSet::from_iter(names.filter(|name| name.generation <= manifest.generation));
    for object in manifest.tagged_trees.values().flat_map(BTreeMap::values) {
        unused.remove(&object.name);
    }
    let records = Vec::from_iter(manifest.contents.values().flat_map(|versions| versions.values()));
    for record in &records {
        if let IndexLocation::Object(object) = record.index {
            unused.remove(&object.name);
        }
    }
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
