//! `write`, `append`, `put` and `truncate`. Each creates exactly one version.
//!
//! The input streams through a transaction, so memory does not grow with its size.

mod input;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::Args;
use piecelog_client::{Client, ErrorKind, File, TransactionMode, Version, WriteRange};
use piecelog_proto::format_error;
use serde::Serialize;
use serde_json::json;

use self::input::{Chunk, Input};
use crate::arguments::{GlobalOptions, parse_size};
use crate::progress::create_progress_bar;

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
        let input = Input::open_stdin(false)?;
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
        let (input, mode) = (Input::open_stdin(false)?, TransactionMode::Append);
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
        let input = if is_stdin { Input::open_stdin(true)? } else { Input::open_path(&local)? };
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
        WriteRange::new(self.offset, first_chunk.data.clone())?;
        let file = client.create(path, true).await?;
        self.commit_input(&file, Some(first_chunk)).await.map_err(|error| {
            format_error!(OutcomeUnknown, "{path:?} was created and may be empty: {error:#}").into()
        })
    }

    async fn commit_input(
        mut self,
        file: &File,
        mut first_chunk: Option<Chunk>,
    ) -> Result<UploadReport> {
        let is_append = matches!(self.mode, TransactionMode::Append);
        let progress_bar = create_progress_bar(self.input.size);
        let mut transaction = file.begin_transaction(self.mode);
        let mut length = 0;
        loop {
            let chunk = match first_chunk.take() {
                None => self.input.read_chunk().await?,
                chunk => chunk,
            };
            let Some(Chunk { offset, data }) = chunk else { break };
            length = offset + data.len() as u64;
            transaction.write(self.offset + offset, data).await?;
            progress_bar.set_position(length);
        }
        transaction.extend_size(length)?;
        let result = transaction.commit().await?;
        let offset = if is_append { result.previous_size } else { self.offset };
        Ok(UploadReport { path: self.target.path, version: result.version, offset, length })
    }
}
