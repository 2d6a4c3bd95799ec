//! Sizes and thresholds of the state machine.

use std::time::Duration;

use piecelog_proto::compaction::BLOCK_BYTES;

/// The options affect replicated state, so all replicas of a group must use the same values.
#[derive(Clone, Debug)]
pub struct HistoryOptions {
    /// The size of an index block: a power of two of at most 8 MiB.
    pub block_bytes: u32,
    /// How long the results of an ended lease stay available to retries.
    pub result_retention: Duration,
    /// The leader proposes no further lease while this many are active.
    pub max_lease_count: usize,
    /// The most unsettled results of one lease. Further requests are refused as overload.
    pub max_results_per_lease: usize,
    /// The most separate ranges of settled sequences of one lease. More end the lease.
    pub max_settled_ranges: usize,
    /// Writes fail with `NoSpace` while the estimated memory of the group exceeds this, unless
    /// `SetIndexLimit` has given another limit.
    pub max_index_bytes: u64,
    /// A group with more entries also packs its fragmented blocks, which slows their reads.
    pub max_unpacked_entries: u64,
    /// The most recent deaths that the queues of all storage groups together keep.
    pub death_queue_length: u64,
    /// The work of one `AdvanceClock` command, in units of about 25 ns. More than 32.
    pub maintenance_budget: usize,
    /// The most optional work of any other command, in the same units.
    pub max_command_units: usize,
    /// The leader commits a record with more index entries in steps of this many.
    pub max_step_entries: usize,
    /// The most rows that one overlap analysis replays. Beyond it, runs count as visible until a
    /// write or an image covers their whole block.
    pub max_analysis_rows: u32,
    /// An image is ignored for a block in which more entries than this were hidden after it.
    pub max_rewind_entries: usize,
    /// A read plan ends at the block in which it reaches this many runs, and has at most this many
    /// from one block.
    pub max_plan_runs: usize,
    /// A pack takes no inline write that would make it larger than this, unless it is empty.
    pub pack_bytes: usize,
    /// Inline writes are declined while the packs that are not stored hold this much data.
    pub max_inline_bytes: u64,
}

impl Default for HistoryOptions {
    fn default() -> Self {
        Self {
            block_bytes: BLOCK_BYTES as u32,
            result_retention: Duration::from_secs(15 * 60),
            max_lease_count: 1 << 19,
            max_results_per_lease: 1 << 18,
            max_settled_ranges: 1 << 20,
            max_index_bytes: 16 << 30,
            max_unpacked_entries: 1 << 23,
            death_queue_length: 1 << 20,
            maintenance_budget: 8192,
            max_command_units: 100_000,
            max_step_entries: 8192,
            max_analysis_rows: 65_536,
            max_rewind_entries: 16_384,
            max_plan_runs: 8192,
            pack_bytes: 256 << 10,
            max_inline_bytes: 64 << 20,
        }
    }
}
