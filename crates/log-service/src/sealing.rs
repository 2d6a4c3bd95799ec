//! The leader seals the blocks that have stopped changing, and offers their rewrites to workers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use piecelog_history::{Command, SealPlanner, SealRound};
use piecelog_proto::RpcError;
use piecelog_proto::compaction::{SealStatus, TakeSealTask};
use piecelog_rpc::Responder;
use tokio::time::{Instant, sleep};

use super::LogGroup;

const MIN_ROUND_PAUSE: Duration = Duration::from_secs(1);
/// The pause after a round is this many times its duration, so planning uses a tenth of a core.
const PAUSE_PER_ROUND_TIME: u32 = 9;
/// Between these shares of the limit of the index, the age of sealing falls from `seal_after` to 0.
const PRESSURE_RANGE: [f64; 2] = [0.25, 0.75];
/// The growth of the index is measured over this period, and over at least the second.
const GROWTH_PERIOD: Duration = Duration::from_mins(10);
const MIN_GROWTH_PERIOD: Duration = Duration::from_secs(5);

/// The charged size of the index at recent times, oldest first.
#[derive(Default)]
pub(super) struct IndexGrowth(VecDeque<(Instant, u64)>);

impl IndexGrowth {
    fn record_size(&mut self, index_bytes: u64) {
        while self.0.pop_front_if(|(time, _)| time.elapsed() > GROWTH_PERIOD).is_some() {}
        self.0.push_back((Instant::now(), index_bytes));
    }

    fn estimate_time_until_full(&self, max_bytes: u64) -> Option<Duration> {
        let (&(start_time, start_bytes), &(end_time, end_bytes)) =
            (self.0.front()?, self.0.back()?);
        let period = Some(end_time - start_time).filter(|&period| period >= MIN_GROWTH_PERIOD)?;
        let added_bytes = end_bytes.checked_sub(start_bytes).filter(|&count| count > 0)?;
        let period_count = max_bytes.saturating_sub(end_bytes) as f64 / added_bytes as f64;
        Duration::try_from_secs_f64(period.as_secs_f64() * period_count).ok()
    }
}

/// Returns for how long a block must have had no write, in an index of `index_bytes`.
fn compute_min_age(seal_after: Duration, index_bytes: u64, max_bytes: u64) -> Duration {
    let [low_share, high_share] = PRESSURE_RANGE;
    let free_share = high_share - index_bytes as f64 / max_bytes as f64;
    seal_after.mul_f64((free_share / (high_share - low_share)).clamp(0.0, 1.0))
}

impl LogGroup {
    /// Runs for one term, and never returns.
    pub(super) async fn run_sealing(&self) {
        let mut planner = SealPlanner::new(self.replica.read_state().options().block_bytes);
        *self.index_growth.lock() = IndexGrowth::default();
        let mut pause = MIN_ROUND_PAUSE;
        loop {
            sleep(std::mem::replace(&mut pause, MIN_ROUND_PAUSE)).await;
            let Some(round) = self.begin_seal_round() else { continue };
            if !planner.schedule_visits(&round) {
                continue;
            }
            let start_time = Instant::now();
            let snapshot = self.replica.read_state().create_index_snapshot();
            let run_round = move || (planner.plan_round(&snapshot, &round), planner);
            let plan;
            (plan, planner) = self.context.environment.run_blocking(run_round).await;
            pause = pause.max(start_time.elapsed() * PAUSE_PER_ROUND_TIME);
            self.scheduler.update_seal_queue(|queue| queue.add_rewrites(plan.rewrites));
            for batch in plan.batches {
                // The planner visits the files of a failed command again.
                if self.replica.execute(Command::SealBlocks(batch)).await.is_err() {
                    break;
                }
            }
        }
    }

    fn begin_seal_round(&self) -> Option<SealRound> {
        self.require_migration().ok()?;
        let now_ms = self.update_leader_state(|leader| leader.clock.read_time().as_millis())?;
        let (settings, index_bytes) =
            (self.get_settings(), self.replica.read_state().count_charged_index_bytes());
        self.index_growth.lock().record_size(index_bytes);
        let min_age = compute_min_age(settings.seal_after, index_bytes, settings.max_index_bytes);
        Some(SealRound {
            now_ms: now_ms as u64,
            unix_ms: self.context.environment.get_unix_ms(),
            min_age_ms: min_age.as_millis() as u64,
            ..self.scheduler.update_seal_queue(|queue| queue.begin_round())?
        })
    }

    /// Returns the default unless this node leads.
    pub(super) fn get_seal_status(&self) -> SealStatus {
        let backlog_bytes = self.scheduler.update_seal_queue(|queue| queue.get_backlog_bytes());
        let max_bytes = self.get_settings().max_index_bytes;
        backlog_bytes.map_or_else(SealStatus::default, |backlog_bytes| SealStatus {
            backlog_bytes,
            time_until_full: self.index_growth.lock().estimate_time_until_full(max_bytes),
        })
    }
}

/// Tasks are only hints, so the leader answers without a quorum check.
pub(super) fn take_seal_task(
    group: Arc<LogGroup>,
    request: TakeSealTask,
    responder: Responder<TakeSealTask>,
) {
    let leadership = group.replica.get_leadership();
    if !leadership.is_leading {
        return responder.respond(Err(RpcError::NotLeader { leader: leadership.leader }));
    }
    let task = group.scheduler.take_seal_task(&group.replica.read_state(), &request);
    responder.respond(Ok(task));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pressure_on_the_index_lowers_the_age() {
        let seal_after = Duration::from_secs(100);
        let ages = [0, 250, 500, 750, 2000].map(|size| compute_min_age(seal_after, size, 1000));
        assert_eq!(ages.map(|age| age.as_secs()), [100, 100, 50, 0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn only_recent_growth_predicts_a_full_index() {
        let mut growth = IndexGrowth::default();
        for index_bytes in [100, 110, 120] {
            growth.record_size(index_bytes);
            tokio::time::advance(Duration::from_secs(10)).await;
        }
        assert_eq!(growth.estimate_time_until_full(1000), Some(Duration::from_secs(880)));
        for _ in 0..2 {
            tokio::time::advance(GROWTH_PERIOD * 2 / 3).await;
            growth.record_size(120);
        }
        assert_eq!(growth.estimate_time_until_full(1000), None);
    }
}
