//! Histories that exist before their files, so that a creation in a series takes one command.
//!
//! Only the changes of a mount use them, which creates files one at a time. Each creation that takes
//! a spare file orders a new one, and each that finds none orders more, so their number follows the
//! rate. An unused one is soon deleted, because it keeps the time and the retention of its history.

use imbl::Vector;
use piecelog_proto::FileKey;
use piecelog_proto::cluster::{ClusterMap, RetentionPolicy};
use serde::{Deserialize, Serialize};

use crate::creations::has_majority;
use crate::tree::ChangeContext;
use crate::{Intent, Namespace};

/// How long after its order a spare file may be used.
pub const SPARE_FILE_TTL_MS: u64 = 1000;
const MAX_SPARE_FILE_COUNT: usize = 512;
/// What a creation orders if it and an earlier one have found no spare file.
const MISS_ORDER_COUNT: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpareFiles {
    /// The spare files whose history exists, oldest first.
    ready_files: Vector<(FileKey, SpareOrder)>,
    /// The number of [`Intent::Prepare`] intents.
    pending_count: usize,
    last_miss_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpareOrder {
    pub retention: RetentionPolicy,
    unix_ms: u64,
}

impl SpareFiles {
    pub(crate) fn iter_files(&self) -> impl Iterator<Item = FileKey> {
        self.ready_files.iter().map(|&(file, _)| file)
    }
}

impl Namespace {
    pub fn has_spare_files(&self) -> bool {
        !self.spare_files.ready_files.is_empty()
    }

    /// Returns a file whose history is as if it were created now, and orders further ones.
    pub(crate) fn take_spare_file(
        &mut self,
        map: &ClusterMap,
        context: ChangeContext,
    ) -> Option<FileKey> {
        let order = SpareOrder { retention: map.settings.retention, unix_ms: context.unix_ms };
        let is_usable = |&(file, other): &(FileKey, SpareOrder)| {
            other.retention == order.retention
                && is_recent(other.unix_ms, order.unix_ms)
                && has_majority(map, file.group)
        };
        let spare_files = &mut self.spare_files;
        let index = spare_files.ready_files.iter().position(is_usable);
        let file = index.map(|index| spare_files.ready_files.remove(index).0);
        let order_count = match file {
            Some(_) => 1,
            None => (spare_files.last_miss_unix_ms.replace(order.unix_ms))
                .filter(|&unix_ms| is_recent(unix_ms, order.unix_ms))
                .map_or(0, |_| MISS_ORDER_COUNT),
        };
        let count = spare_files.ready_files.len() + spare_files.pending_count;
        for _ in 0..order_count.min(MAX_SPARE_FILE_COUNT.saturating_sub(count)) {
            let group = self.choose_group(map);
            let file = self.allocate_files(group, 1);
            self.intents.insert(file, Intent::Prepare(order));
            self.spare_files.pending_count += 1;
        }
        file
    }

    /// Ends the [`Intent::Prepare`] of `file`.
    pub(crate) fn finish_preparation(
        &mut self,
        file: FileKey,
        order: SpareOrder,
        has_history: bool,
    ) {
        self.spare_files.pending_count = self.spare_files.pending_count.saturating_sub(1);
        if has_history {
            self.intents.remove(&file);
            self.spare_files.ready_files.push_back((file, order));
        } else {
            self.delete_files([file]);
        }
    }

    /// Gives up all spare files, including those that are only ordered. The caller ends their intents.
    pub(crate) fn take_spare_files(&mut self) -> Vec<FileKey> {
        let orders = self.intents.iter().filter(|(_, intent)| matches!(intent, Intent::Prepare(_)));
        let files =
            Vec::from_iter(orders.map(|(&file, _)| file).chain(self.spare_files.iter_files()));
        self.spare_files = SpareFiles::default();
        files
    }

    pub(crate) fn expire_spare_files(&mut self, unix_ms: u64) {
        let files = std::mem::take(&mut self.spare_files.ready_files).into_iter();
        let (recent_files, old_files): (Vector<_>, Vector<_>) =
            files.partition(|(_, order)| is_recent(order.unix_ms, unix_ms));
        self.spare_files.ready_files = recent_files;
        self.delete_files(old_files.into_iter().map(|(file, _)| file));
    }
}

/// The clock of a new leader may be behind.
fn is_recent(unix_ms: u64, now_unix_ms: u64) -> bool {
    unix_ms.abs_diff(now_unix_ms) < SPARE_FILE_TTL_MS
}
