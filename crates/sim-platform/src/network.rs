//! A simulated TCP network and its faults.

mod pipe;
mod socket;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;

use self::pipe::Pipe;
pub(crate) use self::socket::NetworkInterface;
use self::socket::Socket;
use crate::Random;

/// Faults of single messages on unencrypted streams.
#[derive(Clone, Copy)]
pub struct MessageFaults {
    /// If the bytes start with a whole message, returns its length and whether faults apply to it.
    pub inspect_message: fn(&[u8]) -> Option<(usize, bool)>,
    /// The probability that a message is dropped, duplicated, or delivered after later ones.
    pub fault_rate: f64,
}

/// Clones refer to the same network.
#[derive(Clone)]
pub struct SimulatedNetwork {
    random: Random,
    state: Arc<Mutex<State>>,
}

/// A sending host and a receiving host.
type Link = (Arc<str>, Arc<str>);

#[derive(Default)]
struct State {
    listeners: BTreeMap<String, mpsc::UnboundedSender<Socket>>,
    pipes: Vec<Weak<Mutex<Pipe>>>,
    blocked_links: BTreeSet<Link>,
    max_latency: Duration,
    added_latencies: BTreeMap<Arc<str>, Duration>,
    message_faults: Option<MessageFaults>,
    sent_byte_count: u64,
}

impl SimulatedNetwork {
    pub(crate) fn new(random: Random) -> Self {
        let state = State { max_latency: Duration::from_millis(2), ..State::default() };
        Self { random, state: Arc::new(Mutex::new(state)) }
    }

    /// Makes each transfer take a random time up to `max_latency`.
    pub fn set_max_latency(&self, max_latency: Duration) {
        self.state.lock().max_latency = max_latency;
    }

    /// Adds `latency` to every transfer from or to `host`.
    pub fn set_added_latency(&self, host: &str, latency: Duration) {
        self.state.lock().added_latencies.insert(host.into(), latency);
    }

    /// The first call must precede all traffic, so that message boundaries are known.
    pub fn set_message_faults(&self, faults: MessageFaults) {
        self.state.lock().message_faults = Some(faults);
    }

    /// While a link is blocked, what `sender` sends to `receiver` waits, as it does in TCP.
    pub fn set_link_blocked(&self, sender: &str, receiver: &str, is_blocked: bool) {
        let link = (sender.into(), receiver.into());
        self.update_pipes(|pipe| {
            if pipe.link == link {
                pipe.set_blocked(is_blocked);
            }
        });
        let blocked_links = &mut self.state.lock().blocked_links;
        if is_blocked {
            blocked_links.insert(link);
        } else {
            blocked_links.remove(&link);
        }
    }

    /// Fails every connection of `host` at both ends. Data in transit may or may not arrive.
    pub fn reset_connections(&self, host: &str) {
        self.update_pipes(|pipe| {
            if *pipe.link.0 == *host || *pipe.link.1 == *host {
                pipe.drop_data_in_transit(&self.random);
                pipe.close_sender();
                pipe.close_receiver();
            }
        });
    }

    /// Delays one direction of each connection by `delay`, with the given probability.
    pub fn stall_connections(&self, probability: f64, delay: Duration) {
        self.update_pipes(|pipe| {
            if self.random.sample_bool(probability) {
                pipe.stall_delivery(delay);
            }
        });
    }

    pub fn count_sent_bytes(&self) -> u64 {
        self.state.lock().sent_byte_count
    }

    fn update_pipes(&self, mut update: impl FnMut(&mut Pipe)) {
        self.state
            .lock()
            .pipes
            .retain(|pipe| pipe.upgrade().inspect(|pipe| update(&mut pipe.lock())).is_some());
    }

    fn create_pipe(&self, link: Link) -> Arc<Mutex<Pipe>> {
        let mut state = self.state.lock();
        let is_blocked = state.blocked_links.contains(&link);
        let pipe = Arc::new(Mutex::new(Pipe::new(link, is_blocked)));
        state.pipes.push(Arc::downgrade(&pipe));
        pipe
    }
}

impl State {
    fn sample_latency(&self, random: &Random, (sender, receiver): &Link) -> Duration {
        let added =
            [sender, receiver].into_iter().filter_map(|host| self.added_latencies.get(host));
        random.sample_latency(self.max_latency) + added.sum::<Duration>()
    }
}
