//! The clients with which the gateway serves restricted tokens.
//!
//! Such a request reaches the cluster with its own token, so the nodes decide what it may read. Each
//! token also has its own table of pins, whose snapshots belong to its client.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use piecelog_client::{Client, ClientOptions, ClusterAccess, Result};
use piecelog_proto::format_error;
use tokio::time::Instant;

use crate::pins::PinTable;
use crate::token_cache::{TokenHash, compute_hash};

/// A session without a request for this long closes its connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_SESSION_COUNT: usize = 1024;

/// What serves the requests about files.
#[derive(Clone)]
pub(crate) struct Session {
    pub(crate) client: Client,
    pub(crate) pins: Arc<PinTable>,
}

/// Each session has the time of its last request.
#[derive(Default)]
pub(crate) struct RestrictedSessions(Mutex<BTreeMap<TokenHash, (Session, Instant)>>);

impl RestrictedSessions {
    /// Returns the session of the token in `access`. A new one has the options of `own_session`.
    pub(crate) fn acquire_session(
        &self,
        own_session: &Session,
        access: ClusterAccess,
    ) -> Result<Session> {
        let (hash, mut sessions) = (compute_hash(&access.token), self.0.lock());
        if let Some((session, use_time)) = sessions.get_mut(&hash) {
            *use_time = Instant::now();
            session.client.router().pool().set_access(access)?;
            return Ok(session.clone());
        }
        if sessions.len() >= MAX_SESSION_COUNT {
            return Err(format_error!(
                Unavailable,
                "the gateway has reached its limit of {MAX_SESSION_COUNT} restricted tokens in use"
            ));
        }
        let router = own_session.client.router();
        let options = ClientOptions { config_path: None, ..own_session.client.options().clone() };
        let client = Client::new_unconnected(router.pool().environment().clone(), access, options)?;
        client.router().install_map(router.get_map());
        let session = Session { client, pins: Arc::new(own_session.pins.create_sibling()) };
        sessions.insert(hash, (session.clone(), Instant::now()));
        Ok(session)
    }

    pub(crate) fn remove_expired(&self) {
        self.0.lock().retain(|_, (session, use_time)| {
            session.pins.remove_expired();
            use_time.elapsed() < IDLE_TIMEOUT
        });
    }
}
