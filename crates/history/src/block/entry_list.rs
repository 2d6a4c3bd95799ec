//! A list of entries whose prefix can be *packed*: encoded as differences, in a tenth to a third of
//! the memory. Reads decode it as they iterate, and any change but an append unpacks it.
//!
//! Packing is not replicated state. It affects no result, so replicas may differ in it.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use piecelog_proto::{LeaseId, Sequence, StorageGroupId, Version};
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Entry;
use crate::context::ENTRY_BYTES;
use crate::packs::PACK_LEASE;
use crate::prefetch::prefetch_value;

/// Packing a shorter list would save little.
const MIN_PACKED_LENGTH: usize = 8;
/// In a snapshot, a packed list has this in place of the length of an unpacked one.
const PACKED_MARKER: usize = u32::MAX as usize;

/// An upper bound of the size of one packed item.
const MAX_ITEM_BYTES: usize = 96;

/// An entry and its additional fields.
pub(super) trait ListItem: Copy + Serialize + DeserializeOwned {
    type Extra: Serialize + DeserializeOwned;

    fn into_parts(self) -> (Entry, Self::Extra);
    fn from_parts(entry: Entry, extra: Self::Extra) -> Self;
}

impl ListItem for Entry {
    type Extra = ();

    fn into_parts(self) -> (Entry, ()) {
        (self, ())
    }

    fn from_parts(entry: Entry, (): ()) -> Self {
        entry
    }
}

/// Describes an entry, given the previous one.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Delta {
    /// The next bytes of the same piece and version, after a hole. Images consist of these.
    Extent {
        gap: u32,
        length: u32,
    },
    /// A contiguous write from the start of a piece.
    Write {
        version_step: u64,
        start: u32,
        length: u32,
        hidden_bytes: u32,
        piece: (LeaseId, Sequence, StorageGroupId),
    },
    Complete(Entry),
    /// A contiguous inline write.
    InlineWrite {
        version_step: u64,
        start: u32,
        length: u32,
        hidden_bytes: u32,
        pack_number: u64,
        piece_offset: u32,
    },
}

impl Delta {
    fn new(previous: &Entry, entry: Entry) -> Self {
        let Entry { version, start, length, piece_offset, .. } = entry;
        let version_step = version.0.wrapping_sub(previous.version.0);
        let hidden_bytes = length.wrapping_sub(entry.visible_bytes);
        let delta = if version == previous.version {
            Self::Extent {
                gap: start.wrapping_sub(previous.start).wrapping_sub(previous.length),
                length,
            }
        } else if let Some(pack_number) = entry.get_pack_number() {
            Self::InlineWrite {
                version_step,
                start,
                length,
                hidden_bytes,
                pack_number,
                piece_offset,
            }
        } else {
            let piece = (entry.lease, entry.sequence, entry.storage_group);
            Self::Write { version_step, start, length, hidden_bytes, piece }
        };
        if delta.apply_to(previous) == entry { delta } else { Self::Complete(entry) }
    }

    #[inline]
    fn apply_to(self, previous: &Entry) -> Entry {
        let build_write = |version_step, start, length: u32, hidden_bytes| Entry {
            version: Version(previous.version.0.wrapping_add(version_step)),
            start,
            length,
            stride: length,
            row_count: 1,
            visible_bytes: length.wrapping_sub(hidden_bytes),
            ..Entry::default()
        };
        match self {
            Self::Extent { gap, length } => Entry {
                rank: previous.rank.wrapping_add(1),
                start: previous.start.wrapping_add(previous.length).wrapping_add(gap),
                length,
                stride: length,
                row_count: 1,
                visible_bytes: if previous.visible_bytes == 0 { 0 } else { length },
                piece_offset: previous.piece_offset.wrapping_add(previous.length),
                ..*previous
            },
            Self::Write { version_step, start, length, hidden_bytes, piece } => Entry {
                lease: piece.0,
                sequence: piece.1,
                storage_group: piece.2,
                ..build_write(version_step, start, length, hidden_bytes)
            },
            Self::InlineWrite {
                version_step,
                start,
                length,
                hidden_bytes,
                pack_number,
                piece_offset,
            } => Entry {
                piece_offset,
                lease: PACK_LEASE,
                sequence: Sequence(pack_number),
                ..build_write(version_step, start, length, hidden_bytes)
            },
            Self::Complete(entry) => entry,
        }
    }
}

#[derive(Clone, Debug)]
pub(super) struct EntryList<T> {
    packed_count: u32,
    packed_bytes: Bytes,
    /// The items after the packed ones.
    items: Vec<T>,
}

impl<T> Default for EntryList<T> {
    fn default() -> Self {
        Self { packed_count: 0, packed_bytes: Bytes::new(), items: Vec::new() }
    }
}

impl<T: ListItem> EntryList<T> {
    pub fn len(&self) -> usize {
        self.packed_count as usize + self.items.len()
    }

    pub fn count_packing_saved_bytes(&self) -> i64 {
        i64::from(self.packed_count) * ENTRY_BYTES as i64 - self.packed_bytes.len() as i64
    }

    pub fn first(&self) -> Option<T> {
        self.iter().next()
    }

    pub fn last(&self) -> Option<T> {
        self.items.last().copied().or_else(|| self.iter_packed().last())
    }

    pub fn push(&mut self, item: T) {
        self.items.push(item);
    }

    /// Prefetches the first item, and the memory of the next [`Self::push`].
    pub fn prefetch_ends(&self) {
        let items = self.items.as_ptr_range();
        prefetch_value(if self.packed_count > 0 {
            self.packed_bytes.as_ptr().cast()
        } else {
            items.start
        });
        prefetch_value(items.end);
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        self.iter_packed().chain(self.items.iter().copied())
    }

    /// Iterates backwards over the items that satisfy `is_in_suffix`. The order affects conflicts,
    /// so it must not depend on packing.
    pub fn iter_suffix(&self, is_in_suffix: impl Fn(&T) -> bool + Copy) -> impl Iterator<Item = T> {
        let items = self.items.iter().rev().copied().take_while(is_in_suffix);
        items.chain(Vec::from_iter(self.iter_packed().filter(is_in_suffix)).into_iter().rev())
    }

    /// Ends early if the bytes are malformed, which the validation of a snapshot detects.
    fn iter_packed(&self) -> impl Iterator<Item = T> {
        let mut decoder = postcard::Deserializer::from_bytes(&self.packed_bytes);
        let mut entry = Entry::default();
        (0..self.packed_count).map_while(move |_| {
            let (delta, extra): (Delta, _) = Deserialize::deserialize(&mut decoder).ok()?;
            entry = delta.apply_to(&entry);
            Some(T::from_parts(entry, extra))
        })
    }

    #[inline]
    pub fn unpack_items(&mut self) -> &mut Vec<T> {
        if self.packed_count > 0 {
            *self = self.to_unpacked();
        }
        &mut self.items
    }

    #[inline(never)]
    fn to_unpacked(&self) -> Self {
        let mut items = Vec::with_capacity(self.len());
        self.iter().for_each(|item| items.push(item));
        Self { items, ..Self::default() }
    }

    pub fn pack_items(&mut self) {
        if let Some(packed) = self.to_packed() {
            *self = packed;
        }
    }

    /// Returns `None` if the list is entirely packed or too short.
    pub fn to_packed(&self) -> Option<Self> {
        if self.items.is_empty() || self.len() < MIN_PACKED_LENGTH {
            return None;
        }
        let mut previous =
            self.iter_packed().last().map_or_else(Entry::default, |item| item.into_parts().0);
        let (mut bytes, mut length) = (self.packed_bytes.to_vec(), self.packed_bytes.len());
        for (entry, extra) in self.items.iter().map(|item| item.into_parts()) {
            if bytes.len() < length + MAX_ITEM_BYTES {
                bytes.resize(length + MAX_ITEM_BYTES + 16 * self.items.len(), 0);
            }
            let encoded =
                postcard::to_slice(&(Delta::new(&previous, entry), extra), &mut bytes[length..]);
            length += encoded.expect("an item has at most MAX_ITEM_BYTES").len();
            previous = entry;
        }
        let packed_bytes = Bytes::copy_from_slice(&bytes[..length]);
        Some(Self { packed_count: self.len() as u32, packed_bytes, items: Vec::new() })
    }
}

impl<T: ListItem> Serialize for EntryList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.packed_count == 0 {
            return self.items.serialize(serializer);
        }
        let packed = self.to_packed();
        let list = packed.as_ref().unwrap_or(self);
        (PACKED_MARKER, list.packed_count, &list.packed_bytes).serialize(serializer)
    }
}

impl<'de, T: ListItem> Deserialize<'de> for EntryList<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        // In postcard, a sequence is a tuple that starts with its length.
        deserializer.deserialize_tuple(usize::MAX, ListVisitor(PhantomData))
    }
}

struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: ListItem> Visitor<'de> for ListVisitor<T> {
    type Value = EntryList<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of index entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let len = read_field(&mut fields)?;
        if len != PACKED_MARKER {
            let mut items: Vec<T> =
                (0..len).map(|_| read_field(&mut fields)).collect::<Result<_, _>>()?;
            items.shrink_to_fit();
            return Ok(EntryList { items, ..EntryList::default() });
        }
        let (packed_count, packed_bytes) = read_field(&mut fields)?;
        if (packed_count as usize) < MIN_PACKED_LENGTH {
            return Err(A::Error::invalid_length(packed_count as usize, &self));
        }
        Ok(EntryList { packed_count, packed_bytes, items: Vec::new() })
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::missing_field("entries"))
}
