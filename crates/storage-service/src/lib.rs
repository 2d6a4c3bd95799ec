//! The storage role: serves pieces, keeps each one redundant, and deletes the dead ones.
//!
//! The role has no durable state besides the pieces. After every start, the node rejoins its groups
//! under new epochs, compares its pieces with its peers', and asks which of them are dead.

mod absent_disks;
mod announcements;
mod backlog;
mod byte_budget;
mod comparison;
mod conversion;
mod coverage;
mod damaged_files;
mod decoding;
mod disk_health;
mod epoch_gate;
mod fetch;
mod handlers;
mod handover;
mod membership;
mod node;
mod options;
mod piece_repair;
mod reclamation;
mod remote_decoding;
mod repair;
mod repair_handlers;
mod repair_throttle;
mod scrub;
mod stored_piece_log;
mod synchronizer;
mod transfer;
mod usage;
mod verification;

use std::io;
use std::sync::Arc;

use piecelog_proto::disks::DiskStatus;
use piecelog_proto::storage::StorageStatus;
use piecelog_proto::usage::NodeUsage;
use piecelog_rpc::Router;
use piecelog_runtime::Task;
use piecelog_service::NodeContext;
use piecelog_service::log_activity::LogActivityWatcher;
pub use piecelog_storage::StoreDirectory;

use self::node::StorageNode;
pub use self::options::StorageOptions;

/// Dropping the service stops its background work.
pub struct StorageService {
    node: Arc<StorageNode>,
    _tasks: [Task; 9],
}

impl StorageService {
    /// Recovers the piece store. Reads work at once, and uploads once the root group has answered.
    /// `unopened_directories` are the data directories that `context` lacks, because they fail or hang.
    pub async fn start(
        context: &NodeContext,
        unopened_directories: Vec<StoreDirectory>,
        options: StorageOptions,
    ) -> io::Result<Self> {
        let node = Arc::new(StorageNode::open(context, unopened_directories, options).await?);
        let environment = &context.environment;
        let (router, interval) = (node.cluster_router.clone(), node.options.reclamation_interval);
        let tasks = [
            environment.spawn(node.log_activity.clone().poll_log_nodes(router, interval)),
            environment.spawn(membership::follow_membership(node.clone())),
            environment.spawn(reclamation::reclaim_pieces(node.clone())),
            environment.spawn(announcements::announce_pieces(node.clone())),
            environment.spawn(synchronizer::compare_after_recoveries(node.clone())),
            environment.spawn(scrub::scrub_pieces(node.clone())),
            environment.spawn(scrub::replace_corrupt_pieces(node.clone())),
            environment.spawn(disk_health::drain_on_disk_failure(node.clone())),
            environment.spawn(handover::repair_offered_pieces(node.clone())),
        ];
        Ok(Self { node, _tasks: tasks })
    }

    pub fn register(&self, router: &mut Router) {
        handlers::register_handlers(&self.node, router);
        repair_handlers::register_handlers(&self.node, router);
    }

    pub fn share_log_activity(&self) -> Arc<LogActivityWatcher> {
        self.node.log_activity.clone()
    }

    pub fn measure_usage(&self) -> NodeUsage {
        usage::UsageMeter::default().measure_usage(&self.node)
    }

    pub fn list_disks(&self) -> Vec<DiskStatus> {
        self.node.store.list_disks()
    }

    pub fn have_all_disks_failed(&self) -> bool {
        self.node.store.get_failure_time().is_some()
    }

    pub fn get_status(&self) -> StorageStatus {
        repair_handlers::get_status(&self.node)
    }
}
