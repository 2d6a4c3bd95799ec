//! Runs a range of simulation seeds in parallel, and reports those that fail.
#![expect(clippy::disallowed_methods, reason = "the runner is outside the simulation")]

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};
use std::{fmt, panic, thread};

use clap::Parser;
use parking_lot::Mutex;
use piecelog_sim::{Episode, Summary, run_seed};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// A seed that takes this much real time is in a loop that does not advance virtual time.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

thread_local! {
    static FIRST_PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs deterministic simulations of a piecelog cluster. RUST_LOG=info shows what happens.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Use only this kind of episode.
    #[arg(long)]
    episode: Option<Episode>,
    /// Give every cluster coded groups from the start, and not only that of every third seed.
    #[arg(long)]
    coded: bool,
    /// The number of seeds that run at a time [default: the number of cores].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Start no further seed after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Write the history of a single seed to this file, for `piecelog check`.
    #[arg(long, conflicts_with = "count")]
    history: Option<PathBuf>,
}

#[derive(Default)]
struct Progress {
    started_count: u64,
    start_times: BTreeMap<u64, Instant>,
    passed_count: u64,
    failed_count: u64,
    operation_count: u64,
    verified_read_count: u64,
    simulated_time: Duration,
}

impl Progress {
    fn take_seed(&mut self, arguments: &Arguments) -> Option<u64> {
        (self.started_count < arguments.count && self.failed_count < arguments.max_failures).then(
            || {
                let seed = arguments.seed.wrapping_add(self.started_count);
                self.started_count += 1;
                self.start_times.insert(seed, Instant::now());
                seed
            },
        )
    }

    fn record_result(&mut self, seed: u64, result: Result<Summary, String>) {
        self.start_times.remove(&seed);
        match result {
            Ok(summary) => {
                self.passed_count += 1;
                self.operation_count += summary.report.operation_count;
                self.verified_read_count += summary.report.verified_read_count;
                self.simulated_time += summary.simulated_time;
            }
            Err(message) => {
                self.failed_count += 1;
                println!("seed {seed} failed: {message}");
            }
        }
    }
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let format_time: fn(&mut Writer<'_>) -> fmt::Result =
        |writer| writer.write_str(&piecelog_sim_platform::describe_current_task());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new("off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(format_time)
        .with_ansi(false)
        .init();
    panic::set_hook(Box::new(|information| {
        FIRST_PANIC
            .with_borrow_mut(|first| _ = first.get_or_insert_with(|| information.to_string()));
    }));

    let thread_count = arguments.threads.map_or_else(thread::available_parallelism, Ok)?;
    let progress = Mutex::default();
    thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count.get())
            .map(|_| scope.spawn(|| run_worker(&arguments, &progress)))
            .collect();
        while !workers.iter().all(|worker| worker.is_finished()) {
            thread::sleep(Duration::from_millis(50));
            exit_on_timeout(&progress.lock());
        }
    });
    let progress = progress.into_inner();
    println!(
        "{} simulated seconds, {} operations, {} verified reads\n\
         {} passed, {} failed",
        progress.simulated_time.as_secs(),
        progress.operation_count,
        progress.verified_read_count,
        progress.passed_count,
        progress.failed_count
    );
    Ok(ExitCode::from(u8::from(progress.failed_count > 0)))
}

fn run_worker(arguments: &Arguments, progress: &Mutex<Progress>) {
    for seed in std::iter::from_fn(|| progress.lock().take_seed(arguments)) {
        let result = match panic::catch_unwind(|| {
            run_seed(seed, arguments.episode, arguments.coded, arguments.history.as_deref())
        }) {
            Ok(result) => result.map_err(|error| format!("{error:#}")),
            Err(_) => Err(FIRST_PANIC.take().unwrap_or_default()),
        };
        progress.lock().record_result(seed, result);
    }
}

fn exit_on_timeout(progress: &Progress) {
    if let Some((seed, _)) =
        progress.start_times.iter().find(|(_, time)| time.elapsed() > SEED_TIMEOUT)
    {
        println!("seed {seed} failed: it has not finished after {SEED_TIMEOUT:?}");
        std::process::exit(1);
    }
}
