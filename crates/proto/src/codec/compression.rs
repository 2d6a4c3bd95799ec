//! The compression of snapshot chunks, whose records repeat the names of their fields.

use std::borrow::Cow;

use super::DecodeError;

/// Starts a compressed chunk. No CBOR value starts with it, and no record of formats 1 to 3.
const MARKER: u8 = 0xfc;
/// One byte of an LZ4 block gives at most this many.
const MAX_RATIO: usize = 255;

/// Returns [`MARKER`], the length of `chunk` (u32, little-endian) and an LZ4 block.
pub fn compress_chunk(chunk: Vec<u8>) -> Vec<u8> {
    [&[MARKER], &lz4_flex::compress_prepend_size(&chunk)[..]].concat()
}

/// Returns a chunk that is not compressed as it is.
pub fn decompress_chunk(chunk: &[u8]) -> Result<Cow<'_, [u8]>, DecodeError> {
    let [MARKER, rest @ ..] = chunk else { return Ok(chunk.into()) };
    let (length, block) = lz4_flex::block::uncompressed_size(rest).map_err(DecodeError::new)?;
    if length > block.len() * MAX_RATIO {
        let block_length = block.len();
        return Err(DecodeError::new(format_args!("{block_length} bytes cannot give {length}")));
    }
    lz4_flex::decompress(block, length).map(Cow::from).map_err(DecodeError::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_highest_ratio_is_accepted_and_a_false_length_refused() {
        let chunk = vec![0; 8 << 20];
        let mut compressed = compress_chunk(chunk.clone());
        assert_eq!(decompress_chunk(&compressed).unwrap(), chunk);
        assert_eq!(decompress_chunk(&chunk).unwrap(), chunk);
        compressed[4] = 0xff;
        assert!(decompress_chunk(&compressed).is_err());
    }
}
