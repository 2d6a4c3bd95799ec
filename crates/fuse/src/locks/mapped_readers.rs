//! Finds the processes that have read a pinned version through a mapping. Cached pages cause neither a
//! request nor an event there, but they become resident in the mapping, which `fork` does not copy.

use std::fs;

use fuser::INodeNo;
use tokio::task::spawn_blocking;

use crate::caller::process_files::find_node_number;
use crate::caller::thread_status::list_threads;
use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::files::pinned_version::PinnedVersion;
use crate::locks::Locks;

impl Locks {
    /// Must precede the advance of `pinned`, an open of the node `number` that `process_id` has inherited.
    /// It checks the opener and its descendants.
    pub(crate) async fn record_mapped_reads(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &PinnedVersion,
        process_id: u32,
    ) -> Result<()> {
        let Some(opener_id) = open_file.process_id.filter(|&id| id != process_id) else {
            return Ok(());
        };
        if pinned.get_use_count() == 0
            || open_file.file.stat().await.map_err(convert_error)?.version
                == pinned.get_status().version
        {
            return Ok(());
        }
        let device = *self.kernel.device.wait().await;
        // Their pages may have been read under those locks.
        let locker_ids = pinned.readers.lock().previous_locker_ids.clone();
        let find_readers = move || {
            let mut process_ids = list_process_tree(opener_id);
            process_ids.retain(|id| {
                *id != process_id
                    && !locker_ids.contains(id)
                    && has_resident_page(*id, number, device)
            });
            process_ids
        };
        for id in spawn_blocking(find_readers).await.unwrap_or_default() {
            pinned.readers.lock().record_read(id);
        }
        Ok(())
    }
}

/// Returns `root_id` and its descendants.
fn list_process_tree(root_id: u32) -> Vec<u32> {
    let (mut process_ids, mut index) = (vec![root_id], 0);
    while let Some(&id) = process_ids.get(index) {
        for thread_id in list_threads(id) {
            let text = fs::read_to_string(format!("/proc/{id}/task/{thread_id}/children"));
            process_ids
                .extend(text.unwrap_or_default().split_whitespace().flat_map(str::parse::<u32>));
        }
        index += 1;
    }
    process_ids
}

fn has_resident_page(process_id: u32, number: INodeNo, device: u64) -> bool {
    let links =
        fs::read_dir(format!("/proc/{process_id}/map_files")).into_iter().flatten().flatten();
    let links =
        links.filter(|link| find_node_number(&link.path(), device).ok() == Some(Some(number)));
    let ranges = Vec::from_iter(links.filter_map(|link| link.file_name().into_string().ok()));
    if ranges.is_empty() {
        return false;
    }
    let bytes = fs::read(format!("/proc/{process_id}/smaps")).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    ranges.iter().any(|range| {
        let mut lines = text.lines().skip_while(|line| line.split(' ').next() != Some(range));
        lines.find_map(|line| line.strip_prefix("Rss:")).is_some_and(|size| size.trim() != "0 kB")
    })
}
