//! The commands and snapshot chunks of the root group, without the parts of the namespace.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::map::*;
use crate::namespace::*;

#[derive(Serialize, Deserialize)]
pub enum RootCommand {
    Namespace(NamespaceCommand),
    Membership(MembershipCommand),
    Storage(Vec<StorageCommand>),
    AddToken(TokenInfo),
    RevokeTokens { name: String },
    RecoverFromMinority,
    RecordServedVersion(RecordServedVersion),
    RaiseFeatureLevel(u32),
    RecoverWithMap(ClusterMap),
    SetTokenKey { digest: u64, unix_ms: u64 },
    SetLeaseTimeout(Duration),
}

#[derive(Serialize, Deserialize)]
pub enum SnapshotChunk {
    State(Box<RootMachine>),
    #[serde(rename(serialize = "Namespace"), serialize_with = "conversion::serialize_inodes")]
    Inodes(Vec<(EntryKey, Inode)>),
    UrlFilterWords(Vec<(u32, u64)>),
    UrlVersions(Vec<(u128, VersionKey)>),
    FeatureLevel(u32),
    #[serde(
        rename(serialize = "Namespace"),
        serialize_with = "conversion::serialize_undecided_files"
    )]
    UndecidedFiles(Vec<(FileKey, UndecidedFile)>),
    #[serde(rename(serialize = "Namespace"), serialize_with = "conversion::serialize_backups")]
    Backups(Vec<(FileKey, EntryKey)>),
    #[serde(rename(serialize = "Namespace"), serialize_with = "conversion::serialize_details")]
    InodeDetails(Vec<(u64, InodeDetails)>),
    TokenKeyDigest(u64),
    LeaseTimeout(Duration),
    RetiredTokens(Vec<(u64, TokenRegistry)>),
    #[serde(
        rename(serialize = "Namespace"),
        serialize_with = "conversion::serialize_obsolete_chunk"
    )]
    Barriers(Vec<(u64, u64)>),
    #[serde(
        rename(serialize = "Namespace"),
        serialize_with = "conversion::serialize_obsolete_chunk"
    )]
    BarrierIndexes(BarrierIndexes),
}

#[derive(Serialize, Deserialize)]
pub struct RootMachine {
    namespace: Namespace,
    membership: Membership,
    tokens: TokenRegistry,
}

#[derive(Serialize, Deserialize)]
pub enum MembershipCommand {
    RegisterNode { node: NodeId, info: NodeInfo, name_owner: Option<NodeId> },
    SetLiveness(Vec<(NodeId, bool)>),
    ChangeNode(ChangeNode),
    DropDepartedNodes,
    SetSettings(ClusterSettings),
    BeginVoterChange { group: GroupId, voters: Vec<NodeId> },
    FinishVoterChange(FinishVoterChange),
    SetPreferredLeader { group: GroupId, node: NodeId },
    UpgradeFormat(UpgradeFormat),
    DropNodes(Vec<NodeId>),
}

#[derive(Deserialize)]
struct StoredMembership {
    map: ClusterMap,
    voter_changes: BTreeMap<GroupId, VoterChange>,
    pending_removals: Vec<NodeId>,
    /// A node that is also in the map drains because its disks have failed.
    departed_nodes: BTreeMap<NodeId, Standing>,
}

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredMembership")]
pub struct Membership {
    map: ClusterMap,
    voter_changes: BTreeMap<GroupId, VoterChange>,
    departed_nodes: BTreeMap<NodeId, Standing>,
}

impl From<StoredMembership> for Membership {
    fn from(stored: StoredMembership) -> Self {
        let StoredMembership { mut map, voter_changes, pending_removals, mut departed_nodes } =
            stored;
        for (node, info) in &mut map.0.nodes {
            let then_remove = pending_removals.contains(node);
            let cause = match departed_nodes.remove(node) {
                Some(_) => DrainCause::FailedDisks,
                None => DrainCause::Operator,
            };
            match info.state {
                NodeState::Draining { .. } => {
                    info.state = NodeState::Draining { cause, then_remove };
                }
                NodeState::Lost if then_remove => info.state = NodeState::Removed,
                _ => {}
            }
        }
        Self { map, voter_changes, departed_nodes }
    }
}

#[derive(Serialize, Deserialize)]
pub struct VoterChange {
    map_version: u64,
    voters: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct FinishVoterChange {
    group: GroupId,
    map_version: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    Member,
    Lost,
    Removed,
}

#[derive(Serialize, Deserialize)]
pub struct ChangeNode {
    node: NodeId,
    change: NodeChange,
}

#[derive(Serialize, Deserialize)]
pub enum NodeChange {
    Drain,
    Activate,
    Remove,
    DeclareLost,
    DrainFailedDisks,
    ActivateRecoveredDisks,
}

#[derive(Serialize, Deserialize)]
pub struct UpgradeFormat {
    format_version: u32,
    redundancy: Redundancy,
    verified_nodes: Vec<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub struct TokenInfo {
    id: u64,
    name: String,
    role: Role,
    created_unix_ms: u64,
    expires_unix_ms: Option<u64>,
    is_revoked: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Reader,
    Writer,
    Admin,
    Node,
}

#[derive(Serialize, Deserialize)]
pub struct TokenRegistry(BTreeMap<u64, TokenInfo>);

#[derive(Serialize, Deserialize)]
pub enum StorageCommand {
    CreateGroup {
        storage_group: StorageGroupId,
        members: [NodeId; 3],
    },
    ReplaceMember {
        storage_group: StorageGroupId,
        epoch: Epoch,
        old_member: NodeId,
        new_member: NodeId,
    },
    Rejoin {
        node: NodeId,
    },
    CompleteChange {
        storage_group: StorageGroupId,
        epoch: Epoch,
    },
    CreateCodedGroup {
        storage_group: StorageGroupId,
        scheme: RedundancyScheme,
        members: Vec<NodeId>,
        subsets: Vec<StorageGroupId>,
    },
    ConvertToReplicated {
        storage_group: StorageGroupId,
        epoch: Epoch,
        members: [NodeId; 3],
    },
    SplitGroup {
        storage_group: StorageGroupId,
        epoch: Epoch,
        halves: [StorageGroupId; 2],
    },
    SetPressure {
        storage_group: StorageGroupId,
        pressure: SpacePressure,
    },
}

#[derive(Serialize, Deserialize)]
pub struct RecordServedVersion {
    url_digest: u128,
    version: VersionKey,
    only_if_first: bool,
}

#[derive(Serialize, Deserialize)]
pub struct VersionKey {
    file: FileKey,
    version: Version,
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use piecelog_proto::cluster::{ClusterMap, DrainCause, NodeState};
    use piecelog_proto::codec::{self, compact};

    #[derive(serde::Deserialize)]
    struct Membership {
        map: ClusterMap,
        departed_nodes: BTreeMap<u64, NodeState>,
    }

    #[test]
    fn removals_and_failed_disks_move_into_the_states_of_the_map() {
        let ([active, draining, lost], [has_lost_data, was_removed]) = ([0_u8, 1, 2], [1_u8, 2]);
        let nodes = (1_u64..).zip([active, draining, draining, draining, lost, lost]);
        let nodes =
            nodes.map(|(id, state)| (id, ("name", "a:1", (true, true), "rack", true, state)));
        let (settings, empty) =
            ((Duration::MAX, 0_u64, Duration::ZERO, Duration::ZERO), vec![(); 0]);
        let map = ((7_u64, 8_u64), settings, Vec::from_iter(nodes), [&empty; 3], (0_u64, &empty));
        let pending_removals = vec![3_u64, 6];
        let departed_nodes = vec![(4_u64, has_lost_data), (7, has_lost_data), (8, was_removed)];
        let stored = compact::encode(&(map, &empty, pending_removals, departed_nodes));

        let converted = crate::convert::<super::Membership>(&mut &stored[..]).unwrap();
        let Membership { map, departed_nodes } = codec::decode(&converted).unwrap();
        let expected_states = [
            NodeState::Active,
            NodeState::DRAINING,
            NodeState::Draining { cause: DrainCause::Operator, then_remove: true },
            NodeState::Draining { cause: DrainCause::FailedDisks, then_remove: false },
            NodeState::Lost,
            NodeState::Removed,
        ];
        assert_eq!(Vec::from_iter(map.nodes.values().map(|info| info.state)), expected_states);
        assert_eq!(departed_nodes, [(7, NodeState::Lost), (8, NodeState::Removed)].into());
    }
}
