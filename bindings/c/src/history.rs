//! Watching and listing the versions of a file, and its retention policy.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use piecelog_client::Version;

use crate::arguments::{Text, convert_seconds, convert_to_c_string, require_pointer, store_output};
use crate::client::{File, get_file};
use crate::status::{Status, run_call, run_call_into};

/// The operation that created a version.
#[repr(C)]
pub enum ChangeKind {
    Create = 0,
    Write = 1,
    Append = 2,
    Truncate = 3,
    Replace = 4,
    Restore = 5,
    Clone = 6,
}

impl From<piecelog_client::ChangeKind> for ChangeKind {
    fn from(kind: piecelog_client::ChangeKind) -> Self {
        use piecelog_client::ChangeKind as Kind;
        match kind {
            Kind::Create => Self::Create,
            Kind::Write => Self::Write,
            Kind::Append => Self::Append,
            Kind::Truncate => Self::Truncate,
            Kind::Replace => Self::Replace,
            Kind::Restore => Self::Restore,
            Kind::Clone => Self::Clone,
        }
    }
}

/// A summary and its tags are valid only during the callback that receives it.
#[repr(C)]
pub struct VersionSummary {
    pub version: u64,
    pub kind: ChangeKind,
    pub size: u64,
    pub written_bytes: u64,
    /// The approximate time of the commit, in milliseconds since the Unix epoch.
    pub committed_unix_ms: u64,
    pub tags: *const *const c_char,
    pub tag_count: usize,
}

pub type SummaryCallback = Option<extern "C" fn(context: *mut c_void, summary: &VersionSummary)>;

pub type WatchCallback = Option<extern "C" fn(context: *mut c_void, version: u64) -> bool>;

/// Calls `callback` with each version from `min_version` on that `selector` selects, until it
/// returns false. Versions in quick succession coalesce.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_watch(
    file: Option<&File>,
    selector: Text,
    min_version: u64,
    callback: WatchCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        for reached in get_file(file)?.watch(selector.decode_selector()?, Version(min_version))? {
            if !callback(context, reached?.version.0) {
                break;
            }
        }
        Ok(())
    })
}

/// Calls `callback` for up to `max_count` retained versions below `before`, newest first. Pass
/// UINT64_MAX to begin at the latest version.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_list_versions(
    file: Option<&File>,
    before: u64,
    max_count: usize,
    callback: SummaryCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        for summary in get_file(file)?.list_versions(Some(Version(before)), max_count)? {
            let tags = Vec::from_iter(summary.tags.iter().map(|tag| convert_to_c_string(tag)));
            let tag_pointers = Vec::from_iter(tags.iter().map(|tag| tag.as_ptr()));
            let summary = VersionSummary {
                version: summary.version.0,
                kind: summary.kind.into(),
                size: summary.size,
                written_bytes: summary.written_bytes,
                committed_unix_ms: summary.committed_unix_ms,
                tags: tag_pointers.as_ptr(),
                tag_count: tags.len(),
            };
            callback(context, &summary);
        }
        Ok(())
    })
}

/// Returns the retention window and the history size that apply to the file.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_get_retention(
    file: Option<&File>,
    window_seconds: Option<&mut MaybeUninit<f64>>,
    history_bytes: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(history_bytes, || {
        let policy = get_file(file)?.get_retention()?;
        store_output(window_seconds, policy.window.as_secs_f64());
        Ok(policy.history_bytes)
    })
}

/// Changes the retention window and the history size of the file. A negative value keeps the
/// current one.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_set_retention(
    file: Option<&File>,
    window_seconds: f64,
    history_bytes: i64,
) -> Status {
    run_call(|| {
        let window = convert_seconds("window_seconds", window_seconds)?;
        get_file(file)?.set_retention(window, history_bytes.try_into().ok())
    })
}
