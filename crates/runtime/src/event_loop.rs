//! Event loops: threads that each own some connections and run their requests to completion.
//!
//! The last loop of a process is reserved for consensus. The others serve requests, and only as
//! many of them are active as the load needs, because one busy loop forms larger batches and wakes
//! less often than several idle ones. All other tasks run on a shared pool.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use crate::{Environment, Task};

thread_local! {
    static CURRENT_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    static PACED_REQUEST_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Records that a request of the calling loop waits for those of other clients anyway. While most
/// requests do, the loop wakes only every 0.5 ms, and receives several of them at a time.
pub fn record_paced_request() {
    PACED_REQUEST_COUNT.set(PACED_REQUEST_COUNT.get() + 1);
}

pub(crate) fn take_paced_request_count() -> u64 {
    PACED_REQUEST_COUNT.take()
}

pub(crate) fn get_current_index() -> Option<usize> {
    CURRENT_INDEX.get()
}

/// Labels the polls of `future`, because a simulated process runs all of its loops on one thread.
pub(crate) fn label_polls<F: Future>(index: usize, future: F) -> impl Future<Output = F::Output> {
    let mut future = Box::pin(future);
    poll_fn(move |context| {
        let previous_index = CURRENT_INDEX.replace(Some(index));
        let result = future.as_mut().poll(context);
        CURRENT_INDEX.set(previous_index);
        result
    })
}

impl Environment {
    /// Returns the event loop of the calling task, or `None` on the pool.
    pub fn get_event_loop_index(&self) -> Option<usize> {
        get_current_index()
    }

    pub fn get_consensus_loop_index(&self) -> usize {
        self.count_event_loops() - 1
    }

    /// Runs `future` on the event loop of the calling task, or else like [`Self::spawn`].
    pub fn spawn_local<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        match get_current_index() {
            Some(index) => self.spawn_on_event_loop(index, future),
            None => self.spawn(future),
        }
    }

    /// Runs `future` on an active request loop, and moves it between two polls when their number
    /// changes. Futures with consecutive values of `key` get different loops.
    pub async fn run_on_request_loops<F>(&self, key: u64, mut future: Pin<Box<F>>) -> F::Output
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        loop {
            let environment = self.clone();
            let select_index =
                move || (key % environment.count_active_request_loops() as u64) as usize;
            let index = select_index();
            let run_until_moved = async move {
                let poll_future = poll_fn(|context| match select_index() == index {
                    true => future.as_mut().poll(context).map(Some),
                    false => Poll::Ready(None),
                });
                poll_future.await.ok_or(future)
            };
            match self.spawn_on_event_loop(index, run_until_moved).await {
                Ok(output) => return output,
                Err(moved_future) => future = moved_future,
            }
        }
    }
}
