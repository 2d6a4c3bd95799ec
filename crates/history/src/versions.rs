//! The versions of one file, and which of them are retained.
//!
//! Every version from the *floor* to the latest is retained. A *hold*, which is a pin or a tag,
//! retains one version, also below the floor. A version that is not retained never becomes so.

mod numbering;
mod size_reductions;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use imbl::OrdMap;
use piecelog_proto::cluster::RetentionPolicy;
use piecelog_proto::codec::compact;
use piecelog_proto::publication::ChangeKind;
use piecelog_proto::reconciliation::LOST_VERSION;
use piecelog_proto::{InodeId, Result, Version, format_error};
use serde::{Deserialize, Serialize};

pub(crate) use self::numbering::Numbering;
use crate::accounts::Accounts;
use crate::chunked_queue::ChunkedQueue;
use crate::context::{Context, compute_deadline};

/// The longest time for which the history size retains a superseded version.
const MAX_HISTORY_AGE: Duration = Duration::from_secs(24 * 60 * 60);
/// The least that a commit counts toward the history size.
const MIN_CHARGED_BYTES: u64 = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VersionInfo {
    pub kind: ChangeKind,
    pub size: u64,
    pub written_bytes: u64,
    pub committed_unix_ms: u64,
    /// The wrapping sum of what all versions up to this one count toward the history size.
    charged_bytes: u64,
}

/// States that every version below `version` was superseded by `time_ms`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Timestamp {
    version: Version,
    time_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct VersionReference {
    count: u64,
    info: VersionInfo,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VersionLog {
    pub policy: RetentionPolicy,
    pub last_commit_ms: u64,
    pub ingested_bytes: u64,
    /// The account that the size of the latest version is charged to.
    #[serde(default)]
    pub account: Option<InodeId>,
    /// A snapshot encodes it separately.
    #[serde(skip)]
    pub numbering: Numbering,
    /// From feature level 3, the size of each version that reduced it further than all later ones.
    /// A snapshot encodes it separately.
    #[serde(skip)]
    pub size_reductions: OrdMap<Version, u64>,
    /// From the floor to the latest version, at the indexes that `numbering` gives.
    pub infos: ChunkedQueue<VersionInfo>,
    /// Ascending, with versions above the floor.
    #[serde(with = "compact")]
    timestamps: ChunkedQueue<Timestamp>,
    /// A version that gets a timestamp once the clock's `applied_commit_count` reaches the number.
    pending_timestamp: Option<(Version, u64)>,
    holds: OrdMap<Version, VersionReference>,
}

impl VersionLog {
    pub fn new(policy: RetentionPolicy, context: &mut Context) -> Self {
        let (infos, timestamps, holds) = Default::default();
        let mut log = Self {
            policy,
            last_commit_ms: 0,
            ingested_bytes: 0,
            account: None,
            pending_timestamp: None,
            numbering: Numbering::default(),
            size_reductions: OrdMap::new(),
            infos,
            timestamps,
            holds,
        };
        log.push_version(ChangeKind::Create, 0, 0, context);
        log
    }

    pub fn get_floor(&self) -> Version {
        self.numbering.get_version(self.infos.get_indexes().start)
    }

    pub fn get_latest(&self) -> Version {
        self.numbering.get_version(self.infos.get_indexes().end - 1)
    }

    /// Returns the version that the next commit creates.
    pub fn get_next(&self) -> Version {
        self.numbering.get_version(self.infos.get_indexes().end)
    }

    pub fn skip_versions(&mut self, count: u64) {
        self.numbering.skip_versions(self.get_next(), count);
    }

    pub fn get_latest_info(&self) -> VersionInfo {
        self.infos.last().expect("the latest version is retained")
    }

    pub fn check_not_skipped(&self, version: Version) -> Result<()> {
        if version == LOST_VERSION {
            return Err(format_error!(
                VersionExpired,
                "the version of the file in the directory tag was lost in a recovery"
            ));
        }
        if self.numbering.is_skipped(version) {
            return Err(format_error!(
                VersionExpired,
                "version {version} was lost or skipped in the recovery of its log group"
            ));
        }
        Ok(())
    }

    /// Fails unless `version` is retained.
    pub fn get_info(&self, version: Version) -> Result<VersionInfo> {
        self.check_not_skipped(version)?;
        let info = self.infos.get(self.numbering.get_index(version));
        let info = info.or_else(|| Some(self.holds.get(&version)?.info));
        info.ok_or_else(|| match (self.get_floor(), self.get_latest()) {
            (_, latest) if version > latest => format_error!(
                VersionNotFound,
                "version {version} is above the latest version {latest}"
            ),
            (floor, _) => format_error!(
                VersionExpired,
                "version {version} has expired: it is below oldest_contiguous_version {floor} \
                 and neither pinned nor tagged"
            ),
        })
    }

    /// Iterates over the retained versions below `end`, newest first.
    pub fn iter_retained(&self, end: Version) -> impl Iterator<Item = (Version, VersionInfo)> {
        let indexes = self.infos.get_indexes();
        let contiguous = (indexes.start..indexes.end.min(self.numbering.get_index(end))).rev();
        let held = self.holds.range(..end.min(self.get_floor())).rev();
        contiguous
            .filter_map(|index| Some((self.numbering.get_version(index), self.infos.get(index)?)))
            .chain(held.map(|(&version, hold)| (version, hold.info)))
    }

    pub fn push_version(
        &mut self,
        kind: ChangeKind,
        size: u64,
        written_bytes: u64,
        context: &mut Context,
    ) {
        if context.has_feature_level(3) && self.infos.last().is_some_and(|info| size < info.size) {
            self.record_size_reduction(size);
        }
        if let Some(account) = self.account
            && let old_size = self.get_latest_info().size
            && old_size != size
        {
            context.accounts.record_size(account, old_size, size);
        }
        let previous_bytes = self.infos.last().map_or(0, |info| info.charged_bytes);
        self.infos.push(VersionInfo {
            kind,
            size,
            written_bytes,
            committed_unix_ms: context.clock.unix_ms,
            charged_bytes: previous_bytes.wrapping_add(written_bytes.max(MIN_CHARGED_BYTES)),
        });
        self.last_commit_ms = context.clock.now_ms;
        self.ingested_bytes = self.ingested_bytes.saturating_add(written_bytes);
        context.totals.version_count += 1;
        context.totals.commit_count += u64::from(kind != ChangeKind::Create);
        context.totals.ingested_bytes = context.totals.ingested_bytes.saturating_add(written_bytes);
        context.totals.last_commit_ms = context.clock.now_ms;
    }

    pub fn set_account(&mut self, account: Option<InodeId>, accounts: &mut Accounts) {
        let (size, old_account) = (self.get_latest_info().size, self.account);
        self.account = account;
        if let Some(directory) = old_account.filter(|_| old_account != account) {
            accounts.record_size(directory, size, 0);
            accounts.update_account(directory, |account| account.file_count -= 1);
        }
        if let Some(directory) = account.filter(|_| old_account != account) {
            accounts.update_account(directory, |account| account.file_count += 1);
            accounts.record_size(directory, 0, size);
        }
    }

    /// Checks a restored log against itself and against the number of holders of each version.
    pub fn is_consistent(&self, hold_counts: BTreeMap<Version, u64>) -> bool {
        let indexes = self.infos.get_indexes();
        let timestamps =
            self.timestamps.get_indexes().filter_map(|index| self.timestamps.get(index));
        let stamped = timestamps.map(|timestamp| timestamp.version);
        let mut versions = stamped.chain(self.pending_timestamp.map(|(version, _)| version));
        !indexes.is_empty()
            && self.infos.has_valid_chunks()
            && self.timestamps.has_valid_chunks()
            && versions.all(|version| version < self.get_next())
            && self.iter_holds().eq(hold_counts)
    }

    /// Iterates over the held versions and their numbers of holders.
    pub fn iter_holds(&self) -> impl Iterator<Item = (Version, u64)> {
        self.holds.iter().map(|(&version, hold)| (version, hold.count))
    }

    pub fn has_holds(&self) -> bool {
        !self.holds.is_empty()
    }

    pub fn is_held(&self, version: Version) -> bool {
        self.holds.contains_key(&version)
    }

    pub fn count_holds(&self, version: Version) -> u64 {
        self.holds.get(&version).map_or(0, |hold| hold.count)
    }

    /// Returns the lowest held version in `versions`.
    pub fn find_hold(&self, versions: Range<Version>) -> Option<Version> {
        let (&version, _) = self.holds.get_next(&versions.start)?;
        (version < versions.end).then_some(version)
    }

    /// Returns the highest held version below `version`.
    pub fn find_hold_before(&self, version: Version) -> Option<Version> {
        Some(*self.holds.get_prev(&Version(version.0.checked_sub(1)?))?.0)
    }

    pub fn acquire_hold(&mut self, version: Version) -> Result<VersionInfo> {
        let info = self.get_info(version)?;
        self.holds.entry(version).or_insert(VersionReference { count: 0, info }).count += 1;
        Ok(info)
    }

    /// Returns whether `version` has ceased to be retained.
    pub fn release_hold(&mut self, version: Version) -> bool {
        let hold = self.holds.get_mut(&version);
        let hold = hold.unwrap_or_else(|| panic!("I5: the released version {version} is not held"));
        hold.count -= 1;
        let is_released = hold.count == 0 && self.holds.remove(&version).is_some();
        if is_released && let Some(reduction) = self.find_next_reduction(version) {
            self.prune_size_reductions(reduction..=reduction);
        }
        is_released && version < self.get_floor()
    }

    /// Returns the number of versions that have no timestamp yet.
    pub fn count_new_versions(&self) -> u64 {
        let stamped = self.timestamps.last().map_or(self.get_floor(), |last| last.version);
        self.infos.get_indexes().end - 1 - self.numbering.get_index(stamped)
    }

    /// Timestamps the versions that are known to have taken effect.
    fn record_timestamps(&mut self, context: &Context) {
        let clock = context.clock;
        let latest = (self.get_latest(), context.totals.commit_count);
        let mut candidates = [latest].into_iter().chain(self.pending_timestamp);
        match candidates.find(|&(_, commit_count)| commit_count <= clock.applied_commit_count) {
            Some((version, _)) => {
                self.timestamps.push(Timestamp { version, time_ms: clock.now_ms });
                self.pending_timestamp = (version < latest.0).then_some(latest);
            }
            None => _ = self.pending_timestamp.get_or_insert(latest),
        }
    }

    /// Raises the floor as far as the policy allows.
    pub fn expire_versions(&mut self, context: &mut Context) {
        if self.count_new_versions() > 0 {
            self.record_timestamps(context);
        }
        let now_ms = context.clock.now_ms;
        let window_floor = self.find_floor_by_age(self.policy.window, now_ms);
        if window_floor > self.get_floor() {
            let age_floor = self.find_floor_by_age(MAX_HISTORY_AGE, now_ms);
            self.raise_floor(window_floor.min(age_floor.max(self.find_floor_by_size())), context);
        }
    }

    pub fn raise_floor(&mut self, floor: Version, context: &mut Context) {
        let (previous_floor, floor_index) = (self.get_floor(), self.numbering.get_index(floor));
        assert!(
            (previous_floor..=self.get_latest()).contains(&floor),
            "I6: the floor moves from {previous_floor} to {floor}, with the latest version {}",
            self.get_latest()
        );
        context.totals.version_count -= floor_index - self.infos.get_indexes().start;
        self.infos.remove_before(floor_index);
        let index = self.timestamps.partition_point(|timestamp| timestamp.version <= floor);
        self.timestamps.remove_before(index);
        if context.has_feature_level(4) {
            self.infos.shrink_if_sparse();
            self.timestamps.shrink_if_sparse();
        }
        self.prune_size_reductions(previous_floor.next()..=floor);
    }

    /// Returns when [`Self::expire_versions`] next has work, if nothing more is written.
    pub fn get_next_expiry_ms(&self, now_ms: u64) -> Option<u64> {
        if self.count_new_versions() > 0 {
            return Some(now_ms + 1);
        }
        let age = match self.exceeds_history_size(self.infos.first()?) {
            true => self.policy.window,
            false => self.policy.window.max(MAX_HISTORY_AGE),
        };
        Some(compute_deadline(self.timestamps.first()?.time_ms, age))
    }

    /// Returns the lowest version that was superseded less than `age` ago, or is the latest.
    fn find_floor_by_age(&self, age: Duration, now_ms: u64) -> Version {
        let is_old = |timestamp: Timestamp| compute_deadline(timestamp.time_ms, age) <= now_ms;
        let last_old_index = self.timestamps.partition_point(is_old).checked_sub(1);
        let timestamp = last_old_index.and_then(|index| self.timestamps.get(index));
        timestamp.map_or(self.get_floor(), |timestamp| timestamp.version)
    }

    /// Returns the lowest version that the history size retains, or the latest.
    pub fn find_floor_by_size(&self) -> Version {
        let index = self.infos.partition_point(|info| self.exceeds_history_size(info));
        self.numbering.get_version(index).min(self.get_latest())
    }

    fn exceeds_history_size(&self, info: VersionInfo) -> bool {
        let later_bytes = self.get_latest_info().charged_bytes.wrapping_sub(info.charged_bytes);
        later_bytes >= self.policy.history_bytes
    }
}
