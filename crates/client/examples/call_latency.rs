//! Prints the median time of one call, in microseconds, for `bindings/benchmarks/compare.py`.
//!
//! Usage: `call_latency async|blocking write|read PATH BYTE_COUNT CALL_COUNT`

use std::env;
use std::time::Duration;

use anyhow::{Result, bail};
use piecelog_client::{
    Bytes, Client, ClientOptions, Environment, VersionSelector, blocking, load_config,
};
use tokio::time::Instant;

struct Workload {
    is_write: bool,
    path: String,
    data: Bytes,
    call_count: usize,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [interface, operation, path, byte_count, call_count] = &arguments[..] else {
        bail!("usage: call_latency async|blocking write|read PATH BYTE_COUNT CALL_COUNT");
    };
    let workload = Workload {
        is_write: operation == "write",
        path: path.clone(),
        data: vec![1; byte_count.parse()?].into(),
        call_count: call_count.parse()?,
    };
    let mut durations = if interface == "async" {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        runtime.block_on(runtime.spawn(time_async_calls(workload)))??
    } else {
        time_blocking_calls(workload)?
    };
    durations.sort();
    println!("{}", durations[durations.len() / 2].as_micros());
    Ok(())
}

async fn time_async_calls(workload: Workload) -> Result<Vec<Duration>> {
    let environment = Environment::from_current_runtime();
    let client = Client::connect(environment, load_config(None)?, ClientOptions::default()).await?;
    let file = client.open(&workload.path).await?;
    let snapshot = file.pin(VersionSelector::Latest).await?;
    let mut buffer = vec![0; workload.data.len()];
    let mut durations = Vec::new();
    for _ in 0..workload.call_count {
        let start_time = Instant::now();
        if workload.is_write {
            file.write(0, workload.data.clone()).await?;
        } else {
            snapshot.read_into(0, &mut buffer).await?;
        }
        durations.push(start_time.elapsed());
    }
    assert!(workload.is_write || buffer == workload.data);
    client.close().await;
    Ok(durations)
}

fn time_blocking_calls(workload: Workload) -> Result<Vec<Duration>> {
    let client = blocking::Client::connect(load_config(None)?, ClientOptions::default())?;
    let file = client.open(&workload.path)?;
    let snapshot = file.pin(VersionSelector::Latest)?;
    let mut buffer = vec![0; workload.data.len()];
    let mut durations = Vec::new();
    for _ in 0..workload.call_count {
        let start_time = Instant::now();
        if workload.is_write {
            file.write(0, workload.data.clone())?;
        } else {
            snapshot.read_into(0, &mut buffer)?;
        }
        durations.push(start_time.elapsed());
    }
    assert!(workload.is_write || buffer == workload.data);
    Ok(durations)
}
