//! The tables of the busiest tokens, machines and directories.

use piecelog_admin::{ClusterLoad, LoadRow};

use crate::output::{format_size, format_table};

/// The JSON has more.
const MAX_ROW_COUNT: usize = 5;

pub(super) fn format_load(load: &ClusterLoad) -> Vec<String> {
    let format_callers = |header, rows| {
        let headers = [header, ">REQUESTS/S", ">WRITES/S", ">WRITTEN/S", ">READS/S", ">READ/S"];
        format_table(headers, format_rows(rows))
    };
    let directories = format_rows(&load.directories)
        .map(|[name, _, writes, write_bytes, reads, _]| [name, writes, write_bytes, reads]);
    let tables = [
        format_callers("TOKEN", &load.tokens),
        format_callers("MACHINE", &load.machines),
        format_table(["DIRECTORY", ">WRITES/S", ">WRITTEN/S", ">READS/S"], directories),
    ];
    tables.into_iter().filter(|table| !table.is_empty()).collect()
}

fn format_rows(rows: &[LoadRow]) -> impl Iterator<Item = [String; 6]> {
    rows.iter().take(MAX_ROW_COUNT).map(|LoadRow { name, per_second: load }| {
        let [requests, writes, reads] =
            [load.requests, load.writes, load.reads].map(|rate| format!("{rate:.1}"));
        let [write_bytes, read_bytes] =
            [load.write_bytes, load.read_bytes].map(|rate| format_size(rate as u64));
        [name.clone(), requests, writes, write_bytes, reads, read_bytes]
    })
}
