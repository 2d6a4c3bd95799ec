//! Process-wide setup: panics, resource limits, the Tokio runtime and signals.

use std::convert::Infallible;
use std::num::NonZero;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tokio::signal::unix::{SignalKind, signal};

/// Enough for one transfer, while thousands of ranks can still run a command at the same time.
const MAX_COMMAND_THREAD_COUNT: usize = 6;

/// A panic is a violated invariant, so no other task may continue with the state that it left.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}

/// Raises the soft limit of open descriptors to the hard limit: each client is one connection.
pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(?maximum, %error, "cannot raise the limit of open descriptors");
    }
}

/// Runs a server on one thread per core, or on `TOKIO_WORKER_THREADS` threads.
pub fn run_service<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_future(&mut Builder::new_multi_thread(), future)
}

/// Runs a short command on a few threads.
pub fn run_command<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let thread_count = core_count.min(MAX_COMMAND_THREAD_COUNT);
    run_future(Builder::new_multi_thread().worker_threads(thread_count), future)
}

fn run_future<T>(builder: &mut Builder, future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(future);
    // A thread may still be blocked on standard input or output.
    runtime.shutdown_background();
    result
}

/// Handles SIGTERM and SIGINT from now on, and returns a future that resolves at the first one.
pub fn listen_for_termination() -> Result<impl Future<Output = ()> + use<>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Handles SIGHUP from now on, and returns an endless future that calls `reload` at each one.
pub fn reload_on_hangup(
    reload: impl Fn() -> Result<()>,
) -> Result<impl Future<Output = Infallible>> {
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move {
        loop {
            hangup.recv().await;
            log_reload(reload());
        }
    })
}

pub fn log_reload(result: Result<()>) {
    match result {
        Ok(()) => tracing::info!("reloaded the configuration"),
        Err(error) => tracing::error!("keeping the current configuration: {error:#}"),
    }
}
