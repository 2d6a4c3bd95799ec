//! Parses configuration files that contain secrets.

use piecelog_proto::{Result, format_error};
use serde::de::DeserializeOwned;

/// An error names the line and the key, but does not quote the line, which may hold a secret.
pub fn parse_private_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    let text = text.replace("\r\n", "\n");
    toml::from_str(&text).map_err(|mut error: toml::de::Error| {
        let offset = error.span().unwrap_or_default().start;
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        error.set_input(None);
        let message = error.to_string().trim_end().replace('\n', " ");
        format_error!(InvalidArgument, "line {line_number}: {message}")
    })
}
