//! The episode in which writers fill quotas.

use anyhow::{Context, Result};
use piecelog_check::run_quota_round;
use tokio::time::Instant;

use super::{FAULT_DURATION, Script};

impl Script<'_> {
    pub(super) async fn fill_quotas(&self) -> Result<()> {
        let end_time = Instant::now() + FAULT_DURATION;
        let run_rounds = async {
            while Instant::now() < end_time {
                let seed = self.cluster.random().generate_bits();
                let directory = format!("/quotas-{seed}");
                let round = run_quota_round(&self.inspector.client, &directory, seed);
                let counts = round.await.with_context(|| format!("in {directory}"))?;
                tracing::info!(?counts, "a round of the quota workload has ended");
            }
            Ok(())
        };
        self.add_transient_faults(run_rounds).await
    }
}
