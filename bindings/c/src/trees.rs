//! Directory tags.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use crate::arguments::{Text, convert_seconds, convert_to_c_string, require_pointer};
use crate::client::{Client, get_client};
use crate::publication::{TagCallback, build_tag};
use crate::status::{Status, run_call, run_call_into};

pub type DifferenceCallback =
    Option<extern "C" fn(context: *mut c_void, path: *const c_char, change: *const c_char)>;

/// Tags the entries below the directory `path`, with the latest version of each file. The other
/// arguments are those of piecelog_add_tag.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_add_directory_tag(
    client: Option<&Client>,
    path: Text,
    name: Text,
    ttl_seconds: f64,
    replace: bool,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let tag = build_tag(&name, ttl_seconds, replace)?;
        Ok(get_client(client)?.add_directory_tag(path.decode("path")?, tag)?.0)
    })
}

/// Like piecelog_add_collective_tag, for the directory `path`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_add_collective_directory_tag(
    client: Option<&Client>,
    path: Text,
    name: Text,
    rank: u32,
    rank_count: u32,
    timeout_seconds: f64,
    ttl_seconds: f64,
    replace: bool,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let (path, tag) = (path.decode("path")?, build_tag(&name, ttl_seconds, replace)?);
        let timeout = convert_seconds("timeout_seconds", timeout_seconds)?;
        Ok(get_client(client)?
            .add_collective_directory_tag(path, tag, rank, rank_count, timeout)?
            .0)
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn piecelog_remove_directory_tag(
    client: Option<&Client>,
    path: Text,
    name: Text,
) -> Status {
    run_call(|| {
        get_client(client)?
            .remove_directory_tag(path.decode("path")?, name.decode("name")?)
            .map(drop)
    })
}

/// Calls `callback` for each tag of the directory `path`, in the order of their versions.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_list_directory_tags(
    client: Option<&Client>,
    path: Text,
    callback: TagCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        for tag in get_client(client)?.list_directory_tags(path.decode("path")?)? {
            callback(context, convert_to_c_string(&tag.name).as_ptr(), tag.key.version.0);
        }
        Ok(())
    })
}

/// Waits like piecelog_wait_for_version until `selector` selects a tag of the directory `path`.
/// `PATH@VERSION/FILE` then names the files of that one tag, whatever tags follow.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_wait_for_directory_tag(
    client: Option<&Client>,
    path: Text,
    selector: Text,
    timeout_seconds: f64,
    version: Option<&mut MaybeUninit<u64>>,
) -> Status {
    run_call_into(version, || {
        let (path, selector) = (path.decode("path")?, selector.decode_selector()?);
        let timeout = convert_seconds("timeout_seconds", timeout_seconds)?;
        get_client(client)?.run_operation(async |client| {
            let tree = client.wait_for_directory_tag(path, selector, Default::default(), timeout);
            Ok(tree.await?.tag().key.version.0)
        })
    })
}

/// Calls `callback` with "added", "removed" or "modified" for each entry in which `new_path` differs
/// from `old_path`. The latter is `DIRECTORY@SELECTOR`, and the former that, a live directory or NULL
/// for DIRECTORY.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_diff_tree(
    client: Option<&Client>,
    old_path: Text,
    new_path: Text,
    callback: DifferenceCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        let (old_path, new_path) =
            (old_path.decode("old_path")?, new_path.decode_optional("new_path")?);
        for difference in get_client(client)?.diff_tree(old_path, new_path)? {
            let [path, change] =
                [&difference.path, difference.kind.get_name()].map(convert_to_c_string);
            callback(context, path.as_ptr(), change.as_ptr());
        }
        Ok(())
    })
}

/// Creates `target_path` with the entries of `DIRECTORY@SELECTOR`, without copying data.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_clone_tree(
    client: Option<&Client>,
    path: Text,
    target_path: Text,
) -> Status {
    run_call(|| {
        get_client(client)?.clone_tree(path.decode("path")?, target_path.decode("target_path")?)
    })
}

/// Makes the live directory equal to `DIRECTORY@SELECTOR`, and removes its other entries. `fence` is
/// that of piecelog_restore.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_restore_tree(
    client: Option<&Client>,
    path: Text,
    fence: bool,
) -> Status {
    run_call(|| get_client(client)?.restore_tree(path.decode("path")?, fence))
}
