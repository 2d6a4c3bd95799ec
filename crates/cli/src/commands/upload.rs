//! `write`, `append`, `put` and `truncate`. Each creates exactly one version.
//!
//! The input streams through a transaction, so memory does not grow with its size.

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use piecelog_client::{Bytes, Client, ErrorKind, File, TransactionMode, Version, WriteRange};
use piecelog_proto::format_error;
use piecelog_proto::limits::MAX_PIECE_BYTES;
use serde::Serialize;
use serde_json::json;
use tokio::sync::mpsc;

use crate::arguments::{GlobalOptions, parse_size};
use crate::progress::create_progress_bar;

/// The number of chunks that are read ahead of the upload.
const READ_AHEAD_CHUNK_COUNT: usize = 2;

#[derive(Args)]
struct TargetFile {
    /// File to change
    path: String,
    /// Create the file if it does not exist
    #[arg(long)]
    create: bool,
}

#[derive(Args)]
pub struct WriteCommand {
    #[command(flatten)]
    target: TargetFile,
    /// Offset of the first byte
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    offset: u64,
    /// Fail if a write after this version touched the same bytes
    #[arg(long, value_name = "VERSION")]
    if_unchanged_since: Option<u64>,
}

impl WriteCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let mode = match self.if_unchanged_since {
            Some(version) => TransactionMode::WriteIfUnchangedSince(Version(version)),
            None => TransactionMode::Write,
        };
        let input = Input::open_stdin()?;
        Upload { input, target: self.target, mode, offset: self.offset }.run(client, options).await
    }
}

#[derive(Args)]
pub struct AppendCommand {
    #[command(flatten)]
    target: TargetFile,
}

impl AppendCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let (input, mode) = (Input::open_stdin()?, TransactionMode::Append);
        Upload { input, target: self.target, mode, offset: 0 }.run(client, options).await
    }
}

#[derive(Args)]
pub struct PutCommand {
    /// Local file, or - for standard input
    local: PathBuf,
    /// File to create or replace; with a final slash, the local file name is appended
    path: String,
}

impl PutCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { local, mut path } = self;
        let is_stdin = local == Path::new("-");
        let input = if is_stdin { Input::open_stdin()? } else { Input::open_path(&local)? };
        if path.ends_with('/') && !is_stdin {
            let name = local.file_name().and_then(|name| name.to_str());
            path += name.with_context(|| format!("the file name of {local:?} is not UTF-8"))?;
        }
        let (target, mode) = (TargetFile { path, create: true }, TransactionMode::Replace);
        Upload { input, target, mode, offset: 0 }.run(client, options).await
    }
}

#[derive(Args)]
pub struct TruncateCommand {
    /// File to change
    path: String,
    /// New size; added bytes read as zeros and take no space
    #[arg(long, value_parser = parse_size)]
    size: u64,
}

impl TruncateCommand {
    pub async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let Self { path, size } = self;
        let version = client.open(&path).await?.truncate(size).await?;
        options.print_change(&json!({ "path": path, "version": version, "size": size }), version);
        Ok(())
    }
}

struct Upload {
    input: Input,
    target: TargetFile,
    mode: TransactionMode,
    offset: u64,
}

#[derive(Serialize)]
struct UploadReport {
    path: String,
    version: Version,
    offset: u64,
    length: u64,
}

impl Upload {
    async fn run(self, client: &Client, options: &GlobalOptions) -> Result<()> {
        let path = self.target.path.clone();
        let report = match client.open(&path).await {
            Err(error) if self.target.create && error.kind == ErrorKind::NotFound => {
                self.create_and_commit(client, &path).await?
            }
            file => self.commit_input(&file?, None).await?,
        };
        options.print_change(&report, report.version);
        Ok(())
    }

    /// Checks the first chunk before it creates the file. After a later failure the file stays,
    /// because another client may have written to it, so the error must not mean "not applied".
    async fn create_and_commit(mut self, client: &Client, path: &str) -> Result<UploadReport> {
        let first_chunk = self.input.read_chunk().await?.unwrap_or_default();
        WriteRange::new(self.offset, first_chunk.clone())?;
        let file = client.create(path, true).await?;
        self.commit_input(&file, Some(first_chunk)).await.map_err(|error| {
            format_error!(OutcomeUnknown, "{path:?} was created and may be empty: {error:#}").into()
        })
    }

    async fn commit_input(
        mut self,
        file: &File,
        first_chunk: Option<Bytes>,
    ) -> Result<UploadReport> {
        let is_append = matches!(self.mode, TransactionMode::Append);
        let progress_bar = create_progress_bar(self.input.size);
        let mut transaction = file.begin_transaction(self.mode);
        let mut length = 0;
        if let Some(chunk) = first_chunk {
            length = chunk.len() as u64;
            transaction.write(self.offset, chunk).await?;
        }
        while let Some(chunk) = self.input.read_chunk().await? {
            let chunk_length = chunk.len() as u64;
            transaction.write(self.offset + length, chunk).await?;
            length += chunk_length;
            progress_bar.set_position(length);
        }
        let result = transaction.commit().await?;
        let offset = if is_append { result.previous_size } else { self.offset };
        Ok(UploadReport { path: self.target.path, version: result.version, offset, length })
    }
}

/// A local file or pipe, which a thread reads ahead in chunks.
struct Input {
    name: String,
    /// Known only for a regular file.
    size: Option<u64>,
    chunks: mpsc::Receiver<io::Result<Bytes>>,
}

impl Input {
    fn open_stdin() -> Result<Self> {
        let descriptor = io::stdin().as_fd().try_clone_to_owned()?;
        Self::new("standard input".to_owned(), descriptor.into())
    }

    fn open_path(path: &Path) -> Result<Self> {
        let file = std::fs::File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        Self::new(format!("{path:?}"), file)
    }

    fn new(name: String, file: std::fs::File) -> Result<Self> {
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "{name} is a directory");
        let (sender, chunks) = mpsc::channel(READ_AHEAD_CHUNK_COUNT);
        std::thread::spawn(move || send_chunks(&file, &sender));
        Ok(Self { name, size: metadata.is_file().then_some(metadata.len()), chunks })
    }

    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        self.chunks.recv().await.transpose().with_context(|| format!("cannot read {}", self.name))
    }
}

/// Sends full chunks, followed by an error or by one shorter chunk, which may be empty.
fn send_chunks(file: &std::fs::File, sender: &mpsc::Sender<io::Result<Bytes>>) {
    loop {
        let mut chunk = Vec::with_capacity(MAX_PIECE_BYTES);
        let result = file.take(MAX_PIECE_BYTES as u64).read_to_end(&mut chunk);
        let is_last = !matches!(result, Ok(MAX_PIECE_BYTES));
        if sender.blocking_send(result.map(|_| chunk.into())).is_err() || is_last {
            return;
        }
    }
}
