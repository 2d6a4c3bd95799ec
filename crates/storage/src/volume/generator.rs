//! Encodes the metadata of a full volume without rows or data, to measure the start of a large node.

use bytes::Bytes;
use piecelog_proto::codec;

use super::format::{
    BLOCK_BYTES, BlockIndex, Directory, Entry, Superblock, Tag, count_metadata_blocks,
    encode_blocks, get_block_offset,
};
use crate::{PieceInfo, StoreOptions};

/// Returns the offsets and contents of the blocks that a start reads from the sealed volume
/// `sequence` with `pieces`. A read of those pieces finds them corrupt.
pub fn generate_volume_metadata(sequence: u64, pieces: &[PieceInfo]) -> Vec<(u64, Bytes)> {
    let (mut entries, mut table_bytes) = (Vec::new(), 0);
    for &info in pieces {
        let mut entry = Entry::new(info);
        entry.offset = table_bytes as u32;
        table_bytes += entry.count_row_bytes();
        entries.push(entry);
    }
    // Sealing leaves the table and the directories behind the data.
    let block_count = (StoreOptions::default().volume_bytes / BLOCK_BYTES as u64) as BlockIndex;
    let [first_block, last_block] = [block_count - 2, block_count - 1];
    let table_start = first_block - count_metadata_blocks(table_bytes) as BlockIndex;
    let directory = codec::compact::encode(&Directory {
        block_count,
        table_nonce: sequence,
        table_blocks: (table_start..first_block).collect(),
        entries,
        released_bits: Vec::new(),
    });
    assert_eq!(
        count_metadata_blocks(directory.len()),
        1,
        "the directory of {pieces:?} is too long"
    );
    let superblock = codec::compact::encode(&Superblock {
        generation: 2,
        nonce: sequence,
        is_open: false,
        directory_blocks: [vec![first_block], vec![last_block]],
    });
    let superblock = encode_blocks(Tag::for_superblock(sequence), &superblock).remove(0);
    let directory = encode_blocks(Tag::from_nonce(sequence), &directory).remove(0);
    // Of two superblocks of one generation, a start uses the second.
    [(0, superblock.clone()), (1, superblock), (last_block, directory)]
        .map(|(block, content)| (get_block_offset(block), content))
        .into()
}
