//! Lets a call from a signal handler continue the calls that the handler has interrupted.
//!
//! An interrupted call may hold something that the handler's call needs, such as the right to open
//! a lease.

use std::cell::Cell;
use std::mem;
use std::ptr::NonNull;
use std::task::Context;

use super::executor::Executor;

/// Polls those of the thread's suspended calls that belong to the given executor.
type PollFunction<'a> = dyn FnMut(&Executor, &mut Context<'_>) + 'a;

thread_local! {
    static POLL_FUNCTION: Cell<Option<NonNull<PollFunction<'static>>>> = const { Cell::new(None) };
}

/// Restores the previous [`POLL_FUNCTION`] when it is dropped.
struct Restoration(Option<NonNull<PollFunction<'static>>>);

impl Drop for Restoration {
    fn drop(&mut self) {
        POLL_FUNCTION.set(self.0);
    }
}

impl Restoration {
    fn poll_previous(&self, executor: &Executor, context: &mut Context<'_>) {
        if let Some(mut function) = self.0 {
            // SAFETY: The function belongs to a `run_while_suspended` further up this thread's
            // stack. It is absent from `POLL_FUNCTION` while `self` exists, so no call overlaps.
            unsafe { function.as_mut()(executor, context) };
        }
    }
}

/// Runs `handler`, during which [`poll_suspended_calls`] also runs `poll_call`.
pub(super) fn run_while_suspended<T>(
    mut poll_call: impl FnMut(&Executor, &mut Context<'_>),
    handler: impl FnOnce() -> T,
) -> T {
    let outer = Restoration(POLL_FUNCTION.take());
    let mut poll_all = |executor: &Executor, context: &mut Context<'_>| {
        outer.poll_previous(executor, context);
        poll_call(executor, context);
    };
    // SAFETY: Only the lifetime changes, and `outer` removes the pointer before this returns.
    let function = unsafe {
        mem::transmute::<NonNull<PollFunction<'_>>, NonNull<PollFunction<'static>>>(NonNull::from(
            &mut poll_all,
        ))
    };
    POLL_FUNCTION.set(Some(function));
    handler()
}

pub(super) fn poll_suspended_calls(executor: &Executor, context: &mut Context<'_>) {
    Restoration(POLL_FUNCTION.take()).poll_previous(executor, context);
}
