//! A list of entries that can be *packed*: encoded as differences, in a tenth to a third of the
//! memory. Reads decode it as they iterate, and a change unpacks it.
//!
//! Packing is not replicated state. It affects no result, so replicas may differ in it.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use either::Either;
use piecelog_proto::{LeaseId, Sequence, StorageGroupId, Version};
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Entry;

/// Packing a shorter list would save little.
const MIN_PACKED_LENGTH: usize = 8;
/// In a snapshot, a packed list has this in place of the length of an unpacked one.
const PACKED_MARKER: usize = u32::MAX as usize;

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
}

impl Delta {
    fn new(previous: &Entry, entry: Entry) -> Self {
        let Entry { version, start, length, .. } = entry;
        let delta = if version == previous.version {
            Self::Extent {
                gap: start.wrapping_sub(previous.start).wrapping_sub(previous.length),
                length,
            }
        } else {
            Self::Write {
                version_step: version.0.wrapping_sub(previous.version.0),
                start,
                length,
                hidden_bytes: length.wrapping_sub(entry.visible_bytes),
                piece: (entry.lease, entry.sequence, entry.storage_group),
            }
        };
        if delta.apply_to(previous) == entry { delta } else { Self::Complete(entry) }
    }

    #[inline]
    fn apply_to(self, previous: &Entry) -> Entry {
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
                version: Version(previous.version.0.wrapping_add(version_step)),
                rank: 0,
                start,
                length,
                stride: length,
                row_count: 1,
                visible_bytes: length.wrapping_sub(hidden_bytes),
                piece_offset: 0,
                lease: piece.0,
                sequence: piece.1,
                storage_group: piece.2,
            },
            Self::Complete(entry) => entry,
        }
    }
}

#[derive(Clone, Debug)]
pub(super) enum EntryList<T> {
    Unpacked(Vec<T>),
    Packed { len: u32, bytes: Bytes },
}

impl<T> Default for EntryList<T> {
    fn default() -> Self {
        Self::Unpacked(Vec::new())
    }
}

impl<T: ListItem> EntryList<T> {
    pub fn len(&self) -> usize {
        match self {
            Self::Unpacked(items) => items.len(),
            Self::Packed { len, .. } => *len as usize,
        }
    }

    pub fn first(&self) -> Option<T> {
        self.iter().next()
    }

    pub fn iter(&self) -> impl Iterator<Item = T> {
        match self {
            Self::Unpacked(items) => Either::Left(items.iter().copied()),
            Self::Packed { len, bytes } => Either::Right(decode_items(bytes, *len)),
        }
    }

    /// Iterates, in no particular order, over the items that satisfy `is_in_suffix`.
    pub fn iter_suffix(&self, is_in_suffix: impl Fn(&T) -> bool) -> impl Iterator<Item = T> {
        match self {
            Self::Unpacked(items) => {
                Either::Left(items.iter().rev().copied().take_while(is_in_suffix))
            }
            Self::Packed { .. } => Either::Right(self.iter().filter(is_in_suffix)),
        }
    }

    #[inline]
    pub fn unpack_items(&mut self) -> &mut Vec<T> {
        if let Self::Packed { .. } = self {
            *self = self.to_unpacked();
        }
        let Self::Unpacked(items) = self else { unreachable!("the list has been unpacked") };
        items
    }

    #[cold]
    fn to_unpacked(&self) -> Self {
        let mut items = Vec::with_capacity(self.len() + self.len() / 8);
        self.iter().for_each(|item| items.push(item));
        Self::Unpacked(items)
    }

    pub fn pack_items(&mut self) {
        if let Some(packed) = self.to_packed() {
            *self = packed;
        }
    }

    /// Returns `None` if the list is packed already or too short.
    pub fn to_packed(&self) -> Option<Self> {
        let Self::Unpacked(items) = self else { return None };
        (items.len() >= MIN_PACKED_LENGTH).then(|| {
            let (mut bytes, mut previous) =
                (Vec::with_capacity(24 * items.len()), Entry::default());
            for (entry, extra) in items.iter().map(|item| item.into_parts()) {
                let item = (Delta::new(&previous, entry), extra);
                bytes = postcard::to_extend(&item, bytes).expect("an entry is serializable");
                previous = entry;
            }
            Self::Packed { len: items.len() as u32, bytes: Bytes::copy_from_slice(&bytes) }
        })
    }
}

fn decode_items<T: ListItem>(bytes: &[u8], len: u32) -> impl Iterator<Item = T> {
    let (mut decoder, mut entry) = (postcard::Deserializer::from_bytes(bytes), Entry::default());
    (0..len).map(move |_| {
        let (delta, extra): (Delta, _) =
            Deserialize::deserialize(&mut decoder).expect("a packed list has `len` items");
        entry = delta.apply_to(&entry);
        T::from_parts(entry, extra)
    })
}

impl<T: ListItem> Serialize for EntryList<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Unpacked(items) => items.serialize(serializer),
            Self::Packed { len, bytes } => (PACKED_MARKER, len, bytes).serialize(serializer),
        }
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
            return Ok(EntryList::Unpacked(items));
        }
        let (len, bytes): (u32, Bytes) = read_field(&mut fields)?;
        let mut decoder = postcard::Deserializer::from_bytes(&bytes);
        for _ in 0..len {
            <(Delta, T::Extra)>::deserialize(&mut decoder).map_err(A::Error::custom)?;
        }
        Ok(EntryList::Packed { len, bytes })
    }
}

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| A::Error::missing_field("entries"))
}
