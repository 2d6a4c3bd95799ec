//! Distinguishes a read that a fault has delayed from one whose data is lost.
//!
//! Both end in `Unavailable`, and so does a read on an overloaded machine. Only lost data stays
//! unreadable, so each failed read is repeated with a timeout that outlasts every fault.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::future::{join_all, try_join};
use piecelog_client::{Client, Snapshot, VersionSelector};
use piecelog_proto::{ErrorKind, Result, Version};
use tokio::time::{Instant, sleep};

use crate::workload::WHOLE_FILE_BYTES;
use crate::{Call, Interface, Operation, Recorder, Selector};

/// A read that runs for a whole interval is also repeated, before its version can expire.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Runs `workload`, and repeats each read of `recorder` that fails meanwhile. A version that stays
/// unreadable for `timeout` is recorded as a failed final read, which violates P1.
pub async fn repeat_failed_reads<E>(
    client: &Client,
    recorder: &Recorder,
    timeout: Duration,
    workload: impl Future<Output = Result<(), E>>,
) -> Result<(), E> {
    let is_finished = Cell::new(false);
    let repeat_reads = async |indexes: Range<usize>| {
        let reads = BTreeMap::from_iter(recorder.select_operations(indexes, |operation| {
            let Call::Read { selector, .. } = &operation.call else { return None };
            is_read_failure(operation.error_kind()?)
                .then(|| ((operation.path.clone(), selector.clone()), operation.clone()))
        }));
        let repetitions = (reads.into_iter())
            .map(|((_, selector), read)| repeat_read(client, recorder, read, selector, timeout));
        join_all(repetitions).await;
    };
    let follow_history = async {
        let mut start_index = 0;
        while !is_finished.get() {
            let end_index = recorder.count_entries();
            sleep(POLL_INTERVAL).await;
            repeat_reads(start_index..end_index).await;
            start_index = end_index;
        }
        repeat_reads(start_index..recorder.count_entries()).await;
        Ok(())
    };
    let run_workload = async { workload.await.map(|()| is_finished.set(true)) };
    try_join(run_workload, follow_history).await.map(drop)
}

fn is_read_failure(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::Unavailable | ErrorKind::Corruption | ErrorKind::OutcomeUnknown)
}

/// Records only a failure, because the path of `read` may name another file by now.
async fn repeat_read(
    client: &Client,
    recorder: &Recorder,
    read: Operation,
    selector: Selector,
    timeout: Duration,
) {
    let (deadline, mut snapshot) = (Instant::now() + timeout, None);
    while let Err(error) = read_pinned_version(client, &read.path, &selector, &mut snapshot).await
        && is_read_failure(error.kind)
    {
        if Instant::now() >= deadline {
            let call = Call::Read { selector, offset: 0, length: WHOLE_FILE_BYTES };
            let operation = Operation { call, interface: Interface::Rust, is_final: true, ..read };
            return recorder.start_operation(operation).finish(Err(&error));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// `snapshot` keeps the pin between attempts, so that no overwrite or expiry hides lost data.
async fn read_pinned_version(
    client: &Client,
    path: &str,
    selector: &Selector,
    snapshot: &mut Option<Snapshot>,
) -> Result<()> {
    let selector = match *selector {
        Selector::Latest | Selector::Stale => VersionSelector::Latest,
        Selector::Version(version) | Selector::Pinned { version, .. } => {
            VersionSelector::Number(Version(version))
        }
        Selector::Tag(ref name) => VersionSelector::Tag(name.clone()),
    };
    let snapshot = match snapshot {
        Some(snapshot) => snapshot,
        None => snapshot.insert(client.open(path).await?.pin(selector).await?),
    };
    snapshot.read(0, WHOLE_FILE_BYTES).await.map(drop)
}
