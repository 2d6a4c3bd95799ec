//! The state machine of the root group.

#[cfg(test)]
mod legacy_tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use piecelog_controller::membership::{Membership, MembershipCommand};
use piecelog_controller::storage_commands::apply_storage_commands;
use piecelog_legacy::{ValueKind, is_legacy_record};
use piecelog_namespace::{
    ChangeProgress, Namespace, NamespaceChunk, NamespaceCommand, TagCommand, split_into_chunks,
};
use piecelog_proto::audit::AuditRecord;
use piecelog_proto::cluster::{ClusterEpoch, ClusterMap, CounterSkip};
use piecelog_proto::codec::compression::{compress_chunk, decompress_chunk};
use piecelog_proto::codec::{self, DecodeError};
use piecelog_proto::control::FoundingRecord;
use piecelog_proto::membership::TokenInfo;
use piecelog_proto::repair::StorageCommand;
use piecelog_proto::{Epoch, GroupId, MIN_FORMAT_VERSION, RpcError};
use piecelog_raft::{DigestJob, SnapshotChunks, StateMachine};
use piecelog_rpc::TokenClaims;
use piecelog_service::feature_level::FeatureLevels;
use piecelog_service::lease_timeout::LeaseTimeouts;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::RootOptions;
use super::tokens::TokenRegistry;

/// An upper bound for the number of committed commands that the last surviving replica lacks.
const MAX_LOST_COMMAND_COUNT: u64 = 1 << 30;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RootCommand {
    Namespace(NamespaceCommand),
    Membership(MembershipCommand),
    Storage(Vec<StorageCommand>),
    AddToken(TokenInfo),
    RevokeTokens {
        name: String,
    },
    /// Lets a replica that may lack committed commands continue alone. It adopts `map`, which is the
    /// newest that any node has, skips all numbers that may have been used, and ends all tokens.
    BeginEpoch {
        map: Arc<ClusterMap>,
        epoch_id: u64,
        skip: CounterSkip,
    },
    /// The recovery of formats 1 and 2.
    RecoverFromMinority,
    /// Occurs only in logs of format 3 or earlier, and has no effect.
    #[serde(skip_serializing)]
    RecordServedVersion(IgnoredAny),
    RaiseFeatureLevel(u32),
    /// The recovery of format 3.
    RecoverWithMap(Arc<ClusterMap>),
    /// Records the digest of the key that signs tokens, and ends the tokens of any other key.
    SetTokenKey {
        digest: u64,
        unix_ms: u64,
    },
    /// Records the timeout of holds that every leader must enforce.
    SetLeaseTimeout(Duration),
    /// Clears [`RootMachine::must_repeat_deletions`]. Only logs of format 4 have it.
    FinishRepeatedDeletions,
    /// Applies any `command`, and adds `record` unless that fails.
    Audited {
        record: AuditRecord,
        command: Option<Box<RootCommand>>,
    },
}

#[derive(Debug)]
pub enum RootOutput {
    Done,
    Progress(ChangeProgress),
    Epoch(Epoch),
    Claims(TokenClaims),
}

/// The state of the root group. Its large parts are shared or persistent, so a clone is cheap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RootMachine {
    pub(crate) namespace: Namespace,
    pub membership: Membership,
    pub(crate) tokens: TokenRegistry,
    /// Set by the migration from format 1 or 2, whose recoveries could revive removed files.
    #[serde(default)]
    must_repeat_deletions: bool,
    #[serde(skip)]
    feature_level: u32,
    /// `None` below feature level 3.
    #[serde(skip)]
    pub(crate) token_key_digest: Option<u64>,
    /// The tokens of each earlier key, whose revocations apply again if that key returns.
    #[serde(skip)]
    retired_tokens: BTreeMap<u64, TokenRegistry>,
    #[serde(skip)]
    lease_timeout: Option<Duration>,
}

/// A snapshot is one `State`, followed by the fields that it lacks.
#[derive(Serialize, Deserialize)]
enum SnapshotChunk {
    State(Box<RootMachine>),
    Namespace(NamespaceChunk),
    /// The gateway URLs that format 3 and earlier recorded, which are dropped.
    #[serde(skip_serializing, alias = "UrlFilterWords")]
    UrlVersions(IgnoredAny),
    /// Absent at level 0.
    FeatureLevel(u32),
    TokenKeyDigest(u64),
    LeaseTimeout(Duration),
    RetiredTokens(Vec<(u64, TokenRegistry)>),
}

impl RootMachine {
    pub fn new(founding: &FoundingRecord, options: &RootOptions) -> Self {
        Self {
            namespace: Namespace::new(options.max_result_count, founding.unix_ms),
            membership: Membership::new(founding.map.clone()),
            tokens: TokenRegistry::new(founding.unix_ms),
            must_repeat_deletions: false,
            feature_level: 0,
            lease_timeout: None,
            token_key_digest: None,
            retired_tokens: BTreeMap::new(),
        }
    }

    fn begin_epoch(&mut self, map: Arc<ClusterMap>, id: u64, skip: CounterSkip) {
        let own_count = self.membership.map.epoch.recovery_count;
        self.membership.adopt_map(map);
        let map = &self.membership.map;
        let recovery_count = map.epoch.recovery_count.max(own_count) + 1;
        let epoch_count = recovery_count - own_count;
        let has_level_5 = self.feature_level.max(map.format_version) >= 5;
        self.membership.skip_log_groups(if has_level_5 { epoch_count } else { 1 });
        self.publish_format_version();
        (self.tokens, self.token_key_digest) = (TokenRegistry::new(skip.unix_ms), None);
        self.retired_tokens.clear();
        let map = Arc::make_mut(&mut self.membership.map);
        map.epoch = ClusterEpoch { id, recovery_count };
        map.revoked_tokens.clear();
        // File IDs have too few bits for `skip`. Any node that has a file of a recovery that this
        // replica has missed also has its map, and URLs and pickles name the epoch.
        let version_count = skip.count_skipped(self.membership.map.version);
        self.skip_lost_commands(version_count, epoch_count * MAX_LOST_COMMAND_COUNT);
    }

    fn skip_lost_commands(&mut self, version_count: u64, change_count: u64) {
        Arc::make_mut(&mut self.membership.map).skip_versions(version_count);
        self.namespace.skip_changes(change_count, &self.membership.map, self.feature_level);
        // Storage nodes may have sealed the epochs that this replica knows.
        self.membership.update_map(|map| {
            let commands = map.nodes.keys().map(|&node| StorageCommand::Rejoin { node });
            apply_storage_commands(map, &Vec::from_iter(commands))
        });
    }

    fn raise_level(&mut self, level: u32) {
        self.set_min_level(level);
        self.publish_format_version();
    }

    fn set_min_level(&mut self, level: u32) {
        if self.feature_level < 5 && level >= 5 {
            self.namespace.rebuild_tagged_paths();
        }
        self.feature_level = self.feature_level.max(level);
    }

    /// From level 4, the map's format version is the feature level of the root group.
    fn publish_format_version(&mut self) {
        // The map of a new cluster is ahead of the level, and so is one that a recovery has adopted.
        if self.membership.map.format_version > MIN_FORMAT_VERSION {
            self.set_min_level(self.membership.map.format_version);
        }
        let level = self.feature_level;
        if level >= MIN_FORMAT_VERSION && level > self.membership.map.format_version {
            self.must_repeat_deletions |= self.membership.map.format_version < 3;
            if level >= 5 && self.membership.map.format_version < 5 {
                self.reconcile_earlier_recoveries();
            }
            self.membership.update_map(|map| map.format_version = level);
            // Converted copies of the map lack details, so all nodes must fetch the complete one.
            Arc::make_mut(&mut self.membership.map).skip_versions(0);
        }
    }

    /// No recovery below feature level 5 was reconciled. Each log group knows of its own.
    fn reconcile_earlier_recoveries(&mut self) {
        let map = &self.membership.map;
        if std::mem::take(&mut self.must_repeat_deletions) || map.epoch.recovery_count > 0 {
            self.namespace.unreconciled_groups.extend(map.list_log_groups());
        }
        self.namespace.take_over_range_deletions();
    }

    fn publish_revocations(&mut self) {
        self.membership.update_map(|map| {
            map.revoked_tokens = self.tokens.list_revoked_ids().collect();
        });
    }
}

impl FeatureLevels for RootMachine {
    fn get_level(&self) -> u32 {
        self.feature_level
    }

    fn build_raise_command(level: u32) -> RootCommand {
        RootCommand::RaiseFeatureLevel(level)
    }
}

impl LeaseTimeouts for RootMachine {
    fn get_replicated_timeout(&self) -> Option<Duration> {
        self.lease_timeout
    }

    fn build_timeout_command(timeout: Duration) -> RootCommand {
        RootCommand::SetLeaseTimeout(timeout)
    }
}

impl StateMachine for RootMachine {
    type Command = RootCommand;
    type Output = Result<RootOutput, RpcError>;

    const DIGEST_VERSION: u32 = crate::digest::DIGEST_VERSION;

    fn take_command(commands: &mut &[u8]) -> Result<Self::Command, DecodeError> {
        ValueKind::RootCommand.take_record(commands)
    }

    fn begin_entry(&mut self, commands: &[u8]) {
        if self.get_level() < MIN_FORMAT_VERSION && !is_legacy_record(commands) {
            self.raise_level(MIN_FORMAT_VERSION);
        }
    }

    fn apply(&mut self, command: RootCommand) -> Self::Output {
        Ok(match command {
            RootCommand::Namespace(command) => {
                let progress =
                    self.namespace.apply(command, &self.membership.map, self.feature_level)?;
                progress.map_or(RootOutput::Done, RootOutput::Progress)
            }
            RootCommand::Membership(command) => {
                self.membership.apply(command)?;
                RootOutput::Done
            }
            RootCommand::Storage(commands) => RootOutput::Epoch(
                self.membership.update_map(|map| apply_storage_commands(map, &commands)),
            ),
            RootCommand::AddToken(token) => {
                let token = self.tokens.add_token(token, self.feature_level)?;
                self.publish_revocations();
                RootOutput::Claims(TokenClaims::from_token(token, self.membership.map.epoch))
            }
            RootCommand::SetTokenKey { digest, unix_ms } => {
                if let Some(old) = self.token_key_digest.replace(digest) {
                    self.retired_tokens.insert(old, self.tokens.clone());
                    match self.retired_tokens.remove(&digest) {
                        Some(tokens) => self.tokens = tokens,
                        None => self.tokens.expire_all_tokens(unix_ms),
                    }
                    if self.feature_level >= 5 {
                        // A token may have been revoked while another key was in use.
                        self.retired_tokens
                            .values()
                            .for_each(|other| self.tokens.copy_revocations(other));
                    }
                    self.publish_revocations();
                }
                RootOutput::Done
            }
            RootCommand::BeginEpoch { map, epoch_id, skip } => {
                self.begin_epoch(map, epoch_id, skip);
                RootOutput::Done
            }
            RootCommand::RecoverFromMinority => {
                self.skip_lost_commands(MAX_LOST_COMMAND_COUNT, MAX_LOST_COMMAND_COUNT);
                RootOutput::Done
            }
            RootCommand::RecoverWithMap(map) => {
                self.membership.adopt_map(map);
                self.publish_format_version();
                self.tokens.restore_revocations(&self.membership.map.revoked_tokens);
                self.skip_lost_commands(MAX_LOST_COMMAND_COUNT, MAX_LOST_COMMAND_COUNT);
                RootOutput::Done
            }
            RootCommand::Audited { record, command } => {
                let output =
                    command.map_or(Ok(RootOutput::Done), |command| self.apply(*command))?;
                if !self.namespace.audit.contains_recent(&record) {
                    self.namespace.add_audit_record(record);
                }
                output
            }
            RootCommand::RecordServedVersion(_) => RootOutput::Done,
            RootCommand::SetLeaseTimeout(timeout) => {
                self.lease_timeout = Some(timeout);
                RootOutput::Done
            }
            RootCommand::FinishRepeatedDeletions => {
                self.must_repeat_deletions = false;
                RootOutput::Done
            }
            RootCommand::RaiseFeatureLevel(level) => {
                self.raise_level(level);
                RootOutput::Done
            }
            RootCommand::RevokeTokens { name } => {
                self.tokens.revoke_tokens(&name)?;
                self.publish_revocations();
                RootOutput::Done
            }
        })
    }

    /// The other commands let a recovered group grow, or are repeated after another recovery.
    fn needs_second_voter(command: &RootCommand) -> bool {
        if let RootCommand::Audited { command, .. } = command {
            return command.as_deref().is_some_and(Self::needs_second_voter);
        }
        matches!(
            command,
            RootCommand::Namespace(
                NamespaceCommand::Change { .. }
                    | NamespaceCommand::DirectoryTag { command: TagCommand::Change(_), .. }
            )
        )
    }

    fn create_snapshot(&mut self) -> SnapshotChunks {
        let mut state = Box::new(self.clone());
        let namespace_chunks = state.namespace.take_chunks();
        let chunks = std::iter::once(SnapshotChunk::State(state))
            .chain(
                (self.feature_level > 0).then_some(SnapshotChunk::FeatureLevel(self.feature_level)),
            )
            .chain(self.token_key_digest.map(SnapshotChunk::TokenKeyDigest))
            .chain(split_into_chunks(self.retired_tokens.clone(), SnapshotChunk::RetiredTokens))
            .chain(self.lease_timeout.map(SnapshotChunk::LeaseTimeout))
            .chain(namespace_chunks.map(SnapshotChunk::Namespace));
        Box::new(chunks.map(|chunk| compress_chunk(codec::encode(&chunk))))
    }

    fn prepare_digest(&self) -> DigestJob {
        let state = self.clone();
        Box::new(move || crate::digest::compute_digest(&state))
    }

    fn restore_chunk(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        match ValueKind::RootSnapshotChunk.take_record(&mut &*decompress_chunk(chunk)?)? {
            SnapshotChunk::State(state) => *self = *state,
            SnapshotChunk::Namespace(chunk) => self.namespace.restore_chunk(chunk),
            SnapshotChunk::UrlVersions(_) => {}
            SnapshotChunk::TokenKeyDigest(digest) => self.token_key_digest = Some(digest),
            SnapshotChunk::RetiredTokens(tokens) => self.retired_tokens.extend(tokens),
            SnapshotChunk::LeaseTimeout(timeout) => self.lease_timeout = Some(timeout),
            SnapshotChunk::FeatureLevel(level) => self.feature_level = level,
        }
        Ok(())
    }

    fn validate_snapshot(&self) -> Result<(), String> {
        let map = &self.membership.map;
        self.namespace.validate_snapshot()?;
        if !map.raft_groups.contains_key(&GroupId::ROOT) || map.list_log_groups().next().is_none() {
            return Err(format!("the map has only the Raft groups {:?}", map.raft_groups.keys()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use piecelog_controller::example_maps::create_map;
    use piecelog_proto::namespace::{ChangeNamespace, ChangeOptions, Location, NamespaceChange};

    use super::*;

    #[test]
    fn gateway_urls_of_format_3_are_ignored() {
        let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
        let mut machine = RootMachine::new(&founding, &RootOptions::default());
        let expected = machine.clone();
        // Each record starts with the index of its variant. A version is a group, file and number.
        let url = (u128::MAX, (1u8, 2u8, 3u8));
        let command = codec::compact::encode(&(6u8, url, true));
        machine.apply(RootMachine::take_command(&mut &command[..]).unwrap()).unwrap();
        machine.restore_chunk(&codec::compact::encode(&(2u8, vec![(7u32, u64::MAX)]))).unwrap();
        machine.restore_chunk(&codec::compact::encode(&(3u8, vec![url]))).unwrap();
        assert_eq!(machine, expected);
    }

    #[test]
    fn a_restored_token_key_restores_its_revocations() {
        let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
        let mut machine = RootMachine::new(&founding, &RootOptions::default());
        machine.apply(RootCommand::RevokeTokens { name: "admin".into() }).unwrap();
        for (digest, expected_count) in [(1, 1), (2, 0), (1, 1)] {
            machine.apply(RootCommand::SetTokenKey { digest, unix_ms: 2 }).unwrap();
            assert_eq!(machine.membership.map.revoked_tokens.len(), expected_count);
            for chunk in Vec::from_iter(machine.create_snapshot()) {
                machine.restore_chunk(&chunk).unwrap();
            }
        }
    }

    #[test]
    fn a_revocation_under_a_later_key_survives_the_return_of_the_first() {
        let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
        let mut machine = RootMachine::new(&founding, &RootOptions::default());
        let set_key = |digest| RootCommand::SetTokenKey { digest, unix_ms: 2 };
        for command in [
            RootCommand::RaiseFeatureLevel(5),
            set_key(1),
            set_key(2),
            RootCommand::RevokeTokens { name: "admin".into() },
            set_key(3),
        ] {
            machine.apply(command).unwrap();
        }
        assert_eq!(machine.membership.map.revoked_tokens.len(), 0);
        machine.apply(set_key(1)).unwrap();
        assert_eq!(machine.membership.map.revoked_tokens.len(), 1);
    }

    /// The newest map is from before the first recovery's epoch has added its group.
    #[test]
    fn two_recoveries_from_one_copy_use_different_log_group_ids() {
        let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
        let mut copy = RootMachine::new(&founding, &RootOptions::default());
        copy.apply(RootCommand::RaiseFeatureLevel(5)).unwrap();
        let mut map = copy.membership.map.clone();
        let [first, second] = [1, 2].map(|epoch_id| {
            let (mut machine, skip) = (copy.clone(), CounterSkip { unix_ms: 2, random: 3 });
            machine.apply(RootCommand::BeginEpoch { map: map.clone(), epoch_id, skip }).unwrap();
            map = machine.membership.map.clone();
            machine.membership.get_next_log_group().unwrap()
        });
        assert!(second.0 >= first.0 + 64, "the next groups are {first} and {second}");
    }

    #[test]
    fn a_recovery_at_level_4_is_reconciled_at_level_5() {
        let map = Arc::new(ClusterMap { format_version: 4, ..create_map(3, 3) });
        let founding = FoundingRecord { map: map.clone(), unix_ms: 1 };
        let mut machine = RootMachine::new(&founding, &RootOptions::default());
        machine.apply(RootCommand::RaiseFeatureLevel(4)).unwrap();
        let mut unrecovered = machine.clone();
        let (groups, skip) =
            (Vec::from_iter(map.list_log_groups()), CounterSkip { unix_ms: 2, random: 3 });
        machine.apply(RootCommand::BeginEpoch { map, epoch_id: 1, skip }).unwrap();
        let describe_state = |RootMachine { namespace, .. }: &RootMachine| {
            assert_eq!(namespace.list_deleted_files(groups[0]), []);
            let has_unknown_files = namespace.find_unknown_files(groups[0]).is_some();
            (namespace.count_intents(), namespace.unreconciled_groups.len(), has_unknown_files)
        };
        assert_eq!(describe_state(&machine), (groups.len(), 0, false));
        machine.apply(RootCommand::RaiseFeatureLevel(5)).unwrap();
        assert_eq!(describe_state(&machine), (0, groups.len(), true));
        unrecovered.apply(RootCommand::RaiseFeatureLevel(5)).unwrap();
        assert_eq!(describe_state(&unrecovered), (0, 0, false));
    }

    #[test]
    fn a_snapshot_restores_the_same_state() {
        let founding = FoundingRecord { map: create_map(3, 3).into(), unix_ms: 1 };
        let mut restored = RootMachine::new(&founding, &RootOptions::default());
        let mut machine = restored.clone();
        machine.apply(RootCommand::RaiseFeatureLevel(MIN_FORMAT_VERSION)).unwrap();
        for index in 0..20_000 {
            let location = Location::parse(&format!("/run/{index}")).unwrap();
            let change = match index % 10 {
                0 => NamespaceChange::CreateFile { location, exist_ok: false },
                _ => NamespaceChange::CreateDirectory { location, exist_ok: false },
            };
            let creation_mode = (index % 20 == 0).then_some(0o700);
            let options = ChangeOptions { creation_mode, ..Default::default() };
            let request = ChangeNamespace {
                request_id: index,
                known_result_count: 0,
                change,
                options,
                leases: Vec::new(),
            };
            let command = NamespaceCommand::Change {
                request: request.into(),
                unix_ms: 2,
                recorded_revisions: Default::default(),
            };
            machine.apply(RootCommand::Namespace(command)).unwrap();
        }
        let (expected, chunks) = (machine.clone(), machine.create_snapshot());
        machine.apply(RootCommand::RevokeTokens { name: "admin".into() }).unwrap();
        let chunks: Vec<_> = chunks.collect();
        restored.restore_chunk(&chunks[0]).unwrap();
        assert_eq!(restored.validate_snapshot(), Err("the root directory is missing".into()));
        chunks[1..].iter().for_each(|chunk| restored.restore_chunk(chunk).unwrap());
        assert_eq!(restored.validate_snapshot(), Ok(()));
        assert!(chunks.len() > 9, "the inodes, the events and the results need three chunks each");
        assert!(restored == expected && restored != machine);
    }
}
