//! Limits the bytes that one kind of request has in memory.

use tokio::sync::{Semaphore, SemaphorePermit};

pub struct ByteBudget {
    permits: Semaphore,
    max_bytes: u32,
}

impl ByteBudget {
    pub fn new(max_bytes: u32) -> Self {
        Self { permits: Semaphore::new(max_bytes as usize), max_bytes }
    }

    /// A `byte_count` above the limit waits for the whole budget.
    pub async fn acquire_bytes(&self, byte_count: usize) -> SemaphorePermit<'_> {
        let permit_count = byte_count.min(self.max_bytes as usize) as u32;
        self.permits.acquire_many(permit_count).await.expect("the semaphore is never closed")
    }
}
