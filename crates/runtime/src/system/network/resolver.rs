//! Resolves host names with the system's resolver, and remembers the answers for when it is slow
//! or fails.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;

use crate::library_threads::spawn_thread;
use crate::sync::Mutex;

/// How long a lookup may take before the previous answer is used. A name server that is down delays
/// each lookup by 5 s.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);

type Answer = io::Result<Vec<SocketAddr>>;
type LookupFunction = dyn Fn(&str) -> Answer + Send + Sync;

#[derive(Clone)]
pub(super) struct Resolver {
    look_up: Arc<LookupFunction>,
    entries: Arc<Mutex<BTreeMap<String, Entry>>>,
}

#[derive(Default)]
struct Entry {
    /// The result of the last successful lookup.
    addresses: Option<Vec<SocketAddr>>,
    /// The callers that wait for the running lookup, if there is one.
    waiters: Option<Vec<oneshot::Sender<Answer>>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(|address| Ok(address.to_socket_addrs()?.collect()))
    }
}

impl Resolver {
    pub(super) fn new(look_up: impl Fn(&str) -> Answer + Send + Sync + 'static) -> Self {
        Self { look_up: Arc::new(look_up), entries: Arc::default() }
    }

    /// The first lookup of a name is limited only by the timeouts of the system's resolver.
    pub(super) async fn resolve_address(&self, address: &str) -> Answer {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let (sender, receiver) = oneshot::channel();
        let answer = async { receiver.await.map_err(io::Error::other)? };
        let Some(previous) = self.start_lookup(address, sender)? else { return answer.await };
        match tokio::time::timeout(REFRESH_TIMEOUT, answer).await {
            Ok(Ok(addresses)) => Ok(addresses),
            _ => Ok(previous),
        }
    }

    /// Joins any running lookup of `address`, and returns the previous answer.
    fn start_lookup(
        &self,
        address: &str,
        waiter: oneshot::Sender<Answer>,
    ) -> io::Result<Option<Vec<SocketAddr>>> {
        let mut entries = self.entries.lock();
        let entry = entries.entry(address.to_owned()).or_default();
        if entry.waiters.is_none() {
            let (resolver, address) = (self.clone(), address.to_owned());
            // In Tokio's blocking pool, slow lookups would delay disk I/O and the runtime's shutdown.
            spawn_thread("piecelog-lookup", move || resolver.run_lookup(&address))?;
        }
        entry.waiters.get_or_insert_default().push(waiter);
        Ok(entry.addresses.clone())
    }

    fn run_lookup(&self, address: &str) {
        let answer = (self.look_up)(address).map_err(|error| error.to_string());
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(address).expect("entries are never removed");
        if let Ok(addresses) = &answer {
            entry.addresses = Some(addresses.clone());
        }
        for waiter in entry.waiters.take().unwrap_or_default() {
            let _ = waiter.send(answer.clone().map_err(io::Error::other));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    const NAME: &str = "node.test:1";

    #[tokio::test]
    async fn the_previous_answer_replaces_a_slow_or_failed_lookup_until_a_new_one_arrives() {
        let (answers, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| receiver.lock().recv().map_err(io::Error::other)?);
        let finish_lookup = async |answer| {
            let (sender, receiver) = oneshot::channel();
            resolver.start_lookup(NAME, sender).unwrap();
            answers.send(answer).unwrap();
            receiver.await.unwrap()
        };
        let [first, second] = [1, 2].map(|host| vec![SocketAddr::from(([127, 0, 0, host], 1))]);

        let error = finish_lookup(Err(io::Error::other("unknown name"))).await.unwrap_err();
        assert_eq!(error.to_string(), "unknown name");
        finish_lookup(Ok(first.clone())).await.unwrap();
        assert_eq!(resolver.resolve_address(NAME).await.unwrap(), first);
        finish_lookup(Err(io::ErrorKind::TimedOut.into())).await.unwrap_err();
        assert_eq!(resolver.resolve_address(NAME).await.unwrap(), first);
        finish_lookup(Ok(second.clone())).await.unwrap();
        assert_eq!(resolver.resolve_address(NAME).await.unwrap(), second);
        drop(answers);
        assert_eq!(resolver.resolve_address(NAME).await.unwrap(), second);
    }
}
