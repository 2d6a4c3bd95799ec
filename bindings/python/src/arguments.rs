//! Converts Python arguments, with errors that name the parameter.

use std::time::Duration;

use piecelog_client::{TransactionMode, Version, VersionSelector, parse_selector};
use pyo3::prelude::*;

use crate::call::reject_argument;

/// A Python integer before its range check.
pub(crate) type Integer = i128;

/// A version number, or a tag name or pattern.
#[derive(FromPyObject)]
pub(crate) enum Selector {
    #[pyo3(annotation = "int")]
    Number(Integer),
    #[pyo3(annotation = "str")]
    Text(String),
}

pub(crate) fn convert_integer<T: TryFrom<Integer>>(name: &str, value: Integer) -> PyResult<T> {
    let reason = if value < 0 { "must not be negative" } else { "is too large" };
    T::try_from(value).map_err(|_| reject_argument(format!("{name} {value} {reason}")))
}

pub(crate) fn convert_range(offset: Integer, length: Option<Integer>) -> PyResult<(u64, u64)> {
    let length = length.map_or(Ok(u64::MAX), |length| convert_integer("length", length))?;
    Ok((convert_integer("offset", offset)?, length))
}

pub(crate) fn convert_version(name: &str, value: Option<Integer>) -> PyResult<Option<Version>> {
    value.map(|value| convert_integer(name, value).map(Version)).transpose()
}

pub(crate) fn convert_seconds(name: &str, seconds: Option<f64>) -> PyResult<Option<Duration>> {
    let convert = |seconds| {
        Duration::try_from_secs_f64(seconds).map_err(|_| {
            reject_argument(format!("{name} {seconds} must be a finite, non-negative number"))
        })
    };
    seconds.map(convert).transpose()
}

/// The arguments that make a tag collective.
pub(crate) struct Ranks {
    pub rank: u32,
    pub rank_count: u32,
    pub timeout: Option<Duration>,
}

/// Returns `None` for a tag that is not collective.
pub(crate) fn convert_ranks(
    rank: Option<Integer>,
    rank_count: Option<Integer>,
    timeout: Option<f64>,
) -> PyResult<Option<Ranks>> {
    match (rank, rank_count, convert_seconds("timeout", timeout)?) {
        (None, None, None) => Ok(None),
        (Some(rank), Some(rank_count), timeout) => Ok(Some(Ranks {
            rank: convert_integer("rank", rank)?,
            rank_count: convert_integer("rank_count", rank_count)?,
            timeout,
        })),
        _ => Err(reject_argument(
            "a collective tag needs both rank and rank_count; any other tag takes no timeout",
        )),
    }
}

pub(crate) fn convert_selector(selector: Option<Selector>) -> PyResult<VersionSelector> {
    match selector {
        None => Ok(VersionSelector::Latest),
        Some(Selector::Number(number)) => {
            Ok(VersionSelector::Number(Version(convert_integer("version", number)?)))
        }
        Some(Selector::Text(text)) => {
            parse_selector(&text).map_err(|error| reject_argument(error.message))
        }
    }
}

pub(crate) fn convert_condition(if_unchanged_since: Option<Integer>) -> PyResult<TransactionMode> {
    let version = convert_version("if_unchanged_since", if_unchanged_since)?;
    Ok(version.map_or(TransactionMode::Write, TransactionMode::WriteIfUnchangedSince))
}
