//! Matches the entries of a directory that a pass has written with those of its manifest.
//!
//! The journal tells of which inode each local one is a copy. If the directory has itself been copied,
//! only the paths remain. A file has the archived version only if the journal proves it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use piecelog_proto::namespace::{ACCESS_ACL_NAME, DEFAULT_ACL_NAME};

use super::attributes::compute_local_mode;
use super::directory::{Directory, skip_missing};
use super::journal::{Record, read_records};
use super::scan::{Scanner, Status};
use super::target::{STAGING_DIRECTORY_NAME, is_local_kind};
use crate::archive::{Archive, DirectoryBucket, MANIFEST_NAME};
use crate::content::{SourceChanged, run_blocking};
use crate::mirror::is_staging_path;
use crate::pass::Pass;
use crate::tree::{
    Attributes, Identity, Kind, Node, RESERVED_NAME, ROOT_OWNER, choose_backup_path, is_within,
    join_path, split_path,
};

pub type Entries = BTreeMap<String, (Status, Node)>;
/// An entry that only the archive has lacks a status.
pub type IdentifiedEntries = BTreeMap<String, (Identity, Option<Status>, Node)>;

pub struct Backup {
    archive: Archive,
    /// By local inode.
    records: BTreeMap<Identity, Record>,
    /// The manifest is the last file that a pass writes.
    manifest_status: Status,
    /// The origins of the copies that a pass has linked into the staging directory to move them.
    moving: BTreeSet<Identity>,
}

impl Backup {
    /// Returns `None` for an ordinary directory.
    pub async fn load(scanner: &Scanner) -> Result<Option<Self>> {
        let scanner = scanner.clone();
        let control = run_blocking(move || {
            let Some(bucket) = DirectoryBucket::open_for_reading(&scanner.top)? else {
                return Ok(None);
            };
            let directory = scanner.top.open_directory(RESERVED_NAME)?;
            let status = skip_missing(scanner.read_status(&*directory.0, MANIFEST_NAME))?;
            let records = read_records(&directory)?;
            // Only the writer of the backup may list the staging directory.
            let staged = scanner.list_entries(&join_path(RESERVED_NAME, STAGING_DIRECTORY_NAME));
            let moving = staged.into_iter().flat_map(|(entries, _)| entries);
            let moving = moving
                .filter(|(path, _)| !is_staging_path(path))
                .filter_map(|(_, status)| Some(records.get(&status.identity)?.origin))
                .collect();
            Ok(Some((bucket, records, status, moving)))
        });
        let Some((bucket, records, status, moving)) = control.await? else { return Ok(None) };
        match Archive::load(Arc::new(bucket)).await?.zip(status) {
            Some((archive, manifest_status)) => {
                Ok(Some(Self { archive, records, manifest_status, moving }))
            }
            None => bail!(
                "it is a copy that `piecelog sync` has not completed; complete it, or remove its \
                 {RESERVED_NAME} to copy the files that it has"
            ),
        }
    }

    pub fn into_archive(self) -> Archive {
        self.archive
    }

    /// Gives `entries` their identities and tags, and adds those that the archive has. A file that
    /// is missing or truncated gets its newest tagged version, and a failure unless that is the latest.
    pub fn identify_entries(&self, pass: &Pass, entries: Entries) -> IdentifiedEntries {
        let (archived, identities) = (self.archive.get_tree(), self.match_inodes(&entries));
        let has_journal = self.records.contains_key(&entries[""].0.identity);
        let mut used = BTreeSet::from_iter(identities.values().copied());
        let (mut identified, mut truncated_paths) = (IdentifiedEntries::new(), BTreeSet::new());
        for (path, (status, node)) in entries {
            let identity = identities.get(&status.identity).copied().unwrap_or(status.identity);
            let record = self.records.get(&status.identity);
            let Some(archived_node) = archived.nodes.get(&identity) else {
                identified.insert(path, (identity, Some(status), node));
                continue;
            };
            // A file that a pass has written since, or that a user has put in its place, may be shorter.
            let is_replaced =
                record.map_or(has_journal, |record| record.stamps.contains(&status.get_stamp()));
            match archived_node.get_file().filter(|file| status.size < file.size && !is_replaced) {
                Some(file) => {
                    let damage =
                        format!("has {} bytes, but the manifest lists {}", status.size, file.size);
                    record_damage(pass, &path, &damage);
                    truncated_paths.insert(path);
                    used.remove(&identity);
                }
                None => {
                    let node = self.merge_node((&status, node), archived_node, record);
                    identified.insert(path, (identity, Some(status), node));
                }
            }
        }
        for (path, &identity) in &archived.entries {
            let is_path_taken = identified.contains_key(path);
            if used.contains(&identity) {
                if !is_path_taken {
                    tracing::warn!(path, "the directory has this entry only under another path");
                }
                continue;
            }
            let mut node = archived.nodes[&identity].clone();
            let is_replaced = self.archive.is_replaced(path, identity)
                || is_path_taken && !self.moving.contains(&identity);
            if is_replaced && is_path_taken && !node.has_tags() {
                continue;
            }
            if let Kind::File(file) = &mut node.kind {
                let is_archived = self.archive.has_content(identity, file.version);
                if is_replaced || !is_archived {
                    let version = file.list_tagged_versions().pop_last().unwrap_or(file.version);
                    let size = self.archive.get_content_size(identity, version);
                    if !is_replaced || size.is_none() {
                        pass.record_outdated_file(identity);
                        if !truncated_paths.contains(path) {
                            record_damage(pass, path, "is missing, but the manifest lists it");
                        }
                    }
                    let Some(size) = size else { continue };
                    (file.version, file.size) = (version, size);
                }
            }
            let parent = identified.get(split_path(path).0);
            if node.has_tags() && !parent.is_some_and(|(_, _, parent)| parent.is_directory()) {
                let message = "the entry has tags, but its parent directory is missing";
                pass.record_failure(path, &SourceChanged(message.into()).into());
                continue;
            }
            if is_local_kind(&node.kind) && !self.archive.is_replaced(path, identity) {
                tracing::warn!(
                    path,
                    "the directory lacks an entry, which is copied from its archive"
                );
            }
            let is_used =
                |path: &str| identified.contains_key(path) || archived.entries.contains_key(path);
            let path = if is_path_taken { choose_backup_path(path, is_used) } else { path.clone() };
            identified.insert(path, (identity, None, node));
        }
        identified
    }

    /// Returns the identity of each local inode that has one. It prefers the origin at its archived
    /// path to the origin elsewhere, and that to the inode which the manifest has at the path.
    fn match_inodes(&self, entries: &Entries) -> BTreeMap<Identity, Identity> {
        let archived = self.archive.get_tree();
        let (mut identities, mut used) = (BTreeMap::new(), BTreeSet::new());
        for preference in 0..3 {
            for (path, (status, node)) in entries {
                let origin = self.records.get(&status.identity).map(|record| record.origin);
                let listed = archived.entries.get(path).copied();
                let has_kind = |identity: &Identity| {
                    let archived = archived.nodes.get(identity);
                    archived.is_none_or(|archived| {
                        discriminant(&archived.kind) == discriminant(&node.kind)
                    })
                };
                let identity = match preference {
                    0 if path.is_empty() => listed,
                    0 => origin.filter(|_| origin == listed),
                    1 => origin,
                    _ => listed,
                };
                if let Some(identity) = identity.filter(has_kind)
                    && !identities.contains_key(&status.identity)
                    && used.insert(identity)
                {
                    identities.insert(status.identity, identity);
                }
            }
        }
        identities
    }

    /// Returns `node` with the tags of `archived`, and with its version and attributes unless the
    /// local inode has others.
    fn merge_node(
        &self,
        (status, mut node): (&Status, Node),
        archived: &Node,
        record: Option<&Record>,
    ) -> Node {
        let is_untouched = status.changed_unix_ns <= self.manifest_status.changed_unix_ns;
        let mut is_same_inode = node.kind == archived.kind || node.is_directory();
        if let (Kind::File(file), Some(archived_file)) = (&mut node.kind, archived.get_file()) {
            let is_recorded = record.is_some_and(|record| {
                record.version == archived_file.version
                    && record.stamps.contains(&status.get_stamp())
            });
            if is_recorded && is_untouched {
                file.version = archived_file.version;
            }
            is_same_inode = record.is_some()
                || status.get_stamp() == (archived_file.size, archived.attributes.modified_unix_ns);
        }
        if let Some((tags, archived_tags)) = node.get_tags_mut().zip(archived.get_tags()) {
            tags.clone_from(archived_tags);
        }
        if is_same_inode {
            node.attributes = match record {
                Some(_) if !is_untouched => {
                    self.merge_attributes(status, node.attributes, &archived.attributes)
                }
                Some(record)
                    if node.get_file().is_some_and(|file| file.version != record.version) =>
                {
                    node.attributes
                }
                _ => archived.attributes.clone(),
            };
        }
        node
    }

    /// Returns the `local` attributes, with the `archived` ones that a pass could not set.
    fn merge_attributes(
        &self,
        status: &Status,
        mut local: Attributes,
        archived: &Attributes,
    ) -> Attributes {
        let writer = self.manifest_status.owner;
        let is_root = writer.user_id == 0;
        if local.mode == compute_local_mode(archived.mode, status.is_directory(), is_root) {
            local.mode = archived.mode;
        }
        if status.owner == if is_root { archived.owner.unwrap_or(ROOT_OWNER) } else { writer } {
            local.owner = archived.owner;
        }
        for (name, value) in &archived.extended {
            let is_acl = [ACCESS_ACL_NAME, DEFAULT_ACL_NAME].contains(&name.as_str());
            if !is_acl {
                local.extended.entry(name.clone()).or_insert_with(|| value.clone());
            }
        }
        local
    }
}

/// A concurrent pass to the directory can cause it too, so the pass is repeated.
fn record_damage(pass: &Pass, path: &str, damage: &str) {
    let message = format!("the file {damage}; only its tagged versions can be copied");
    pass.record_failure(path, &SourceChanged(message).into());
}

/// Fails if the archive of a directory above `path` has tags for it.
pub async fn check_enclosing_backup(path: &Path) -> Result<()> {
    for ancestor in path.ancestors().skip(1) {
        let directory = ancestor.to_owned();
        let bucket =
            run_blocking(move || DirectoryBucket::open_for_reading(&Directory::open(&directory)?));
        // An archive that cannot be read belongs to someone else.
        let Ok(Some(bucket)) = bucket.await else { continue };
        let Ok(Some(archive)) = Archive::load(Arc::new(bucket)).await else { continue };
        let (tree, directory) =
            (archive.get_tree(), path.strip_prefix(ancestor)?.to_string_lossy());
        let mut entries = tree.entries.iter();
        ensure!(
            !entries
                .any(|(path, identity)| is_within(path, &directory)
                    && tree.nodes[identity].has_tags()),
            "the tags of this directory are in the archive of {ancestor:?}; copy that directory to get them"
        );
    }
    Ok(())
}
