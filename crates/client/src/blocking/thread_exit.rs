//! Supports calls from exit handlers, which glibc runs after the thread-local destructors.

use std::{panic, thread};

use piecelog_runtime::library_threads::{create_builder, run_with_blocked_signals};
use tokio::runtime::Handle;

struct AssertSend<T>(T);

// SAFETY: The value's own thread is blocked while the other thread has it, so nothing is accessed
// concurrently, and that thread's thread-local data has already been destroyed.
unsafe impl<T> Send for AssertSend<T> {}

impl<T> AssertSend<T> {
    fn into_inner(self) -> T {
        self.0
    }
}

/// Runs `operation`, on a new thread if Tokio's thread-local data of this one has been destroyed.
pub(super) fn run_with_thread_locals<T>(operation: impl FnOnce() -> T) -> T {
    if !Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed()) {
        return operation();
    }
    let operation = AssertSend(operation);
    let run = || AssertSend(operation.into_inner()());
    let result = thread::scope(|scope| {
        let thread =
            run_with_blocked_signals(|| create_builder("piecelog").spawn_scoped(scope, run));
        thread.expect("a call from an exit handler needs a new thread").join()
    });
    result.unwrap_or_else(|payload| panic::resume_unwind(payload)).into_inner()
}
