//! A node process on a simulated machine, under a supervisor that restarts it when it exits.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use piecelog_proto::cluster::ClusterMap;
use piecelog_proto::usage::NodeUsage;
use piecelog_runtime::Task;
use piecelog_server::{Node, NodeConfig, NodeError, NodeOptions};
use piecelog_sim_platform::Machine;

pub(crate) struct SimulatedNode {
    pub(crate) machine: Machine,
    pub(crate) config: NodeConfig,
    /// Takes precedence over that of `config`.
    pub(crate) site: RefCell<Option<String>>,
    options: RefCell<NodeOptions>,
    /// Resolves when the process exits. It is `None` while the node is stopped.
    process: RefCell<Option<Task<NodeError>>>,
    /// Set while the process is listening.
    node: Arc<Mutex<Option<Node>>>,
    /// The node was removed from the cluster, and is never started again.
    is_removed: Cell<bool>,
}

impl SimulatedNode {
    pub(crate) fn new(machine: Machine, config: NodeConfig, options: NodeOptions) -> Self {
        Self {
            machine,
            site: config.site.clone().into(),
            config,
            options: options.into(),
            process: RefCell::default(),
            node: Arc::default(),
            is_removed: Cell::new(false),
        }
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.is_removed.get()
    }

    /// Has no effect on a running or removed node.
    pub(crate) fn start_process(&self) {
        if self.is_removed() || self.process.borrow().is_some() {
            return;
        }
        let environment = self.machine.start_process();
        let options = self.options.borrow().clone();
        // An operator asks for a formation only at the first start.
        self.options.borrow_mut().is_new_cluster = false;
        let config = NodeConfig { site: self.site.borrow().clone(), ..self.config.clone() };
        let start = Node::start(environment.clone(), config, options);
        let node = self.node.clone();
        self.process.replace(Some(environment.spawn(async move {
            match start.await {
                Ok(started) => *node.lock() = Some(started),
                Err(error) => return error,
            }
            std::future::poll_fn(|context| {
                let mut node = node.lock();
                std::pin::pin!(node.as_mut().expect("the process is running").wait_for_failure())
                    .poll(context)
            })
            .await
        })));
    }

    /// Returns what the node's readiness endpoint would report.
    pub(crate) fn list_problems(&self) -> Vec<String> {
        self.node
            .lock()
            .as_ref()
            .map_or_else(|| vec!["the node is not running".into()], Node::list_problems)
    }

    pub(crate) fn kill_process(&self) {
        self.machine.kill_process();
        self.process.take();
        self.node.lock().take();
    }

    pub(crate) fn get_map(&self) -> Option<Arc<ClusterMap>> {
        Some(self.node.lock().as_ref()?.context().cluster_router.get_map())
    }

    pub(crate) fn measure_usage(&self) -> Option<NodeUsage> {
        self.node.lock().as_ref()?.measure_usage()
    }

    pub(crate) fn get_capacity_bytes(&self) -> Option<u64> {
        Some(self.options.borrow().storage.store.capacity_bytes? * self.count_disks())
    }

    fn count_disks(&self) -> u64 {
        self.config.data_directories.len() as u64
    }

    pub(crate) fn restart_with_capacity(&self, capacity_bytes: Option<u64>) {
        self.kill_process();
        self.options.borrow_mut().storage.store.capacity_bytes =
            capacity_bytes.map(|total_bytes| total_bytes / self.count_disks());
        self.start_process();
    }

    pub(crate) fn restart_with_max_log_groups(&self, group_count: u16) {
        self.kill_process();
        self.options.borrow_mut().root.max_log_group_count = group_count;
        self.start_process();
    }

    /// Returns the previous rate.
    pub(crate) fn restart_with_repair_rate(&self, bytes_per_second: u64) -> u64 {
        self.kill_process();
        let old_rate = self.options.borrow().storage.repair_bytes_per_second;
        self.options.borrow_mut().storage.repair_bytes_per_second = bytes_per_second;
        self.start_process();
        old_rate
    }

    pub(crate) fn cut_power(&self) {
        self.machine.cut_power();
        self.kill_process();
    }

    pub(crate) fn restart_exited_process(&self) {
        let exit = self.process.borrow_mut().as_mut().and_then(FutureExt::now_or_never);
        if let Some(error) = exit {
            tracing::warn!(host = self.machine.host(), %error, "the node has exited");
            self.is_removed.set(matches!(error, NodeError::Removed));
            self.kill_process();
            self.start_process();
        }
    }
}
