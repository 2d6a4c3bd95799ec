//! Combines the tree of a pass with the one that an archive has.

use anyhow::anyhow;
use twox_hash::XxHash3_64;

use crate::pass::Pass;
use crate::tree::{Identity, Kind, Node, Tags, Tree, choose_backup_path, list_ancestors};

/// Returns `new`. Unless the pass may delete, the result also has the entries and tags that only
/// `old` has, and a replaced inode with tags stays as `NAME.~N~`.
pub fn merge_trees(pass: &Pass, old: &Tree, mut new: Tree) -> Tree {
    let may_delete = pass.may_delete();
    if !may_delete {
        remove_kind_conflicts(pass, old, &mut new);
    }
    let (mut tag_count, mut removed_count) = (0, 0);
    for (identity, node) in &mut new.nodes {
        let Some(tags) = node.get_tags_mut() else { continue };
        tag_count += tags.len() as u64;
        for (name, old_tag) in
            old.nodes.get(identity).and_then(|node| node.get_tags()).into_iter().flatten()
        {
            match tags.get_mut(name) {
                Some(tag) if tag.version == old_tag.version => {
                    tag_count -= 1;
                    // The TTL does not run in an archive.
                    if tag.ttl_seconds.is_some() {
                        tag.ttl_seconds = tag.ttl_seconds.max(old_tag.ttl_seconds);
                    }
                }
                Some(_) => {}
                None if may_delete => removed_count += 1,
                None => _ = tags.insert(name.clone(), *old_tag),
            }
        }
    }
    let lost = Vec::from_iter(
        old.entries.iter().filter(|(_, identity)| !new.nodes.contains_key(identity)),
    );
    for (path, identity) in lost {
        let node = &old.nodes[identity];
        if may_delete {
            removed_count += u64::from(!new.entries.contains_key(path));
            continue;
        }
        let mut path = path.clone();
        if new.entries.contains_key(&path) {
            if !node.has_tags() {
                continue;
            }
            path = choose_backup_path(&path, |path| {
                old.entries.contains_key(path) || new.entries.contains_key(path)
            });
        }
        // The directory may have moved, without this entry.
        for ancestor in list_ancestors(&path).skip(1) {
            if !new.entries.contains_key(ancestor) {
                let identity = Identity::new(pass.nonce, XxHash3_64::oneshot(ancestor.as_bytes()));
                let attributes = old.nodes[&old.entries[ancestor]].attributes.clone();
                new.insert_entry(
                    ancestor,
                    identity,
                    &Node { kind: Kind::Directory(Tags::new()), attributes },
                );
            }
        }
        new.insert_entry(&path, *identity, node);
    }
    pass.progress.update_counts(|counts| {
        counts.tag_count += tag_count;
        counts.removed_count += removed_count;
    });
    new
}

/// Removes from `new` each entry that would replace a directory with something that `new` lacks,
/// and each directory that would replace such a file.
fn remove_kind_conflicts(pass: &Pass, old: &Tree, new: &mut Tree) {
    let mut conflicts = Vec::new();
    for (path, _) in old.entries.iter().filter(|(_, identity)| !new.nodes.contains_key(identity)) {
        conflicts.extend(list_ancestors(path).find(|&ancestor| {
            let is_directory =
                |tree: &Tree| tree.get_node(ancestor).map(|node| node.is_directory());
            is_directory(new)
                .is_some_and(|is_new_directory| Some(is_new_directory) != is_directory(old))
        }));
    }
    conflicts.sort_unstable();
    conflicts.dedup();
    for &path in &conflicts {
        let error = anyhow!("a directory has replaced another entry, or the reverse; use --delete");
        pass.record_failure(path, &error);
    }
    if !conflicts.is_empty() {
        new.entries.retain(|path, _| {
            !list_ancestors(path).any(|ancestor| conflicts.binary_search(&ancestor).is_ok())
        });
        new.remove_unnamed_nodes();
        // The inodes that `new` has just lost may have other conflicts.
        remove_kind_conflicts(pass, old, new);
    }
}
