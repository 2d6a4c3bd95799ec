//! Durable `O_DIRECT` writes through io_uring.
//!
//! A buffered write and its fdatasync wake a thread four times in sequence. Here a kernel thread
//! issues the write and the cache flush, and wakes only the thread that takes the result. Each event
//! loop has its own ring, so that thread is the one that submitted the write.

use std::cell::RefCell;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use bytes::{Buf, Bytes};
use io_uring::{IoUring, opcode, squeue, types};
use parking_lot::Mutex;
use rustix::fs::OFlags;
use rustix::io::{Errno, ReadWriteFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{OnceCell, oneshot};

use crate::event_loop::get_current_index;

const BLOCK_BYTES: usize = 4096;
/// The data is copied on the calling thread, which a larger write would occupy for too long.
const MAX_WRITE_BYTES: usize = 1 << 20;
/// Each segment writer has one write in flight, so this suffices for hundreds of disks.
const RING_ENTRY_COUNT: u32 = 512;
const SUBMISSION_RETRY_DELAY: Duration = Duration::from_millis(1);

thread_local! {
    /// The ring of an event loop, from its first direct write on.
    static LOOP_RING: RefCell<Option<Arc<WriteRing>>> = const { RefCell::new(None) };
}

/// Returns `None` on the pool, or if the process has no file descriptor or memory for a ring.
fn get_loop_ring() -> Option<Arc<WriteRing>> {
    get_current_index()?;
    LOOP_RING.with_borrow_mut(|loop_ring| {
        if loop_ring.is_none() {
            let (ring, completion_task) = WriteRing::create().ok()?;
            tokio::spawn(completion_task);
            *loop_ring = Some(ring);
        }
        loop_ring.clone()
    })
}

/// Performs the direct writes of one open file.
pub(super) struct DirectWriter {
    /// The ring of the pool.
    ring: Arc<WriteRing>,
    /// Holds `None` if the file system does not support `O_DIRECT`.
    direct_file: OnceCell<Option<Arc<fs::File>>>,
}

impl DirectWriter {
    pub(super) fn new(ring: Arc<WriteRing>) -> Self {
        Self { ring, direct_file: OnceCell::new() }
    }

    /// Writes `buffers` durably, or returns false if they need a buffered write.
    pub(super) async fn try_write(
        &self,
        file: &Arc<fs::File>,
        offset: u64,
        buffers: &[Bytes],
    ) -> io::Result<bool> {
        let length: usize = buffers.iter().map(Bytes::len).sum();
        if length > MAX_WRITE_BYTES || !(offset as usize | length).is_multiple_of(BLOCK_BYTES) {
            return Ok(false);
        }
        let open_file = async || {
            let file = file.clone();
            super::file_system::run_system_call(move || reopen_direct(&file)).await.ok()
        };
        let Some(file) = self.direct_file.get_or_init(open_file).await else { return Ok(false) };
        let ring = get_loop_ring().unwrap_or_else(|| self.ring.clone());
        match ring.write_buffers(file, offset, buffers).await {
            // The disk has larger blocks, or the kernel lacks the operation. Nothing was written.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(false),
            // The kernel could not start its thread, because of RLIMIT_NPROC or a cgroup's `pids.max`.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::CANCELED) => Ok(false),
            result => result.map(|()| true),
        }
    }
}

pub(super) struct WriteRing {
    ring: AsyncFd<IoUring>,
    submission_lock: Mutex<()>,
}

/// Owns what the kernel uses until the write completes, even if its caller is cancelled.
struct PendingWrite {
    file: Arc<fs::File>,
    data: Bytes,
    result_sender: oneshot::Sender<i32>,
}

impl WriteRing {
    /// Also returns the task that completes the writes. It fails where the kernel or a seccomp
    /// filter refuses io_uring.
    pub(super) fn create() -> io::Result<(Arc<Self>, impl Future<Output = ()>)> {
        let mut ring = IoUring::new(RING_ENTRY_COUNT)?;
        check_submission(&mut ring)?;
        // SAFETY: `IoUring` owns its descriptor, and keeps it open and unchanged until it is dropped.
        let ring = unsafe { AsyncFd::register_with_interest(ring, Interest::READABLE) }?;
        let ring = Arc::new(Self { ring, submission_lock: Mutex::new(()) });
        Ok((ring.clone(), ring.complete_writes()))
    }

    /// Durably writes `buffers` to a file from [`reopen_direct`]. `offset` and their total length
    /// must be multiples of [`BLOCK_BYTES`].
    async fn write_buffers(
        &self,
        file: &Arc<fs::File>,
        mut offset: u64,
        buffers: &[Bytes],
    ) -> io::Result<()> {
        let mut data = copy_to_aligned_buffer(buffers);
        while !data.is_empty() {
            let (result_sender, result) = oneshot::channel();
            let write = PendingWrite { file: file.clone(), data: data.clone(), result_sender };
            let mut unqueued_write = Some(Box::new(write));
            loop {
                unqueued_write = unqueued_write.and_then(|write| self.queue_write(write, offset));
                // After `check_submission`, this fails only while the kernel lacks memory, and the
                // entries stay queued.
                if self.ring.get_ref().submit().is_ok() && unqueued_write.is_none() {
                    break;
                }
                tokio::time::sleep(SUBMISSION_RETRY_DELAY).await;
            }
            let byte_count = match result.await.map_err(io::Error::other)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                code @ ..0 => return Err(io::Error::from_raw_os_error(-code)),
                byte_count => byte_count as usize,
            };
            data.advance(byte_count);
            offset += byte_count as u64;
        }
        Ok(())
    }

    /// Returns `write` if the submission queue is full.
    fn queue_write(&self, write: Box<PendingWrite>, offset: u64) -> Option<Box<PendingWrite>> {
        let _guard = self.submission_lock.lock();
        // SAFETY: `submission_lock` is held for as long as the queue is borrowed.
        let mut queue = unsafe { self.ring.get_ref().submission_shared() };
        if queue.is_full() {
            return Some(write);
        }
        let descriptor = types::Fd(write.file.as_raw_fd());
        let entry = opcode::Write::new(descriptor, write.data.as_ptr(), write.data.len() as u32)
            .offset(offset)
            .rw_flags(ReadWriteFlags::DSYNC.bits() as _)
            .build()
            // Otherwise the submitting thread updates the modification time, which waits for ext4's journal.
            .flags(squeue::Flags::ASYNC)
            .user_data(Box::into_raw(write) as u64);
        // SAFETY: The leaked `PendingWrite` keeps the file and the data until the completion.
        unsafe { queue.push(&entry) }.expect("the submission queue is not full");
        None
    }

    async fn complete_writes(self: Arc<Self>) {
        while let Ok(mut readiness) = self.ring.readable().await {
            readiness.clear_ready();
            // SAFETY: This task is the only user of the completion queue.
            for entry in unsafe { self.ring.get_ref().completion_shared() } {
                // SAFETY: `queue_write` leaked this box, and each write completes once.
                let write = unsafe { Box::from_raw(entry.user_data() as *mut PendingWrite) };
                write.result_sender.send(entry.result()).ok();
            }
        }
    }
}

/// Performs an empty operation, because a seccomp filter may allow only the creation of a ring.
fn check_submission(ring: &mut IoUring) -> io::Result<()> {
    // SAFETY: The operation refers to no memory and no descriptor.
    unsafe { ring.submission().push(&opcode::Nop::new().build()) }.map_err(io::Error::other)?;
    ring.submit_and_wait(1)?;
    match ring.completion().next().map(|entry| entry.result()) {
        Some(0) => Ok(()),
        result => Err(io::Error::other(format!("an empty operation has the result {result:?}"))),
    }
}

/// Opens `file` again with `O_DIRECT`, and locks it.
///
/// A write can outlive a killed process. It keeps the file open, so the lock ends only after it.
fn reopen_direct(file: &fs::File) -> io::Result<Arc<fs::File>> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let flags = OFlags::DIRECT.bits() as i32;
    let file = fs::OpenOptions::new().write(true).custom_flags(flags).open(path)?;
    file.try_lock()?;
    Ok(Arc::new(file))
}

fn copy_to_aligned_buffer(buffers: &[Bytes]) -> Bytes {
    let length: usize = buffers.iter().map(Bytes::len).sum();
    let mut copy = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
    let start = copy.as_ptr().align_offset(BLOCK_BYTES);
    copy.resize(start, 0);
    buffers.iter().for_each(|buffer| copy.extend_from_slice(buffer));
    Bytes::from(copy).slice(start..)
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use super::*;
    use crate::{OpenMode, run_node_runtime};

    /// This test passes trivially without I/O accounting, or without a block device.
    #[test]
    fn the_submitting_thread_does_not_perform_a_direct_write() {
        let read_written_bytes = || {
            let counters = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counters.lines().find(|line| line.starts_with("write_bytes")).map(str::to_owned)
        };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        run_node_runtime(NonZero::<usize>::MIN, 1, async |environment| {
            let file = environment.file_system().open_file(&path, OpenMode::Create).await.unwrap();
            let expected = read_written_bytes();
            for _ in 0..3 {
                file.write_direct_at(0, vec![vec![1; BLOCK_BYTES].into()]).await.unwrap();
            }
            assert_eq!(read_written_bytes(), expected);
        })
        .unwrap();
    }

    #[test]
    fn a_write_on_an_event_loop_completes_while_the_pool_is_blocked() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        run_node_runtime(NonZero::<usize>::MIN, 1, async |environment| {
            let file = environment.file_system().open_file(&path, OpenMode::Create).await.unwrap();
            let (start_sender, start) = oneshot::channel();
            let (result_sender, result) = std::sync::mpsc::channel();
            let blocked_task = environment.spawn(async move {
                start_sender.send(()).unwrap();
                result.recv_timeout(Duration::from_secs(30))
            });
            let _writer = environment.spawn_on_event_loop(0, async move {
                start.await.unwrap();
                let write = file.write_direct_at(0, vec![vec![1; BLOCK_BYTES].into()]);
                result_sender.send(write.await).unwrap();
            });
            blocked_task.await.expect("the write needs no task of the pool").unwrap();
        })
        .unwrap();
        assert_eq!(fs::read(&path).unwrap(), [1; BLOCK_BYTES]);
    }

    #[test]
    fn a_read_sees_a_direct_write_over_cached_data() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        run_node_runtime(NonZero::<usize>::MIN, 1, async |environment| {
            let open_file = || environment.file_system().open_file(&path, OpenMode::Create);
            let (writer, reader) = (open_file().await.unwrap(), open_file().await.unwrap());
            let mut expected = vec![0; 3 * BLOCK_BYTES];
            writer.write_at(0, vec![expected.clone().into()]).await.unwrap();
            // An overwrite, an unaligned write, and a write that extends the file.
            for (value, start, end) in [(1, 4096, 8192), (2, 100, 5000), (3, 8192, 20_480)] {
                let buffers = vec![vec![value; 7].into(), vec![value; end - start - 7].into()];
                writer.write_direct_at(start as u64, buffers).await.unwrap();
                expected.resize(expected.len().max(end), 0);
                expected[start..end].fill(value);
                assert_eq!(reader.read_at(0, 1 << 16).await.unwrap(), expected);
            }
            drop(writer);
            reader.wait_for_direct_writer().await.unwrap();
        })
        .unwrap();
    }
}
