//! The frames that wait to be written to one connection.
//!
//! Bulk frames and all others have separate FIFO queues, which take turns. A small frame therefore
//! waits for at most one batch of bulk data, and neither class can starve the other.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;

use piecelog_runtime::sync::Mutex;
use tokio::sync::Notify;

use crate::frame::OutboundFrame;
use crate::shared_stream::SharedStream;

/// The writer takes frames of each class until it has this many bytes. The rest can be withdrawn.
const WRITE_BATCH_BYTES: usize = 256 << 10;
/// A call or response with a payload of this size is bulk. It is a shard of a 256 KiB piece.
const MIN_BULK_PAYLOAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct SendQueue {
    /// Indexed by [`get_class_index`].
    classes: Mutex<[FrameQueue; 2]>,
    frame_added: Notify,
    batch_written: Notify,
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<OutboundFrame>,
    byte_count: usize,
}

impl FrameQueue {
    fn remove_frame(&mut self, index: usize) -> Option<OutboundFrame> {
        self.frames.remove(index).inspect(|frame| self.byte_count -= frame.length)
    }
}

/// Notifications are never bulk, because Raft repeats its messages if they arrive out of order.
fn is_bulk(frame: &OutboundFrame) -> bool {
    frame.call_id != 0 && frame.length - frame.header_and_body.len() >= MIN_BULK_PAYLOAD_BYTES
}

fn get_class_index(frame: &OutboundFrame) -> usize {
    is_bulk(frame).into()
}

impl SendQueue {
    pub(crate) fn push_frame(&self, frame: OutboundFrame) {
        let mut classes = self.classes.lock();
        let queue = &mut classes[get_class_index(&frame)];
        queue.byte_count += frame.length;
        queue.frames.push_back(frame);
        let was_empty = queue.frames.len() == 1;
        drop(classes);
        if was_empty {
            self.frame_added.notify_one();
        }
    }

    /// Removes the frame of `call_id`, and returns whether it was still waiting.
    pub(crate) fn withdraw_frame(&self, call_id: u64) -> bool {
        self.classes.lock().iter_mut().any(|queue| {
            let index = queue.frames.iter().position(|frame| frame.call_id == call_id);
            index.and_then(|index| queue.remove_frame(index)).is_some()
        })
    }

    pub(crate) fn withdraw_all_frames(&self) -> impl Iterator<Item = OutboundFrame> {
        std::mem::take(&mut *self.classes.lock()).into_iter().flat_map(|queue| queue.frames)
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.classes.lock().iter().map(|queue| queue.byte_count).sum()
    }

    /// Returns the number of queued bytes in the class of `frame`.
    pub(crate) fn count_class_bytes(&self, frame: &OutboundFrame) -> usize {
        self.classes.lock()[get_class_index(frame)].byte_count
    }

    /// Waits until at most `max_bytes` are queued. Only one task may wait at a time.
    pub(crate) async fn wait_for_capacity(&self, max_bytes: usize) {
        while self.count_bytes() > max_bytes {
            self.batch_written.notified().await;
        }
    }

    /// Writes frames as they arrive, with one system call for all that are waiting.
    pub(crate) async fn run_writer(&self, stream: &SharedStream) -> io::Result<Infallible> {
        let mut batch = Vec::new();
        loop {
            self.take_batch(&mut batch);
            if batch.is_empty() {
                self.frame_added.notified().await;
                continue;
            }
            stream.write_frames(&batch).await?;
            let has_bulk_frame = batch.last().is_some_and(is_bulk);
            batch.clear();
            self.batch_written.notify_one();
            if has_bulk_frame {
                // A fast socket never blocks, and this thread may have to produce a small frame.
                tokio::task::yield_now().await;
            }
        }
    }

    fn take_batch(&self, batch: &mut Vec<OutboundFrame>) {
        for queue in &mut *self.classes.lock() {
            let remaining_bytes = queue.byte_count.saturating_sub(WRITE_BATCH_BYTES);
            while queue.byte_count > remaining_bytes {
                batch.push(queue.remove_frame(0).expect("byte_count is the length of the frames"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::frame::{FrameHeader, MAX_FRAME_BYTES, read_frame};

    fn build_frame(call_id: u64, payload_bytes: usize) -> OutboundFrame {
        let header = FrameHeader { call_id, ..FrameHeader::default() };
        OutboundFrame::encode(header, &(), Bytes::from(vec![0; payload_bytes]).into()).unwrap()
    }

    /// Queues a frame for each `(call_id, payload_bytes)`, and returns them in the order of sending.
    fn order_frames(frames: &[(u64, usize)]) -> Vec<(u64, usize)> {
        let (queue, mut batches) = (SendQueue::default(), Vec::new());
        frames.iter().for_each(|&(call_id, length)| queue.push_frame(build_frame(call_id, length)));
        while queue.count_bytes() > 0 {
            queue.take_batch(&mut batches);
        }
        batches
            .iter()
            .map(|frame| (frame.call_id, frame.length - frame.header_and_body.len()))
            .collect()
    }

    #[test]
    fn small_frames_pass_bulk_frames_without_starving_them() {
        let bulk_frames = (1..=2).map(|call_id| (call_id, 1 << 20));
        let frames = Vec::from_iter(bulk_frames.chain((3..=10).map(|call_id| (call_id, 40_000))));
        let call_ids = Vec::from_iter(order_frames(&frames).iter().map(|frame| frame.0));
        assert_eq!(call_ids, [3, 4, 5, 6, 7, 8, 9, 1, 10, 2]);
    }

    #[test]
    fn notifications_keep_their_order() {
        let frames = [(0, 1 << 20), (0, 1 << 19), (0, 0)];
        assert_eq!(order_frames(&frames), frames);
    }

    #[tokio::test]
    async fn a_frame_from_the_same_thread_passes_bulk_frames_on_a_socket_that_never_blocks() {
        let (sender, mut receiver) = tokio::io::duplex(8 << 20);
        let (queue, stream) = (SendQueue::default(), SharedStream::new(Box::new(sender)));
        (1..=3).for_each(|call_id| queue.push_frame(build_frame(call_id, 1 << 20)));
        let check_order = async {
            queue.push_frame(build_frame(4, 100));
            for expected in [1, 4, 2, 3] {
                let frame = read_frame(&mut receiver, MAX_FRAME_BYTES).await.unwrap();
                assert_eq!(frame.header.call_id, expected);
            }
        };
        tokio::select! {
            biased;
            Err(error) = queue.run_writer(&stream) => panic!("{error}"),
            () = check_order => {}
        }
    }
}
