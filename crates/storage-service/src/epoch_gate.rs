//! Decides under which epochs the node accepts pieces, and when it may drop a group (I8, I9).
//!
//! An epoch is sealed as soon as the node's cluster map has a later one, because the map never goes
//! back while the process runs. A restart seals every epoch that began before it. Seals are thus
//! permanent without being stored, and an old disk cannot undo them.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use piecelog_controller::storage_placement::is_lost;
use piecelog_proto::{Epoch, NodeId, RpcError, StorageGroupId, format_error};
use piecelog_rpc::ClusterRouter;
use rustc_hash::FxHashMap;

use super::piece_repair::Part;

pub struct EpochGate {
    node_id: NodeId,
    cluster_router: ClusterRouter,
    first_epoch: OnceLock<Epoch>,
    entered_epochs: Mutex<FxHashMap<StorageGroupId, EnteredEpoch>>,
}

#[derive(Default)]
struct EnteredEpoch {
    /// The highest epoch under which the group has received pieces. It can be ahead of the map.
    epoch: Epoch,
    /// The part of the latest put. Each put in progress holds a reference.
    part: Option<Arc<Part>>,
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
        entered.epoch = epoch.max(entered.epoch);
    }

    /// Enters `epoch` for a put of `part`, which must keep the result until it has completed. A
    /// delayed put for the node's earlier slot can therefore never replace a part of its later one.
    pub fn admit_put(
        &self,
        storage_group: StorageGroupId,
        epoch: Epoch,
        part: Part,
    ) -> Result<Arc<Part>, RpcError> {
        self.check_epoch(storage_group, epoch)?;
        let mut entered_epochs = self.entered_epochs.lock();
        let entered = entered_epochs.entry(storage_group).or_default();
        let is_new_part = entered.part.as_deref() != Some(&part);
        if is_new_part {
            self.check_part(storage_group, epoch, part)?;
            if epoch < entered.epoch {
                return Err(RpcError::StaleMap);
            }
            let origins = self.cluster_router.get_map().list_origins(storage_group);
            let mut parts = origins.iter().filter_map(|id| entered_epochs.get(id)?.part.as_ref());
            if parts.any(|other| **other != part && Arc::strong_count(other) > 1) {
                return Err(RpcError::Overloaded);
            }
        }
        let entered = entered_epochs.entry(storage_group).or_default();
        entered.part.take_if(|_| is_new_part);
        entered.epoch = epoch.max(entered.epoch);
        Ok(entered.part.get_or_insert_with(|| part.into()).clone())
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

    /// Calls `drop_pieces` if a complete change has removed the node from the group, and returns
    /// whether it has. The node enters no epoch during the call.
    pub fn drop_if_removed(
        &self,
        storage_group: StorageGroupId,
        drop_pieces: impl FnOnce(),
    ) -> bool {
        let entered_epochs = self.entered_epochs.lock();
        let entered_epoch = entered_epochs.get(&storage_group).map(|entered| entered.epoch);
        let has_rejoined = self.first_epoch.get().is_some();
        let map = self.cluster_router.get_map();
        // A lost holder may be this node's earlier identity, whose pieces the group can still use.
        let is_other_node = |holder| holder != self.node_id && !is_lost(&map, holder);
        let is_removed = map.storage_groups.get(&storage_group).is_some_and(|group| {
            group.list_holders().into_iter().all(is_other_node)
                && entered_epoch <= Some(group.current.epoch)
        });
        (has_rejoined && is_removed).then(drop_pieces).is_some()
    }

    fn create_rejoin_error(&self) -> RpcError {
        RpcError::Refused(format!("node {} has not rejoined its storage groups yet", self.node_id))
    }
}
