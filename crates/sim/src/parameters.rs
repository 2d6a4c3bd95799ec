//! The shape and options of a simulated cluster.
//!
//! Sizes are tiny, so that a few hundred operations reach snapshots, segment cleaning, paging and
//! compaction. They vary with the seed, so that no path depends on one particular value.

use std::time::Duration;

use bytesize::ByteSize;
use piecelog_check::WorkloadOptions;
use piecelog_client::ClientOptions;
use piecelog_proto::cluster::NodeRoles;
use piecelog_server::{InitialSettings, NodeOptions};
use piecelog_sim_platform::Random;

pub(crate) const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) fn generate_node_roles(random: &Random, is_coded: bool) -> Vec<NodeRoles> {
    let both = NodeRoles { storage: true, log: true };
    let (storage, log) = (NodeRoles { log: false, ..both }, NodeRoles { storage: false, ..both });
    match random.sample_range(0..10) {
        0..3 if is_coded => vec![both; random.sample_range(6..=7)],
        3..8 if is_coded => [vec![both; 3], vec![storage; random.sample_range(3..=5)]].concat(),
        _ if is_coded => [vec![log; 3], vec![storage; random.sample_range(6..=7)]].concat(),
        0..6 => vec![both; 3],
        6..9 => vec![both; random.sample_range(4..=5)],
        _ => [vec![log; 3], vec![storage; random.sample_range(3..=4)]].concat(),
    }
}

pub(crate) fn generate_settings(random: &Random) -> InitialSettings {
    InitialSettings {
        log_group_count: random.sample_range(1..=2),
        retention: choose_seconds(random, &[0, 1, 5]),
        history_size: ByteSize(random.choose_value(&[0, 0, 64 << 10])),
        lease_timeout: choose_seconds(random, &[2, 4, 10]),
        replacement_timeout: choose_seconds(random, &[1, 5, 20]),
        seal_after: choose_seconds(random, &[0, 1, 3]),
        ..InitialSettings::default()
    }
}

pub(crate) fn generate_node_options(random: &Random) -> NodeOptions {
    let mut options = NodeOptions::default();

    let raft = &mut options.raft;
    raft.segment_bytes = random.choose_value(&[64 << 10, 256 << 10]);
    raft.log_bytes = raft.segment_bytes * random.choose_value(&[2, 6]);
    raft.retained_entry_bytes = random.choose_value(&[0, 1 << 10, 1 << 20]);
    raft.snapshot_frame_bytes = random.choose_value(&[1 << 10, 1 << 20]);
    raft.max_entry_bytes = random.choose_value(&[256, 256 << 10]);

    let history = &mut options.history;
    history.block_bytes = random.choose_value(&[4 << 10, 16 << 10]);
    history.result_retention = choose_seconds(random, &[1, 30]);
    history.death_queue_length = random.choose_value(&[4, 1024]);
    history.maintenance_budget = random.choose_value(&[33, 100, 256, 16_384]);
    history.max_analysis_rows = random.choose_value(&[16, 65_536]);
    history.max_plan_runs = random.choose_value(&[8, 8192]);
    history.pack_bytes = random.choose_value(&[1, 3000, 20_000]);
    history.max_inline_bytes = random.choose_value(&[25_000, 64 << 20]);

    let scheduler = &mut options.scheduler;
    scheduler.fetch_cost_bytes = random.choose_value(&[256, 8 << 10]);
    scheduler.piece_cost_bytes = scheduler.fetch_cost_bytes * random.choose_value(&[1, 4]);
    scheduler.stabilization_time = choose_seconds(random, &[1, 10]);
    options.compactor.block_bytes = history.block_bytes.into();

    // Only the episode for log growth raises this, because each group slows the simulation.
    options.root.max_log_group_count = 2;
    options.root.max_page_length = random.choose_value(&[2, 2048]);
    options.root.max_result_count = random.choose_value(&[8, 1000]);

    let storage = &mut options.storage;
    storage.page_piece_count = random.choose_value(&[8, 2048]);
    storage.transfer_batch_bytes = random.choose_value(&[8 << 10, 2 << 20]);
    storage.recent_piece_retention = choose_seconds(random, &[3, 15]);
    storage.scrub_interval = SCRUB_INTERVAL;
    storage.store.segment_bytes = random.choose_value(&[64 << 10, 256 << 10]);
    storage.store.volume_bytes = random.choose_value(&[128 << 10, 512 << 10]);
    storage.store.min_volume_piece_bytes = random.choose_value(&[500, 8 << 10]);
    storage.store.min_extent_bytes = random.choose_value(&[4 << 10, 16 << 10]);
    storage.store.large_piece_bytes = random.choose_value(&[2 << 10, 256 << 10]);
    storage.store.max_open_file_count = random.choose_value(&[2, 2048]);
    options
}

pub(crate) fn generate_client_options(random: &Random) -> ClientOptions {
    ClientOptions {
        timeout: choose_seconds(random, &[1, 5, 60]),
        piece_bytes: random.choose_value(&[1000, 5000, 1 << 20]),
        max_inline_bytes: random.choose_value(&[0, 500, 4096, 4096]),
        max_concurrent_uploads: random.choose_value(&[2, 16]),
        read_window_bytes: random.choose_value(&[8 << 10, 4 << 20]),
        max_gap_bytes: random.choose_value(&[0, 4096]),
        min_zero_copy_bytes: random.choose_value(&[500, u32::MAX]),
        settlement_delay: Duration::from_millis(random.choose_value(&[100, 2000])),
        min_coded_bytes: random.choose_value(&[1, 1, 2000, 16 << 10]),
        min_relay_node_count: random.choose_value(&[0, 64]),
        ..ClientOptions::default()
    }
}

pub(crate) fn generate_workload(random: &Random) -> WorkloadOptions {
    // The larger writes fill more than one stripe of a coded piece.
    let max_write_bytes = random.choose_value(&[8 << 10, 8 << 10, 24 << 10]);
    WorkloadOptions {
        max_write_bytes,
        max_file_bytes: 4 * max_write_bytes,
        duration: Duration::from_hours(24),
        concurrency: random.sample_range(1..=2),
        file_count: random.sample_range(1..=3),
        mean_pause: Duration::from_millis(random.choose_value(&[50, 150, 400])),
        ..WorkloadOptions::default()
    }
}

fn choose_seconds(random: &Random, seconds: &[u64]) -> Duration {
    Duration::from_secs(random.choose_value(seconds))
}
