//! Records of which inode of a source each inode in a local directory is a copy.
//!
//! The file has one JSON object per line, and the last one about an inode applies. A crash can
//! leave a partial last line, which counts as absent.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{Read, Write};

use anyhow::Result;
use parking_lot::Mutex;
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::directory::{Directory, skip_missing};
use crate::mirror::Placements;
use crate::tree::Identity;

const FILE_NAME: &str = "journal";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The local inode.
    pub inode: Identity,
    /// The hash of the name of the source.
    pub source: u64,
    pub origin: Identity,
    /// Of a file: the version of the source.
    pub version: u64,
    /// The sizes and modification times that the inode has while nobody else writes to it.
    pub stamps: Vec<(u64, i64)>,
    /// Of an incomplete file: the length of its verified prefix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<u64>,
    #[serde(default)]
    pub placements: Placements,
}

pub struct Journal {
    file: File,
    records: Mutex<BTreeMap<Identity, Record>>,
}

impl Journal {
    /// Loads the records of `inodes`, and rewrites the file if that discards most of it.
    pub fn open(directory: &Directory, inodes: &BTreeSet<Identity>) -> Result<Self> {
        let text = read_text(directory)?;
        let mut records = decode_records(&text);
        records.retain(|inode, _| inodes.contains(inode));
        let line_count = text.iter().filter(|&&byte| byte == b'\n').count();
        if !text.ends_with(b"\n") || line_count >= 2 * records.len() {
            let lines: Result<Vec<_>> = records.values().map(encode_record).collect();
            directory.replace_file(FILE_NAME, &lines?.concat())?;
        }
        let file = directory.open_file(FILE_NAME, OFlags::WRONLY | OFlags::APPEND)?;
        Ok(Self { file, records: records.into() })
    }

    pub fn get_record(&self, inode: Identity) -> Option<Record> {
        self.records.lock().get(&inode).cloned()
    }

    /// Makes `record` durable, unless it is the current one of its inode.
    pub fn append_record(&self, record: Record) -> Result<()> {
        let mut records = self.records.lock();
        if records.get(&record.inode) != Some(&record) {
            (&self.file).write_all(&encode_record(&record)?)?;
            records.insert(record.inode, record);
            drop(records);
            self.file.sync_data()?;
        }
        Ok(())
    }
}

/// Returns the records by inode.
pub fn read_records(directory: &Directory) -> Result<BTreeMap<Identity, Record>> {
    Ok(decode_records(&read_text(directory)?))
}

fn read_text(directory: &Directory) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    if let Some(mut file) = skip_missing(directory.open_file(FILE_NAME, OFlags::RDONLY))? {
        file.read_to_end(&mut text)?;
    }
    Ok(text)
}

fn decode_records(text: &[u8]) -> BTreeMap<Identity, Record> {
    let lines = text.split(|&byte| byte == b'\n');
    let records = lines.filter_map(|line| serde_json::from_slice::<Record>(line).ok());
    records.map(|record| (record.inode, record)).collect()
}

fn encode_record(record: &Record) -> Result<Vec<u8>> {
    Ok(format!("{}\n", serde_json::to_string(record)?).into_bytes())
}
