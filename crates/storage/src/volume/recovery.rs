//! Reads the metadata of a volume, and tells a torn last batch from corruption.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use piecelog_proto::checksum::compute_checksum;
use piecelog_runtime::{File, OpenMode};
use piecelog_segment::SalvagingFile;

use super::format::{
    BLOCK_BYTES, BlockIndex, Directory, Entry, NO_BLOCK, PAYLOAD_BYTES, Superblock, Tag,
    count_metadata_blocks, decode_block, decode_blocks, decode_prefix, decode_rows,
    get_block_offset,
};
use super::layout::Layout;
use super::state::{Record, Volume};
use crate::disk::Disk;
use crate::index::ContainerId;
use crate::recovery::ContainerContent;

const HEADER_BLOCKS_PER_READ: usize = 16;
const MAX_CONCURRENT_HEADER_READS: usize = 8;

pub(crate) struct VolumeLoader {
    source: SalvagingFile,
    volume: Volume,
}

fn create_corruption_error(sequence: u64, part: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("volume {sequence} has no intact {part}"))
}

async fn read_blocks(source: &SalvagingFile, blocks: &[BlockIndex]) -> io::Result<Vec<Bytes>> {
    let mut parts = Vec::new();
    for run in Vec::from_iter(blocks.chunk_by(|left, right| left.checked_add(1) == Some(*right))) {
        let mut bytes = source.read_at(get_block_offset(run[0]), run.len() * BLOCK_BYTES).await?;
        parts.extend(run.iter().map(|_| bytes.split_to(BLOCK_BYTES.min(bytes.len()))));
    }
    Ok(parts)
}

async fn verify_headers(
    source: &SalvagingFile,
    volume: &Volume,
    blocks: &[BlockIndex],
) -> io::Result<()> {
    let parts = read_blocks(source, blocks).await?;
    match parts.iter().all(|part| decode_block(part, volume.superblock.nonce).is_some()) {
        true => Ok(()),
        false => Err(create_corruption_error(volume.sequence, "header of a batch")),
    }
}

fn decode_directory(content: &[u8]) -> Option<Directory> {
    let (directory, _) = decode_prefix::<Directory>(content)?;
    let table_bytes = directory.table_blocks.len() * PAYLOAD_BYTES;
    let is_valid = |entry: &Entry| {
        entry.get_info().is_valid()
            && entry.offset as usize + entry.count_row_bytes() <= table_bytes
    };
    directory.entries.iter().all(is_valid).then_some(directory)
}

/// Returns the records of a header, and the offset of its first row.
fn decode_header(content: &[u8]) -> Option<(Vec<Record>, usize)> {
    let (entries, entry_bytes) = decode_prefix::<Vec<Entry>>(content)?;
    let mut remainder = &content[entry_bytes..];
    let decode_record = |entry: Entry| {
        let bytes = remainder.split_off(..entry.count_row_bytes())?;
        let info = entry.get_info();
        info.is_valid().then(|| Record { entry, rows: decode_rows(&info, 0, bytes) })
    };
    Some((entries.into_iter().map(decode_record).collect::<Option<_>>()?, entry_bytes))
}

/// Returns a block of `content`, which is short or empty beyond its end.
fn slice_block(content: &Bytes, block: BlockIndex) -> Bytes {
    let start = content.len().min(get_block_offset(block) as usize);
    content.slice(start..content.len().min(start + BLOCK_BYTES))
}

fn is_intact(record: &Record, content: &Bytes) -> bool {
    let length = record.entry.get_info().length as usize;
    record.rows.iter().enumerate().filter(|(_, row)| row.block != NO_BLOCK).all(|(index, row)| {
        let chunk_bytes = BLOCK_BYTES.min(length - index * BLOCK_BYTES);
        slice_block(content, row.block).get(..chunk_bytes).map(compute_checksum)
            == Some(row.checksum)
    })
}

impl VolumeLoader {
    /// Reads the latest intact directory. It fails with `InvalidData` if there is none.
    pub async fn open(disk: &Arc<Disk>, sequence: u64) -> io::Result<Self> {
        let path = disk.volume_files.build_path(sequence);
        let file = disk.environment.file_system().open_file(&path, OpenMode::Existing).await?;
        // The blocks that follow the superblocks hold data, which a start does not need.
        file.disable_readahead();
        Self::read_directory(disk, file, sequence).await
    }

    /// Fails with `InvalidData` unless the device has the directory and the headers that `layout`
    /// describes. The rows are verified with their pieces.
    pub async fn verify_metadata(
        disk: &Arc<Disk>,
        sequence: u64,
        layout: &Layout,
    ) -> io::Result<()> {
        let file = disk.open_uncached_file(&disk.volume_files.build_path(sequence)).await?;
        let Self { source, volume } = Self::read_directory(disk, file, sequence).await?;
        let mut header_blocks =
            (layout.row_blocks.strip_prefix(volume.layout.row_blocks.as_slice()))
                .filter(|blocks| volume.superblock.is_open || blocks.is_empty())
                .ok_or_else(|| create_corruption_error(sequence, "current directory"))?
                .to_vec();
        header_blocks.sort_unstable();
        let verifications = Vec::from_iter(
            header_blocks
                .chunks(HEADER_BLOCKS_PER_READ)
                .map(|blocks| verify_headers(&source, &volume, blocks)),
        );
        stream::iter(verifications).buffered(MAX_CONCURRENT_HEADER_READS).try_collect().await
    }

    async fn read_directory(
        disk: &Arc<Disk>,
        file: Arc<dyn File>,
        sequence: u64,
    ) -> io::Result<Self> {
        let source = SalvagingFile::new(file.clone());
        let mut superblocks = Vec::new();
        for (index, block) in (0..).zip(read_blocks(&source, &[0, 1]).await?) {
            let parts = vec![block];
            let content = decode_blocks(Tag::for_superblock(sequence), &parts);
            let superblock = content.and_then(|content| decode_prefix::<Superblock>(&content));
            superblocks.extend(superblock.map(|(superblock, _)| (index, superblock, parts)));
        }
        superblocks.sort_by_key(|(_, superblock, _)| superblock.generation);
        while let Some((index, superblock, mut parts)) = superblocks.pop() {
            let blocks = &superblock.directory_blocks[usize::from(index)];
            parts.extend(read_blocks(&source, blocks).await?);
            let content = decode_blocks(Tag::from_nonce(superblock.nonce), &parts[1..]);
            let Some(directory) = content.as_deref().and_then(decode_directory) else { continue };
            let Directory { block_count, table_nonce, table_blocks, entries, released_bits } =
                directory;
            // The blocks beyond the content may be holes.
            parts.truncate(1 + content.map_or(0, |content| count_metadata_blocks(content.len())));
            let volume = Volume {
                loaded_blocks: [index].into_iter().chain(blocks.clone()).zip(parts).collect(),
                superblock,
                next_copy_index: 1 - usize::from(index),
                block_count,
                table_nonce,
                layout: Layout::new(table_blocks, released_bits),
                records: entries
                    .into_iter()
                    .map(|entry| Record { entry, rows: Vec::new() })
                    .collect(),
                ..Volume::new(disk.clone(), file, sequence, 0)
            };
            return Ok(Self { source, volume });
        }
        source.check_device().await?;
        Err(create_corruption_error(sequence, "directory"))
    }

    /// Reads the rows of a sealed volume. It fails with `InvalidData` if they are damaged, or if
    /// any metadata has a bad sector.
    pub async fn load_sealed(mut self) -> io::Result<Volume> {
        let is_intact = self.load_rows().await? && !self.source.has_unreadable_blocks();
        let sequence = self.volume.sequence;
        is_intact
            .then_some(self.volume)
            .ok_or_else(|| create_corruption_error(sequence, "metadata"))
    }

    /// Returns whether the table is intact.
    async fn load_rows(&mut self) -> io::Result<bool> {
        let Volume { layout, table_nonce, records, .. } = &mut self.volume;
        let parts = read_blocks(&self.source, &layout.row_blocks).await?;
        let Some(table) = decode_blocks(Tag::from_nonce(*table_nonce), &parts) else {
            return Ok(false);
        };
        for record in records {
            let bytes = &table[record.entry.offset as usize..][..record.entry.count_row_bytes()];
            record.rows = decode_rows(&record.entry.get_info(), 0, bytes);
            record.clear_released(layout);
        }
        Ok(true)
    }

    /// Lists the pieces of the volume. Only an open one is read beyond its directory.
    pub async fn read_content(mut self) -> io::Result<ContainerContent> {
        let mut content = ContainerContent::default();
        let is_open = self.volume.superblock.is_open;
        if is_open {
            content.has_failed = !self.load_rows().await?;
            let disk = self.volume.disk.clone();
            let _permit = disk.scan_permits.acquire().await;
            self.scan_batches(&mut content).await?;
        }
        content.has_failed |= self.source.has_unreadable_blocks();
        let volume = self.volume;
        content.allocated_bytes = volume.file.get_metadata().await?.allocated_bytes;
        content.overhead_bytes = volume.count_metadata_bytes();
        content.written_bytes =
            get_block_offset(volume.block_count).saturating_sub(content.overhead_bytes);
        content.pieces = volume.list_pieces(ContainerId::default());
        content.layout = Some(volume.layout.clone());
        content.open_volume = is_open.then_some(volume);
        Ok(content)
    }

    /// Adds the batches that follow the directory. Each was durable before the next one was written,
    /// so only the last can be torn.
    async fn scan_batches(&mut self, content: &mut ContainerContent) -> io::Result<()> {
        let Self { source, volume } = self;
        let bytes = source.read_at(0, get_block_offset(volume.block_count) as usize).await?;
        let (nonce, mut headers) = (volume.superblock.nonce, BTreeMap::<_, BTreeMap<_, _>>::new());
        for (block, index) in bytes.chunks(BLOCK_BYTES).zip(0..volume.block_count) {
            if let Some(part) = decode_block(block, nonce).filter(|part| part.tag.number > 0) {
                headers.entry(part.tag.number).or_default().insert(part.part_index, index);
            }
        }
        let last_number = headers.keys().next_back().copied().unwrap_or(0);
        content.has_lost_pieces =
            headers.len() != last_number as usize || source.has_unreadable_blocks();
        for (number, parts) in headers {
            let mut blocks = Vec::from_iter(parts.into_values());
            let parts = Vec::from_iter(blocks.iter().map(|&block| slice_block(&bytes, block)));
            let header = decode_blocks(Tag { nonce, number }, &parts);
            let Some((records, entry_bytes)) = header.as_deref().and_then(decode_header) else {
                content.has_lost_pieces |= number < last_number;
                continue;
            };
            let first_index = volume.records.len();
            let start = decode_block(&parts[0], nonce).map_or(0, |part| part.start);
            volume.add_batch(records, &blocks, start + entry_bytes);
            if number < last_number {
                let damaged = volume.records[first_index..]
                    .iter()
                    .filter(|record| !is_intact(record, &bytes));
                content
                    .corrupt_pieces
                    .extend(damaged.map(|record| record.entry.locate_in(ContainerId::default())));
                continue;
            }
            volume
                .records
                .extract_if(first_index.., |record| !is_intact(record, &bytes))
                .for_each(drop);
            // After a failed fsync, this batch may exist only in the page cache.
            let rows = volume.records[first_index..].iter().flat_map(|record| &record.rows);
            blocks.extend(rows.map(|row| row.block).filter(|&block| block != NO_BLOCK));
            let contents = blocks.into_iter().map(|block| (block, slice_block(&bytes, block)));
            volume.rewrite_blocks(&Vec::from_iter(contents)).await?;
        }
        volume.reset_free_space();
        Ok(())
    }
}
