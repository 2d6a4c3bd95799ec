//! The calls that the mount has performed whole, and whose later requests are still to come.
//!
//! The kernel abandons a call without notice if a later part of its buffer is inaccessible, and the
//! thread's next call may begin exactly there. A request therefore continues a call only while its
//! thread still shows the arguments of that call.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_client::ByteRange;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::caller::system_call::{Request, SystemCall, inspect_call};
use crate::files::prefetch::concatenate_chunks;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UnfinishedCall {
    pub(crate) first_request: Request,
    pub(crate) arguments: SystemCall,
    /// The offsets of the requests that are still to come.
    pub(crate) remainder: ByteRange,
    /// The content of `remainder` for a read, up to the end of the file, or for an append.
    #[serde(skip)]
    pub(crate) chunks: VecDeque<Bytes>,
    /// Present for an append. Its commit sets it to the offset of the data.
    pub(crate) append_offset: Option<u64>,
}

impl UnfinishedCall {
    /// Returns the offsets of all requests.
    pub(crate) fn get_range(&self) -> ByteRange {
        ByteRange::new(self.first_request.offset, self.remainder.end)
    }

    pub(crate) fn record_offset(&mut self, append_offset: u64) {
        self.append_offset = self.append_offset.and(Some(append_offset));
    }

    pub(crate) fn clone_without_data(&self) -> Self {
        Self { arguments: self.arguments.clone(), chunks: VecDeque::new(), ..*self }
    }

    /// Advances by `length` bytes, and returns their part of `chunks`.
    pub(crate) fn take_part(&mut self, length: u64) -> Bytes {
        self.remainder.start += length;
        let (mut parts, mut missing_bytes) = (Vec::new(), length as usize);
        while missing_bytes > 0
            && let Some(chunk) = self.chunks.front_mut()
        {
            let part = chunk.split_to(chunk.len().min(missing_bytes));
            missing_bytes -= part.len();
            parts.push(part);
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
        }
        concatenate_chunks(parts)
    }
}

/// The last call of each thread on one open file.
#[derive(Default)]
pub(crate) struct UnfinishedCalls(Mutex<FxHashMap<u32, UnfinishedCall>>);

impl UnfinishedCalls {
    /// Removes the call of the thread of `request`, and returns it if `request` continues it.
    ///
    /// A new call with equal arguments would begin at the offset of `first_request`, unless it appends.
    pub(crate) async fn take_continued_call(&self, request: Request) -> Option<UnfinishedCall> {
        let call = self.remove_call(request.caller.thread_id)?;
        let first = call.first_request;
        let is_continued = first.direction == request.direction
            && first.has_append_flag == request.has_append_flag
            && call.remainder.start == request.offset
            && request.length <= call.remainder.len()
            && inspect_call(first).await.is_ok_and(|arguments| arguments == call.arguments);
        is_continued.then_some(call)
    }

    /// Keeps `call` unless it is complete.
    pub(crate) fn keep_call(&self, call: UnfinishedCall) {
        if !call.remainder.is_empty() {
            self.0.lock().insert(call.first_request.caller.thread_id, call);
        }
    }

    pub(crate) fn remove_call(&self, thread_id: u32) -> Option<UnfinishedCall> {
        self.0.lock().remove(&thread_id)
    }
}
