//! Limits the threads that run the costly queries of a node, and shares them between files.

use piecelog_proto::FileId;
use tokio::sync::Semaphore;

const MAX_THREAD_COUNT: usize = 4;
/// Files with the same ID modulo this number share a queue.
const CLIENT_QUEUE_COUNT: usize = 251;

/// Only the first queries of each queue wait for a thread, so a long queue does not delay the others.
pub(super) struct QueryThreads {
    threads: Semaphore,
    client_queues: [Semaphore; CLIENT_QUEUE_COUNT],
    /// Compaction must not wait behind the reads that it would make cheap.
    node_queue: Semaphore,
}

impl Default for QueryThreads {
    fn default() -> Self {
        let create_semaphore = || Semaphore::new(MAX_THREAD_COUNT);
        let client_queues = std::array::from_fn(|_| create_semaphore());
        Self { threads: create_semaphore(), client_queues, node_queue: create_semaphore() }
    }
}

impl QueryThreads {
    /// The caller may use a thread until it drops the result.
    pub async fn acquire_thread(&self, file: FileId, is_from_node: bool) -> impl Send {
        let client_queue = &self.client_queues[file.0 as usize % CLIENT_QUEUE_COUNT];
        let queue = if is_from_node { &self.node_queue } else { client_queue };
        (queue.acquire().await, self.threads.acquire().await)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test]
    async fn compaction_and_other_files_pass_the_readers_of_a_hot_file() {
        let (threads, order) = (QueryThreads::default(), Mutex::new(Vec::new()));
        let run_query = async |query @ (file, is_from_node)| {
            let _thread = threads.acquire_thread(FileId(file), is_from_node).await;
            order.lock().push(query);
            tokio::task::yield_now().await;
        };
        let late_queries = [(1, true), (2, false)];
        join_all([(1, false); 24].into_iter().chain(late_queries).map(run_query)).await;
        let first_queries = &order.lock()[..2 * MAX_THREAD_COUNT];
        assert!(late_queries.iter().all(|query| first_queries.contains(query)));
    }
}
