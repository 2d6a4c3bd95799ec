//! Parses configuration files that contain secrets.

use std::path::Path;

use piecelog_proto::{Result, format_error};
use serde::de::DeserializeOwned;

/// Tokens, and the lines of a PEM key, are longer runs of base64 characters than this.
const MAX_WORD_LENGTH: usize = 31;

/// Refuses a pipe, which a second read would find empty or wait for.
pub fn check_reloadable_file(path: &Path) -> Result<()> {
    if !path.is_file() {
        return Err(format_error!(InvalidArgument, "{path:?} is missing or not a regular file"));
    }
    Ok(())
}

/// An error names the line and the key, but does not quote the line, which may hold a secret.
pub fn parse_private_toml<T: DeserializeOwned>(text: &str) -> Result<T> {
    let text = text.replace("\r\n", "\n");
    toml::from_str(&text).map_err(|mut error: toml::de::Error| {
        let offset = error.span().unwrap_or_default().start;
        let line_number = text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        error.set_input(None);
        format_error!(InvalidArgument, "line {line_number}: {}", describe_toml_error(&error))
    })
}

/// Returns one line, which omits a secret that stands under the wrong key.
pub fn describe_toml_error(error: &toml::de::Error) -> String {
    redact_secrets(&error.to_string().trim().replace('\n', " "))
}

/// Replaces each word of `text` that may be a token or a part of a key.
pub fn redact_secrets(text: &str) -> String {
    let is_separator =
        |character: char| !character.is_ascii_alphanumeric() && !"+/".contains(character);
    let secrets = text.split(is_separator).filter(|word| word.len() > MAX_WORD_LENGTH);
    secrets.fold(text.to_owned(), |text, secret| text.replacen(secret, "<redacted>", 1))
}
