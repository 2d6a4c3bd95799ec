//! The read lock of a replica's state.
//!
//! A second read lock on one thread deadlocks only if the applier waits in between, which takes
//! heavy load and never happens in the simulator. It is therefore asserted against.

use std::cell::Cell;
use std::ops::Deref;

use parking_lot::{RwLock, RwLockReadGuard};

thread_local! {
    static HAS_GUARD: Cell<bool> = const { Cell::new(false) };
}

/// A thread holds at most one at a time.
pub struct StateGuard<'a, S>(RwLockReadGuard<'a, S>);

impl<'a, S> StateGuard<'a, S> {
    pub(crate) fn acquire(state: &'a RwLock<S>) -> Self {
        let has_guard = HAS_GUARD.replace(true);
        debug_assert!(!has_guard, "this thread already holds the state lock of a replica");
        Self(state.read())
    }
}

impl<S> Deref for StateGuard<'_, S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.0
    }
}

impl<S> Drop for StateGuard<'_, S> {
    fn drop(&mut self) {
        HAS_GUARD.set(false);
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "already holds"]
    fn a_recursive_read_lock_is_detected_without_a_writer() {
        let state = RwLock::new(());
        let _guards = [StateGuard::acquire(&state), StateGuard::acquire(&state)];
    }
}
