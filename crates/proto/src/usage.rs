//! The space that a storage node reports to the root group.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::StorageGroupId;
use crate::storage::MIN_FREE_SHARE;

/// The number of reports, about one a second, over which rates are computed.
pub const WINDOW_REPORT_COUNT: usize = 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeUsage {
    /// The space that pieces could occupy on the disks that work.
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The space of the stored copies or shards, without garbage.
    pub group_bytes: BTreeMap<StorageGroupId, u64>,
    /// The groups whose repair keeps failing for lack of space.
    pub blocked_groups: BTreeSet<StorageGroupId>,
    /// The bytes that clients have stored within the last [`WINDOW_REPORT_COUNT`] reports.
    pub uploaded_bytes: u64,
    /// The bytes that the node has deleted or released in the same time.
    pub deleted_bytes: u64,
    /// The bytes by which the node's slot of each coded group is smaller than the largest slot. The
    /// root leader derives them from all reports.
    #[serde(skip)]
    pub slot_deficits: BTreeMap<StorageGroupId, u64>,
    /// The size of each of the node's slots over about 20 s, which the root leader computes.
    #[serde(skip)]
    pub average_slot_bytes: BTreeMap<StorageGroupId, f64>,
    /// Whether the root leader has moved slots so recently that the averages do not show the effect.
    #[serde(skip)]
    pub are_averages_settling: bool,
}

impl NodeUsage {
    pub fn compute_utilization(&self) -> f64 {
        self.group_bytes.values().sum::<u64>() as f64 / self.capacity_bytes.max(1) as f64
    }

    pub fn is_full(&self) -> bool {
        (self.free_bytes as f64) < MIN_FREE_SHARE * self.capacity_bytes as f64
    }
}
