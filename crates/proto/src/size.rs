//! Parses sizes such as `40KB`, for all commands and configuration files.

use bytesize::{ByteSize, ParseOptions};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// Refuses a prefix without a unit, such as `4K`, which is binary for `dd` but decimal in the SI.
/// Also refuses a point in a number of bytes, because `1.000` means 1000 in many locales.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let text = text.trim();
    let has_point_without_prefix =
        text.contains('.') && text.trim_end_matches(['B', 'b', ' ']).parse::<f64>().is_ok();
    match ParseOptions::default().reject_short_units().parse(text) {
        Ok(_) if has_point_without_prefix => {
            Err("a number of bytes has no point; write 1000, or add a unit as in 1.5MiB".to_owned())
        }
        Ok(ByteSize(byte_count)) => Ok(byte_count),
        Err(_) if text.parse::<ByteSize>().is_ok() => {
            Err(format!("the unit is ambiguous; write {text}B (decimal) or {text}iB (binary)"))
        }
        Err(_) => Err("expected a size such as 4096, 40KB or 1MiB".to_owned()),
    }
}

/// Reads a number of bytes, or a string for [`parse_size`]. `T` may be an `Option`.
pub fn deserialize_size<'de, D: Deserializer<'de>, T: From<ByteSize>>(
    input: D,
) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a size such as 4096, \"40KB\" or \"1MiB\"")]
    enum Size {
        Bytes(u64),
        Text(String),
    }
    let byte_count = match Size::deserialize(input)? {
        Size::Bytes(byte_count) => byte_count,
        Size::Text(text) => {
            parse_size(&text).map_err(|error| Error::custom(format!("size {text:?}: {error}")))?
        }
    };
    Ok(ByteSize(byte_count).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_accept_decimal_and_binary_units() {
        for (text, expected) in [
            ("4096", 4096),
            ("40KB", 40_000),
            ("1MiB", 1 << 20),
            (" 1.5 gib ", 3 << 29),
            ("4.1MB", 4_100_000),
            ("9007199254740993", (1 << 53) + 1),
        ] {
            assert_eq!(parse_size(text), Ok(expected), "{text:?}");
        }
        for text in ["", "-1", "1XB", "1,5MB", "1.000", "1.5", "4.096 B"] {
            assert!(parse_size(text).is_err(), "{text:?}");
        }
    }

    #[test]
    fn prefix_without_a_unit_is_ambiguous() {
        assert!(parse_size("4K").unwrap_err().contains("4KB (decimal) or 4KiB (binary)"));
    }
}
