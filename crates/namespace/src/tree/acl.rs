//! POSIX access control lists, in the format of the extended attributes of Linux.
//!
//! The store keeps an access ACL consistent with the mode, and passes a default ACL on to new inodes.
//! Only the kernel of a mount enforces them.

use bytes::Bytes;
use piecelog_proto::{Result, require};

/// The format version, in little-endian order like all fields.
const HEADER: [u8; 4] = [2, 0, 0, 0];
/// An entry has a tag and permissions of 16 bits each, and an ID of 32 bits.
const ENTRY_BYTES: usize = 8;
const PERMISSIONS_OFFSET: usize = 2;

const OWNER_TAG: u8 = 0x01;
const USER_TAG: u8 = 0x02;
const OWNING_GROUP_TAG: u8 = 0x04;
const GROUP_TAG: u8 = 0x08;
const MASK_TAG: u8 = 0x10;
const OTHER_TAG: u8 = 0x20;

pub(super) struct Acl(Vec<[u8; ENTRY_BYTES]>);

impl Acl {
    /// Accepts the lists that `posix_acl_valid` of Linux does.
    pub(super) fn parse(value: &[u8]) -> Result<Self> {
        let (entries, rest) = value.strip_prefix(&HEADER).unwrap_or_default().as_chunks();
        let is_valid_entry = |entry: &[u8; ENTRY_BYTES]| matches!(*entry, [tag, 0, 0..8, 0, ..] if tag.is_power_of_two() && tag <= OTHER_TAG);
        let count_entries = |tag| entries.iter().filter(|entry| entry[0] == tag).count();
        let needs_mask = count_entries(USER_TAG) + count_entries(GROUP_TAG) > 0;
        require!(
            rest.is_empty()
                && entries.iter().all(is_valid_entry)
                && entries.is_sorted_by_key(|entry| entry[0])
                && [OWNER_TAG, OWNING_GROUP_TAG, OTHER_TAG].map(count_entries) == [1; 3]
                && (usize::from(needs_mask)..=1).contains(&count_entries(MASK_TAG)),
            "the value of {} bytes is no valid POSIX ACL",
            value.len()
        );
        Ok(Self(entries.to_vec()))
    }

    pub(super) fn get_permission_bits(&self) -> u16 {
        let permissions = self.find_mode_indexes().map(|index| self.0[index][PERMISSIONS_OFFSET]);
        permissions.into_iter().fold(0, |bits, class_bits| bits << 3 | u16::from(class_bits))
    }

    pub(super) fn set_permission_bits(&mut self, mode: u16) {
        for (index, shift) in self.find_mode_indexes().into_iter().zip([6, 3, 0]) {
            self.0[index][PERMISSIONS_OFFSET] = (mode >> shift & 0o7) as u8;
        }
    }

    /// Returns `None` if the permission bits express the whole list.
    pub(super) fn encode_extended_list(&self) -> Option<Bytes> {
        (self.0.len() > 3).then(|| [&HEADER, self.0.as_flattened()].concat().into())
    }

    /// Returns the entries for the three classes of a mode. That of the group is any mask.
    fn find_mode_indexes(&self) -> [usize; 3] {
        [0, self.0.len() - 2, self.0.len() - 1]
    }
}
