//! The frames that wait to be written to one connection.
//!
//! Bulk frames and all others have separate FIFO queues, which take turns. A small frame therefore
//! waits for at most one batch of bulk data, and neither class can starve the other.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;

use piecelog_runtime::sync::Mutex;

use crate::frame::OutboundFrame;

/// The writer takes frames of each class until it has this many bytes. The rest can be withdrawn.
const WRITE_BATCH_BYTES: usize = 256 << 10;
/// A call or response with a payload of this size is bulk. It is a shard of a 256 KiB piece.
const MIN_BULK_PAYLOAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct SendQueue {
    state: Mutex<State>,
    /// The length of all frames. It changes only while `state` is locked.
    byte_count: AtomicUsize,
}

#[derive(Default)]
struct State {
    /// Indexed by [`get_class_index`].
    classes: [FrameQueue; 2],
    /// Set while the writer waits for a frame.
    writer: Option<Waker>,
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
        let writer = self.update_state(|state| {
            let queue = &mut state.classes[get_class_index(&frame)];
            queue.byte_count += frame.length;
            queue.frames.push_back(frame);
            state.writer.take()
        });
        writer.into_iter().for_each(Waker::wake);
    }

    /// Removes the frame of `call_id`, and returns whether it was still waiting.
    pub(crate) fn withdraw_frame(&self, call_id: u64) -> bool {
        self.update_state(|state| {
            state.classes.iter_mut().any(|queue| {
                let index = queue.frames.iter().position(|frame| frame.call_id == call_id);
                index.and_then(|index| queue.remove_frame(index)).is_some()
            })
        })
    }

    pub(crate) fn withdraw_all_frames(&self) -> impl Iterator<Item = OutboundFrame> {
        self.update_state(std::mem::take).classes.into_iter().flat_map(|queue| queue.frames)
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.byte_count.load(Ordering::Relaxed)
    }

    /// Returns the number of queued bytes in the class of `frame`.
    pub(crate) fn count_class_bytes(&self, frame: &OutboundFrame) -> usize {
        self.state.lock().classes[get_class_index(frame)].byte_count
    }

    /// Passes on the frames for one system call. If there is none, the next one wakes `writer`.
    pub(crate) fn take_batch(&self, writer: &Waker, mut take_frame: impl FnMut(OutboundFrame)) {
        self.update_state(|state| {
            let is_waiting = state.writer.as_ref().is_some_and(|waker| waker.will_wake(writer));
            if self.count_bytes() == 0 && !is_waiting {
                state.writer = Some(writer.clone());
            }
            for queue in &mut state.classes {
                let remaining_bytes = queue.byte_count.saturating_sub(WRITE_BATCH_BYTES);
                while queue.byte_count > remaining_bytes {
                    take_frame(
                        queue.remove_frame(0).expect("byte_count is the length of the frames"),
                    );
                }
            }
        });
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state);
        let byte_count = state.classes.iter().map(|queue| queue.byte_count).sum();
        self.byte_count.store(byte_count, Ordering::Relaxed);
        result
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::frame::FrameHeader;

    fn build_frame(call_id: u64, payload_bytes: usize) -> OutboundFrame {
        let header = FrameHeader { call_id, ..FrameHeader::default() };
        OutboundFrame::encode(header, &(), Bytes::from(vec![0; payload_bytes]).into()).unwrap()
    }

    /// Queues a frame for each `(call_id, payload_bytes)`, and returns them in the order of sending.
    fn order_frames(frames: &[(u64, usize)]) -> Vec<(u64, usize)> {
        let (queue, mut batches) = (SendQueue::default(), Vec::new());
        frames.iter().for_each(|&(call_id, length)| queue.push_frame(build_frame(call_id, length)));
        while queue.count_bytes() > 0 {
            queue.take_batch(Waker::noop(), |frame| batches.push(frame));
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
}
