//! The values of control files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::common::*;
use crate::map::{ClusterMap, NodeRoles};

type ClusterId = u64;

#[derive(Serialize, Deserialize)]
pub struct Label {
    cluster_id: ClusterId,
    name: String,
    roles: NodeRoles,
    formation_id: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Identity {
    node_id: NodeId,
    founding: Option<FoundingRecord>,
    has_founded_groups: bool,
}

#[derive(Serialize, Deserialize)]
pub struct CachedMap(ClusterMap);

#[derive(Serialize, Deserialize)]
pub struct FoundingRecord {
    map: ClusterMap,
    unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct AddressRecord {
    node: NodeId,
    addresses: Vec<String>,
    map_version: u64,
    change_time_ns: i64,
    successor_address: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ConflictRecord(String);

#[derive(Serialize, Deserialize)]
pub struct GenerationFile {
    write_count: u64,
    other_change_time_ns: Option<i64>,
    record: DiskRecord,
}

#[derive(Serialize, Deserialize)]
pub struct DiskRecord {
    lineage: Lineage,
    generation: u64,
    peer_generations: BTreeMap<NodeId, u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Lineage(u64);
