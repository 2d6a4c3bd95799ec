//! The nodes, sizes and pages that the kernel has of this mount, and the means to keep them current.

pub(crate) mod attribute_lookups;
pub(crate) mod attributes;
pub(crate) mod covered_files;
pub(crate) mod event_marks;
pub(crate) mod guard_descriptors;
pub(crate) mod inode_numbers;
pub(crate) mod latest_nodes;
pub(crate) mod min_sizes;
pub(crate) mod mount_root;
pub(crate) mod nodes;
pub(crate) mod read_guard;
pub(crate) mod service_manager;

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use fuser::{INodeNo, Notifier};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::caller::Caller;
use crate::caller::process_files::has_open_node;
use crate::error::Result;
use crate::kernel_cache::attribute_lookups::AttributeLookups;
use crate::kernel_cache::inode_numbers::get_file_number;
use crate::kernel_cache::latest_nodes::KernelCache;
use crate::kernel_cache::nodes::{Node, NodeTable};
use crate::kernel_cache::read_guard::ReadGuard;
use crate::options::MountOptions;
use crate::saved_state::SavedState;

pub(crate) struct KernelState {
    pub(crate) options: MountOptions,
    pub(crate) saved: Arc<SavedState>,
    pub(crate) notifier: OnceLock<Notifier>,
    /// The `st_dev` of all files.
    pub(crate) device: Arc<SetOnce<u64>>,
    pub(crate) nodes: Mutex<NodeTable>,
    pub(crate) cache: KernelCache,
    pub(crate) read_guard: ReadGuard,
}

impl KernelState {
    pub(crate) fn new(saved: Arc<SavedState>, directory: &Path, options: MountOptions) -> Self {
        let device = Arc::new(SetOnce::new());
        Self {
            options,
            notifier: OnceLock::new(),
            device: device.clone(),
            nodes: Mutex::new(NodeTable::new(saved.clone())),
            saved,
            cache: KernelCache::new(AttributeLookups::new(directory, device)),
            read_guard: ReadGuard::default(),
        }
    }

    pub(crate) fn get_node(&self, number: INodeNo) -> Result<Node> {
        self.nodes.lock().get_node(number).cloned()
    }

    pub(crate) fn identify_caller(&self, thread_id: u32, number: INodeNo) -> Caller {
        let mut nodes = self.nodes.lock();
        let file_number = nodes.get_node(number).map(|node| {
            node.compute_inode_number(node.reported_status.unwrap_or_default().version)
        });
        let key = nodes.get_node(number).and_then(|node| node.get_file_key());
        let inode_numbers =
            [number, file_number.unwrap_or(number), key.map_or(number, get_file_number)];
        Caller { thread_id, device: self.device.get().copied(), inode_numbers }
    }

    /// Returns whether one of the `directories` of `/proc/process_id` has a link to one of `numbers`.
    pub(crate) async fn has_open_node(
        &self,
        process_id: Option<u32>,
        directories: &'static [&str],
        numbers: Vec<INodeNo>,
    ) -> io::Result<bool> {
        has_open_node(*self.device.wait().await, process_id, directories, numbers).await
    }
}
