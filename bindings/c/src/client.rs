//! Connections and the namespace.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::path::Path;

use piecelog_client::{ClientOptions, EntryKind, Result, blocking, find_config_path, load_config};

use crate::arguments::{Text, convert_seconds, convert_to_c_string, require_pointer};
use crate::status::{Status, run_call, run_call_into};

/// A connection to a cluster.
pub struct Client(blocking::Client);

/// An open file.
pub struct File(pub(crate) blocking::File);

#[repr(C)]
pub struct FileStatus {
    pub version: u64,
    pub size: u64,
    /// Every version from this one to `version` is retained.
    pub oldest_contiguous_version: u64,
}

pub type EntryCallback =
    Option<extern "C" fn(context: *mut c_void, name: *const c_char, is_directory: bool)>;

pub type LinkCallback = Option<extern "C" fn(context: *mut c_void, target: *const c_char)>;

/// Connects to the cluster that the file `config` describes. NULL selects PIECELOG_CONFIG, or else
/// the default local cluster. Operations are retried for `timeout_seconds`, or 60 if it is negative.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_connect(
    config: Text,
    timeout_seconds: f64,
    client: Option<&mut MaybeUninit<Box<Client>>>,
) -> Status {
    run_call_into(client, || {
        let config_path = find_config_path(config.decode_optional("config")?.map(Path::new))?;
        let access = load_config(Some(&config_path))?;
        let defaults = ClientOptions::default();
        let timeout =
            convert_seconds("timeout_seconds", timeout_seconds)?.unwrap_or(defaults.timeout);
        let options = ClientOptions { timeout, config_path: Some(config_path), ..defaults };
        Ok(Box::new(Client(blocking::Client::connect(access, options)?)))
    })
}

/// Releases a client. Its connection closes once its files have been released too.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_disconnect(client: Option<Box<Client>>) {
    drop(client);
}

/// Creates an empty file, at version 0, and its missing parent directories.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_create(
    client: Option<&Client>,
    path: Text,
    exist_ok: bool,
    file: Option<&mut MaybeUninit<Box<File>>>,
) -> Status {
    run_call_into(file, || {
        Ok(Box::new(File(get_client(client)?.create(path.decode("path")?, exist_ok)?)))
    })
}

/// Opens a file. With `allow_stale`, this works without a majority.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_open(
    client: Option<&Client>,
    path: Text,
    allow_stale: bool,
    file: Option<&mut MaybeUninit<Box<File>>>,
) -> Status {
    let open = if allow_stale { blocking::Client::open_stale } else { blocking::Client::open };
    run_call_into(file, || Ok(Box::new(File(open(get_client(client)?, path.decode("path")?)?))))
}

/// Releases a file.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_close(file: Option<Box<File>>) {
    drop(file);
}

/// Describes the latest version.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_stat(
    file: Option<&File>,
    status: Option<&mut MaybeUninit<FileStatus>>,
) -> Status {
    run_call_into(status, || {
        let status = get_file(file)?.stat()?;
        Ok(FileStatus {
            version: status.version.0,
            size: status.size,
            oldest_contiguous_version: status.oldest_contiguous_version.0,
        })
    })
}

/// Calls `callback` for each entry of a directory, in the order of their names.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_list(
    client: Option<&Client>,
    path: Text,
    callback: EntryCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        for entry in get_client(client)?.list(path.decode("path")?)? {
            let name = convert_to_c_string(&entry.name);
            callback(context, name.as_ptr(), entry.kind == EntryKind::Directory);
        }
        Ok(())
    })
}

/// Moves a file or directory. An existing target is an error unless `replace` is set.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_rename(
    client: Option<&Client>,
    source: Text,
    target: Text,
    replace: bool,
) -> Status {
    run_call(|| {
        get_client(client)?.rename(source.decode("source")?, target.decode("target")?, replace)
    })
}

/// Removes a file, with all of its versions, or an empty directory.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_remove(client: Option<&Client>, path: Text) -> Status {
    run_call(|| get_client(client)?.remove(path.decode("path")?))
}

/// Creates the symbolic link `path`. Clients follow only a relative `target` that stays in the store.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_create_symbolic_link(
    client: Option<&Client>,
    target: Text,
    path: Text,
) -> Status {
    run_call(|| {
        get_client(client)?.create_symbolic_link(target.decode("target")?, path.decode("path")?)
    })
}

/// Gives the entry `source`, which is no directory, the further name `path`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_create_hard_link(
    client: Option<&Client>,
    source: Text,
    path: Text,
) -> Status {
    run_call(|| {
        get_client(client)?.create_hard_link(source.decode("source")?, path.decode("path")?)
    })
}

/// Calls `callback` with the target of the symbolic link `path`.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_read_link(
    client: Option<&Client>,
    path: Text,
    callback: LinkCallback,
    context: *mut c_void,
) -> Status {
    run_call(|| {
        let callback = require_pointer("callback", callback)?;
        let target = convert_to_c_string(&get_client(client)?.read_link(path.decode("path")?)?);
        callback(context, target.as_ptr());
        Ok(())
    })
}

/// Creates a directory and its missing parents.
#[unsafe(no_mangle)]
pub extern "C" fn piecelog_create_directory(
    client: Option<&Client>,
    path: Text,
    exist_ok: bool,
) -> Status {
    run_call(|| get_client(client)?.create_directory(path.decode("path")?, exist_ok))
}

pub(crate) fn get_file(file: Option<&File>) -> Result<&blocking::File> {
    Ok(&require_pointer("file", file)?.0)
}

pub(crate) fn get_client(client: Option<&Client>) -> Result<&blocking::Client> {
    Ok(&require_pointer("client", client)?.0)
}
