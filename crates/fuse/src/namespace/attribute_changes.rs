//! Stores the owner, the mode and the modification time of an entry.

use std::time::SystemTime;

use fuser::{Errno, INodeNo, TimeOrNow};
use piecelog_proto::namespace::{Entry, ModificationTime, NamespaceChange, Owner};
use piecelog_proto::path::StorePath;

use crate::error::{Result, convert_error};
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
        let mut node = self.kernel.get_node(number)?;
        // The kernel has authorized the caller from its cached owner, which may precede a `chown`.
        if node.details.owner.is_some()
            && let Ok(current) = self.confirm_path(number).await
            && current.get_owner() != node.get_owner()
        {
            return Err(Errno::ESTALE);
        }
        let entry = self.send_attributes(user_id, &node, owner, mode, time).await;
        node.entry = entry.map_err(|error| self.request_new_lookup(&node, error))?;
        node.details.owner = owner.or(node.details.owner);
        node.details.changed_unix_ms =
            Some(self.client.router().pool().environment().get_unix_ms());
        self.kernel.nodes.lock().get_node(number)?.record_entry(&node);
        Ok(node)
    }

    async fn send_attributes(
        &self,
        user_id: Option<u32>,
        node: &Node,
        owner: Option<Owner>,
        mode: Option<u16>,
        time: Option<TimeOrNow>,
    ) -> Result<Entry> {
        let locks =
            self.locks.table.list_change_locks(user_id, node.get_file_key().ok().as_slice());
        if let Some(open_file) = OpenFile::from_node(node).filter(|file| !file.is_snapshot()) {
            confirm_fence(&open_file.file).await?;
        }
        let mut modified = None;
        if let Some(time) = time {
            let version = self.files.fetch_status(node).await?.version;
            modified = Some(ModificationTime { unix_ns: convert_to_unix_ns(time)?, version });
        }
        let path = StorePath::parse(&node.path).map_err(convert_error)?;
        let owner_change =
            owner.map(|owner| NamespaceChange::SetOwner { path: path.clone(), owner });
        let other_change = (mode.is_some() || modified.is_some())
            .then_some(NamespaceChange::SetAttributes { path, mode, modified });
        let apply_changes = async {
            let mut entry = node.entry;
            for change in [owner_change, other_change].into_iter().flatten() {
                entry = self
                    .apply_change(change, vec![node.build_precondition()?], None, &locks)
                    .await?;
            }
            Ok(entry)
        };
        match apply_changes.await {
            // A removed file has no entry in the root group, so only this node changes.
            Err(Errno::ENOENT) => Ok(Entry {
                mode: mode.unwrap_or(node.entry.mode),
                modified: modified.unwrap_or(node.entry.modified),
                ..node.entry
            }),
            result => result,
        }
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
