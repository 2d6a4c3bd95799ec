//! Maps errors to the exit codes on which scripts and schedulers branch.

use std::process::ExitCode;

use piecelog_client::{Error, ErrorKind};

use crate::output::{OutputClosed, print_message};

const NOT_APPLIED: u8 = 1;
const USAGE: u8 = 2;
const OUTCOME_UNKNOWN: u8 = 3;
const WAIT_TIMEOUT: u8 = 4;

pub const HELP: &str = "\
Exit codes:
  0  success
  1  failure; nothing was applied
  2  invalid usage
  3  outcome unknown: the change applies whole or not at all, or `check` is inconclusive
  4  `wait` timed out";

/// An invalid combination of arguments that the parser cannot detect.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct UsageError(pub String);

/// Prints `error` and returns its exit code.
pub fn report_error(error: &anyhow::Error) -> ExitCode {
    if error.is::<OutputClosed>() {
        return ExitCode::SUCCESS;
    }
    print_message(format_args!("error: {error:#}"));
    ExitCode::from(match error.downcast_ref::<Error>().map(|error| error.kind) {
        Some(ErrorKind::OutcomeUnknown) => OUTCOME_UNKNOWN,
        Some(ErrorKind::WaitTimeout) => WAIT_TIMEOUT,
        _ if error.is::<UsageError>() => USAGE,
        _ => NOT_APPLIED,
    })
}
