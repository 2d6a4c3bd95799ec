//! The one source of randomness in a simulation.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// Clones draw from the same sequence.
#[derive(Clone)]
pub struct Random(Arc<Mutex<SmallRng>>);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(SmallRng::seed_from_u64(seed))))
    }

    pub fn generate_bits(&self) -> u64 {
        self.0.lock().random()
    }

    pub fn sample_range<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().random_range(range)
    }

    pub fn sample_bool(&self, probability: f64) -> bool {
        self.0.lock().random_bool(probability)
    }

    /// Returns one element of `values`, which must not be empty.
    pub fn choose_value<T: Clone>(&self, values: &[T]) -> T {
        values[self.sample_range(0..values.len())].clone()
    }

    /// Returns whole milliseconds up to `max_latency`, mostly near zero.
    pub fn sample_latency(&self, max_latency: Duration) -> Duration {
        let fraction = self.sample_range(0.0..1.0_f64).powi(4);
        Duration::from_millis((fraction * (max_latency.as_millis() + 1) as f64) as u64)
    }
}
