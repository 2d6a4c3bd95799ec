//! Reads the memory of a process, which needs the permission to trace it.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};

use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::caller::compat_calls::is_32_bit_thread;

/// The unread part of a list of buffers in the address space of a thread.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallerBuffers {
    thread_id: u32,
    /// The address and the length of each buffer.
    buffers: VecDeque<[usize; 2]>,
}

impl CallerBuffers {
    /// Each of `buffers` is an address and a length.
    pub(crate) fn new(thread_id: u32, buffers: &[[u64; 2]]) -> Self {
        let convert = |buffer: &[u64; 2]| buffer.map(|word| word as usize);
        Self { thread_id, buffers: buffers.iter().map(convert).collect() }
    }

    /// Returns the buffers of an array of `struct iovec`.
    pub(crate) async fn read_vector(thread_id: u32, address: u64, count: u64) -> io::Result<Self> {
        let word_count = 2 * count.min(libc::UIO_MAXIOV as u64);
        let words = match is_32_bit_thread(thread_id, address) {
            true => read_half_words(thread_id, address, word_count)
                .await?
                .into_iter()
                .map(u64::from)
                .collect(),
            false => read_words(thread_id, address, word_count).await?,
        };
        Ok(Self::new(thread_id, words.as_chunks().0))
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.buffers.iter().map(|&[_, length]| length as u64).fold(0, u64::saturating_add)
    }

    pub(crate) fn skip_bytes(&mut self, length: usize) {
        self.take_prefix(length);
    }

    /// Starts to read exactly the next `length` bytes.
    pub(crate) fn read_bytes(
        &mut self,
        length: usize,
    ) -> impl Future<Output = io::Result<Vec<u8>>> + use<> {
        let (thread_id, sources) = (Pid::from_raw(self.thread_id as i32), self.take_prefix(length));
        // The read can wait for a page fault, which this process may have to serve.
        let task = spawn_blocking(move || {
            let mut data = vec![0; length];
            if process_vm_readv(thread_id, &mut [IoSliceMut::new(&mut data)], &sources)? < length {
                return Err(io::Error::from_raw_os_error(libc::EFAULT));
            }
            Ok(data)
        });
        async { task.await? }
    }

    fn take_prefix(&mut self, mut length: usize) -> Vec<RemoteIoVec> {
        let mut prefix = Vec::new();
        while length > 0
            && let Some([base, len]) = self.buffers.pop_front()
        {
            prefix.push(RemoteIoVec { base, len: len.min(length) });
            if len > length {
                self.buffers.push_front([base + length, len - length]);
            }
            length = length.saturating_sub(len);
        }
        prefix
    }
}

pub(crate) async fn read_words(thread_id: u32, address: u64, count: u64) -> io::Result<Vec<u64>> {
    let mut buffers = CallerBuffers::new(thread_id, &[[address, 8 * count]]);
    let bytes = buffers.read_bytes(8 * count as usize).await?;
    Ok(bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect())
}

pub(crate) async fn read_half_words(
    thread_id: u32,
    address: u64,
    count: u64,
) -> io::Result<Vec<u32>> {
    let bytes = CallerBuffers::new(thread_id, &[[address, 4 * count]])
        .read_bytes(4 * count as usize)
        .await?;
    Ok(bytes.as_chunks().0.iter().copied().map(u32::from_ne_bytes).collect())
}
