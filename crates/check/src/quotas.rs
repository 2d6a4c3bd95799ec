//! A workload that fills two nested quotas, and checks them in both directions.
//!
//! While changes run, the usage of a quota is known only between two bounds. The lower one must never
//! exceed the limit, and a refusal needs a time during its call at which the upper one does.

use std::cell::RefCell;
use std::collections::BTreeMap;

use futures::future::try_join_all;
use piecelog_client::{Client, Error, ErrorKind, File, QuotaLimits, VersionSelector};
use rand::prelude::*;

/// The directories of the outer and the inner quota.
const QUOTA_PATHS: [&str; 2] = ["outer", "outer/inner"];
const WRITER_COUNT: usize = 8;
const CHANGES_PER_WRITER: usize = 12;
const MAX_ATTEMPT_COUNT: usize = 10;
const SOURCE_SIZE: u64 = 700;
/// The files of the writers precede it. It lies in the inner quota.
const SHARED_FILE: usize = WRITER_COUNT;

#[derive(Debug, thiserror::Error)]
pub enum QuotaFailure {
    #[error("a quota is violated: {0}")]
    Violation(String),
    #[error("a call below a quota has failed: {0}")]
    Call(#[from] Error),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct QuotaCounts {
    pub accepted_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
}

/// The bytes and the entries of a quota.
type Usage = [u64; 2];

struct RunningChange {
    file: usize,
    /// `None` removes the file.
    size: Option<u64>,
    may_exceed_limit: bool,
}

struct Model {
    limits: [Usage; 2],
    /// The acknowledged size of each file that exists.
    sizes: [Option<u64>; WRITER_COUNT + 1],
    /// By writer. A change whose outcome is unknown stays, and its writer stops.
    running_changes: BTreeMap<usize, RunningChange>,
    counts: QuotaCounts,
}

struct Round<'a> {
    client: &'a Client,
    directory: &'a str,
    source: File,
    shared_file: File,
    model: RefCell<Model>,
}

/// Returns the index of the innermost quota of `file`.
fn get_quota(file: usize) -> usize {
    1 - file % 2
}

impl Model {
    /// `select_size` chooses between the sizes that a file may have.
    fn compute_usage(
        &self,
        quota: usize,
        select_size: fn(Option<u64>, Option<u64>) -> Option<u64>,
    ) -> Usage {
        let files = (0..self.sizes.len()).filter(|&file| get_quota(file) >= quota);
        let sizes = files.filter_map(|file| {
            let changes = self.running_changes.values().filter(|change| change.file == file);
            changes.map(|change| change.size).fold(self.sizes[file], select_size)
        });
        // The directory of the inner quota is an entry of the outer one.
        let initial_usage = [0, u64::from(quota == 0)];
        sizes.fold(initial_usage, |[byte_count, file_count], size| {
            [byte_count + size, file_count + 1]
        })
    }

    fn exceeds_limit(&self, quota: usize, usage: Usage) -> bool {
        usage.iter().zip(self.limits[quota]).any(|(&count, limit)| count > limit)
    }

    fn begin_change(&mut self, writer: usize, file: usize, size: Option<u64>) {
        self.running_changes.insert(writer, RunningChange { file, size, may_exceed_limit: false });
        let may_exceed =
            [0, 1].map(|quota| self.exceeds_limit(quota, self.compute_usage(quota, Ord::max)));
        for change in self.running_changes.values_mut() {
            change.may_exceed_limit |= change.size > self.sizes[change.file]
                && may_exceed[..=get_quota(change.file)].contains(&true);
        }
    }

    fn finish_change(
        &mut self,
        writer: usize,
        result: Result<(), Error>,
    ) -> Result<(), QuotaFailure> {
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown) {
            self.counts.unknown_count += 1;
            return Ok(());
        }
        let RunningChange { file, size, may_exceed_limit } =
            self.running_changes.remove(&writer).expect("the change has begun");
        match result {
            Ok(()) => self.counts.accepted_count += 1,
            Err(error) if error.kind != ErrorKind::QuotaExceeded => return Err(error.into()),
            Err(error) => {
                self.counts.refused_count += 1;
                return require(may_exceed_limit, || {
                    format!("size {size:?} of file {file} fits beside {:?}: {error}", self.sizes)
                });
            }
        }
        self.sizes[file] = if file == SHARED_FILE { size.max(self.sizes[file]) } else { size };
        (0..QUOTA_PATHS.len()).try_for_each(|quota| {
            let usage = self.compute_usage(quota, Ord::min);
            require(!self.exceeds_limit(quota, usage), || {
                format!("usage {usage:?} exceeds the limits {:?}", self.limits[quota])
            })
        })
    }
}

fn require(condition: bool, describe: impl FnOnce() -> String) -> Result<(), QuotaFailure> {
    if condition { Ok(()) } else { Err(QuotaFailure::Violation(describe())) }
}

impl Round<'_> {
    async fn run_change<T>(
        &self,
        (writer, file): (usize, usize),
        size: Option<u64>,
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<(), QuotaFailure> {
        self.model.borrow_mut().begin_change(writer, file, size);
        let result = change.await.map(drop);
        self.model.borrow_mut().finish_change(writer, result)
    }

    async fn write_shared_file(&self, writer: usize, size: u64) -> Result<(), QuotaFailure> {
        let write = self.shared_file.write(size - 1, "x".into());
        self.run_change((writer, SHARED_FILE), Some(size), write).await
    }

    async fn run_writer(&self, writer: usize, mut random: SmallRng) -> Result<(), QuotaFailure> {
        let (client, key) = (self.client, (writer, writer));
        let path = &format!("{}/{}/{writer}", self.directory, QUOTA_PATHS[get_quota(writer)]);
        let max_shared_size = self.model.borrow().limits[1][0] * 2 / 3;
        self.write_shared_file(writer, max_shared_size * (writer as u64 + 1) / 12).await?;
        let is_running = |_: &_| !self.model.borrow().running_changes.contains_key(&writer);
        for _ in (0..CHANGES_PER_WRITER).take_while(is_running) {
            let (length, size) = (random.random_range(1..1000), self.model.borrow().sizes[writer]);
            let open_file = || client.open(path);
            match (size, random.random_range(0..10)) {
                (_, 0) => {
                    self.write_shared_file(writer, random.random_range(1..max_shared_size)).await
                }
                (None, 1..5) => {
                    let clone = self.source.clone_to(path, VersionSelector::Latest);
                    self.run_change(key, Some(SOURCE_SIZE), clone).await
                }
                (None, _) => self.run_change(key, Some(0), client.create(path, false)).await,
                (Some(_), 1 | 2) => self.run_change(key, None, client.remove(path)).await,
                (Some(_), 3 | 4) => {
                    self.run_change(key, Some(length), open_file().await?.truncate(length)).await
                }
                (Some(size), _) => {
                    let data = vec![1; length as usize].into();
                    self.run_change(key, Some(size + length), open_file().await?.append(data)).await
                }
            }?;
        }
        Ok(())
    }

    /// Both bounds are equal unless an outcome is unknown.
    async fn check_final_usage(&self) -> Result<(), QuotaFailure> {
        let quotas = self.client.list_quotas(self.directory).await?;
        let actual =
            Vec::from_iter(quotas.iter().map(|quota| [quota.used_bytes, quota.file_count]));
        for (quota, usage) in actual.iter().enumerate() {
            let [min, max] = [Ord::min, Ord::max]
                .map(|select_size| self.model.borrow().compute_usage(quota, select_size));
            require((0..2).all(|index| (min[index]..=max[index]).contains(&usage[index])), || {
                format!("the usage of quota {quota} is {usage:?}; expected {min:?} to {max:?}")
            })?;
        }
        let max_size = {
            let Model { limits, sizes, .. } = &*self.model.borrow();
            let [outer_bytes, inner_bytes] =
                [0, 1].map(|quota| limits[quota][0].saturating_sub(actual[quota][0]));
            sizes[SHARED_FILE].unwrap_or(0) + outer_bytes.min(inner_bytes)
        };
        self.write_shared_file(WRITER_COUNT, max_size + 1).await?;
        self.write_shared_file(WRITER_COUNT + 1, max_size.max(1)).await
    }
}

/// Creates, fills and removes `directory`. `client` needs an admin token, and a timeout that outlasts
/// every fault. `seed` selects the limits and the changes.
pub async fn run_quota_round(
    client: &Client,
    directory: &str,
    seed: u64,
) -> Result<QuotaCounts, QuotaFailure> {
    let mut random = SmallRng::seed_from_u64(seed);
    let limits = [
        [random.random_range(3000..12_000), random.random_range(7..12)],
        [random.random_range(1500..6000), random.random_range(3..7)],
    ];
    let [source_path, shared_path] =
        [format!("{directory}/source"), format!("{directory}/{}/shared", QUOTA_PATHS[1])];
    let source = repeat_until_known(|| client.create(&source_path, true)).await?;
    repeat_until_known(|| source.truncate(SOURCE_SIZE)).await?;
    let shared_file = repeat_until_known(|| client.create(&shared_path, true)).await?;
    for (path, [max_bytes, max_files]) in QUOTA_PATHS.into_iter().zip(limits) {
        let limits = QuotaLimits { max_bytes: Some(max_bytes), max_files: Some(max_files) };
        let path = format!("{directory}/{path}");
        repeat_until_known(|| client.set_quota(&path, limits)).await?;
    }
    let sizes = std::array::from_fn(|file| (file == SHARED_FILE).then_some(0));
    let (running_changes, counts) = Default::default();
    let model = RefCell::new(Model { limits, sizes, running_changes, counts });
    let round = Round { client, directory, source, shared_file, model };
    let run_writer = |writer| round.run_writer(writer, SmallRng::from_rng(&mut random));
    try_join_all((0..WRITER_COUNT).map(run_writer)).await?;
    round.check_final_usage().await?;
    match repeat_until_known(|| client.remove_tree(directory)).await {
        Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(round.model.into_inner().counts),
    }
}

/// The root group may discard the result of a call that a fault has delayed.
async fn repeat_until_known<T, F: Future<Output = Result<T, Error>>>(
    call: impl Fn() -> F,
) -> Result<T, Error> {
    for _ in 1..MAX_ATTEMPT_COUNT {
        match call().await {
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {}
            result => return result,
        }
    }
    call().await
}

#[cfg(test)]
mod tests {
    use piecelog_proto::format_error;

    use super::*;

    fn create_model() -> Model {
        let (sizes, running_changes, counts) = Default::default();
        Model { limits: [[1000, 10], [500, 10]], sizes, running_changes, counts }
    }

    #[test]
    fn an_excess_is_a_violation() {
        let mut model = create_model();
        model.begin_change(0, 0, Some(400));
        model.begin_change(1, 1, Some(601));
        model.finish_change(0, Ok(())).unwrap();
        assert!(matches!(model.finish_change(1, Ok(())), Err(QuotaFailure::Violation(_))));
    }

    #[test]
    fn a_refusal_is_a_violation_unless_concurrent_changes_explain_it() {
        let refuse = || Err(format_error!(QuotaExceeded, "the quota is full"));
        let mut model = create_model();
        model.begin_change(0, SHARED_FILE, Some(400));
        model.begin_change(1, SHARED_FILE, Some(500));
        assert!(matches!(model.finish_change(1, refuse()), Err(QuotaFailure::Violation(_))));
        model.begin_change(1, 1, Some(601));
        model.finish_change(0, refuse()).unwrap();
    }
}
