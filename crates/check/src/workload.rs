//! A random workload that uses every client operation on a few small files, and records it.
//!
//! All randomness comes from the environment, so a simulation seed reproduces the workload.

mod buffered_writes;
mod names;
mod publication;
mod reads;
mod versions;
mod writes;

use std::pin::pin;
use std::time::Duration;

use futures::future::{join_all, ready, select};
use piecelog_client::{Client, File, NamespaceCache, VersionSelector};
use piecelog_proto::{ErrorKind, Result, StridedRange, Version};
use piecelog_runtime::Environment;
use rand::prelude::*;
use tokio::time::Instant;

use crate::{Call, Interface, Operation, Outcome, Recorder, Reply, Selector};
pub use buffered_writes::run_buffered_client;
use reads::HeldPin;

/// Exceeds the size of every file of the workload.
pub(crate) const WHOLE_FILE_BYTES: u64 = 1 << 30;
/// The pause after an error, which keeps a loop of failing calls from spinning.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How many of the newest history entries a client searches for a version or a name to use.
const SEARCH_DEPTH: usize = 500;

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    /// Must differ between `Client` instances. By default it is random.
    pub client_id: Option<u64>,
    /// A directory that nothing outside the history writes to.
    pub directory: String,
    pub duration: Duration,
    /// The number of operations that one client runs at a time.
    pub concurrency: usize,
    pub file_count: usize,
    /// Writes start below this offset.
    pub max_file_bytes: u64,
    pub max_write_bytes: u64,
    /// The mean pause between two operations.
    pub mean_pause: Duration,
    /// The longest pause between a transaction's uploads and its commit. Above the lease timeout,
    /// it lets the pieces be reclaimed first if the client is cut off.
    pub max_transaction_pause: Duration,
    /// States that the client's timeout outlasts every fault. The client then only reads, and a
    /// failed read is a violation. So is one whose future is dropped.
    pub is_final_reader: bool,
}

impl Default for WorkloadOptions {
    fn default() -> Self {
        Self {
            client_id: None,
            directory: "/check".to_owned(),
            duration: Duration::from_secs(10),
            concurrency: 2,
            file_count: 3,
            max_file_bytes: 32 << 10,
            max_write_bytes: 8 << 10,
            mean_pause: Duration::from_millis(100),
            max_transaction_pause: Duration::from_secs(1),
            is_final_reader: false,
        }
    }
}

/// Runs random operations for `options.duration`. Except with `options.is_final_reader`, the
/// future may be dropped at any time.
pub async fn run_client(
    environment: &Environment,
    client: &Client,
    recorder: &Recorder,
    options: &WorkloadOptions,
) {
    let deadline = Instant::now() + options.duration;
    let client_id = options.client_id.unwrap_or_else(|| generate_id(&mut environment.create_rng()));
    let session =
        Session { client, client_id, recorder, options, is_final: options.is_final_reader };
    let names = NamespaceCache::new(client.clone());
    let run_actor = |_| Actor::new(session, &names, environment.create_rng()).run(deadline);
    let actors = join_all((0..options.concurrency).map(run_actor));
    select(actors, pin!(names.maintain_lease(|| ready(())))).await;
}

/// Reads the latest version of every file. Call it after all faults have ended, because an error
/// counts as a violation.
pub async fn read_back(
    environment: &Environment,
    client: &Client,
    recorder: &Recorder,
    options: &WorkloadOptions,
) {
    let client_id = generate_id(&mut environment.create_rng());
    let session = Session { client, client_id, recorder, options, is_final: true };
    for path in recorder.list_written_paths() {
        session.read_final_version(path).await;
    }
}

/// Returns a unique number that a JSON parser reads exactly.
fn generate_id(rng: &mut SmallRng) -> u64 {
    rng.random_range(1 << 40..1 << 48)
}

fn select_version(version: u64) -> VersionSelector {
    VersionSelector::Number(Version(version))
}

/// A path, and the time at which it was opened.
#[derive(Clone)]
struct Target {
    path: String,
    opened_us: u64,
}

impl From<String> for Target {
    fn from(path: String) -> Self {
        Self { path, opened_us: 0 }
    }
}

#[derive(Clone)]
struct Handle {
    file: File,
    target: Target,
}

/// One client and its recorder.
#[derive(Clone, Copy)]
struct Session<'a> {
    client: &'a Client,
    client_id: u64,
    recorder: &'a Recorder,
    options: &'a WorkloadOptions,
    /// Whether each read must succeed.
    is_final: bool,
}

impl Session<'_> {
    fn create_operation(&self, target: &Target, call: Call) -> Operation {
        Operation {
            client: self.client_id,
            interface: Interface::Rust,
            clock: 0,
            start_us: 0,
            end_us: 0,
            path: target.path.clone(),
            opened_us: target.opened_us,
            is_final: self.is_final && matches!(call, Call::Read { .. }),
            call,
            outcome: Outcome::never_returned(),
        }
    }

    /// Runs `future`, which must do nothing before it is polled, and records it as `call`.
    async fn record_call<T>(
        &self,
        target: &Target,
        call: Call,
        future: impl Future<Output = Result<T>>,
        describe: impl FnOnce(&T) -> Reply,
    ) -> Result<T> {
        let operation = self.recorder.start_operation(self.create_operation(target, call));
        let result = future.await;
        operation.finish(result.as_ref().map(describe));
        result
    }

    async fn record_version(
        &self,
        handle: &Handle,
        call: Call,
        future: impl Future<Output = Result<Version>>,
    ) -> Result<()> {
        self.record_call(&handle.target, call, future, |&version| version.into()).await.map(drop)
    }
}

#[derive(Clone, Copy)]
enum Action {
    Write,
    WriteVectored,
    WriteStrided,
    WriteTransaction,
    WriteConditional,
    Append,
    Truncate,
    Replace,
    AbandonUpload,
    ReadLatest,
    ReadVersion,
    ReadStale,
    Stat,
    Pin,
    ReadPinned,
    ChangeName,
    LookUpName,
    RenameOver,
    ChangeTag,
    ReadTag,
    Wait,
    Watch,
    Log,
    Diff,
    Restore,
    Clone,
}

const ACTION_WEIGHTS: &[(Action, u32)] = &[
    (Action::Write, 22),
    (Action::WriteVectored, 6),
    (Action::WriteStrided, 6),
    (Action::WriteTransaction, 2),
    (Action::WriteConditional, 3),
    (Action::Append, 6),
    (Action::Truncate, 2),
    (Action::Replace, 1),
    (Action::AbandonUpload, 1),
    (Action::ReadLatest, 16),
    (Action::ReadVersion, 8),
    (Action::ReadStale, 6),
    (Action::Stat, 4),
    (Action::Pin, 3),
    (Action::ReadPinned, 8),
    (Action::ChangeName, 3),
    (Action::LookUpName, 3),
    (Action::RenameOver, 1),
    (Action::ChangeTag, 2),
    (Action::ReadTag, 3),
    (Action::Wait, 1),
    (Action::Watch, 1),
    (Action::Log, 1),
    (Action::Diff, 1),
    (Action::Restore, 1),
    (Action::Clone, 1),
];

const READER_ACTION_WEIGHTS: &[(Action, u32)] = &[
    (Action::ReadLatest, 16),
    (Action::ReadVersion, 8),
    (Action::Pin, 3),
    (Action::ReadPinned, 8),
    (Action::ReadTag, 3),
];

/// Runs one operation at a time.
struct Actor<'a> {
    session: Session<'a>,
    names: &'a NamespaceCache,
    rng: SmallRng,
    /// The path and the open handle of each shared file, followed by this actor's clone.
    files: Vec<(String, Option<Handle>)>,
    tags: Vec<(Handle, String)>,
    pins: Vec<HeldPin>,
    /// An empty file that this actor will rename or remove.
    own_path: Option<String>,
}

impl<'a> Actor<'a> {
    fn new(session: Session<'a>, names: &'a NamespaceCache, rng: SmallRng) -> Self {
        let WorkloadOptions { directory, file_count, .. } = session.options;
        let files =
            (0..*file_count).map(|index| (format!("{directory}/file-{index}"), None)).collect();
        Self { names, session, rng, files, tags: Vec::new(), pins: Vec::new(), own_path: None }
    }

    async fn run(mut self, deadline: Instant) {
        while Instant::now() < deadline {
            let mut pause = self.session.options.mean_pause.mul_f64(2.0 * self.rng.random::<f64>());
            let file_index = self.rng.random_range(0..self.files.len());
            if let Err(error) = self.run_action(file_index).await {
                match error.kind {
                    ErrorKind::Fenced => self.files[file_index].1 = None,
                    ErrorKind::NotFound
                    | ErrorKind::VersionNotFound
                    | ErrorKind::VersionExpired
                    | ErrorKind::Conflict => {}
                    _ => pause = pause.max(RETRY_DELAY),
                }
            }
            tokio::time::sleep(pause).await;
        }
    }

    async fn run_action(&mut self, file_index: usize) -> Result<()> {
        let handle = &self.open_file(file_index).await?;
        let is_reader = self.session.options.is_final_reader;
        let weights = if is_reader { READER_ACTION_WEIGHTS } else { ACTION_WEIGHTS };
        let choice = weights.choose_weighted(&mut self.rng, |&(_, weight)| weight);
        match choice.expect("the weights are positive").0 {
            Action::Write => self.write_range(handle).await,
            Action::WriteVectored => self.write_vectored(handle).await,
            Action::WriteStrided => self.write_strided(handle).await,
            Action::WriteTransaction => self.write_transaction(handle).await,
            Action::WriteConditional => self.write_conditional(handle).await,
            Action::Append => self.append_data(handle).await,
            Action::Truncate => self.truncate_file(handle).await,
            Action::Replace => self.replace_content(handle).await,
            Action::AbandonUpload => self.abandon_upload(handle).await,
            Action::ReadLatest => self.read_latest(handle).await,
            Action::ReadVersion => self.read_version(handle).await,
            Action::ReadStale => self.read_stale(handle).await,
            Action::Stat => self.stat_file(handle).await,
            Action::Pin => self.acquire_pin(handle).await,
            Action::ReadPinned => self.read_pinned().await,
            Action::ChangeName => self.change_name().await,
            Action::RenameOver => self.rename_over_file().await,
            Action::LookUpName => self.look_up_name().await,
            Action::ChangeTag => self.change_tag(handle).await,
            Action::ReadTag => self.read_tag(handle).await,
            Action::Wait => self.wait_for_version(handle).await,
            Action::Watch => self.watch_versions(handle).await,
            Action::Log => self.list_version(handle).await,
            Action::Diff => self.diff_versions(handle).await,
            Action::Restore => self.restore_version(handle).await,
            Action::Clone => self.clone_file(handle).await,
        }
    }

    async fn open_file(&mut self, file_index: usize) -> Result<Handle> {
        let (path, handle) = &mut self.files[file_index];
        if let Some(handle) = handle {
            return Ok(handle.clone());
        }
        let file = self.session.client.create(path, true).await?;
        let target = Target { path: path.clone(), opened_us: self.session.recorder.read_clock() };
        Ok(handle.insert(Handle { file, target }).clone())
    }

    /// Returns the same choice for the history and for the client.
    fn choose_selector(&mut self, handle: &Handle) -> (Selector, VersionSelector) {
        if self.rng.random() {
            return (Selector::Latest, VersionSelector::Latest);
        }
        let version = self.choose_version(handle, 300);
        (Selector::Version(version), select_version(version))
    }

    /// Returns a log-uniform number from 1 to `max`.
    fn generate_length(&mut self, max: u64) -> u64 {
        ((max as f64 + 1.0).powf(self.rng.random()) as u64).clamp(1, max.max(1))
    }

    fn generate_offset(&mut self) -> u64 {
        self.rng.random_range(0..self.session.options.max_file_bytes)
    }

    fn generate_rows(&mut self) -> StridedRange {
        let count = self.rng.random_range(2..=12);
        let max_length = self.session.options.max_write_bytes / u64::from(count);
        let length = self.generate_length(max_length);
        let stride = length + self.generate_length(2 * max_length) - 1;
        StridedRange { offset: self.generate_offset(), length, stride, count }
    }

    /// Returns a version that is at most `max_age` below one that any client got recently.
    fn choose_version(&mut self, handle: &Handle, max_age: u64) -> u64 {
        let recent_version = self.session.recorder.find_recent(SEARCH_DEPTH, |operation| {
            let is_relevant = operation.call.is_commit() && operation.path == handle.target.path;
            operation.reply().filter(|_| is_relevant).map(|reply| reply.version)
        });
        // A clone has no version 0.
        recent_version.unwrap_or(0).saturating_sub(self.generate_length(max_age + 1) - 1).max(1)
    }
}
