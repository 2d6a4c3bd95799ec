//! The index of one block of a file. Format 4 embeds the same bytes.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::common::*;
use crate::layout::read_element;
use crate::log_command::StridedRange;

/// Takes the place of the length of a list whose entries are delta-encoded.
const PACKED_MARKER: usize = u32::MAX as usize;

#[derive(Serialize, Deserialize)]
pub struct Block {
    entries: EntryList<Entry>,
    analyzed_count: usize,
    first_new_version: Option<Version>,
    is_analysis_forced: bool,
    archive: Archive,
    recent_images: Vec<RecentImage>,
    last_image_version: Version,
    pruned_writes: PrunedWrites,
    usage: Usage,
    last_version: Version,
    last_write_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Usage {
    run_count: u32,
    image_run_count: u32,
    image_piece_count: u32,
    stored_bytes: u64,
    visible_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Archive {
    bounds: Bounds,
    entry_count: usize,
    batches: Vec<Batch>,
}

#[derive(Serialize, Deserialize)]
pub struct Batch {
    bounds: Bounds,
    is_sorted: bool,
    entries: EntryList<HiddenEntry>,
}

#[derive(Serialize, Deserialize)]
pub struct Bounds {
    min_version: Version,
    max_hidden_at: Version,
    next_expiry: Version,
}

#[derive(Serialize, Deserialize)]
pub struct HiddenEntry {
    entry: Entry,
    hidden_at: Version,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    version: Version,
    rank: u32,
    start: u32,
    length: u32,
    stride: u32,
    row_count: u32,
    visible_bytes: u32,
    piece_offset: u32,
    lease: LeaseId,
    sequence: Sequence,
    storage_group: StorageGroupId,
}

#[derive(Serialize, Deserialize)]
pub struct RecentImage {
    version: Version,
    data_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct PrunedWrites {
    holds: Vec<((u32, u32), Version)>,
}

#[derive(Serialize, Deserialize)]
pub struct WritesByHold {
    ranges: BTreeMap<Version, Vec<(u32, u32)>>,
    range_count: usize,
}

#[derive(Serialize, Deserialize)]
pub struct StridedWrite {
    rows: StridedRange,
    first_hold: Version,
    last_hold: Version,
}

#[derive(Serialize)]
#[serde(untagged)]
enum EntryList<T> {
    Plain(Vec<T>),
    /// [`PACKED_MARKER`], the number of entries, and their bytes.
    Packed(usize, u32, Bytes),
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for EntryList<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // In postcard, a sequence is a tuple that starts with its length.
        deserializer.deserialize_tuple(usize::MAX, ListVisitor(PhantomData))
    }
}

struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = EntryList<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of index entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        match read_element(&mut elements)? {
            PACKED_MARKER => {
                let (count, bytes) = read_element(&mut elements)?;
                Ok(EntryList::Packed(PACKED_MARKER, count, bytes))
            }
            length => {
                let entries = (0..length).map(|_| read_element(&mut elements));
                entries.collect::<Result<_, _>>().map(EntryList::Plain)
            }
        }
    }
}
