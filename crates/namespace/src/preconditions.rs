//! Checks that paths still name the entries to which a client resolved them.

use piecelog_proto::namespace::{EntryKind, ExpectedEntry, Precondition};
use piecelog_proto::{Result, format_error};

use super::Namespace;
use super::tree::describe_unexpected_directory;

impl Namespace {
    pub fn check_preconditions(&self, preconditions: &[Precondition]) -> Result<()> {
        preconditions.iter().try_for_each(|precondition| self.check_precondition(precondition))
    }

    fn check_precondition(&self, Precondition { path, expected }: &Precondition) -> Result<()> {
        let find_inode = || self.tree.get_inode(path).ok();
        match *expected {
            ExpectedEntry::AnyDirectory => self.tree.get_directory(path).map(drop),
            ExpectedEntry::AnyFile => match self.tree.get_entry(path)?.kind {
                EntryKind::File(_) => Ok(()),
                EntryKind::Directory => Err(describe_unexpected_directory(path)),
            },
            ExpectedEntry::Directory(id) => match find_inode() {
                Some(inode) if inode.id == id && inode.is_directory() => Ok(()),
                _ => Err(format_error!(Conflict, "{:?} is not directory {id}", path.as_str())),
            },
            ExpectedEntry::File(file) => match find_inode() {
                Some(inode) if inode.entry.kind == EntryKind::File(file) => Ok(()),
                _ if self.holds.is_unlinked(file) || self.has_intent(file) => {
                    Err(format_error!(NotFound, "file {} has no path", file.id))
                }
                _ => Err(format_error!(Conflict, "{:?} is not file {}", path.as_str(), file.id)),
            },
        }
    }
}
