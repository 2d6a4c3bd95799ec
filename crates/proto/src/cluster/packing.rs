//! The encoding of a complete map in messages, which every client fetches at its start.
//!
//! Storage groups make up most of a map. Each is packed into about 20 bytes instead of 160, with the
//! indexes of its nodes. A group that has more than the packed fields keeps the tagged encoding.

use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ClusterMap, RedundancyScheme, SpacePressure, StorageGroup};
use crate::codec::compact;
use crate::{Epoch, NodeId, StorageGroupId};

#[derive(Serialize, Deserialize)]
struct PackedMap {
    /// Lacks the groups that are packed.
    map: ClusterMap,
    #[serde(with = "compact")]
    groups: Vec<(StorageGroupId, PackedGroup)>,
}

#[derive(Serialize, Deserialize)]
struct PackedGroup {
    /// The fields of a [`RedundancyScheme`], whose own encoding omits a default.
    scheme: (u8, u8, bool),
    epoch: Epoch,
    member_indexes: Vec<u32>,
    former_member_indexes: Vec<u32>,
    subsets: Vec<StorageGroupId>,
    split_depth: u8,
    pressure: SpacePressure,
}

impl PackedGroup {
    /// Returns `None` if the result would lose anything. `nodes` is sorted.
    fn pack(group: &StorageGroup, nodes: &[NodeId]) -> Option<Self> {
        let find_index = |node| Some(nodes.binary_search(node).ok()? as u32);
        let RedundancyScheme { data_count, parity_count, is_mirrored } = group.scheme;
        let packed = Self {
            scheme: (data_count, parity_count, is_mirrored),
            epoch: group.current.epoch,
            member_indexes: group.current.members.iter().map(find_index).collect::<Option<_>>()?,
            former_member_indexes: group
                .former_members
                .iter()
                .map(find_index)
                .collect::<Option<_>>()?,
            subsets: group.subsets.clone(),
            split_depth: group.split_depth,
            pressure: group.pressure,
        };
        (packed.unpack(nodes)? == *group).then_some(packed)
    }

    fn unpack(&self, nodes: &[NodeId]) -> Option<StorageGroup> {
        let get_node = |&index: &u32| nodes.get(index as usize).copied();
        let members: Vec<_> = self.member_indexes.iter().map(get_node).collect::<Option<_>>()?;
        let (data_count, parity_count, is_mirrored) = self.scheme;
        let scheme = RedundancyScheme { data_count, parity_count, is_mirrored };
        if !scheme.is_supported() || members.len() != scheme.member_count() {
            return None;
        }
        Some(StorageGroup {
            former_members: self
                .former_member_indexes
                .iter()
                .map(get_node)
                .collect::<Option<_>>()?,
            subsets: self.subsets.clone(),
            split_depth: self.split_depth,
            pressure: self.pressure,
            ..StorageGroup::new(scheme, self.epoch, members)
        })
    }
}

pub fn serialize<S: Serializer>(map: &Arc<ClusterMap>, serializer: S) -> Result<S::Ok, S::Error> {
    let (mut map, mut groups) = (ClusterMap::clone(map), Vec::new());
    let nodes = Vec::from_iter(map.nodes.keys().copied());
    map.storage_groups.retain(|&id, group| {
        PackedGroup::pack(group, &nodes).map(|packed| groups.push((id, packed))).is_none()
    });
    PackedMap { map, groups }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Arc<ClusterMap>, D::Error> {
    let PackedMap { mut map, groups } = PackedMap::deserialize(deserializer)?;
    let nodes = Vec::from_iter(map.nodes.keys().copied());
    for (id, packed) in groups {
        let describe_error = || D::Error::custom(format!("storage group {id} has invalid members"));
        map.storage_groups.insert(id, packed.unpack(&nodes).ok_or_else(describe_error)?);
    }
    Ok(Arc::new(map))
}
