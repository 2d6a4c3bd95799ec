//! Writes segments to real files, damages them, and checks what recovery reports.
#![cfg(test)]

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use piecelog_runtime::Environment;
use piecelog_segment::Durability::{self, Buffered, Synced};
use piecelog_segment::{
    ALIGNMENT_BYTES, FIRST_BATCH_OFFSET, SegmentDirectory, SegmentScan, SegmentWriter,
};
use tempfile::TempDir;

struct Fixture {
    root: TempDir,
    directory: SegmentDirectory,
    sequence: u64,
}

impl Fixture {
    /// Writes one batch per element of `durabilities`, whose body is its index.
    async fn create(durabilities: &[Durability]) -> (Self, SegmentWriter) {
        let root = tempfile::tempdir().unwrap();
        let (directory, _) = open_directory(&root).await;
        let mut writer = directory.create_segment().await.unwrap();
        for (index, &durability) in durabilities.iter().enumerate() {
            writer.append(vec![vec![index as u8].into()], durability).await.unwrap();
        }
        (Self { root, directory, sequence: writer.sequence() }, writer)
    }

    fn corrupt_byte(&self, offset: u64) {
        let path = self.root.path().join(format!("{:016}.segment", self.sequence));
        let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    }

    async fn scan_batches(&self) -> SegmentScan {
        self.directory.open_segment(self.sequence).await.unwrap().scan_batches().await.unwrap()
    }
}

async fn open_directory(root: &TempDir) -> (SegmentDirectory, Vec<u64>) {
    SegmentDirectory::open(&Environment::from_current_runtime(), root.path()).await.unwrap()
}

fn get_batch_offset(index: u64) -> u64 {
    FIRST_BATCH_OFFSET + index * ALIGNMENT_BYTES
}

fn list_indexes(scan: &SegmentScan) -> Vec<u8> {
    scan.batches.iter().map(|batch| batch.body[0]).collect()
}

#[tokio::test]
async fn body_attachment_and_footer_are_read_back() {
    let (fixture, mut writer) = Fixture::create(&[]).await;
    let attachment = Bytes::from(vec![7; 10_000]);
    let body = vec!["ab".into(), "c".into()];
    let offset = writer.append_with_attachment(body, vec![attachment.clone()], Synced).await;
    writer.seal("footer".into()).await.unwrap();

    let (directory, sequences) = open_directory(&fixture.root).await;
    assert_eq!(sequences, [fixture.sequence]);
    let reader = directory.open_segment(fixture.sequence).await.unwrap();
    assert_eq!(reader.read_footer().await.unwrap().unwrap(), "footer");
    assert_eq!(reader.file().read_at(offset.unwrap(), 10_000).await.unwrap(), attachment);
    let [batch] = &reader.scan_batches().await.unwrap().batches[..] else { panic!("not 1 batch") };
    assert_eq!((&batch.body[..], &batch.attachment), (&b"abc"[..], &attachment));
}

#[tokio::test]
async fn damage_below_the_synced_offset_is_corruption() {
    let (fixture, _writer) = Fixture::create(&[Synced; 3]).await;
    for offset in get_batch_offset(1)..=get_batch_offset(1) + 41 {
        fixture.corrupt_byte(offset);
        let scan = fixture.scan_batches().await;
        assert_eq!(list_indexes(&scan), [0, 2]);
        assert_eq!(scan.corrupt_ranges, vec![get_batch_offset(1)..get_batch_offset(2); 1]);
        fixture.corrupt_byte(offset);
    }
}

#[tokio::test]
async fn damage_above_the_synced_offset_is_a_torn_tail() {
    let (fixture, _writer) = Fixture::create(&[Synced, Buffered, Buffered]).await;
    fixture.corrupt_byte(get_batch_offset(1));
    let scan = fixture.scan_batches().await;
    assert_eq!(list_indexes(&scan), [0]);
    assert_eq!((scan.corrupt_ranges.len(), scan.end_offset), (0, get_batch_offset(1)));
}

#[tokio::test]
async fn damage_to_the_last_batch_of_a_sealed_segment_is_corruption() {
    let (fixture, writer) = Fixture::create(&[Synced; 2]).await;
    writer.seal(Bytes::new()).await.unwrap();
    fixture.corrupt_byte(get_batch_offset(1));
    let scan = fixture.scan_batches().await;
    assert_eq!(scan.corrupt_ranges, vec![get_batch_offset(1)..get_batch_offset(2); 1]);
}

#[tokio::test]
async fn one_intact_header_suffices() {
    let (fixture, _writer) = Fixture::create(&[Synced]).await;
    fixture.corrupt_byte(20);
    assert_eq!(list_indexes(&fixture.scan_batches().await), [0]);
    fixture.corrupt_byte(ALIGNMENT_BYTES + 20);
    let error = fixture.directory.open_segment(fixture.sequence).await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_recycled_file_yields_none_of_its_old_batches() {
    let (mut fixture, _writer) = Fixture::create(&[Synced; 3]).await;
    fixture.directory.recycle_segment(fixture.sequence).await.unwrap();
    assert_eq!(fixture.directory.count_free_bytes(), get_batch_offset(3));
    let mut writer = fixture.directory.create_segment().await.unwrap();
    assert_eq!(writer.file().get_metadata().await.unwrap().length, get_batch_offset(3));
    writer.append(vec![vec![9].into()], Synced).await.unwrap();
    fixture.sequence = writer.sequence();
    let scan = fixture.scan_batches().await;
    assert_eq!((list_indexes(&scan), scan.corrupt_ranges.len()), (vec![9], 0));
}

#[tokio::test]
async fn the_pool_survives_a_restart_and_can_be_trimmed() {
    let (fixture, _writer) = Fixture::create(&[]).await;
    for _ in 0..3 {
        fixture.directory.create_free_file(65_536).await.unwrap();
    }
    fixture.directory.trim_pool(2).await.unwrap();
    assert_eq!(open_directory(&fixture.root).await.0.count_free_bytes(), 2 * 65_536);
}
