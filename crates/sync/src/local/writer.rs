//! Builds a version of a file at a temporary path in a local directory.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use rustix::fs::{Mode, OFlags, fchmod, ioctl_ficlone};

use super::content::{LocalContent, list_data_ranges};
use super::journal::Record;
use super::target::OpenDirectory;
use crate::content::{Content, Patch, Writer, run_blocking};
use crate::mirror::Staging;
use crate::pass::Pass;
use crate::transfer::{Base, Plan, run_transfer};

struct LocalWriter {
    directory: Arc<OpenDirectory>,
    file: Arc<File>,
    /// Describes the new version, without a checkpoint.
    record: Record,
}

/// Writes `content` to the staging path. The base is the checkpoint of an earlier pass, or else `base`.
pub async fn stage_file(
    pass: &Pass,
    directory: &Arc<OpenDirectory>,
    staging: Staging<'_>,
    (content, record): (Arc<dyn Content>, Record),
    base: Option<(LocalContent, u64)>,
) -> Result<()> {
    let (path, is_resumed) = (staging.path.to_owned(), staging.is_resumed);
    let (file, status) = directory
        .run_blocking(move |directory| {
            if is_resumed {
                // The earlier pass may have set the final mode.
                fchmod(
                    directory.scanner.top.open_file(&path, OFlags::RDONLY)?,
                    Mode::RUSR | Mode::WUSR,
                )?;
            }
            let flags = if is_resumed { OFlags::empty() } else { OFlags::CREATE | OFlags::EXCL };
            let file = directory.scanner.top.open_file(&path, OFlags::RDWR | flags)?;
            let status = directory.scanner.read_status(&file, "")?;
            Ok((Arc::new(file), status))
        })
        .await?;
    let earlier = directory.journal.get_record(status.identity).filter(|_| is_resumed);
    let checkpoint = earlier.and_then(|earlier| {
        let size = earlier.checkpoint.filter(|&size| size <= status.size)?;
        Some((LocalContent { file: file.clone(), size, state: None }, earlier.version))
    });
    let is_checkpoint_current =
        checkpoint.as_ref().is_some_and(|(_, version)| *version == record.version);
    let copied_file =
        base.as_ref().filter(|_| checkpoint.is_none()).map(|(base, _)| base.file.clone());
    let base = checkpoint.or(base);
    let base =
        base.map(|(content, version)| Base { content: Arc::new(content), version: Some(version) });
    let plan = Plan::new(content, base).await?;
    let record = Record { inode: status.identity, ..record };
    let writer =
        LocalWriter { directory: directory.clone(), file: file.clone(), record: record.clone() };
    let base_size = plan.get_base_size();
    let prepare_file = move |directory: &OpenDirectory| {
        if is_resumed && !(is_checkpoint_current && base_size > 0) {
            directory.journal.append_record(record)?;
        }
        match copied_file.filter(|_| base_size > 0) {
            Some(copied_file) => copy_sparse_file(&copied_file, &file, base_size),
            None => Ok(file.set_len(base_size).map(|()| 0)?),
        }
    };
    let _permit = pass.admit_local_copy(base_size).await?;
    let copied_bytes = directory.run_blocking(prepare_file).await?;
    pass.progress.update_counts(|counts| counts.duplicated_bytes += copied_bytes);
    run_transfer(pass, plan, &writer).await
}

/// Shares the blocks of `source` if the file system can. Returns the bytes that it has written.
fn copy_sparse_file(mut source: &File, mut target: &File, size: u64) -> Result<u64> {
    target.set_len(0)?;
    let mut byte_count = 0;
    if ioctl_ficlone(target, source).is_err() {
        for range in list_data_ranges(source, 0..size)? {
            source.seek(SeekFrom::Start(range.start))?;
            target.seek(SeekFrom::Start(range.start))?;
            let length = range.end - range.start;
            let copied_length = io::copy(&mut source.take(length), &mut target)?;
            ensure!(
                copied_length == length,
                "the file at the target was truncated during the copy"
            );
            byte_count += length;
        }
    }
    target.set_len(size)?;
    Ok(byte_count)
}

#[async_trait(?Send)]
impl Writer for LocalWriter {
    fn supports_checkpoints(&self) -> bool {
        true
    }

    async fn write_patch(&self, patch: Patch) -> Result<()> {
        let file = self.file.clone();
        let write_patch = move |_: &OpenDirectory| {
            patch.iter().try_for_each(|(offset, data)| {
                file.write_all_at(data, *offset)
                    .with_context(|| format!("cannot write offset {offset}"))
            })
        };
        self.directory.run_blocking(write_patch).await
    }

    async fn commit_patches(&self, size: u64) -> Result<Arc<dyn Content>> {
        let file = self.file.clone();
        self.directory.run_blocking(move |_| Ok(file.set_len(size)?)).await?;
        Ok(Arc::new(LocalContent { file: self.file.clone(), size, state: None }))
    }

    async fn record_checkpoint(&self, size: u64) -> Result<()> {
        let (file, directory) = (self.file.clone(), self.directory.clone());
        let record = Record { checkpoint: Some(size), ..self.record.clone() };
        run_blocking(move || {
            file.sync_data()?;
            directory.journal.append_record(record)
        })
        .await
    }
}
