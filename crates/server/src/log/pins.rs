//! The requests that list, find and release pins. Their scans do not delay commits.

use std::sync::Arc;

use piecelog_history::{Command, PinScanner};
use piecelog_proto::RpcError;
use piecelog_proto::gateway::HasTimedPin;
use piecelog_proto::log::pins::{ListPins, PinSummary, ReleasePins};

use super::{GroupRoutes, LogGroup};
use crate::feature_level::require_feature_level;

/// Bounds the time for which one `ReleasePins` command delays commits.
const MAX_PINS_PER_COMMAND: usize = 2048;

impl GroupRoutes<'_> {
    pub(super) fn add_pin_requests(&mut self) {
        self.add_async_handler(list_pins, |request| request.group);
        self.add_async_handler(has_timed_pin, |request| request.version.file.group);
        self.add_async_handler(release_pins, |request| request.file.group);
    }
}

impl LogGroup {
    async fn scan_pins<T: Send + 'static>(
        &self,
        scan: impl FnOnce(PinScanner) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let _scan_guard = self.space_scan.lock().await;
        self.scan_pins_concurrently(scan).await
    }

    async fn scan_pins_concurrently<T: Send + 'static>(
        &self,
        scan: impl FnOnce(PinScanner) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        self.replica.wait_for_read_barrier().await?;
        let scanner = self.replica.read_state().create_pin_scanner();
        Ok(self.context.environment.run_blocking(|| scan(scanner)).await)
    }

    async fn release_current_pins(&self, request: ReleasePins) -> Result<u64, RpcError> {
        let file = request.file.id;
        let pins = self.scan_pins(move |scanner| scanner.select_pins(&request)).await?;
        for pins in pins.chunks(MAX_PINS_PER_COMMAND) {
            self.replica.execute(Command::ReleasePins { file, pins: pins.to_vec() }).await??;
        }
        Ok(pins.len() as u64)
    }
}

async fn list_pins(group: Arc<LogGroup>, request: ListPins) -> Result<Vec<PinSummary>, RpcError> {
    group.scan_pins(move |scanner| scanner.list_pins(&request)).await
}

async fn has_timed_pin(group: Arc<LogGroup>, request: HasTimedPin) -> Result<bool, RpcError> {
    group.scan_pins_concurrently(move |scanner| scanner.has_timed_pin(&request)).await
}

async fn release_pins(group: Arc<LogGroup>, request: ReleasePins) -> Result<u64, RpcError> {
    require_feature_level(&group.replica, 2)?;
    let pin_count = group.release_current_pins(request.clone()).await?;
    if pin_count > 0 {
        // The first pass misses a timed pin whose ID changed between the scan and the command.
        group.release_current_pins(request).await?;
    }
    Ok(pin_count)
}
