//! Reads watch channels without keeping their lock.

use tokio::sync::watch::Sender;

/// Returns a copy of the current value. The guard of `borrow` lives to the end of the caller's
/// statement, where a second `borrow` deadlocks with a waiting writer.
#[expect(clippy::disallowed_methods, reason = "the guard is released at once")]
pub fn read_watch<T: Clone>(sender: &Sender<T>) -> T {
    sender.borrow().clone()
}
