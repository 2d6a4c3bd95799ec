//! Opens the disks of a store concurrently, and runs the tasks of each.
//!
//! The store starts without a disk that fails or hangs. Such a disk is [absent](crate::disk_list)
//! until its opening ends.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use piecelog_proto::disks::DiskStatus;
use piecelog_runtime::{Environment, Task};
use tokio::sync::{Mutex as AsyncMutex, mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::StoreOptions;
use crate::catalog::SharedCatalog;
use crate::cleaner::Cleaner;
use crate::disk::Disk;
use crate::disk_list::{DiskEntry, DiskList, DiskListFile};
use crate::health::{
    check_hole_punching, is_disk_failure, mark_pieces, monitor_disk, report_slow_opening,
    report_unusable_disk,
};
use crate::recovery::recover_disk;
use crate::space_manager::SpaceManager;
use crate::verification::monitor_containers;
use crate::writer::Writers;

/// The store starts without the disks of which none has completed an operation for this long.
const STALL_TIMEOUT_SECONDS: u32 = 15;
/// The timeout for writing the disk list to one disk, and the delay before another attempt.
const LIST_WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The directory of a store on one disk.
pub struct StoreDirectory {
    pub path: PathBuf,
    /// The store accesses `path` only after this has succeeded.
    pub preparation: BoxFuture<'static, io::Result<()>>,
}

impl From<&PathBuf> for StoreDirectory {
    fn from(path: &PathBuf) -> Self {
        Self { path: path.clone(), preparation: async { Ok(()) }.boxed() }
    }
}

enum DiskState {
    Opening,
    Open(Arc<OpenDisk>),
    Unusable(DiskStatus),
}

struct OpenDisk {
    id: u64,
    disk: Arc<Disk>,
    /// The disk list on this disk. A write of that list holds the lock.
    stored_list: AsyncMutex<Option<DiskListFile>>,
}

pub(crate) struct DiskSet {
    environment: Environment,
    options: StoreOptions,
    pub catalog: SharedCatalog,
    pub writers: Writers,
    paths: Vec<PathBuf>,
    /// One for each of `paths`.
    states: Mutex<Vec<DiskState>>,
    list: Mutex<DiskList>,
    /// Signals each disk that has opened.
    pub openings: watch::Sender<()>,
    /// Increases while the opening of any disk makes progress.
    step_count: Arc<AtomicU64>,
}

impl DiskSet {
    /// Returns the set, and one task for each disk.
    pub async fn open(
        environment: &Environment,
        directories: Vec<StoreDirectory>,
        options: StoreOptions,
    ) -> io::Result<(Arc<Self>, Vec<Task>)> {
        let catalog = SharedCatalog::default();
        let set = Arc::new(Self {
            environment: environment.clone(),
            options,
            writers: Writers::new(environment.clone(), catalog.clone()),
            catalog,
            paths: directories.iter().map(|directory| directory.path.clone()).collect(),
            states: Mutex::new(directories.iter().map(|_| DiskState::Opening).collect()),
            list: Mutex::default(),
            openings: watch::Sender::default(),
            step_count: Arc::default(),
        });
        let (sender, results) = mpsc::unbounded_channel();
        let start_disk = |(index, StoreDirectory { preparation, .. })| {
            environment.spawn(set.clone().run_disk(index, preparation, sender.clone()))
        };
        let tasks = directories.into_iter().enumerate().map(start_disk).collect();
        set.wait_for_disks(results).await?;
        Ok((set, tasks))
    }

    /// Counts single seconds, so that a pause of the process does not look like a disk that hangs.
    async fn wait_for_disks(
        &self,
        mut results: mpsc::UnboundedReceiver<io::Result<()>>,
    ) -> io::Result<()> {
        let (mut opening_count, mut has_open_disk, mut idle_seconds) = (self.paths.len(), false, 0);
        while opening_count > 0 && !(has_open_disk && idle_seconds >= STALL_TIMEOUT_SECONDS) {
            let step_count = self.step_count.load(Relaxed);
            let Ok(Some(result)) = timeout(Duration::from_secs(1), results.recv()).await else {
                let is_idle = self.step_count.load(Relaxed) == step_count;
                idle_seconds = if is_idle { idle_seconds + 1 } else { 0 };
                continue;
            };
            opening_count -= 1;
            match result {
                Ok(()) => has_open_disk = true,
                Err(error) if is_disk_failure(&error) && (has_open_disk || opening_count > 0) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    async fn run_disk(
        self: Arc<Self>,
        index: usize,
        preparation: BoxFuture<'static, io::Result<()>>,
        results: mpsc::UnboundedSender<io::Result<()>>,
    ) {
        let (path, mut tasks) = (&self.paths[index], Vec::new());
        let opening = async {
            preparation.await?;
            self.open_disk(index, path, &mut tasks).await
        };
        let result = report_slow_opening(path, opening).await;
        if let Err(error) = &result {
            self.states.lock()[index] = DiskState::Unusable(report_unusable_disk(path, error));
        }
        results.send(result).ok();
        loop {
            sleep(LIST_WRITE_TIMEOUT).await;
            if let Some(disk) = self.get_open_disk(index) {
                self.store_list(&disk).await;
            }
        }
    }

    /// Adds the tasks of the disk to `tasks`.
    async fn open_disk(
        self: &Arc<Self>,
        index: usize,
        path: &Path,
        tasks: &mut Vec<Task>,
    ) -> io::Result<()> {
        let Self { environment, catalog, .. } = &**self;
        let (disk, names) = Disk::open(environment, path, self.options.clone()).await?;
        match check_hole_punching(&disk).await {
            // The stored pieces must stay available.
            Err(error) if !names.is_empty() => tracing::error!(%error, "drain this node"),
            result => result?,
        }
        let stored_list = DiskListFile::read(&disk).await?;
        let volumes = recover_disk(&disk, names, catalog, &self.step_count).await;
        let volumes = volumes.inspect_err(|error| {
            // The index may already have some pieces of the disk, which repair must replace.
            disk.health.record_failure(error, true);
            tasks.push(environment.spawn(mark_pieces(disk.clone(), catalog.clone(), |_| true)));
        })?;
        tasks
            .extend(volumes.into_iter().map(|volume| environment.spawn_computation(volume.seal())));
        let id = self.add_to_list(&disk, stored_list.clone());
        let open_disk = OpenDisk { id, disk: disk.clone(), stored_list: stored_list.into() };
        self.states.lock()[index] = DiskState::Open(open_disk.into());
        self.openings.send_replace(());
        // The other disks name this one before it takes a piece.
        self.store_lists().await;
        tasks.extend([
            self.writers.add_disk(&disk, catalog),
            environment.spawn_computation(Cleaner::new(disk.clone(), catalog.clone()).run()),
            environment.spawn_computation(SpaceManager::new(disk.clone(), catalog.clone()).run()),
            environment.spawn_computation(monitor_containers(disk.clone(), catalog.clone())),
            environment.spawn(monitor_disk(disk, self.clone())),
        ]);
        Ok(())
    }

    /// Returns the ID of `disk`. A disk without a list, as format 3 left it, names every configured
    /// directory. A copy of an open disk gets an ID of its own.
    fn add_to_list(&self, disk: &Disk, stored_list: Option<DiskListFile>) -> u64 {
        let mut list = self.list.lock();
        let id = stored_list.as_ref().map(|file| file.own_id).filter(|&id| !list.has_open_disk(id));
        let id = id.unwrap_or_else(|| self.environment.generate_random());
        let create_entry =
            |path: &PathBuf| DiskEntry { id: None, directory: path.display().to_string() };
        let listed_disks = stored_list
            .map_or_else(|| self.paths.iter().map(create_entry).collect(), |file| file.disks);
        list.add_open_disk(id, disk.to_string(), listed_disks);
        id
    }

    async fn store_lists(&self) {
        let disks = Vec::from_iter((0..self.paths.len()).filter_map(|i| self.get_open_disk(i)));
        join_all(disks.iter().map(|disk| self.store_list(disk))).await;
    }

    /// A disk that is full or hangs must not stop the store, so [`Self::run_disk`] repeats the write.
    async fn store_list(&self, OpenDisk { id, disk, stored_list }: &OpenDisk) {
        let write = async {
            let mut stored_list = stored_list.lock().await;
            let file = self.list.lock().create_file(*id);
            if stored_list.as_ref() != Some(&file) && !disk.health.has_failed() {
                file.write(disk).await?;
                *stored_list = Some(file);
            }
            io::Result::Ok(())
        };
        let result = timeout(LIST_WRITE_TIMEOUT, write).await;
        if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
            tracing::warn!(%disk, %error, "cannot write the list of disks");
        }
    }

    fn get_open_disk(&self, index: usize) -> Option<Arc<OpenDisk>> {
        match &self.states.lock()[index] {
            DiskState::Open(disk) => Some(disk.clone()),
            DiskState::Opening | DiskState::Unusable(_) => None,
        }
    }

    pub fn list_open_disks(&self) -> Vec<Arc<Disk>> {
        let disks = (0..self.paths.len()).filter_map(|index| self.get_open_disk(index));
        disks.map(|open_disk| open_disk.disk.clone()).collect()
    }

    pub fn list_statuses(&self) -> Vec<DiskStatus> {
        let get_status = |(state, path): (&DiskState, &PathBuf)| match state {
            DiskState::Opening => DiskStatus {
                directory: path.display().to_string(),
                failure: Some("it has not been opened yet, because it hangs".into()),
                ..DiskStatus::default()
            },
            DiskState::Open(open_disk) => open_disk.disk.get_status(),
            DiskState::Unusable(status) => status.clone(),
        };
        self.states.lock().iter().zip(&self.paths).map(get_status).collect()
    }

    pub fn list_absent_disks(&self) -> Vec<String> {
        self.list.lock().absent_disks.iter().map(|entry| entry.directory.clone()).collect()
    }

    pub async fn forget_absent_disks(&self) {
        self.list.lock().absent_disks.clear();
        self.store_lists().await;
    }
}
