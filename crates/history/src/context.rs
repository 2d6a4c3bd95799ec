//! The parts of the state that all files of a log group share.

use std::time::Duration;

use imbl::OrdSet;
use piecelog_proto::{Result, format_error};
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use crate::accounts::Accounts;
use crate::block::Extent;
use crate::change_log::ChangeLog;
use crate::deaths::DeathQueues;
use crate::file::File;
use crate::leases::LeaseTable;
use crate::owner_map::OwnerMap;
use crate::packs::{PackTable, STORED_PACK_BYTES};
use crate::pieces::PieceTable;
use crate::{HistoryOptions, Revisions};

/// The cost of handling a timer, in budget units.
const TIMER_UNITS: usize = 32;
/// The memory of an unpacked entry.
pub(crate) const ENTRY_BYTES: u64 = 80;
/// The memory of an idle file without its versions and extents.
const FILE_BYTES: u64 = 260;
/// The memory of a block without its entries.
pub(crate) const EMPTY_BLOCK_BYTES: u64 = 300;
/// The memory of a lease that remains only for its live pieces.
const EXPIRED_LEASE_BYTES: u64 = 270;

/// Replicated time. It lags real time by the age of the last `AdvanceClock` command, so a timeout
/// starts at the first such command after its cause.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Clock {
    /// The sum of all elapsed monotonic time.
    pub now_ms: u64,
    /// The wall time, which only labels versions.
    pub unix_ms: u64,
    /// The number of commits that are known to have taken effect by `now_ms`.
    pub applied_commit_count: u64,
}

/// Returns the time by which `duration` has certainly elapsed since `start_ms`.
pub(crate) fn compute_deadline(start_ms: u64, duration: Duration) -> u64 {
    let duration_ms = duration.as_nanos().div_ceil(1_000_000);
    start_ms.saturating_add(duration_ms.try_into().unwrap_or(u64::MAX))
}

/// Counters over all files.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub block_count: u64,
    pub entry_count: u64,
    pub version_count: u64,
    pub piece_count: u64,
    pub piece_bytes: u64,
    pub pin_count: u64,
    pub commit_count: u64,
    pub ingested_bytes: u64,
    pub last_commit_ms: u64,
}

/// Counters over all extents. Restoring them counts these again.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct SealedTotals {
    pub memory_bytes: u64,
    pub data_bytes: u64,
}

impl SealedTotals {
    pub fn add_extent(&mut self, extent: &Extent) {
        self.memory_bytes += extent.count_memory_bytes();
        self.data_bytes = self.data_bytes.wrapping_add(extent.data_bytes);
    }

    pub fn remove_extent(&mut self, extent: &Extent) {
        self.memory_bytes -= extent.count_memory_bytes();
        self.data_bytes = self.data_bytes.wrapping_sub(extent.data_bytes);
    }
}

/// The deferrable work that the current command may still do, in units of about 25 ns.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Budget(pub usize);

impl Budget {
    pub fn is_exhausted(self) -> bool {
        self.0 == 0
    }

    pub fn consume_units(&mut self, unit_count: usize) {
        self.0 = self.0.saturating_sub(unit_count);
    }
}

pub(crate) struct Context {
    pub options: HistoryOptions,
    pub feature_level: u32,
    pub clock: Clock,
    pub totals: Totals,
    pub sealed_totals: SealedTotals,
    pub revisions: Revisions,
    /// The files that have not been deleted. Restoring them counts them again.
    pub file_count: u64,
    /// The entries that are visible runs of images. Restoring the blocks counts them again.
    pub image_run_count: u64,
    /// The memory that packing saves in this replica. It must not affect replicated state.
    pub packing_saved_bytes: i64,
    /// The sum of `reserved_bytes` of all pending copies. Restoring them counts it again.
    pub reserved_index_bytes: u64,
    /// The value of the last `SetIndexLimit` command.
    pub index_limit_bytes: Option<u64>,
    pub accounts: Accounts,
    pub leases: LeaseTable,
    pub pieces: PieceTable,
    pub packs: PackTable,
    pub deaths: DeathQueues,
    pub changes: ChangeLog,
    /// Set by each command, so it is not part of a snapshot.
    pub budget: Budget,
    /// While a file with a pending clone is being changed, the `sources` of its `IndexView`.
    pub clone_sources: Vec<Arc<File>>,
    /// Scratch memory, which is empty between analyses. The first one allocates it.
    pub owner_map: Option<OwnerMap>,
}

impl Context {
    pub fn new(options: HistoryOptions) -> Self {
        let budget = options.maintenance_budget;
        assert!(budget > TIMER_UNITS, "maintenance_budget {budget} must exceed {TIMER_UNITS}");
        Self {
            feature_level: 0,
            clock: Clock::default(),
            totals: Totals::default(),
            sealed_totals: SealedTotals::default(),
            revisions: Revisions::default(),
            file_count: 0,
            image_run_count: 0,
            packing_saved_bytes: 0,
            reserved_index_bytes: 0,
            index_limit_bytes: None,
            accounts: Accounts::default(),
            leases: LeaseTable::default(),
            pieces: PieceTable::default(),
            packs: PackTable::default(),
            deaths: DeathQueues::default(),
            changes: ChangeLog::default(),
            budget: Budget::default(),
            clone_sources: Vec::new(),
            owner_map: None,
            options,
        }
    }

    pub fn has_feature_level(&self, level: u32) -> bool {
        self.feature_level >= level
    }

    /// Returns the most optional work that one command may do.
    pub fn get_command_budget(&self) -> Budget {
        Budget(if self.has_feature_level(2) { self.options.max_command_units } else { usize::MAX })
    }

    /// Returns whether blocks that are rarely written should be packed.
    pub fn is_index_large(&self) -> bool {
        self.totals.entry_count > self.options.max_unpacked_entries && self.has_feature_level(1)
    }

    /// Removes the first timer if it is due and the budget is not exhausted.
    pub fn pop_due_timer<T: Clone + Ord>(&mut self, timers: &mut OrdSet<(u64, T)>) -> Option<T> {
        if self.budget.is_exhausted() || timers.get_min()?.0 > self.clock.now_ms {
            return None;
        }
        self.budget.consume_units(TIMER_UNITS);
        timers.remove_min().map(|(_, timer)| timer)
    }

    /// Estimates the memory of this replica's index.
    pub fn estimate_index_bytes(&self) -> u64 {
        let unpacked_bytes = self.count_other_bytes() + self.totals.entry_count * ENTRY_BYTES;
        unpacked_bytes.saturating_add_signed(-self.packing_saved_bytes)
    }

    /// Returns what counts toward `max_index_bytes`. All replicas must agree on it, so it assumes
    /// that exactly the entries of images are packed.
    pub fn count_charged_index_bytes(&self) -> u64 {
        let packed_count = if self.has_feature_level(1) { self.image_run_count } else { 0 };
        self.count_other_bytes()
            + self.totals.entry_count.saturating_sub(packed_count) * ENTRY_BYTES
            + packed_count * 8
            + self.reserved_index_bytes
    }

    pub fn get_max_index_bytes(&self) -> u64 {
        self.index_limit_bytes.unwrap_or(self.options.max_index_bytes)
    }

    /// Fails unless the index is within its limit, also with `added_bytes` more.
    pub fn check_index_space(&self, added_bytes: u64) -> Result<()> {
        let added_bytes = if self.has_feature_level(2) { added_bytes } else { 0 };
        let (index_bytes, max_bytes) =
            (self.count_charged_index_bytes() + added_bytes, self.get_max_index_bytes());
        if index_bytes <= max_bytes {
            return Ok(());
        }
        Err(format_error!(
            NoSpace,
            "the index of the file's log group would be charged {index_bytes} bytes of memory, \
             which exceeds max_index_size {max_bytes}"
        ))
    }

    /// Counts everything but entries, from measured sizes that include allocation slack.
    fn count_other_bytes(&self) -> u64 {
        let lease_count = if self.has_feature_level(3) { self.leases.expired_count } else { 0 };
        let file_count = if self.has_feature_level(4) { self.file_count } else { 0 };
        self.totals.block_count * EMPTY_BLOCK_BYTES
            + file_count * FILE_BYTES
            + self.sealed_totals.memory_bytes
            + lease_count * EXPIRED_LEASE_BYTES
            + self.totals.version_count * 40
            + self.pieces.len() as u64 * 64
            + self.packs.by_number.len() as u64 * STORED_PACK_BYTES
    }
}
