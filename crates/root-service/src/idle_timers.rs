//! The leader's unreplicated record of how long each node or holder has sent no request.
//!
//! The controller advances the timers by one tick at a time. A leader that was paused therefore
//! does not count its own pause against others.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

#[derive(Default)]
pub(super) struct IdleTimers<K>(Mutex<BTreeMap<K, Duration>>);

impl<K: Copy + Ord> IdleTimers<K> {
    pub(super) fn set_idle_time(&self, key: K, idle_time: Duration) {
        self.0.lock().insert(key, idle_time);
    }

    pub(super) fn get_idle_time(&self, key: K) -> Duration {
        self.0.lock().get(&key).copied().unwrap_or_default()
    }

    pub(super) fn clear(&self) {
        self.0.lock().clear();
    }

    /// Adds `tick` to the timer of each `(key, initial idle time)`, drops all other timers, and
    /// returns the idle times.
    pub(super) fn advance(
        &self,
        keys: impl Iterator<Item = (K, Duration)>,
        tick: Duration,
    ) -> BTreeMap<K, Duration> {
        let mut timers = self.0.lock();
        *timers = keys
            .map(|(key, initial)| (key, *timers.get(&key).unwrap_or(&initial) + tick))
            .collect();
        timers.clone()
    }
}
