//! What a client has seen, which its stale reads and opens must not contradict (P3).
//!
//! That is the latest version of each file, and the revision of each Raft group: of the namespace in
//! the root group, and of the tags in a log group. Only a replica that has reached them may answer.

use piecelog_proto::log::{Consistency, MinimumState};
use piecelog_proto::{FileKey, GroupId, Version};
use serde::{Deserialize, Serialize};

use crate::observed_versions::ObservedVersions;
use crate::session::Session;
use crate::{Client, File};

/// The versions and revisions that a client has seen. See [`Client::get_observations`].
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Observations {
    pub(crate) versions: ObservedVersions,
    pub(crate) revisions: Vec<(GroupId, u64)>,
}

impl Client {
    /// Returns everything that this client has seen, for a client that continues its work.
    pub fn get_observations(&self) -> Observations {
        let versions = self.session.observed_versions.lock().clone();
        Observations { versions, revisions: self.router().seen_revisions().list_revisions() }
    }

    /// Makes the stale reads and opens of a new client respect what another has seen.
    pub fn set_observations(&self, observations: Observations) {
        self.session.observe_revisions(&observations.revisions);
        *self.session.observed_versions.lock() = observations.versions;
    }
}

impl File {
    /// Returns what this handle's client has seen of the file.
    pub fn get_observations(&self) -> Observations {
        let (minimum, mut versions) =
            (self.session.get_minimum_state(self.key, true), ObservedVersions::default());
        versions.record_version(self.key.id, minimum.version);
        Observations { versions, revisions: vec![(self.key.group, minimum.tag_revision)] }
    }

    /// Makes the stale reads of this handle's client respect what another has seen of the file.
    pub fn merge_observations(&self, observations: &Observations) {
        self.session.observe_revisions(&observations.revisions);
        self.session.observe_version(self.key, observations.versions.get_min_version(self.key.id));
    }
}

impl Session {
    pub(crate) fn observe_version(&self, file: FileKey, version: Version) {
        self.observed_versions.lock().record_version(file.id, version);
    }

    /// Returns the oldest state that may answer a stale query about `file`.
    pub(crate) fn get_minimum_state(&self, file: FileKey, reads_tags: bool) -> MinimumState {
        let tag_revision = self.router.seen_revisions().get_revision(file.group);
        MinimumState {
            version: self.observed_versions.lock().get_min_version(file.id),
            tag_revision: if reads_tags { tag_revision } else { 0 },
            rename_revision: 0,
        }
    }

    pub(crate) fn get_consistency(
        &self,
        file: FileKey,
        reads_tags: bool,
        allow_stale: bool,
    ) -> Consistency {
        match allow_stale {
            true => Consistency::Stale(self.get_minimum_state(file, reads_tags)),
            false => Consistency::Linearizable,
        }
    }

    fn observe_revisions(&self, revisions: &[(GroupId, u64)]) {
        for &(group, revision) in revisions {
            self.router.seen_revisions().record_revision(group, revision);
        }
    }
}
