//! Volumes: files of 4 KiB blocks, whose dead blocks are overwritten without moving the live ones.
//!
//! Each chunk of a piece takes one block. The piece has one *row* per chunk, with its block and its
//! checksum. Rows stay on disk, so the memory of a volume is one bit per chunk.
//!
//! A volume alternates between two states:
//!
//! - **Sealed.** A *table* holds all rows, and a *directory* lists the pieces.
//! - **Open.** One writer fills the blocks that the directory leaves free. A batch is its data and a
//!   *header* with its entries and rows. All are in one file, so one fsync covers them.
//!
//! Deleting a piece or releasing a chunk writes nothing. Opening a volume, or returning its free
//! blocks to the file system, first writes a directory without them. A block that a durable
//! directory or header refers to is therefore never overwritten, and a checksum mismatch always
//! means corruption (I7).

pub(crate) mod appender;
pub(crate) mod files;
mod format;
mod free_space;
pub(crate) mod generator;
pub(crate) mod layout;
pub(crate) mod lifecycle;
pub(crate) mod reader;
pub(crate) mod recovery;
pub(crate) mod state;
