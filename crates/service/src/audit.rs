//! Records administrative requests that the root group does not serve.
//!
//! They must work while that group is unavailable, so the record follows the change. It is lost if the
//! node stops before the root group returns.

use std::time::Duration;

use piecelog_proto::audit::{AddAuditRecord, AuditRecord};
use piecelog_proto::{FileId, GroupId, Request, RpcError};
use piecelog_rpc::{ClusterRouter, Responder};
use tokio::time::{Instant, timeout};

/// A response waits this long for its record.
const RESPONSE_DELAY: Duration = Duration::from_secs(1);
const RECORD_TIMEOUT: Duration = Duration::from_hours(24);

/// Answers with the result of `operation`, and records `action` if that succeeds.
pub fn spawn_audited<R: Request>(
    router: &ClusterRouter,
    responder: Responder<R>,
    (action, detail, file): (&'static str, String, Option<FileId>),
    operation: impl Future<Output = Result<R::Response, RpcError>> + Send + 'static,
) {
    let (router, environment) = (router.clone(), router.pool().environment());
    let task = environment.spawn(async move {
        let result = operation.await;
        let Some(caller) = responder.peer().get_caller().filter(|_| result.is_ok()) else {
            return responder.respond(result);
        };
        let unix_ms = router.pool().environment().get_unix_ms();
        let request = AddAuditRecord(AuditRecord {
            file,
            ..AuditRecord::new(caller, unix_ms, action, detail)
        });
        let mut call =
            Box::pin(router.call_group(GroupId::ROOT, &request, Instant::now() + RECORD_TIMEOUT));
        let early_result = timeout(RESPONSE_DELAY, &mut call).await;
        responder.respond(result);
        let result = match early_result {
            Ok(result) => result,
            Err(_) => call.await,
        };
        if let Err(error) = result {
            tracing::warn!(record = ?request.0, %error, "cannot add an audit record");
        }
    });
    task.detach();
}
