//! The `piecelog` command: a thin layer over the client, the server and the launcher.
#![allow(clippy::disallowed_methods, reason = "this crate does not run in the simulator")]

mod arguments;
mod commands;
mod exit_code;
mod logging;
mod memory_limit;
mod output;
mod process;
mod progress;
mod standard_streams;

use std::process::ExitCode;

use clap::Parser;

use crate::arguments::Arguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Arguments { command, options } = Arguments::parse();
    process::abort_on_panic();
    logging::initialize_logging(options.log_format, command.is_service());
    process::raise_descriptor_limit();
    match command.run(&options) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => exit_code::report_error(&error),
    }
}
