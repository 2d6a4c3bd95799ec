//! Tasks that alternate between I/O and long computations.

use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use tokio::sync::Notify;

use crate::{Environment, Task};

#[derive(Default)]
struct Wakeups(Notify);

impl Wake for Wakeups {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Environment {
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
