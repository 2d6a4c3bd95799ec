//! Measures the space of one disk, and returns to the file system what puts will not reuse.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use piecelog_proto::disks::WriteCause;

use crate::bad_sectors::{check_suspect_containers, retire_container, shrink_retired_files};
use crate::catalog::{ContainerState, SharedCatalog};
use crate::cleaning_policy::{select_empty_containers, select_volumes_to_trim};
use crate::disk::{Disk, RESERVED_FILE_COUNT};
use crate::index::ContainerId;
use crate::inventory::{count_used_bytes, list_unsettled_containers, read_inventory};
use crate::maintenance_timer::wait_for_maintenance;
use crate::volume::lifecycle::OwnedVolume;

/// A disk with at most this many segments gains nothing from cleaning, so it needs no reserve.
const MAX_UNRESERVED_SEGMENT_COUNT: u64 = 4;
/// The interval at which suspect containers and newly retired files are read.
const BAD_SECTOR_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct SpaceManager {
    disk: Arc<Disk>,
    catalog: SharedCatalog,
    /// The length of the puts within the last `reuse_window`.
    recent_put_bytes: AtomicU64,
    /// Whether a retired file may still have readable blocks.
    has_retired_space: AtomicBool,
}

impl SpaceManager {
    pub fn new(disk: Arc<Disk>, catalog: SharedCatalog) -> Self {
        Self { disk, catalog, recent_put_bytes: AtomicU64::new(0), has_retired_space: true.into() }
    }

    /// Measuring has its own loop, because admission depends on it and trimming can take long.
    pub async fn run(self) {
        let options = &self.disk.options;
        let sample_count = options.reuse_window.div_duration_f64(options.maintenance_interval);
        let mut samples = VecDeque::from(vec![0; sample_count as usize]);
        let measure = async {
            loop {
                wait_for_maintenance(&self.disk, options.maintenance_interval).await;
                let put_bytes = self.disk.count_put_bytes();
                samples.push_back(put_bytes);
                self.recent_put_bytes.store(put_bytes - samples.pop_front().unwrap_or(0), Relaxed);
                self.report_failure(self.measure_space().await);
            }
        };
        let release = async {
            loop {
                wait_for_maintenance(&self.disk, options.maintenance_interval).await;
                if !self.disk.health.has_failed() {
                    self.report_failure(self.manage_segment_files().await);
                    self.report_failure(self.trim_volumes().await);
                }
            }
        };
        let isolate = async {
            loop {
                wait_for_maintenance(&self.disk, BAD_SECTOR_INTERVAL).await;
                if !self.disk.health.has_failed() {
                    self.report_failure(self.isolate_bad_sectors().await);
                }
            }
        };
        futures::join!(measure, release, isolate);
    }

    async fn isolate_bad_sectors(&self) -> io::Result<()> {
        if self.has_retired_space.swap(false, Relaxed) {
            let result = shrink_retired_files(&self.disk).await;
            result.inspect_err(|_| self.has_retired_space.store(true, Relaxed))?;
        }
        check_suspect_containers(&self.disk, &self.catalog).await
    }

    fn report_failure(&self, result: io::Result<()>) {
        if let Err(error) = result
            && !self.disk.health.has_failed()
        {
            tracing::warn!(disk = %self.disk, %error, "failed to manage the free space");
            self.disk.health.request_probe();
        }
    }

    async fn measure_space(&self) -> io::Result<()> {
        let mut containers = list_unsettled_containers(&self.catalog, &self.disk);
        containers.retain(|(_, container)| container.is_allocation_stale);
        for (id, container) in containers {
            if let Some(container) = self.catalog.lock().containers.get_mut(&id) {
                container.is_allocation_stale = false;
            }
            let result = self.disk.read_allocated_bytes(container.name).await;
            if let Some(container) = self.catalog.lock().containers.get_mut(&id) {
                match result {
                    Ok(allocated_bytes) => container.allocated_bytes = allocated_bytes,
                    Err(_) => container.is_allocation_stale = true,
                }
            }
        }
        let trimmable_bytes =
            read_inventory(&self.catalog, &self.disk, |inventory| inventory.trimmable_bytes);
        let result =
            self.disk.measure_free_space(count_used_bytes(&self.catalog, &self.disk)).await;
        self.disk.set_trimmable_bytes(trimmable_bytes);
        result
    }

    async fn trim_volumes(&self) -> io::Result<()> {
        let (recent_put_bytes, free_bytes) =
            (self.recent_put_bytes.load(Relaxed), self.disk.get_free_bytes());
        let victims = read_inventory(&self.catalog, &self.disk, |inventory| {
            select_volumes_to_trim(inventory, &self.disk.options, recent_put_bytes, free_bytes)
        });
        for id in victims {
            if !self.discard_if_empty(id).await?
                && let Some(volume) = OwnedVolume::acquire(&self.catalog, id, false).await?
            {
                volume.trim().await?;
            }
        }
        Ok(())
    }

    /// Recycles empty segments, and keeps free files in proportion to the rate of puts. Segments
    /// empty in bursts, and deleting a file and writing a new one both delay fsyncs.
    async fn manage_segment_files(&self) -> io::Result<()> {
        let Disk { options, directory, scheduler, .. } = &*self.disk;
        let containers = list_unsettled_containers(&self.catalog, &self.disk);
        for id in select_empty_containers(&containers, options) {
            self.discard_if_empty(id).await?;
        }
        let segments = containers.iter().filter(|(_, container)| !container.is_volume());
        let segment_bytes: u64 = segments.map(|(_, segment)| segment.allocated_bytes).sum();
        let surplus_bytes = (self.recent_put_bytes.load(Relaxed).min(segment_bytes))
            .min(self.disk.get_free_bytes().saturating_sub(directory.count_free_bytes()));
        directory
            .trim_pool(RESERVED_FILE_COUNT + (surplus_bytes / options.segment_bytes) as usize)
            .await?;
        if directory.count_free_files() < RESERVED_FILE_COUNT
            && segment_bytes > MAX_UNRESERVED_SEGMENT_COUNT * options.segment_bytes
            && self.disk.get_free_bytes() > 0
        {
            directory
                .create_free_file_in_steps(options.segment_bytes, || {
                    scheduler.begin_background_step()
                })
                .await?;
            self.disk.count_write(WriteCause::ZeroFill, options.segment_bytes);
        }
        Ok(())
    }

    /// Returns false if the container has pieces or an owner, or waits for a check.
    async fn discard_if_empty(&self, id: ContainerId) -> io::Result<bool> {
        let mut container = {
            let mut catalog = self.catalog.lock();
            let container = catalog.containers.get(&id);
            if container.is_none_or(|container| {
                container.live_bytes > 0
                    || !(container.is_reusable() || container.state == ContainerState::Failed)
            }) {
                return Ok(false);
            }
            catalog.remove_container(id)
        };
        let (disk, name) = (&self.disk, container.name);
        disk.close_file(name);
        let result = if container.state == ContainerState::Failed {
            let result = retire_container(disk, name).await;
            self.has_retired_space.store(true, Relaxed);
            result
        } else if !container.is_volume() && disk.is_full_length(container.allocated_bytes) {
            disk.directory.recycle_segment(name.sequence).await
        } else {
            disk.environment.file_system().remove_file(&disk.build_path(name)).await
        };
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
            container.state = ContainerState::Failed;
            container.postpone_maintenance();
            self.catalog.lock().containers.insert(id, container);
        }
        result.map(|()| true)
    }
}
