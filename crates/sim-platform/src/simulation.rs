//! The single-threaded runtime with virtual time in which machines run.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use tokio::runtime::{Builder, RngSeed, UnhandledPanic};
use tokio::time::Instant;

use crate::{Machine, Random, SimulatedNetwork};

thread_local! {
    static START_TIME: Cell<Option<Instant>> = const { Cell::new(None) };
    pub(crate) static RUNNING_HOST: RefCell<Option<Arc<str>>> = const { RefCell::new(None) };
}

/// Returns the virtual time and the machine whose task is running, for labeling log output.
pub fn describe_current_task() -> String {
    let seconds = START_TIME.get().map_or(0.0, |time| time.elapsed().as_secs_f64());
    RUNNING_HOST.with_borrow(|host| format!("{seconds:8.3} {:9}", host.as_deref().unwrap_or("-")))
}

#[derive(Clone)]
pub struct Simulation {
    pub random: Random,
    pub network: SimulatedNetwork,
    pub start_time: Instant,
}

impl Simulation {
    /// Runs `scenario` to completion. A panic in any task becomes a panic of this call.
    pub fn run<T>(seed: u64, scenario: impl AsyncFnOnce(Self) -> T) -> T {
        let runtime = Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
            .unhandled_panic(UnhandledPanic::ShutdownRuntime)
            .build()
            .expect("a runtime without I/O needs no system resources");
        runtime.block_on(async {
            START_TIME.set(Some(Instant::now()));
            let random = Random::new(seed);
            let network = SimulatedNetwork::new(random.clone());
            scenario(Self { random, network, start_time: Instant::now() }).await
        })
    }

    /// Returns a machine with an empty disk, whose addresses have the form `host:port`.
    pub fn add_machine(&self, host: &str) -> Machine {
        Machine::new(self.clone(), host.into())
    }
}
