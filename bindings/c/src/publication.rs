//! Tags, waits, diff, clone and restore.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use piecelog_client::{NewTag, Result};

use crate::arguments::{Text, convert_seconds, convert_to_c_string, require_pointer};
use crate::client::{File, get_file};
use crate::status::{Status, run_call, run_call_into};

pub type TagCallback =
    Option<extern "C" fn(context: *mut c_void, name: *const c_char, version: u64)>;

pub type RangeCallback = Option<extern "C" fn(context: *mut c_void, offset: u64, length: u64)>;

/// Tags a version for `ttl_seconds`, or without expiry if that is negative. `replace` moves an
/// existing tag.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_add_tag(
    file: Option<&File>,
    name: Text,
    selector: Text,
    ttl_seconds: f64,
    replace: bool,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let tag = build_tag(&name, ttl_seconds, replace)?;
        Ok(get_file(file)?.add_tag(tag, selector.decode_selector()?)?.0)
    })
}

/// Waits until all `rank_count` ranks have called, then tags the latest version. A negative
/// `timeout_seconds` selects the timeout of the client. A failure leaves no tag.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_add_collective_tag(
    file: Option<&File>,
    name: Text,
    rank: u32,
    rank_count: u32,
    timeout_seconds: f64,
    ttl_seconds: f64,
    replace: bool,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let tag = build_tag(&name, ttl_seconds, replace)?;
        let timeout = convert_seconds("timeout_seconds", timeout_seconds)?;
        Ok(get_file(file)?.add_collective_tag(tag, rank, rank_count, timeout)?.0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_remove_tag(file: Option<&File>, name: Text) -> Status {
    run_call(|| get_file(file)?.remove_tag(name.decode("name")?).map(drop))
}

/// Calls `callback` for each tag, in the order of their names.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_list_tags(
    file: Option<&File>,
    callback: TagCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        for tag in get_file(file)?.list_tags()? {
            callback(context, convert_to_c_string(&tag.name).as_ptr(), tag.version.0);
        }
        Ok(())
    })
}

/// Waits until a version or tag exists. Fails with WAIT_TIMEOUT after `timeout_seconds`, unless
/// that is negative.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_wait_for_version(
    file: Option<&File>,
    selector: Text,
    timeout_seconds: f64,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let timeout = convert_seconds("timeout_seconds", timeout_seconds)?;
        Ok(get_file(file)?.wait_for_version(selector.decode_selector()?, timeout)?.0)
    })
}

/// Calls `callback` with ascending ranges that cover every byte in which two versions differ.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_diff(
    file: Option<&File>,
    old_selector: Text,
    new_selector: Text,
    callback: RangeCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        let (old, new) = (old_selector.decode_selector()?, new_selector.decode_selector()?);
        for range in get_file(file)?.diff(old, new)? {
            callback(context, range.start, range.len());
        }
        Ok(())
    })
}

/// Creates `target_path` with the content of a version, without copying data.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_clone(
    file: Option<&File>,
    target_path: Text,
    selector: Text,
    target: Option<&mut MaybeUninit<Box<File>>>,
) -> Status {
    run_call_into(target, || {
        let (target_path, selector) =
            (target_path.decode("target_path")?, selector.decode_selector()?);
        Ok(Box::new(File(get_file(file)?.clone_to(target_path, selector)?)))
    })
}

/// Creates a version with the content of an old one, without copying data. With `fence`, writes
/// through every other handle opened before fail with FENCED.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_restore(
    file: Option<&File>,
    selector: Text,
    fence: bool,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || Ok(get_file(file)?.restore(selector.decode_selector()?, fence)?.0))
}

pub(crate) fn build_tag(name: &Text, ttl_seconds: f64, replace: bool) -> Result<NewTag> {
    let ttl = convert_seconds("ttl_seconds", ttl_seconds)?;
    Ok(NewTag { name: name.decode("name")?.to_owned(), ttl, replace })
}
