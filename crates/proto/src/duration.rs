//! Parses durations such as `1h 30m`.

use std::time::Duration;

use humantime::DurationError;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Adds the terms itself, because `humantime` panics if their sum is exactly 2^64 seconds.
pub fn parse_duration(mut text: &str) -> Result<Duration, DurationError> {
    let mut total = Duration::ZERO;
    loop {
        let from_unit = text.trim_start_matches(|character: char| !character.is_alphabetic());
        let rest = from_unit.trim_start_matches(|character: char| !character.is_ascii_digit());
        let term = humantime::parse_duration(&text[..text.len() - rest.len()])?;
        total = total.checked_add(term).ok_or(DurationError::NumberOverflow)?;
        if rest.is_empty() {
            return Ok(total);
        }
        text = rest;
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
    fn terms_are_added_and_an_overflow_is_an_error() {
        for text in ["0", "1h30m", " 1 day 2.5 s ", "7µs 1ns", "", "1s 2", "s", "1s-2s", "1s.5s"] {
            assert_eq!(parse_duration(text).ok(), humantime::parse_duration(text).ok(), "{text}");
        }
        for text in ["18446744073709551615s1000000000ns", "500ms 18446744073709551615.5s"] {
            assert_eq!(parse_duration(text), Err(DurationError::NumberOverflow));
        }
    }
}
