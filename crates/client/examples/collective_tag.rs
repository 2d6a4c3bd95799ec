//! Times collective tags. Each rank is a client with its own lease and connections, and writes one
//! cell per step. A separate client waits for each tag and verifies the cells.
//!
//! Usage: `collective_tag PATH STEP_COUNT RANK_COUNT PROCESS_COUNT PROCESS_INDEX`, once per index.

use std::env;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{
    Client, ClientOptions, Environment, Error, File, NewTag, Version, VersionSelector, load_config,
};
use tokio::time::Instant;

struct Job {
    environment: Environment,
    /// The ranks that this process runs.
    ranks: Vec<(u32, File)>,
    rank_count: u32,
    reader: File,
}

#[tokio::main]
async fn main() -> Result<()> {
    let counts: Vec<u32> =
        env::args().skip(2).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let (Some(path), &[step_count, rank_count, process_count, process_index]) =
        (env::args().nth(1), &counts[..])
    else {
        bail!("usage: collective_tag PATH STEP_COUNT RANK_COUNT PROCESS_COUNT PROCESS_INDEX");
    };
    let environment = Environment::from_current_runtime();
    let access = load_config(None)?;
    let open_file = async || {
        let connect =
            Client::connect(environment.clone(), access.clone(), ClientOptions::default());
        connect.await?.create(&path, true).await
    };
    let reader = open_file().await?;
    let ranks = (process_index..rank_count).step_by(process_count as usize);
    let opens = ranks.map(async |rank| open_file().await.map(|file| (rank, file)));
    let ranks = stream::iter(opens).buffered(64).try_collect().await?;
    let job = Job { environment, ranks, rank_count, reader };

    let mut durations = Vec::new();
    for step in 1..=step_count {
        durations.push(job.time_step(step).await?);
    }
    durations.sort();
    let [median, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("from the first tag call until the reader wakes: median {median:.2?}, p99 {p99:.2?}");
    Ok(())
}

impl Job {
    async fn time_step(&self, step: u32) -> Result<Duration> {
        let name = format!("step-{step}");
        let (reader, selector) = (self.reader.clone(), VersionSelector::Tag(name.clone()));
        let wait = async move { (reader.wait_for_version(selector, None).await, Instant::now()) };
        let waiter = self.environment.spawn(wait);
        self.run_ranks(|rank, file| async move {
            file.write(rank.into(), vec![step as u8].into()).await
        })
        .await?;
        self.add_collective_tag(format!("barrier-{step}")).await?;

        let start_time = Instant::now();
        let versions = self.add_collective_tag(name).await?;
        let (version, wake_time) = waiter.await;

        let result =
            self.reader.read_version(0, u64::MAX, VersionSelector::Number(version?)).await?;
        ensure!(
            result.data == vec![step as u8; self.rank_count as usize],
            "step {step} is incomplete"
        );
        ensure!(
            versions == vec![result.version; self.ranks.len()],
            "the ranks of step {step} disagree"
        );
        Ok(wake_time - start_time)
    }

    async fn add_collective_tag(&self, name: String) -> Result<Vec<Version>, Error> {
        self.run_ranks(|rank, file| {
            let (tag, rank_count) =
                (NewTag { name: name.clone(), ..NewTag::default() }, self.rank_count);
            async move { file.add_collective_tag(tag, rank, rank_count, None).await }
        })
        .await
    }

    async fn run_ranks<F>(&self, run_rank: impl Fn(u32, File) -> F) -> Result<Vec<Version>, Error>
    where
        F: Future<Output = Result<Version, Error>> + Send + 'static,
    {
        let futures = self.ranks.iter().map(|(rank, file)| run_rank(*rank, file.clone()));
        try_join_all(futures.map(|future| self.environment.spawn(future))).await
    }
}
