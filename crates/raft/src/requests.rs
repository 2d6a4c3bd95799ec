//! The commands and read barriers that wait for a replica's driver.

use std::collections::VecDeque;

use piecelog_proto::{NodeId, RpcError, format_error};

use crate::command_deadlines::CommandDeadlines;
use crate::completion::{Completion, complete_all};

/// The largest encoded command. An entry that holds it still fits in one frame.
pub const MAX_COMMAND_BYTES: usize = 60 << 20;
const MAX_QUEUED_READ_COUNT: usize = 1 << 18;

/// When a queued command is logged, unless a later command is due sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Schedule {
    NextTick,
    /// When the host's [`Pacer`](crate::pacer::Pacer) decides.
    Paced,
    Immediate,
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
    /// The earliest schedule of the commands in `batches`.
    schedule: Schedule,
    byte_count: usize,
    reads: Vec<Completion<()>>,
    pub deadlines: CommandDeadlines,
}

/// A request that was not queued. It must be completed after the queue is unlocked.
pub(crate) type Refusal<T> = (Completion<T>, RpcError);

impl<T> RequestQueue<T> {
    pub fn new(leading_term: Option<u64>, leader: Option<NodeId>) -> Self {
        let (batches, schedule, reads) = (VecDeque::new(), Schedule::NextTick, Vec::new());
        let deadlines = CommandDeadlines::default();
        Self { leading_term, leader, batches, schedule, byte_count: 0, reads, deadlines }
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

    pub fn push_command(
        &mut self,
        encode_command: impl FnOnce(&mut Vec<u8>),
        completion: Completion<T>,
        max_entry_bytes: usize,
    ) -> Result<(), Refusal<T>> {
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
        Ok(())
    }

    /// Returns whether the queued commands had a later schedule, and now have `schedule`.
    pub fn advance_schedule(&mut self, schedule: Schedule) -> bool {
        let is_earlier = schedule > self.schedule && !self.batches.is_empty();
        if is_earlier {
            self.schedule = schedule;
        }
        is_earlier
    }

    pub fn pop_due_batch(&mut self) -> Option<CommandBatch<T>> {
        let batch = self.batches.pop_front_if(|_| self.schedule == Schedule::Immediate)?;
        self.byte_count -= batch.data.len();
        if self.batches.is_empty() {
            self.schedule = Schedule::NextTick;
        }
        Some(batch)
    }

    /// Returns whether the read is the only one in the queue.
    pub fn push_read(&mut self, completion: Completion<()>) -> Result<bool, Refusal<()>> {
        let admission = self.check_admission(None, usize::MAX);
        if let Err(error) = admission.and_then(|()| self.deadlines.refuse_if_overdue()) {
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
