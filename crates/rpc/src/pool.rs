//! A bounded set of connections, opened on demand.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::handshake::HandshakeError;
use futures::TryFutureExt;
use piecelog_proto::cluster::Endpoint;
use piecelog_proto::{Request, Result, RpcError};
use piecelog_runtime::sync::Mutex;
use piecelog_runtime::{Environment, Task};
use tokio::time::Instant;

use crate::connection::{Connection, ConnectionState, Failure};
use crate::connector::Connector;
use crate::frame::FrameHeader;
use crate::{Call, ClusterAccess, Payload};

/// After a connection fails, calls to its address are refused at once for this long.
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A client's delay grows to about this while an address keeps failing, which spreads the
/// handshakes of all clients when the node returns.
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(600);
/// A pool exceeds this count only with connections in recent use, such as those of a scan.
const RETAINED_CONNECTION_COUNT: usize = 32;
/// A connection beyond the retained ones is closed after a whole interval without a call.
const SHRINK_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// Beyond this count, the least recently used idle connections are closed at once.
    pub max_connection_count: usize,
    /// A call fails with `Overloaded` while this many bytes wait to be sent to its address.
    /// Bulk frames and other frames are counted separately.
    pub max_queued_bytes: usize,
    /// The identity and address of this process, if it is a node.
    pub sender: Option<Endpoint>,
    /// A client sends its commits through relays in a cluster of at least this many nodes. A
    /// smaller cluster has too few clients to be worth the additional hop.
    pub min_relay_node_count: usize,
    /// Names this machine in audit records and load reports.
    pub host_name: String,
    /// States that this client checks modes when its programs open files. Servers then let the
    /// owner of a file read and write it whatever its mode, which the owner could change anyway.
    pub checks_modes: bool,
}

impl Default for PoolOptions {
    fn default() -> Self {
        Self {
            max_connection_count: 512,
            max_queued_bytes: 64 << 20,
            sender: None,
            min_relay_node_count: 64,
            host_name: String::new(),
            checks_modes: false,
        }
    }
}

/// Clones share their connections, which close when the last clone is dropped.
#[derive(Clone)]
pub struct ConnectionPool(Arc<Shared>);

struct Shared {
    connector: Arc<Connector>,
    options: PoolOptions,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<Arc<str>, Entry>,
    last_call_id: u64,
    /// Runs while the pool has more connections than it retains. After
    /// [`ConnectionPool::close_idle_connections`], it retains none.
    shrink_task: Option<Task>,
}

struct Entry {
    connection: Arc<Connection>,
    last_call_id: u64,
    open_time: Instant,
    reconnect_delay: Duration,
    _task: Task,
}

impl ConnectionPool {
    pub fn new(
        environment: Environment,
        access: &ClusterAccess,
        options: PoolOptions,
    ) -> Result<Self> {
        let connector = Arc::new(Connector::new(environment, access.clone(), options.clone())?);
        Ok(Self(Arc::new(Shared { connector, options, state: Mutex::default() })))
    }

    pub fn environment(&self) -> &Environment {
        &self.0.connector.environment
    }

    pub fn get_access(&self) -> Arc<ClusterAccess> {
        self.0.connector.get_access()
    }

    /// Returns the ID of the current token if it is restricted.
    pub fn get_restricted_token_id(&self) -> Option<u64> {
        self.0.connector.get_restricted_token_id()
    }

    /// Replaces the seeds and the credentials. Open connections stay unless the token changes.
    pub fn set_access(&self, access: ClusterAccess) -> Result<()> {
        self.0.connector.set_access(access)
    }

    /// Like [`Self::call_with_payload`], for a request and response without bulk data.
    pub fn call<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        deadline: Instant,
    ) -> impl Future<Output = Result<R::Response, RpcError>> + Send + Unpin + use<R> {
        self.call_with_payload(endpoint, request, Payload::default(), deadline)
            .map_ok(|(response, _)| response)
    }

    /// Queues one attempt at once, even if the returned future is never polled. Requests to one
    /// address arrive in order unless the connection fails in between, except that calls with a
    /// payload of 64 KiB or more are ordered only among themselves.
    pub fn call_with_payload<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        payload: impl Into<Payload>,
        deadline: Instant,
    ) -> Call<R> {
        self.call_method(endpoint, R::METHOD, request, payload.into(), deadline)
    }

    /// Like [`Self::call_with_payload`], with a `method` number that may have flags.
    pub(crate) fn call_method<R: Request>(
        &self,
        endpoint: &Endpoint,
        method: u16,
        request: &R,
        payload: Payload,
        deadline: Instant,
    ) -> Call<R> {
        let (connection, call_id) = self.acquire_connection(&endpoint.address);
        let header = FrameHeader { method, call_id, recipient: endpoint.node, revision: 0 };
        connection.start_call(header, request, payload, deadline)
    }

    /// Queues a request that gets no response. An error means that it will not be sent.
    pub fn notify<R: Request>(
        &self,
        endpoint: &Endpoint,
        request: &R,
        payload: impl Into<Payload>,
    ) -> Result<(), RpcError> {
        let (connection, _) = self.acquire_connection(&endpoint.address);
        let header =
            FrameHeader { method: R::METHOD, call_id: 0, recipient: endpoint.node, revision: 0 };
        connection.send_request(header, request, payload.into(), None)
    }

    /// Closes every idle connection at once, and each other one after its calls have ended and its
    /// queue is empty. A later call opens its own again.
    pub fn close_idle_connections(&self) {
        let mut state = self.0.state.lock();
        state.close_idle_connections(0, u64::MAX);
        if !state.entries.is_empty() {
            let shrink = shrink_pool(Arc::downgrade(&self.0), 0, state.last_call_id);
            state.shrink_task = Some(self.environment().spawn(shrink));
        }
    }

    /// Returns the number of bytes that wait to be sent to `endpoint`.
    pub fn count_queued_bytes(&self, endpoint: &Endpoint) -> usize {
        let state = self.0.state.lock();
        state
            .entries
            .get(&endpoint.address)
            .map_or(0, |entry| entry.connection.count_queued_bytes())
    }

    /// Returns the addresses whose connections are open or being opened.
    pub fn list_connected_addresses(&self) -> Vec<Arc<str>> {
        let state = self.0.state.lock();
        let entries =
            state.entries.iter().filter(|(_, entry)| entry.connection.get_failure().is_none());
        entries.map(|(address, _)| address.clone()).collect()
    }

    /// Sends a keepalive to `address` if it has answered no request for `timeout`. It is silent once
    /// it has then sent nothing for another `timeout`.
    pub fn probe_connection(&self, address: &str, timeout: Duration) -> ConnectionState {
        let state = self.0.state.lock();
        let entry = state.entries.get(address);
        entry.map_or(ConnectionState::Other, |entry| entry.connection.probe_state(timeout))
    }

    /// Connects to `address` if necessary. It does nothing while an earlier keepalive is unanswered.
    pub(crate) fn send_keepalive(&self, address: &Arc<str>) {
        self.acquire_connection(address).0.send_keepalive();
    }

    /// Returns whether the connection to `address` has answered, also since the last keepalive.
    pub fn is_responsive(&self, address: &str) -> bool {
        self.0
            .state
            .lock()
            .entries
            .get(address)
            .is_some_and(|entry| entry.connection.is_responsive())
    }

    /// Returns whether the connection has failed, or has left a keepalive unanswered for `timeout`.
    pub(crate) fn is_unreachable(&self, address: &str, timeout: Duration) -> bool {
        let state = self.0.state.lock();
        state.entries.get(address).is_some_and(|entry| entry.connection.is_unreachable(timeout))
    }

    pub fn is_client(&self) -> bool {
        self.0.options.sender.is_none()
    }

    pub(crate) fn options(&self) -> &PoolOptions {
        &self.0.options
    }

    pub(crate) fn has_connection(&self, address: &str) -> bool {
        self.0.state.lock().entries.contains_key(address)
    }

    /// Returns whether the last attempt to connect to `address` reached a node before format 4.
    pub fn has_found_earlier_release(&self, address: &str) -> bool {
        let failure = self.get_failure(address);
        failure.is_some_and(|failure| matches!(failure.cause, HandshakeError::EarlierRelease))
    }

    pub(crate) fn get_failure(&self, address: &str) -> Option<Failure> {
        self.0.state.lock().entries.get(address)?.connection.get_failure()
    }

    fn compute_reconnect_delay(&self, failed_entry: Option<Entry>) -> Duration {
        match failed_entry {
            Some(entry)
                if self.is_client() && entry.open_time.elapsed() < 2 * MAX_RECONNECT_DELAY =>
            {
                self.environment().add_jitter(MAX_RECONNECT_DELAY.min(2 * entry.reconnect_delay))
            }
            _ => RECONNECT_DELAY,
        }
    }

    /// Returns the connection to `address` and a new call ID.
    fn acquire_connection(&self, address: &Arc<str>) -> (Arc<Connection>, u64) {
        let mut state = self.0.state.lock();
        state.last_call_id += 1;
        let call_id = state.last_call_id;
        if let Some(entry) = state.entries.get_mut(address)
            && entry
                .connection
                .get_failure()
                .is_none_or(|failure| failure.time.elapsed() < entry.reconnect_delay)
        {
            entry.last_call_id = call_id;
            return (entry.connection.clone(), call_id);
        }
        let failed_entry = state.entries.remove(address);
        let is_first = failed_entry.is_none();
        let reconnect_delay = self.compute_reconnect_delay(failed_entry);
        state
            .close_idle_connections(self.0.options.max_connection_count.saturating_sub(1), call_id);
        let connection =
            Arc::new(Connection::new(address.clone(), self.0.options.max_queued_bytes, is_first));
        let run = self.0.connector.clone().run_connection(address.clone(), connection.clone());
        let task = self.environment().spawn(run);
        let entry = Entry {
            connection: connection.clone(),
            last_call_id: call_id,
            open_time: Instant::now(),
            reconnect_delay,
            _task: task,
        };
        state.entries.insert(address.clone(), entry);
        if state.entries.len() > RETAINED_CONNECTION_COUNT && state.shrink_task.is_none() {
            let shrink = shrink_pool(Arc::downgrade(&self.0), RETAINED_CONNECTION_COUNT, call_id);
            state.shrink_task = Some(self.environment().spawn(shrink));
        }
        (connection, call_id)
    }
}

async fn shrink_pool(pool: Weak<Shared>, retained_count: usize, mut max_call_id: u64) {
    loop {
        tokio::time::sleep(SHRINK_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut state = pool.state.lock();
        state.close_idle_connections(retained_count, max_call_id);
        max_call_id = state.last_call_id;
        if state.entries.len() <= retained_count {
            state.shrink_task = None;
            return;
        }
    }
}

impl State {
    /// Closes only connections whose last call is not after `max_call_id`.
    fn close_idle_connections(&mut self, max_count: usize, max_call_id: u64) {
        while self.entries.len() > max_count {
            let idle = self.entries.iter().filter(|(_, entry)| {
                entry.last_call_id <= max_call_id && entry.connection.is_idle()
            });
            let Some((address, _)) = idle.min_by_key(|(_, entry)| entry.last_call_id) else {
                return;
            };
            self.entries.remove(&address.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::ClusterId;
    use piecelog_proto::storage::GetStorageStatus;

    use super::*;

    /// The tests use addresses without a port, so no connection is attempted.
    fn create_pool() -> ConnectionPool {
        let (cluster_id, token) = (ClusterId(1), "token".into());
        let access =
            ClusterAccess { cluster_id, seeds: Vec::new(), token, ..ClusterAccess::default() };
        let options = PoolOptions { max_connection_count: 64, ..PoolOptions::default() };
        ConnectionPool::new(Environment::from_current_runtime(), &access, options).unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_with_a_queued_frame_is_closed_once_it_is_idle() {
        let pool = create_pool();
        let endpoint = Endpoint { node: None, address: "0".into() };
        let call = pool.call_with_payload(
            &endpoint,
            &GetStorageStatus {},
            Payload::default(),
            Instant::now(),
        );
        pool.close_idle_connections();
        assert!(pool.has_connection(&endpoint.address));
        assert!(call.withdraw());
        tokio::time::sleep(2 * SHRINK_INTERVAL).await;
        assert!(!pool.has_connection(&endpoint.address));
    }

    #[tokio::test(start_paused = true)]
    async fn the_pool_grows_up_to_its_limit_and_shrinks_to_the_connections_in_use() {
        let pool = create_pool();
        for (used_count, expected) in [(100, 64), (40, 40), (0, 32)] {
            for _ in 0..5 {
                (0..used_count)
                    .for_each(|index| drop(pool.acquire_connection(&index.to_string().into())));
                tokio::time::sleep(SHRINK_INTERVAL / 2).await;
            }
            assert_eq!(pool.0.state.lock().entries.len(), expected);
        }
    }
}
