//! Locks a node's data directories, checks whose they are, and stores the node's identity.
//!
//! The Raft logs and the disk generation are in a directory that is named after the node ID. A new
//! identity can therefore never vote with the log of an old one.
//!
//! A directory on a failed disk is left out. If it held the identity, the node takes a new one, and
//! keeps the pieces on its other disks.

mod opening;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use piecelog_legacy::ValueKind;
use piecelog_proto::cluster::{ClusterMap, NodeRoles};
use piecelog_proto::codec::DecodeError;
use piecelog_proto::control::FoundingRecord;
use piecelog_proto::disks::DiskStatus;
use piecelog_proto::{ClusterId, NodeId};
use piecelog_runtime::control_file::{
    ControlValue, overwrite_control_file, read_control_file, read_uncached_control_file,
    write_control_file,
};
use piecelog_runtime::{Environment, File, FileSystem, OpenMode, is_out_of_resources};
use piecelog_storage::report_unusable_disk;
use serde::{Deserialize, Serialize};

use self::opening::{UnopenedDirectory, open_directories};
use crate::provisioning::generate_id;
use crate::{NodeConfig, NodeError};

const LOCK_FILE: &str = "lock";
const LABEL_FILE: &str = "label";
const IDENTITY_FILE: &str = "identity";
const MAP_FILE: &str = "cluster-map";
const IDENTITY_DIRECTORY_PREFIX: &str = "node-";

/// Names the owner of a data directory.
#[derive(Clone, Serialize, Deserialize)]
struct Label {
    cluster_id: ClusterId,
    name: String,
    roles: NodeRoles,
    /// Set once the cluster has formed.
    formation_id: Option<u64>,
}

impl ControlValue for Label {
    const MAGIC: [u8; 8] = *b"PLGLABEL";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::Label.convert_value(body)
    }
}

impl fmt::Display for Label {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let NodeRoles { storage, log } = self.roles;
        write!(formatter, "node {:?} (roles.storage = {storage}, roles.log = {log})", self.name)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub(crate) node_id: NodeId,
    /// `None` until the node has learned that the cluster exists.
    pub(crate) founding: Option<FoundingRecord>,
    /// Whether the node has created its replicas of the groups in which it is a first voter.
    pub(crate) has_founded_groups: bool,
    /// The name of the node. Format versions before 4 did not record it.
    pub(crate) name: Option<String>,
}

impl ControlValue for Identity {
    const MAGIC: [u8; 8] = *b"PLGIDENT";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::Identity.convert_value(body)
    }
}

#[derive(Serialize, Deserialize)]
struct CachedMap(Arc<ClusterMap>);

impl ControlValue for CachedMap {
    const MAGIC: [u8; 8] = *b"PLGCLMAP";

    fn convert_legacy_value(body: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
        ValueKind::CachedMap.convert_value(body)
    }
}

/// Holds the lock of every data directory until it is dropped.
pub(crate) struct DataDirectories {
    environment: Environment,
    /// The directory with the latest identity, or else the first that works.
    main_directory: PathBuf,
    directories: Vec<LockedDirectory>,
    /// The storage role takes these.
    unopened_directories: Mutex<Vec<UnopenedDirectory>>,
    /// The directories that were opened after the start.
    late_directories: Mutex<Vec<LockedDirectory>>,
    /// The unopened directories of a node without the storage role.
    pub(crate) failed_disks: Vec<DiskStatus>,
}

struct LockedDirectory {
    path: PathBuf,
    /// As it was when the node started.
    label: Label,
    has_identity: bool,
    _lock: Arc<dyn File>,
}

impl DataDirectories {
    pub(crate) async fn open(
        environment: Environment,
        config: &NodeConfig,
    ) -> Result<Self, NodeError> {
        let file_system = environment.file_system();
        let (directories, unopened) = open_directories(&environment, config).await?;
        let timeout_error = io::ErrorKind::TimedOut.into();
        let report_disk = |UnopenedDirectory { path, opening }: &_| {
            report_unusable_disk(path, opening.as_ref().err().unwrap_or(&timeout_error))
        };
        let failed_disks =
            unopened.iter().filter(|_| !config.roles.storage).map(report_disk).collect();
        let with_identity = directories.iter().filter(|directory| directory.has_identity);
        let mut identity_paths = Vec::from_iter(with_identity.map(|directory| &directory.path));
        if identity_paths.len() > 1 {
            identity_paths = vec![find_latest_directory(file_system, &identity_paths).await];
        }
        let main_directory =
            identity_paths.first().copied().unwrap_or(&directories[0].path).clone();
        let (unopened_directories, late_directories) = (unopened.into(), Mutex::default());
        Ok(Self {
            environment,
            main_directory,
            directories,
            unopened_directories,
            late_directories,
            failed_disks,
        })
    }

    pub(crate) fn list_paths(&self) -> Arc<[PathBuf]> {
        self.directories.iter().map(|directory| directory.path.clone()).collect()
    }

    /// Returns a directory that belonged to a formed cluster when the node started.
    pub(crate) fn find_used_directory(&self) -> Option<&Path> {
        let mut directories = self.directories.iter();
        Some(&directories.find(|directory| directory.label.formation_id.is_some())?.path)
    }

    /// Records in each label that the directory belongs to this formation, and to no other.
    pub(crate) async fn claim_directories(&self, formation_id: u64) -> Result<(), NodeError> {
        for directory in &self.directories {
            self.claim_directory(directory, formation_id).await?;
        }
        Ok(())
    }

    async fn claim_directory(
        &self,
        LockedDirectory { path, label, .. }: &LockedDirectory,
        formation_id: u64,
    ) -> Result<(), NodeError> {
        if label.formation_id.is_none() {
            let label = Label { formation_id: Some(formation_id), ..label.clone() };
            write_control_file(self.environment.file_system(), &path.join(LABEL_FILE), &label)
                .await?;
        } else if label.formation_id != Some(formation_id) {
            return Err(NodeError::OtherFormation(path.clone()));
        }
        Ok(())
    }

    /// Returns the stored identity. If it is missing or damaged, stores a new one.
    pub(crate) async fn load_identity(&self, name: &str) -> Result<Identity, NodeError> {
        if let Some(identity) = self.read_value::<Identity>(IDENTITY_FILE).await? {
            let owner = match &identity.name {
                Some(owner) => Some(owner.clone()),
                None => (self.load_map().await?)
                    .and_then(|map| Some(map.nodes.get(&identity.node_id)?.name.clone())),
            };
            // Under another node's ID, this process would take that node's place in the cluster.
            if let Some(actual) = owner.filter(|owner| owner != name) {
                let (path, expected) = (self.get_identity_path(), name.to_owned());
                return Err(NodeError::OtherIdentity { path, actual, expected });
            }
            return Ok(Identity { name: Some(name.to_owned()), ..identity });
        }
        let node_id = NodeId(generate_id(&self.environment));
        let name = Some(name.to_owned());
        let identity = Identity { node_id, founding: None, has_founded_groups: false, name };
        self.store_identity(&identity).await?;
        Ok(identity)
    }

    pub(crate) async fn store_identity(&self, identity: &Identity) -> io::Result<()> {
        self.write_value(IDENTITY_FILE, identity).await
    }

    pub(crate) fn get_identity_path(&self) -> PathBuf {
        self.main_directory.join(IDENTITY_FILE)
    }

    /// Returns why a start would not find the identity `node` on the device. Returns `None` if the
    /// lock file is gone too, because a directory that was emptied or unmounted needs a new identity.
    pub(crate) async fn find_identity_damage(&self, node: NodeId) -> Option<io::Error> {
        let (file_system, path) = (self.environment.file_system(), self.get_identity_path());
        let error = match read_uncached_control_file::<Identity>(file_system, &path).await {
            Ok(Some(identity)) if identity.node_id == node => return None,
            Ok(Some(Identity { node_id, .. })) => {
                let message = format!("{path:?} has the node ID {node_id} instead of {node}");
                io::Error::new(io::ErrorKind::InvalidData, message)
            }
            Ok(None) => io::ErrorKind::NotFound.into(),
            Err(error) => error,
        };
        (!is_out_of_resources(&error) && self.read_change_time().await.is_ok()).then_some(error)
    }

    /// Makes the next start take a new identity.
    pub(crate) async fn discard_identity(&self) -> io::Result<()> {
        let file_system = self.environment.file_system();
        file_system.remove_file(&self.get_identity_path()).await?;
        file_system.sync_directory(&self.main_directory).await
    }

    pub(crate) async fn load_map(&self) -> io::Result<Option<Arc<ClusterMap>>> {
        Ok(self.read_value(MAP_FILE).await?.map(|CachedMap(map)| map))
    }

    pub(crate) async fn store_map(&self, map: Arc<ClusterMap>) -> io::Result<()> {
        self.write_value(MAP_FILE, &CachedMap(map)).await
    }

    pub(crate) fn get_identity_directory(&self, node: NodeId) -> PathBuf {
        self.main_directory.join(format!("{IDENTITY_DIRECTORY_PREFIX}{node}"))
    }

    /// Deletes the directories of the earlier identities of `node` that have left `map`.
    pub(crate) async fn remove_former_identities(
        &self,
        node: NodeId,
        map: &ClusterMap,
    ) -> io::Result<()> {
        if !map.nodes.contains_key(&node) {
            return Ok(());
        }
        let file_system = self.environment.file_system();
        for name in file_system.list_directory(&self.main_directory).await? {
            let owner = name.strip_prefix(IDENTITY_DIRECTORY_PREFIX).and_then(|id| id.parse().ok());
            if owner.is_some_and(|owner| !map.nodes.contains_key(&NodeId(owner))) {
                file_system.remove_directory(&self.main_directory.join(name)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn read_value<T: ControlValue>(&self, name: &str) -> io::Result<Option<T>> {
        read_undamaged_value(self.environment.file_system(), &self.main_directory.join(name)).await
    }

    pub(crate) async fn overwrite_value(
        &self,
        name: &str,
        value: &impl ControlValue,
    ) -> io::Result<()> {
        let path = self.main_directory.join(name);
        overwrite_control_file(self.environment.file_system(), &path, value).await
    }

    /// Returns the ctime of a file that the node never changes, which differs in any copy.
    pub(crate) async fn read_change_time(&self) -> io::Result<i64> {
        let path = self.main_directory.join(LOCK_FILE);
        let file = self.environment.file_system().open_file(&path, OpenMode::Existing).await?;
        Ok(file.get_metadata().await?.change_time_ns)
    }

    pub(crate) async fn write_value(
        &self,
        name: &str,
        value: &impl ControlValue,
    ) -> io::Result<()> {
        let path = self.main_directory.join(name);
        write_control_file(self.environment.file_system(), &path, value).await
    }
}

/// Returns whether a node has been a member of a formed cluster with the data directory `directory`.
pub fn has_joined_cluster(directory: &Path) -> bool {
    directory.join(MAP_FILE).exists()
}

/// Returns the directory with the newest map that lists its identity. The other identities precede
/// a disk failure, or never joined.
async fn find_latest_directory<'a>(
    file_system: &dyn FileSystem,
    paths: &[&'a PathBuf],
) -> &'a PathBuf {
    let mut latest = (0, paths[0]);
    for &path in paths {
        if let Ok(Some(CachedMap(map))) = read_control_file(file_system, &path.join(MAP_FILE)).await
            && let Ok(Some(Identity { node_id, .. })) =
                read_control_file(file_system, &path.join(IDENTITY_FILE)).await
            && map.nodes.contains_key(&node_id)
            && map.version > latest.0
        {
            latest = (map.version, path);
        }
    }
    latest.1
}

async fn lock_directory(
    file_system: &dyn FileSystem,
    directory: &Path,
) -> Result<Arc<dyn File>, NodeError> {
    file_system.create_directory(directory).await?;
    let file = file_system.open_file(&directory.join(LOCK_FILE), OpenMode::Create).await?;
    file.try_lock().map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => NodeError::DirectoryInUse(directory.into()),
        _ => error.into(),
    })?;
    Ok(file)
}

/// Returns the label of `directory`, which must match `config`. Writes one if it has none.
async fn check_label(
    file_system: &dyn FileSystem,
    directory: &Path,
    config: &NodeConfig,
) -> Result<Label, NodeError> {
    let (cluster_id, name) = (config.cluster.cluster_id, config.name.clone());
    let expected = Label { cluster_id, name, roles: config.roles, formation_id: None };
    let (path, directory) = (directory.join(LABEL_FILE), directory.to_owned());
    let Some(label) = read_undamaged_value::<Label>(file_system, &path).await? else {
        write_control_file(file_system, &path, &expected).await?;
        return Ok(expected);
    };
    if label.cluster_id != cluster_id {
        Err(NodeError::OtherCluster { directory, actual: label.cluster_id, expected: cluster_id })
    } else if (&label.name, label.roles) != (&config.name, config.roles) {
        let (actual, expected) = (label.to_string(), expected.to_string());
        Err(NodeError::OtherNode { directory, actual, expected })
    } else {
        // This raises the label's format version.
        overwrite_control_file(file_system, &path, &label).await?;
        Ok(label)
    }
}

async fn read_undamaged_value<T: ControlValue>(
    file_system: &dyn FileSystem,
    path: &Path,
) -> io::Result<Option<T>> {
    match read_control_file(file_system, path).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%error, "replacing a damaged control file");
            Ok(None)
        }
        result => result,
    }
}
