//! The frames that wait to be written to one connection.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::frame::OutboundFrame;
use crate::shared_stream::SharedStream;

/// The writer takes waiting frames until it has this many bytes. The rest can still be withdrawn.
const WRITE_BATCH_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct SendQueue {
    state: Mutex<State>,
    frame_added: Notify,
    batch_written: Notify,
}

#[derive(Default)]
struct State {
    frames: VecDeque<OutboundFrame>,
    byte_count: usize,
}

impl SendQueue {
    pub(crate) fn push_frame(&self, frame: OutboundFrame) {
        let mut state = self.state.lock();
        state.byte_count += frame.length;
        state.frames.push_back(frame);
        let was_empty = state.frames.len() == 1;
        drop(state);
        if was_empty {
            self.frame_added.notify_one();
        }
    }

    /// Removes the frame of `call_id`, and returns whether it was still waiting.
    pub(crate) fn withdraw_frame(&self, call_id: u64) -> bool {
        let mut state = self.state.lock();
        let index = state.frames.iter().position(|frame| frame.call_id == call_id);
        let frame = index.and_then(|index| state.frames.remove(index));
        frame.inspect(|frame| state.byte_count -= frame.length).is_some()
    }

    pub(crate) fn withdraw_all_frames(&self) -> VecDeque<OutboundFrame> {
        std::mem::take(&mut *self.state.lock()).frames
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.state.lock().byte_count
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
            batch.clear();
            self.batch_written.notify_one();
        }
    }

    fn take_batch(&self, batch: &mut Vec<OutboundFrame>) {
        let mut state = self.state.lock();
        let remaining_bytes = state.byte_count.saturating_sub(WRITE_BATCH_BYTES);
        while state.byte_count > remaining_bytes
            && let Some(frame) = state.frames.pop_front()
        {
            state.byte_count -= frame.length;
            batch.push(frame);
        }
    }
}
