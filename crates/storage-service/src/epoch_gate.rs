//! Decides under which epochs the node accepts pieces, and when it may drop parts (I8, I9).
//!
//! An epoch is sealed as soon as the node's cluster map has a later one, because the map never goes
//! back while the process runs. A restart seals every epoch that began before it. Seals are thus
//! permanent without being stored, and an old disk cannot undo them.

use std::sync::OnceLock;

use parking_lot::Mutex;
use piecelog_controller::storage_placement::is_active_storage_node;
use piecelog_proto::{Epoch, NodeId, RpcError, StorageGroupId, format_error};
use piecelog_rpc::ClusterRouter;
use rustc_hash::FxHashMap;

use super::piece_repair::Part;

pub struct EpochGate {
    node_id: NodeId,
    cluster_router: ClusterRouter,
    first_epoch: OnceLock<Epoch>,
    /// The highest epoch under which each group has received pieces. It can be ahead of the map.
    entered_epochs: Mutex<FxHashMap<StorageGroupId, Epoch>>,
}

impl EpochGate {
    pub fn new(node_id: NodeId, cluster_router: ClusterRouter) -> Self {
        Self {
            node_id,
            cluster_router,
            first_epoch: OnceLock::new(),
            entered_epochs: Mutex::default(),
        }
    }

    /// Records that epochs from `first_epoch` began after this process started. The map must
    /// already have every earlier epoch.
    pub fn set_first_epoch(&self, first_epoch: Epoch) {
        let map_version = self.cluster_router.get_map().version;
        assert!(
            map_version + 1 >= first_epoch.0,
            "I9: map version {map_version} does not seal the epochs before {first_epoch}"
        );
        self.first_epoch.set(first_epoch).expect("a process rejoins its groups once");
    }

    pub fn get_first_epoch(&self) -> Result<Epoch, RpcError> {
        self.first_epoch.get().copied().ok_or_else(|| self.create_rejoin_error())
    }

    /// Fails if `epoch` is sealed. An epoch that the map lacks is open, so that a client that
    /// learns of a change from one member need not wait for the others to learn of it.
    pub fn check_epoch(&self, storage_group: StorageGroupId, epoch: Epoch) -> Result<(), RpcError> {
        let map = self.cluster_router.get_map();
        let is_sealed = match map.storage_groups.get(&storage_group) {
            Some(group) => epoch < group.current.epoch,
            None => map.split_groups.contains_key(&storage_group),
        };
        if is_sealed {
            return Err(RpcError::StaleMap);
        }
        if epoch < self.get_first_epoch()? {
            return Err(self.create_rejoin_error());
        }
        Ok(())
    }

    /// Returns the first epoch since the node started, if it has sealed all epochs before `epoch`.
    pub fn confirm_seal(&self, epoch: Epoch) -> Option<Epoch> {
        self.first_epoch.get().copied().filter(|_| self.cluster_router.get_map().version >= epoch.0)
    }

    /// Cancels any drop of the group that a map before `epoch` justifies.
    pub fn enter_epoch(&self, storage_group: StorageGroupId, epoch: Epoch) {
        let mut entered_epochs = self.entered_epochs.lock();
        let entered = entered_epochs.entry(storage_group).or_default();
        *entered = epoch.max(*entered);
    }

    /// Enters `epoch` for a put of `part`.
    pub fn admit_put(
        &self,
        storage_group: StorageGroupId,
        epoch: Epoch,
        part: Part,
    ) -> Result<(), RpcError> {
        self.check_epoch(storage_group, epoch)?;
        self.check_part(storage_group, epoch, part)?;
        self.enter_epoch(storage_group, epoch);
        Ok(())
    }

    /// Fails if the map assigns another part to the node in `epoch`.
    fn check_part(&self, id: StorageGroupId, epoch: Epoch, part: Part) -> Result<(), RpcError> {
        let map = self.cluster_router.get_map();
        let group = map.storage_groups.get(&id).filter(|group| group.current.epoch == epoch);
        match group.and_then(|group| Part::find_expected(group, self.node_id)) {
            Some(expected) if expected != part => Err(RpcError::Failed(format_error!(
                InvalidArgument,
                "the node stores {expected:?} in epoch {epoch} of storage group {id}, not {part:?}"
            ))),
            _ => Ok(()),
        }
    }

    /// Calls `drop_parts` if `epoch` is current, and complete changes have ended the node's need for
    /// the parts of `slot` (`None` for copies). Returns whether it has. The node enters no epoch
    /// during the call.
    pub fn drop_if_obsolete(
        &self,
        storage_group: StorageGroupId,
        epoch: Epoch,
        slot: Option<u8>,
        drop_parts: impl FnOnce(),
    ) -> bool {
        let entered_epochs = self.entered_epochs.lock();
        let has_rejoined = self.first_epoch.get().is_some();
        let map = self.cluster_router.get_map();
        let is_active = map.nodes.get(&self.node_id).is_some_and(is_active_storage_node);
        let is_obsolete = map.storage_groups.get(&storage_group).is_some_and(|group| {
            group.current.epoch == epoch
                && entered_epochs.get(&storage_group) <= Some(&epoch)
                && !group.list_assigned_parts(self.node_id).any(|assigned| assigned == slot)
                && !(is_active && group.absent_member == Some(self.node_id))
                // A lost holder may be this node's earlier identity, whose parts the group can use.
                && !group.list_holders().into_iter().any(|holder| map.is_node_lost(holder))
        });
        (has_rejoined && is_obsolete).then(drop_parts).is_some()
    }

    fn create_rejoin_error(&self) -> RpcError {
        RpcError::Refused(format!("node {} has not rejoined its storage groups yet", self.node_id))
    }
}
