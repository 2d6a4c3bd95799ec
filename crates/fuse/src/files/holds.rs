//! Tells the root group which files are open, so that they stay usable after they are removed.
//!
//! Most files are closed at once, so the hold of a reader is *deferred*: the lease of the name cache
//! keeps its file, and the mount reports it only if it lasts or the name may be removed. The request
//! that creates a file also holds it, until the next report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use fuser::Errno;
use parking_lot::Mutex;
use piecelog_client::{Client, FileKey, GroupId};
use piecelog_proto::namespace::{CreationHold, HoldFiles, MAX_HELD_FILES};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::error::{Result, convert_error};
use crate::saved_state::{SavedState, StateKey};

/// A closed file stays held for up to this long, so that opening it again needs no request.
const MAX_IDLE_DURATION: Duration = Duration::from_millis(500);
/// A deferred hold or pin that has lasted this long is sent. Until then, an expired lease can lose it.
pub(crate) const DEFERRAL_DURATION: Duration = Duration::from_millis(100);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

/// The number of the holds of each file, and since when it has had one.
type OpenCounts = BTreeMap<FileKey, (usize, Instant)>;

pub(crate) struct HeldFiles {
    client: Client,
    holder: u64,
    open_counts: Mutex<OpenCounts>,
    revisions: Mutex<Revisions>,
    deferral: Notify,
    last_report: tokio::sync::Mutex<Report>,
}

/// Reports and creations take their revisions from one counter.
struct Revisions {
    last: u64,
    running_creations: BTreeSet<u64>,
    /// Whether the root group may have holds that have ended, and that the last report does not show.
    has_ended_holds: bool,
}

/// Keeps the hold of a creation until it is dropped.
pub(crate) struct RunningCreation<'a> {
    held_files: &'a HeldFiles,
    pub(crate) hold: CreationHold,
}

struct Report {
    request: HoldFiles,
    /// `None` unless the request succeeded.
    time: Option<Instant>,
}

/// Keeps a file held until it is dropped.
pub(crate) struct OpenFileReference {
    held_files: Arc<HeldFiles>,
    key: FileKey,
}

impl HeldFiles {
    /// The first report of a successor replaces the holds of the killed mount.
    pub(crate) fn new(client: Client, saved: &SavedState) -> Self {
        let generate_id = || client.router().pool().environment().generate_random();
        let holder = saved.find_value(StateKey::HoldOwner).unwrap_or_else(generate_id);
        saved.save_value(StateKey::HoldOwner, &holder);
        let last = saved.get_counter_start();
        let revisions =
            Revisions { last, running_creations: BTreeSet::new(), has_ended_holds: last > 0 };
        let request = HoldFiles { holder, revision: last, ..Default::default() };
        Self {
            client,
            holder,
            open_counts: Mutex::default(),
            revisions: revisions.into(),
            deferral: Notify::new(),
            last_report: Report { request, time: None }.into(),
        }
    }

    /// [`Self::add_hold`] must take over the new file before the result is dropped. Without capacity it
    /// fails, because the open would otherwise fail and leave the file.
    pub(crate) fn begin_creation(&self) -> Result<RunningCreation<'_>> {
        require_capacity(&self.open_counts.lock())?;
        let mut revisions = self.revisions.lock();
        revisions.last += 1;
        let hold = CreationHold { holder: self.holder, revision: revisions.last };
        revisions.running_creations.insert(hold.revision);
        Ok(RunningCreation { held_files: self, hold })
    }

    /// Like [`Self::hold_file`], but the root group learns of the hold only with the next report.
    pub(crate) fn add_hold(self: &Arc<Self>, key: FileKey) -> Result<OpenFileReference> {
        add_open(&mut self.open_counts.lock(), key)?;
        Ok(OpenFileReference { held_files: self.clone(), key })
    }

    pub(crate) async fn hold_file(self: &Arc<Self>, key: FileKey) -> Result<OpenFileReference> {
        let hold = self.add_hold(key)?;
        let mut report = self.last_report.lock().await;
        if !report.has_file(key) {
            self.send_report(&mut report).await?;
        }
        Ok(hold)
    }

    /// Returns a deferred hold, if the name cache then knows that the file `is_linked`.
    pub(crate) fn defer_hold(
        self: &Arc<Self>,
        key: FileKey,
        is_linked: impl FnOnce() -> bool,
    ) -> Option<OpenFileReference> {
        let hold = self.add_hold(key).ok().filter(|_| is_linked())?;
        self.deferral.notify_one();
        Some(hold)
    }

    /// Reports any deferred holds. A failure has been logged, and [`Self::renew_holds`] repeats it.
    pub(crate) async fn send_new_holds(&self) {
        let mut report = self.last_report.lock().await;
        if !self.open_counts.lock().keys().all(|&key| report.has_file(key)) {
            let _ = self.send_report(&mut report).await;
        }
    }

    /// Releases the holds of closed files, which would keep a removed file in its quota. The wait is
    /// short, because [`Self::renew_holds`] repeats the report.
    pub(crate) async fn release_ended_holds(&self) {
        let release = async {
            let mut report = self.last_report.lock().await;
            if self.has_ended_holds(&report) {
                let _ = self.send_report(&mut report).await;
            }
        };
        let _ = tokio::time::timeout(MAX_IDLE_DURATION, release).await;
    }

    fn has_ended_holds(&self, report: &Report) -> bool {
        let open_counts = self.open_counts.lock();
        self.revisions.lock().has_ended_holds
            || report.request.files.iter().any(|key| !open_counts.contains_key(key))
    }

    /// Repeats the holds before they expire, and releases those of closed files. It never returns.
    pub(crate) async fn renew_holds(&self) {
        loop {
            let renewal_interval = self.client.router().poll_lease_timeout() / 4;
            tokio::select! {
                () = sleep(MAX_IDLE_DURATION.min(renewal_interval)) => {}
                () = self.deferral.notified() => sleep(DEFERRAL_DURATION).await,
            }
            let mut report = self.last_report.lock().await;
            let is_due = report.time.is_none_or(|time| time.elapsed() >= renewal_interval);
            let files = &report.request.files;
            let is_outdated = self.has_ended_holds(&report)
                || report.time.is_none() && report.request.revision > 0
                || self.open_counts.lock().iter().any(|(key, (_, start_time))| {
                    start_time.elapsed() >= DEFERRAL_DURATION && files.binary_search(key).is_err()
                });
            if (is_due && !files.is_empty()) || is_outdated {
                // A failure has been logged, and the next iteration repeats the request.
                let _ = self.send_report(&mut report).await;
            }
        }
    }

    /// Must precede the exit of the mount, whose holds would otherwise last for 24 hours.
    pub(crate) async fn release_holds(&self) {
        self.open_counts.lock().clear();
        let release = async {
            let mut report = self.last_report.lock().await;
            if self.revisions.lock().last > 0 {
                // The last request may have been dropped, or have failed without an effect.
                let _ = self.send_report(&mut report).await;
            }
        };
        let _ = tokio::time::timeout(RELEASE_TIMEOUT, release).await;
    }

    fn update_request(&self, request: &mut HoldFiles) {
        let (open_counts, mut revisions) = (self.open_counts.lock(), self.revisions.lock());
        let files = Vec::from_iter(open_counts.keys().copied());
        if std::mem::take(&mut revisions.has_ended_holds) || files != request.files {
            revisions.last += 1;
            (request.revision, request.files) = (revisions.last, files);
            request.running_creations = revisions.running_creations.iter().copied().collect();
        }
    }

    async fn send_report(&self, report: &mut Report) -> Result<()> {
        self.update_request(&mut report.request);
        report.time = None;
        let start_time = Instant::now();
        let deadline = start_time + self.client.options().timeout;
        let result =
            self.client.router().call_group(GroupId::ROOT, &report.request, deadline).await;
        result.map_err(|failure| convert_error(failure.into()))?;
        report.time = Some(start_time);
        Ok(())
    }
}

impl Report {
    fn has_file(&self, key: FileKey) -> bool {
        self.time.is_some() && self.request.files.binary_search(&key).is_ok()
    }
}

impl Drop for RunningCreation<'_> {
    fn drop(&mut self) {
        let mut revisions = self.held_files.revisions.lock();
        revisions.running_creations.remove(&self.hold.revision);
        revisions.has_ended_holds = true;
    }
}

impl Drop for OpenFileReference {
    fn drop(&mut self) {
        let mut open_counts = self.held_files.open_counts.lock();
        if let Some((open_count @ 2.., start_time)) = open_counts.remove(&self.key) {
            open_counts.insert(self.key, (open_count - 1, start_time));
        }
    }
}

/// The root group would refuse a longer report, and so let all holds of the mount expire.
fn require_capacity(open_counts: &OpenCounts) -> Result<()> {
    if open_counts.len() < MAX_HELD_FILES { Ok(()) } else { Err(Errno::ENFILE) }
}

fn add_open(open_counts: &mut OpenCounts, key: FileKey) -> Result<()> {
    if !open_counts.contains_key(&key) {
        require_capacity(open_counts)?;
    }
    open_counts.entry(key).or_insert((0, Instant::now())).0 += 1;
    Ok(())
}

#[cfg(test)]
mod tests {
    use piecelog_proto::FileId;

    use super::*;

    #[test]
    fn open_beyond_the_limit_does_not_enter_the_report() {
        let build_key = |index: usize| FileKey { group: GroupId::ROOT, id: FileId(index as u64) };
        let mut open_counts = BTreeMap::new();
        for index in 0..MAX_HELD_FILES {
            add_open(&mut open_counts, build_key(index)).unwrap();
        }
        assert_eq!(add_open(&mut open_counts, build_key(MAX_HELD_FILES)), Err(Errno::ENFILE));
        assert_eq!(add_open(&mut open_counts, build_key(0)), Ok(()));
        assert_eq!(open_counts.len(), MAX_HELD_FILES);
    }
}
