//! Runs the quota workload beside the faults.

use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, ensure};
use piecelog_check::run_quota_round;
use rand::prelude::*;

use crate::cluster::connect_client;
use crate::run::Outcome;

/// Outlasts every fault and the recovery from it, also on an overloaded machine.
const CALL_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs rounds until `outcome` is set.
#[tokio::main(flavor = "current_thread")]
pub async fn fill_quotas(
    config_path: &Path,
    seed: u64,
    outcome: &OnceLock<Outcome>,
) -> anyhow::Result<()> {
    let run_rounds = async {
        let client = connect_client(Some(config_path), CALL_TIMEOUT).await?;
        let (mut rng, mut accepted_count, mut refused_count) =
            (SmallRng::seed_from_u64(seed), 0, 0);
        while outcome.get().is_none() {
            let seed = rng.random();
            let directory = format!("/quotas/{seed}");
            let round = Box::pin(run_quota_round(&client, &directory, seed));
            let counts = round.await.with_context(|| format!("in {directory}"))?;
            ensure!(counts.unknown_count == 0, "a change in {directory} has timed out");
            accepted_count += counts.accepted_count;
            refused_count += counts.refused_count;
        }
        println!("quotas: {accepted_count} changes accepted, {refused_count} refused");
        Ok(())
    };
    let wait_for_failure = async {
        while outcome.get() != Some(&Outcome::Failed) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    };
    tokio::select! {
        result = run_rounds => result,
        result = wait_for_failure => result,
    }
}
