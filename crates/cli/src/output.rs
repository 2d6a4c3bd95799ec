//! Writes reports to standard output and messages to standard error, and formats their values.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use comfy_table::{CellAlignment, Table, presets};

/// The reader of standard output has exited, as `head` does. That ends a command without an error.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub struct OutputClosed;

pub fn convert_stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => OutputClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to standard output"),
    }
}

/// Prints `text`, unless it is empty, with exactly one final newline.
pub fn print_text(text: &str) -> Result<()> {
    match text.trim_end_matches('\n') {
        "" => Ok(()),
        text => writeln!(io::stdout(), "{text}").map_err(convert_stdout_error),
    }
}

/// Prints a line to standard error. Unlike `eprintln!`, it does not panic if that is closed.
pub fn print_message(message: impl Display) {
    let _ = writeln!(io::stderr(), "{message}");
}

/// Aligns `rows` in columns. A column whose header starts with `>` is aligned to the right.
pub fn format_table<const N: usize>(
    headers: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(headers.map(|name| name.trim_start_matches('>')));
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| escape_control_characters(&cell))));
    if table.is_empty() {
        return String::new();
    }
    for (column, header) in table.column_iter_mut().zip(headers) {
        column.set_padding((0, 2));
        if header.starts_with('>') {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Keeps a path or tag name from moving the cursor or sending commands to the terminal.
pub fn escape_control_characters(text: &str) -> String {
    let escape = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    text.chars().map(escape).collect()
}

pub fn format_size(byte_count: u64) -> String {
    ByteSize(byte_count).to_string()
}

/// Formats milliseconds since the Unix epoch as RFC 3339, in UTC.
pub fn format_time(unix_ms: u64) -> String {
    const LAST_SECOND_OF_YEAR_9999: u64 = 253_402_300_799;
    let elapsed = Duration::from_secs((unix_ms / 1000).min(LAST_SECOND_OF_YEAR_9999));
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + elapsed).to_string()
}
