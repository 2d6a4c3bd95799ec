//! The definitions that encoding and decoding share.

use std::borrow::Cow;

use piecelog_proto::checksum::{CHUNK_BYTES, compute_checksum};
use rusty_erasure::{Coder, Matrix};
use smallvec::SmallVec;

/// One value for each slot, or for some of them.
pub(crate) type SlotVec<T> = SmallVec<[T; 6]>;

/// Returns `None` unless both counts are positive and their sum fits the field GF(256).
pub(crate) fn create_coder(data_count: u8, parity_count: u8) -> Option<Coder> {
    Matrix::cauchy(data_count.into(), parity_count.into()).and_then(rusty_erasure::coder).ok()
}

/// Returns chunk `index` of `data`. It is short or empty at the end.
pub(crate) fn get_chunk(data: &[u8], index: usize) -> &[u8] {
    data.chunks(CHUNK_BYTES).nth(index).unwrap_or_default()
}

/// Extends `chunk` with zeros to `length` bytes, because the code needs chunks of equal length.
pub(crate) fn pad_chunk(chunk: &[u8], length: usize) -> Cow<'_, [u8]> {
    static ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];
    match chunk.len() {
        0 => Cow::Borrowed(&ZEROS[..length]),
        chunk_length if chunk_length >= length => Cow::Borrowed(&chunk[..length]),
        chunk_length => Cow::Owned([chunk, &ZEROS[chunk_length..length]].concat()),
    }
}

/// Takes the checksums of one stripe's chunks in slot order, with 0 for an empty chunk.
pub(crate) fn compute_stripe_checksum(chunk_checksums: &[u32]) -> u32 {
    let bytes = chunk_checksums.iter().flat_map(|checksum| checksum.to_le_bytes());
    compute_checksum(&SmallVec::<[u8; 64]>::from_iter(bytes))
}
