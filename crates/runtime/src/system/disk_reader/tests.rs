use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{Advice, fadvise};

use super::*;
use crate::system::file_system::LocalFileSystem;
use crate::{FileSystem, OpenMode};

const FILE_BYTES: usize = 4 << 20;

async fn create_file(content: &Bytes) -> Arc<dyn File> {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let file = LocalFileSystem::new(None).open_file(&path, OpenMode::Existing).await.unwrap();
    file.write_and_sync_at(0, vec![content.clone()]).await.unwrap();
    file.prepare_random_reads().unwrap();
    file
}

fn build_read(file: &Arc<dyn File>, offset: usize, length: usize, is_copied: bool) -> RangeRead {
    RangeRead { range: FileRange { file: file.clone(), offset: offset as u64, length }, is_copied }
}

#[tokio::test]
async fn a_batch_returns_each_range_whether_or_not_it_is_cached() {
    let (mut rng, reader) = (SmallRng::seed_from_u64(1), DiskReader::new(100_000));
    let mut files = Vec::new();
    for _ in 0..3 {
        let content = Bytes::from_iter((&mut rng).random_iter().take(FILE_BYTES));
        files.push((create_file(&content).await, content));
    }
    for _ in 0..30 {
        let (mut reads, mut expected) = (Vec::new(), Vec::new());
        for (file, content) in files.iter().chain(&files[..1]) {
            let first_evicted_offset = rng.random_range(0..=2) << 21;
            fadvise(file.get_descriptor().unwrap(), first_evicted_offset, None, Advice::DontNeed)
                .unwrap();
            for _ in 0..rng.random_range(0..100) {
                let length = rng.random_range(0..1 << 19) >> rng.random_range(0..16);
                let (offset, is_copied) = (rng.random_range(0..FILE_BYTES - length), rng.random());
                reads.push(build_read(file, offset, length, is_copied));
                expected.push(content.slice(offset..offset + length * usize::from(is_copied)));
            }
        }
        assert!(reader.read_ranges(&reads).await.unwrap() == expected);
    }
}

#[tokio::test]
async fn only_a_copied_range_may_exceed_its_file() {
    let (file, reader) = (create_file(&"content".into()).await, DiskReader::new(1));
    let reads = [(4, 10), (9, 1)].map(|(offset, length)| build_read(&file, offset, length, true));
    assert_eq!(reader.read_ranges(&reads).await.unwrap(), ["ent", ""]);
    let error = reader.read_ranges(&[build_read(&file, 4, 5000, false)]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
}
