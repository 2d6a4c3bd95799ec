//! Adapts the state of a log group to the Raft host.

use std::ops::Deref;
use std::time::Duration;

use piecelog_history::{Command, HistoryOptions, IndexChanges, LogState, Output};
use piecelog_legacy::{ValueKind, is_legacy_record};
use piecelog_proto::codec::DecodeError;
use piecelog_proto::{GroupId, MIN_FORMAT_VERSION, RpcError};
use piecelog_raft::{DigestJob, SnapshotChunks, StateMachine};
use piecelog_service::feature_level::FeatureLevels;
use piecelog_service::lease_timeout::LeaseTimeouts;

pub struct LogMachine(LogState);

impl LogMachine {
    pub fn new(group: GroupId, options: HistoryOptions) -> Self {
        Self(LogState::new(group, options))
    }

    pub(super) fn set_change_recording(&mut self, is_enabled: bool) {
        self.0.set_change_recording(is_enabled);
    }

    pub(super) fn take_changes(&mut self) -> IndexChanges {
        self.0.take_changes()
    }
}

impl Deref for LogMachine {
    type Target = LogState;

    fn deref(&self) -> &LogState {
        &self.0
    }
}

impl FeatureLevels for LogMachine {
    fn get_level(&self) -> u32 {
        self.get_feature_level()
    }

    fn build_raise_command(level: u32) -> Command {
        Command::RaiseFeatureLevel { level }
    }
}

impl LeaseTimeouts for LogMachine {
    fn get_replicated_timeout(&self) -> Option<Duration> {
        self.get_lease_timeout()
    }

    fn build_timeout_command(timeout: Duration) -> Command {
        Command::SetLeaseTimeout(timeout)
    }
}

impl StateMachine for LogMachine {
    type Command = Command;
    type Output = Result<Output, RpcError>;

    const DIGEST_VERSION: u32 = piecelog_history::DIGEST_VERSION;

    fn take_command(commands: &mut &[u8]) -> Result<Self::Command, DecodeError> {
        ValueKind::LogCommand.take_record(commands)
    }

    fn begin_entry(&mut self, commands: &[u8]) {
        if self.get_level() < MIN_FORMAT_VERSION && !is_legacy_record(commands) {
            self.apply(Self::build_raise_command(MIN_FORMAT_VERSION))
                .expect("raising the level cannot fail");
        }
    }

    fn apply(&mut self, command: Command) -> Self::Output {
        self.0.begin_command(command)
    }

    fn needs_second_voter(command: &Command) -> bool {
        command.needs_second_voter()
    }

    fn continue_command(&mut self) -> bool {
        self.0.continue_command()
    }

    fn prefetch_state(&self, commands: &[Command]) {
        self.0.prefetch_state(commands);
    }

    fn create_snapshot(&mut self) -> SnapshotChunks {
        self.0.create_snapshot()
    }

    fn prepare_digest(&self) -> DigestJob {
        Box::new(self.0.prepare_digest())
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.0.restore_chunk(chunk)
    }

    fn validate_snapshot(&self) -> Result<(), String> {
        self.0.validate_snapshot()
    }
}
