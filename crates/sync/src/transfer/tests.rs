//! Compares transfers between files in memory with their sources.

use std::cell::Cell;

use async_trait::async_trait;
use proptest::prelude::*;

use super::*;
use crate::content::{BLOCK_BYTES, PAGE_BYTES, Ranges};
use crate::{Progress, SyncOptions};

struct MemoryContent {
    data: Bytes,
    changes: Option<Ranges>,
}

#[async_trait]
impl Content for MemoryContent {
    fn get_size(&self) -> u64 {
        self.data.len() as u64
    }

    async fn list_data_ranges(&self, range: Range<u64>) -> Result<Ranges> {
        let pages = (0..).step_by(PAGE_BYTES as usize).zip(self.data.chunks(PAGE_BYTES as usize));
        let pages = pages.filter(|(_, page)| ![0; PAGE_BYTES as usize].starts_with(page));
        let pages = pages.map(|(offset, _)| offset..offset + PAGE_BYTES).collect();
        Ok(crate::content::clip_ranges(&pages, &range).collect())
    }

    async fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let read = |range: &Range<u64>| self.data.slice(range.start as usize..range.end as usize);
        Ok(ranges.iter().map(read).collect())
    }

    async fn list_changes(&self, _: u64) -> Result<Option<Ranges>> {
        Ok(self.changes.clone())
    }
}

struct MemoryWriter {
    data: RefCell<Vec<u8>>,
    expected: Bytes,
    /// Makes the next patch lose its data.
    is_faulty: Cell<bool>,
}

#[async_trait(?Send)]
impl Writer for MemoryWriter {
    fn supports_checkpoints(&self) -> bool {
        true
    }

    async fn write_patch(&self, patch: Patch) -> Result<()> {
        for (offset, data) in patch.into_iter().skip(self.is_faulty.take().into()) {
            write_bytes(&mut self.data.borrow_mut(), offset as usize, &data);
        }
        Ok(())
    }

    async fn commit_patches(&self, size: u64) -> Result<Arc<dyn Content>> {
        assert!(self.data.borrow().len() as u64 <= size);
        self.data.borrow_mut().resize(size as usize, 0);
        Ok(Arc::new(MemoryContent { data: self.data.borrow().clone().into(), changes: None }))
    }

    async fn record_checkpoint(&self, size: u64) -> Result<()> {
        assert!(self.data.borrow()[..size as usize] == self.expected[..size as usize]);
        Ok(())
    }
}

fn write_bytes(file: &mut Vec<u8>, offset: usize, data: &[u8]) {
    file.resize(file.len().max(offset + data.len()), 0);
    file[offset..][..data.len()].copy_from_slice(data);
}

/// Returns the content of the target.
#[tokio::main(flavor = "current_thread")]
async fn transfer(source: MemoryContent, base: Vec<u8>, is_faulty: bool) -> Result<Vec<u8>> {
    let (delete, overwrite, verify) = (false, false, true);
    let options =
        SyncOptions { delete, overwrite, verify, checkpoint_bytes: 1, max_bytes_per_second: None };
    let pass = Pass::new(options, Progress::new().into(), String::new());
    let content = Arc::new(MemoryContent { data: base.clone().into(), changes: None });
    let expected = source.data.clone();
    let plan = Plan::new(Arc::new(source), Some(Base { content, version: Some(0) })).await?;
    let data = RefCell::new(if plan.base.is_some() { base } else { Vec::new() });
    let writer = MemoryWriter { data, expected, is_faulty: is_faulty.into() };
    run_transfer(&pass, plan, &writer).await?;
    Ok(writer.data.take())
}

/// Generates offsets, lengths and byte values, of which a third are zero.
fn generate_writes() -> impl Strategy<Value = Vec<(usize, usize, u8)>> {
    let offset =
        (0..3 * BLOCK_BYTES as usize, 0..3_u32).prop_map(|(offset, shift)| offset >> (4 * shift));
    let length = prop_oneof![1..10_000_usize, 1..BLOCK_BYTES as usize];
    prop::collection::vec((offset, length, 0..3_u8), 0..6)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases / 4))]
    #[test]
    fn target_equals_source(
        base_writes in generate_writes(),
        writes in generate_writes(),
        knows_changes: bool,
        is_reversed: bool,
    ) {
        let (mut base, mut changes) = (Vec::new(), Ranges::new());
        for (offset, length, value) in base_writes {
            write_bytes(&mut base, offset, &vec![value; length]);
        }
        let mut expected = base.clone();
        for (offset, length, value) in writes {
            write_bytes(&mut expected, offset, &vec![value; length]);
            changes.insert(offset as u64..(offset + length) as u64);
        }
        if is_reversed {
            std::mem::swap(&mut base, &mut expected);
        }
        let source = MemoryContent { data: expected.clone().into(), changes: knows_changes.then_some(changes) };
        prop_assert!(transfer(source, base, false).unwrap() == expected);
    }
}

#[test]
fn lost_write_fails_the_verification() {
    let source = MemoryContent { data: vec![1; 2 * BLOCK_BYTES as usize].into(), changes: None };
    let error = transfer(source, Vec::new(), true).unwrap_err();
    assert!(error.to_string().contains("verification failed"), "{error}");
}
