//! Checks that locations still name the inodes to which a client resolved them.

use piecelog_proto::namespace::{ExpectedEntry, Precondition};
use piecelog_proto::{Result, format_error};

use super::Namespace;
use super::tree::{describe_unexpected_directory, require_directory};

impl Namespace {
    pub(super) fn check_preconditions(&self, preconditions: &[Precondition]) -> Result<()> {
        preconditions.iter().try_for_each(|precondition| self.check_precondition(precondition))
    }

    fn check_precondition(&self, Precondition { location, expected }: &Precondition) -> Result<()> {
        match (*expected, self.tree.get_entry_inode(location)) {
            (ExpectedEntry::Inode(id), Ok(inode)) if inode.id == id => Ok(()),
            (ExpectedEntry::Inode(id), _) => {
                Err(format_error!(Conflict, "{location} is not inode {id}"))
            }
            (ExpectedEntry::AnyDirectory, inode) => require_directory(&inode?, location),
            (ExpectedEntry::AnyFile, Ok(inode)) if inode.is_directory() => {
                Err(describe_unexpected_directory(location))
            }
            (ExpectedEntry::AnyFile, inode) => inode.map(drop),
            (ExpectedEntry::Owner(owner), Ok(inode)) if inode.owner != owner => {
                Err(format_error!(Conflict, "the owner of {location} has changed"))
            }
            (ExpectedEntry::Owner(_), inode) => inode.map(drop),
        }
    }
}
