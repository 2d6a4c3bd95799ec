//! The open connections of a server, and which of them it closes when it has too many.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use piecelog_proto::{Role, RpcError};
use piecelog_runtime::Task;
use tokio::time::Instant;

use super::ServerOptions;

/// At the limit, a new client replaces one that has sent no request for this long.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(10);
/// The replaced client is the longest idle of this many clients, which are taken in rotation.
const CANDIDATE_COUNT: usize = 64;

/// When a connection last sent a request.
pub(super) struct RequestTime {
    origin: Instant,
    elapsed_seconds: AtomicU32,
}

impl RequestTime {
    pub(super) fn record_request(&self) {
        self.elapsed_seconds.store(self.origin.elapsed().as_secs() as u32, Ordering::Relaxed);
    }

    fn get_time(&self) -> Instant {
        self.origin + Duration::from_secs(self.elapsed_seconds.load(Ordering::Relaxed).into())
    }
}

/// Connections by their number in the order of arrival.
#[derive(Default)]
pub(super) struct Connections {
    tasks: BTreeMap<u64, Task>,
    unauthenticated: BTreeSet<u64>,
    /// The authenticated connections without node credentials.
    clients: BTreeMap<u64, Arc<RequestTime>>,
    next_candidate: u64,
}

impl Connections {
    pub(super) fn len(&self) -> usize {
        self.tasks.len()
    }

    pub(super) fn add_connection(&mut self, number: u64, task: Task, options: &ServerOptions) {
        self.tasks.insert(number, task);
        self.unauthenticated.insert(number);
        if self.unauthenticated.len() > options.max_handshake_count
            && let Some(&oldest) = self.unauthenticated.first()
        {
            self.close_connection(oldest);
        }
    }

    pub(super) fn close_connection(&mut self, number: u64) {
        self.unauthenticated.remove(&number);
        self.clients.remove(&number);
        self.tasks.remove(&number);
    }

    /// Admits a connection that has authenticated with `role`. An administrator is never refused.
    pub(super) fn admit_connection(
        &mut self,
        number: u64,
        role: Option<Role>,
        options: &ServerOptions,
    ) -> Result<Arc<RequestTime>, RpcError> {
        let time = Arc::new(RequestTime { origin: Instant::now(), elapsed_seconds: 0.into() });
        let limit = options.max_client_connection_count;
        if role != Some(Role::Node) && self.clients.len() >= limit {
            let is_replaceable =
                |time: Instant| role == Some(Role::Admin) || time.elapsed() >= MIN_IDLE_DURATION;
            let Some((_, replaced)) = self.find_idle_client().filter(|idle| is_replaceable(idle.0))
            else {
                return Err(RpcError::Refused(format!(
                    "the node has reached its limit of {limit} client connections"
                )));
            };
            self.close_connection(replaced);
        }
        if self.unauthenticated.remove(&number) && role != Some(Role::Node) {
            self.clients.insert(number, time.clone());
        }
        Ok(time)
    }

    /// Returns the time of its last request, and its number.
    fn find_idle_client(&mut self) -> Option<(Instant, u64)> {
        let start = self.next_candidate;
        let candidates = self.clients.range(start..).chain(self.clients.range(..start));
        let candidates = candidates.take(CANDIDATE_COUNT).map(|(&number, time)| {
            self.next_candidate = number + 1;
            (time.get_time(), number)
        });
        candidates.min()
    }
}

#[cfg(test)]
mod tests {
    use piecelog_runtime::Environment;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn at_the_limit_a_client_replaces_an_idle_one_and_an_administrator_any() {
        let options = ServerOptions { max_client_connection_count: 2, ..ServerOptions::default() };
        let mut connections = Connections::default();
        let mut connect = |number, role| {
            let task = Environment::from_current_runtime().spawn(std::future::pending());
            connections.add_connection(number, task, &options);
            let result = connections.admit_connection(number, Some(role), &options);
            (result.ok(), Vec::from_iter(connections.clients.keys().copied()))
        };
        let busy_client = connect(0, Role::Writer).0.unwrap();
        connect(1, Role::Writer);
        assert!(connect(2, Role::Writer).0.is_none());
        tokio::time::sleep(MIN_IDLE_DURATION).await;
        busy_client.record_request();
        assert_eq!(connect(3, Role::Writer).1, [0, 3]);
        assert!(connect(4, Role::Writer).0.is_none());
        assert!(matches!(connect(5, Role::Node), (Some(_), clients) if clients == [0, 3]));
        assert_eq!(connect(6, Role::Admin).1, [3, 6]);
    }
}
