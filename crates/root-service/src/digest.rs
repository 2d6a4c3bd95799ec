//! The digest with which the replicas of the root group compare their states.
//!
//! It covers the inodes, and the members of the cluster and its groups. A change of the records needs
//! a new [`DIGEST_VERSION`].

use piecelog_namespace::InodeRecord;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::InodeDetails;

use crate::RootMachine;

pub(crate) const DIGEST_VERSION: u32 = 2;

pub(crate) fn compute_digest(state: &RootMachine) -> u64 {
    let mut digest = SetDigest::default();
    let tree = &state.namespace.tree;
    digest.add_record("revision", tree.get_revision());
    for InodeRecord { inode, rename_revision, .. } in tree.iter_inodes() {
        let entries = tree.iter_entries(inode.id).map(|entry| (entry.directory, &*entry.name));
        let InodeDetails { link_target, extended_attributes } = tree.get_details(inode.id);
        let owner = inode.owner.map(|owner| (owner.user_id, owner.group_id));
        let revisions = (inode.revision, rename_revision);
        digest
            .add_record("inode", (inode.id, Vec::from_iter(entries), inode.mode, owner, revisions));
        digest.add_record("details", (inode.id, link_target, extended_attributes));
    }
    state.namespace.directory_tags.add_to_digest(&mut digest);
    state.namespace.trash.add_to_digest(&mut digest);
    tree.add_quotas_to_digest(&mut digest);
    add_map(&mut digest, &state.membership.map);
    digest.value()
}

fn add_map(digest: &mut SetDigest, map: &ClusterMap) {
    digest.add_record("map", (map.formation_id, &map.raft_groups, &map.revoked_tokens));
    for (id, node) in &map.nodes {
        digest.add_record("node", (id, &node.name));
    }
    for (id, group) in &map.storage_groups {
        digest.add_record("storage group", (id, &group.current.members));
    }
}
