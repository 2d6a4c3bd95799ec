//! Decides which volume to reuse, which to trim, and which segments to clean.
//!
//! Dead space costs nothing until it is needed, and a copy of a piece that dies soon afterwards is
//! wasted. Every rule therefore tolerates dead space, and less of it as the disk fills.

use std::cmp::Reverse;

use piecelog_proto::checksum::CHUNK_BYTES;
use piecelog_segment::ALIGNMENT_BYTES;
use tokio::time::Instant;

use crate::StoreOptions;
use crate::appender::Destination;
use crate::catalog::{Container, ContainerState};
use crate::index::{ContainerId, StoredPiece};
use crate::inventory::Inventory;
use crate::segment::record::compute_stored_bytes;

/// Moving pieces adds padding, so less garbage than this cannot be reclaimed.
const MIN_GARBAGE_BYTES: u64 = 2 * ALIGNMENT_BYTES;
/// Containers are rated again after this many have been cleaned or trimmed.
const MAX_VICTIM_COUNT: usize = 16;

type Containers = [(ContainerId, Container)];

/// Whether the volume has enough allocated dead space, and its garbage. Higher is better.
pub(crate) type ReuseRank = (bool, u64);
/// Whether the volume has pieces, and its slack. Lower is better.
pub(crate) type TrimRank = (bool, Reverse<u64>);

/// Prefers dead space that is still allocated, because an fsync that allocates blocks is slower.
pub(crate) fn rank_for_reuse(volume: &Container) -> Option<ReuseRank> {
    let (options, garbage_bytes) = (&volume.disk.options, volume.count_garbage_bytes());
    let min_bytes = (options.volume_bytes as f64 * options.min_reusable_share) as u64;
    (garbage_bytes >= min_bytes).then_some((volume.count_slack_bytes() >= min_bytes, garbage_bytes))
}

pub(crate) fn select_reusable_volume(inventory: &Inventory) -> Option<ContainerId> {
    inventory.reusable_volumes.last().map(|&(_, id)| id)
}

pub(crate) fn rank_for_trimming(volume: &Container) -> Option<TrimRank> {
    let rank = (volume.live_bytes > 0, Reverse(volume.count_slack_bytes()));
    is_worth_trimming(volume, &volume.disk.options).then_some(rank)
}

/// Returns the volumes whose dead space should return to the file system, emptiest first.
///
/// The volumes keep the dead space that puts will reuse. Its share of the live bytes rises to
/// `max_garbage_ratio` as `recent_put_bytes` approaches one volume, and it stays below `free_bytes`.
pub(crate) fn select_volumes_to_trim(
    inventory: &Inventory,
    options: &StoreOptions,
    recent_put_bytes: u64,
    free_bytes: u64,
) -> Vec<ContainerId> {
    let live_bytes = inventory.available_live_bytes as f64;
    let activity = (recent_put_bytes as f64 / options.volume_bytes as f64).min(1.0);
    let ratio = activity * options.max_garbage_ratio;
    let max_slack_bytes = ((live_bytes * ratio) as u64 + recent_put_bytes / 4).min(free_bytes);
    let mut slack_bytes = inventory.available_slack_bytes;
    let volumes = inventory.iterate_trimmable().take(MAX_VICTIM_COUNT);
    let victims = volumes.take_while(|(_, volume_slack_bytes)| {
        let is_needed = slack_bytes > max_slack_bytes;
        slack_bytes -= volume_slack_bytes;
        is_needed
    });
    victims.map(|(id, _)| id).collect()
}

/// Trimming writes directories, so it must free clearly more than those, which follow the live bytes.
fn is_worth_trimming(volume: &Container, options: &StoreOptions) -> bool {
    let max_slack_bytes = (volume.live_bytes as f64 * options.min_garbage_ratio) as u64;
    volume.count_slack_bytes() > max_slack_bytes.min(options.volume_bytes / 64)
}

/// Returns the containers that can be discarded without copying anything. An empty volume stays
/// while it has allocated space that puts could reuse, which [`select_volumes_to_trim`] limits.
pub(crate) fn select_empty_containers(
    containers: &Containers,
    options: &StoreOptions,
) -> Vec<ContainerId> {
    let now = Instant::now();
    let is_empty = |container: &Container| {
        let is_trimmed = container.is_reusable() && !is_worth_trimming(container, options);
        container.live_bytes == 0 && (is_trimmed || is_cleanable(container, now))
    };
    containers.iter().filter(|(_, container)| is_empty(container)).map(|&(id, _)| id).collect()
}

/// Returns the failed containers, followed by the most rewarding segments until the remaining
/// garbage is at most `free_bytes`, within the limits that `options` sets per live byte.
pub(crate) fn select_victims(
    mut containers: Vec<(ContainerId, Container)>,
    options: &StoreOptions,
    free_bytes: u64,
) -> Vec<(ContainerId, Container)> {
    let now = Instant::now();
    let is_failed = |container: &Container| container.state == ContainerState::Failed;
    containers.retain(|(_, container)| container.live_bytes > 0 && is_cleanable(container, now));
    let live_bytes: u64 = containers.iter().map(|(_, container)| container.live_bytes).sum();
    let max_ratio = (free_bytes as f64 / (live_bytes + 1) as f64)
        .max(options.min_garbage_ratio)
        .min(options.max_garbage_ratio);
    let count_excess_bytes = |container: &Container| {
        container.count_garbage_bytes() as f64 - container.live_bytes as f64 * max_ratio
    };
    let mut excess_bytes: f64 =
        containers.iter().map(|(_, container)| count_excess_bytes(container)).sum();
    containers.retain(|(_, container)| {
        let is_sparse = count_excess_bytes(container) > 0.0
            && container.count_garbage_bytes() > MIN_GARBAGE_BYTES;
        is_failed(container) || (is_sparse && excess_bytes > 0.0)
    });
    containers.sort_by_cached_key(|(_, container)| {
        Reverse((is_failed(container), compute_score(container, now)))
    });
    containers.truncate(MAX_VICTIM_COUNT);
    containers.retain(|(_, container)| {
        let is_needed = is_failed(container) || excess_bytes > 0.0;
        excess_bytes -= container.count_garbage_bytes() as f64;
        is_needed
    });
    containers
}

/// Returns where the large ones of the live `pieces` of `victim` go, or `None` if no move gains space.
///
/// A segment of format version 1 has pieces of all sizes. A volume pads them to whole blocks, and
/// cannot use the cleaner's reserved files, but only a volume can release their dead chunks.
pub(crate) fn select_destination(
    victim: &Container,
    pieces: &[StoredPiece],
) -> Option<Destination> {
    let lengths = pieces.iter().map(|piece| piece.info.length);
    let large_lengths = lengths
        .clone()
        .filter(|&length| u64::from(length) >= victim.disk.options.min_volume_piece_bytes);
    let padding_bytes: u64 = large_lengths
        .map(|length| u64::from(length.next_multiple_of(CHUNK_BYTES as u32) - length))
        .sum();
    let min_gain_bytes = victim.count_garbage_bytes() / 2;
    if victim.is_volume()
        || (padding_bytes <= min_gain_bytes && victim.disk.has_cleaning_space(victim.written_bytes))
    {
        return Some(Destination::Volumes);
    }
    let dead_chunk_bytes =
        lengths.map(compute_stored_bytes).sum::<u64>().saturating_sub(victim.live_bytes);
    (dead_chunk_bytes <= min_gain_bytes || victim.state == ContainerState::Failed)
        .then_some(Destination::Segments)
}

/// The survivors of an old segment are likely to stay, so moving them frees space for long.
fn compute_score(container: &Container, now: Instant) -> u128 {
    let age_ms = (now - container.creation_time).as_millis() + 1000;
    age_ms * u128::from(container.count_garbage_bytes()) / u128::from(container.live_bytes)
}

fn is_cleanable(container: &Container, now: Instant) -> bool {
    let is_closed_segment = container.is_reusable() && !container.is_volume();
    (is_closed_segment || container.state == ContainerState::Failed) && container.retry_time <= now
}
