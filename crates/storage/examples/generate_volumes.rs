//! Adds sealed volumes without data to a stopped node, for `scripts/measure_storage_start.py`.
//! Each lists 63 copies of 1 MiB and takes 12 KiB of disk. The log groups do not know the pieces.
//!
//! Usage: `generate_volumes DIRECTORY COUNT`

#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use piecelog_proto::{GroupId, LeaseId, PieceId, Sequence, StorageGroupId};
use piecelog_segment::build_numbered_path;
use piecelog_storage::{PieceInfo, generate_volume_metadata};

/// Follows the volumes of a new node.
const FIRST_VOLUME: u64 = 1000;
const PIECES_PER_VOLUME: u64 = 63;
/// No such log group exists, so nothing reclaims the pieces.
const LOG_GROUP: GroupId = GroupId(900);
/// The workers whose sealed pieces arrive interleaved.
const LEASE_COUNT: u64 = 1000;

fn describe_piece(number: u64) -> PieceInfo {
    let (lease, sequence) = (LeaseId(1 + number % LEASE_COUNT), Sequence(number / LEASE_COUNT));
    PieceInfo {
        id: PieceId { group: LOG_GROUP, lease, sequence },
        storage_group: StorageGroupId(0),
        length: 1 << 20,
        digest: number as u32 | 1 << 31,
        shard: None,
    }
}

fn main() -> anyhow::Result<()> {
    let [directory, count] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        anyhow::bail!("usage: generate_volumes DIRECTORY COUNT");
    };
    for index in 0..count.parse()? {
        let numbers = index * PIECES_PER_VOLUME..(index + 1) * PIECES_PER_VOLUME;
        let (sequence, pieces) =
            (FIRST_VOLUME + index, Vec::from_iter(numbers.map(describe_piece)));
        let file = File::create_new(build_numbered_path(Path::new(directory), sequence, "volume"))?;
        for (offset, block) in generate_volume_metadata(sequence, &pieces) {
            file.write_all_at(&block, offset)?;
        }
    }
    Ok(())
}
