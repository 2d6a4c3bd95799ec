//! The rule of sealing: which versions of a block are worth a rewrite.
//!
//! A version is *fragmented* if it has many pieces, or mostly small ones, and few holes. It is rewritten only if
//! that releases three quarters of the bytes that it writes, so shared data is never stored twice.

use piecelog_proto::Version;

use crate::IndexSnapshot;
use crate::block::{Block, Entry, MAX_EXACT_ROWS, merge_rows};
use crate::versions::VersionLog;

/// A version of a block with more pieces is fragmented, whatever their size.
const MAX_PIECE_COUNT: usize = 16;
/// An image needs an entry for the data between any two holes, so it can exceed what it replaces.
const MAX_RANGES_PER_REPLACED_ENTRY: usize = 4;

/// Describes the data of one block at one retained version.
#[derive(Default)]
pub(super) struct VersionData {
    /// An upper bound of the size of its image.
    pub byte_count: u64,
    pub is_fragmented: bool,
    /// For each entry that no older version shows, the number of copies of its piece and its length.
    new_entries: Vec<(u64, u64)>,
    pub row_count: u64,
}

impl VersionData {
    pub fn new(
        block: &Block,
        version: Version,
        versions: &VersionLog,
        snapshot: &IndexSnapshot,
        block_bytes: u32,
    ) -> Self {
        let previous_hold = versions.find_hold_before(version.min(versions.get_floor()));
        let (mut data, mut pieces, mut runs) = (Self::default(), Vec::new(), Vec::new());
        let (mut small_bytes, mut has_only_images) = (0, true);
        for entry in block.iter_visible(version) {
            let Some(piece) = entry.get_piece() else { continue };
            let (piece_bytes, copy_count) = describe_piece(&entry, snapshot);
            let byte_count = u64::from(entry.count_bytes());
            data.byte_count += byte_count;
            data.row_count += u64::from(entry.get_rows(0).count);
            runs.push(entry.get_rows(0));
            small_bytes += if piece_bytes < block_bytes { byte_count } else { 0 };
            has_only_images &= entry.is_image() && entry.get_pack_number().is_none();
            // Each write in a pack needs its own fetch.
            pieces.push((piece.key, entry.get_pack_number().map(|_| entry.piece_offset)));
            if Some(entry.version) > previous_hold {
                data.new_entries.push((copy_count, byte_count));
            }
        }
        pieces.sort_unstable();
        pieces.dedup();
        data.byte_count = data.byte_count.min(block_bytes.into());
        // The image of a base version has two pieces, and a rewrite would give two again.
        let min_count = if has_only_images { 3 } else { 2 };
        data.is_fragmented = pieces.len() > MAX_PIECE_COUNT
            || (pieces.len() >= min_count && 2 * small_bytes >= data.byte_count);
        let max_range_count = MAX_RANGES_PER_REPLACED_ENTRY * runs.len();
        if data.is_fragmented && data.row_count > max_range_count as u64 {
            data.is_fragmented =
                data.row_count <= MAX_EXACT_ROWS && merge_rows(runs).len() <= max_range_count;
        }
        data.new_entries.sort_unstable();
        data
    }

    /// Returns the number of identical versions, including this one, that must get an image of
    /// `image_bytes` together. Returns `None` if older versions show too much of the data.
    pub fn count_required_copies(&self, image_bytes: u64) -> Option<u64> {
        let mut released_bytes = 0;
        let last_entry = self.new_entries.iter().find(|(_, byte_count)| {
            released_bytes += byte_count;
            4 * released_bytes >= 3 * image_bytes
        });
        last_entry.map(|&(copy_count, _)| copy_count)
    }
}

/// Returns the length of the piece of `entry`, and how often the index refers to each of its bytes.
fn describe_piece(entry: &Entry, snapshot: &IndexSnapshot) -> (u32, u64) {
    let count_copies =
        |referenced_bytes: u64, length: u64| referenced_bytes.div_ceil(length.max(1));
    if let Some(pack) = entry.get_pack_number().and_then(|n| snapshot.packs.by_number.get(n)) {
        return (0, count_copies(pack.copied_bytes, pack.count_bytes() as u64).saturating_add(1));
    }
    match entry.get_piece().and_then(|piece| snapshot.pieces.get(&piece.key)) {
        Some(piece) => {
            (piece.length, count_copies(piece.referenced_bytes, piece.length.into()).max(1))
        }
        None => (entry.count_bytes(), 1),
    }
}

/// Lists the holds below the floor at which `block` has new entries, but not yet its last ones.
pub(super) fn list_older_holds(block: &Block, versions: &VersionLog) -> Vec<Version> {
    let end = versions.get_floor().min(block.last_version);
    let find_hold = |previous| versions.find_hold(block.find_version_after(previous)?..end);
    std::iter::successors(find_hold(Version(0)), |&hold| find_hold(hold)).collect()
}
