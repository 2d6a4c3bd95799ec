//! The digest with which the replicas of the root group compare their states.
//!
//! It covers the paths, and the members of the cluster and its groups. A change of the records needs
//! a new [`DIGEST_VERSION`].

use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::digest::SetDigest;
use piecelog_proto::namespace::EntryKind;

use crate::RootMachine;

pub(crate) const DIGEST_VERSION: u32 = 1;

pub(crate) fn compute_digest(state: &RootMachine) -> u64 {
    let mut digest = SetDigest::default();
    for (key, inode) in &state.namespace.tree.inodes {
        let file = match inode.entry.kind {
            EntryKind::File(file) => Some((file.group, file.id)),
            _ => None,
        };
        digest.add_record("inode", (key, file, inode.entry.mode));
    }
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
