//! Compares a reply with one possible content of its file.

use super::file_history::Observation;
use crate::{Call, Data};

/// `old_contents` are the possible contents of a diff's old version, or none if that is unknown.
pub fn compare_reply(
    Observation { operation, reply }: Observation,
    content: &Data,
    old_contents: &[Data],
) -> Result<(), String> {
    if let Some(size) = reply.size.filter(|&size| size != content.len()) {
        return Err(format!("the size is {size}, expected {}", content.len()));
    }
    match operation.call {
        Call::Read { offset, length, .. } => {
            compare_bytes(&reply.data, &content.slice(offset, length), offset)
        }
        Call::Diff { .. } => {
            let results = old_contents.iter().map(|old| check_diff(old, content, &reply.ranges));
            results.reduce(Result::or).unwrap_or(Ok(()))
        }
        _ => Ok(()),
    }
}

pub fn compare_bytes(actual: &Data, expected: &Data, offset: u64) -> Result<(), String> {
    let Some(index) = actual.find_difference(expected) else { return Ok(()) };
    let [actual, expected] = [actual, expected].map(|data| data.slice(index, 4).to_bytes());
    Err(format!(
        "the bytes at offset {} are {actual:?}, expected {expected:?}",
        offset.saturating_add(index)
    ))
}

/// Copying `ranges` from the new content must turn the old content into the new one.
fn check_diff(old: &Data, new: &Data, ranges: &[(u64, u64)]) -> Result<(), String> {
    let copy_range = |content: Data, &(offset, length): &(u64, u64)| {
        content.overwrite(offset, &new.slice(offset, length))
    };
    match ranges.iter().fold(old.resize(new.len()), copy_range).find_difference(new) {
        Some(offset) => {
            Err(format!("the ranges {ranges:?} omit the changed byte at offset {offset}"))
        }
        None => Ok(()),
    }
}
