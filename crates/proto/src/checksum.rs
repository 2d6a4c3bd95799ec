//! CRC32C checksums.

use smallvec::SmallVec;

/// A piece has one checksum for each chunk of this many bytes. The last chunk may be shorter.
pub const CHUNK_BYTES: usize = 4096;

pub type ChunkChecksums = SmallVec<[u32; 4]>;

pub fn compute_checksum(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

pub fn compute_chunk_checksums(piece_data: &[u8]) -> ChunkChecksums {
    piece_data.chunks(CHUNK_BYTES).map(compute_checksum).collect()
}

pub fn verify_chunks(data: &[u8], checksums: &[u32]) -> bool {
    data.chunks(CHUNK_BYTES).map(compute_checksum).eq(checksums.iter().copied())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_matches_the_crc32c_check_value() {
        assert_eq!(compute_checksum(b"123456789"), 0xE306_9283);
    }
}
