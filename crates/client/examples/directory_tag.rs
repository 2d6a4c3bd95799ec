//! Times directory tags of a large tree, and the writes to one file of each log group in it.
//!
//! Usage: `directory_tag DIRECTORY FILE_COUNT TAG_COUNT`.

use std::cell::Cell;
use std::env;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_client::{Client, Environment, File, NewTag, VersionSelector, load_config};
use tokio::time::{Instant, sleep};

/// The writes are timed for this long from the start of each operation, to include later maintenance.
const WINDOW: Duration = Duration::from_millis(500);

#[tokio::main]
async fn main() -> Result<()> {
    let counts: Vec<usize> =
        env::args().skip(2).map(|text| text.parse()).collect::<Result<_, _>>()?;
    let (Some(path), &[file_count, tag_count]) = (env::args().nth(1), &counts[..]) else {
        bail!("usage: directory_tag DIRECTORY FILE_COUNT TAG_COUNT");
    };
    let client = Client::connect(
        Environment::from_current_runtime(),
        load_config(None)?,
        Default::default(),
    )
    .await?;
    let create_file = async |index| {
        let file = client.create(&format!("{path}/{}/{index}", index / 1000), false).await?;
        file.write(0, vec![1; 8192].into()).await.map(|_| file)
    };
    let mut files: Vec<File> =
        stream::iter(0..file_count).map(create_file).buffered(64).try_collect().await?;
    files.sort_by_key(File::key);
    files.dedup_by_key(|file| file.key().group);
    sleep(Duration::from_secs(2)).await;

    let mut results = ["idle", "add", "remove"].map(|name| (name, Vec::new(), Vec::new()));
    for index in 0..tag_count {
        let tag = NewTag { name: format!("step-{index}"), ..Default::default() };
        let idle = time_operation(&files, async { Ok(()) }).await?;
        let addition = time_operation(&files, client.add_directory_tag(&path, tag.clone())).await?;
        let entries = client.open_tree(&path, VersionSelector::Latest).await?.walk().await?;
        ensure!(entries.iter().filter(|(_, entry)| entry.content.is_some()).count() == file_count);
        let removal = time_operation(&files, client.remove_directory_tag(&path, &tag.name)).await?;
        for (result, (duration, latencies)) in results.iter_mut().zip([idle, addition, removal]) {
            result.1.push(duration);
            result.2.extend(latencies);
        }
    }
    for (name, durations, latencies) in results {
        println!(
            "{name}: {}; writes: {}",
            describe_durations(durations),
            describe_durations(latencies)
        );
    }
    Ok(())
}

/// Returns the duration of `operation`, and the latencies of the writes to `files` meanwhile.
async fn time_operation<T>(
    files: &[File],
    operation: impl Future<Output = piecelog_client::Result<T>>,
) -> Result<(Duration, Vec<Duration>)> {
    let (start_time, is_running) = (Instant::now(), Cell::new(true));
    let writers = files.iter().map(async |file| {
        let mut latencies = Vec::new();
        while is_running.get() || start_time.elapsed() < WINDOW {
            let write_time = Instant::now();
            file.write(0, vec![2; 1024].into()).await?;
            latencies.push(write_time.elapsed());
            sleep(Duration::from_millis(1)).await;
        }
        Ok(latencies)
    });
    let timed_operation = async {
        operation.await?;
        is_running.set(false);
        piecelog_client::Result::<_>::Ok(start_time.elapsed())
    };
    let (duration, latencies) = tokio::try_join!(biased; timed_operation, try_join_all(writers))?;
    Ok((duration, latencies.concat()))
}

fn describe_durations(mut durations: Vec<Duration>) -> String {
    durations.sort();
    let [median, p99, max] =
        [50, 99, 100].map(|percent| durations[(durations.len() - 1) * percent / 100]);
    format!("median {median:.1?}, p99 {p99:.1?}, max {max:.1?}")
}
