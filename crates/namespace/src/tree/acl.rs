//! POSIX access control lists, in the format of the extended attributes of Linux.
//!
//! The store keeps an access ACL consistent with the mode, and passes a default ACL on to new inodes.
//! The kernel of a mount enforces them, and so do servers for a token with a UID.

use bytes::Bytes;
use piecelog_proto::access::TokenUser;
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

    /// Applies the algorithm of acl(5) to a `user` who does not own the inode.
    pub(super) fn permits_non_owner(
        &self,
        user: &TokenUser,
        group_id: u32,
        permission: u16,
    ) -> bool {
        let entries = self.0.iter().map(|&[tag, _, bits, _, id @ ..]| {
            (tag, u16::from(bits) & permission == permission, u32::from_le_bytes(id))
        });
        let find_class = |is_match: &dyn Fn(u8, u32) -> bool| {
            entries.clone().filter(|&(tag, _, id)| is_match(tag, id)).map(|entry| entry.1).max()
        };
        let is_member = |tag, id| match tag {
            OWNING_GROUP_TAG => user.group_ids.contains(&group_id),
            GROUP_TAG => user.group_ids.contains(&id),
            _ => false,
        };
        let named_user = find_class(&|tag, id| tag == USER_TAG && id == user.user_id);
        match named_user.or_else(|| find_class(&is_member)) {
            Some(is_granted) => is_granted && find_class(&|tag, _| tag == MASK_TAG) != Some(false),
            None => find_class(&|tag, _| tag == OTHER_TAG) == Some(true),
        }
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
