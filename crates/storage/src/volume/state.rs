//! The complete metadata of one volume, and the writes that change it.
//!
//! Only the task that owns a volume has this state. It does not use the catalog.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use piecelog_proto::codec;
use piecelog_proto::disks::WriteCause;
use piecelog_runtime::{File, Writeback};

use super::format::{
    BLOCK_BYTES, BlockIndex, Directory, Entry, MAX_ENTRY_BYTES, MIN_ROW_BYTES, MetadataBlock,
    NO_BLOCK, PAYLOAD_BYTES, Row, Superblock, Tag, count_metadata_blocks, encode_blocks,
    encode_rows, get_block_offset, list_extents,
};
use super::free_space::FreeSpace;
use super::layout::Layout;
use crate::Piece;
use crate::appender::Integrity;
use crate::disk::Disk;
use crate::index::{ContainerId, StoredPiece};

static PADDING: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

#[derive(Clone)]
pub(super) struct Record {
    pub entry: Entry,
    pub rows: Vec<Row>,
}

impl Record {
    /// Sets the bits of the chunks that have no block.
    pub fn mark_released(&self, layout: &mut Layout) {
        let piece = self.entry.locate_in(ContainerId::default());
        for (index, _) in (0..).zip(&self.rows).filter(|(_, row)| row.block == NO_BLOCK) {
            layout.mark_released(&piece, index..index + 1);
        }
    }

    /// Takes the blocks from the chunks whose bits are set, and returns their number.
    pub fn clear_released(&mut self, layout: &Layout) -> usize {
        let mut block_count = 0;
        let piece = self.entry.locate_in(ContainerId::default());
        for (index, row) in (0..).zip(&mut self.rows) {
            if layout.is_released(&piece, index) {
                block_count += usize::from(row.block != NO_BLOCK);
                *row = Row::default();
            }
        }
        block_count
    }
}

/// The number of entries and the length of their rows, which bound the size of their metadata.
#[derive(Clone, Copy, Default)]
pub(super) struct MetadataSize {
    entry_count: usize,
    row_bytes: usize,
}

impl MetadataSize {
    fn add_entry(&mut self, entry: &Entry) {
        self.entry_count += 1;
        self.row_bytes += entry.count_row_bytes();
    }

    fn count_header_blocks(self) -> usize {
        count_metadata_blocks((self.entry_count + 1) * MAX_ENTRY_BYTES + self.row_bytes)
    }

    /// Returns the most that a directory needs besides its entries, with every chunk released.
    fn count_directory_overhead(self) -> usize {
        MAX_ENTRY_BYTES
            + 3 * count_metadata_blocks(self.row_bytes)
            + self.row_bytes / MIN_ROW_BYTES / 8
    }

    fn count_sealing_blocks(self) -> usize {
        let directory_bytes = self.entry_count * MAX_ENTRY_BYTES + self.count_directory_overhead();
        count_metadata_blocks(self.row_bytes) + 2 * count_metadata_blocks(directory_bytes)
    }
}

/// The writes that one fsync covers. Consecutive ones become one system call.
#[derive(Default)]
struct WriteList {
    writes: Vec<(u64, Vec<Bytes>)>,
    end_offset: u64,
    /// The block with the most padding.
    shortest_chunk: Option<ShortChunk>,
}

#[derive(Clone, Copy)]
struct ShortChunk {
    block: BlockIndex,
    length: usize,
    /// The indexes of its padding in `WriteList::writes`.
    padding_indexes: (usize, usize),
}

impl WriteList {
    fn add_blocks(&mut self, first_block: BlockIndex, data: Bytes) {
        let (offset, padded_length) =
            (get_block_offset(first_block), data.len().next_multiple_of(BLOCK_BYTES));
        let last_length = data.len() % BLOCK_BYTES;
        let padding = Bytes::from_static(&PADDING[..padded_length - data.len()]);
        match self.writes.last_mut().filter(|_| self.end_offset == offset) {
            Some((_, buffers)) => buffers.extend([data, padding]),
            None => self.writes.push((offset, vec![data, padding])),
        }
        self.end_offset = offset + padded_length as u64;
        if (1..self.shortest_chunk.map_or(BLOCK_BYTES, |chunk| chunk.length)).contains(&last_length)
        {
            let write_index = self.writes.len() - 1;
            self.shortest_chunk = Some(ShortChunk {
                block: first_block + (padded_length / BLOCK_BYTES - 1) as BlockIndex,
                length: last_length,
                padding_indexes: (write_index, self.writes[write_index].1.len() - 1),
            });
        }
    }

    /// Replaces the longest padding with `payload` if it fits, which saves a block and a disk request.
    fn embed_header(&mut self, tag: Tag, payload: &[u8]) -> Option<ShortChunk> {
        let chunk =
            self.shortest_chunk.filter(|chunk| chunk.length + payload.len() <= PAYLOAD_BYTES)?;
        let header =
            MetadataBlock { tag, part_index: 0, part_count: 1, start: chunk.length, payload };
        self.writes[chunk.padding_indexes.0].1[chunk.padding_indexes.1] = header.encode();
        Some(chunk)
    }
}

pub(crate) struct Volume {
    pub(super) disk: Arc<Disk>,
    pub(super) file: Arc<dyn File>,
    pub(super) sequence: u64,
    pub(super) superblock: Superblock,
    /// The superblock to replace first. The other one is known to be intact.
    pub(super) next_copy_index: usize,
    /// The superblock and the directory from which the state was loaded, until they are known to
    /// be durable.
    pub(super) loaded_blocks: Vec<(BlockIndex, Bytes)>,
    pub(super) block_count: BlockIndex,
    pub(super) table_nonce: u64,
    pub(super) layout: Layout,
    pub(super) records: Vec<Record>,
    pub(super) batch_count: u32,
    pub(super) size: MetadataSize,
    pub(super) free_space: FreeSpace,
}

impl Volume {
    /// Returns an empty volume of at least `volume_bytes`, in which a piece of `piece_bytes` fits.
    pub(super) fn new(
        disk: Arc<Disk>,
        file: Arc<dyn File>,
        sequence: u64,
        piece_bytes: usize,
    ) -> Self {
        // A single piece needs fewer than 16 blocks of metadata.
        let length = (disk.options.volume_bytes as usize).max(piece_bytes + 17 * BLOCK_BYTES);
        Self {
            disk,
            file,
            sequence,
            superblock: Superblock { directory_blocks: [vec![2], vec![3]], ..Default::default() },
            next_copy_index: 0,
            loaded_blocks: Vec::new(),
            block_count: (length / BLOCK_BYTES).try_into().expect("volume_bytes is below 256 MiB"),
            table_nonce: 0,
            layout: Layout::default(),
            records: Vec::new(),
            batch_count: 0,
            size: MetadataSize::default(),
            free_space: FreeSpace::default(),
        }
    }

    pub(super) fn list_pieces(&self, id: ContainerId) -> Vec<StoredPiece> {
        self.records.iter().map(|record| record.entry.locate_in(id)).collect()
    }

    fn iterate_metadata_blocks(&self) -> impl Iterator<Item = BlockIndex> {
        let directory_blocks = self.superblock.directory_blocks.iter().flatten();
        [0, 1].iter().chain(directory_blocks).chain(&self.layout.row_blocks).copied()
    }

    pub(super) fn count_metadata_bytes(&self) -> u64 {
        (self.iterate_metadata_blocks().count() * BLOCK_BYTES) as u64
    }

    /// Returns the space that remains for the data of further batches.
    pub(super) fn count_free_bytes(&self) -> u64 {
        (self.free_space.count_data_blocks() * BLOCK_BYTES) as u64
    }

    pub(super) fn list_free_extents(&self) -> Vec<Range<BlockIndex>> {
        let mut is_free = vec![true; self.block_count.into()];
        let rows = self.records.iter().flat_map(|record| &record.rows);
        for block in rows.map(|row| row.block).chain(self.iterate_metadata_blocks()) {
            if let Some(is_free) = is_free.get_mut(usize::from(block)) {
                *is_free = false;
            }
        }
        let (mut extents, mut start) = (Vec::new(), 0);
        for run in is_free.chunk_by(bool::eq) {
            let end = start + run.len() as BlockIndex;
            extents.extend(run[0].then_some(start..end));
            start = end;
        }
        extents
    }

    /// Makes every block that this state does not use available to batches and to sealing. The
    /// volume's durable metadata must not use them either.
    pub(super) fn reset_free_space(&mut self) {
        let min_block_count = self.disk.options.min_extent_bytes as usize / BLOCK_BYTES;
        self.free_space =
            FreeSpace::new(self.list_free_extents(), min_block_count, self.block_count);
        self.size = MetadataSize::default();
        self.records.iter().for_each(|record| self.size.add_entry(&record.entry));
    }

    fn add_metadata(
        &self,
        writes: &mut WriteList,
        blocks: &[BlockIndex],
        tag: Tag,
        content: &[u8],
    ) {
        let parts = encode_blocks(tag, content);
        assert!(parts.len() <= blocks.len(), "{} metadata blocks do not fit", parts.len());
        self.disk.count_write(WriteCause::Metadata, (parts.len() * BLOCK_BYTES) as u64);
        blocks.iter().zip(parts).for_each(|(&block, part)| writes.add_blocks(block, part));
    }

    /// Durably writes the longest prefix of `pieces` that leaves space for sealing, and returns its
    /// length.
    pub(super) async fn append_batch(
        &mut self,
        pieces: &[Piece],
        writeback: Writeback,
        integrity: Integrity,
    ) -> io::Result<usize> {
        let needs_empty_batch = integrity == Integrity::Corrupt;
        let (mut writes, mut records) = (WriteList::default(), Vec::new());
        let mut header_size = MetadataSize::default();
        for piece in pieces {
            let (entry, mut size) = (Entry::new(piece.compute_info()), self.size);
            size.add_entry(&entry);
            header_size.add_entry(&entry);
            let metadata_count = header_size.count_header_blocks()
                + usize::from(needs_empty_batch)
                + size.count_sealing_blocks();
            if !self.free_space.has_space(piece.checksums.len(), metadata_count) {
                break;
            }
            self.size = size;
            records.push(Record { entry, rows: self.allocate_chunks(piece, &mut writes) });
        }
        let piece_count = records.len();
        if piece_count == 0 {
            return Ok(0);
        }
        self.write_batch(records, writes, writeback).await?;
        if needs_empty_batch {
            self.write_batch(Vec::new(), WriteList::default(), writeback).await?;
        }
        Ok(piece_count)
    }

    /// Adds the header of `records` to `writes`, which has their chunks, and makes both durable.
    async fn write_batch(
        &mut self,
        records: Vec<Record>,
        mut writes: WriteList,
        writeback: Writeback,
    ) -> io::Result<()> {
        let mut header =
            codec::compact::encode(&Vec::from_iter(records.iter().map(|record| record.entry)));
        let entry_bytes = header.len();
        for Record { entry, rows } in &records {
            encode_rows(&entry.get_info(), rows, &mut header);
        }
        self.batch_count += 1;
        let tag = Tag { nonce: self.superblock.nonce, number: self.batch_count };
        let (blocks, start) = match writes.embed_header(tag, &header) {
            Some(chunk) => (vec![chunk.block], chunk.length),
            None => {
                let blocks =
                    self.free_space.allocate_metadata_blocks(count_metadata_blocks(header.len()));
                self.add_metadata(&mut writes, &blocks, tag, &header);
                (blocks, 0)
            }
        };
        self.file.write_ranges_and_sync(writes.writes, writeback).await?;
        self.file.check_linked()?;
        self.add_batch(records, &blocks, start + entry_bytes);
        Ok(())
    }

    fn allocate_chunks(&mut self, piece: &Piece, writes: &mut WriteList) -> Vec<Row> {
        let mut rows = vec![Row::default(); piece.checksums.len()];
        for (index, row) in rows.iter_mut().enumerate() {
            if !piece.released.contains(index as u32) {
                *row = Row {
                    block: self.free_space.allocate_data_block(),
                    checksum: piece.checksums[index],
                    stripe_checksum: piece.stripe_checksums.get(index).copied().unwrap_or(0),
                };
            }
        }
        for (block, range) in list_extents(&rows, piece.data.len()) {
            let padding_bytes = range.len().next_multiple_of(BLOCK_BYTES) - range.len();
            self.disk.count_write(WriteCause::Padding, padding_bytes as u64);
            writes.add_blocks(block, piece.data.slice(range));
        }
        rows
    }

    /// Adds the records of a header, whose rows start at `row_offset` of the payloads of `blocks`.
    pub(super) fn add_batch(
        &mut self,
        records: Vec<Record>,
        blocks: &[BlockIndex],
        row_offset: usize,
    ) {
        let mut offset = self.layout.row_blocks.len() * PAYLOAD_BYTES + row_offset;
        self.layout.row_blocks.extend(blocks);
        for mut record in records {
            record.entry.offset = offset as u32;
            offset += record.entry.count_row_bytes();
            record.mark_released(&mut self.layout);
            self.records.push(record);
        }
    }

    /// Must precede every change of a loaded volume. After a killed process or a failed fsync, the
    /// loaded directory may exist only in the page cache.
    async fn persist_loaded_directory(&mut self) -> io::Result<()> {
        if !self.loaded_blocks.is_empty() {
            self.rewrite_blocks(&self.loaded_blocks).await?;
            self.loaded_blocks = Vec::new();
        }
        Ok(())
    }

    /// Makes blocks durable that were read from the file. Linux marks pages clean when their fsync
    /// fails, so another fsync writes them only if they are dirtied again.
    pub(super) async fn rewrite_blocks(&self, blocks: &[(BlockIndex, Bytes)]) -> io::Result<()> {
        let mut writes = WriteList::default();
        blocks.iter().for_each(|(block, content)| writes.add_blocks(*block, content.clone()));
        self.disk.count_write(WriteCause::Metadata, (blocks.len() * BLOCK_BYTES) as u64);
        self.file.write_ranges_and_sync(writes.writes, Writeback::Concurrent).await
    }

    /// Writes the rows of all records to a new table, and allocates the directories that will refer
    /// to it. After a failure, the call may be repeated.
    pub(super) async fn write_table(&mut self) -> io::Result<()> {
        self.persist_loaded_directory().await?;
        let (mut table, mut entries) = (Vec::new(), Vec::new());
        for Record { entry, rows } in &self.records {
            let mut entry = *entry;
            entry.offset = table.len() as u32;
            encode_rows(&entry.get_info(), rows, &mut table);
            entries.push(entry);
        }
        let directory_bytes =
            codec::compact::encode(&entries).len() + self.size.count_directory_overhead();
        let counts = [table.len(), directory_bytes, directory_bytes].map(count_metadata_blocks);
        if !self.free_space.has_space(0, counts.iter().sum()) {
            return Err(io::Error::other(format!(
                "volume {} has no space for a table",
                self.sequence
            )));
        }
        let mut free_space = self.free_space.clone();
        let [row_blocks, first_blocks, second_blocks] =
            counts.map(|count| free_space.allocate_metadata_blocks(count));
        let (mut writes, nonce) = (WriteList::default(), self.disk.environment.generate_random());
        self.add_metadata(&mut writes, &row_blocks, Tag::from_nonce(nonce), &table);
        self.file.write_ranges_and_sync(writes.writes, Writeback::Concurrent).await?;

        (self.free_space, self.table_nonce) = (free_space, nonce);
        self.superblock.directory_blocks = [first_blocks, second_blocks];
        self.layout = Layout::new(row_blocks, Vec::new());
        for (record, entry) in self.records.iter_mut().zip(entries) {
            record.entry = entry;
            record.mark_released(&mut self.layout);
        }
        Ok(())
    }

    /// Replaces both superblocks and directories. The table must have the rows of all records.
    /// After a failure, the call may be repeated.
    pub(super) async fn write_directory(&mut self, is_open: bool) -> io::Result<()> {
        self.persist_loaded_directory().await?;
        let directory = codec::compact::encode(&Directory {
            block_count: self.block_count,
            table_nonce: self.table_nonce,
            table_blocks: self.layout.row_blocks.clone(),
            entries: self.records.iter().map(|record| record.entry).collect(),
            released_bits: self.layout.released_bits.clone(),
        });
        self.superblock.generation += 1;
        self.superblock.nonce = self.disk.environment.generate_random();
        (self.superblock.is_open, self.batch_count) = (is_open, 0);
        let superblock = codec::compact::encode(&self.superblock);
        for _ in 0..2 {
            let (mut writes, index) = (WriteList::default(), self.next_copy_index);
            let superblock_tag = Tag::for_superblock(self.sequence);
            self.add_metadata(&mut writes, &[index as BlockIndex], superblock_tag, &superblock);
            let blocks = &self.superblock.directory_blocks[index];
            self.add_metadata(
                &mut writes,
                blocks,
                Tag::from_nonce(self.superblock.nonce),
                &directory,
            );
            self.file.write_ranges_and_sync(writes.writes, Writeback::Concurrent).await?;
            self.next_copy_index = 1 - index;
        }
        Ok(())
    }
}
