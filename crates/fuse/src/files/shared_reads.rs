//! Lets the readers of one version share what any of them has fetched.
//!
//! The kernel has a page cache for each open, unless the name has a fixed version, because a lookup does
//! not tell which version its open will need.
//! A version never changes, so this cache needs no invalidation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use piecelog_client::{ByteRange, FileKey, Result, Snapshot, Version};
use tokio::sync::OnceCell;

const MAX_TOTAL_BYTES: u64 = 128 << 20;
/// What the bookkeeping of one range counts for.
const RANGE_OVERHEAD_BYTES: u64 = 256;
/// A range that nobody has read for this long is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

static CACHE: Mutex<Cache> = Mutex::new(Cache::new());

/// A version, and the start of a range of it.
type RangeKey = (FileKey, Version, u64);

struct CachedRange {
    range: ByteRange,
    data: Arc<OnceCell<Bytes>>,
    last_use: Instant,
}

struct Cache {
    ranges: BTreeMap<RangeKey, CachedRange>,
    keys_by_last_use: BTreeSet<(Instant, RangeKey)>,
    byte_count: u64,
    has_expiry_task: bool,
}

/// Reads `range`, which must lie within `snapshot`. Concurrent calls for it send one request.
pub(crate) async fn read_shared_range(snapshot: &Snapshot, range: ByteRange) -> Result<Bytes> {
    let (cached_range, data) = {
        let (mut cache, key) =
            (CACHE.lock(), (snapshot.file().key(), snapshot.version(), range.start));
        cache.use_range(key, range).unwrap_or_else(|| cache.insert_range(key, range))
    };
    let data =
        data.get_or_try_init(|| snapshot.read(cached_range.start, cached_range.len())).await?;
    let start = (range.start - cached_range.start) as usize;
    Ok(data.slice(start..start + range.len() as usize))
}

/// Returns the whole content of a version of `size` bytes, if it has been fetched as one range.
pub(crate) fn find_content(file: FileKey, version: Version, size: u64) -> Option<Bytes> {
    if size == 0 {
        return Some(Bytes::new());
    }
    CACHE.lock().use_range((file, version, 0), ByteRange::new(0, size))?.1.get().cloned()
}

impl Cache {
    const fn new() -> Self {
        Self {
            ranges: BTreeMap::new(),
            keys_by_last_use: BTreeSet::new(),
            byte_count: 0,
            has_expiry_task: false,
        }
    }

    /// Returns a range that contains `range`, and its data.
    fn use_range(
        &mut self,
        key: RangeKey,
        range: ByteRange,
    ) -> Option<(ByteRange, Arc<OnceCell<Bytes>>)> {
        let (&key, cached) = self.ranges.range_mut((key.0, key.1, 0)..=key).next_back()?;
        if cached.range.end < range.end {
            return None;
        }
        self.keys_by_last_use.remove(&(cached.last_use, key));
        cached.last_use = Instant::now();
        self.keys_by_last_use.insert((cached.last_use, key));
        Some((cached.range, cached.data.clone()))
    }

    fn insert_range(
        &mut self,
        key: RangeKey,
        range: ByteRange,
    ) -> (ByteRange, Arc<OnceCell<Bytes>>) {
        self.remove_range(key);
        let (data, last_use) = (Arc::<OnceCell<Bytes>>::default(), Instant::now());
        self.ranges.insert(key, CachedRange { range, data: data.clone(), last_use });
        self.keys_by_last_use.insert((last_use, key));
        self.byte_count += range.len() + RANGE_OVERHEAD_BYTES;
        self.remove_old_ranges();
        if !std::mem::replace(&mut self.has_expiry_task, true) {
            tokio::spawn(expire_ranges());
        }
        (range, data)
    }

    fn remove_old_ranges(&mut self) {
        while let Some(&(last_use, key)) = self.keys_by_last_use.first()
            && (self.byte_count > MAX_TOTAL_BYTES || last_use.elapsed() >= IDLE_TIMEOUT)
        {
            self.remove_range(key);
        }
    }

    fn remove_range(&mut self, key: RangeKey) {
        if let Some(cached) = self.ranges.remove(&key) {
            self.keys_by_last_use.remove(&(cached.last_use, key));
            self.byte_count -= cached.range.len() + RANGE_OVERHEAD_BYTES;
        }
    }
}

async fn expire_ranges() {
    loop {
        tokio::time::sleep(IDLE_TIMEOUT / 4).await;
        let mut cache = CACHE.lock();
        cache.remove_old_ranges();
        if cache.ranges.is_empty() {
            cache.has_expiry_task = false;
            return;
        }
    }
}
