//! Diagnostic logs on standard error.

use std::io::IsTerminal;

use clap::ValueEnum;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Holds a filter such as `debug` or `info,piecelog_raft=trace`.
const FILTER_VARIABLE: &str = "PIECELOG_LOG";
/// fuser warns about every unsupported ioctl, such as that of `isatty`.
const SERVICE_FILTER: &str = "info,fuser=error";
const COMMAND_FILTER: &str = "warn";

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

pub fn initialize_logging(format: LogFormat, is_service: bool) {
    let default_filter = if is_service { SERVICE_FILTER } else { COMMAND_FILTER };
    let requested_filter = std::env::var(FILTER_VARIABLE).unwrap_or_default();
    let is_valid = requested_filter.split(',').all(has_level);
    let filter = EnvFilter::new(if is_valid { &requested_filter } else { default_filter });
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic, and the log may be on a full disk.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    if !is_valid && !requested_filter.is_empty() {
        tracing::warn!(
            "{FILTER_VARIABLE} {requested_filter:?} is ignored; expected LEVEL or TARGET=LEVEL, \
             where LEVEL is off, error, warn, info, debug or trace"
        );
    }
}

/// `EnvFilter` takes any other word, such as `warning`, for a target, and then drops all other messages.
fn has_level(directive: &str) -> bool {
    let level = directive.rsplit_once('=').map_or(directive, |(_, level)| level);
    !level.is_empty() && level.parse::<LevelFilter>().is_ok()
}
