//! Prints what an idle client costs its process, and times the listing of a large directory, for
//! `scripts/measure_scale.py`.
//!
//! Usage: `scale_probes FILE_COUNT`

#![allow(clippy::disallowed_methods)]

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use piecelog_client::{Client, ClientOptions, Environment, blocking, load_config};
use tokio::time::Instant;

fn main() -> Result<()> {
    let file_count = std::env::args().nth(1).context("usage: scale_probes FILE_COUNT")?.parse()?;
    print_usage("without a client")?;
    let client = blocking::Client::connect(load_config(None)?, ClientOptions::default())?;
    let file = client.create("/probe", true)?;
    for index in 0..100 {
        file.write(index * 40_000, vec![1; 40_000].into())?;
    }
    std::thread::sleep(Duration::from_secs(1));
    print_usage("with an idle client")?;
    client.close();
    if file_count > 0 { measure_listing(file_count) } else { Ok(()) }
}

fn print_usage(label: &str) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let is_printed = |line: &&str| ["VmRSS", "Threads"].iter().any(|key| line.starts_with(key));
    let words = status.lines().filter(is_printed).flat_map(str::split_whitespace);
    println!("process {label}: {}", Vec::from_iter(words).join(" "));
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn measure_listing(file_count: usize) -> Result<()> {
    let environment = Environment::from_current_runtime();
    let client = Client::connect(environment, load_config(None)?, ClientOptions::default()).await?;
    let paths = Vec::from_iter((0..file_count).map(|index| format!("/listing/{index}")));
    let start_time = Instant::now();
    let create_file = |path| client.create(path, false).map_ok(drop);
    stream::iter(&paths)
        .map(|path| Ok(path.as_str()))
        .try_for_each_concurrent(512, create_file)
        .await?;
    let (creation, start_time) = (start_time.elapsed(), Instant::now());
    let listed_count = client.list("/listing").await?.len();
    ensure!(listed_count == file_count, "listed {listed_count} of {file_count} files");
    println!(
        "{file_count} files: created in {creation:.1?}, listed in {:.1?}",
        start_time.elapsed()
    );
    Ok(())
}
