//! Stores the owner, the mode and the modification time of an inode.

use std::time::SystemTime;

use fuser::{Errno, INodeNo, TimeOrNow};
use piecelog_proto::namespace::{Inode, ModificationTime, NamespaceChange, Owner};

use crate::error::Result;
use crate::files::handles::OpenFile;
use crate::kernel_cache::nodes::Node;
use crate::locks::change_checks::confirm_fence;
use crate::namespace::Namespace;

impl Namespace {
    /// Stores the attributes that are not `None`, and returns the updated node `number`.
    pub(crate) async fn store_attributes(
        &self,
        user_id: Option<u32>,
        number: INodeNo,
        owner: Option<Owner>,
        mode: Option<u16>,
        time: Option<TimeOrNow>,
    ) -> Result<Node> {
        let node = self.kernel.get_node(number)?;
        // The kernel has authorized the caller from its cached owner, which may precede a `chown`.
        if node.entry.owner.is_some()
            && let Ok(entry) = self.fetch_inode(number).await
            && (Node { entry, ..node.clone() }).get_owner() != node.get_owner()
        {
            return Err(Errno::ESTALE);
        }
        let inode = self.send_attributes(user_id, &node, owner, mode, time).await;
        let inode = inode.map_err(|error| self.request_new_lookup(&node, error))?;
        self.kernel.nodes.lock().get_node(number)?.record_inode(inode);
        Ok(Node { entry: inode, ..node })
    }

    async fn send_attributes(
        &self,
        user_id: Option<u32>,
        node: &Node,
        owner: Option<Owner>,
        mode: Option<u16>,
        time: Option<TimeOrNow>,
    ) -> Result<Inode> {
        let locks = self.locks.table.list_change_locks(user_id, node.entry.get_file().as_slice());
        if let Some(open_file) = OpenFile::from_node(node).filter(|file| !file.is_snapshot()) {
            confirm_fence(&open_file.file).await?;
        }
        let mut modified = None;
        if let Some(time) = time {
            let version = self.files.fetch_status(node).await?.version;
            modified = Some(ModificationTime { unix_ns: convert_to_unix_ns(time)?, version });
        }
        let location = node.entry.id.into();
        let change = NamespaceChange::SetAttributes { location, mode, modified, owner };
        self.apply_change(change, Default::default(), &locks).await
    }
}

fn convert_to_unix_ns(time: TimeOrNow) -> Result<i64> {
    let time = match time {
        TimeOrNow::SpecificTime(time) => time,
        // A later commit in the same millisecond must not get an earlier time.
        TimeOrNow::Now => {
            let unix_ns = convert_to_unix_ns(TimeOrNow::SpecificTime(SystemTime::now()))?;
            return Ok(unix_ns - unix_ns % 1_000_000);
        }
    };
    let unix_ns = match time.duration_since(SystemTime::UNIX_EPOCH) {
        Ok(distance) => distance.as_nanos() as i128,
        Err(error) => -(error.duration().as_nanos() as i128),
    };
    unix_ns.try_into().map_err(|_| Errno::EINVAL)
}
