//! Tasks that alternate between I/O and long computations.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::Notify;

use crate::{Environment, Task};

thread_local! {
    /// Whether the thread polls a future of [`Environment::spawn_synchronous`].
    pub(crate) static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

#[derive(Default)]
struct Wakeups(Notify);

impl Wake for Wakeups {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Environment {
    /// Like [`Self::spawn_computation`], but the file operations of `future` block its thread, which
    /// saves two thread switches for each. They are therefore not concurrent, and no timeout within
    /// `future` interrupts them.
    pub fn spawn_synchronous<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_computation(async move {
            let mut future = pin!(future);
            let poll_future = |context: &mut Context<'_>| {
                MAY_BLOCK.set(true);
                let poll = future.as_mut().poll(context);
                MAY_BLOCK.set(false);
                poll
            };
            poll_fn(poll_future).await
        })
    }

    /// Like [`Self::spawn`], but polls `future` through [`Self::run_blocking`]. It may therefore
    /// compute for milliseconds without delaying other tasks, and each wakeup costs a thread switch.
    pub fn spawn_computation<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (environment, mut future) = (self.clone(), Box::pin(future));
        self.spawn(async move {
            let wakeups = Arc::<Wakeups>::default();
            loop {
                let waker = Waker::from(wakeups.clone());
                let poll_future =
                    move || (future.as_mut().poll(&mut Context::from_waker(&waker)), future);
                match environment.run_blocking(poll_future).await {
                    (Poll::Ready(output), _) => return output,
                    (Poll::Pending, pending_future) => future = pending_future,
                }
                wakeups.0.notified().await;
            }
        })
    }
}
