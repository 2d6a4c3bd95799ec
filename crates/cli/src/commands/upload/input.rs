//! Reads a local file or pipe ahead of its upload, on another thread.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use piecelog_client::{Bytes, HoleFinder};
use piecelog_proto::limits::MAX_PIECE_BYTES;
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use tokio::sync::mpsc;

use crate::standard_streams::is_link_to_closed_input;

/// The number of chunks that are read ahead of the upload.
const READ_AHEAD_CHUNK_COUNT: usize = 2;

/// Bytes of the input. The last chunk is empty, and has the input's length as its offset.
#[derive(Clone, Default)]
pub(super) struct Chunk {
    pub(super) offset: u64,
    pub(super) data: Bytes,
}

pub(super) struct Input {
    name: String,
    /// Known only for a regular file.
    pub(super) size: Option<u64>,
    chunks: mpsc::Receiver<io::Result<Chunk>>,
}

impl Input {
    /// With `is_sparse`, the chunks omit blocks of zeros.
    pub(super) fn open_stdin(is_sparse: bool) -> Result<Self> {
        let descriptor = io::stdin().as_fd().try_clone_to_owned()?;
        Self::new("standard input".to_owned(), descriptor.into(), is_sparse)
    }

    /// The chunks omit blocks of zeros.
    pub(super) fn open_path(path: &Path) -> Result<Self> {
        ensure!(!is_link_to_closed_input(path), "cannot read {path:?}: standard input is closed");
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        Self::new(format!("{path:?}"), file, true)
    }

    fn new(name: String, file: File, is_sparse: bool) -> Result<Self> {
        let metadata = file.metadata()?;
        ensure!(!metadata.is_dir(), "{name} is a directory");
        let size = metadata.is_file().then_some(metadata.len());
        let (sender, chunks) = mpsc::channel(READ_AHEAD_CHUNK_COUNT);
        std::thread::spawn(move || {
            let send_chunk = |chunk| sender.blocking_send(Ok(chunk)).map_err(io::Error::other);
            if let Err(error) = send_chunks(&file, is_sparse, size, send_chunk) {
                let _ = sender.blocking_send(Err(error));
            }
        });
        Ok(Self { name, size, chunks })
    }

    pub(super) async fn read_chunk(&mut self) -> Result<Option<Chunk>> {
        self.chunks.recv().await.transpose().with_context(|| format!("cannot read {}", self.name))
    }
}

fn send_chunks(
    file: &File,
    is_sparse: bool,
    size: Option<u64>,
    send_chunk: impl Fn(Chunk) -> io::Result<()>,
) -> io::Result<()> {
    let (mut offset, mut hole_finder) = (0, HoleFinder::new(size));
    loop {
        let mut data = Vec::with_capacity(MAX_PIECE_BYTES);
        let length = file.take(MAX_PIECE_BYTES as u64).read_to_end(&mut data)?;
        let data = Bytes::from(data);
        let ranges = match is_sparse {
            true => hole_finder.find_data_ranges(&data),
            false => Vec::from_iter(std::iter::once(0..length)),
        };
        let is_in_hole = ranges.is_empty();
        for range in ranges {
            send_chunk(Chunk { offset: offset + range.start as u64, data: data.slice(range) })?;
        }
        offset += length as u64;
        if length < MAX_PIECE_BYTES {
            return send_chunk(Chunk { offset, data: Bytes::new() });
        }
        if is_in_hole && size.is_some_and(|size| size > offset) {
            offset += skip_hole(file)?;
        }
    }
}

/// Moves to the next data or the end of a regular file, and returns the distance.
fn skip_hole(mut file: &File) -> io::Result<u64> {
    let position = file.stream_position()?;
    let end = match seek(file, SeekFrom::Data(position)) {
        Err(Errno::NXIO) => seek(file, SeekFrom::End(0))?,
        result => result?,
    };
    Ok(end.saturating_sub(position))
}
