//! Adapts the state of a log group to the Raft host.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use piecelog_history::{Command, CommitInline, HistoryOptions, IndexChanges, LogState, Output};
use piecelog_legacy::{ValueKind, is_legacy_record};
use piecelog_proto::codec::compression::{compress_chunk, decompress_chunk};
use piecelog_proto::codec::{self, DecodeError, compact};
use piecelog_proto::{GroupId, MIN_FORMAT_VERSION, RpcError};
use piecelog_raft::{DigestJob, SnapshotChunks, StateMachine};
use piecelog_service::feature_level::FeatureLevels;
use piecelog_service::lease_timeout::LeaseTimeouts;

use crate::quotas::ShortageQueue;
use crate::reconciliation::ReconciliationFlag;

pub struct LogMachine(LogState, SharedState);

/// What the successive states of one replica publish, so that it can be read without their lock.
#[derive(Clone, Default)]
struct SharedState {
    /// At least the tag revision of the state.
    tag_revision: Arc<AtomicU64>,
    reconciliation: Arc<ReconciliationFlag>,
    shortages: Arc<ShortageQueue>,
}

impl LogMachine {
    /// Returns a function that creates the successive states of one replica.
    pub fn create_factory(group: GroupId, options: HistoryOptions) -> impl Fn() -> Self {
        let shared = SharedState::default();
        move || Self(LogState::new(group, options.clone()), shared.clone())
    }

    pub(super) fn share_tag_revision(&self) -> Arc<AtomicU64> {
        self.1.tag_revision.clone()
    }

    pub(super) fn share_reconciliation_flag(&self) -> Arc<ReconciliationFlag> {
        self.1.reconciliation.clone()
    }

    pub(super) fn share_shortages(&self) -> Arc<ShortageQueue> {
        self.1.shortages.clone()
    }

    fn publish_state(&self) {
        let SharedState { tag_revision, reconciliation, .. } = &self.1;
        let revision = self.get_revisions().tag_revision;
        if revision > tag_revision.load(Ordering::Relaxed) {
            tag_revision.fetch_max(revision, Ordering::Relaxed);
        }
        reconciliation.set_pending(!self.is_reconciled());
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

    fn encode_command(command: &Command, buffer: &mut Vec<u8>) {
        let fields = match command {
            Command::Commit(commit) => (commit, None),
            Command::CommitInline(CommitInline { commit, data }) => (commit, Some(data)),
            _ => return codec::encode_into(command, buffer),
        };
        compact::encode_short_form(&fields, buffer);
    }

    fn take_command(commands: &mut &[u8]) -> Result<Self::Command, DecodeError> {
        let [compact::SHORT_FORM_MARKER, fields @ ..] = *commands else {
            return ValueKind::LogCommand.take_record(commands);
        };
        *commands = fields;
        Ok(match compact::take(commands)? {
            (commit, None) => Command::Commit(commit),
            (commit, Some(data)) => Command::CommitInline(CommitInline { commit, data }),
        })
    }

    fn begin_entry(&mut self, commands: &[u8]) {
        if self.get_level() < MIN_FORMAT_VERSION && !is_legacy_record(commands) {
            self.apply(Self::build_raise_command(MIN_FORMAT_VERSION))
                .expect("raising the level cannot fail");
        }
    }

    fn apply(&mut self, command: Command) -> Self::Output {
        let output = self.0.begin_command(command);
        self.publish_state();
        if let Some(shortage) = self.0.take_shortage() {
            self.1.shortages.push_shortage(shortage);
        }
        output
    }

    fn is_cheap(command: &Command) -> bool {
        match command {
            Command::Commit(_) | Command::CommitInline(_) => command.find_costly_file().is_none(),
            Command::AdvanceClock { .. }
            | Command::SettleLease { .. }
            | Command::OpenLease { .. }
            | Command::DeclineInline(_) => true,
            _ => false,
        }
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
        Box::new(self.0.create_snapshot().map(compress_chunk))
    }

    fn prepare_digest(&self) -> DigestJob {
        Box::new(self.0.prepare_digest())
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        self.0.restore_chunk(&decompress_chunk(chunk)?).inspect(|()| self.publish_state())
    }

    fn validate_snapshot(&self) -> Result<(), String> {
        self.0.validate_snapshot()
    }
}

#[cfg(test)]
mod tests {
    use piecelog_proto::FileId;

    use super::*;

    #[test]
    fn the_names_of_fields_take_little_space_in_a_snapshot() {
        const FILE_COUNT: usize = 10_000;
        let [mut machine, mut restored] =
            [(); 2].map(|()| LogMachine::create_factory(GroupId(1), Default::default())());
        for file in (0..FILE_COUNT as u64).map(FileId) {
            machine.apply(Command::CreateFile { file, retention: Default::default() }).unwrap();
        }
        let chunks = Vec::from_iter(StateMachine::create_snapshot(&mut machine));
        chunks.iter().for_each(|chunk| restored.restore_chunk(chunk).unwrap());
        assert_eq!(restored.get_status().file_count, FILE_COUNT as u64);
        let file_bytes = chunks.concat().len() / FILE_COUNT;
        let plain_bytes = machine.0.create_snapshot().flatten().count() / FILE_COUNT;
        println!("a file has {plain_bytes} bytes, and {file_bytes} after compression");
        assert!(file_bytes < 50, "a file has {file_bytes} bytes");
    }
}
