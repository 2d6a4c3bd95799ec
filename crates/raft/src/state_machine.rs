//! The interface of the state that a Raft group replicates.

use std::sync::Arc;

use piecelog_proto::codec::{self, DecodeError};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The serialized state, in chunks of preferably about 1 MiB.
pub type SnapshotChunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

/// Computes the digest of a captured state.
pub type DigestJob = Box<dyn FnOnce() -> u64 + Send>;

/// Creates the state to which no command has been applied.
pub(crate) type StateFactory<S> = Arc<dyn Fn() -> S + Send + Sync>;

pub trait StateMachine: Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + 'static;
    type Output: Send + 'static;

    /// Must change whenever a release gives the same state another digest.
    const DIGEST_VERSION: u32 = 1;

    /// Appends `command` to the data of an entry.
    fn encode_command(command: &Self::Command, data: &mut Vec<u8>) {
        codec::encode_into(command, data);
    }

    /// Removes the first command from the data of an entry.
    fn take_command(commands: &mut &[u8]) -> Result<Self::Command, DecodeError> {
        codec::take(commands)
    }

    /// Runs before the commands of an entry are applied. One leader has encoded all of them.
    fn begin_entry(&mut self, _commands: &[u8]) {}

    /// Applies a committed command. The effect must depend only on the state and the command.
    fn apply(&mut self, command: Self::Command) -> Self::Output;

    /// Returns whether applying `command` usually takes microseconds, so that the driver may do it.
    fn is_cheap(_command: &Self::Command) -> bool {
        false
    }

    /// Returns whether `command` is refused while the group has one voter, as after a recovery.
    fn needs_second_voter(_command: &Self::Command) -> bool {
        false
    }

    /// Runs a short step of the work that [`Self::apply`] has left, and returns false if there was
    /// none. Between the steps the state can be read, so it must already show the command's effect.
    fn continue_command(&mut self) -> bool {
        false
    }

    /// May load what the next few commands will use into the CPU cache.
    fn prefetch_state(&self, _commands: &[Self::Command]) {}

    /// Captures the current state. Commits wait for this call, so it should leave the serialization
    /// to the iterator, which runs on another thread.
    fn create_snapshot(&mut self) -> SnapshotChunks;

    /// Captures the current state, like [`Self::create_snapshot`]. The digest must depend only on the
    /// applied commands: not on the encoding, nor on the snapshot from which the state was restored.
    fn prepare_digest(&self) -> DigestJob;

    /// Adds the next chunk of a snapshot to a newly created state.
    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError>;

    /// Runs after the last chunk has been restored, and describes a contradiction between them.
    fn validate_snapshot(&self) -> Result<(), String> {
        Ok(())
    }
}
