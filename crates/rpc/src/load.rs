//! Counts the requests of clients by token, machine and file.
//!
//! Each connection has counters of its own, so a request takes no contended lock. A task of the server
//! collects them into *periods*. A relayed request counts at its relay.

use std::any::Any;
use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use piecelog_proto::access::Caller;
use piecelog_proto::load::{Load, NodeLoad, rank_loads};
use piecelog_proto::log::{CommitRequest, ResolveRead};
use piecelog_proto::storage::FetchParts;
use piecelog_proto::{FileId, Request};
use piecelog_runtime::sync::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep};

const PERIOD: Duration = Duration::from_secs(2);
const PERIOD_COUNT: usize = 5;
/// The most tokens, and the most machines, of one period or report.
const MAX_CALLER_COUNT: usize = 256;
/// The most files of one connection, period or report.
const MAX_FILE_COUNT: usize = 4096;

#[derive(Debug)]
pub(crate) struct ConnectionLoad {
    caller: Arc<Caller>,
    /// The total, and the part of each file.
    counts: Mutex<(Load, FxHashMap<FileId, Load>)>,
}

impl ConnectionLoad {
    pub(crate) fn new(caller: Arc<Caller>) -> Arc<Self> {
        Arc::new(Self { caller, counts: Mutex::default() })
    }

    pub(crate) fn count_request<R: Request>(&self, request: &R) {
        let (file, load) = measure_request(request);
        let (total, files) = &mut *self.counts.lock();
        *total += load;
        if let Some(file) =
            file.filter(|file| files.len() < MAX_FILE_COUNT || files.contains_key(file))
        {
            *files.entry(file).or_default() += load;
        }
    }
}

/// The request has not been validated, so no arithmetic may overflow.
fn measure_request(request: &dyn Any) -> (Option<FileId>, Load) {
    let load = Load { requests: 1.0, ..Load::default() };
    if let Some(CommitRequest { commit, .. }) = request.downcast_ref() {
        let runs = commit.change.get_record().into_iter().flat_map(|record| &record.runs);
        let write_bytes = runs.map(|run| run.rows.length as f64 * f64::from(run.rows.count)).sum();
        (Some(commit.file.id), Load { writes: 1.0, write_bytes, ..load })
    } else if let Some(ResolveRead { file, .. }) = request.downcast_ref() {
        (Some(file.id), Load { reads: 1.0, ..load })
    } else if let Some(FetchParts { parts, .. }) = request.downcast_ref() {
        let read_bytes = parts.iter().map(|(fragment, _)| f64::from(fragment.length)).sum();
        (None, Load { read_bytes, ..load })
    } else {
        (None, load)
    }
}

#[derive(Default)]
pub struct LoadTable {
    connections: Mutex<Vec<Arc<ConnectionLoad>>>,
    /// The amounts of each period with its duration, oldest first.
    periods: Mutex<VecDeque<(Duration, Arc<NodeLoad>)>>,
}

impl LoadTable {
    /// Returns the amounts per second.
    pub fn compute_rates(&self) -> NodeLoad {
        let periods = self.periods.lock().clone();
        let duration: Duration = periods.iter().map(|(duration, _)| *duration).sum();
        let factor = 1.0 / duration.max(PERIOD).as_secs_f64();
        let loads = || periods.iter().map(|(_, load)| load);
        let mut total = Load::default();
        loads().for_each(|load| total += load.total.scale(factor));
        NodeLoad {
            total,
            tokens: rank_rates(loads().flat_map(|load| &load.tokens), factor, MAX_CALLER_COUNT),
            machines: rank_rates(loads().flat_map(|load| &load.machines), factor, MAX_CALLER_COUNT),
            files: rank_rates(loads().flat_map(|load| &load.files), factor, MAX_FILE_COUNT),
        }
    }

    pub(crate) fn add_connection(&self, connection: Arc<ConnectionLoad>) {
        self.connections.lock().push(connection);
    }

    pub(crate) async fn collect_periods(self: Arc<Self>) {
        let mut start_time = Instant::now();
        loop {
            sleep(PERIOD).await;
            let duration = std::mem::replace(&mut start_time, Instant::now()).elapsed();
            let load = self.take_counts().into();
            let mut periods = self.periods.lock();
            periods.push_back((duration, load));
            if periods.len() > PERIOD_COUNT {
                periods.pop_front();
            }
        }
    }

    fn take_counts(&self) -> NodeLoad {
        let (mut load, mut connections) =
            (NodeLoad::default(), take(&mut *self.connections.lock()));
        connections.retain(|connection| {
            let is_open = Arc::strong_count(connection) > 1;
            let (total, files) = take(&mut *connection.counts.lock());
            if total.requests > 0.0 {
                load.total += total;
                load.tokens.push((connection.caller.token_name.clone(), total));
                load.machines.push((connection.caller.machine.clone(), total));
                load.files.extend(files);
            }
            is_open
        });
        self.connections.lock().extend(connections);
        NodeLoad {
            total: load.total,
            tokens: rank_loads(load.tokens, MAX_CALLER_COUNT),
            machines: rank_loads(load.machines, MAX_CALLER_COUNT),
            files: rank_loads(load.files, MAX_FILE_COUNT),
        }
    }
}

fn rank_rates<'a, K: Ord + Clone + 'a>(
    amounts: impl Iterator<Item = &'a (K, Load)>,
    factor: f64,
    max_count: usize,
) -> Vec<(K, Load)> {
    rank_loads(amounts.map(|(key, load)| (key.clone(), load.scale(factor))), max_count)
}
