//! The text form of a version selector.

use crate::log::VersionSelector;
use crate::{Result, Version, format_error};

/// Parses a version number, or else a tag name or pattern.
pub fn parse_selector(text: &str) -> Result<VersionSelector> {
    if text.is_empty() {
        return Err(format_error!(
            InvalidArgument,
            "the version selector is empty; expected a version number, a tag or a tag pattern"
        ));
    }
    if !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Ok(VersionSelector::Tag(text.to_owned()));
    }
    let number = text.parse().map_err(|error| {
        format_error!(InvalidArgument, "invalid version selector {text:?}: {error}")
    })?;
    Ok(VersionSelector::Number(Version(number)))
}

/// Returns the parts of `NAME@SELECTOR`, or `None` if the last component of `path` has another form.
pub fn split_selected_name(path: &str) -> Option<(&str, VersionSelector)> {
    let (name, text) = path.rsplit_once('@').filter(|(_, text)| !text.contains('/'))?;
    Some((name, parse_selector(text).ok()?))
}
