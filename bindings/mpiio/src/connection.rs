//! The client that all files of a process share, so that an open starts no lease.

use std::ffi::CStr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use piecelog_client::{
    Client, ClientOptions, ClusterAccess, ErrorKind, MAX_TIMEOUT, Result, blocking,
    find_config_path, load_config,
};
use piecelog_proto::{ClusterId, Error, format_error};

use crate::mount::read_configured_cluster_id;
use crate::report_result;

const RETRY_DELAY: Duration = Duration::from_secs(1);

static CONNECTION: Mutex<Option<Connection>> = Mutex::new(None);

#[derive(Clone)]
pub struct Connection {
    /// Provides the threads and sockets.
    transport: blocking::Client,
    client: Client,
}

impl Connection {
    fn open(access: ClusterAccess, options: ClientOptions) -> Result<Self> {
        let transport = blocking::Client::connect(access, options)?;
        let client = transport.run_operation(async |client| {
            // Many programs ignore the result of a write, so none may time out.
            let options = ClientOptions {
                timeout: MAX_TIMEOUT,
                config_path: None,
                // The library keeps the file open on the mount.
                writes_unlinked_files: true,
                ..client.options().clone()
            };
            Client::from_router(client.router().clone(), options)
        })?;
        Ok(Self { transport, client })
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.transport.get_cluster_id()
    }

    pub fn run_operation<T>(&self, operation: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        self.transport.run_operation(async |_| operation(&self.client).await)
    }
}

/// Waits through an outage. Returns `None` instead of connecting to another cluster than that of `path`.
pub fn connect_process(path: &CStr) -> Result<Option<Connection>> {
    let mut connection = CONNECTION.lock().unwrap_or_else(PoisonError::into_inner);
    let mut has_reported_timeout = false;
    while connection.is_none() {
        let config_path = find_config_path(None).map_err(describe_failure)?;
        let access = load_config(Some(&config_path)).map_err(describe_failure)?;
        let mount_cluster_id = read_configured_cluster_id(path);
        if mount_cluster_id.is_some_and(|id| id != access.cluster_id) {
            return Ok(None);
        }
        let options = ClientOptions { config_path: Some(config_path), ..ClientOptions::default() };
        match Connection::open(access, options) {
            Err(error) if error.kind == ErrorKind::Unavailable && mount_cluster_id.is_some() => {
                if !std::mem::replace(&mut has_reported_timeout, true) {
                    report_result(Err(describe_failure(error)));
                }
                std::thread::sleep(RETRY_DELAY);
            }
            result => *connection = Some(result.map_err(describe_failure)?),
        }
    }
    Ok(connection.clone())
}

pub fn disconnect_process() {
    if let Some(connection) = CONNECTION.lock().unwrap_or_else(PoisonError::into_inner).take() {
        let close = async |client: &Client| {
            client.close().await;
            Ok(())
        };
        connection.run_operation(close).ok();
    }
}

fn describe_failure(error: Error) -> Error {
    format_error!(Unavailable, "the MPI-IO layer cannot connect; check PIECELOG_CONFIG: {error}")
}
