//! Issues the capabilities with which restricted tokens use storage nodes.
//!
//! A pack has bytes of other files, and a storage node returns whole chunks and stripes. A restricted
//! token therefore gets no capability for a pack. The replica reads those bytes, and puts them in the plan.

use std::sync::Arc;

use piecelog_client::{Client, ClientOptions};
use piecelog_history::Command;
use piecelog_proto::access::{Capability, GetUploadCapability};
use piecelog_proto::limits::MAX_RESOLVE_RANGES;
use piecelog_proto::log::ResolveRead;
use piecelog_proto::plan::{PlanRun, ReadPlan, RunSource};
use piecelog_proto::{ByteRange, ErrorKind, RpcError, StridedRange, format_error};
use piecelog_rpc::Responder;
use piecelog_service::CALL_TIMEOUT;

use super::LogGroup;

/// A plan ends before the packed bytes beyond this many.
const MAX_PACKED_BYTES: u64 = 4 << 20;
/// A plan ends at the first run that begins after this many packed rows.
const MAX_PACKED_ROW_COUNT: usize = 1 << 16;

pub(super) fn get_upload_capability(
    group: Arc<LogGroup>,
    GetUploadCapability { lease, .. }: GetUploadCapability,
    responder: Responder<GetUploadCapability>,
) {
    let client = responder.peer().client.as_ref().filter(|_| lease.secret.is_some());
    let Some(key) = client.map(|client| client.capability_key) else {
        let error = format_error!(PermissionDenied, "lease {} needs its secret", lease.id);
        return responder.respond(Err(error.into()));
    };
    let capability = key.sign_uploads(group.replica.get_group(), lease.id);
    if group.renew_lease(lease).is_some() {
        return responder.respond(Ok(capability));
    }
    let command = Command::SettleLease { lease, settled: Default::default() };
    group.replica.propose(command, move |result| {
        responder.respond(result.flatten().map(|_| capability));
    });
}

/// Sends `plan` in the form that the token of `responder` can use.
pub(super) fn send_plan(
    group: Arc<LogGroup>,
    request: ResolveRead,
    mut plan: ReadPlan,
    responder: Responder<ResolveRead>,
) {
    let Some(client) = responder.peer().get_restricted_client() else {
        return responder.respond(Ok(plan));
    };
    let pieces = plan.pieces.iter();
    plan.capabilities = pieces.map(|piece| client.capability_key.sign_fetches(piece.id)).collect();
    if plan.pack_indexes.is_empty() {
        return responder.respond(Ok(plan));
    }
    for &index in &plan.pack_indexes {
        plan.capabilities[index as usize] = Capability::default();
    }
    let environment = group.context.environment.clone();
    let respond = async move { responder.respond(group.inline_packs(&request, plan).await) };
    environment.spawn(respond).detach();
}

impl LogGroup {
    async fn inline_packs(
        &self,
        request: &ResolveRead,
        mut plan: ReadPlan,
    ) -> Result<ReadPlan, RpcError> {
        let ranges = select_packed_ranges(&mut plan, &request.ranges);
        let client = self.pack_reader.get_or_init(|| {
            let options = ClientOptions { timeout: CALL_TIMEOUT, ..ClientOptions::default() };
            let client = Client::from_router(self.context.cluster_router.clone(), options);
            client.expect("the options are valid")
        });
        let file = client.attach_file(request.file, 0);
        let parts = file.read_packed(&plan, &ranges).await.map_err(|error| match error.kind {
            ErrorKind::Unavailable => RpcError::Refused(error.message),
            _ => error.into(),
        })?;
        for run in plan.runs.iter_mut().filter(|run| is_packed(run, &plan.pack_indexes)) {
            run.source = RunSource::Zeros;
        }
        plan.runs.extend(parts.into_iter().map(|(offset, data)| {
            let (length, source) = (data.len() as u64, RunSource::Inline(data.into()));
            PlanRun { rows: StridedRange { offset, length, stride: length, count: 1 }, source }
        }));
        Ok(plan)
    }
}

fn is_packed(run: &PlanRun, pack_indexes: &[u32]) -> bool {
    matches!(run.source, RunSource::Piece { piece_index, .. } if pack_indexes.binary_search(&piece_index).is_ok())
}

/// Returns the ascending and disjoint parts of `requested` that packed runs cover. If they exceed the
/// limits, it lowers `plan.resolved_end`.
fn select_packed_ranges(plan: &mut ReadPlan, requested: &[ByteRange]) -> Vec<ByteRange> {
    let runs = plan.runs.iter().filter(|run| is_packed(run, &plan.pack_indexes));
    let mut runs = Vec::from_iter(runs.map(|run| run.rows));
    runs.sort_unstable_by_key(|rows| rows.offset);
    let (mut rows, resolved) = (Vec::new(), ByteRange::new(0, plan.resolved_end.min(plan.size)));
    for run in runs {
        if rows.len() >= MAX_PACKED_ROW_COUNT && run.offset > requested[0].start {
            plan.resolved_end = plan.resolved_end.min(run.offset);
            break;
        }
        let bounds = run.get_bounds();
        let later = &requested[requested.partition_point(|range| range.end <= bounds.start)..];
        for range in later.iter().take_while(|range| range.start < bounds.end) {
            let range = range.intersect(resolved);
            rows.extend(run.find_rows(range).map(|index| run.get_row(index).intersect(range)));
        }
    }
    rows.sort_unstable_by_key(|row| row.start);
    let (mut ranges, mut byte_count) = (Vec::<ByteRange>::new(), 0);
    for row in rows.into_iter().filter(|row| !row.is_empty()) {
        let previous_end = ranges.last().map(|range| range.end);
        if byte_count >= MAX_PACKED_BYTES || ranges.len() == MAX_RESOLVE_RANGES {
            let end = row.start.max(previous_end.unwrap_or(0));
            plan.resolved_end = plan.resolved_end.min(end);
            break;
        }
        byte_count += row.end.saturating_sub(row.start.max(previous_end.unwrap_or(0)));
        match ranges.last_mut() {
            Some(last) if row.start <= last.end => last.end = last.end.max(row.end),
            _ => ranges.push(row),
        }
    }
    let resolved = ByteRange::new(0, plan.resolved_end);
    ranges
        .into_iter()
        .map(|range| range.intersect(resolved))
        .filter(|range| !range.is_empty())
        .collect()
}
