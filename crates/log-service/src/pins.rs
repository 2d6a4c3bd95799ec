//! The requests that list, find and release pins. Their scans do not delay commits.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use piecelog_history::{Command, PinScanner};
use piecelog_proto::RpcError;
use piecelog_proto::gateway::HasTimedPin;
use piecelog_proto::log::pins::{
    ListPins, MAX_LISTED_PINS, PinId, PinSummary, ReleaseSelectedPins, SelectPins,
};
use piecelog_rpc::Responder;
use piecelog_service::audit::spawn_audited;

use super::{GroupRoutes, LogGroup};

/// Bounds the time for which one `ReleasePins` command delays commits.
const MAX_PINS_PER_COMMAND: usize = 2048;
const PENDING_PIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PENDING_PIN_POLL_COUNT: usize = 20;

impl GroupRoutes<'_> {
    pub(super) fn add_pin_requests(&mut self) {
        self.add_async_handler(list_pins, |request| request.group);
        self.add_async_handler(has_timed_pin, |request| request.version.file.group);
        self.add_async_handler(select_pins, |request| request.file.group);
        let release = |group: Arc<LogGroup>,
                       request: ReleaseSelectedPins,
                       responder: Responder<ReleaseSelectedPins>| {
            if request.pins.is_empty() {
                return responder.respond(Ok(()));
            }
            let detail = format!("{} pins", request.pins.len());
            let description = ("pin release", detail, Some(request.file.id));
            let router = group.context.cluster_router.clone();
            spawn_audited(&router, responder, description, release_selected_pins(group, request));
        };
        self.add_handler(release, |request| request.file.group);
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
}

async fn list_pins(group: Arc<LogGroup>, request: ListPins) -> Result<Vec<PinSummary>, RpcError> {
    group.scan_pins(move |scanner| scanner.list_pins(&request)).await
}

async fn has_timed_pin(group: Arc<LogGroup>, request: HasTimedPin) -> Result<bool, RpcError> {
    group.scan_pins_concurrently(move |scanner| scanner.has_timed_pin(&request)).await
}

/// Waits until each pin that existed at the start has its final ID.
async fn select_pins(group: Arc<LogGroup>, request: SelectPins) -> Result<Vec<PinId>, RpcError> {
    let mut awaited_pins = None::<BTreeSet<PinId>>;
    for _ in 0..MAX_PENDING_PIN_POLL_COUNT {
        let request = request.clone();
        let pins = group.scan_pins(move |scanner| scanner.select_pins(&request)).await?;
        let pending_pins = BTreeSet::from_iter(pins.iter().copied().filter(PinId::is_pending));
        let awaited_pins = awaited_pins.get_or_insert_with(|| pending_pins.clone());
        awaited_pins.retain(|pin| pending_pins.contains(pin));
        if awaited_pins.is_empty() {
            let final_pins = pins.into_iter().filter(|pin| !pin.is_pending());
            return Ok(final_pins.take(MAX_LISTED_PINS).collect());
        }
        tokio::time::sleep(PENDING_PIN_POLL_INTERVAL).await;
    }
    Err(RpcError::Overloaded)
}

async fn release_selected_pins(
    group: Arc<LogGroup>,
    ReleaseSelectedPins { file, pins }: ReleaseSelectedPins,
) -> Result<(), RpcError> {
    for pins in pins.chunks(MAX_PINS_PER_COMMAND) {
        let command = Command::ReleasePins { file: file.id, pins: pins.to_vec() };
        group.replica.execute(command).await??;
    }
    Ok(())
}
