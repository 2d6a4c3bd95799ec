//! `read` and `get`. Each returns the bytes of exactly one version.

use std::fs::{File, Metadata, Permissions, create_dir_all};
use std::io::{self, IsTerminal, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use piecelog_client::{Bytes, Client, Snapshot};
use piecelog_proto::namespace::{ACCESS_ACL_NAME, MAX_EXTENDED_ATTRIBUTE_BYTES};
use rustix::fs::{XattrFlags, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;
use serde_json::json;
use tokio::sync::mpsc;

use crate::arguments::{GlobalOptions, get_file_name, parse_size, remove_selector};
use crate::output::{OutputClosed, convert_stdout_error, print_message};
use crate::process::listen_for_termination;
use crate::progress::create_progress_bar;
use crate::standard_streams::is_same_file;

/// The number of chunks that may wait for the thread that writes them.
const WRITE_QUEUE_CHUNK_COUNT: usize = 2;

#[derive(Args)]
struct SourceVersion {
    /// File, optionally with a version number, tag or tag pattern [default: the latest version]
    #[arg(value_name = "PATH[@SELECTOR]")]
    path: String,
    /// Read without a majority of the nodes; the version may then not be the latest
    #[arg(long)]
    allow_stale: bool,
}

impl SourceVersion {
    async fn open_snapshot(&self, client: &Client) -> Result<Snapshot> {
        if self.allow_stale {
            return Ok(client.open_stale_snapshot(&self.path).await?);
        }
        let open = |key, selector| async move {
            client.attach_file(key, 0).pin_if_possible(selector, false).await
        };
        Ok(client.run_on_confirmed_version(&self.path, open).await?)
    }
}

#[derive(Args)]
pub struct ReadCommand {
    #[command(flatten)]
    source: SourceVersion,
    /// Offset of the first byte
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "0")]
    offset: u64,
    /// Number of bytes; fewer are returned at the end of the file [default: up to the end]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    length: Option<u64>,
}

impl ReadCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { source, offset, length } = self;
        let snapshot = source.open_snapshot(client).await?;
        let length = snapshot.size().saturating_sub(offset).min(length.unwrap_or(u64::MAX));
        let (path, version) = (source.path, snapshot.version());
        if options.json {
            print_message(
                json!({ "path": path, "version": version, "offset": offset, "length": length }),
            );
        } else if source.allow_stale {
            print_message(format_args!("version {version}"));
        }
        let stdout = io::stdout().as_fd().try_clone_to_owned()?.into();
        let written = copy_range(&snapshot, offset, length, stdout, File::write_all).await?;
        written.map_err(convert_stdout_error)
    }
}

#[derive(Args)]
pub struct GetCommand {
    #[command(flatten)]
    source: SourceVersion,
    /// Local file or directory, or - for standard output; a file appears only once it is complete
    local: PathBuf,
}

impl GetCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { source, mut local } = self;
        // The report would follow the data in an output such as `/dev/stdout`.
        if local == Path::new("-") || is_same_file(&local, io::stdout()) {
            return match (ReadCommand { source, offset: 0, length: None })
                .run(client, options)
                .await
            {
                Err(error) if error.is::<OutputClosed>() => {
                    bail!("standard output was closed before the copy was complete")
                }
                result => result,
            };
        }
        let snapshot = source.open_snapshot(client).await?;
        if local.as_os_str().as_encoded_bytes().ends_with(b"/") {
            create_dir_all(&local).with_context(|| format!("cannot create directory {local:?}"))?;
        }
        if local.is_dir() {
            let path = remove_selector(client, &source.path, &snapshot, source.allow_stale).await;
            local.push(get_file_name(path));
        }
        // Dropping the download deletes its temporary file.
        tokio::select! {
            () = listen_for_termination()? => bail!("interrupted before {local:?} was complete"),
            result = download_snapshot(&snapshot, &local) => {
                result.with_context(|| format!("cannot copy {:?} to {local:?}", source.path))?;
            }
        }
        let (version, size) = (snapshot.version(), snapshot.size());
        let report = json!({ "path": source.path, "version": version, "size": size });
        options.print_report(&report, version)
    }
}

async fn download_snapshot(snapshot: &Snapshot, path: &Path) -> Result<()> {
    let (path, replaced) = match path.metadata() {
        // A device or a named pipe cannot be replaced.
        Ok(metadata) if !metadata.is_file() => {
            let output = File::create(path)?;
            return Ok(copy_range(snapshot, 0, snapshot.size(), output, File::write_all).await??);
        }
        Ok(metadata) => (path.canonicalize()?, Some(metadata)),
        Err(error) if path.is_symlink() => {
            bail!("the target of this symbolic link cannot be accessed: {error}")
        }
        Err(_) => (std::path::absolute(path)?, None),
    };
    let directory = path.parent().context("the path has no parent directory")?;
    let mut builder = tempfile::Builder::new();
    let temporary = builder
        .prefix(".piecelog-")
        .permissions(Permissions::from_mode(if replaced.is_some() { 0o600 } else { 0o666 }))
        .tempfile_in(directory)?;
    let output = temporary.as_file().try_clone()?;
    if let Some(replaced) = &replaced {
        copy_owner_and_permissions(&path, replaced, &output)?;
    }
    output.set_len(snapshot.size())?;
    copy_range(snapshot, 0, snapshot.size(), output, write_sparse).await??;
    temporary.as_file().sync_data()?;
    temporary.persist(&path).map_err(io::Error::from)?;
    Ok(File::open(directory)?.sync_all()?)
}

/// Copies as much as the user's privileges and the file system permit, and grants no further access.
fn copy_owner_and_permissions(path: &Path, replaced: &Metadata, output: &File) -> Result<()> {
    // The setuid and setgid bits were granted to the former content.
    let mut mode = replaced.mode() & 0o777;
    let _ = fchown(output, None, Some(replaced.gid()));
    let mut acl = vec![0; MAX_EXTENDED_ATTRIBUTE_BYTES];
    let result = match getxattr(path, ACCESS_ACL_NAME, &mut acl[..]) {
        Ok(length) => fsetxattr(output, ACCESS_ACL_NAME, &acl[..length], XattrFlags::empty()),
        // The output may have inherited a default ACL.
        Err(Errno::NODATA) => fremovexattr(output, ACCESS_ACL_NAME)
            .or_else(|error| if error == Errno::NODATA { Ok(()) } else { Err(error) }),
        Err(Errno::NOTSUP) => Ok(()),
        Err(error) => Err(error),
    };
    result.context("cannot copy the ACL of the replaced file")?;
    if output.metadata()?.gid() != replaced.gid() {
        // The members of the new group had the permissions of the others.
        mode &= !0o070 | (mode & 0o007) << 3;
    }
    let _ = output.set_permissions(Permissions::from_mode(mode));
    let _ = fchown(output, Some(replaced.uid()), None);
    Ok(())
}

/// Leaves a hole instead of a chunk of zeros.
fn write_sparse(output: &mut File, chunk: &[u8]) -> io::Result<()> {
    const ZEROS: [u8; 4096] = [0; _];
    if chunk.chunks(ZEROS.len()).all(|block| ZEROS.starts_with(block)) {
        output.seek_relative(chunk.len() as i64)
    } else {
        output.write_all(chunk)
    }
}

/// Passes the range to `write_chunk` on another thread. The outer error is that of the cluster,
/// and the inner one that of `output`.
async fn copy_range(
    snapshot: &Snapshot,
    offset: u64,
    length: u64,
    mut output: File,
    write_chunk: fn(&mut File, &[u8]) -> io::Result<()>,
) -> Result<io::Result<()>> {
    let progress_bar = if output.is_terminal() {
        ProgressBar::hidden()
    } else {
        create_progress_bar(Some(length))
    };
    let (sender, mut receiver) = mpsc::channel::<Bytes>(WRITE_QUEUE_CHUNK_COUNT);
    let writer = tokio::task::spawn_blocking(move || {
        let mut chunks = std::iter::from_fn(|| receiver.blocking_recv());
        chunks.try_for_each(|chunk| write_chunk(&mut output, &chunk))
    });
    let mut chunks = snapshot.scan(offset, length);
    while let Some(chunk) = chunks.try_next().await? {
        progress_bar.inc(chunk.len() as u64);
        if sender.send(chunk).await.is_err() {
            break;
        }
    }
    drop(sender);
    Ok(writer.await?)
}
