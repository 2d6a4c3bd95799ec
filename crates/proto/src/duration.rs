//! Parses durations such as `1h 30m`, for all commands, configuration files and URLs.

use std::time::Duration;

use humantime::DurationError;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

const MAX_DURATION: Duration = Duration::from_secs(100 * 366 * 24 * 3600);

/// Units may have any letter case, except that `M` is refused as ambiguous.
pub fn parse_duration(mut text: &str) -> Result<Duration, String> {
    // `humantime` panics if the sum of the terms is exactly 2^64 seconds, so it gets one at a time.
    let mut total = Duration::ZERO;
    loop {
        let from_unit = text.trim_start_matches(|character: char| !character.is_alphabetic());
        let rest = from_unit.trim_start_matches(|character: char| !character.is_ascii_digit());
        total = total.saturating_add(parse_term(&text[..text.len() - rest.len()])?);
        if total > MAX_DURATION {
            return Err("the duration exceeds the limit of 100 years".to_owned());
        }
        if rest.is_empty() {
            return Ok(total);
        }
        text = rest;
    }
}

fn parse_term(term: &str) -> Result<Duration, String> {
    if term.trim_matches(|character: char| !character.is_alphabetic()) == "M" {
        return Err("the unit M is ambiguous; write m for minutes, or months".to_owned());
    }
    match humantime::parse_duration(&term.to_ascii_lowercase()) {
        Ok(duration) => Ok(duration),
        Err(DurationError::NumberOverflow) => Ok(Duration::MAX),
        Err(_) => Err("expected a duration such as 500ms, 30s, 5m or 72h".to_owned()),
    }
}

pub fn deserialize_duration<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    let text = String::deserialize(input)?;
    parse_duration(&text).map_err(|error| Error::custom(format!("duration {text:?}: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_are_added() {
        for text in ["0", "1h30m", " 1 day 2.5 s ", "7µs 1ns", "", "1s 2", "s", "1s-2s", "1s.5s"] {
            assert_eq!(parse_duration(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
        assert_eq!(parse_duration("2H 1Min 500MS"), Ok(Duration::from_millis(7_260_500)));
    }

    #[test]
    fn errors_name_their_cause() {
        for (text, expected) in [
            ("30M", "ambiguous"),
            ("1h 30 M 5s", "ambiguous"),
            ("30", "such as"),
            ("-1s", "such as"),
            ("1000years", "limit"),
            ("18446744073709551615s1000000000ns", "limit"),
            ("500ms 18446744073709551615.5s", "limit"),
        ] {
            let error = parse_duration(text).unwrap_err();
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
