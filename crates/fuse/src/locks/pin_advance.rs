//! Moves a pinned version to the latest one.

use std::mem;

use fuser::INodeNo;
use piecelog_client::VersionSelector;

use crate::error::{Result, convert_error};
use crate::files::handles::OpenFile;
use crate::files::pinned_version::{PinnedVersion, State, Usage};
use crate::locks::Locks;

impl Locks {
    /// Moves `pinned`, an open of the node `number`, to the latest version of `open_file`, and drops its
    /// cached pages. Returns false if it is at an earlier one and its usage exceeds `max_usage`.
    pub(crate) async fn advance_pin(
        &self,
        number: INodeNo,
        open_file: &OpenFile,
        pinned: &PinnedVersion,
        max_usage: Usage,
    ) -> Result<bool> {
        // Another thread may have closed the file.
        let Ok(node) = self.kernel.get_node(number) else { return Ok(true) };
        let _guard = node.open_lock.lock().await;
        let file = &open_file.file;
        if file.stat().await.map_err(convert_error)?.version == pinned.get_status().version {
            return Ok(true);
        }
        let snapshot = file.pin(VersionSelector::Latest).await.map_err(convert_error)?;
        let latest = PinnedVersion::new(snapshot).await?.state.into_inner();
        let (_barrier, previous) = {
            let (barrier, mut state) =
                if max_usage >= Usage::Read && pinned.state.lock().usage <= max_usage {
                    let (barrier, state) = self.wait_for_reads(number, open_file, pinned).await?;
                    (Some(barrier), state)
                } else {
                    (None, pinned.state.lock())
                };
            if state.usage > max_usage {
                return Ok(false);
            }
            let usage = state.usage;
            (barrier, mem::replace(&mut *state, State { usage, ..latest }))
        };
        let result =
            self.kernel.cache.set_exact_size(file.key(), number, pinned.get_status()).await;
        result.map(|()| true).inspect_err(|_| *pinned.state.lock() = previous)
    }
}
