//! The commands and read barriers that wait for a replica's driver.

use std::collections::VecDeque;

use piecelog_proto::{NodeId, RpcError, format_error};

/// The largest encoded command. An entry that holds it still fits in one frame.
pub const MAX_COMMAND_BYTES: usize = 60 << 20;
const MAX_QUEUED_READ_COUNT: usize = 1 << 18;

type Callback<T> = Box<dyn FnOnce(Result<T, RpcError>) + Send>;

/// A callback that runs exactly once. Dropping it reports `Interrupted`.
pub(crate) struct Completion<T>(Option<Callback<T>>);

impl<T> Completion<T> {
    pub fn new(callback: impl FnOnce(Result<T, RpcError>) + Send + 'static) -> Self {
        Self(Some(Box::new(callback)))
    }

    pub fn complete(mut self, result: Result<T, RpcError>) {
        self.0.take().expect("the callback has not run")(result);
    }
}

impl<T> Drop for Completion<T> {
    fn drop(&mut self) {
        if let Some(callback) = self.0.take() {
            let message = "the node lost its leadership before the command was committed";
            callback(Err(RpcError::Interrupted(message.into())));
        }
    }
}

pub(crate) fn complete_all<T>(
    completions: impl IntoIterator<Item = Completion<T>>,
    create_result: impl Fn() -> Result<T, RpcError>,
) {
    completions.into_iter().for_each(|completion| completion.complete(create_result()));
}

/// The commands of one future entry.
pub(crate) struct CommandBatch<T> {
    pub data: Vec<u8>,
    pub completions: Vec<Completion<T>>,
}

/// A queue serves one state of leadership, so a request is never logged in a later term.
pub(crate) struct RequestQueue<T> {
    /// The term in which this node leads.
    leading_term: Option<u64>,
    leader: Option<NodeId>,
    batches: VecDeque<CommandBatch<T>>,
    byte_count: usize,
    reads: Vec<Completion<()>>,
}

/// A request that was not queued. It must be completed after the queue is unlocked.
pub(crate) type Refusal<T> = (Completion<T>, RpcError);

impl<T> RequestQueue<T> {
    pub fn new(leading_term: Option<u64>, leader: Option<NodeId>) -> Self {
        Self { leading_term, leader, batches: VecDeque::new(), byte_count: 0, reads: Vec::new() }
    }

    /// Fails unless this node leads, in `term` if given, and at most `max_bytes` are queued.
    pub fn check_admission(&self, term: Option<u64>, max_bytes: usize) -> Result<(), RpcError> {
        if self.leading_term.is_none() || term.is_some_and(|term| Some(term) != self.leading_term) {
            return Err(RpcError::NotLeader { leader: self.leader });
        }
        if self.byte_count >= max_bytes {
            return Err(RpcError::Overloaded);
        }
        Ok(())
    }

    /// Returns whether the command is the only one in the queue.
    pub fn push_command(
        &mut self,
        encode_command: impl FnOnce(&mut Vec<u8>),
        completion: Completion<T>,
        max_entry_bytes: usize,
    ) -> Result<bool, Refusal<T>> {
        if self.batches.back().is_none_or(|batch| batch.data.len() >= max_entry_bytes) {
            self.batches.push_back(CommandBatch { data: Vec::new(), completions: Vec::new() });
        }
        let batch = self.batches.back_mut().expect("a batch has space");
        let start_offset = batch.data.len();
        encode_command(&mut batch.data);
        let length = batch.data.len() - start_offset;
        if !(1..=MAX_COMMAND_BYTES).contains(&length) {
            batch.data.truncate(start_offset);
            self.batches.pop_back_if(|batch| batch.data.is_empty());
            let error = format_error!(
                InvalidArgument,
                "the encoded command has {length} bytes, but must have 1 to {MAX_COMMAND_BYTES}"
            );
            return Err((completion, error.into()));
        }
        batch.completions.push(completion);
        self.byte_count += length;
        Ok(self.byte_count == length)
    }

    pub fn pop_batch(&mut self) -> Option<CommandBatch<T>> {
        self.batches.pop_front().inspect(|batch| self.byte_count -= batch.data.len())
    }

    /// Returns whether the read is the only one in the queue.
    pub fn push_read(&mut self, completion: Completion<()>) -> Result<bool, Refusal<()>> {
        if let Err(error) = self.check_admission(None, usize::MAX) {
            return Err((completion, error));
        }
        if self.reads.len() >= MAX_QUEUED_READ_COUNT {
            return Err((completion, RpcError::Overloaded));
        }
        self.reads.push(completion);
        Ok(self.reads.len() == 1)
    }

    pub fn take_reads(&mut self) -> Vec<Completion<()>> {
        std::mem::take(&mut self.reads)
    }

    pub fn refuse_all(self, leader: Option<NodeId>) {
        let commands = self.batches.into_iter().flat_map(|batch| batch.completions);
        complete_all(commands, || Err(RpcError::NotLeader { leader }));
        complete_all(self.reads, || Err(RpcError::NotLeader { leader }));
    }
}
