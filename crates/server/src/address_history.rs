//! Stops a node whose identity or name another machine has taken over.
//!
//! A data directory records the addresses at which it has run since the root group last confirmed
//! one. A copy that moves inherits the original's address, but the original never has the copy's.
//! An address in the map that the record lacks therefore belongs to a later copy of the directory.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use piecelog_legacy::ValueKind;
use piecelog_proto::NodeId;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::codec::DecodeError;
use piecelog_runtime::control_file::ControlValue;
use serde::{Deserialize, Serialize};

use crate::NodeError;
use crate::data_directories::DataDirectories;

const RECORD_FILE: &str = "addresses";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct AddressRecord {
    node: NodeId,
    addresses: BTreeSet<Arc<str>>,
    /// Maps up to this version may have earlier addresses.
    map_version: u64,
    /// Tells the directory that had the earlier addresses from a file-level copy of it.
    change_time_ns: i64,
    /// The address of the machine that has replaced this one.
    successor_address: Option<Arc<str>>,
    /// Tells the machine that had the earlier addresses from one with a block-level clone of its disk.
    machine_id: Option<String>,
}

impl ControlValue for AddressRecord {
    const MAGIC: [u8; 8] = *b"PLGADDRS";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::AddressRecord.convert_value(body)
    }
}

pub(crate) struct AddressHistory {
    directories: Arc<DataDirectories>,
    address: Arc<str>,
    change_time_ns: i64,
    machine_id: Option<String>,
    record: Mutex<AddressRecord>,
}

impl AddressHistory {
    /// Adds `address` to the record of `node`. Fails if the node has been replaced.
    pub(crate) async fn open(
        directories: Arc<DataDirectories>,
        node: NodeId,
        address: Arc<str>,
        machine_id: Option<String>,
        cached_map: &ClusterMap,
    ) -> Result<Arc<Self>, NodeError> {
        let stored = directories.read_value::<AddressRecord>(RECORD_FILE).await?;
        let stored = stored.filter(|record| record.node == node);
        let change_time_ns = directories.read_change_time().await?;
        let mut record = stored.clone().unwrap_or_else(|| AddressRecord {
            node,
            addresses: cached_map.get_endpoint(node).into_iter().map(|old| old.address).collect(),
            map_version: cached_map.version.max(1),
            change_time_ns,
            successor_address: None,
            machine_id: None,
        });
        if let Some(address) = record.successor_address {
            return Err(NodeError::Replaced { address });
        }
        record.addresses.insert(address.clone());
        record.machine_id = record.machine_id.or_else(|| machine_id.clone());
        let has_changed = stored.as_ref() != Some(&record);
        let record = Mutex::new(record);
        let history = Self { directories, address, change_time_ns, machine_id, record };
        if !history.is_original(&history.record.lock()) {
            warn_about_copy();
        }
        if has_changed {
            history.store_record().await;
        }
        Ok(Arc::new(history))
    }

    /// Returns whether this directory and this machine had the addresses in `record`.
    fn is_original(&self, record: &AddressRecord) -> bool {
        (record.change_time_ns, &record.machine_id) == (self.change_time_ns, &self.machine_id)
    }

    /// Covers the directories of earlier releases, which were copied without a record.
    pub(crate) async fn mark_as_copy(&self) {
        let recorded_time_ns = std::mem::replace(&mut self.record.lock().change_time_ns, i64::MIN);
        if recorded_time_ns == self.change_time_ns {
            warn_about_copy();
            self.store_record().await;
        }
    }

    /// Returns the addresses that the current one may replace without a root leader. A copy has
    /// none, because the originals of a copied majority could elect a leader of their own.
    pub(crate) fn list_addresses(&self) -> BTreeSet<Arc<str>> {
        let record = self.record.lock();
        if self.is_original(&record) { record.addresses.clone() } else { BTreeSet::new() }
    }

    /// Returns the address of a copy of the data directory that has taken over the identity.
    pub(crate) fn find_copy(&self, map: &ClusterMap) -> Option<Arc<str>> {
        let record = self.record.lock();
        let address = map.get_endpoint(record.node)?.address;
        (map.version > record.map_version && !record.addresses.contains(&address))
            .then_some(address)
    }

    /// Forgets the earlier addresses if `map`, which is the root leader's, has the current one.
    pub(crate) async fn confirm_address(&self, map: &ClusterMap) {
        {
            let mut record = self.record.lock();
            let info = map.nodes.get(&record.node);
            let is_confirmed = record.addresses.len() == 1 && self.is_original(&record);
            if is_confirmed || info.is_none_or(|info| info.address != self.address) {
                return;
            }
            (record.addresses, record.map_version) = ([self.address.clone()].into(), map.version);
            record.change_time_ns = self.change_time_ns;
            record.machine_id.clone_from(&self.machine_id);
        }
        self.store_record().await;
    }

    /// Makes every later start fail, so that a restart of the successor cannot revive this node.
    pub(crate) async fn record_successor(
        &self,
        address: Arc<str>,
        map: Arc<ClusterMap>,
    ) -> NodeError {
        self.record.lock().successor_address = Some(address.clone());
        self.store_record().await;
        // If an operator deletes the record, this map lets the node take its identity back.
        let _ = self.directories.store_map(map).await;
        NodeError::Replaced { address }
    }

    /// A full disk must not prevent the start.
    async fn store_record(&self) {
        let record = self.record.lock().clone();
        if self.directories.write_value(RECORD_FILE, &record).await.is_err()
            && let Err(error) = self.directories.overwrite_value(RECORD_FILE, &record).await
        {
            tracing::warn!(%error, "cannot store the node's addresses");
        }
    }
}

fn warn_about_copy() {
    tracing::warn!(
        "the data directory is a copy or on another machine, so only a root leader can accept a \
         new address; if a majority has moved, erase any originals, delete the file \
         {RECORD_FILE:?} and restart"
    );
}
