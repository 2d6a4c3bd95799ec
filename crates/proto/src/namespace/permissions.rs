//! The mode and the owner of an entry. The store keeps them, and only mounts enforce them.

use serde::{Deserialize, Serialize};

/// Numeric POSIX IDs. A mount shows those of its own process in place of `None`. Any other value
/// needs format version 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub user_id: Option<u32>,
    pub group_id: Option<u32>,
}

/// Encoded as one integer, which without an owner equals the `u16` mode of format version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Permissions {
    pub mode: u16,
    pub owner: Owner,
}

const SETUID: u16 = 0o4000;
const SETGID: u16 = 0o2000;
const GROUP_EXECUTE: u16 = 0o010;

/// Each ID takes 32 bits, and one more that tells whether it is present.
const USER_SHIFT: u32 = 16;
const GROUP_SHIFT: u32 = USER_SHIFT + 33;
const PRESENCE_BIT: u128 = 1 << 32;

impl Permissions {
    pub fn from_mode(mode: u16) -> Self {
        Self { mode, owner: Owner::default() }
    }

    /// Gives a new entry the group of a setgid `parent`, and a directory also that bit. Between
    /// entries without owners, the bit has no effect, as in format version 1.
    pub fn inherit_group(&mut self, parent: Self, is_directory: bool) {
        if parent.mode & SETGID != 0 && [self.owner, parent.owner] != [Owner::default(); 2] {
            self.owner.group_id = parent.owner.group_id;
            self.mode |= if is_directory { SETGID } else { 0 };
        }
    }

    /// Sets the IDs that are not `None`. As on Linux, a file loses the bits that would run it with
    /// those IDs.
    pub fn set_owner(&mut self, owner: Owner, is_directory: bool) {
        self.owner.user_id = owner.user_id.or(self.owner.user_id);
        self.owner.group_id = owner.group_id.or(self.owner.group_id);
        if !is_directory {
            self.mode &= !(SETUID | if self.mode & GROUP_EXECUTE != 0 { SETGID } else { 0 });
        }
    }
}

impl From<Permissions> for u128 {
    fn from(Permissions { mode, owner }: Permissions) -> Self {
        let pack_id = |id: Option<u32>| id.map_or(0, |id| PRESENCE_BIT | Self::from(id));
        Self::from(mode)
            | pack_id(owner.user_id) << USER_SHIFT
            | pack_id(owner.group_id) << GROUP_SHIFT
    }
}

impl From<u128> for Permissions {
    fn from(bits: u128) -> Self {
        let [user_id, group_id] = [bits >> USER_SHIFT, bits >> GROUP_SHIFT]
            .map(|field| (field & PRESENCE_BIT != 0).then_some(field as u32));
        Self { mode: bits as u16, owner: Owner { user_id, group_id } }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn permissions_without_an_owner_keep_the_encoding_of_the_mode() {
        for mode in 0..=u16::MAX {
            assert_eq!(codec::encode(&Permissions::from_mode(mode)), codec::encode(&mode));
        }
    }

    #[test]
    fn every_owner_is_decoded_unchanged() {
        let ids = [None, Some(0), Some(1000), Some(u32::MAX)];
        for user_id in ids {
            for group_id in ids {
                let expected = Permissions { mode: 0o7777, owner: Owner { user_id, group_id } };
                assert_eq!(codec::decode(&codec::encode(&expected)), Ok(expected));
            }
        }
    }
}
