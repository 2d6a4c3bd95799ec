//! Runs the passes from one source to one target.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::content::{Source, Target, TargetTaken};
use crate::lineage::scan_source;
use crate::pass::Pass;
use crate::tree::Tree;
use crate::{Counts, Endpoint, Failure, Progress, SyncOptions};

/// The most passes for a source that keeps changing what a scan has listed.
const MAX_PASS_COUNT: usize = 3;
/// The target is checked this often even if the source is unchanged, because others may change it.
const TARGET_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A TTL that has grown by more than this was renewed.
const TTL_TOLERANCE_SECONDS: u64 = 1;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The entries below the top directory of the source.
    pub entry_count: usize,
    #[serde(flatten)]
    pub counts: Counts,
    pub lag_seconds: f64,
    /// What the target lacks. The pass has copied everything else.
    pub failures: Vec<Failure>,
}

pub struct Synchronizer {
    source: Box<dyn Source>,
    target: Box<dyn Target>,
    names: [String; 2],
    options: SyncOptions,
    progress: Arc<Progress>,
    /// The tree of the last pass, unless that had a failure.
    applied_tree: Option<Tree>,
    target_check_time: Instant,
}

impl Synchronizer {
    pub async fn new(source: Endpoint, target: Endpoint, options: SyncOptions) -> Result<Self> {
        ensure!(
            !source.is_within(&target).await? && !target.is_within(&source).await?,
            "the source and the target are the same directory, or one contains the other"
        );
        Ok(Self {
            names: [source.get_name(), target.get_name()],
            source: source.into_source(),
            target: target.into_target(),
            options,
            progress: Progress::new().into(),
            applied_tree: None,
            target_check_time: Instant::now(),
        })
    }

    pub fn get_progress(&self) -> Arc<Progress> {
        self.progress.clone()
    }

    /// Copies the current state of the source. It usually skips the target if the source has not
    /// changed since the last call.
    pub async fn synchronize(&mut self) -> Result<Report> {
        let mut result = self.run_pass().await;
        for _ in 1..MAX_PASS_COUNT {
            let is_transient = match &result {
                Ok((_, failures)) => failures.iter().any(|failure| failure.is_transient),
                Err(error) => error.is::<TargetTaken>(),
            };
            if is_transient {
                result = self.run_pass().await;
            }
        }
        let failure_count = result.as_ref().map_or(1, |(_, failures)| failures.len() as u64);
        self.progress.update_counts(|counts| counts.failure_count += failure_count);
        let (entry_count, failures) = result?;
        let (counts, lag_seconds) =
            (self.progress.get_counts(), self.progress.get_lag().as_secs_f64());
        Ok(Report { entry_count, counts, lag_seconds, failures })
    }

    async fn run_pass(&mut self) -> Result<(usize, Vec<Failure>)> {
        let (start_time, [source_name, target_name]) = (Instant::now(), &self.names);
        let create_pass =
            || Pass::new(self.options.clone(), self.progress.clone(), source_name.clone());
        let describe_source_error = || format!("cannot read the source {source_name}");
        let describe_target_error = || format!("cannot update the target {target_name}");
        if let Some(applied) = self.applied_tree.take()
            && self.target_check_time.elapsed() <= TARGET_CHECK_INTERVAL
        {
            let pass = create_pass();
            let tree = self.source.scan_tree(&pass).await.with_context(describe_source_error)?;
            if !pass.has_failures() && is_same_tree(applied, &tree) {
                self.progress.record_complete_pass(start_time);
                return Ok((self.applied_tree.insert(tree).entries.len() - 1, Vec::new()));
            }
        }
        self.target_check_time = start_time;
        self.source.check_top().await.with_context(describe_source_error)?;
        let pass = create_pass();
        let update = self.target.begin_update(&pass).await.with_context(describe_target_error)?;
        let result = async {
            let (tree, formation) = scan_source(&pass, &*self.source, &*update).await?;
            let result = update.apply_tree(&*self.source, &tree, formation).await;
            result.with_context(describe_target_error).map(|()| tree)
        };
        let result = result.await;
        // The loss of the target explains any other error.
        let tree = match update.release_target().await.with_context(describe_target_error) {
            Err(error) if result.is_ok() || error.is::<TargetTaken>() => return Err(error),
            _ => result?,
        };
        drop(update);
        let entry_count = tree.entries.len() - 1;
        if !pass.has_failures() {
            self.progress.record_complete_pass(start_time);
            self.applied_tree = Some(tree);
        }
        Ok((entry_count, pass.into_failures()))
    }
}

/// Ignores that TTLs have decreased.
fn is_same_tree(mut earlier: Tree, later: &Tree) -> bool {
    for (earlier, later) in earlier.nodes.values_mut().zip(later.nodes.values()) {
        let Some((earlier, later)) = earlier.get_tags_mut().zip(later.get_tags()) else { continue };
        for (earlier, later) in earlier.values_mut().zip(later.values()) {
            if let (Some(earlier), Some(later)) = (&mut earlier.ttl_seconds, later.ttl_seconds)
                && later <= earlier.saturating_add(TTL_TOLERANCE_SECONDS)
            {
                *earlier = later;
            }
        }
    }
    earlier == *later
}
